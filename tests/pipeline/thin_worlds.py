#!/usr/bin/env python3
"""Solves a small world as it is, and again with one trouble.

Exits 0 if the first has no flaw, and the second has just the case's, which is a known bug.
A silence excuses no wrong report.
"""

import argparse
import random
import sys
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

import harness

Settings = dict[str, float]
Stamping = Callable[[int, int, str], int]  # From the station, its true stamp and the frame.

EIGHT_STATIONS: Settings = {
    "network.area_km2": 10_000,
    "network.stations": 8,
    "network.airports": 1,
    "traffic.aircraft": 16,
    "traffic.mode_ac_share": 0,
} | {
    f"faults_per_minute.{fault}": 0
    for fault in ("link_stall", "backhaul_stall", "dropout", "clock_step", "reboot")
}
NO_BEACON: Settings = {"beacons.share": 0, "clocks.declare": 1, "clocks.gnss_share": 1}
TWENTY_STATIONS: Settings = {
    "network.area_km2": 30_000,
    "network.stations": 20,
    "network.airports": 2,
    "traffic.aircraft": 60,
    "traffic.mode_ac_share": 0.15,
}
LEAST_SOUND_PCT = 50
BEACON_PREFIX = "F10"  # Of the simulator's addresses.


def truly(station: int, stamp_ns: int, frame: str) -> int:
    return stamp_ns


def a_second_slow(station: int, stamp_ns: int, frame: str) -> int:
    return stamp_ns - 10**9


def in_whole_samples(station: int, stamp_ns: int, frame: str) -> int:
    return stamp_ns * 3 // 1250 * 1250 // 3


def aircraft_late_at_three(station: int, stamp_ns: int, frame: str) -> int:
    late_ns = {1: 700, 3: 900, 5: 1100}.get(station, 0)
    return stamp_ns if frame[2:].startswith(BEACON_PREFIX) else stamp_ns + late_ns


@dataclass(frozen=True)
class Case:
    seed: int
    wanted_pct: float
    world: Settings = field(default_factory=dict)
    trouble: Settings = field(default_factory=dict)
    stamping: Stamping = truly
    seconds: int = 60
    switched_off: tuple[int, ...] = ()  # Stations, as the simulator builds at least eight.
    flaw: str | None = "silent"
    copied_share: float = 0  # Of receptions, which come again by a reflection.


def misplaced_among_six(seed: int, wanted_pct: float, flaw: str | None) -> Case:
    world, trouble = NO_BEACON | {"traffic.aircraft": 4}, {"standing_faults.misplaced_station": 1.0}
    return Case(seed, wanted_pct, world, trouble, seconds=190, switched_off=(7, 8), flaw=flaw)


CASES = {
    "faulty-site": misplaced_among_six(3, 50, "silent"),
    "acquitted-site": misplaced_among_six(1, 0, None),
    "echo-that-is-not-there": misplaced_among_six(5, 90, None),
    "swapped-ids": Case(6, 50, NO_BEACON, {"standing_faults.swapped_stations": 1}),
    "a-second-slow": Case(1, 50, stamping=a_second_slow, seconds=30),
    "four-stations": Case(
        6, 95, {"traffic.aircraft": 20}, {"radio.fewest_hearing": 4, "radio.most_hearing": 4}
    ),
    "three-of-seven": Case(
        3, 50, {"traffic.aircraft": 8}, stamping=aircraft_late_at_three, switched_off=(8,)
    ),
    "whole-samples": Case(1, 97, TWENTY_STATIONS, stamping=in_whole_samples),
    "second-copies": Case(2, 97, NO_BEACON | {"traffic.aircraft": 8}, copied_share=0.3),
}


def restamp(receptions: Path, stamping: Stamping, switched_off: tuple[int, ...]) -> None:
    heading, *rows = receptions.read_text().splitlines()
    with receptions.open("w") as file:
        print(heading, file=file)
        for station, stamp_ns, frame, *rest in (row.split(",") for row in rows):
            if int(station) not in switched_off:
                stamp = stamping(int(station), int(stamp_ns), frame)
                print(station, stamp, frame, *rest, sep=",", file=file)


def add_copies(receptions: Path, share: float) -> None:
    """Each station has a reflector of its own, which is 60 to 200 us further."""
    heading, *rows = receptions.read_text().splitlines()
    dice = random.Random(1)
    with receptions.open("w") as file:
        print(heading, file=file)
        for station, stamp_ns, *rest in (row.split(",") for row in rows):
            print(station, stamp_ns, *rest, sep=",", file=file)
            if dice.random() < share:
                late_ns = 40_000 + 20_000 * int(station)
                print(station, int(stamp_ns) + late_ns, *rest, sep=",", file=file)


def flaw_of(options: argparse.Namespace, case: Case, troubled: bool) -> str | None:
    settings = EIGHT_STATIONS | case.world | (case.trouble if troubled else {})
    with harness.scratch_folder(options) as scratch:
        scenario, run, reports = (Path(scratch, name) for name in ("world.toml", "run", "reports"))
        scenario.write_text("".join(f"{key} = {value}\n" for key, value in settings.items()))
        seed, seconds = options.seed or case.seed, options.seconds or case.seconds
        harness.simulate(options.judge, str(scenario), seed, seconds, run)
        restamp(run / "receptions.csv", case.stamping if troubled else truly, case.switched_off)
        if troubled and case.copied_share:
            add_copies(run / "receptions.csv", case.copied_share)
        harness.run(options.wam, "solve", run, "--threads", 1, out=reports)
        overall = harness.score(options.judge, run, reports)["overall"]
    delivered, wrong = overall["delivered_four_pct"], overall["inaccurate_reports"]
    print(f"{'troubled' if troubled else 'sound'}: {delivered}% delivered, {wrong} wrong")
    wanted_pct = case.wanted_pct if troubled else max(case.wanted_pct, LEAST_SOUND_PCT)
    return "wrong" if wrong else "silent" if delivered < wanted_pct else None


def main() -> int:
    parser = harness.parser(__doc__, seconds=0)
    parser.set_defaults(seed=0)  # With 0, each is the case's own.
    parser.add_argument("case", choices=CASES)
    options = parser.parse_args()
    case = CASES[options.case]
    flaws = [flaw_of(options, case, troubled) for troubled in (False, True)]
    return 0 if flaws == [None, case.flaw] else 1


if __name__ == "__main__":
    sys.exit(main())
