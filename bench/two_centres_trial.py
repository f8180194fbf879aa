"""One run of two centres on this machine, with their stations, a joined feed and a fault."""

import argparse
import contextlib
import csv
import itertools
import os
import re
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import harness
from live_cluster import LEAD_NS, shift_to_start_at
from local_cluster import LocalCluster, Meter, Process, start, stop

FAULT_AT_S = 15  # After the 10 s that scoring leaves out.
PAUSE_S = 8
RENEWAL_S = 30  # Then the second centre is killed, so that the renewed one must serve.
TURN_S = 18  # From one fault to the next, where they share a run.
RETURN_S = 15  # Before the end.
CATCH_UP_S = 3600
SKEW_NS = 300_000_000
MACHINES = [f"{centre}{node}" for centre in "ab" for node in "123"]
RENEWALS = {
    "upgrade": "the first centre runs --old-wam, and is stopped and started with --wam",
    "restore": "the first centre is stopped, and restored from its folders",
    "rebuild": "the first centre is stopped, and made again from nothing",
}
FAULTS = {
    "none": "nothing fails",
    "kill": "the first centre is killed",
    "kill-second": "the second centre is killed",
    "kill-and-node": "the first centre is killed, and a machine of the second",
    "kill-second-and-node": "the second centre is killed, and a machine of the first",
    "pause": "the first centre is paused for 8 s",
    "pause-second": "the second centre is paused",
    "pause-and-node": "the first centre is paused, and a machine of the second",
    "pause-second-and-node": "the second centre is paused, and a machine of the first",
    "cut": "the first centre hears no station for 8 s",
    "cut-second": "the second centre hears none",
    "cut-and-node": "the first centre hears none, and a machine of the second is killed",
    "cut-second-and-node": "the second centre hears none, and a machine of the first is killed",
    "ahead": "the second centre's times are 300 ms ahead, and the first is killed",
    "behind": "the second centre's times are 300 ms behind, and the first is killed",
    "restart": "the first centre is killed, and 6 s later the feed, which starts again",
    "halves": "each centre hears half of the stations",
    "away": "the first centre is killed, starts again 15 s before the end, and must catch up",
    "misplaced": "the first centre's description has every tenth station 1 km off",
    "shifted": "the first centre is given a description with everything 500 m off",
    "shifted-start": "the first centre starts with such a description",
    **{name: f"{what}; 30 s later the second is killed" for name, what in RENEWALS.items()},
}
PAIRS = {
    f"{verb}-{one}-{other}": f"machines {one} and {other} are {done}"
    for verb, done in (("kill", "killed"), ("pause", "paused"))
    for one, other in itertools.combinations(MACHINES, 2)
}
OUTAGES = [name for name in FAULTS | PAIRS if name.startswith(("kill", "pause", "cut"))]

Schedule = list[tuple[float, Callable[[], None]]]


def send(number: int, groups: list[int]) -> None:
    for group in groups:
        os.killpg(group, number)


