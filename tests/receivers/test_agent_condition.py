"""Real agents beside scripted receivers, each of which goes wrong in its own way."""

import contextlib
import csv
import json
import re
import socket
import subprocess
import threading
import time
import unittest
import urllib.request

from local_cluster import stop
from test_edges import BASE_PORT, WAM, OnCluster, beast, eventually, wam

LEARNS_WITHIN_S = 20
LOCAL = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def metrics():
    with LOCAL.open(f"http://127.0.0.1:{BASE_PORT + 3}/metrics", timeout=5) as response:
        return response.read().decode()


class Receiver(threading.Thread):
    def __init__(self):
        super().__init__(daemon=True)
        self.port = socket.create_server(("127.0.0.1", 0))
        self.address = self.port.getsockname()[1]
        self.each_tenth = 30
        self.burst = 0
        self.is_on = True
        self.start()

    def run(self):
        with self.port, self.port.accept()[0] as agent, contextlib.suppress(OSError):
            while self.is_on:
                count, self.burst = self.each_tenth + self.burst, 0
                ticks = time.monotonic_ns() * 12 // 1000 % 2**47
                frames = (f"8D{(ticks + n) ** 5 % 2**104:026X}" for n in range(count))
                agent.sendall(b"".join(beast(it, ticks + n) for n, it in enumerate(frames)))
                time.sleep(0.1)


class Conditions(OnCluster):
    def status(self):
        return json.loads(wam("status", *self.to_cluster, "--json").stdout)

    def troubles(self):
        return {str(it["station"]): it["troubles"] for it in self.status()["agents"]}

    def test_each_trouble_is_named_at_its_own_station_only(self):
        ids = [row["id"] for row in csv.DictReader(self.lines(self.flight / "stations.csv"))]
        receivers = {station: Receiver() for station in ids}
        agents = {
            station: self.start(WAM, "station", *self.to_cluster, "--id", station, "--spool-mb", 5,
                                "--receiver", "readsb", "--beast", receiver.address)
            for station, receiver in receivers.items()
        }
        sound = {station: [] for station in ids}
        eventually(lambda: self.troubles() == sound)
        time.sleep(LEARNS_WITHIN_S)
        self.assertEqual(self.troubles(), sound)
        told = self.status()["agents"][0]
        self.assertEqual(told["version"], wam("--version").stdout.strip())
        self.assertTrue(100 < told["mode_s_long_per_s"] < 330, told)

        cut, dead, mute, deaf, flooded = ids[:5]
        stop(agents[cut])
        receivers[dead].is_on = False
        receivers[mute].each_tenth = 0
        receivers[deaf].each_tenth = 3
        receivers[flooded].burst = 600_000
        expected = sound | {
            cut: ["out_of_touch"],
            dead: ["receiver_out_of_reach"],
            mute: ["receiver_mute"],
            deaf: ["deaf"],
            flooded: ["spool_overflowed"],
        }
        with contextlib.suppress(AssertionError):
            eventually(lambda: self.troubles() == expected, seconds=60)
        self.assertEqual(self.troubles(), expected)
        text = wam("status", *self.to_cluster, "--stations").stdout
        self.assertRegex(text, rf"warning: station {deaf} \(.*\) has gone deaf")
        self.assertRegex(text, rf"(?m)^ *{dead} .* out_of_reach ")
        pattern = r'wam_station_trouble\{station="(\d+)".*trouble="(\w+)"'
        named = {(station, *names) for station, names in expected.items() if names}
        eventually(lambda: set(re.findall(pattern, metrics())) == named)
        subprocess.run(["promtool", "check", "metrics"], input=metrics(), text=True, check=True)


if __name__ == "__main__":
    unittest.main()
