"""Fails, restarts and replaces the voters of a real cluster on loopback, one case a run.

In every case reports must return with no operator, export must be the acknowledged receptions, and
replay must be what both consumers saw. Each case also has a longest silence.
"""

import argparse
import itertools
import shutil
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

import checks
import harness
from network import Loopback
from rig import Broken, Rig

FIRST_STRIKE_S = 10
# From then on etcd has dropped the start of its log, and a new member catches up by snapshot.
ETCD_AGE_S = 190


def voters(rig: Rig) -> set[str]:
    return {node["name"] for node in rig.status()["nodes"] if node["voter"]}


def restart_beside_a_dead_voter(rig: Rig) -> None:
    dead, restarted = rig.machines[:2]
    dead.kill()
    time.sleep(15)
    restarted.kill()
    restarted.start()
    time.sleep(2)
    rig.wait_until("two voters to go on", lambda: bool(rig.status()["serving"]))
    dead.start()


def retire_one_and_kill_another(rig: Rig) -> None:
    rig.retire("n1")
    rig.machines[1].kill()
    rig.wait_until("both votes to pass", lambda: voters(rig) == {"n3", "n4", "n5"})
    rig.machines[1].start()


def restart_in_turn(times: int, after_s: float) -> Callable[[Rig], None]:
    def strike(rig: Rig) -> None:
        time.sleep(after_s)
        for machine in itertools.islice(itertools.cycle(rig.machines), times):
            machine.kill()
            machine.start()
            time.sleep(0.5)
            rig.wait_until("status to be healthy", lambda: bool(rig.status()["healthy"]))

    return strike


def lose_a_zone_after_a_vote_has_passed(rig: Rig) -> None:
    away = rig.machines[1]
    away.kill()
    time.sleep(15)
    rig.wait_until("its vote to pass", lambda: "n2" not in voters(rig))
    away.start()
    rig.wait_until("the all-clear", rig.is_safe)
    zone = [rig.machines[0], rig.machines[3]]
    for machine in zone:
        machine.kill()
    time.sleep(5)
    rig.wait_until("service without the zone", lambda: bool(rig.status()["serving"]))
    for machine in zone:
        machine.start()


def lose_a_disk_while_a_vote_passes(rig: Rig) -> None:
    """The last ticks are then only on the disk of the node that is being retired."""
    n1, _, n3, n4, _ = rig.machines
    with n3.setting("sync_delay_ms", 2000), n4.setting("sync_delay_ms", 2000):
        time.sleep(2)
        rig.retire("n2")
        time.sleep(1)
        for machine in (n1, n3, n4):
            machine.kill()
    n1.empty_disk()
    for machine in (n1, n3, n4):
        machine.start()


def restart_after_sockets_are_deleted(rig: Rig) -> None:
    for machine in rig.machines:
        machine.delete_etcd_sockets()
    time.sleep(3)
    rig.machines[0].kill()
    rig.machines[0].start()
    time.sleep(2)
    rig.wait_until("the all-clear", rig.is_safe)


@dataclass
class Case:
    strike: Callable[[Rig], None]
    nodes: int
    seconds: int
    silence_ms: int
    zones: dict[int, str] = field(default_factory=dict)


CASES = {
    "restart-beside-dead": Case(restart_beside_a_dead_voter, 3, 38, 10_000),
    "retire-and-kill": Case(retire_one_and_kill_another, 5, 28, 1500),
    "restart-in-turn": Case(restart_in_turn(6, 0), 3, 28, 1000),
    "restart-in-turn-60": Case(restart_in_turn(60, ETCD_AGE_S), 3, 700, 1000),
    "restart-without-sockets": Case(restart_after_sockets_are_deleted, 3, 33, 4000),
    "lose-zone": Case(lose_a_zone_after_a_vote_has_passed, 4, 45, 1500, {4: "n1"}),
    "retire-and-lose-disk": Case(lose_a_disk_while_a_vote_passes, 5, 28, 10_000),
}


def longest_silence_ms(options: argparse.Namespace, case: Case, folder: Path) -> float:
    traffic = folder / "traffic"
    harness.simulate(options.judge, options.scenario, options.seed, case.seconds, traffic)
    with Rig(options.wam.resolve(), traffic, folder, case.nodes, Loopback()) as rig:
        rig.zones.update(case.zones)
        rig.start_cluster(options.base_port, sabotaged_engine=False)
        rig.play()
        time.sleep(FIRST_STRIKE_S)
        case.strike(rig)
        rig.finish(case.seconds)
    folders = [machine.folder for machine in rig.machines]
    checks.check_export(rig, folders)
    checks.check_replay(rig, folders)
    feeds = (folder / "screen.jsonl", folder / "logger.jsonl")
    return max(checks.longest_silence_ms(feed, case.seconds) for feed in feeds)


def passes(options: argparse.Namespace, name: str) -> bool:
    case = CASES[name]
    with harness.scratch_folder(options) as scratch:
        try:
            silence_ms = longest_silence_ms(options, case, Path(scratch))
            passed = options.correctness_only or silence_ms <= case.silence_ms
            print(f"{name:22} silent for {silence_ms:.0f} ms of {case.silence_ms}", flush=True)
        except Broken as broken:
            passed = False
            print(f"{name:22} BROKEN: {broken}", flush=True)
        if options.keep_logs:
            (kept := options.keep_logs / name).mkdir(parents=True, exist_ok=True)
            for log in Path(scratch).glob("*.log"):
                shutil.copy(log, kept)
    return passed


def main() -> int:
    parser = harness.parser(__doc__, seconds=0)
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--scenario", default="small")
    parser.add_argument("--base-port", type=int, default=28400, help="the first port to use")
    parser.add_argument("--correctness-only", action="store_true", help="allow any silence")
    parser.add_argument("--keep-logs", type=Path, help="copy each run's logs to here")
    options = parser.parse_args()
    verdicts = [passes(options, name) for name in options.cases]
    return 0 if all(verdicts) else 1


if __name__ == "__main__":
    sys.exit(main())
