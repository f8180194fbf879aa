#!/usr/bin/env python3
"""Prints the accuracy table: each scenario solved on several seeds, and the worst seed's figures.

False reports and id changes are counted over all seeds. A second table pools the false reports of
every run, and names the seeds that had any. Exits 1 on a broken promise. With --known
it exits 1 if the broken promises are not just those of EXPECTED_FAILURES, or if one of those
has more second targets than it had.
"""

import argparse
import itertools
import json
import math
import os
import re
import sys
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from pathlib import Path

import harness
from harness import Score
from runs import Run, measure

OWN_SCENARIOS = Path(__file__).resolve().parent / "scenarios"

SCENARIOS = (
    "peak corridor-quarter corridor-half corridor-all late-links clock-faults free-running "
    "bad-weather bad-stations mixed-receivers few-beacons three-corridors ordinary-day "
    "transponder-faults"
).split()

# One round of a campaign. Over half of its reports are from corridors, dense radio and overload.
CAMPAIGN = [
    *"peak late-links clock-faults bad-weather transponder-faults ordinary-day".split(),
    *"peak-corridor corridor-quarter corridor-half corridor-all".split(),
    *"peak+shed peak-corridor+shed corridor-half+shed".split(),
    f"{OWN_SCENARIOS}/dense-900.toml",
]

# Every run that has shown a false report, with any version. Some took minutes to: see --seconds.
KNOWN = [
    "peak:104",
    "peak-corridor:104,604",
    "corridor-half:312,702,703,9010,21003",
    "corridor-all:1308,9001,61102,91004,91005,91010",
    "bad-weather:702,711",
    "dense-radio:505,9001,810006",
    f"{OWN_SCENARIOS}/dense-900.toml:512,705,71008,810003",
    "transponder-faults:1,31004,31010,32004,32009,91004,91006",
    "ordinary-day:1,71001,71002,71006,71008,71009,71010,72004,72005,72009,72010",
    "ordinary-day:91001,91005,91008,91009",
    f"{OWN_SCENARIOS}/formations.toml:1,2,3,4,5,6,9,10,11,22,23,25,27,29,30,46,53,54,55,65",
    f"{OWN_SCENARIOS}/formations.toml:71,81,82,83",
    f"{OWN_SCENARIOS}/formations.toml+shed:12,32,44,84",
    f"{OWN_SCENARIOS}/dense-900.toml:200070,300070,300126,300168@120",
    f"{OWN_SCENARIOS}/dense-900.toml:410007,420049@120",
    "corridor-half:420061@120",
    "corridor-all:300094@120",
    "ordinary-day:300006,300202,410008,410022,420004@120",
    "ordinary-day:410015,420025,420053,420060@120",
    f"{OWN_SCENARIOS}/formations.toml:2400017,2400027,2400049,2400071,2400074@120",
    f"{OWN_SCENARIOS}/formations.toml:2500012,2500016,2500021,2500023,2500034@120",
    f"{OWN_SCENARIOS}/formations.toml:2500134,2500137,2500141@120",
    f"{OWN_SCENARIOS}/formations.toml:2600017,2600041,2600088,2600114@120",
    f"{OWN_SCENARIOS}/formations.toml:2600199,2600214,2600230@120",
    f"{OWN_SCENARIOS}/formations.toml:3300039@120",
    f"{OWN_SCENARIOS}/formations.toml:8100013,8100026,8100033@100",
    "ordinary-day:2601192",
    "second-world/corridor_half:2,3,4,91001@40",
    "second-world/corridor_half:860001@40",
    "second-world/dense_radio:860001,1700001@40",
    "second-world/corridor_one_pulse:91001@40",
]

# The second world's scorer also counts a report under a Mode A/C id that later gives way to the
# aircraft's address. These runs have so many, from before the address can be tied to the place
# (journal/bugs/garbled-address-shown-as-mode-ac.md).
EXPECTED_FAILURES = {
    "second-world/dense_radio:860001@40": 2,
}

FALSEHOODS = {
    "second targets": "false_second_target",
    "of no aircraft": "false_no_aircraft",
    "far off": "false_far_off",
}

Worst = Callable[[Iterable[float]], float]

