"""Simulates a draw, and edits its files into what the simulator cannot make by itself."""

import argparse
import csv
import json
import math
import random
from collections.abc import Callable
from pathlib import Path

import harness
import odd_builds
from odd_draws import Draw, scenario_of

Row = dict[str, str]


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
