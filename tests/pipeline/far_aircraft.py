#!/usr/bin/env python3
"""Solves four sound networks, each with four airliners far outside it.

Exits 0 if they are nearly always fit, and no station is in doubt. With --known-bug, exits 0 if a
beacon still is.
"""

import argparse
import re
import subprocess
import sys
from collections import Counter
from pathlib import Path

import harness
from thin_worlds import EIGHT_STATIONS, TWENTY_STATIONS

SEEDS = (1, 2, 3, 4)
START_S = 10  # Any start may be degraded for so long.


def seconds_by_verdict(options: argparse.Namespace, seed: int) -> Counter[str]:
    sky = {"traffic.aircraft": 24, "special_traffic.far_away": 4}
    settings = EIGHT_STATIONS | TWENTY_STATIONS | sky
    with harness.scratch_folder(options) as scratch:
        scenario, run = Path(scratch, "world.toml"), Path(scratch, "run")
        scenario.write_text("".join(f"{key} = {value}\n" for key, value in settings.items()))
        harness.simulate(options.judge, str(scenario), seed, options.seconds, run)
        solve = [options.wam, "solve", run, "--threads", "1"]
        summary = subprocess.run(solve, capture_output=True, text=True, check=True).stderr
    _, table = summary.split("Seconds by verdict")
    seconds = Counter({name: int(count) for count, name in re.findall(r"(\d+)  (\w+)", table)})
    print(f"seed {seed}: {dict(seconds)}")
    return seconds


def main() -> int:
    parser = harness.parser(__doc__, seconds=180)
    parser.add_argument("--known-bug", action="store_true")
    options = parser.parse_args()
    seconds = sum((seconds_by_verdict(options, seed) for seed in SEEDS), Counter[str]())
    if options.known_bug:
        return 0 if seconds["beacon_in_doubt"] else 1
    is_fit = seconds["fit"] >= len(SEEDS) * (options.seconds - 2 * START_S)
    return 0 if is_fit and seconds["station_in_doubt"] <= START_S else 1


if __name__ == "__main__":
    sys.exit(main())
