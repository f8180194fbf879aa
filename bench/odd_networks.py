#!/usr/bin/env python3
"""A campaign of the networks, skies and faults that the stock scenarios lack: one draw a seed.

Prints the draws by kind, and names each that misses the target of docs/accuracy.md or is silent.
Exits 1 if there is one, or if the ellipses of the draws, taken together, are of the wrong size.
"""

import argparse
import csv
import json
import math
import os
import random
import sys
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path
from typing import NamedTuple

import harness
import odd_builds
from harness import Score

CLASSES = ("overall", "mode_s", "mode_ac", "terminal", "en_route")
PROMISED_M = 150
MOST_INACCURATE_SHARE = 0.005
MOST_IN_A_ROW = 3
POOLED_IN_ELLIPSE_PCT = (93, 98)
FAR_TOO_FEW_IN_ELLIPSE_PCT = 85  # For one draw in a hundred at most.
FEWEST_DRAWS_TO_POOL = 30
FIRST_SEED_WITH_MID_RUN_FAULTS = 10_000_000  # A seed's draw never changes.
FIRST_SEED_WITH_SOURCES = 900_000_000
FIRST_SEED_WITH_EVERY_KIND = 2_000_000_000
FIRST_SEED_WITH_REAL_BUILDS = 3_000_000_000
KNOWN = Path(__file__).with_name("odd_networks_known.txt")
RECEPTIONS_A_DRAW = 400_000
USUAL_MODE_AC_SHARE = 0.15

CLOCKS: dict[str, dict[str, float]] = {
    "disciplined": {},
    "crystals": {"clocks.crystal_share": 1},
    "counters": {"clocks.counter_share": 1},
    "mixed": {
        "clocks.crystal_share": 0.3,
        "clocks.counter_share": 0.3,
        "clocks.coarse_share": 0.3,
        "clocks.most_noise_factor": 2,
    },
}
GNSS = {"clocks.gnss_share": 1.0}
SOURCES: dict[str, dict[str, float]] = {  # Declared, so that they need no beacon.
    "gnss": GNSS,
    "attacked": GNSS,
    "free": {"clocks.crystal_share": 0.45, "clocks.counter_share": 0.45, "clocks.gnss_share": 0.1},
}
ATTACKS = {"drag": ("drag_ns_per_s", 40, 1000), "step": ("step_ns", 250, 2500)}
FAULTS = {
    "station": "misplaced_station moved_station swapped_stations frame_stamp level_stamp "
    "station_in_feet shared_stream duplicates out_of_order",
    "beacon": "misplaced_beacon beacon_in_feet",
    "transponder": "wrong_altitude stuck_altitude wild_altitude withdrawn_altitude switched_off",
    "none": "none",
    "mid-run": "moving_station moving_beacon moving_beacon cable_step sector_echo path_echo",
}
FOCUSES = {
    "echo": "a few stations, of which one hears part of its horizon by a reflection",
    "mode-ac": "only Mode A/C aircraft, and one beacon for each station, mostly misplaced",
    "links": "steady links of 100 to 900 ms, at any faulty station and three others in ten",
    "border": "two regions, with the stations in groups round their airports",
}
LOW_TRAFFIC = ("in_circuits", "hovering", "taxiing", "standing")

Row = dict[str, str]


class Draw(NamedTuple):
    seed: int
    layout: str
    stations: int
    sky: str
    aircraft: int
    clocks: str
    faulty: str
    fault: str
    seconds: int
    focus: str = ""
    stops: int = 0
    built: str = ""  # Of odd_builds.KINDS, with spaces between.


def log_uniform(dice: random.Random, least: int, most: int) -> int:
    return int(least * ((most + 1) / least) ** dice.random())


