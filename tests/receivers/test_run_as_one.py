"""An operator's commands for two centres, as docs/centres.md gives them."""

import json
import shutil
import subprocess
import unittest
import urllib.request
from pathlib import Path

from test_centres import OnTwoCentres
from test_edges import BASE_PORT, WAM, eventually, wam

ROOT = Path(__file__).resolve().parents[2]
PROMETHEUS = f"127.0.0.1:{BASE_PORT + 45}"


class RunAsOne(OnTwoCentres):
    SECONDS = 0

    def status(self):
        return wam("status", *self.to_both)

    def apply(self, folder, *more):
        command = [WAM, "network", "apply", folder, *self.to_both, *more]
        return subprocess.run(command, capture_output=True, text=True, timeout=120)

    def start_prometheus(self):
        """At the first centre, which watches the second as the guide says."""
        first, second = self.centres
        wam("issue", "consumer", "first", "--cluster", second.file,
            "--out", first.file.with_name("other-centre"))
        own = [f"127.0.0.1:{BASE_PORT + port}" for port in (3, 7, 11)]
        settings = self.folder / "prometheus.yml"
        settings.write_text(
            f"rule_files: [{ROOT}/packaging/alerts/wam-centres.rules.yml]\nscrape_configs:\n"
            f"  - {{job_name: wam, scrape_interval: 5s, static_configs: [{{targets: {own}}}]}}\n")
        self.start("prometheus", f"--config.file={settings}", f"--web.listen-address={PROMETHEUS}",
                   f"--storage.tsdb.path={self.folder}/tsdb")

    def alerts(self):
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with direct.open(f"http://{PROMETHEUS}/api/v1/alerts", timeout=5) as response:
            alerts = json.load(response)["data"]["alerts"]
        return {it["labels"].get("in", "takeover") for it in alerts if it["state"] == "firing"}

    def rename_first(self, folder, name):
        header, first, *rest = self.lines(folder / "stations.csv")
        station, _, place = first.split(",", 2)
        rows = [header, f"{station},{name},{place}", *rest]
        (folder / "stations.csv").write_text("\n".join(rows))

    def test_one_bundle_serves_both_until_it_is_revoked_at_both(self):
        first, second = self.centres
        bundle, operator = self.folder / "bundle", self.folder / "operator"
        for holder, out in ((("station", self.station), bundle), (("operator", "o"), operator)):
            self.assertEqual(wam("issue", *holder, *self.to_both, "--out", out).returncode, 0)
        eventually(lambda: wam("status", "--cluster", operator).stdout.startswith("ready: both"))
        swapped = ("--cluster", second.file, *self.to_cluster)
        self.assertIn("another cluster", wam("issue", "operator", "o", *swapped, "--out",
                                             operator).stderr)
        node = wam("issue", "node", "n1", *self.to_both, "--out", self.folder / "n1")
        self.assertIn("belongs to one centre", node.stderr)
        receiver = self.receiver()
        self.agent("--cluster", bundle, "--beast", receiver.port)
        for centre in self.centres:
            self.expect_frames(centre, 1, 1000)

        self.kill(first)
        revoked = wam("revoke", "station", self.station, *self.to_both)
        self.assertEqual(revoked.returncode, 2)
        self.assertRegex(revoked.stderr, "done at centre 2 only; .*\ncentre 1: no node")
        self.restart(first)
        eventually(lambda: wam("revoke", "station", self.station, *self.to_both).returncode == 0)
        for number in (1, 2):
            eventually(lambda: any(f"of centre {number}" in line and "revoked" in line
                                   for line in self.lines(self.log)))

    def test_a_description_reaches_the_second_only_if_the_first_is_fit_with_it(self):
        first, second = self.centres
        self.start_prometheus()
        edit, wrong = self.folder / "edit", self.folder / "wrong"
        self.assertEqual(wam("network", "save", edit, *self.to_both).returncode, 0)
        self.rename_first(edit, "Before")
        self.assertIn("centre 2: revision 2 is in force", self.apply(edit).stdout)

        self.start(WAM, "sim", "small", "--seconds", 240, *self.to_both)
        eventually(lambda: self.status().stdout.startswith("healthy: either centre"), 60)
        eventually(lambda: not self.alerts())
        self.rename_first(edit, "After")
        self.kill(second)
        self.assertRegex(self.apply(edit).stderr, "done at centre 1 only")
        self.assertRegex(self.status().stdout, "^DEGRADED: centre 2 could not take over")
        eventually(lambda: self.alerts() == {"takeover"})
        self.restart(second)
        eventually(lambda: self.alerts() == {"description"}, 60)
        eventually(lambda: "difference in description" in self.status().stdout)
        self.assertEqual(self.apply(edit).returncode, 0)
        eventually(lambda: self.status().returncode == 0 and not self.alerts(), 60)

        shutil.copytree(edit, wrong)
        header, *beacons = self.lines(wrong / "beacons.csv")
        mistyped = [f"{int(row[:6], 16) ^ 1:06X}{row[6:]}" for row in beacons]
        (wrong / "beacons.csv").write_text("\n".join([header, *mistyped]))
        self.assertIn("centre 2: centre 1 is not fit", self.apply(wrong, "--remove").stderr)
        status = json.loads(wam("status", "--json", *self.to_both).stdout)
        self.assertEqual([each["network_revision"] for each in status["centres"]], [4, 3])
        self.assertTrue(status["centres"][1]["could_take_over"])
        self.assertRegex(status["differences"][0], "^description: ")

        wam("network", "save", self.folder / "sound", "--cluster", second.file)
        wam("network", "apply", self.folder / "sound", *self.to_cluster, "--undo", "--remove")
        eventually(lambda: self.status().returncode == 0, 60)

    def test_an_edit_that_the_second_would_refuse_does_not_reach_the_first(self):
        stale, newer = self.folder / "stale", self.folder / "newer"
        for folder in (stale, newer):
            self.assertEqual(wam("network", "save", folder, *self.to_both).returncode, 0)
            self.rename_first(folder, folder.name)
        wam("network", "apply", newer, "--cluster", self.centres[1].file)
        refused = self.apply(stale)
        self.assertIn("done at neither centre\ncentre 2: this is an edit of", refused.stderr)
        self.assertNotIn("centre 1:", refused.stdout)

    def test_the_first_edit_of_a_folder_with_no_note_reaches_both(self):
        edited = self.folder / "edited"
        self.assertEqual(wam("network", "save", edited, *self.to_both).returncode, 0)
        (edited / "revision.txt").unlink()
        self.rename_first(edited, "edited")
        applied = self.apply(edited)
        self.assertEqual(applied.returncode, 0, applied.stderr)
        self.assertIn("centre 2: revision 2 is in force", applied.stdout)

    def test_a_survey_that_moves_most_stations_by_kilometres_does_not_reach_the_second(self):
        """Calibration corrects them, so reports go on."""
        self.start(WAM, "sim", "small", "--seconds", 120, *self.to_both)
        eventually(lambda: self.status().stdout.startswith("healthy: either centre"), 60)
        wrong = self.folder / "wrong"
        wam("network", "save", wrong, *self.to_both)
        header, *rows = (line.split(",") for line in self.lines(wrong / "stations.csv"))
        for number, row in enumerate(rows):
            row[2] = str(float(row[2]) + number % 3 / 50)
        (wrong / "stations.csv").write_text("\n".join(map(",".join, [header, *rows])))
        applied = self.apply(wrong)
        self.assertIn("centre 1: revision 2 is in force", applied.stdout)
        self.assertRegex(applied.stderr, r"centre 2: centre 1 is not fit.* station (\d+, ){5}")
        status = json.loads(wam("status", "--json", *self.to_both).stdout)
        self.assertEqual([each["network_revision"] for each in status["centres"]], [2, 1])


if __name__ == "__main__":
    unittest.main()
