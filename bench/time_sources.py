#!/usr/bin/env python3
"""Networks that GNSS and aircraft time, at 20 and 220 stations. An eighth of all ADS-B is false.

Prints the worst of the seeds for each, and exits 1 if one misses the target of
docs/time-sources.md.
"""

import argparse
import json
import math
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import harness
import interference
from harness import Score

Settings = dict[str, float]

MOST_WRONG_SHARE = 0.001
MOST_IN_A_ROW = 3
JAM_FROM_S = 15
NAMED_WITHIN_S = 15

GNSS: Settings = {
    "traffic.false_adsb_share": 0.125,
    "traffic.most_adsb_lag_s": 0.6,
    "special_traffic.impostors": 2,
    "clocks.declare": 1,
    "clocks.gnss_share": 1,
    "beacons.share": 0,
}
ATTACKED = GNSS | {
    "interference.station_share": 0.143,
    "interference.jam_from_s": JAM_FROM_S,
    "interference.jam_until_s": 30,
    "interference.spoof_from_s": 30,
    "interference.spoof_until_s": 50,
    "interference.drag_ns_per_s": 100,
    "interference.adsb_drag_m_per_s": 50,
}
FREE = GNSS | {"clocks.gnss_share": 0.1, "clocks.crystal_share": 0.45, "clocks.counter_share": 0.45}
# With the least share that each must deliver, in the attacked area too.
CASES: dict[str, tuple[Settings, float]] = {
    "GNSS": (GNSS, 99),
    "GNSS, a few beacons": (GNSS | {"beacons.share": 0.2}, 99),
    "GNSS, attacked": (ATTACKED, 97),
    "nine in ten free": (FREE, 97),
}
SIZES: dict[int, Settings] = {
    20: {
        "network.area_km2": 30_000,
        "network.stations": 20,
        "network.airports": 2,
        "traffic.aircraft": 60,
        "traffic.mode_ac_share": 0.15,
        "faults_per_minute.link_stall": 10,
        "faults_per_minute.backhaul_stall": 0.5,
        "faults_per_minute.dropout": 0.4,
    },
    220: {},
}


def measure(options: argparse.Namespace, settings: Settings, seed: int) -> Score:
    with harness.scratch_folder(options) as name:
        scenario, run = Path(name) / "scenario.toml", Path(name) / "run"
        scenario.write_text("".join(f"{key} = {value}\n" for key, value in settings.items()))
        harness.simulate(options.judge, str(scenario), seed, options.seconds, run)
        summary = interference.solve(options.wam, run, run / "reports")
        score = harness.score(options.judge, run, run / "reports")
        disc = json.loads((run / "scenario.json").read_text()).get("interference")
    if disc and options.seconds >= JAM_FROM_S + NAMED_WITHIN_S:
        delays_s = (int(from_s) - JAM_FROM_S
                    for kind, from_s, *area in interference.EVENT.findall(summary)
                    if kind != "false_transmitter" and interference.overlaps(disc, *area))
        score["named_s"] = min((each for each in delays_s if each >= 0), default=math.inf)
    return score


def summarise(scores: list[Score], least_pct: float) -> tuple[list[str], bool]:
    """The row's figures, and whether they meet the target."""
    overall = [score["overall"] for score in scores]
    delivered = min(each["delivered_pct"] for each in overall)
    areas = [score.get("interfered", {}).get("delivered_pct") for score in scores]
    in_area = min((pct for pct in areas if pct is not None), default=None)
    wrong = max(each["inaccurate_reports"] / max(each["reports"], 1) for each in overall)
    in_a_row = max(each["inaccurate_in_a_row"] for each in overall)
    named_s = [score["named_s"] for score in scores if "named_s" in score]
    in_time = sum(each <= NAMED_WITHIN_S for each in named_s)
    return [
        f"{delivered:.2f}%",
        "" if in_area is None else f"{in_area:.2f}%",
        f"{max(each['horizontal_p95_m'] or 0 for each in overall)} m",
        f"{100 * wrong:.3f}%",
        str(in_a_row),
        f"{in_time} of {len(named_s)}; the slowest {max(named_s)} s" if named_s else "",
    ], (
        min(delivered, 100 if in_area is None else in_area) >= least_pct
        and wrong <= MOST_WRONG_SHARE
        and in_a_row <= MOST_IN_A_ROW
        and in_time == len(named_s)
    )


def main() -> int:
    parser = harness.parser(__doc__, seconds=60)
    parser.add_argument("--seeds", type=int, default=10, help="counting up from --seed")
    parser.add_argument("--stations", type=int, nargs="+", choices=SIZES, default=list(SIZES))
    parser.add_argument("--jobs", type=int, default=2, help="at once")
    options = parser.parse_args()
    seeds = range(options.seed, options.seed + options.seeds)
    rows, passed = [], True
    with ThreadPoolExecutor(options.jobs) as pool:
        runs = {
            (case, size): pool.map(partial(measure, options, settings | SIZES[size]), seeds)
            for case, (settings, _) in CASES.items()
            for size in options.stations
        }
        for (case, size), scores in runs.items():
            figures, met = summarise(list(scores), CASES[case][1])
            rows.append([case, str(size), *figures])
            passed &= met
    headings = ["network", "stations", "delivered", "in the area", "p95", "over 150 m", "in a row",
                f"area named in {NAMED_WITHIN_S} s"]
    harness.print_table(headings, rows)
    return int(not passed)


if __name__ == "__main__":
    sys.exit(main())
