#!/usr/bin/env python3
"""stops.py WAM SEED: solves faulty-time-sources with five stops, and counts the wrong reports."""
import json
import random
import subprocess
import sys
import tempfile
from pathlib import Path

SCENARIO = Path(__file__).resolve().parents[1] / "checker/faulty-time-sources.toml"
LEAST_DELIVERED_PCT = 50  # The stops take a third of the time.


def cut_out(stops: list[tuple[float, int]], receptions: Path) -> None:
    whole = receptions.rename(receptions.with_suffix(".whole"))
    first_ns = None
    with whole.open() as rows, receptions.open("w") as kept:
        kept.write(next(rows))
        for row in rows:
            delivered_ns = int(row.rpartition(",")[2])
            first_ns = first_ns or delivered_ns
            seconds = (delivered_ns - first_ns) / 1e9
            if not any(start < seconds < end for start, end in stops):
                kept.write(row)


def main(wam: str, seed: str) -> None:
    draw = random.Random(int(seed))
    # One ends at 70 s, as the jamming does.
    stops = [(end - draw.uniform(3, 7), end) for end in range(26, 82, 11)]
    with tempfile.TemporaryDirectory() as run:
        flight = ["--seed", seed, "--seconds", "86", "--out", run]
        subprocess.run([wam, "sim", SCENARIO, *flight], check=True)
        cut_out(stops, Path(run, "receptions.csv"))
        reports = subprocess.check_output([wam, "solve", run, "--threads", "1"])
        score = subprocess.run(
            [wam, "score", run, "-", "--json"], input=reports, stdout=subprocess.PIPE, check=False
        )
    overall = json.loads(score.stdout)["overall"]
    print(f"delivered: {overall['delivered_pct']}%")
    if overall["delivered_pct"] < LEAST_DELIVERED_PCT:
        sys.exit("too few to judge")
    print(f"wrong reports: {overall['inaccurate_reports']}.")


if __name__ == "__main__":
    main(*sys.argv[1:])
