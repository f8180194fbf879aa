"""What a seed draws for odd_networks.py: a network, a sky, clocks and a fault, as a scenario."""

import random
from typing import NamedTuple

import odd_builds

FIRST_SEED_WITH_MID_RUN_FAULTS = 10_000_000  # A seed's draw never changes.
FIRST_SEED_WITH_SOURCES = 900_000_000
FIRST_SEED_WITH_EVERY_KIND = 2_000_000_000
FIRST_SEED_WITH_REAL_BUILDS = 3_000_000_000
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
