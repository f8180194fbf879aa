"""Whether draws meet the target of docs/accuracy.md, and the tables of odd_networks.py."""

import math
from collections.abc import Callable

import harness
from harness import Score
from odd_draws import Draw

CLASSES = ("overall", "mode_s", "mode_ac", "terminal", "en_route")
PROMISED_M = 150
MOST_INACCURATE_SHARE = 0.005
MOST_IN_A_ROW = 3
POOLED_IN_ELLIPSE_PCT = (93, 98)
FAR_TOO_FEW_IN_ELLIPSE_PCT = 85  # For one draw in a hundred at most.
FEWEST_DRAWS_TO_POOL = 30


def too_coarse(score: Score) -> bool:
    errors = (score[part][key] for part in CLASSES for key in ("horizontal_p95_m", "3d_p95_m"))
    return any(error is not None and error > PROMISED_M for error in errors)


def far_off(score: Score) -> bool:
    return bool(score["mode_s"]["false_far_off"] or score["mode_s"]["false_no_aircraft"])


def often_wrong(score: Score) -> bool:
    overall = score["overall"]
    return bool(overall["inaccurate_reports"] > MOST_INACCURATE_SHARE * overall["reports"])


def wrong_in_a_row(score: Score) -> bool:
    return bool(score["overall"]["inaccurate_in_a_row"] > MOST_IN_A_ROW)


def with_or_without_warm_up(missed: Callable[[Score], bool]) -> Callable[[Score], bool]:
    return lambda score: missed(score) or missed(score["from_start"])


MISSES: dict[str, Callable[[Score], bool]] = {
    "a class over 150 m": with_or_without_warm_up(too_coarse),
    "Mode S over 1 km": with_or_without_warm_up(far_off),
    "over 0.5% wrong": with_or_without_warm_up(often_wrong),
    "four wrong in a row": with_or_without_warm_up(wrong_in_a_row),
    "another promise broken": lambda score: bool(set(score["broken"]) - {"no_silence"}),
}


def is_silent(score: Score) -> bool:
    return "no_silence" in score["broken"]


def misses(score: Score) -> bool:
    return any(missed(score) for missed in MISSES.values())


def ellipse_far_too_small(score: Score) -> bool:
    inside = score["overall"]["in_ellipse_pct"]
    return inside is not None and inside < FAR_TOO_FEW_IN_ELLIPSE_PCT


def mean(scores: list[Score], figure: str) -> float:
    """Of the draws that have the figure."""
    values = [score["overall"][figure] for score in scores]
    values = [value for value in values if value is not None]
    return float(sum(values) / max(len(values), 1))


def pooled_in_ellipse_pct(scores: list[Score]) -> float:
    overall = [score["overall"] for score in scores]
    inside = sum((each["in_ellipse_pct"] or 0) * each["reports"] for each in overall)
    return float(inside / max(sum(each["reports"] for each in overall), 1))


def wrong_reports(scores: list[Score]) -> int:
    return sum(score["from_start"]["overall"]["inaccurate_reports"] for score in scores)


FIGURES: dict[str, Callable[[list[Score]], str]] = {
    "delivered": lambda scores: f"{mean(scores, 'delivered_pct'):.2f}%",
    "with a height": lambda scores: f"{mean(scores, 'with_height_pct'):.1f}%",
    "draws that miss": lambda scores: str(sum(map(misses, scores))),
    "wrong reports": lambda scores: str(wrong_reports(scores)),
    "in the ellipse": lambda scores: f"{pooled_in_ellipse_pct(scores):.1f}%",
    "silent draws": lambda scores: str(sum(map(is_silent, scores))),
}


def kinds_of(result: Score) -> list[str]:
    stations, aircraft = result["stations"], result["aircraft"]
    return [
        "stations: " + ("5 to 7" if stations < 8 else "8 to 19" if stations < 20 else "from 20"),
        "aircraft: " + ("1 to 3" if aircraft < 4 else "4 to 29" if aircraft < 30 else "from 30"),
        *(f"{key}: {result[key]}" for key in ("layout", "sky", "clocks", "faulty")),
        *([f"focus: {result['focus']}"] if result["focus"] else []),
        *(f"built: {kind}" for kind in result["built"].split()),
        *(["stops"] if result["stops"] else []),
        *(["time: over an hour"] if result["seconds"] >= 3600 else []),
    ]


def by_kind(results: list[Score]) -> dict[str, list[Score]]:
    kinds = sorted({kind for result in results for kind in kinds_of(result)})
    groups = {kind: [each for each in results if kind in kinds_of(each)] for kind in kinds}
    return {**groups, "all": results}


def ellipse_faults(results: list[Score]) -> list[str]:
    """One draw has too few lasting errors to be judged by itself, so draws are pooled."""
    least, most = POOLED_IN_ELLIPSE_PCT
    faults = [
        f"{kind} holds {inside:.1f}%"
        for kind, group in by_kind(results).items()
        if len(group) >= FEWEST_DRAWS_TO_POOL
        and not least <= (inside := pooled_in_ellipse_pct([each["new"] for each in group])) <= most
    ]
    small = sum(ellipse_far_too_small(result["new"]) for result in results)
    if len(results) >= FEWEST_DRAWS_TO_POOL and small > math.ceil(len(results) / 100):
        faults.append(f"{small} draws hold under {FAR_TOO_FEW_IN_ELLIPSE_PCT}%")
    return faults


def summary(score: Score) -> str:
    overall = score["overall"]
    worst = max(score[part]["3d_p95_m"] or 0 for part in CLASSES)
    return (
        f"{overall['inaccurate_reports']} of {overall['reports']}; "
        f"{overall['inaccurate_in_a_row']}; {score['mode_s']['false_far_off']}; "
        f"{worst:.0f} m; {overall['delivered_pct'] or 0:.0f}%; {' '.join(score['broken'])}"
    )


def loses(result: Score) -> bool:
    return mean([result["new"]], "delivered_pct") < mean([result["old"]], "delivered_pct") - 1


def print_results(results: list[Score]) -> None:
    programs = [key for key in ("new", "old") if all(key in result for result in results)]
    harness.print_table(
        ["kind", "draws", *(f"{key}: {figure}" for figure in FIGURES for key in programs)],
        [
            [kind, str(len(group))]
            + [cell([each[key] for each in group]) for cell in FIGURES.values() for key in programs]
            for kind, group in by_kind(results).items()
        ],
    )
    print()
    harness.print_table(
        [*Draw._fields, "wrong; in a row; over 1 km; 3-D p95; delivered; broken", *programs[1:]],
        [
            [*(str(each[key]) for key in Draw._fields), *(summary(each[key]) for key in programs)]
            for each in results
            if misses(each["new"])
        ],
    )
    print()
    others = {"under half delivered": is_silent, "under 85% in the ellipse": ellipse_far_too_small}
    for name, broken in (MISSES | others).items():
        print(f"{name}:", *(result["seed"] for result in results if broken(result["new"])))
    if "old" in programs:
        print("over a point less delivered:", *(each["seed"] for each in results if loses(each)))
    if len(results) >= FEWEST_DRAWS_TO_POOL:
        print("ellipses:", "; ".join(ellipse_faults(results)) or "sound")
