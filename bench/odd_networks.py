#!/usr/bin/env python3
"""A campaign of the networks, skies and faults that the stock scenarios lack: one draw a seed.

Prints the draws by kind, and names each that misses the target of docs/accuracy.md or is silent.
Exits 1 if there is one, or if the ellipses of the draws, taken together, are of the wrong size.
"""

import argparse
import json
import math
import os
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path

import harness
import odd_builds
from harness import Score
from odd_draws import (
    ATTACKS,
    FIRST_SEED_WITH_EVERY_KIND,
    FIRST_SEED_WITH_REAL_BUILDS,
    FOCUSES,
    USUAL_MODE_AC_SHARE,
    Draw,
    attacked_draw_of,
    draw_of,
    draw_of_any_kind,
    focused,
    really_built,
)
from odd_files import disturb, write_draw
from odd_verdicts import (
    CLASSES,
    ellipse_faults,
    is_silent,
    mean,
    misses,
    print_results,
    wrong_reports,
)

KNOWN = Path(__file__).with_name("odd_networks_known.txt")
UNSHIFTED = ("--shift-ns", "0")  # A few late reports can mislead the scorer's own guess.


def chosen_draw(options: argparse.Namespace, seed: int) -> Draw:
    draw = plain_draw(options, seed)
    if options.built:
        return really_built(draw, options.built)
    if seed >= FIRST_SEED_WITH_REAL_BUILDS:
        return really_built(draw, odd_builds.kinds_of(seed))
    return draw


def plain_draw(options: argparse.Namespace, seed: int) -> Draw:
    if options.attack:
        return attacked_draw_of(seed, options.attack)
    if options.focus:
        return focused(draw_of(seed), options.focus)
    return draw_of_any_kind(seed) if seed >= FIRST_SEED_WITH_EVERY_KIND else draw_of(seed)


def measure(options: argparse.Namespace, seed: int, way: int) -> Score:
    draw = chosen_draw(options, seed)
    draw = draw._replace(
        seconds=min(draw.seconds, options.seconds), stops=max(draw.stops, options.stops)
    )
    result: Score = draw._asdict()
    variant = "" if options.mode_ac_share == USUAL_MODE_AC_SHARE else f"-{options.mode_ac_share}"
    variant += f"+{way}" if way else ""
    with harness.scratch_folder(options) as name:
        folder = options.keep / f"{seed}{variant}" if options.keep else Path(name)
        kept = folder / "draw.json"
        if not kept.exists() or kept.read_text() != json.dumps(draw):
            write_draw(options, draw, folder)
            if way:
                disturb(folder, way)
        runs = {"new": (options.wam, folder), "old": (options.against, folder)}
        if options.against_fewer:
            runs["old"] = (options.wam, odd_builds.without_added_receivers(folder))
        for key, (program, heard) in runs.items():
            if program:
                reports = folder / f"{key}.jsonl"
                harness.run(program, "solve", heard, "--threads", 1, out=reports)
                figures = harness.score(options.judge, folder, reports, *UNSHIFTED)
                result[key] = {part: figures[part] for part in CLASSES}
                result[key]["broken"] = [
                    each for each in figures["broken"] if f"{each}:{seed}" not in options.excuse
                ]
                whole = harness.score(options.judge, folder, reports, *UNSHIFTED, "--from-start")
                result[key]["from_start"] = {part: whole[part] for part in CLASSES}
    return result


def fails(options: argparse.Namespace, result: Score) -> bool:
    score = result["new"]
    too_few = mean([score], "delivered_pct") < options.least_delivered
    return misses(score) or is_silent(score) or too_few


def saved_scores(path: Path) -> dict[int, Score]:
    results = map(json.loads, path.read_text().splitlines())
    return {result["seed"]: result["new"] for result in results}


def known_seeds() -> list[int]:
    lines = KNOWN.read_text().splitlines()
    return [int(word) for line in lines for word in line.partition("#")[0].split()]


def main() -> int:
    parser = harness.parser(__doc__, seconds=7200)
    parser.add_argument("only", type=int, nargs="*", help="run just these seeds")
    parser.add_argument("--known", action="store_true", help=f"run the seeds in {KNOWN.name}")
    parser.add_argument("--draws", type=int, default=1000, help="counting up from --seed")
    parser.add_argument("--against", type=Path, help="another program, or its --json file, .jsonl")
    parser.add_argument(
        "--against-fewer", action="store_true", help="against each draw less its added receivers"
    )
    parser.add_argument("--jobs", type=int, default=min(os.cpu_count() or 1, 4), help="at once")
    parser.add_argument("--json", type=Path, help="also write each draw's scores to this file")
    parser.add_argument("--keep", type=Path, help="keep each draw's files here, and use them again")
    parser.add_argument(
        "--mode-ac-share", type=float, default=USUAL_MODE_AC_SHARE, help="of the aircraft"
    )
    parser.add_argument("--attack", choices=ATTACKS, help="draw only such attacks on GNSS")
    focuses = "; ".join(f"{name}: {meaning}" for name, meaning in FOCUSES.items())
    parser.add_argument("--focus", choices=FOCUSES, help=f"draw only one kind. {focuses}")
    builds = "; ".join(f"{name}: {meaning}" for name, (_, meaning) in odd_builds.KINDS.items())
    parser.add_argument(
        "--built", choices=odd_builds.KINDS, action="append", help=f"in every draw. {builds}"
    )
    parser.add_argument("--stops", type=int, default=0, help="of the cluster in a draw, at least")
    parser.add_argument("--most-wrong", type=int, default=math.inf, help="reports, in all")
    parser.add_argument(
        "--disturbed", type=int, default=0, help="run each draw so often, with slight changes"
    )
    parser.add_argument("--least-delivered", type=float, default=0, help="per cent, in each draw")
    parser.add_argument(
        "--excuse", nargs="*", default=[], metavar="PROMISE:SEED", help="known to be broken"
    )
    options = parser.parse_args()

    saved = {}
    if options.against and options.against.suffix == ".jsonl":
        saved, options.against = saved_scores(options.against), None
    chosen = options.only + (known_seeds() if options.known else [])
    seeds = chosen or range(options.seed, options.seed + max(options.draws, 1))
    ways = range(1, options.disturbed + 1) or [0]
    results = []
    with ProcessPoolExecutor(options.jobs) as pool, open(options.json or os.devnull, "w") as file:
        for result in pool.map(partial(measure, options), *zip(*product(seeds, ways), strict=True)):
            if result["seed"] in saved:
                result["old"] = saved[result["seed"]]
            results.append(result)
            print(json.dumps(result), file=file, flush=True)
    print_results(results)
    # Draws that were chosen for their faults are no fair sample of ellipses.
    wrong_ellipses = not chosen and bool(ellipse_faults(results))
    too_wrong = wrong_reports([result["new"] for result in results]) > options.most_wrong
    return int(wrong_ellipses or too_wrong or any(fails(options, result) for result in results))


if __name__ == "__main__":
    sys.exit(main())
