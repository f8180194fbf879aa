"""How long rare aircraft and emergencies wait to be shown, for compare.py."""

import csv
import json
import math
import tomllib
from bisect import bisect_left
from collections import defaultdict
from operator import itemgetter
from pathlib import Path
from typing import Any

# The simulator numbers them in this order. Every other stranger is the aircraft that it copies.
RARE_KINDS = ("newcomers", "under_one_radar", "strangers")
EMERGENCIES = ("7500", "7600", "7700")
WARM_UP_NS = 10 * 10**9
LONGEST_WAIT_S = 60
ENOUGH_STATIONS = 5
SAME_PLACE_M = 150
SAME_REPLY_NS = 50 * 10**6  # Network time may be some milliseconds off.
SAME_LEVEL_FT = 200
METRES_A_DEGREE = 111_200

Event = dict[str, Any]


def rare_slots(scenario: dict[str, Any]) -> dict[int, str]:
    """The scenario may have no other special traffic."""
    slot = scenario["corridor"]["aircraft"]
    kinds: dict[int, str] = {}
    for kind in RARE_KINDS:
        count = scenario["special_traffic"][kind]
        chosen = range(1, count, 2) if kind == "strangers" else range(count)
        kinds |= {slot + index: kind for index in chosen}
        slot += count
    return kinds


def events_in(folder: Path, scenario_file: Path) -> list[Event]:
    """Each has the aircraft's replies, from the first of the event that five stations heard."""
    scenario = tomllib.loads(scenario_file.read_text())
    slots = rare_slots(scenario)
    events: dict[tuple[str, str], Event] = {}
    with (folder / "truth.csv").open() as file:
        start_ns = 0
        for row in csv.DictReader(file):
            time_ns = int(row["time_ns"])
            start_ns = start_ns or time_ns
            kinds = [slots.get((int(row["aircraft"]) - 1) % scenario["traffic"]["aircraft"])]
            if row["squawk"] in EMERGENCIES:
                kinds.append("Mode S emergency" if row["address"] else "Mode A/C emergency")
            for kind in filter(None, kinds):
                key = (kind, row["aircraft"])
                if key in events or int(row["heard_by"]) >= ENOUGH_STATIONS:
                    place = (float(row["lat"]), float(row["lon"]))
                    reply = (time_ns, *place, row["squawk"], int(row["pressure_alt_ft"]))
                    events.setdefault(key, {"kind": kind, "replies": []})["replies"].append(reply)
    return [event for event in events.values() if event["replies"][0][0] > start_ns + WARM_UP_NS]


def apart_m(report: Event, lat: float, lon: float) -> float:
    east = ((report["lon"] - lon + 180) % 360 - 180) * math.cos(math.radians(lat))
    return METRES_A_DEGREE * math.hypot(east, report["lat"] - lat)


def waits_of(event: Event, reports: list[Event], times: list[int]) -> dict[str, float]:
    """One that is never shown has waited for as long as it replied."""
    kind, replies = event["kind"], event["replies"]
    wanted = [kind] if "emergency" in kind else [kind, f"{kind}, with codes"]
    shown_ns: dict[str, int] = {}
    for time_ns, lat, lon, squawk, altitude_ft in replies:
        first, last = (bisect_left(times, time_ns + way * SAME_REPLY_NS) for way in (-1, 1))
        for report in reports[first:last]:
            if apart_m(report, lat, lon) > SAME_PLACE_M:
                continue
            has_squawk = report["squawk"] == squawk
            level_ft = report["pressure_alt_ft"]
            has_level = level_ft is not None and abs(level_ft - altitude_ft) <= SAME_LEVEL_FT
            if has_squawk or "emergency" not in kind:
                shown_ns.setdefault(kind, time_ns)
            if has_squawk and has_level:
                shown_ns.setdefault(f"{kind}, with codes", time_ns)
    return {
        name: min((shown_ns.get(name, replies[-1][0]) - replies[0][0]) / 1e9, LONGEST_WAIT_S)
        for name in wanted
    }


def waits_in(folder: Path, reports_file: Path) -> dict[str, list[float]]:
    with reports_file.open() as file:
        reports = sorted(map(json.loads, file), key=itemgetter("time_ns"))
    times = [report["time_ns"] for report in reports]
    waits = defaultdict(list)
    for event in json.loads((folder / "events.json").read_text()):
        for name, wait_s in waits_of(event, reports, times).items():
            waits[name].append(wait_s)
    return waits
