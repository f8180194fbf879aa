"""A feed's files while its centres and keys change, and the files that it must not write."""

import json
import shutil
import signal
import subprocess
import time
import unittest
from pathlib import Path

from local_cluster import LocalCluster, stop
from test_edges import BASE_PORT, WAM, OnCluster, eventually, wam
from test_feeds import blocks_in


def seconds_in(name: str) -> float:
    began, ended = (time.mktime(time.strptime(part, "%Y%m%dT%H%M%SZ"))
                    for part in name.split(".")[0].split("-"))
    return ended - began


class FeedFiles(OnCluster):
    SECONDS = 60

    def setUp(self) -> None:
        super().setUp()
        self.second = LocalCluster(WAM, self.folder / "second", 1)
        self.addCleanup(self.second.stop)
        self.second.up(self.flight, BASE_PORT + 20)
        self.to_both = (*self.to_cluster, "--cluster", self.second.file)
        self.file, self.bundle = self.folder / "feed.ast", self.folder / "tower"

    def issue(self, cluster: LocalCluster, out: Path, *more: str) -> None:
        issued = wam("issue", "consumer", "tower", "--cluster", cluster.file, "--out", out, *more)
        self.assertEqual(issued.returncode, 0, issued.stderr)

    def await_more_reports(self) -> None:
        def count() -> int:
            return len(list(blocks_in(self.file.read_bytes(), 20))) if self.file.exists() else 0

        goal = count() + 20
        eventually(lambda: count() > goal)

    def record(self, *options: str | Path) -> "subprocess.Popen[bytes]":
        feed: subprocess.Popen[bytes] = self.start(
            WAM, "feed", "--format", "none", "--asterix-file", self.file, *options)
        self.await_more_reports()
        return feed

    def test_a_file_goes_on_when_a_centre_is_added_and_another_removed(self) -> None:
        self.start(WAM, "play", self.flight, *self.to_both)
        for change in (lambda: self.issue(self.cluster, self.bundle),
                       lambda: self.issue(self.second, self.bundle / "centre-2"),
                       (self.bundle / "cluster.toml").unlink):
            change()
            feed = self.record("--cluster", self.bundle)
            stop(feed)
            self.assertEqual(feed.returncode, 0)
        self.record("--cluster", self.bundle)
        gaps = self.folder / "feed.ast.gaps"
        eventually(lambda: len(list(gaps.glob("*.centre-2"))) == 2)
        for gap in gaps.glob("*.centre-2"):
            self.assertLess(seconds_in(gap.name), 60)
            self.assertTrue(any(blocks_in(gap.read_bytes(), 20)))
        self.assertEqual(len(list(gaps.glob("*.centre-*"))), 4)

    def test_one_centre_serves_through_its_reloads_though_the_others_keys_expired(self) -> None:
        self.issue(self.second, self.bundle, "--valid-for", "1s")
        self.issue(self.cluster, self.bundle / "centre-2")
        self.start(WAM, "play", self.flight, *self.to_cluster)
        time.sleep(2)
        shown = self.folder / "shown.jsonl"
        feed = self.record("--cluster", self.bundle, "--joined-file", shown)
        self.assertRegex(self.log.read_text(), "centre 1: .*expired")
        for count in range(1, 5):
            self.issue(self.cluster, self.bundle / "centre-2")
            feed.send_signal(signal.SIGHUP)
            eventually(lambda: self.log.read_text().count("reloaded") == count)
            self.await_more_reports()
        stop(feed)
        numbers = [json.loads(line).get("seq") for line in self.lines(shown)]
        self.assertNotIn(None, numbers, "it has a gap")
        self.assertEqual(wam("feed", "--cluster", self.bundle / "cluster.toml").returncode, 2)

    def test_every_output_follows_a_leap_that_its_last_tick_survived(self) -> None:
        out = self.folder / "out.jsonl"
        self.start(WAM, "play", self.flight, *self.to_cluster)
        feed = self.start(WAM, "feed", *self.to_cluster, "--asterix-file", self.file,
                          "--from-seq", 1, out=out)
        self.await_more_reports()
        self.cluster.stop()
        data = self.cluster.file.parent
        shutil.copytree(data.rename(self.folder / "copy"), data)
        data.with_suffix(".log").unlink()
        self.cluster.up(self.flight, BASE_PORT)
        eventually(lambda: list(self.folder.glob("feed.ast.gaps/*.centre-1.incomplete")), 60)
        self.await_more_reports()
        stop(feed)
        self.assertEqual(feed.returncode, 0)
        self.cluster.stop()
        numbers = [json.loads(line)["seq"] for line in self.lines(out)]
        stored = wam("replay", "--published", *self.cluster.folders.values()).stdout.splitlines()
        self.assertEqual(numbers, [json.loads(line)["seq"] for line in stored[:len(numbers)]])
        self.assertGreater(numbers[-1], 10**15)

    def test_a_feed_that_restarts_in_a_stop_tells_no_second_of_it_twice(self) -> None:
        def times_s() -> list[float]:
            """After the FSPEC come the source and the type of the message."""
            fields = (block[next(at for at in range(3, 9) if not block[at] & 1) + 4:]
                      for block in blocks_in(self.file.read_bytes(), 19))
            return [int.from_bytes(it[:3], "big") / 128 for it in fields]

        def await_statuses(count: int) -> None:
            goal = len(times_s()) + count
            eventually(lambda: len(times_s()) >= goal)

        self.start(WAM, "play", self.flight, "--cluster", self.second.file)
        options = ("--format", "none", "--asterix-file", self.file, "--cluster", self.second.file)
        feed = self.record(*options[4:])
        self.second.kill("n1")
        await_statuses(4)
        stop(feed)
        feed = self.start(WAM, "feed", *options)
        time.sleep(3)
        self.second.restart("n1")
        self.await_more_reports()
        stop(feed)
        told = times_s()
        steps_s = [(b - a + 43_200) % 86_400 - 43_200 for a, b in zip(told, told[1:])]
        self.assertGreater(min(steps_s), -1)

    def test_a_file_is_finished_if_that_fell_due_while_no_feed_ran(self) -> None:
        self.start(WAM, "play", self.flight, *self.to_cluster)
        stop(self.record(*self.to_cluster))
        # Periods count from 1970, so one of these ends at `due`, and the next in over 10 minutes.
        due, period = next((due, period) for due in range(int(time.time()) + 1, 2**40)
                           for period in range(600, 86_400) if due % period == 0)
        eventually(lambda: time.time() > due)
        self.start(WAM, "feed", *self.to_cluster, "--format", "none", "--asterix-file", self.file,
                   "--rotate-every", f"{period}s")
        eventually(lambda: list(self.folder.glob("feed.ast.2*Z")))

    def test_no_option_writes_to_a_file_that_is_not_its_own(self) -> None:
        before = self.cluster.file.read_bytes()
        for options, cause in (
            (("--asterix-file", self.cluster.file), "other than a feed's ASTERIX"),
            (("--joined-file", self.cluster.file), "other than a feed's JSON"),
            (("--joined-file", self.file, "--state", self.file), "two options"),
            (("--asterix-file", self.file, "--joined-file", f"{self.file}.bookmark"),
             "two options"),
        ):
            refused = wam("feed", *self.to_both, *options)
            self.assertEqual(refused.returncode, 2)
            self.assertIn(cause, refused.stderr)
        self.assertEqual(self.cluster.file.read_bytes(), before)


if __name__ == "__main__":
    unittest.main(defaultTest="FeedFiles")