class Trial:
    def __init__(self, options: argparse.Namespace, run: Path, fault: str) -> None:
        self.options, self.run, self.fault = options, run, fault
        self.folder = run.parent / fault
        self.folder.mkdir()
        self.log = self.folder / "clients.log"
        self.shown, self.record = self.folder / "feed.jsonl", self.folder / "joined.jsonl"
        programs = (options.old_wam if fault == "upgrade" else options.wam, options.wam)
        self.centres = [
            LocalCluster(wam, self.folder / f"centre{i + 1}", options.nodes)
            for i, wam in enumerate(programs)
        ]
        self.to_both = [word for centre in self.centres for word in ("--cluster", centre.file)]
        self.histories = [(i + 1, centre.file.parent) for i, centre in enumerate(self.centres)]
        self.skew_ns = {"ahead": SKEW_NS, "behind": -SKEW_NS}.get(fault, 0)
        self.plays_apart = bool(self.skew_ns) or fault.startswith(("cut", "halves", "rebuild"))
        self.start_ns = self.shift_ns = 0
        self.cores = self.load = 0.0  # Before the fault: of all nodes, and of the whole machine.
        self.stall_s = 0.0
        self.players: list[Process] = []
        self.feeds: list[Process] = []
        self.cleanup = contextlib.ExitStack()

    def start(self, *words: object, out: Path | None = None, log: Path | None = None) -> Process:
        process = start(self.options.wam, *words, log=log or self.log, out=out)
        self.cleanup.callback(stop, process)
        return process

    def move_north(self, degrees: float, every: int, *files: str) -> Path:
        wrong = self.folder / "wrong"
        ignored = shutil.ignore_patterns("receptions.*", "truth.*")
        shutil.copytree(self.run, wrong, ignore=ignored)
        for name in files:
            rows = list(csv.reader((wrong / name).read_text().splitlines()))
            for row in rows[1::every]:
                row[2] = str(float(row[2]) + degrees)
            (wrong / name).write_text("".join(",".join(row) + "\n" for row in rows))
        return wrong

    def description(self, centre: int) -> Path:
        if centre == 0 and self.fault == "misplaced":
            return self.move_north(0.009, 10, "stations.csv")
        return self.shifted() if centre == 0 and self.fault == "shifted-start" else self.run

    def shifted(self) -> Path:
        return self.move_north(0.0045, 1, "stations.csv", "beacons.csv")

    def shift(self) -> None:
        wrong = self.shifted()
        harness.run(self.options.wam, "network", "apply", wrong, "--cluster", self.centres[0].file)

    def simulation(self, start_ns: int) -> list[object]:
        length = ("--seed", self.options.seed, "--seconds", self.options.seconds)
        return ["sim", self.options.scenario, *length, f"--start-ns={start_ns}"]

    def play(self, *to: object, skew_ns: int = 0, half: int | None = None) -> None:
        if self.options.live:
            source = self.simulation(self.start_ns + skew_ns)
        else:
            source = ["play", self.run, f"--shift-ns={self.shift_ns + skew_ns}"]
        source += ["--connections-per-station"] * self.options.connections_per_station
        count = self.options.players
        first, of = (1, count) if half is None else (half * count + 1, 2 * count)
        for share in range(first, first + count):
            log = self.folder / f"player-{len(self.players)}.log"
            self.players.append(self.start(*source, *to, f"--share={share}/{of}", log=log))

    def start_players(self) -> None:
        self.start_ns = time.time_ns() + LEAD_NS * (3 if self.options.live else 1)
        self.shift_ns = 0 if self.options.live else shift_to_start_at(self.run, self.start_ns)
        if self.plays_apart:
            for i, centre in enumerate(self.centres):
                half = i if self.fault == "halves" else None
                self.play("--cluster", centre.file, skew_ns=i * self.skew_ns, half=half)
        else:
            self.play(*self.to_both)

    def start_feed(self) -> None:
        command = ("feed", *self.to_both, "--joined-file", self.record)
        self.feeds.append(self.start(*command, out=self.shown))

    def restart_feed(self) -> None:
        self.feeds[-1].kill()
        self.feeds[-1].wait()
        self.start_feed()

    def restart_first(self) -> None:
        for name in self.centres[0].folders:
            self.centres[0].restart(name)

    def renew(self) -> None:
        first = self.centres[0]
        first.stop()
        first.wam = self.options.wam
        if self.fault == "restore":
            harness.run(first.wam, "restore", *first.folders.values(), "--cluster", first.file)
        if self.fault != "rebuild":
            self.restart_first()
            return
        send(signal.SIGTERM, [player.pid for player in self.players[: self.options.players]])
        self.histories.append((1, first.file.parent.rename(self.folder / "removed")))
        first.file.parent.with_suffix(".log").rename(self.folder / "removed.log")
        first.up(self.run, self.options.base_port)
        self.play("--cluster", first.file)
        self.feeds[-1].send_signal(signal.SIGHUP)

    def ask_status(self) -> None:
        self.start("status", *self.to_both)

    def victims(self, fault: str, first: int = 0) -> tuple[list[int], list[int]]:
        """The process groups to kill, and those to pause, if centre `first` counts as the first."""
        is_plain_kill = fault in ("ahead", "behind", "restart", "away")
        verb, *whom = ["kill"] if is_plain_kill else fault.split("-")
        groups = [list(centre.groups.values()) for centre in self.centres]
        index = first ^ ("second" in whom)
        node = groups[1 - index][: int("node" in whom)]
        in_order = groups[first] + groups[1 - first]
        named = [group for name, group in zip(MACHINES, in_order) if name in whom]
        machines = named or groups[index] + node
        if verb == "cut":
            count = self.options.players
            return node, [player.pid for player in self.players[index * count:][:count]]
        return machines * (verb == "kill"), machines * (verb == "pause")

    def schedule(self) -> Schedule:
        killed, paused = self.victims(self.fault)
        steps: Schedule = [
            (0, partial(send, signal.SIGKILL, killed)),
            (0, partial(send, signal.SIGSTOP, paused)),
            (PAUSE_S, partial(send, signal.SIGCONT, paused)),
        ]
        if self.fault in RENEWALS:
            second = list(self.centres[1].groups.values())
            steps += [(0, self.renew), (RENEWAL_S, partial(send, signal.SIGKILL, second))]
        more: dict[str, Schedule] = {
            "upgrade": [(-4, self.ask_status)],
            "misplaced": [(0, self.ask_status)],
            "shifted": [(0, self.shift), (4, self.ask_status)],
            "restart": [(6, self.restart_feed)],
            "away": [(self.options.seconds - FAULT_AT_S - RETURN_S, self.restart_first)],
        }
        return steps + more.get(self.fault, [])

    def metering(self) -> Schedule:
        meters: list[Meter] = []

        def end() -> None:
            for meter in meters:
                meter.sample()
                self.cores += sum(use.cpu_s for use in meter.use.values()) / 5
            self.load = os.getloadavg()[0]

        return [(-6, lambda: meters.extend(map(Meter, self.centres))), (-1, end)]

    def watch_for_stalls(self) -> None:
        """Both centres share this machine's disk and processors, so no feed can hide these."""
        self.wait_until(FAULT_AT_S - 6)
        with (self.folder / "probe").open("wb", buffering=0) as probe:
            while (began_ns := time.time_ns()) < self.start_ns + self.options.seconds * 10**9:
                time.sleep(0.02)
                probe.write(b".")
                os.fdatasync(probe)
                self.stall_s = max(self.stall_s, (time.time_ns() - began_ns) / 1e9 - 0.02)

    def wait_until(self, second: float) -> None:
        time.sleep(max(0, second + (self.start_ns - time.time_ns()) / 1e9))

    def fly(self) -> None:
        with self.cleanup:
            for i, centre in enumerate(self.centres):
                self.cleanup.callback(centre.stop)
                centre.up(self.description(i), self.options.base_port + 50 * i)
            self.start_feed()
            self.start_players()
            threading.Thread(target=self.watch_for_stalls, daemon=True).start()
            for after_s, action in sorted(self.schedule() + self.metering(), key=lambda it: it[0]):
                self.wait_until(FAULT_AT_S + after_s)
                action()
            self.wait_until(self.options.seconds + 1.5)
            if self.fault == "away":
                with contextlib.suppress(subprocess.TimeoutExpired):
                    for player in self.players:
                        player.wait(CATCH_UP_S)
                took_s = (time.time_ns() - self.start_ns) / 1e9 - self.options.seconds + RETURN_S
                harness.progress(f"the stations were done {took_s:.0f} s after its return")
        if self.options.live:
            truth = ("--out", self.run, "--no-receptions")
            harness.run(self.options.judge, *self.simulation(self.start_ns), *truth)


class Series(Trial):
    """Outages in turn, each of which ends after 8 s. The centre being shown counts as the first."""

    def __init__(self, options: argparse.Namespace, run: Path, faults: list[str]) -> None:
        super().__init__(options, run, f"{faults[0]}..{faults[-1]}")
        self.faults = faults
        self.plays_apart = any(fault.startswith("cut") for fault in faults)
        self.killed: list[int] = []
        self.paused: list[int] = []

    def begin(self, fault: str) -> None:
        shown = ["1", *re.findall(r"now comes from centre (\d)", self.log.read_text())][-1]
        self.killed, self.paused = self.victims(fault, int(shown) - 1)
        send(signal.SIGKILL, self.killed)
        send(signal.SIGSTOP, self.paused)

    def end(self) -> None:
        send(signal.SIGCONT, self.paused)
        for centre in self.centres:
            for name in centre.folders:
                if centre.groups[name] in self.killed:
                    centre.restart(name)

    def schedule(self) -> Schedule:
        steps: Schedule = []
        for turn, fault in enumerate(self.faults):
            at_s = turn * TURN_S
            steps += [(at_s, partial(self.begin, fault)), (at_s + PAUSE_S, self.end)]
        return steps
