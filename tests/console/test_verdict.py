"""A running cluster loses all its stations, three quarters of them, all its beacons and a node.

`wam status`, Prometheus, CAT019 and the console must each say so within 15 s, and take it back.
"""

import itertools
import json
import os
import signal
import subprocess
import time
import unittest

import harness
from asterix_capture import Capture, records
from browser import Browser
from local_cluster import start, stop
from prometheus import query, start_prometheus
from sky import CONSOLE_PORTS, LOCAL, WAM, Sky, eventually

SECOND_NS = 10**9
WITHIN_S = 15
PHASE_S = 17
# Each lasts one phase, and is followed by one in which all is well, as the first is.
OUTAGES = {1: "no-stations", 3: "few-stations", 5: "no-beacons"}
PHASES = 7
NOGO = {"fit": "0", "degraded": "1", "unfit": "2"}
ALERTS = {"fit": set(), "degraded": {"WamDegraded"}, "unfit": {"WamUnfit"}}


def plan_outages(sky):
    """Returns the time of the first reception."""
    survivors = {row["id"] for row in sky.rows("stations.csv")[::4]}
    beacons = {row["address"].upper() for row in sky.rows("beacons.csv")}
    rows = sky.rows("receptions.csv")
    first_ns = int(rows[0]["delivered_ns"])

    def is_heard(row):
        outage = OUTAGES.get((int(row["delivered_ns"]) - first_ns) // (PHASE_S * SECOND_NS))
        return (outage is None
                or (outage == "few-stations" and row["station"] in survivors)
                or (outage == "no-beacons" and row["frame"][2:8].upper() not in beacons))

    sky.rewrite("receptions.csv", list(filter(is_heard, rows)))
    return first_ns


def statuses_in(pcap):
    return [(at_ns, record) for at_ns, record in records(pcap) if "019_550_NOGO" in record]


def blocks_of(path):
    data = path.read_bytes()
    at = 0
    while at < len(data):
        size = int.from_bytes(data[at + 1:at + 3], "big")
        yield data[at:at + size]
        at += size


def seconds_without_a_status(statuses):
    """A NOGO comes a second after the last tick or NOGO. A tick may be a second past its status."""
    def time_of(block):  # In 128ths of a second. It follows the FSPEC, the source and the type.
        at = 7 + (block[3] & 1)
        return int.from_bytes(block[at:at + 3], "big")

    return [time_of(one) / 128 for one, following in itertools.pairwise(statuses)
            if (time_of(following) - time_of(one)) % (86400 * 128)
            > (129 if len(one) <= 40 else 256)]


class Verdict(unittest.TestCase):
    def setUp(self):
        self.sky = sky = self.enterContext(Sky(seconds=(PHASES + 1) * PHASE_S))
        self.first_ns = plan_outages(sky)
        self.changes = []  # When each began, and the fitness that it should give.
        sky.up()
        start_prometheus(sky, "5s")  # As docs/monitoring.md has it.
        self.page = Browser(sky)
        self.page.open(f"http://localhost:{CONSOLE_PORTS[0]}/?coverage=3000")

    def status(self, *options):
        command = [WAM, "status", "--cluster", self.sky.cluster.file, *options]
        return subprocess.run(command, capture_output=True, text=True)

    def all_say(self, fitness, began_ns, name):
        """Returns the causes that status gives."""
        causes = set()

        def status_says():
            done = self.status("--json")
            verdict = json.loads(done.stdout)["verdict"]
            causes.clear()
            causes.update(reason["cause"] for reason in verdict["reasons"])
            return verdict["fitness"] == fitness and (done.returncode == 0) == (fitness == "fit")

        def alerts_say():
            firing = query('ALERTS{alertname=~"WamUnfit|WamDegraded",alertstate="firing"}')
            return {it["metric"]["alertname"] for it in firing} == ALERTS[fitness]

        def console_says():
            return (self.page.text("#summary b").lower() == fitness
                    and bool(self.page.text("#verdict")) == (fitness != "fit"))

        time.sleep(max(0, began_ns - time.time_ns()) / SECOND_NS)
        self.changes.append((began_ns, fitness))
        for says in (status_says, console_says, alerts_say):
            left_s = WITHIN_S - (time.time_ns() - began_ns) / SECOND_NS
            eventually(says, f"{name}: {says.__name__} {fitness}", left_s)
            print(f"{name}: {says.__name__} {fitness} after "
                  f"{(time.time_ns() - began_ns) / SECOND_NS:.1f} s", flush=True)
        status_says()
        self.page.photograph(name)
        return causes

    def check_a_new_cluster(self):
        done = self.status()
        self.assertEqual(done.returncode, 0, done.stdout)
        self.assertRegex(done.stdout, r"^ready: .*\n  verdict: unfit .*\n.*no station has been")
        self.page.await_text("#verdict", "no station has been heard yet")
        eventually(lambda: query('ALERTS{alertname="WamUnfit",cause="no_station_yet"}'), "alert")

    def check_the_outage(self, name, causes):
        self.assertLessEqual({"mostly_blind", "blind_area", "stations_lost"}, causes)
        self.assertEqual("beacons_lost" in causes, name == "no-beacons")
        self.assertRegex(self.status().stdout, r"^UNFIT(.*\n)+.*unseen within \d+ km of .*station")
        self.assertEqual(self.status("--nodes").returncode, 0)
        with LOCAL.open(f"http://127.0.0.1:{CONSOLE_PORTS[0]}/ready", timeout=5) as ready:
            self.assertEqual(ready.status, 200)
        self.page.await_text("#panel", "The network is blind")
        self.assertNotIn("Every aircraft", self.page.text("#panel"))

    def check_cat019(self, pcap):
        statuses = statuses_in(pcap)
        ends = [began_ns for began_ns, _ in self.changes[1:]] + [time.time_ns()]
        for (began_ns, fitness), end_ns in zip(self.changes, ends):
            said = [(at_ns, record["019_550_NOGO"][0]) for at_ns, record in statuses
                    if began_ns <= at_ns < end_ns]
            first_ns = next((at_ns for at_ns, nogo in said if nogo == NOGO[fitness]), end_ns)
            self.assertLess(first_ns, min(end_ns, began_ns + WITHIN_S * SECOND_NS), said)
            self.assertEqual(said[-1][1], NOGO[fitness], said)
            print(f"CAT019 says {fitness} after {(first_ns - began_ns) / SECOND_NS:.1f} s")
        self.assertEqual(statuses[-1][1]["019_551_TP3B"], ["0"])

    def edit_the_network_and_stop_the_ticks(self):
        """Replay must not give the new station in earlier statuses, and must tell of the stop."""
        sky = self.sky
        stations = sky.rows("stations.csv")
        sky.rewrite("stations.csv", [*stations, {**stations[0], "id": "200", "name": "new"}])
        harness.run(WAM, "network", "apply", sky.run, "--cluster", sky.cluster.file)
        os.killpg(sky.cluster.groups["n2"], signal.SIGSTOP)
        time.sleep(3.5)
        os.killpg(sky.cluster.groups["n2"], signal.SIGCONT)
        eventually(lambda: json.loads(self.status("--json").stdout)["serving"], "ticks go on")

    def check_replay(self, sent):
        """A status that a feed makes up in a silence has its own time, and no list of stations."""
        live = [block for block in blocks_of(sent) if block[0] == 19 and len(block) > 40]
        self.assertGreater(len(live), PHASES * PHASE_S - 10)
        folders = self.sky.cluster.folders.values()
        for options in ([], ["--published"]):
            again = self.sky.folder / "again.ast"
            harness.run(WAM, "replay", *folders, "--format", "asterix", "--sac", 1, "--sic", 2,
                        *options, out=again)
            replayed = [block for block in blocks_of(again) if block[0] == 19]
            self.assertEqual(set(live) - set(replayed), set(), options)
            # A tick that was under way may part the stop, so no second may lack its NOGO.
            self.assertGreaterEqual(sum(len(block) <= 40 for block in replayed), 2, options)
            self.assertEqual(seconds_without_a_status(replayed), [], options)

    def test_every_view_repeats_it(self):
        sky = self.sky
        self.check_a_new_cluster()
        pcap, sent = sky.folder / "feed.pcap", sky.folder / "sent.ast"
        with Capture(pcap) as capture:
            feed = start(WAM, "feed", "--cluster", sky.cluster.file, "--format", "none",
                         "--asterix-udp", capture.address, "--asterix-file", sent,
                         "--sac", 1, "--sic", 2, log=sky.folder / "feed.log")
            sky.callback(stop, feed)
            start_ns = time.time_ns() + SECOND_NS
            sky.play("--shift-ns", start_ns - self.first_ns)
            for phase in range(PHASES):
                began_ns = start_ns + phase * PHASE_S * SECOND_NS
                if name := OUTAGES.get(phase):
                    self.check_the_outage(name, self.all_say("unfit", began_ns, name))
                else:
                    self.all_say("fit", began_ns, f"recovered-{phase}")
            time.sleep(2)  # For two more CAT019.
            sky.cluster.kill("n3")
            self.assertEqual(self.all_say("degraded", time.time_ns(), "no-node"), {"node_down"})
            self.assertIn("n3 is down", self.page.text("#verdict"))
            time.sleep(2)
            stop(feed)
        self.edit_the_network_and_stop_the_ticks()
        time.sleep(2)  # Reports are stored twice a second.
        sky.cluster.stop()
        self.check_cat019(pcap)
        self.check_replay(sent)
        self.assertEqual(self.page.errors(), [])


if __name__ == "__main__":
    unittest.main()
