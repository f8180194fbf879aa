"""Strikes real clusters on this machine with faults, one case a run, and checks each promise.

A fault that hits one machine must also be invisible: the worst 5 s within 0.5 points of the same
traffic without it, no report older than 750 ms, and a full copy again within 10 s.
"""

import argparse
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import checks
import harness
from cases import CASES, Case
from live_cluster import LEAD_NS
from network import Unavailable
from rig import Broken, Rig

FIRST_STRIKE_S = 12  # Scoring leaves out the first 10 s.
MOST_POINTS_LOST = 0.5
OLDEST_MS = 750
LONGEST_RECOVERY_S = 10
ALL_SKIPPED = 77
NO_FAULT = Case(lambda rig, victim: None, each_node=False)


@dataclass
class Figures:
    worst_5s_pct: float
    oldest_ms: float
    silence_ms: float
    recovery_s: float

    def misses(self, without_fault: "Figures") -> list[str]:
        missed = {
            "share": self.worst_5s_pct < without_fault.worst_5s_pct - MOST_POINTS_LOST,
            "age": self.oldest_ms > OLDEST_MS,
            "recovery": self.recovery_s > LONGEST_RECOVERY_S,
        }
        return [name for name, is_missed in missed.items() if is_missed]


def strike_in_turn(options: argparse.Namespace, case: Case, rig: Rig) -> float:
    """Returns the longest time from the end of a fault until the cluster was whole."""
    victims = rig.machines if case.each_node else [rig.machines[options.seed % options.nodes]]
    turn_s = (options.seconds - FIRST_STRIKE_S) / len(victims)
    if turn_s < case.length_s + 1:
        needed_s = FIRST_STRIKE_S + len(victims) * (case.length_s + LONGEST_RECOVERY_S)
        raise Unavailable(f"--seconds {needed_s}")
    for machine in rig.machines:
        machine.keep_old_copy()
    rig.play()
    began = time.monotonic() + LEAD_NS / 1e9
    recovery_s = 0.0
    for turn, victim in enumerate(victims):
        time.sleep(max(0, began + FIRST_STRIKE_S + turn * turn_s - time.monotonic()))
        with (rig.folder / "strikes.log").open("a") as log:
            print(time.strftime("%T"), victim.name, file=log)
        case.strike(rig, victim)
        recovery_s = max(recovery_s, rig.wait_until("recovery", rig.is_whole))
    return recovery_s


def measure(options: argparse.Namespace, case: Case, folder: Path, base_port: int) -> Figures:
    traffic = folder.with_name("traffic")
    with Rig(options.wam.resolve(), traffic, folder, options.nodes) as rig:
        rig.start_cluster(base_port, case.sabotaged_engine)
        recovery_s = strike_in_turn(options, case, rig)
        rig.finish(options.seconds)
    folders = [machine.folder for machine in rig.machines]
    if not case.damages_a_disk:
        del folders[(options.seed + 1) % len(folders)]
    checks.check_export(rig, folders)
    checks.check_replay(rig, folders)

    # The score is written beside the traffic, so each run scores in a view of its own.
    view = folder / "traffic"
    view.mkdir()
    for path in traffic.iterdir():
        (view / path.name).symlink_to(path)
    feed = folder / "screen.jsonl"
    score = harness.score(options.judge, view, feed, f"--shift-ns={rig.shift_ns}")
    checks.check_promises(score)
    overall = score["overall"]
    silence_ms = checks.longest_silence_ms(feed, options.seconds)
    return Figures(overall["delivered_worst_5s_pct"], overall["age_max_ms"], silence_ms, recovery_s)


class Suite:
    def __init__(self, options: argparse.Namespace, scratch: Path) -> None:
        self.options = options
        self.scratch = scratch
        self.without_fault: Figures | None = None

    def run(self, name: str, slot: int) -> str:
        """Prints a row, and returns its verdict."""
        case = CASES.get(name, NO_FAULT)
        folder = self.scratch / name
        folder.mkdir()
        base_port = self.options.base_port + 4 * (self.options.nodes + 1) * slot
        verdict, row = "passed", ""
        try:
            figures = measure(self.options, case, folder, base_port)
            row = f"{figures.worst_5s_pct:9.2f}% {figures.oldest_ms:7.0f} ms"
            row += f" {figures.silence_ms:5.0f} ms {figures.recovery_s:6.1f} s"
            if case is NO_FAULT:
                self.without_fault = figures
            elif self.without_fault and case.one_machine:
                if misses := figures.misses(self.without_fault):
                    verdict, row = "failed", f"{row}  missed: {', '.join(misses)}"
        except Broken as broken:
            verdict, row = "failed", f"BROKEN: {broken}"
        except Unavailable as lacking:
            verdict, row = "skipped", f"skipped: needs {lacking}"
        print(f"{name:26} {row}", flush=True)
        if self.options.keep_logs:
            (kept := self.options.keep_logs / name).mkdir(parents=True, exist_ok=True)
            for path in [*folder.glob("*.log"), *folder.glob("screen.jsonl")]:
                shutil.copy(path, kept)
        shutil.rmtree(folder)
        return verdict


def parse_options() -> argparse.Namespace:
    parser = harness.parser(__doc__, seconds=42)
    parser.add_argument("cases", nargs="*", help=f"default: all of {', '.join(CASES)}")
    parser.add_argument("--scenario", default=Path(__file__).with_name("prompt-peak.toml"))
    parser.add_argument("--nodes", type=int, default=3, choices=range(3, 13), metavar="N")
    parser.add_argument("--base-port", type=int, default=28200, help="the first port to use")
    parser.add_argument("--jobs", type=int, default=1, help="runs at once, of about 3 cores each")
    parser.add_argument("--correctness-only", action="store_true", help="set no timing targets")
    parser.add_argument("--keep-logs", type=Path, help="copy each run's logs and feed to here")
    options = parser.parse_args()
    if unknown := set(options.cases) - set(CASES):
        parser.error(f"no such case: {', '.join(unknown)}")
    if not (options.wam.parent / "tests" / "faults" / "libsabotage.so").exists():
        parser.error("the suite's tools are not built; run scripts/test first")
    return options


def main() -> int:
    options = parse_options()
    names = options.cases or list(CASES)
    with harness.scratch_folder(options) as scratch, ThreadPoolExecutor(options.jobs) as pool:
        suite = Suite(options, Path(scratch).resolve())
        traffic = suite.scratch / "traffic"
        harness.simulate(options.judge, options.scenario, options.seed, options.seconds, traffic)
        print(f"{'':26} {'worst 5 s':>10} {'oldest':>10} {'silence':>8} {'recovery':>8}")
        if not options.correctness_only and suite.run("no-fault", 0) != "passed":
            return 1
        verdicts = list(pool.map(suite.run, names, range(len(names))))
    print(", ".join(f"{verdicts.count(each)} {each}" for each in ("passed", "failed", "skipped")))
    if "failed" in verdicts:
        return 1
    return 0 if "passed" in verdicts else ALL_SKIPPED


if __name__ == "__main__":
    sys.exit(main())
