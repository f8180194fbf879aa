"""A processor, a disk and a link are starved in turn, and a node stutters. Status must name each
within 15 s, and blame no other node and no station."""

import contextlib
import os
import signal
import subprocess
import tempfile
import threading
import time
import unittest
from collections.abc import Iterator
from pathlib import Path

import harness
from machine import Machine
from network import Unavailable
from rig import Rig, Status

WAM = Path(os.environ["WAM"])
WITHIN_S = 15
WATCHED_S = 5


def pin(machine: Machine, cores: set[int]) -> None:
    for thread in Path(f"/proc/{machine.group()}/task").iterdir():
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread.name), cores)


@contextlib.contextmanager
def crowded(machines: list[Machine]) -> Iterator[None]:
    """They share one core with twenty busy loops."""
    cores = os.sched_getaffinity(0)
    with contextlib.ExitStack() as undo:
        for machine in machines:
            pin(machine, {max(cores)})
            undo.callback(pin, machine, cores)
        for _ in range(20):
            # The scheduler may share a core out by session.
            spin = ["sh", "-c", "while :; do :; done"]
            loop = undo.enter_context(subprocess.Popen(spin, start_new_session=True))
            undo.callback(loop.kill)
            os.sched_setaffinity(loop.pid, {max(cores)})
        yield


@contextlib.contextmanager
def stuttering(machine: Machine, run_s: float = 0.3, stop_s: float = 0.3) -> Iterator[None]:
    done = threading.Event()

    def stutter() -> None:
        while not done.wait(run_s):
            machine.signal(signal.SIGSTOP)
            time.sleep(stop_s)
            machine.signal(signal.SIGCONT)

    thread = threading.Thread(target=stutter)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()


def named(status: Status) -> set[tuple[str, str]]:
    return {(it["node"], it["resource"]) for it in status["load"]["shortages"]}


def causes(status: Status) -> set[str]:
    return {reason["cause"] for reason in status["verdict"]["reasons"]}


def cpu_s(machine: Machine) -> float:
    """Of the node and its etcd member."""
    ticks = 0
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            fields = path.read_text().rpartition(")")[2].split()
            if fields and int(fields[2]) == machine.group():
                ticks += int(fields[11]) + int(fields[12])
    return ticks / os.sysconf("SC_CLK_TCK")


class Shortages(unittest.TestCase):
    rig: Rig

    @classmethod
    def setUpClass(cls) -> None:
        folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        harness.simulate(WAM, "small", 2, 240, folder / "run")
        cls.rig = cls.enterClassContext(Rig(WAM, folder / "run", folder, nodes=3))
        cls.rig.start_cluster(int(os.environ["BASE_PORT"]), sabotaged_engine=False)
        cls.rig.play()

    def setUp(self) -> None:
        def is_well() -> bool:
            status = self.rig.status()
            return not named(status) and not causes(status) and status["survives_one_failure"]

        self.rig.wait_until("all to be well", is_well)

    def watch(self, *shortages: tuple[str, str]) -> list[Status]:
        """Returns what status says from when it names them."""
        seen: list[Status] = []

        def names_them() -> bool:
            seen.append(self.rig.status())
            return named(seen[-1]) == set(shortages)

        took_s = self.rig.wait_until(f"{shortages}", names_them, WITHIN_S)
        first = len(seen) - 1
        for _ in range(2 * WATCHED_S):
            time.sleep(0.5)
            names_them()
        print(shortages, f"named after {took_s:.1f} s")
        for status in seen:
            self.assertLessEqual({name for name, _ in named(status)}, dict(shortages).keys())
            self.assertFalse(causes(status) & {"stations_lost", "beacons_lost"}, status["verdict"])
        return seen[first:]

    def test_cores_used_are_those_of_the_process_group(self) -> None:
        time.sleep(5)
        machine = self.rig.machines[0]
        before_s = cpu_s(machine)
        time.sleep(6)
        measured = (cpu_s(machine) - before_s) / 6
        status = self.rig.status()
        self.assertAlmostEqual(status["nodes"][0]["load"]["cores_used"], measured,
                               delta=0.03 + measured / 4)
        rate = harness.count_rows(self.rig.traffic / "receptions.csv") / 240
        self.assertAlmostEqual(status["load"]["receptions_per_s"], rate, delta=rate / 3)

    def test_a_disk(self) -> None:
        with self.rig.machines[1].setting("sync_delay_ms", 150):
            self.assertIn("n2 has a slow disk", self.watch(("n2", "disk"))[-1]["warnings"])

    def test_a_link(self) -> None:
        try:
            with self.rig.network.delaying(3, 0.15):
                self.assertIn("n3 has a full link", self.watch(("n3", "link"))[-1]["warnings"])
        except Unavailable as lacking:
            self.skipTest(str(lacking))

    def test_a_stutter_ends_the_all_clear(self) -> None:
        with stuttering(self.rig.machines[0]):
            for status in self.watch(("n1", "steadiness")):
                self.assertFalse(status["survives_one_failure"])
                self.assertNotRegex(" ".join(status["problems"]), "n[23] is down")

    def test_short_stops_are_a_stutter_too(self) -> None:
        with stuttering(self.rig.machines[1], run_s=0.01, stop_s=0.08):
            self.watch(("n2", "steadiness"))

    def test_two_processors(self) -> None:
        if len(os.sched_getaffinity(0)) < 3:
            self.skipTest("it takes three cores")
        with crowded(self.rig.machines[:2]):
            seen = self.watch(("n1", "cpu"), ("n2", "cpu"))
        self.assertIn("n1 and n2 are short of CPU", seen[0]["warnings"])


if __name__ == "__main__":
    unittest.main()
