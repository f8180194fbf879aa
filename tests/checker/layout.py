"""The names of the files in a record, and the options of the commands that make one."""

import argparse
import csv
from pathlib import Path

SECOND_NS = 1_000_000_000
MILLISECOND_NS = 1_000_000

WORLD = "world"  # The network description, truth.csv and scenario.json.
SENT = "sent.digest"
BEACON_RECEPTIONS = "beacon-receptions.csv"
FAULTS = "faults.csv"
STEADY_FEED = "steady.jsonl"
STATUS = "status.jsonl"
TROUBLE = "trouble.txt"  # Why the injector could not go on, if it could not.

# Of these there are several. The star is a name.
ACKED = "acked-*.digest"  # Of each share of the stations.
EXPORTS = "export-*.digest"
REPLAYS = "replay-*.digest"
CONSUMERS = "consumer-*.digest"
VISITS = "visit-*.jsonl"
LOGS = "*.log"  # Of the nodes and the consumers.


def named(record: Path, pattern: str, name: str) -> Path:
    return record / pattern.replace("*", name)


def table(path: Path) -> list[dict[str, str]]:
    with open(path, newline="", encoding="utf-8") as file:
        return list(csv.DictReader(file))


def beacons(record: Path) -> list[str]:
    return [row["address"].upper() for row in table(record / WORLD / "beacons.csv")]


def parser(description: str) -> argparse.ArgumentParser:
    result = argparse.ArgumentParser(description=description)
    result.add_argument("record", type=Path, help="the folder of the record")
    result.add_argument("--wam", type=Path, default=Path(__file__).parents[2] / "build" / "wam")
    return result


def add_traffic_options(to: argparse.ArgumentParser) -> None:
    to.add_argument("--scenario", default="peak-corridor")
    to.add_argument("--seed", type=int, required=True)
    to.add_argument("--seconds", type=int, required=True)
