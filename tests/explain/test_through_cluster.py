"""Each command that reads history says the same through nine nodes, one of them down, as it does
on their folders."""

import json
import os
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

import harness
from live_cluster import LEAD_NS, shift_to_start_at
from local_cluster import LocalCluster

WAM = Path(os.environ["WAM"])
SECOND_NS = 1_000_000_000
SECONDS = 20


def wam(*words: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([str(word) for word in (WAM, *words)], capture_output=True, text=True)


class ThroughTheCluster(unittest.TestCase):
    folder: Path
    cluster: LocalCluster
    start_ns: int
    period: list[object]

    @classmethod
    def setUpClass(cls) -> None:
        cls.folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        run = cls.folder / "run"
        harness.simulate(WAM, "small", 3, SECONDS, run)
        cls.cluster = LocalCluster(WAM, cls.folder / "data", 9)
        cls.addClassCleanup(cls.cluster.stop)
        cls.cluster.up(run, int(os.environ["BASE_PORT"]))
        cls.start_ns = time.time_ns() + LEAD_NS
        shift = f"--shift-ns={shift_to_start_at(run, cls.start_ns)}"
        harness.run(WAM, "play", run, "--cluster", cls.cluster.file, shift)
        cls.period = ["--from", cls.start_ns, "--to", time.time_ns()]
        time.sleep(8)  # So that all that `assess` and `explain` look ahead to is there.
        cls.cluster.kill("n2")

    def output(self, *words: object) -> str:
        done = wam(*words)
        self.assertEqual(done.returncode, 0, done.stderr)
        return done.stdout

    def same_either_way(self, *words: object) -> str:
        direct = self.output(*words, *self.cluster.folders.values())
        done = wam(*words, "--cluster", self.cluster.file)
        self.assertEqual(done.returncode, 0, done.stderr)
        self.assertIn("n2: no answer", done.stderr)
        self.assertTrue(done.stdout == direct, words)
        return direct

    def test_each_command_gives_what_the_folders_do(self) -> None:
        rows = self.same_either_way("export").count("\n") - 1
        self.assertEqual(rows, harness.count_rows(self.folder / "run/receptions.csv"))
        reports = self.same_either_way("replay", *self.period).splitlines()
        published = self.same_either_way("replay", "--published", *self.period)
        self.assertEqual(published.splitlines(), reports)
        report = json.loads(reports[len(reports) // 2])
        question = ["--target", report["target"], "--at", report["time_ns"], "--around", 5]
        self.assertIn("\nREPORTED", self.same_either_way("explain", *question))
        figures = json.loads(self.same_either_way("assess", "--json", *self.period))
        self.assertGreater(figures["due_intervals"], 0)
        self.same_either_way("interference", *self.period)

    def test_a_backup_with_the_keys_of_a_node_holds_everything(self) -> None:
        bundle, backup = self.folder / "bundle", self.folder / "backup"
        self.output("issue", "node", "n1", "--cluster", self.cluster.file, "--out", bundle)
        sources = [self.cluster.folders["n1"], "--cluster", bundle / "cluster.toml"]
        self.output("archive", *sources, "--to", self.period[-1], "--out", backup)
        self.assertTrue(
            self.output("export", backup) == self.output("export", *self.cluster.folders.values())
        )

    def test_a_viewer_is_refused_and_an_archivist_is_not(self) -> None:
        for role, code in (("viewer", 2), ("archivist", 0)):
            bundle = self.folder / role
            self.output("issue", role, "desk", "--cluster", self.cluster.file, "--out", bundle)
            done = wam("export", "--cluster", bundle / "cluster.toml")
            self.assertEqual((done.returncode, bool(done.stdout)), (code, code == 0), done.stderr)
            self.assertIn("n9", wam("status", "--cluster", bundle / "cluster.toml").stdout)

    def test_then_an_export_goes_on_through_the_death_of_another_node(self) -> None:
        words = [str(WAM), "export", "--unsorted", "--cluster", str(self.cluster.file)]
        with subprocess.Popen(words, stdout=subprocess.PIPE, text=True) as reader:
            assert reader.stdout
            rows = reader.stdout.readline()  # The pipe is full, and holds the command up.
            self.cluster.kill("n9")
            rows += reader.stdout.read()
        self.assertEqual(reader.returncode, 0)
        self.assertTrue(rows == self.output("export", "--unsorted", *self.cluster.folders.values()))


if __name__ == "__main__":
    unittest.main()
