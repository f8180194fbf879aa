"""The ways in which real networks differ from the simulator's even maps, for odd_networks.py."""

import json
import math
import random
import shutil
from pathlib import Path

KINDS = {  # The chance that a draw has each, and what it is.
    "sites": (0.4, "up to four receivers on a mast"),
    "airfield": (0.15, "8 to 40 sensors on an airfield"),
    "town": (0.1, "20 to 80 receivers in a town"),
    "chance": (0.3, "stations that hear by chance, and differ in noise"),
    "outside": (0.25, "traffic up to 200 km outside the stations"),
    "low-echo": (0.15, "as the fault, an echo of low paths only"),
    "makes": (0.3, "up to half of the receivers stamp Mode A/C early or late"),
}
FIRST_SEED_WITH_MAKES = 4_000_000_000  # A seed's draw never changes.

Settings = dict[str, float]


def kinds_of(seed: int) -> list[str]:
    """At least one."""
    dice = random.Random(f"builds {seed}")
    possible = [kind for kind in KINDS if kind != "makes" or seed >= FIRST_SEED_WITH_MAKES]
    kinds: list[str] = []
    while not kinds:
        kinds = [kind for kind in possible if dice.random() < KINDS[kind][0]]
    return kinds


def settings_of(kinds: list[str], usual: Settings, dice: random.Random) -> Settings:
    """What to change in a scenario that has the `usual` settings."""
    settings: Settings = {}
    if "sites" in kinds:
        settings["network.shared_site_share"] = dice.choice((0.25, 0.6, 1, 1))
        settings["network.most_at_a_site"] = dice.randint(2, 4)
    if "airfield" in kinds:
        settings["network.airfield_sensors"] = dice.randint(8, 40)
    if "town" in kinds:
        settings["network.town_receivers"] = dice.randint(20, 80)
    if "chance" in kinds:
        in_view = min(2 * usual["radio.most_hearing"], 120)
        settings["radio.fewest_hearing"] = settings["radio.most_hearing"] = in_view
        settings["radio.median_detection"] = dice.uniform(0.25, 0.6)
        settings["clocks.most_noise_factor"] = 3
    if "outside" in kinds:
        settings["traffic.outside_km"] = dice.uniform(40, 200)
    if "low-echo" in kinds and "special_traffic.hovering" not in usual:
        settings["special_traffic.in_circuits"] = usual["traffic.aircraft"] // 6
        settings["special_traffic.hovering"] = usual["traffic.aircraft"] // 6
    if "makes" in kinds:
        share = dice.uniform(0.1, 0.5)
        settings["standing_faults.mode_ac_stamp"] = math.ceil(share * usual["network.stations"])
    return settings


def added_receivers(folder: Path) -> dict[str, str | None]:
    """By id, with the station whose mast each shares, if any."""
    added = json.loads((folder / "scenario.json").read_text()).get("added_receivers", [])
    return {str(each["station"]): str(each.get("beside", "")) or None for each in added}


def without_added_receivers(folder: Path) -> Path:
    """A folder within, which has the same run as the sites' first receivers alone heard it."""
    added = added_receivers(folder)
    fewer = folder / "fewer"
    fewer.mkdir(exist_ok=True)
    for name in ("beacons.csv", "airports.csv"):
        shutil.copy(folder / name, fewer)
    for name in ("stations.csv", "receptions.csv"):
        with (folder / name).open() as old, (fewer / name).open("w") as new:
            new.writelines(line for line in old if line[: line.index(",")] not in added)
    return fewer
