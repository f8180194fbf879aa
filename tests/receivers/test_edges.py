"""`wam station`, `wam feed` and `wam network` as an operator uses them, on a real cluster."""

import collections
import csv
import gzip
import itertools
import json
import os
import shutil
import signal
import socket
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

import asterix_capture
import harness
from local_cluster import LocalCluster, start, stop

WAM = Path(os.environ.get("WAM", harness.BUILT_WAM))
BASE_PORT = int(os.environ.get("BASE_PORT", "27800"))
CAPTURE = Path(__file__).resolve().parents[3] / "shared/data/beast/ulss7.beast"


def wam(*words):
    return subprocess.run([WAM, *map(str, words)], capture_output=True, text=True, timeout=60)


def beast(frame, ticks):
    payload = bytes.fromhex(frame)
    body = ticks.to_bytes(6, "big") + b"\x80" + payload
    return bytes([0x1A, 0x31 + len(payload) // 7]) + body.replace(b"\x1a", b"\x1a\x1a")


def place_of(report):
    """To the precision of ASTERIX."""
    return tuple(round(float(report[axis]) * 2**25 / 180) for axis in ("lat", "lon"))


def seq_of(report, rows):
    """A slow aircraft can be reported twice at one place."""
    there = (row for row in rows if place_of(row) == place_of(report))
    return int(min(there, key=lambda row: abs(int(row["time_ns"]) - report["time_ns"]))["seq"])


def eventually(condition, seconds=30):
    deadline = time.monotonic() + seconds
    while not (result := condition()):
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.1)
    return result


def connect(port):
    def attempt():
        try:
            return socket.create_connection(("127.0.0.1", port), timeout=20)
        except ConnectionRefusedError:
            return None

    return eventually(attempt)


class OnCluster(unittest.TestCase):
    SCENARIO = "small"
    SECONDS = 10

    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="wam-edges-")))
        self.flight = self.folder / "run"
        self.log = self.folder / "log"
        harness.simulate(WAM, self.SCENARIO, 1, self.SECONDS, self.flight)
        self.station = next(csv.DictReader(self.lines(self.flight / "stations.csv")))["id"]
        self.cluster = LocalCluster(WAM, self.folder / "data", 3)
        self.addCleanup(self.cluster.stop)
        self.cluster.up(self.flight, BASE_PORT)
        self.to_cluster = ("--cluster", self.cluster.file)

    def lines(self, path):
        return path.read_text().splitlines()

    def start(self, *command, out=None):
        process = start(*command, log=self.log, out=out)
        self.addCleanup(stop, process)
        return process