# Heading, class, figure, and which of several seeds is the worst.
COLUMNS: list[tuple[str, str, str, Worst]] = [
    ("delivered %", "overall", "delivered_pct", min),
    ("Mode S", "mode_s", "delivered_pct", min),
    ("Mode A/C", "mode_ac", "delivered_pct", min),
    ("corridor", "corridor", "delivered_pct", min),
    ("for four", "overall", "delivered_four_pct", min),
    ("p95 m", "overall", "horizontal_p95_m", max),
    ("3-D p95 m", "overall", "3d_p95_m", max),
    ("height %", "overall", "with_height_pct", min),
    ("ellipse % from", "overall", "in_ellipse_pct", min),
    ("to", "overall", "in_ellipse_pct", max),
    ("in height bound %", "overall", "in_height_bound_pct", min),
    ("age p50 ms", "overall", "age_p50_ms", max),
    ("age max ms", "overall", "age_max_ms", max),
    ("wrong A/C squawk %", "mode_ac", "wrong_squawk_pct", max),
    ("wrong A/C altitude %", "mode_ac", "wrong_altitude_pct", max),
    ("false altitude repeated %", "overall", "repeated_false_altitude_pct", max),
    ("deaf station %", "overall", "deaf_station_pct", max),
    ("first S p95 s", "mode_s", "first_report_p95_s", max),
    ("first A/C p95 s", "mode_ac", "first_report_p95_s", max),
]


def name_of(score: Score) -> str:
    return str(score["scenario"]).removeprefix(f"{OWN_SCENARIOS}/")


def values(scores: list[Score], of_class: str, figure: str) -> list[float]:
    found = (score.get(of_class, {}).get(figure) for score in scores)
    return [value for value in found if value is not None]


def total(scores: list[Score], *figures: str) -> int:
    return int(sum(value for figure in figures for value in values(scores, "overall", figure)))


def row(scores: list[Score]) -> list[str]:
    def cell(found: list[float], combine: Worst) -> str:
        return f"{combine(found):.4g}" if found else "-"

    false = total(scores, *FALSEHOODS.values())
    changes = values(scores, "overall", "id_changes_per_hour")
    return [
        name_of(scores[0]),
        *(cell(values(scores, of_class, figure), worst) for _, of_class, figure, worst in COLUMNS),
        f"{100 * false / max(total(scores, 'reports'), 1):.4f}",
        cell([change / len(changes) for change in changes], sum),
        ", ".join(sorted({promise for score in scores for promise in score["broken"]})) or "none",
    ]


def most_expected(seen: int) -> float:
    """The 95% upper bound on the mean of a Poisson count, by Wilson and Hilferty's formula."""
    events = seen + 1
    return events * (1 - 1 / (9 * events) + 1.645 / (3 * math.sqrt(events))) ** 3


def pooled_row(name: str, scores: list[Score], seeds: Iterable[int]) -> list[str]:
    reports = total(scores, "reports")
    false = total(scores, *FALSEHOODS.values())
    scale = 10_000_000 / max(reports, 1)
    return [
        name,
        str(len(scores)),
        f"{reports:,}",
        f"{int(sum(values(scores, 'mode_ac', 'reports'))):,}",
        *(str(total(scores, figure)) for figure in FALSEHOODS.values()),
        str(total(scores, "second_target_running")),
        f"{false * scale:.1f}",
        f"{most_expected(false) * scale:.1f}",
        " ".join(str(seed) for seed in seeds) or "-",
    ]


def print_tables(scores: list[Score]) -> None:
    by_scenario: dict[str, list[Score]] = {}
    for score in sorted(scores, key=lambda score: (score["scenario"], score["seed"])):
        by_scenario.setdefault(name_of(score), []).append(score)

    headings = ["scenario", *(column[0] for column in COLUMNS)]
    headings += ["false %", "id changes an hour", "promises broken"]
    harness.print_table(headings, [row(runs) for runs in by_scenario.values()])
    print()

    headings = ["scenario", "runs", "reports", "of Mode A/C", *FALSEHOODS, "second twice running"]
    headings += ["false in 10 million", "at most (95%)", "seeds with any"]
    rows = [
        pooled_row(name, runs, (run["seed"] for run in runs if total([run], *FALSEHOODS.values())))
        for name, runs in by_scenario.items()
    ]
    harness.print_table(headings, [*rows, pooled_row("all", scores, [])])


