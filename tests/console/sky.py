"""A small cluster with traffic, for tests of its console. Its ports begin at BASE_PORT."""

import contextlib
import csv
import os
import tempfile
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

import harness
from local_cluster import LocalCluster, start, stop

WAM = Path(os.environ.get("WAM", harness.BUILT_WAM))
BASE_PORT = int(os.environ.get("BASE_PORT", 26000))
CONSOLE_PORTS = [BASE_PORT + 3, BASE_PORT + 7, BASE_PORT + 11]
PROMETHEUS_PORT = BASE_PORT + 18
SPARE_PORT = BASE_PORT + 19

LOCAL = urllib.request.build_opener(urllib.request.ProxyHandler({}))

T = TypeVar("T")
Row = dict[str, str]


def eventually(look: Callable[[], T], what: str, seconds: float = 30) -> T:
    """Looks until the answer is true. A server that is not there yet counts as false."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            if answer := look():
                return answer
        time.sleep(0.1)
    raise AssertionError(f"not within {seconds} s: {what}")


class Sky(contextlib.ExitStack):
    def __init__(self, seconds: int, scenario: str = "small") -> None:
        super().__init__()
        self.folder = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="wam-console-")))
        self.run = self.folder / "run"
        self.cluster = LocalCluster(WAM, self.folder / "data", nodes=3)
        self.callback(self.cluster.stop)
        harness.simulate(WAM, scenario, seed=1, seconds=seconds, folder=self.run)

    def rows(self, name: str) -> list[Row]:
        with (self.run / name).open(newline="") as file:
            return list(csv.DictReader(file))

    def rewrite(self, name: str, rows: list[Row]) -> None:
        with (self.run / name).open("w", newline="") as file:
            writer = csv.DictWriter(file, list(rows[0]), lineterminator="\n")
            writer.writeheader()
            writer.writerows(rows)

    def start(self, *command: object) -> None:
        self.callback(stop, start(*command, log=self.folder / "programs.log"))

    def up(self) -> None:
        self.cluster.up(self.run, BASE_PORT)

    def play(self, *options: object) -> None:
        self.start(WAM, "play", self.run, "--cluster", self.cluster.file, *options)
