"""GNSS is jammed and then spoofed over a running cluster, and a transmitter makes up an airliner.

Status, Prometheus and the console must name each within 15 s, and the recording must list them
afterwards. CAT019 must stay operational while the attack lasts.
"""

import json
import math
import subprocess
import time
import unittest
from pathlib import Path
from typing import Any

import harness
from asterix_capture import Capture, records
from browser import Browser
from local_cluster import start, stop
from prometheus import ROOT, query, start_prometheus
from sky import CONSOLE_PORTS, WAM, Sky, eventually

SCENARIO = ROOT / "bench/scenarios/interference.toml"
WITHIN_S = 15


def apart_km(one: dict[str, Any], other: dict[str, Any]) -> float:
    east = math.remainder(float(one["lon"]) - float(other["lon"]), 360)
    north = float(one["lat"]) - float(other["lat"])
    return 111.2 * math.hypot(north, east * math.cos(math.radians(float(one["lat"]))))


def wam(*words: object) -> str:
    return subprocess.run([WAM, *map(str, words)], capture_output=True, text=True).stdout


class Interference(unittest.TestCase):
    def setUp(self) -> None:
        self.sky = sky = self.enterContext(Sky(seconds=80, scenario=str(SCENARIO)))
        self.scenario = json.loads((sky.run / "scenario.json").read_text())
        sky.up()
        start_prometheus(sky, "1s")
        self.page = Browser(sky)
        self.page.open(f"http://localhost:{CONSOLE_PORTS[0]}/#cluster")

    def kinds(self) -> set[str]:
        status = json.loads(wam("status", "--cluster", self.sky.cluster.file, "--json"))
        return {event["kind"] for event in status["verdict"]["interference"]}

    def all_name(self, kind: str, words: str, began_ns: int) -> None:
        alert = f'ALERTS{{alertname="WamInterference",alertstate="firing",kind="{kind}"}}'
        views = {
            "status": lambda: kind in self.kinds(),
            "its text": lambda: words in wam("status", "--cluster", self.sky.cluster.file),
            "the console": lambda: words in self.page.text("#verdict"),
            "the alert": lambda: query(alert),
        }
        for view, says in views.items():
            eventually(says, f"{view}: {kind}", WITHIN_S - (time.time_ns() - began_ns) / 1e9)
            print(f"{view}: {kind} after {(time.time_ns() - began_ns) / 1e9:.1f} s", flush=True)
        self.page.await_text("#panel", words)
        self.page.photograph(kind)

    def see_a_spoofed_station(self) -> None:
        banner = self.page.text("#verdict")
        self.assertLess(banner.index("GNSS is spoofed"), banner.index("a transmitter"), banner)

        def struck() -> list[int]:
            status = json.loads(wam("status", "--cluster", self.sky.cluster.file, "--json"))
            events = status["verdict"]["interference"]
            return [one for it in events if it["kind"] == "spoofing" for one in it["stations"]]

        station = eventually(struck, "stations are named")[0]
        self.page.evaluate(f"location.hash = 'stations/{station}'")
        self.page.await_text("#panel", "Used in reports")
        self.page.await_text("#panel", "GNSS is spoofed within", 5)
        self.assertNotIn("No fault is known", self.page.text("#panel"))
        self.page.photograph("spoofed-station")
        self.page.evaluate("location.hash = 'cluster'")

    def check_asterix(self, pcap: Path, from_ns: int, to_ns: int) -> None:
        said = [((at_ns - from_ns) / 1e9, record["019_550_NOGO"][0])
                for at_ns, record in records(pcap)
                if from_ns < at_ns < to_ns and "019_550_NOGO" in record]
        self.assertGreater(len(said), 25)
        log = (self.sky.folder / "feed.log").read_text()
        self.assertEqual([it for it in said if it[1] != "0"], [], log)

    def check_the_recording(self) -> None:
        folders = self.sky.cluster.folders.values()
        self.assertRegex(wam("interference", *folders), r"from +to +event\n(.*\n)*.*is jammed")
        lines = wam("interference", *folders, "--json").splitlines()
        events = {event["kind"]: event for event in map(json.loads, reversed(lines))}
        truth = self.scenario["interference"]
        for kind in ("jamming", "spoofing"):
            self.assertLess(apart_km(events[kind]["area"], truth["centre"]),
                            truth["radius_m"] / 1e3)
            self.assertGreater(len(events[kind]["aircraft"]), 3)
        self.assertGreater(len(events["spoofing"]["stations"]), 2)
        self.assertLessEqual(set(events["spoofing"]["stations"]), set(truth["stations"]))
        [address] = events["false_transmitter"]["aircraft"]
        stands = next(row for row in self.sky.rows("truth.csv") if row["address"] == address)
        self.assertLess(apart_km(events["false_transmitter"]["area"], stands), 0.15)

    def test_every_view_names_it(self) -> None:
        sky = self.sky
        shift_ns = time.time_ns() + 10**9 - self.scenario["start_ns"]
        times = {name: self.scenario["interference"][f"{name}_ns"] + shift_ns
                 for name in ("jam_from", "spoof_from", "spoof_until")}
        pcap = sky.folder / "feed.pcap"
        with Capture(pcap) as capture:
            feed = start(WAM, "feed", "--cluster", sky.cluster.file, "--format", "none",
                         "--asterix-udp", capture.address, "--sac", 1, "--sic", 2,
                         log=sky.folder / "feed.log")
            sky.callback(stop, feed)
            sky.play("--shift-ns", shift_ns)
            self.all_name("jamming", "GNSS is jammed within", times["jam_from"])
            self.all_name("false_transmitter", "makes up 1 aircraft", times["jam_from"])
            self.all_name("spoofing", "GNSS is spoofed within", times["spoof_from"])
            self.see_a_spoofed_station()
            eventually(lambda: self.kinds() == {"false_transmitter"}, "the others end", 45)
            self.page.await_text("#panel", "s): GNSS is spoofed within", 5)
        self.check_asterix(pcap, times["jam_from"], times["spoof_until"])
        self.assertEqual(self.page.errors(), [])
        self.check_the_recording()
        harness.run(WAM, "replay", *sky.cluster.folders.values())


if __name__ == "__main__":
    unittest.main()
