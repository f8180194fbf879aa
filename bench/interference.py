#!/usr/bin/env python3
"""Spoofs all ADS-B in one area of a network with beacons, and prints how well that is told.

An eighth of all ADS-B is false throughout. What is true of each claim is decoded from the
receptions. Each seed is also flown with no attack. Exits 1 if a target is missed.
"""

import argparse
import bisect
import csv
import json
import math
import re
import subprocess
import sys
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

import harness

FROM_S = 20
SIZES = {
    20: """
network = {stations = 20, area_km2 = 30_000, airports = 2}
traffic = {aircraft = 60, false_adsb_share = 0.125, most_adsb_lag_s = 0.6}
[faults_per_minute]
link_stall = 10
backhaul_stall = 0.5
dropout = 0.4
clock_step = 0
reboot = 0
""",
    220: "traffic = {false_adsb_share = 0.125, most_adsb_lag_s = 0.6}\n",
}
ATTACK = f"[interference]\nstation_share = 0.143\nspoof_from_s = {FROM_S}\nspoof_until_s = 3600\n"
HOW = ("adsb_step_m = 600", "adsb_drag_m_per_s = 50")  # Seeds take turns.
EVENT = re.compile(r"^  (\w+) from (\d+) to \d+, within (\d+) km of (\S+), (\S+):", re.MULTILINE)

Place = tuple[float, float]
Misses = list[tuple[int, float]]  # Times, and how far off each claim is.


def apart_m(one: Place, other: Place) -> float:
    east = math.remainder(one[1] - other[1], 360) * math.cos(math.radians(one[0]))
    return 111_200 * math.hypot(one[0] - other[0], east)


def claimed(message: int, near: Place) -> Place:
    def nearest(steps: int, zones: int, degrees: float) -> float:
        share = (steps & 0x1FFFF) / 0x20000
        return (round(degrees * zones / 360 - share) + share) * 360 / zones

    odd = message >> 34 & 1
    lat = nearest(message >> 17, 60 - odd, near[0])
    spread = (1 - math.cos(math.pi / 30)) / math.cos(math.radians(lat)) ** 2
    return lat, nearest(message, int(2 * math.pi / math.acos(1 - spread)) - odd, near[1])


def read_misses(folder: Path) -> dict[str, Misses]:
    truth: dict[str, list[tuple[int, Place]]] = defaultdict(list)
    with (folder / "truth.csv").open(newline="") as file:
        for row in csv.DictReader(file):
            place = float(row["lat"]), float(row["lon"])
            truth[row["address"]].append((int(row["time_ns"]), place))
    misses: dict[str, Misses] = defaultdict(list)
    seen = set()
    with (folder / "receptions.csv").open(newline="") as file:
        for _, arrival, frame, *_ in csv.reader(file):
            if frame[:2] != "8D" or frame[2:8] not in truth or (frame, arrival[:10]) in seen:
                continue
            seen.add((frame, arrival[:10]))
            if 9 <= (message := int(frame[8:22], 16)) >> 51 <= 18:
                rows = truth[frame[2:8]]
                sent_ns, place = rows[bisect.bisect(rows, (int(arrival) + 20_000_000,)) - 1]
                misses[frame[2:8]].append((sent_ns, apart_m(place, claimed(message, place))))
    return {address: sorted(each) for address, each in misses.items()}


def judge_aircraft(misses: Misses, reports: list[Any], start_ns: int) -> Counter[str]:
    counts: Counter[str] = Counter()
    if max(miss_m for _, miss_m in misses) < 300:
        from_ns = max(start_ns + 10 * 10**9, misses[0][0] + 5 * 10**9)
        said = [report.get("adsb") for report in reports if report["time_ns"] > from_ns]
        counts.update(honest=len(said), sound=said.count("sound"), accused=said.count("false"))
        return counts
    false_ns = next(sent_ns for sent_ns, miss_m in misses if miss_m >= 300)
    stays_false = all(miss_m > 150 for sent_ns, miss_m in misses if sent_ns > false_ns)
    is_watched = bool(reports) and min(reports[-1]["time_ns"], misses[-1][0]) > false_ns + 10**10
    if false_ns > misses[0][0] and stays_false and is_watched:
        flags_ns = [report["time_ns"] for report in reports if report.get("adsb") == "false"]
        counts.update(spoofed=1, flagged=int(bool(flags_ns)),
                      promptly=int(bool(flags_ns) and flags_ns[0] <= false_ns + 10**10))
    return counts


