"""A real Prometheus scrapes a cluster, with the shipped rules, while four things go wrong."""

import re
import subprocess
import time
import unittest

import harness
from local_cluster import start, stop
from prometheus import ROOT, RULES, TARGETS, query, start_prometheus
from sky import LOCAL, WAM, Sky, eventually

SILENT_FROM_S = 20
FEED_COUNTS_AFTER_S = 15


def firing():
    """Each alert with what it is about."""
    labels = [alert["metric"] for alert in query('ALERTS{alertstate="firing"}')]
    return {(it["alertname"], it.get("station") or it.get("instance") or it.get("cause"))
            for it in labels}


def silence_a_station(sky):
    """Also gives it a name that a careless exporter would break on."""
    stations = sky.rows("stations.csv")
    stations[0]["name"] = 'Cap "é" \\ } 1'
    sky.rewrite("stations.csv", stations)
    rows = sky.rows("receptions.csv")
    end_ns = int(rows[0]["delivered_ns"]) + SILENT_FROM_S * 10**9
    silent = stations[0]["id"]
    sky.rewrite(
        "receptions.csv",
        [row for row in rows if row["station"] != silent or int(row["delivered_ns"]) < end_ns],
    )
    return stations[0]


def keep_for_longer_than_fits(sky):
    """By planning for far less traffic than there is. A refusal says what would then fit."""
    command = [WAM, "set", "--cluster", sky.cluster.file, "--receptions-per-second", "1"]
    refusal = subprocess.run([*command, "--retention", "36500d"], capture_output=True, text=True)
    count, unit = re.search(r"(\d+)([dhm]) of each would fit", refusal.stderr).groups()
    nearly = f"{int(count) * {'d': 1440, 'h': 60, 'm': 1}[unit] * 9 // 10}m"
    harness.run(*command, "--retention", nearly)


class Alerts(unittest.TestCase):
    def test_each_alert_has_a_test_and_a_line_in_the_runbook(self):
        for name in re.findall(r"alert: (\w+)", RULES.read_text()):
            self.assertIn(f"`{name}`", (ROOT / "docs/runbook.md").read_text())
            self.assertIn(f"name: {name}\n", (ROOT / "tests/console/rules_test.yml").read_text())

    def check_the_metrics(self, station):
        with LOCAL.open(f"http://{TARGETS[0]}/metrics", timeout=5) as response:
            text = response.read()
        subprocess.run(["promtool", "check", "metrics"], input=text, check=True)
        only_in_trouble = {"wam_verdict_reason", "wam_member_short", "wam_station_trouble"}
        for name in set(re.findall(r"wam_\w+", RULES.read_text())) - only_in_trouble:
            self.assertEqual(len(query(f"count({name})")), 1, name)
        for name in re.findall(r"# TYPE (\w+)", text.decode()):
            self.assertIn(f"`{name}`", (ROOT / "docs/monitoring.md").read_text())
        usable = query(f'wam_station_usable{{station="{station["id"]}"}}')
        self.assertEqual(usable[0]["metric"]["name"], station["name"])

    def test_the_right_alerts_fire(self):
        sky = self.enterContext(Sky(seconds=130))
        station = silence_a_station(sky)
        sky.up()
        start_prometheus(sky, "1s")
        sky.play()
        feed = start(WAM, "feed", "--cluster", sky.cluster.file, log=sky.folder / "feed.log")
        sky.callback(stop, feed)
        settled_at = time.monotonic() + FEED_COUNTS_AFTER_S
        eventually(lambda: len(query("wam_adsb_distance_meters_count > 50")) == 3, "reports flow")
        harness.run(WAM, "archive", "--cluster", sky.cluster.file, "--to", time.time_ns(),
                    "--out", sky.folder / "backup")
        eventually(lambda: query("wam_archive_age_seconds < 60"), "the archive's age is known")
        self.check_the_metrics(station)
        quiet = 'ALERTS{alertname=~"WamNodeDown|WamDiskFilling|WamNotServing|WamUnfit|WamDegraded"}'
        eventually(lambda: not query(quiet), "none is even pending")
        self.assertEqual(firing(), set())

        keep_for_longer_than_fits(sky)
        time.sleep(max(0, settled_at - time.monotonic()))
        stop(feed)
        sky.cluster.kill("n3")
        expected = {("WamNodeDown", TARGETS[2]), ("WamStationStale", station["id"])}
        expected |= {("WamDegraded", "node_down"), ("WamFeedGone", None)}
        expected |= {("WamDiskFilling", target) for target in TARGETS[:2]}
        eventually(lambda: firing() >= expected, f"{expected} fire", seconds=90)
        self.assertEqual(firing(), expected)


if __name__ == "__main__":
    unittest.main()
