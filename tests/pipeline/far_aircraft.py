#!/usr/bin/env python3
"""Shows a known bug: solves a sound network with and without four airliners far outside it.

Exits 0 if it is fit without them, and with them is degraded and has sound stations in doubt.
"""

import argparse
import re
import subprocess
import sys
from collections import Counter
from pathlib import Path

import harness
from thin_worlds import EIGHT_STATIONS, TWENTY_STATIONS

START_S = 10  # Any start may be degraded for so long.


def seconds_by_verdict(options: argparse.Namespace, far_away: int) -> Counter[str]:
    sky = {"traffic.aircraft": 24, "special_traffic.far_away": far_away}
    settings = EIGHT_STATIONS | TWENTY_STATIONS | sky
    with harness.scratch_folder(options) as scratch:
        scenario, run = Path(scratch, "world.toml"), Path(scratch, "run")
        scenario.write_text("".join(f"{key} = {value}\n" for key, value in settings.items()))
        harness.simulate(options.judge, str(scenario), options.seed, options.seconds, run)
        solve = [options.wam, "solve", run, "--threads", "1"]
        summary = subprocess.run(solve, capture_output=True, text=True, check=True).stderr
    _, table = summary.split("Seconds by verdict")
    seconds = Counter({name: int(count) for count, name in re.findall(r"(\d+)  (\w+)", table)})
    print(f"{far_away} far away: {dict(seconds)}")
    return seconds


def main() -> int:
    parser = harness.parser(__doc__, seconds=180)
    parser.set_defaults(seed=2)
    options = parser.parse_args()
    alone, beside = (seconds_by_verdict(options, far_away) for far_away in (0, 4))
    is_fit = alone["fit"] >= options.seconds - START_S and not alone["station_in_doubt"]
    return 0 if is_fit and beside["degraded"] > START_S and beside["station_in_doubt"] else 1


if __name__ == "__main__":
    sys.exit(main())
