#!/usr/bin/python3
"""Runs `wam solve` on real arrival times with no beacon, and prints its figures as JSON.

The data is LocaRDS (Schäfer, Strohmeier, Leonardi and Lenders, 2021; the OpenSky Network). It has
no frames, so one is made for each row. Half of the aircraft send their real ADS-B position, and may
serve as references. The rest send DF20 with their altitude, and DF11. Only they are scored, against
ADS-B. A due slot is 5 s in which five stations heard one reply, on the grid phase that fits that
aircraft's reports best, as in `wam score`. The first two minutes are left out.
"""

import argparse
import csv
import gzip
import json
import subprocess
import tempfile
from bisect import bisect_left
from collections import Counter, defaultdict
from pathlib import Path
from typing import NamedTuple

import numpy as np

import frames
from earth import FOOT_M, to_ecef

START_NS = 1_800_000_000 * 10**9
WARM_UP_NS = 120 * 10**9
SLOT_NS = 5 * 10**9
LINK_NS = 30_000_000
PROMISED_M = 150
# A few of the set's own positions are hundreds of kilometres from where any station could hear.
FALSE_TRUTH_M = 100_000
# These stamp the start of a frame, and the rest its end. Their agents would take that out.
STAMP_EARLY_NS = dict.fromkeys((414, 460, 470, 474, 550), 120_600)


class Reply(NamedTuple):
    time_ns: int
    lat: float
    lon: float
    hearers: int


Truth = dict[str, list[Reply]]


def write_run(data: Path, folder: Path, scored_half: int) -> Truth:
    receptions = []
    truth: Truth = defaultdict(list)
    sent: Counter[int] = Counter()
    with gzip.open(data, "rt") as rows:
        for row in csv.DictReader(rows):
            number = int(row["aircraft"])
            address = 0x400001 + 30 * number  # With a plain all-call, and steps of 25 ft.
            lat, lon = float(row["latitude"]), float(row["longitude"])
            feet = min(float(row["baroAltitude"]) / FOOT_M, 50_000)
            heard = [(station, START_NS + int(at) + STAMP_EARLY_NS.get(station, 0))
                     for station, at, _ in json.loads(row["measurements"])]
            sent[number] += 1
            downlink_format = 17
            if number % 2 == scored_half:
                downlink_format = 20 if sent[number] % 3 else 11
                first_ns = min(at for _, at in heard)
                truth[f"{address:06X}"].append(Reply(first_ns, lat, lon, len(heard)))
            turn = 2 - sent[number] % 2
            frame = frames.mode_s(downlink_format, address, 0, [lat, lon, feet], turn)
            receptions += [(at + LINK_NS, station, at, frame) for station, at in heard]
    used = {station for _, station, _, _ in receptions}
    sensors = csv.DictReader((data.parent / "sensors.csv").read_text().splitlines())
    tables = {
        "stations": ["id,name,lat,lon,height_m,clock", *(
            "{serial},s{serial},{latitude},{longitude},{height},gnss".format(**sensor)
            for sensor in sensors if int(sensor["serial"]) in used)],
        "beacons": ["address,name,lat,lon,height_m"],
        "airports": ["name,lat,lon,height_m,radius_km"],
        "receptions": ["station,arrival_ns,frame,signal_dbfs,delivered_ns", *(
            f"{station},{at},{frame},-20,{delivered}"
            for delivered, station, at, frame in sorted(receptions))],
    }
    for name, lines in tables.items():
        (folder / f"{name}.csv").write_text("\n".join(lines) + "\n")
    return {target: sorted(replies) for target, replies in truth.items()}


def missed_and_due(due_ns: list[int], good_ns: list[int], phase_ns: int) -> tuple[int, int]:
    due, good = ({(at - phase_ns) // SLOT_NS for at in times} for times in (due_ns, good_ns))
    return len(due - good), len(due)


def figures(truth: Truth, lines: list[str]) -> dict[str, float]:
    first_ns = min(replies[0].time_ns for replies in truth.values()) + WARM_UP_NS
    errors_m, ages_ms = [], []
    good_ns = defaultdict(list)
    for report in map(json.loads, lines):
        replies, time_ns = truth.get(report["target"]), report["time_ns"]
        if replies is None or time_ns < first_ns:
            continue
        near = bisect_left(replies, (time_ns,))
        _, reply = min((abs(it.time_ns - time_ns), it) for it in replies[max(near - 1, 0):near + 1])
        ends = to_ecef(np.array([[reply.lat, reply.lon, 0], [report["lat"], report["lon"], 0]]))
        errors_m.append(float(np.linalg.norm(ends[0] - ends[1])))
        ages_ms.append((report["published_ns"] - time_ns) / 1e6)
        if errors_m[-1] <= PROMISED_M:
            good_ns[report["target"]].append(reply.time_ns)
    slots = []
    for target, replies in truth.items():
        due_ns = [it.time_ns for it in replies if it.hearers >= 5 and it.time_ns >= first_ns]
        slots.append(min(missed_and_due(due_ns, good_ns[target], phase_ns)
                         for phase_ns in (0, *good_ns[target])))
    missed, due = map(sum, zip(*slots))
    return {
        "reports": len(errors_m),
        "due_slots": due,
        "filled_pct": round(100 - 100 * missed / due, 1),
        "over_150_m": sum(PROMISED_M < error < FALSE_TRUTH_M for error in errors_m),
        "over_100_km": sum(error >= FALSE_TRUTH_M for error in errors_m),
        **{f"error_p{at}_m": round(float(np.percentile(errors_m, at)), 1) for at in (50, 95, 99)},
        **{f"age_p{at}_ms": round(float(np.percentile(ages_ms, at))) for at in (50, 90, 99)},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("wam", type=Path)
    parser.add_argument("data", type=Path, help="a .csv.gz of replies, beside sensors.csv")
    parser.add_argument("--score", choices=("even", "odd"), default="odd",
                        help="the aircraft, by number, that send no position")
    parser.add_argument("--keep", type=Path, help="write the run to this folder")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        folder = options.keep or Path(scratch)
        folder.mkdir(exist_ok=True)
        truth = write_run(options.data, folder, int(options.score == "odd"))
        solved = subprocess.run([options.wam, "solve", folder], stdout=subprocess.PIPE, text=True,
                                check=True)
    print(json.dumps(figures(truth, solved.stdout.splitlines())))


if __name__ == "__main__":
    main()