class Edges(OnCluster):
    def agent(self, *more, station=None):
        who = ("--id", station or self.station, "--receiver", "dump1090-mutability")
        return self.start(WAM, "station", *self.to_cluster, *who, *more)

    def exported(self):
        return list(csv.DictReader(wam("export", *self.cluster.folders.values()).stdout.split()))

    def expect_exported(self, count):
        eventually(lambda: len(self.exported()) >= count)
        rows = self.exported()
        self.assertEqual(len(rows), count)
        return rows

    @unittest.skipUnless(CAPTURE.exists(), "the real captures are not here")
    def test_a_real_capture_is_saved_whole(self):
        self.assertEqual(self.agent("--file", CAPTURE).wait(30), 0)
        sizes = collections.Counter(len(row["frame"]) for row in self.expect_exported(13954))
        self.assertEqual(sizes, {4: 5026, 14: 4942, 28: 3986})

    def test_a_file_is_saved_without_the_spools_disk_but_that_is_an_error(self):
        capture, disk, refuge = (self.folder / name for name in ("capture", "disk", "refuge"))
        capture.write_bytes(b"".join(beast(f"8D{n:026X}", 9973 * n) for n in range(1, 101)))
        (refuge / f"station-{self.station}").mkdir(parents=True)
        (refuge / f"station-{self.station}/disks").write_text(f"none {disk.resolve()} none none\n")
        agent = self.agent("--file", capture, "--spool", disk, "--refuge", refuge)
        self.assertEqual(agent.wait(30), 2)
        self.assertIn("its disk is not mounted", self.log.read_text())
        self.assertEqual(list(disk.rglob("*.spool")), [])
        self.expect_exported(100)

    def test_a_capture_in_another_form_saves_nothing_and_a_damaged_one_says_so(self):
        frames = [(f"8D{number**5 % 2**104:026X}", 9973 * number) for number in range(1, 50_001)]
        plain = b"".join(beast(*frame) for frame in frames)
        capture = self.folder / "capture"
        station = ("station", *self.to_cluster, "--id", self.station, "--receiver", "readsb")
        avr = "".join(f"@{ticks:012X}{frame};\n" for frame, ticks in frames).encode()
        for form in (gzip.compress(plain), avr, plain.decode("latin-1").encode("utf-16")):
            capture.write_bytes(form)
            for file in (capture, "-"):
                ended = subprocess.run([WAM, *map(str, station), "--file", file], input=form,
                                       capture_output=True, timeout=60)
                self.assertEqual(ended.returncode, 2)
                self.assertIn(b"not in the Beast binary format", ended.stderr.splitlines()[-1])
        capture.write_bytes(plain + gzip.compress(plain))
        self.assertIn("bytes could not be read", wam(*station, "--file", capture).stderr)
        saved = {row["frame"] for row in self.expect_exported(len(frames))}
        self.assertEqual(saved, {frame for frame, _ in frames})

    @unittest.skipUnless(shutil.which("dump1090-mutability"), "dump1090-mutability is missing")
    def test_frames_pass_through_dump1090(self):
        rows = csv.DictReader(self.lines(self.flight / "receptions.csv"))
        # It passes on only what it can check: squitters, and Mode A/C that is not all zeros.
        frames = [row["frame"] for row in rows if row["frame"][:2] == "8D"][:400] + ["7700", "1234"]
        way_in, way_out = BASE_PORT + 50, BASE_PORT + 51
        unused = [word for kind in ("ri", "ro", "sbs") for word in (f"--net-{kind}-port", 0)]
        self.start(
            *("dump1090-mutability", "--net-only", "--modeac", "--quiet", *unused),
            *("--net-bind-address", "127.0.0.1", "--net-heartbeat", 1),
            *("--net-bi-port", way_in, "--net-bo-port", way_out),
        )
        with connect(way_in) as radio:
            self.agent("--beast", way_out)
            eventually(lambda: ": receiving" in self.log.read_text())
            radio.sendall(b"".join(beast(f, 0x1A1A1A + 1203 * i) for i, f in enumerate(frames)))
            saved = sorted(self.expect_exported(len(frames)), key=lambda r: int(r["arrival_ns"]))
        self.assertEqual([row["frame"] for row in saved], frames)
        since_first = [int(row["arrival_ns"]) - int(saved[0]["arrival_ns"]) for row in saved]
        self.assertEqual(since_first, [100_250 * i for i in range(len(frames))])

    def test_an_agent_that_crashes_in_an_outage_loses_nothing(self):
        count = 150_000  # More than it keeps in memory.
        for group in self.cluster.groups.values():
            os.killpg(group, signal.SIGSTOP)
            self.addCleanup(os.killpg, group, signal.SIGCONT)
        with socket.create_server(("127.0.0.1", BASE_PORT + 52)) as receiver:
            receiver.settimeout(20)
            agent = self.agent("--beast", BASE_PORT + 52)
            for half in (range(1, count // 2), range(count // 2, count + 1)):
                with receiver.accept()[0] as line:  # It reconnects, after a frame cut short.
                    line.sendall(b"".join(beast("1234", 120 * i) for i in half) + b"\x1a\x31\x00")
            receiver.accept()[0].close()
            time.sleep(1)
        agent.kill()
        agent.wait()
        for group in self.cluster.groups.values():
            os.killpg(group, signal.SIGCONT)
        self.assertEqual(self.agent("--file", os.devnull).wait(60), 0)
        self.assertEqual(len({row["arrival_ns"] for row in self.expect_exported(count)}), count)
        self.assertEqual(list(self.folder.glob("data/spool/*/*.spool")), [])

    def test_a_new_station_is_taken_once_the_network_has_it(self):
        (self.folder / "beast").write_bytes(beast("1234", 1) + beast("4321", 2))
        agent = self.agent("--file", self.folder / "beast", station=9000)
        eventually(lambda: "station 9000 is not in the network" in self.log.read_text())
        stations = self.flight / "stations.csv"
        header, first, *rest = self.lines(stations)
        added = "9000,New," + first.split(",", 2)[2]

        stations.write_text("\n".join([header, added, *rest]))
        refused = wam("network", "apply", self.flight, *self.to_cluster)
        self.assertIn(f"would remove station {self.station}", refused.stderr)
        stations.write_text("\n".join([header, added, first, *rest]))
        applied = wam("network", "apply", self.flight, *self.to_cluster)
        self.assertIn("add station 9000 (New)\nrevision 2 is in force", applied.stdout)

        self.assertEqual(agent.wait(30), 0)
        self.assertEqual({row["station"] for row in self.expect_exported(2)}, {"9000"})
        wam("network", "save", self.folder / "saved", *self.to_cluster)
        again = wam("network", "apply", self.folder / "saved", *self.to_cluster)
        self.assertIn("nothing to change", again.stdout)

    def test_play_saves_what_it_can_and_names_an_unknown_station(self):
        rows = [f"{self.station},5,7700,-9.0,5", "9000,6,7700,-9.0,6"]
        receptions = self.flight / "receptions.csv"
        receptions.write_text("\n".join([self.lines(receptions)[0], *rows]))
        acked = self.folder / "acked.csv"
        played = wam("play", self.flight, *self.to_cluster, "--acked", acked, "--shift-ns", 10)
        self.assertEqual(played.returncode, 2)
        self.assertIn("station 9000 is not in the network", played.stderr.splitlines()[-1])
        self.assertEqual(self.lines(acked)[1:], [f"{self.station},15,7700,-9.0,15"])

    def test_play_moves_a_run_back_further_than_a_counter_has_counted(self):
        rows = [f"{self.station},{arrival},7700,-9.0,5000" for arrival in (7, 4999)]
        receptions = self.flight / "receptions.csv"
        receptions.write_text("\n".join([self.lines(receptions)[0], *rows]))
        played = wam("play", self.flight, *self.to_cluster, "--shift-ns=-1000")
        self.assertEqual(played.returncode, 0, played.stderr)
        times = {(row["arrival_ns"], row["delivered_ns"]) for row in self.expect_exported(2)}
        self.assertEqual(times, {("7", "4000"), ("3999", "4000")})

    def test_consumers_get_each_report_once_across_a_restart_of_the_feed(self):
        first, second, whole = (self.folder / name for name in ("first", "second", "whole"))
        pcap = self.folder / "feed.pcap"
        with asterix_capture.Capture(pcap, group="239.255.86.0") as capture:
            on_loopback = ("--multicast-interface", "127.0.0.1", "--multicast-ttl", 0)
            udp = ("--asterix-udp", capture.address, "--sac", 1, "--sic", 2, *on_loopback)
            outputs = (*udp, "--sbs", BASE_PORT + 53)
            feed = self.start(WAM, "feed", *self.to_cluster, *outputs, out=first)
            with connect(BASE_PORT + 53) as client, client.makefile() as sbs:
                player = self.start(WAM, "play", self.flight, *self.to_cluster)
                lines = (line.strip().split(",") for line in sbs if line.strip())
                self.assertEqual({len(next(lines)) for _ in range(100)}, {22})
            feed.send_signal(signal.SIGINT)
            self.assertEqual(feed.wait(5), 0)
            feed = self.start(WAM, "feed", *self.to_cluster, *outputs, out=second)
            self.assertEqual(player.wait(60), 0)
            time.sleep(1.5)
            stop(feed)
            time.sleep(0.2)

        seqs = [json.loads(line)["seq"] for line in self.lines(first) + self.lines(second)]
        self.assertEqual(seqs, sorted(set(seqs)))
        self.assertEqual(asterix_capture.count_malformed(pcap), 0)
        reports = list(asterix_capture.reports(pcap, collections.defaultdict(int)))

        self.start(WAM, "feed", *self.to_cluster, "--from-seq", 1, "--format", "csv", out=whole)
        eventually(lambda: len(self.lines(whole)) > seqs[-1])
        resumed = [int(row["seq"]) for row in csv.DictReader(self.lines(whole))]
        self.assertEqual(resumed, list(range(1, len(resumed) + 1)))

        # UDP and standard output each have all but one run of reports: those of the restart.
        rows = list(csv.DictReader(self.lines(whole)))
        for sent in (seqs, [seq_of(report, rows) for report in reports]):
            steps = [new - old for old, new in itertools.pairwise(sent) if new != old + 1]
            self.assertEqual((sent[0], sent[-1]), (1, seqs[-1]))
            self.assertLessEqual(len(steps), 1)
            self.assertGreater(min(steps, default=1), 0)


if __name__ == "__main__":
    unittest.main()
