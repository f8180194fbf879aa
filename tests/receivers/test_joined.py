"""What a feed of two centres sends in each format, while a centre dies and the feed restarts."""

import json
import os
import shutil
import signal
import time
import unittest

import asterix_capture
from local_cluster import LocalCluster, stop
from test_edges import BASE_PORT, WAM, OnCluster, connect, eventually, wam
from test_feeds import SOURCE, blocks_in, shown

DEGRADED, NO_GO = "1", "2"


class Joined(OnCluster):
    SECONDS = 60

    def setUp(self):
        super().setUp()
        self.second = LocalCluster(WAM, self.folder / "second", 1)
        self.addCleanup(self.second.stop)
        self.second.up(self.flight, BASE_PORT + 20)
        self.to_both = (*self.to_cluster, "--cluster", self.second.file)
        self.record = self.folder / "shown.jsonl"

    def recorded(self, field="seq"):
        lines = self.record.read_text().split("\n")[:-1] if self.record.exists() else []
        return [line for line in map(json.loads, lines) if field in line]

    def await_seconds_from(self, centre, seconds):
        goal_ns = time.time_ns() + seconds * 10**9
        eventually(lambda: any(line["centre"] == centre and line["time_ns"] > goal_ns
                               for line in self.recorded()), 40)

    def test_every_output_has_one_picture_through_a_loss_and_a_restart(self):
        pcap, file = self.folder / "feed.pcap", self.folder / "feed.ast"
        self.start(WAM, "play", self.flight, *self.to_both)
        alone = self.folder / "second.jsonl"
        self.start(WAM, "feed", "--cluster", self.second.file, out=alone)
        with asterix_capture.Capture(pcap) as capture:
            outputs = ("--asterix-udp", capture.address, "--asterix-file", file, "--format", "none",
                       "--sbs", BASE_PORT + 30, "--joined-file", self.record)
            feed = self.start(WAM, "feed", *self.to_both, *SOURCE, *outputs)
            self.await_seconds_from(1, 12)
            lost_ns = time.time_ns()
            for name in self.cluster.folders:
                self.cluster.kill(name)
            self.await_seconds_from(2, 6)
            stop(feed)
            stopped_ns = time.time_ns()
            feed = self.start(WAM, "feed", *self.to_both, *SOURCE, *outputs)
            self.await_seconds_from(2, 6)
            with connect(BASE_PORT + 30) as client:
                lines = (line for line in client.makefile() if line.strip())
                self.assertRegex(next(lines), "^MSG,3,1,1,[0-9A-F]{6},")
            stop(feed)
            time.sleep(0.5)
        self.assertEqual(feed.returncode, 0)
        self.assertEqual(asterix_capture.count_malformed(pcap), 0)

        recorded, displayed = self.recorded(), shown(pcap)
        self.assertAlmostEqual(len(displayed), len(recorded), delta=10)
        self.assertGreater(sum(map(len, blocks_in(file.read_bytes(), 20))), 60 * len(recorded))
        self.assertEqual(sum(len(block) for category in (19, 20)
                             for block in blocks_in(file.read_bytes(), category)),
                         file.stat().st_size)

        # A track of the display is a name there, so one that was renumbered would be one more.
        targets = {line["target"] for line in recorded}
        self.assertEqual(len({line["target"] for line in displayed}), len(targets))

        # An aircraft en route may fill its slots with no report for 6 s, so the survivor's own feed
        # says which Mode A/C targets are due in each era. All must come, under their old names.
        def eras(lines, name):
            return {(line[name], (line["time_ns"] > lost_ns) + (line["time_ns"] > stopped_ns))
                    for line in lines if line[name][0] == "~"}

        names = {name for name, era in eras(recorded, "target") if era == 0}
        last_seq = max(line["seq"] for line in recorded if line["centre"] == 2)
        own = [line for line in map(json.loads, alone.read_text().split("\n")[:-1])
               if line["seq"] <= last_seq]
        made = eras(own, "target")
        due = {(target, era) for target, era in made if era > 0 and (target, 0) in made}
        kept = [line for line in recorded if line["centre"] == 2 and line["target"] in names]
        self.assertEqual(due - eras(kept, "centre_target"), set())
        self.assertGreater(len(names), 5)
        self.assertGreater(len(due), 1.8 * len(names))

        states = [(received_ns, record["019_550_NOGO"][0])
                  for received_ns, record in asterix_capture.records(pcap)
                  if "019_550_NOGO" in record]
        after = [state for at_ns, state in states if lost_ns < at_ns < stopped_ns]
        self.assertNotIn(NO_GO, after)
        self.assertEqual(after[-1], DEGRADED)

    def test_all_that_was_shown_is_on_record_though_the_feed_and_a_centre_lose_power(self):
        out, file = self.folder / "out.jsonl", self.folder / "feed.ast"
        command = (WAM, "feed", *self.to_both, *SOURCE, "--joined-file", self.record,
                   "--asterix-file", file)
        self.start(WAM, "play", self.flight, *self.to_both)
        feed = self.start(*command, out=out)
        self.await_seconds_from(1, 6)
        # From here on the disk is slow, and nothing reaches it before the power goes.
        feed.send_signal(signal.SIGSTOP)
        os.waitpid(feed.pid, os.WUNTRACED)
        on_disk = {path: path.read_bytes()
                   for path in (self.record, file, *self.folder.glob("*.bookmark"))}
        feed.send_signal(signal.SIGCONT)
        self.await_seconds_from(1, 2)
        for name in self.cluster.folders:
            self.cluster.kill(name)
        self.await_seconds_from(2, 2)
        feed.kill()
        feed.wait()
        seen = list(map(json.loads, out.read_text().split("\n")[:-1]))
        for path, held in on_disk.items():
            path.write_bytes(held + b"torn")

        def fetched(centre):
            return sorted(self.folder.glob(f"*.gaps/*.centre-{centre}"))

        feed = self.start(*command, "--format", "none")
        eventually(lambda: len(fetched(2)) == 2)
        stop(feed)
        self.start(*command, "--format", "none")
        for name in self.cluster.folders:
            self.cluster.restart(name)
        eventually(lambda: len(fetched(1)) == len(fetched(2)) == 4, 60)

        kept = {(line["centre"], line["seq"]): line for line in self.recorded()}
        lost = [line for line in seen if (line["centre"], line["seq"]) not in kept]
        self.assertEqual({line["centre"] for line in lost}, {1, 2})
        gap, _ = self.recorded("gap_from_ns")
        for centre in (1, 2):
            blocks, _, lines, _ = fetched(centre)
            reports = list(map(json.loads, self.lines(lines)))
            self.assertEqual(len(reports), reports[-1]["seq"] - reports[0]["seq"] + 1)
            self.assertGreater(sum(map(len, blocks_in(blocks.read_bytes(), 20))), 60 * len(reports))
            kept |= {(centre, report["seq"]): report for report in reports}
        for line in lost:
            self.assertEqual(kept[line["centre"], line["seq"]]["time_ns"], line["time_ns"])
            self.assertLess(gap["gap_from_ns"] - 10**9, line["published_ns"])
            self.assertLess(line["published_ns"], gap["gap_to_ns"])

    def test_a_reload_puts_a_new_centre_in_the_place_of_one(self):
        feed = self.start(WAM, "feed", *self.to_both, "--joined-file", self.record)
        eventually(self.record.exists)
        self.second.stop()
        shutil.rmtree(self.folder / "second")
        (self.folder / "second.log").unlink()
        self.second.up(self.flight, BASE_PORT + 20)
        feed.send_signal(signal.SIGHUP)
        self.start(WAM, "play", self.flight, "--cluster", self.second.file)
        self.await_seconds_from(2, 0)
        self.assertEqual(self.log.read_text().count("reloaded"), 1)
        self.assertEqual(self.recorded("gap_from_ns"), [])

    def test_options_that_do_not_fit_are_refused(self):
        for options, cause in (
            ((*self.to_both, "--from-seq", 1), "needs one cluster"),
            ((*self.to_cluster, "--joined-file", self.record), "give --cluster twice"),
            ((*self.to_both, "--state", self.folder / "none" / "state"), "--state"),
        ):
            refused = wam("feed", *options)
            self.assertEqual(refused.returncode, 2)
            self.assertIn(cause, refused.stderr)


if __name__ == "__main__":
    unittest.main(defaultTest="Joined")
