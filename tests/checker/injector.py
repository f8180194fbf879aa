"""Faults and changes of membership, each written to the log of faults."""

import contextlib
import dataclasses
import os
import random
import shutil
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Iterator

import fault_log
import layout
from machine import frozen_threads
from network import OUTSIDE
from overload import starve
from testbed import Status, Testbed, Trouble

COPIES = 3
METERED_S = 3
DELETED_WITHIN_S = 10
REFILLED_SHARE = 0.95  # Blocks that are packed afresh may take a little less room.


def group_cpu_s(groups: list[int]) -> float:
    used_ns = 0
    for thread in Path("/proc").glob("[0-9]*/task/*"):
        with contextlib.suppress(OSError):
            if os.getpgid(int(thread.name)) in groups:
                used_ns += int((thread / "schedstat").read_text().split()[0])
    return used_ns / layout.SECOND_NS


class Injector:
    def __init__(self, bed: Testbed, seed: int) -> None:
        self.bed = bed
        self.draw = random.Random(seed)
        self.faults: list[fault_log.Fault] = []
        self.cleared = False
        self.wiped: dict[str, int] = {}  # What each held, if it must hold all that again.
        self.load_group = 0  # The process group of the stations.
        self.save()

    def save(self) -> None:
        rows = "".join(fault.row() for fault in self.faults)
        (self.bed.record / layout.FAULTS).write_text(fault_log.HEADER + rows)

    @contextlib.contextmanager
    def logged(self, kind: str, *names: str, silence_ms: int | None = None) -> Iterator[None]:
        """Enter once the fault is in force, and leave before it is undone."""
        start_ns, cleared = time.time_ns(), False
        if kind not in fault_log.NO_FAILURES:
            cleared = self.cleared and len({self.bed.zones[name] for name in names}) == 1
            self.cleared = False
        print(kind, *names, file=sys.stderr)
        try:
            yield
        finally:
            self.faults.append(fault_log.Fault(start_ns, time.time_ns(), kind, names, None, cleared,
                                               silence_ms))
            self.save()

    def require_refilled(self, name: str, before: int) -> None:
        """It need not fetch what has just expired, and the others take a moment to delete that."""
        held, deadline = self.bed.block_bytes(name), time.monotonic() + DELETED_WITHIN_S
        others = self.bed.members.keys() - {name}
        while held < REFILLED_SHARE * min(before, max(map(self.bed.block_bytes, others))):
            if time.monotonic() > deadline:
                raise Trouble(f"the all-clear came while {name} held {held} bytes of {before}")
            time.sleep(0.2)

    def settle(self) -> tuple[list[str], list[str]]:
        """Waits for the all-clear. Returns the voters and the other nodes, each shuffled."""
        nodes = self.bed.wait_for_all_clear()["nodes"]
        self.cleared = True
        while self.wiped:
            self.require_refilled(*self.wiped.popitem())
        self.draw.shuffle(nodes)
        return ([node["name"] for node in nodes if node["voter"]],
                [node["name"] for node in nodes if not node["voter"]])

    def note_return(self) -> None:
        """Waits until the nodes of the last fault are live, unless the all-clear comes first."""
        last = self.faults[-1]

        def live(status: Status) -> bool:
            return bool(status["survives_one_failure"]) or all(
                node["state"] == "live" and (node["voting"] or not node["voter"])
                for node in status["nodes"] if node["name"] in last.nodes)

        live_ns = self.bed.wait_until(f"the return of {last.nodes}", live)["answered_ns"]
        self.faults[-1] = dataclasses.replace(last, live_ns=live_ns)
        self.save()

    def outlast_excuse(self) -> None:
        """After a multiple failure, since a fault that came sooner would not be judged."""
        self.settle()
        time.sleep(max(0, self.faults[-1].end_ns + fault_log.RETURN_NS - time.time_ns()) / 1e9)

    def back_up(self, name: str) -> None:
        """Files come and go while a live folder is copied, as they would under a backup."""
        folder = self.bed.members[name].folder
        shutil.rmtree(folder.with_suffix(".old"), ignore_errors=True)
        with contextlib.suppress(shutil.Error):
            shutil.copytree(folder, folder.with_suffix(".old"))

    @contextlib.contextmanager
    def down(self, kind: str, *names: str, silence_ms: int | None = None) -> Iterator[None]:
        """Kills the nodes, and starts them afterwards. The kind says what befalls their disks."""
        machines = [self.bed.members[name] for name in names]
        for machine in machines:
            machine.signal(signal.SIGKILL)
        for machine in machines:
            machine.kill()
        with self.logged(kind, *names, silence_ms=silence_ms):
            for machine in machines:
                if kind == "power-loss":
                    machine.drop_unsynced(torn=self.draw.random() < 0.5)
                elif kind == "empty-disk":
                    if len(self.bed.zones) == COPIES:
                        self.wiped[machine.name] = self.bed.block_bytes(machine.name)
                    machine.empty_disk()
                elif kind == "old-disk":
                    machine.restore_old_copy()
            yield
        for machine in machines:
            machine.start()

    def crash(self, kind: str, seconds: float, *names: str, silence_ms: int | None = None) -> None:
        with self.down(kind, *names, silence_ms=silence_ms):
            time.sleep(seconds)

    @contextlib.contextmanager
    def paused(self, name: str) -> Iterator[None]:
        self.bed.members[name].signal(signal.SIGSTOP)
        with self.logged("pause", name):
            yield
        self.bed.members[name].signal(signal.SIGCONT)

    @contextlib.contextmanager
    def stalled(self, name: str) -> Iterator[None]:
        """It goes on saving and cutting ticks, but computes none."""
        with (frozen_threads(self.bed.members[name].group(), "wam-compute"),
              self.logged("stall", name)):
            yield

    @contextlib.contextmanager
    def cut_off(self, name: str, from_clients: bool) -> Iterator[None]:
        own = self.bed.members[name].number
        others = [machine.number for machine in self.bed.members.values() if machine.number != own]
        paths = [(own, other) for other in others + [OUTSIDE] * from_clients]
        with (self.bed.network.dropping(paths + [(to, source) for source, to in paths]),
              self.logged("cut-off" if from_clients else "cut-from-peers", name)):
            yield

    @contextlib.contextmanager
    def one_way(self, name: str, deaf: str) -> Iterator[None]:
        """What the first sends to the second is lost."""
        path = (self.bed.members[name].number, self.bed.members[deaf].number)
        with self.bed.network.dropping([path]), self.logged("one-way", name):
            yield

    def overload(self, times: float, seconds: float, *names: str) -> None:
        """Leaves those nodes, or all, that many times less processor time than they just used."""
        groups = [self.bed.members[name].group() for name in names or self.bed.members]
        before = group_cpu_s(groups)
        time.sleep(METERED_S)
        share = (group_cpu_s(groups) - before) / METERED_S / len(groups) / times
        cores = self.draw.sample(sorted(os.sched_getaffinity(0)), len(groups))
        with self.logged(fault_log.OVERLOAD), ThreadPoolExecutor(len(groups)) as pool:
            until = time.time() + seconds
            list(pool.map(lambda group, core: starve(group, {core}, min(share, 1), until),
                          groups, cores))

    def add(self, zone: str | None = None) -> str:
        name = f"n{len(self.bed.zones) + 1}"
        self.bed.zones[name] = zone or name
        with self.logged("add", name):
            self.bed.enrol("add-node", name)
        self.bed.members[name].start()
        return name

    @contextlib.contextmanager
    def retiring(self, name: str) -> Iterator[None]:
        """Afterwards waits until it has left. Its disk is then no longer counted on."""
        with self.logged("retire", name):
            self.bed.command("retire-node", name, "--no-wait")
            yield
            self.bed.command("retire-node", name)
        self.bed.members.pop(name).kill()

    def retire(self, name: str) -> None:
        with self.retiring(name):
            pass

    def replace(self, name: str, seconds: float) -> None:
        lost = self.bed.members[name]
        lost.kill()
        for folder in (lost.folder, lost.folder.with_suffix(".old")):
            shutil.rmtree(folder, ignore_errors=True)
        with self.logged("lose-machine", name):
            time.sleep(seconds)
            self.bed.enrol("replace-node", name)
        self.bed.members[name].start()
