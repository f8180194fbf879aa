#!/usr/bin/env python3
"""Solves sound networks with and without four airliners far outside them.

Exits 0 if each is fit both ways. With --known-bug, takes the networks that are fit only without
them, and exits 0 if that is still so, with a sound beacon in doubt but no station.
"""

import argparse
import re
import subprocess
import sys
from collections import Counter
from pathlib import Path

import harness
from thin_worlds import EIGHT_STATIONS, TWENTY_STATIONS

SEEDS = (1, 4, 5, 6, 7)
KNOWN_BUG_SEEDS = (3, 8, 14)
START_S = 10  # Any start may be degraded for so long.


def seconds_by_verdict(options: argparse.Namespace, seed: int, far_away: int) -> Counter[str]:
    sky = {"traffic.aircraft": 24, "special_traffic.far_away": far_away}
    settings = EIGHT_STATIONS | TWENTY_STATIONS | sky
    with harness.scratch_folder(options) as scratch:
        scenario, run = Path(scratch, "world.toml"), Path(scratch, "run")
        scenario.write_text("".join(f"{key} = {value}\n" for key, value in settings.items()))
        harness.simulate(options.judge, str(scenario), seed, options.seconds, run)
        solve = [options.wam, "solve", run, "--threads", "1"]
        summary = subprocess.run(solve, capture_output=True, text=True, check=True).stderr
    _, table = summary.split("Seconds by verdict")
    seconds = Counter({name: int(count) for count, name in re.findall(r"(\d+)  (\w+)", table)})
    print(f"seed {seed}, {far_away} far away: {dict(seconds)}")
    return seconds


def is_fit(options: argparse.Namespace, seconds: Counter[str]) -> bool:
    return seconds["fit"] >= options.seconds - START_S and not seconds["station_in_doubt"]


def is_as_expected(options: argparse.Namespace, seed: int) -> bool:
    alone, beside = (seconds_by_verdict(options, seed, far_away) for far_away in (0, 4))
    if not is_fit(options, alone) or alone["beacon_in_doubt"] or beside["station_in_doubt"]:
        return False
    if options.known_bug:
        return not is_fit(options, beside) and beside["beacon_in_doubt"] > 0
    return is_fit(options, beside)


def main() -> int:
    parser = harness.parser(__doc__, seconds=180)
    parser.add_argument("--known-bug", action="store_true")
    options = parser.parse_args()
    seeds = KNOWN_BUG_SEEDS if options.known_bug else SEEDS
    return 0 if all(is_as_expected(options, seed) for seed in seeds) else 1


if __name__ == "__main__":
    sys.exit(main())
