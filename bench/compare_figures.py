"""The figures of compare.py, and how each is judged."""

import csv
import json
import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import compare_waits
import harness
import odd_verdicts
from compare_inputs import Case

Result = dict[str, Any]

WARM_UP_S = 10
STAGES = ("deal", "calibrator", "fits", "lanes", "routing", "tiles", "publisher", "save")
CLASSES = ("mode_s", "mode_ac", "terminal", "en_route", "corridor", "interfered")
# Of the disturbances' root mean square. With three, chance passes it for one figure in 70.
TOLERANCE = 4
# By the unit. Rounded figures may not move at all.
LEAST_TOLERANCE = {"pct": 0.005, "m": 0.1, "s": 0.05}


class Rule(NamedTuple):
    more_is_better: bool
    budget: float = 0  # What all work on speed together may cost.
    budget_share: float = 0
    is_count: bool = False  # Draws are added up. Otherwise their mean is taken.


RULES = {
    "delivered_pct": Rule(True, budget=0.3),
    "horizontal_p95_m": Rule(False, budget_share=0.1),
    "3d_p95_m": Rule(False, budget_share=0.1),
    "with_height_pct": Rule(True),
    "with_altitude_pct": Rule(True),
    "with_squawk_pct": Rule(True),
    "emergency_shown_pct": Rule(True),
    "wrong_squawk_pct": Rule(False),
    "wrong_altitude_pct": Rule(False),
    "id_changes": Rule(False, is_count=True),
    "first_report_p50_s": Rule(False),
    "first_report_p95_s": Rule(False),
    "inaccurate_reports": Rule(False, is_count=True),
    "false_reports": Rule(False, is_count=True),
    "broken_promises": Rule(False, is_count=True),
    "misses": Rule(False, is_count=True),
    "mean_wait_s": Rule(False),
}
OF_EVERY_CLASS = ("delivered_pct", "horizontal_p95_m")
WRONG = ("inaccurate_reports", "false_reports", "broken_promises", "misses")


class Pair(NamedTuple):
    case: Case
    old: Result
    new: Result
    disturbed: list[Result]  # Of the old build.