def parse_options() -> argparse.Namespace:
    parser = harness.parser(__doc__, seconds=60)
    parser.add_argument(
        "scenarios",
        nargs="*",
        default=SCENARIOS,
        help="names, files or second-world/NAME; NAME+shed is solved as under overload; "
        "NAME:7,12 runs just those seeds, and NAME:7,12@40 runs them for 40 s",
    )
    parser.add_argument(
        "--known", action="store_true", help="run the seeds that once gave a false report"
    )
    parser.add_argument(
        "--campaign",
        type=int,
        metavar="REPORTS",
        help="run a mix of scenarios, each run on the next seed, until so many reports are scored",
    )
    parser.add_argument("--seeds", type=int, default=10, help="how many, counting up from --seed")
    parser.add_argument(
        "--jobs",
        type=int,
        default=min(os.cpu_count() or 1, 4),
        help="runs at once; each takes 2 to 4 MB of disk for each simulated second",
    )
    parser.add_argument("--json", type=Path, help="also write each run's score to this file")
    parser.add_argument(
        "--pool",
        type=Path,
        nargs="+",
        metavar="FILE",
        help="run nothing, and print the tables for these files from --json",
    )
    return parser.parse_args()


def runs_named(scenarios: list[str], options: argparse.Namespace) -> list[Run]:
    usual = range(options.seed, options.seed + max(options.seeds, 1))
    runs = []
    for scenario in scenarios:
        if chosen := re.fullmatch(r"(.+):(\d+(?:,\d+)*)(?:@(\d+))?", scenario):
            seconds = int(chosen[3] or options.seconds)
            runs += [Run(chosen[1], int(seed), seconds) for seed in chosen[2].split(",")]
        else:
            runs += [Run(scenario, seed, options.seconds) for seed in usual]
    return list(dict.fromkeys(runs))


def plan_runs(options: argparse.Namespace) -> Iterator[Run]:
    if options.campaign:
        # Each run has a seed of its own, since the seed alone draws the map.
        for seed, scenario in enumerate(itertools.cycle(CAMPAIGN), options.seed):
            yield Run(scenario, seed, options.seconds)
    yield from runs_named(KNOWN if options.known else options.scenarios, options)


def measure_all(options: argparse.Namespace) -> list[Score]:
    """Writes each score as it comes, so that a long batch that is stopped keeps what it has."""
    runs = plan_runs(options)
    scores: list[Score] = []
    running: set[Future[Score]] = set()
    with ThreadPoolExecutor(options.jobs) as pool, open(options.json or os.devnull, "w") as file:
        while True:
            if not options.campaign or total(scores, "reports") < options.campaign:
                for run in itertools.islice(runs, options.jobs - len(running)):
                    running.add(pool.submit(measure, options, run))
            if not running:
                return scores
            done, running = wait(running, return_when=FIRST_COMPLETED)
            for each in done:
                scores.append(each.result())
                print(json.dumps(scores[-1]), file=file, flush=True)


def read_scores(paths: list[Path]) -> list[Score]:
    """A scenario and seed that is there twice counts once, as it is in the later file."""
    try:
        scores = [json.loads(line) for path in paths for line in path.read_text().splitlines()]
        return list({(score["scenario"], score["seed"]): score for score in scores}.values())
    except (OSError, ValueError, KeyError, TypeError) as error:
        harness.fail(f"--pool needs files that --json wrote: {error}")


def surprises(scores: list[Score], expected: dict[Run, int]) -> Iterator[str]:
    for score in scores:
        run = Run(score["scenario"], score["seed"], score["seconds"])
        broken = sorted(score["broken"])
        if broken != (["one_target"] if run in expected else []):
            yield f"{name_of(score)} seed {run.seed} " + (
                f"broke {', '.join(broken)}" if broken else "passed, and was expected to fail"
            )
        doubles = total([score], "false_second_target")
        if run in expected and doubles > expected[run]:
            yield (
                f"{name_of(score)} seed {run.seed} has {doubles} second targets, "
                f"and had {expected[run]}"
            )


def main() -> int:
    options = parse_options()
    scores = read_scores(options.pool) if options.pool else measure_all(options)
    print_tables(scores)
    expected = {
        run: doubles
        for name, doubles in (EXPECTED_FAILURES if options.known else {}).items()
        for run in runs_named([name], options)
    }
    found = list(surprises(scores, expected))
    for surprise in found:
        harness.progress(surprise)
    return 1 if found else 0


if __name__ == "__main__":
    sys.exit(main())