def solve(wam: Path, folder: Path, out: Path) -> str:
    """Returns the summary, which lists the events."""
    with out.open("w") as file:
        return subprocess.run([wam, "solve", folder, "--threads", "1"], check=True,
                              stdout=file, stderr=subprocess.PIPE, text=True).stderr


def overlaps(disc: Any, radius_km: str, lat: str, lon: str) -> bool:
    centre = disc["centre"]["lat"], disc["centre"]["lon"]
    reach_m: float = disc["radius_m"] + 1000 * int(radius_km)
    return apart_m((float(lat), float(lon)), centre) < reach_m


def fly(options: argparse.Namespace, stations: int, seed: int, attacked: bool) -> Counter[str]:
    with harness.scratch_folder(options) as name:
        scenario, folder, out = Path(name, "scenario.toml"), Path(name, "run"), Path(name, "out")
        scenario.write_text(SIZES[stations] + (ATTACK + HOW[seed % 2] if attacked else ""))
        harness.simulate(options.judge, str(scenario), seed, options.seconds, folder)
        summary = solve(options.wam, folder, out)
        reports = defaultdict(list)
        for report in map(json.loads, out.read_text().splitlines()):
            reports[report["target"]].append(report)
        world = json.loads((folder / "scenario.json").read_text())
        counts: Counter[str] = Counter(degraded=int("adsb_disagrees" in summary))
        for address, misses in read_misses(folder).items():
            counts.update(judge_aircraft(misses, reports[address], world["start_ns"]))
        delivered_pct = harness.score(options.judge, folder, out)["overall"]["delivered_pct"]
    counts["delivered_ppm"] = round(1e4 * delivered_pct)
    for kind, from_s, *area in reversed(EVENT.findall(summary)):
        disc = world.get("interference") if attacked and kind == "spoofing" else None
        if disc and int(from_s) >= FROM_S and overlaps(disc, *area):
            counts["named"], counts["named_s"] = 1, int(from_s) - FROM_S
        else:
            counts["false_events"] += 1
    harness.progress(f"{stations} stations, seed {seed}, attacked {attacked}: {dict(counts)}")
    return counts


def main() -> int:
    parser = harness.parser(__doc__, seconds=50)
    parser.add_argument("--seeds", type=int, default=10, help="how many, counting up from --seed")
    parser.add_argument("--stations", type=int, nargs="+", choices=SIZES, default=list(SIZES))
    parser.add_argument("--jobs", type=int, default=4, help="runs at once, of 500 MB of disk each")
    options = parser.parse_args()
    seeds = range(options.seed, options.seed + options.seeds)
    rows, passes = [], True
    for stations in options.stations:
        with ProcessPoolExecutor(options.jobs) as pool:
            jobs = [[pool.submit(fly, options, stations, seed, attacked) for seed in seeds]
                    for attacked in (True, False)]
        runs, calm = ([job.result() for job in each] for each in jobs)
        hit: Counter[str] = sum(runs, Counter())
        spared: Counter[str] = sum(calm, Counter())
        shares = [100 * hit[part] / max(hit[whole], 1) for part, whole in (
            ("promptly", "spoofed"), ("flagged", "spoofed"), ("sound", "honest"),
            ("accused", "honest"))]
        delivered = [each["delivered_ppm"] / 1e4 / len(seeds) for each in (hit, spared)]
        passes &= shares[0] >= 95 and shares[1] >= 98 and shares[2] >= 90 and shares[3] < 0.1
        passes &= delivered[0] > delivered[1] - 0.1
        rows.append([str(stations), *(f"{pct:.2f}" for pct in delivered), str(hit["spoofed"]),
                     *(f"{pct:.2f}" for pct in shares), f"{hit['named']} of {len(seeds)}",
                     str(max(run["named_s"] for run in runs)),
                     *(str(hit[name] + spared[name]) for name in ("false_events", "degraded"))])
    harness.print_table(["stations", "delivered %", "with no attack", "spoofed",
                         "flagged in 10 s %", "in the end", "honest: sound %", "false", "named",
                         "slowest s", "false events", "runs degraded"], rows)
    return 0 if passes else 1


if __name__ == "__main__":
    sys.exit(main())