def cost_in(times: Path, seconds: int) -> Result:
    """Milliseconds for each second of traffic, and each tick's longest step."""
    first: dict[str, float] = defaultdict(float)
    later: dict[str, float] = defaultdict(float)
    longest = []
    with times.open() as file:
        for second, name, value in csv.reader(file):
            stage = name.split()[0]
            if stage == "longest":
                longest.append((float(value), name.removeprefix("longest ")))
            elif stage in STAGES and int(second) <= WARM_UP_S:
                first[stage] += float(value) / WARM_UP_S
            elif stage in STAGES and int(second) <= seconds:
                later[stage] += float(value) / (seconds - WARM_UP_S)
    longest = sorted(longest) or [(0.0, "none")]  # Nothing was heard.
    return {
        "first": first,
        "later": later,
        "p99": longest[len(longest) * 99 // 100],
        "most": longest[-1],
    }


def counts_of(judge: Path, folder: Path, reports: Path) -> dict[str, float]:
    """Each name is a class and a key of RULES. Wrong answers count from the first second."""

    def score(*more: str) -> harness.Score:
        out = reports.with_name("score.json")
        harness.run(judge, "score", folder, reports, "--json", *more, out=out, allow=(0, 1))
        result: harness.Score = json.loads(out.read_text())
        return result

    usual, whole = score(), score("--from-start")
    counts = {
        f"{part} {key}": usual[part][key]
        for part in CLASSES
        for key in (RULES if part.startswith("mode_") else OF_EVERY_CLASS)
        if usual.get(part, {}).get(key) is not None and key not in WRONG
    }
    overall = whole["overall"]
    counts |= {
        "from the start: delivered_pct": overall["delivered_pct"] or 0,
        "inaccurate_reports": overall["inaccurate_reports"],
        "false_reports": sum(
            overall[f"false_{how}"] for how in ("far_off", "no_aircraft", "second_target")
        ),
        "broken_promises": len(set(usual["broken"]) - {"no_silence"}),
        "misses": int(odd_verdicts.misses(usual | {"from_start": whole})),
    }
    if (folder / "events.json").exists():
        for name, waits in compare_waits.waits_in(folder, reports).items():
            counts[f"{name}: mean_wait_s"] = sum(waits) / len(waits)
    return counts


def by_load(pairs: list[Pair]) -> dict[str, list[Pair]]:
    groups = defaultdict(list)
    for pair in pairs:
        groups[pair.case.name].append(pair)
    return groups


def cost_cells(results: list[Result]) -> dict[str, float]:
    later: Counter[str] = Counter()
    for result in results:
        later.update(result["cost"]["later"])
    first = sum(sum(result["cost"]["first"].values()) for result in results)
    cells = {"first 10 s": first, "later": sum(later.values())}
    cells |= {stage: later[stage] for stage in STAGES}
    cells = {name: value / len(results) for name, value in cells.items()}
    return cells | {"MB": max(result["memory_mb"] for result in results)}


def longest_step(results: list[Result]) -> str:
    p99, most = (max(result["cost"][key] for result in results) for key in ("p99", "most"))
    return f"{p99[0]:.1f} {p99[1]}; {most[0]:.0f} {most[1]}"


def print_costs(pairs: list[Pair]) -> None:
    rows = []
    for name, group in by_load(pairs).items():
        olds, news = [pair.old for pair in group], [pair.new for pair in group]
        old, new = cost_cells(olds), cost_cells(news)
        ratios = [f"**{new[key] / old[key]:.2f}**" for key in ("first 10 s", "later")]
        cells = [f"{old[key]:.0f} → {new[key]:.0f}" for key in old]
        rows.append([name, *ratios, *cells, f"{longest_step(olds)} → {longest_step(news)}"])
    print("CPU of one copy, in ms for each second of traffic. Stages are of the later seconds.\n")
    head = ["load", "ratio: first 10 s", "later", *old, "longest step of a tick, ms: p99; most"]
    harness.print_table(head, rows)


def pooled(group: list[Pair], name: str, rule: Rule) -> list[float]:
    """The old, new and disturbed builds' figures. A share that is missing counts as nothing."""
    rows = [
        [result["counts"].get(name) for result in (pair.old, pair.new, *pair.disturbed)]
        for pair in group
    ]
    rows = [
        row
        for row in rows
        if (any if rule.more_is_better else all)(each is not None for each in row)
    ]
    return [
        sum(each or 0 for each in column) / (1 if rule.is_count else len(rows))
        for column in zip(*rows)
    ]


def judged(group: list[Pair]) -> Iterator[list[str]]:
    for name in dict.fromkeys(name for pair in group for name in pair.old["counts"]):
        rule = RULES[name.split()[-1]]
        if not (values := pooled(group, name, rule)):
            continue
        old, new, *disturbed = values
        noise = math.sqrt(sum((each - old) ** 2 for each in disturbed) / len(disturbed))
        tolerance = max(TOLERANCE * noise, LEAST_TOLERANCE.get(name.split("_")[-1], 0))
        loss = round(old - new if rule.more_is_better else new - old, 6)
        budget = rule.budget + rule.budget_share * old
        verdict = "better" if loss < -tolerance else "same" if loss <= tolerance else "in budget"
        verdict = "WORSE" if loss > tolerance + budget else verdict
        yield [name, f"{old:.5g}", f"{new:.5g}", f"{tolerance:.2g}", verdict]


def print_draws_that_got_worse(draws: list[Pair]) -> None:
    def worse(pair: Pair, name: str, by: float) -> bool:
        new = pair.new["counts"][name]
        return all((new - old["counts"][name]) / by >= 1 for old in (pair.old, *pair.disturbed))

    for name, by in (
        ("inaccurate_reports", 1),
        ("misses", 1),
        ("from the start: delivered_pct", -5),
    ):
        cells = [
            f"{pair.case.seed} ({pair.old['counts'][name]:.0f} → {pair.new['counts'][name]:.0f})"
            for pair in draws
            if worse(pair, name, by)
        ]
        if cells:
            print(f"\nDraws with worse {name}:", ", ".join(cells))


def print_answers(pairs: list[Pair], in_full: bool) -> bool:
    """Returns whether any figure is worse than it may be."""
    groups = by_load(pairs)
    same = [
        name
        for name, group in groups.items()
        if all(pair.old["digest"] == pair.new["digest"] for pair in group)
    ]
    print("\nThe same bytes:", ", ".join(same) or "none")
    rows = [[name, *row] for name, group in groups.items() for row in judged(group)]
    print()
    shown = [row for row in rows if in_full or row[-1] != "same"]
    harness.print_table(["load", "figure", "old", "new", "tolerance", ""], shown)
    print_draws_that_got_worse([pair for pair in pairs if pair.case.draw])
    tally = Counter(row[-1] for row in rows)
    print("\n" + ", ".join(f"{count} {verdict}" for verdict, count in tally.items()))
    return tally["WORSE"] > 0
