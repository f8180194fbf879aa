"""Nodes, agents and a feed, built with the thread sanitizer, while a node is killed and wiped."""

import contextlib
import csv
import os
import shutil
import tempfile
import time
import unittest
import urllib.request
from pathlib import Path

import harness
from local_cluster import LocalCluster, start, stop

WAM = Path(os.environ["WAM"])
BASE_PORT = int(os.environ["BASE_PORT"])
BEAST_PORT = BASE_PORT + 20
LOCAL = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Races(unittest.TestCase):
    def until(self, holds, what):
        deadline = time.monotonic() + 90
        while not holds():
            self.assertLess(time.monotonic(), deadline, what)
            time.sleep(0.2)

    def await_more_reports(self):
        before = self.reports.stat().st_size
        self.until(lambda: self.reports.stat().st_size > before + 50_000, "reports come")

    def fly(self, folder, cleanup):
        def run(*command, out=None):
            cleanup.callback(stop, start(*command, log=folder / "programs.log", out=out))

        run(harness.BUILT_WAM, "sim", "small", "--seconds", 400, "--beast-port", BEAST_PORT,
            "--out", folder / "run")
        ports = folder / "run" / "beast.csv"
        self.until(ports.exists, "the simulator starts")
        cluster = LocalCluster(WAM, folder / "data", nodes=3)
        cleanup.callback(cluster.stop)
        cluster.up(folder / "run", BASE_PORT)
        for index, row in enumerate(csv.DictReader(ports.read_text().splitlines())):
            run(WAM if index < 3 else harness.BUILT_WAM, "station", "--cluster", cluster.file,
                "--id", row["id"], "--receiver", row["receiver"],
                "--beast", f"127.0.0.1:{row['port']}", "--spool", folder / f"spool-{index}")
        self.reports = folder / "feed.json"
        run(WAM, "feed", "--cluster", cluster.file, out=self.reports)
        self.await_more_reports()
        cluster.kill("n1")
        self.await_more_reports()
        shutil.rmtree(cluster.folders["n1"])
        cluster.restart("n1")
        run(WAM, "feed", "--cluster", cluster.file, "--from-seq", 1,
            "--asterix-file", folder / "reports.ast", "--sac", 1, "--sic", 1)
        for path in ("metrics", "api/overview", "api/coverage/3000"):
            LOCAL.open(f"http://127.0.0.1:{BASE_PORT + 7}/{path}", timeout=30).close()
            self.await_more_reports()

    def test_none_is_found(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="wam-threads-")))
        os.environ["TSAN_OPTIONS"] += f" log_path={folder}/race"
        with contextlib.ExitStack() as cleanup:
            self.fly(folder, cleanup)
        self.assertGreater((folder / "reports.ast").stat().st_size, 0)
        if found := "".join(path.read_text() for path in folder.glob("race.*")):
            self.fail(found)


if __name__ == "__main__":
    unittest.main()
