"""Every node is put back to a snapshot of its disk, under real agents that read Beast ports.

SCENARIO=peak runs it at the customer's peak.
"""

import json
import os
import shutil
import signal
import time
import unittest
from unittest import mock

from machine import SWITCHES
from receivers_to_asterix import rows_of, start_agents
from test_edges import BASE_PORT, WAM, OnCluster, eventually, wam


def reports_in(path):
    lines = path.read_text().split("\n")[:-1] if path.exists() else []
    return [{**json.loads(line), "received_ns": None} for line in lines]


class Snapshots(OnCluster):
    SCENARIO = os.environ.get("SCENARIO", "small")
    SECONDS = 0

    def take_snapshots(self):
        for group in self.cluster.groups.values():
            os.killpg(group, signal.SIGSTOP)
        for name, folder in self.cluster.folders.items():
            shutil.copytree(folder, self.folder / "snapshots" / name,
                            ignore=shutil.ignore_patterns("etcd"))
        for group in self.cluster.groups.values():
            os.killpg(group, signal.SIGCONT)

    def put_back(self):
        """The folders stay, so that their times of birth give nothing away."""
        for name, folder in self.cluster.folders.items():
            for path in list(folder.rglob("*")):
                if path.is_file():
                    path.unlink()
            shutil.copytree(self.folder / "snapshots" / name, folder, dirs_exist_ok=True)

    def await_reports(self, path):
        count = len(reports_in(path))
        eventually(lambda: len(reports_in(path)) > count + 50, 90)

    def start_agents(self):
        agents = start_agents([str(WAM), "station"], self.folder, self.cluster).values()
        for agent in agents:
            self.addCleanup(agent.wait)
        for agent in agents:
            self.addCleanup(agent.kill)
        return agents

    def test_no_number_names_two_reports_and_the_feed_names_the_break(self):
        for station in rows_of(self.flight / "stations.csv"):
            bundle = self.folder / "bundles" / station["id"]
            issued = wam("issue", "station", station["id"], *self.to_cluster, "--out", bundle)
            self.assertEqual(issued.returncode, 0)
        self.start(WAM, "sim", self.SCENARIO, "--seed", 1, "--seconds", 280, "--no-receptions",
                   "--beast-port", BASE_PORT + 20, "--out", self.flight)
        ports = self.flight / "beast.csv"
        eventually(lambda: ports.exists() and ports.stat().st_size > 0)
        agents = self.start_agents()

        named = {}
        out = self.folder / "first"
        feed = self.start(WAM, "feed", *self.to_cluster, "--from-seq", 1, out=out)
        self.await_reports(out)
        self.take_snapshots()
        for restarts_agents in (False, True):
            time.sleep(3)
            self.await_reports(out)
            for name in self.cluster.folders:
                self.cluster.kill(name)
            self.cluster.stop()
            self.put_back()
            if restarts_agents:
                time.sleep(2)  # Their spools are synced each second.
                for agent in agents:
                    agent.kill()
                    agent.wait()
                agents = self.start_agents()
            breaks = self.log.read_text().count("wam: standard output: history was restored")
            for name in self.cluster.folders:
                self.cluster.restart(name)
            self.assertEqual(feed.wait(90), 2)
            self.assertGreater(
                self.log.read_text().count("wam: standard output: history was restored"), breaks)
            named |= {report["seq"]: report for report in reports_in(out)}

            out = self.folder / f"after-{restarts_agents}"
            feed = self.start(WAM, "feed", *self.to_cluster, out=out)
            self.await_reports(out)
            self.assertGreater(reports_in(out)[0]["seq"], max(named))
            history = wam("replay", *self.cluster.folders.values(), "--published").stdout
            reports = [{**json.loads(line), "received_ns": None} for line in history.splitlines()]
            self.assertGreater(len(reports), 50)
            for report in reports:
                self.assertEqual(named.setdefault(report["seq"], report), report)
        print(f"{len(named)} numbers, each of one report")


class Copies(OnCluster):
    SECONDS = 5

    def test_a_node_syncs_the_copy_that_it_starts_on(self) -> None:
        self.check_that_a_copy_is_synced()

    def test_a_node_syncs_a_moved_folder_that_passes_for_its_own(self) -> None:
        self.check_that_a_copy_is_synced("origin")

    def check_that_a_copy_is_synced(self, *left_out: str) -> None:
        """The preloaded library marks each file that is synced."""
        self.assertEqual(wam("play", self.flight, *self.to_cluster).returncode, 0)
        self.cluster.stop()
        data = self.cluster.folders["n1"]
        shutil.copytree(data.rename(self.folder / "original"), data)
        for name in left_out:
            (data / name).unlink()
        reports = list((data / "reports").iterdir())
        self.assertTrue(reports)
        switches = self.folder / "switches"
        switches.write_bytes(bytes(8 * len(SWITCHES)))
        preload = {"LD_PRELOAD": os.environ["SABOTAGE"], "WAM_SABOTAGE": str(switches)}
        with mock.patch.dict(os.environ, preload):
            self.cluster.restart("n1")
        eventually(lambda: all("user.synced" in os.listxattr(file) for file in reports))


if __name__ == "__main__":
    unittest.main()
