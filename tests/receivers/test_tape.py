"""A tape gives a cluster the same receptions as the file that it stands for."""

import os
import tempfile
import time
import unittest
from pathlib import Path

import harness
from local_cluster import LocalCluster

WAM = Path(os.environ.get("WAM", harness.BUILT_WAM))
BASE_PORT = int(os.environ.get("BASE_PORT", "27800"))


def rows(path: Path) -> list[str]:
    return sorted(path.read_text().splitlines()[1:])


class Tape(unittest.TestCase):
    def play(self, *more: str) -> None:
        """All but the last 2 s are past, which is more backlog than a sender keeps in memory."""
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        when = ("--seconds", 12, "--start-ns", time.time_ns() - 10**10)
        harness.run(WAM, "sim", "peak", *when, "--out", folder / "file")
        harness.run(WAM, "sim", "peak", *when, "--out", folder / "tape", "--tape")
        cluster = LocalCluster(WAM, folder / "data", 1)
        self.addCleanup(cluster.stop)
        cluster.up(folder / "tape", BASE_PORT)
        to_cluster = ("--cluster", cluster.file, "--shift-ns", 0, "--acked", folder / "acked.csv")
        harness.run(WAM, "play", folder / "tape", "--tape", *to_cluster, *more)
        harness.run(WAM, "export", *cluster.folders.values(), out=folder / "export.csv")
        expected = rows(folder / "file/receptions.csv")
        self.assertGreater(len(expected), 1_000_000)
        self.assertTrue(rows(folder / "acked.csv") == expected)
        self.assertTrue(rows(folder / "export.csv") == expected)

    def test_on_shared_connections(self) -> None:
        self.play()

    def test_with_connections_for_each_station(self) -> None:
        self.play("--connections-per-station")


if __name__ == "__main__":
    unittest.main()