def draw_of(seed: int) -> Draw:
    """A quiet draw is flown for longer than a busy one, and one in 25 for an hour or two."""
    dice = random.Random(seed)
    long = dice.random() < 0.04
    stations = log_uniform(dice, 5, 20 if long else 220)
    aircraft = log_uniform(dice, 1, 6 if long else 300)
    seconds = min(max(RECEPTIONS_A_DRAW // (50 * aircraft + 20 * stations), 60), 600)
    mid_run = 4 if seed >= FIRST_SEED_WITH_MID_RUN_FAULTS else 0
    faulty = dice.choices(list(FAULTS), weights=(4, 2, 2, 2, mid_run))[0]
    return Draw(
        seed=seed,
        layout=dice.choice(("spread", "coast", "hills")),
        stations=stations,
        sky=dice.choice(("low", "mixed", "mixed")),
        aircraft=aircraft,
        clocks=dice.choice(list(SOURCES if seed >= FIRST_SEED_WITH_SOURCES else CLOCKS)),
        faulty=faulty,
        fault=dice.choice(FAULTS[faulty].split()),
        seconds=dice.randint(3600, 7200) if long else seconds,
    )


def sources_of(draw: Draw, dice: random.Random) -> dict[str, float]:
    needs_beacons = "beacon" in draw.fault or draw.fault == "path_echo"
    settings = SOURCES[draw.clocks] | {
        "clocks.declare": 1,
        "beacons.share": 1 if needs_beacons else dice.choice((0, 0, 0.3, 1)),
        "traffic.false_adsb_share": 0.125,
        "traffic.most_adsb_lag_s": 0.6,
    }
    if draw.clocks == "attacked":
        settings |= {
            "interference.station_share": dice.uniform(0.1, 0.6),
            "interference.jam_from_s": 0.25 * draw.seconds,
            "interference.jam_until_s": dice.choice((0.25, 0.5)) * draw.seconds,
            "interference.spoof_from_s": 0.5 * draw.seconds,
            "interference.spoof_until_s": 0.8 * draw.seconds,
            "interference.step_ns": dice.choice((0, log_uniform(dice, 100, 10**7))),
            "interference.drag_ns_per_s": log_uniform(dice, 5, 1000),
            "interference.adsb_drag_m_per_s": 50,
        }
    return settings


def attacked_draw_of(seed: int, attack: str) -> Draw:
    """Sound sites under a thin sky, where an attack on GNSS is hardest to see."""
    dice = random.Random(seed % FIRST_SEED_WITH_SOURCES)
    return Draw(
        seed=seed,
        layout=dice.choice(("spread", "coast", "hills")),
        stations=log_uniform(dice, 6, 60),
        sky=dice.choice(("mixed", "mixed", "low")),
        aircraft=log_uniform(dice, 3, 30),
        clocks=attack,
        faulty="none",
        fault="none",
        seconds=55,
    )


def focused(draw: Draw, focus: str) -> Draw:
    """Narrows a draw to one of FOCUSES."""
    dice = random.Random(draw.seed)
    draw = draw._replace(focus=focus)
    if focus == "echo":
        return draw._replace(
            stations=dice.randint(6, 12),
            aircraft=log_uniform(dice, 4, 50),
            faulty="from-the-start" if draw.seed % 3 else "mid-run",
            fault="sector_echo",
            seconds=160,
        )
    if focus == "links":
        return draw._replace(seconds=min(draw.seconds, 120))
    if focus == "border":
        return draw._replace(layout="groups", stations=dice.randint(101, 130), seconds=60)
    return draw._replace(
        stations=dice.randint(5, 10),
        aircraft=log_uniform(dice, 1, 6),
        faulty="beacon" if draw.seed % 4 else "none",
        fault="misplaced_beacon" if draw.seed % 4 else "none",
        seconds=120,
    )


def draw_of_any_kind(seed: int) -> Draw:
    """Each fault meets each kind of clock, each of FOCUSES and stops of the whole cluster."""
    dice = random.Random(f"kind {seed}")
    draw = draw_of(seed)._replace(clocks=dice.choice([*CLOCKS, *SOURCES]))
    focus = dice.choices(["", *FOCUSES], weights=(10, 3, 2, 4, 1))[0]
    draw = focused(draw, focus) if focus else draw
    return draw._replace(stops=dice.choice((0, 0, min(draw.seconds // 60, 3))))


def really_built(draw: Draw, kinds: list[str]) -> Draw:
    """Dozens of receivers hear each reply of an airfield or a town, so those draws are small."""
    dice = random.Random(f"built {draw.seed}")
    draw = draw._replace(built=" ".join(kinds), seconds=min(draw.seconds, 300))
    if "airfield" in kinds or "town" in kinds:
        draw = draw._replace(aircraft=min(draw.aircraft, 40), seconds=min(draw.seconds, 90))
    if "chance" in kinds:
        draw = draw._replace(stations=max(draw.stations, dice.randint(10, 20)))
    if "low-echo" in kinds:
        faulty = dice.choice(("from-the-start", "from-the-start", "mid-run"))
        draw = draw._replace(faulty=faulty, fault="low_echo")
    return draw._replace(stops=min(draw.stops, draw.seconds // 60))


def attack_of(draw: Draw, dice: random.Random) -> dict[str, float]:
    size, least, most = ATTACKS[draw.clocks]
    return GNSS | {
        "clocks.declare": 1,
        "beacons.share": dice.choice((0, 0, 0, 0.3, 1)),
        "traffic.false_adsb_share": 0.125,
        "interference.station_share": dice.uniform(0.15, 0.6),
        "interference.spoof_from_s": 30,
        "interference.spoof_until_s": 45,
        f"interference.{size}": log_uniform(dice, least, most),
    }


def scenario_of(draw: Draw, dice: random.Random, mode_ac_share: float) -> str:
    """A coast and hills are picked from a map with more stations, as are fewer than eight."""
    built = max(draw.stations if draw.layout == "spread" else min(2 * draw.stations, 300), 8)
    hearing = 12 * built // draw.stations
    settings: dict[str, float] = {
        "network.stations": built,
        "network.area_km2": max(built * dice.randint(600, 1800), 10_000),
        "network.airports": 1 + built // 20,
        "traffic.aircraft": draw.aircraft,
        "traffic.mode_ac_share": mode_ac_share,
        "radio.fewest_hearing": hearing // 2,
        "radio.most_hearing": hearing,
        "beacons.per_station": dice.choice((1, 2, 2)),
        "truth.list_stations": 1,
        "faults_per_minute.link_stall": built / 2,
        "faults_per_minute.backhaul_stall": built / 50,
        "faults_per_minute.dropout": built / 50,
        "faults_per_minute.clock_step": built / 100,
        "faults_per_minute.reboot": built / 100,
    }
    if draw.clocks in ATTACKS:
        settings |= attack_of(draw, dice)
    else:
        settings |= sources_of(draw, dice) if draw.clocks in SOURCES else CLOCKS[draw.clocks]
    if draw.focus == "mode-ac":
        settings |= {"traffic.mode_ac_share": 1, "beacons.per_station": 1}
    if draw.sky == "low":
        kinds = dice.choices(LOW_TRAFFIC, weights=(3, 3, 1, 1), k=draw.aircraft)
        settings |= {f"special_traffic.{kind}": kinds.count(kind) for kind in LOW_TRAFFIC}
    if draw.faulty == "transponder":
        settings[f"transponders.{draw.fault}"] = 1 / draw.aircraft
    elif draw.faulty in ("mid-run", "from-the-start"):
        span_s = draw.seconds if draw.faulty == "mid-run" else 0
        settings[f"mid_run_faults.{draw.fault}"] = 1
        settings["mid_run_faults.earliest_s"] = span_s / 4
        settings["mid_run_faults.latest_s"] = span_s / 2
    elif draw.faulty != "none":
        settings[f"standing_faults.{draw.fault}"] = 1
    settings |= odd_builds.settings_of(draw.built.split(), settings, dice)
    return "".join(f"{key} = {value}\n" for key, value in settings.items())


def read_rows(path: Path) -> list[Row]:
    with path.open() as file:
        return list(csv.DictReader(file))


def write_rows(path: Path, rows: list[Row]) -> None:
    # In some draws no station hears anything.
    fields = list(rows[0]) if rows else path.read_text().partition("\n")[0].split(",")
    with path.open("w") as file:
        writer = csv.DictWriter(file, fields, lineterminator="\n")
        writer.writeheader()
        writer.writerows(rows)


def degrees_from(airport: Row, station: Row) -> tuple[float, float]:
    """East and north, in degrees of latitude."""
    east = (float(station["lon"]) - float(airport["lon"]) + 180) % 360 - 180
    east *= math.cos(math.radians(float(airport["lat"])))
    return east, float(station["lat"]) - float(airport["lat"])


def unfitness(layout: str, airports: list[Row], dice: random.Random) -> Callable[[Row], float]:
    """Orders stations for a layout. The coast is a straight line through the first airport."""
    bearing = dice.uniform(0, math.pi)

    def from_line(station: Row) -> float:
        east, north = degrees_from(airports[0], station)
        return abs(east * math.cos(bearing) - north * math.sin(bearing))

    if layout == "groups":
        return lambda station: min(math.hypot(*degrees_from(each, station)) for each in airports)
    if layout == "hills":
        return lambda station: -float(station["height_m"])
    return from_line if layout == "coast" else lambda _: dice.random()


def faulty_stations(draw: Draw, folder: Path) -> set[str]:
    faults = json.loads((folder / "scenario.json").read_text())["faults"]
    return {str(fault.get("station")) for fault in faults if fault["kind"] == draw.fault}


def slow_links(draw: Draw, folder: Path, dice: random.Random) -> None:
    faulty = faulty_stations(draw, folder)
    delays_ns = {
        station["id"]: dice.randint(100, 900) * 10**6
        for station in read_rows(folder / "stations.csv")
        if station["id"] in faulty or dice.random() < 0.3
    }
    receptions = read_rows(folder / "receptions.csv")
    for row in receptions:
        row["delivered_ns"] = str(int(row["delivered_ns"]) + delays_ns.get(row["station"], 0))
    receptions.sort(key=lambda row: int(row["delivered_ns"]))
    write_rows(folder / "receptions.csv", receptions)


def stop_cluster(draw: Draw, folder: Path, dice: random.Random) -> None:
    """What is delivered in a stop of 3 to 20 s never reaches the engine, and no report is due."""
    truth = read_rows(folder / "truth.csv")
    receptions = read_rows(folder / "receptions.csv")
    if not receptions:
        return
    start_ns = int(receptions[0]["delivered_ns"])
    for stop in range(draw.stops):
        from_s = draw.seconds * stop / draw.stops + dice.uniform(15, 30)
        from_ns = start_ns + int(from_s * 1e9)
        stopped = range(from_ns, from_ns + int(dice.uniform(3, 20) * 1e9))
        receptions = [row for row in receptions if int(row["delivered_ns"]) not in stopped]
        for reply in truth:
            if int(reply["time_ns"]) in stopped:
                reply |= {"heard_by": "0", "stations": ""}
    write_rows(folder / "receptions.csv", receptions)
    if truth:
        write_rows(folder / "truth.csv", truth)


def pick_stations(draw: Draw, folder: Path, dice: random.Random) -> None:
    """Takes the others out of the network and the truth. A faulty station always stays.

    Added receivers stay with their site, and make no report due.
    """
    stations = read_rows(folder / "stations.csv")
    if len(stations) <= draw.stations:
        return
    added = odd_builds.added_receivers(folder)
    faulty = {added.get(station) or station for station in faulty_stations(draw, folder)}
    unfit = unfitness(draw.layout, read_rows(folder / "airports.csv"), dice)
    own = [station for station in stations if station["id"] not in added]
    own.sort(key=lambda station: (station["id"] not in faulty, unfit(station)))
    sites = {station["id"] for station in own[: draw.stations]}
    kept = sites | {station for station, site in added.items() if site is None or site in sites}
    write_rows(folder / "stations.csv", [each for each in stations if each["id"] in kept])

    truth = read_rows(folder / "truth.csv")
    for reply in truth:
        heard = [station for station in reply["stations"].split() if station in kept]
        reply["heard_by"] = str(min(len(sites.intersection(heard)), int(reply["heard_by"])))
        reply["stations"] = " ".join(heard)
    if truth:
        write_rows(folder / "truth.csv", truth)
    with (folder / "receptions.csv").open() as old, (folder / "kept.csv").open("w") as new:
        new.write(old.readline())
        new.writelines(line for line in old if line[: line.index(",")] in kept)
    (folder / "kept.csv").replace(folder / "receptions.csv")


def stray_stamps(path: Path, count: int, dice: random.Random) -> None:
    """Changes a digit of some stamps, by microseconds to minutes."""
    with path.open("r+b") as file:
        for _ in range(count):
            file.seek(dice.randrange(path.stat().st_size))
            start = file.tell() + len(file.readline())
            fields = file.readline().split(b",")
            if len(fields) > 1 and len(fields[1]) > 12:
                file.seek(start + len(fields[0]) + len(fields[1]) - dice.randint(3, 11))
                file.write(b"%d" % dice.randrange(10))


def disturb(folder: Path, way: int) -> None:
    """Too slightly to matter: a stamp in 100 by 1 ns, or else one reception in 1,000 dropped."""
    dice = random.Random(way)
    header, *lines = (folder / "receptions.csv").read_text().splitlines(keepends=True)
    for row in dice.sample(range(len(lines)), len(lines) // (100 if way % 2 else 1000)):
        station, stamp, rest = lines[row].split(",", 2)
        lines[row] = f"{station},{int(stamp) + 1},{rest}" if way % 2 else ""
    (folder / "receptions.csv").write_text("".join([header, *lines]))


def write_draw(options: argparse.Namespace, draw: Draw, folder: Path) -> None:
    dice = random.Random(f"world {draw.seed}")
    folder.mkdir(parents=True, exist_ok=True)
    scenario = folder / "scenario.toml"
    scenario.write_text(scenario_of(draw, dice, options.mode_ac_share))
    flight = ["--seed", draw.seed, "--seconds", draw.seconds, "--threads", 1]
    harness.run(options.judge, "sim", scenario, *flight, "--out", folder, "--overwrite")
    pick_stations(draw, folder, dice)
    if draw.focus == "links":
        slow_links(draw, folder, dice)
    if draw.stops:
        stop_cluster(draw, folder, dice)
    stray_stamps(folder / "receptions.csv", dice.choice((0, 30)), dice)
    (folder / "draw.json").write_text(json.dumps(draw))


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
                figures = harness.score(options.judge, folder, reports)
                result[key] = {part: figures[part] for part in CLASSES}
                result[key]["broken"] = [
                    each for each in figures["broken"] if f"{each}:{seed}" not in options.excuse
                ]
                whole = harness.score(options.judge, folder, reports, "--from-start")
                result[key]["from_start"] = {part: whole[part] for part in CLASSES}
    return result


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
