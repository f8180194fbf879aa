"""`wam feed` while its outputs stall or fail, and while the cluster's history is replaced."""

import collections
import json
import os
import shutil
import signal
import socket
import subprocess
import time
import unittest

import asterix_capture
from local_cluster import stop
from test_edges import BASE_PORT, WAM, OnCluster, connect, eventually, wam

SOURCE = ("--sac", 1, "--sic", 2)
SECOND_NS = 10**9


def blocks_in(data, category):
    while len(data) >= 3:
        size = int.from_bytes(data[1:3], "big")
        if data[0] == category:
            yield data[:size]
        data = data[size:]


def reference_points(data):
    return {block[-8:] for block in blocks_in(data, 19) if len(block) > 40}


def shown(pcap):
    return list(asterix_capture.reports(pcap, collections.defaultdict(int)))


class Feeds(OnCluster):
    SECONDS = 40

    def feed(self, *options, out=None):
        return self.start(WAM, "feed", *self.to_cluster, *SOURCE, *options, out=out)

    def fly(self):
        return self.start(WAM, "play", self.flight, *self.to_cluster)

    def await_log(self, text, times=1):
        eventually(lambda: self.log.read_text().count(text) >= times)

    def await_lines(self, client, count):
        lines = (line for line in client.makefile() if line.strip())
        for _ in range(count):
            self.assertRegex(next(lines), "^MSG,3,1,1,[0-9A-F]{6},")

    def replay(self, *options):
        command = [WAM, "replay", *self.cluster.folders.values(), "--published", *options]
        return subprocess.run(list(map(str, command)), capture_output=True, check=True).stdout

    def test_adsb_is_a_source_of_its_own_through_a_failure_and_in_replay(self):
        file, adsb = self.folder / "feed.ast", ("--adsb-source", "1/3")
        feed = self.feed("--format", "none", "--asterix-file", file, "--from-seq", 1, *adsb)
        self.fly()

        def blocks(category):
            return list(blocks_in(file.read_bytes(), category)) if file.exists() else []

        eventually(lambda: len(blocks(21)) > 30)
        self.cluster.kill("n1")
        eventually(lambda: len(blocks(21)) > 90)
        stop(feed)
        time.sleep(1)  # Reports are stored every half second.
        self.cluster.stop()
        published = list(blocks_in(self.replay("--format", "asterix", *SOURCE, *adsb), 21))
        self.assertIn(b"".join(blocks(21)), b"".join(published))
        self.assertGreater(len(blocks(23)), 2)
        self.assertEqual(self.feed("--adsb-source", "1/2").wait(20), 2)
        self.await_log("1/2 is taken by CAT020")

    def test_no_stall_or_failure_ages_a_display_or_leaves_a_gap(self):
        pcap, file = self.folder / "feed.pcap", self.folder / "feed.ast"
        recorder = self.feed("--format", "none", "--asterix-file", file, "--from-seq", 1)
        with asterix_capture.Capture(pcap) as capture, self.log.open("ab") as log:
            outputs = ("--asterix-udp", capture.address, "--sbs", BASE_PORT + 20, "--from-seq", 1)
            command = (WAM, "feed", *self.to_cluster, *SOURCE, *outputs)
            words = [*map(str, command), "--asterix-file", "/dev/full"]
            feed = self.enterContext(
                subprocess.Popen(words, stdout=subprocess.PIPE, stderr=log, pipesize=4096))
            self.addCleanup(stop, feed)
            self.fly()
            self.await_log("/dev/full: cannot write")
            self.await_log("standard output: takes nothing")
            with connect(BASE_PORT + 20) as client:
                self.await_lines(client, 30)

            recorder.kill()
            feed.send_signal(signal.SIGSTOP)
            time.sleep(8)
            feed.send_signal(signal.SIGCONT)
            resumed_ns = time.time_ns()
            recorder = self.feed("--format", "none", "--asterix-file", file, "--from-seq", 1)
            seq, report = 0, {"time_ns": 0}
            while report["time_ns"] < resumed_ns + 2 * SECOND_NS:
                seq, report = seq + 1, json.loads(feed.stdout.readline())
                self.assertEqual(report["seq"], seq)
            feed.stdout.close()
            self.await_log("standard output: cannot write")
            with connect(BASE_PORT + 20) as client:
                self.await_lines(client, 30)
            stop(feed)
        self.assertEqual(feed.returncode, 2)
        reports = shown(pcap)
        self.assertLess(max(each["received_ns"] - each["time_ns"] for each in reports), 5e9)
        self.assertGreater(reports[-1]["time_ns"], resumed_ns)

        stop(recorder)
        time.sleep(1)  # Reports are stored every half second.
        self.cluster.stop()
        recorded = list(blocks_in(file.read_bytes(), 20))
        published = list(blocks_in(self.replay("--format", "asterix", *SOURCE), 20))
        self.assertGreaterEqual(sum(map(len, recorded)), 40 * seq)
        self.assertEqual(recorded, published[:len(recorded)])

    def test_displays_go_on_when_history_is_replaced_and_others_are_told(self):
        data, backup = self.cluster.file.parent, self.folder / "backup"

        def restart_with(change):
            self.cluster.stop()
            change()
            data.with_suffix(".log").unlink()
            self.cluster.up(self.flight, BASE_PORT)

        def wipe():
            for folder in self.cluster.folders.values():
                shutil.rmtree(folder)

        def restore():
            shutil.rmtree(data)
            shutil.copytree(backup, data)

        restart_with(lambda: shutil.copytree(data, backup))
        self.feed("--format", "none", "--sbs", BASE_PORT + 20, "--asterix-file", self.folder / "f")
        player = self.fly()
        for change, news in ((restore, "from a copy that ends at"), (wipe, "history began")):
            out = self.folder / change.__name__
            exact = self.feed(out=out)
            with connect(BASE_PORT + 20) as client:
                self.await_lines(client, 30)
            eventually(out.read_text)
            stop(player)
            restart_with(change)
            player = self.fly()
            self.assertEqual(exact.wait(30), 2)
            self.assertRegex(self.log.read_text(), f"wam: standard output: .*{news}")
        with connect(BASE_PORT + 20) as client:
            self.await_lines(client, 30)
        self.await_log("f.bookmark")

        beyond = wam("feed", *self.to_cluster, "--from-seq", 10**17)  # Past any leap.
        self.assertEqual(beyond.returncode, 2)
        self.assertIn("the next report will be", beyond.stderr)

    def test_an_edit_does_not_move_the_reference_point(self):
        main, standby, edit = (self.folder / name for name in ("main", "standby", "edit"))
        self.feed("--format", "asterix", out=main)
        before = eventually(lambda: reference_points(main.read_bytes()))
        self.assertEqual(wam("network", "save", edit, *self.to_cluster).returncode, 0)
        with (edit / "stations.csv").open("a") as stations:
            last = self.lines(edit / "stations.csv")[-1].split(",")
            for number in range(40):
                far = (9000 + number, f"far{number}", float(last[2]) + 4 + number / 50, *last[3:])
                print(*far, sep=",", file=stations)
        applied = wam("network", "apply", edit, *self.to_cluster)
        self.assertEqual(applied.returncode, 0, applied.stderr)
        self.feed("--format", "asterix", out=standby)
        eventually(lambda: len(list(blocks_in(standby.read_bytes(), 19))) > 3)
        self.cluster.stop()
        replayed = self.replay("--format", "asterix")
        for sent in (main.read_bytes(), standby.read_bytes(), replayed):
            self.assertEqual(reference_points(sent), before)

    def test_a_silent_feed_says_why_and_still_reassures_its_supervisor(self):
        refused = wam("feed", *self.to_cluster, "--asterix-udp", f"127.0.0.1:{BASE_PORT + 21}")
        self.assertIn("needs --sac and --sic", refused.stderr)
        self.feed()
        self.await_log("the service is unfit")
        self.cluster.kill("n1")
        self.cluster.kill("n2")
        self.await_log("node n3 is up but does not publish")

        node = ("node", "--name", "n1", "--data", self.cluster.folders["n1"])
        station = ("station", "--id", self.station, "--receiver", "readsb",
                   "--beast", f"127.0.0.1:{BASE_PORT + 22}", "--spool", self.folder / "spool")
        for command in (node, station, ("feed",)):
            with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as supervisor:
                supervisor.bind(str(self.folder / command[0]))
                supervisor.settimeout(30)
                notify = f"NOTIFY_SOCKET={supervisor.getsockname()}"
                self.start("env", notify, WAM, *command, *self.to_cluster)
                for _ in range(2):
                    self.assertEqual(supervisor.recv(100), b"READY=1\nWATCHDOG=1")

    def test_a_file_that_failed_is_mended_only_by_reports(self):
        room = self.folder / "room"
        feed = self.feed("--asterix-file", room / "file")
        self.await_log("file: cannot open")
        self.cluster.stop()
        room.mkdir()
        eventually((room / "file").exists)
        stop(feed)
        self.assertEqual(feed.returncode, 2)

    def test_a_feed_finishes_its_own_files_with_no_gap_or_repeat(self):
        file = self.folder / "feed.ast"
        options = ("--format", "none", "--asterix-file", file, "--rotate-every", "2s")
        feed = self.feed(*options, "--from-seq", 1)
        self.fly()

        def finished():
            return sorted(self.folder.glob("feed.ast.2*Z"))

        eventually(lambda: sum(any(blocks_in(it.read_bytes(), 20)) for it in finished()) >= 2)
        feed.kill()
        feed.wait()
        before = len(finished())
        feed = self.feed(*options)
        eventually(lambda: len(finished()) >= before + 2)
        stop(feed)
        self.assert_published(b"".join(part.read_bytes() for part in [*finished(), file]))

    def assert_published(self, whole):
        recorded = list(blocks_in(whole, 20))

        def published():
            return list(blocks_in(self.replay("--format", "asterix", *SOURCE), 20))

        eventually(lambda: len(published()) >= len(recorded))
        self.assertEqual(recorded, published()[:len(recorded)])

    def test_a_file_that_is_taken_away_goes_on_in_a_new_one(self):
        room = self.folder / "room"
        room.mkdir()
        file = room / "feed.ast"
        feed = self.feed("--format", "none", "--asterix-file", file, "--from-seq", 1)
        self.fly()

        def await_reports():
            eventually(lambda: file.exists() and any(blocks_in(file.read_bytes(), 20)))

        def replace_folder():
            room.rename(self.folder / "old-room")
            room.mkdir()

        parts = []
        for take in (lambda: file.rename(room / "feed.ast.1"), file.unlink, replace_folder):
            await_reports()
            parts.append(self.enterContext(file.open("rb")))
            take()
        await_reports()
        stop(feed)
        self.assert_published(b"".join(part.read() for part in parts) + file.read_bytes())

    def test_no_program_waits_for_its_log(self):
        reading, stalled = os.pipe()
        self.addCleanup(os.close, reading)
        self.addCleanup(os.close, stalled)
        os.set_blocking(stalled, False)
        os.write(stalled, bytes(1 << 22))
        os.set_blocking(stalled, True)
        self.cluster.kill("n1")
        receiver = self.enterContext(socket.create_server(("127.0.0.1", BASE_PORT + 22)))
        display = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
        display.bind(("127.0.0.1", BASE_PORT + 21))
        programs = []
        for command in (
                ("node", "--name", "n1", "--data", self.cluster.folders["n1"]),
                ("station", "--id", self.station, "--receiver", "readsb",
                 "--beast", f"127.0.0.1:{BASE_PORT + 22}", "--spool", self.folder / "spool"),
                ("feed", *SOURCE, "--asterix-udp", f"127.0.0.1:{BASE_PORT + 21}")):
            words = list(map(str, (WAM, *command, *self.to_cluster)))
            programs.append(self.enterContext(subprocess.Popen(words, stderr=stalled)))
            self.addCleanup(programs[-1].kill)
        for each in (receiver, display):
            each.settimeout(30)
        for _ in range(3):
            receiver.accept()[0].close()
            display.recv(2000)
        connect(BASE_PORT).close()
        for program in programs:
            program.terminate()
        self.assertEqual([program.wait(30) for program in programs], [0, 0, 0])


if __name__ == "__main__":
    unittest.main()
