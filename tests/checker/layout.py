"""The names of the files in a record, and the options of the commands that make one."""

import argparse
import csv
import time
from pathlib import Path

SECOND_NS = 1_000_000_000
MILLISECOND_NS = 1_000_000

WORLD = "world"  # The network description, truth.csv and scenario.json.
SENT = "sent.digest"
REFERENCES = "references.bin"
FAULTS = "faults.csv"
STEADY_FEED = "steady.jsonl"
STATUS = "status.jsonl"
TROUBLE = "trouble.txt"  # Why the injector could not go on, if it could not.
ARCHIVE = "archive"  # Names its digests too. Nothing expires from it.

# Of these there are several. The star is a name.
ACKED = "acked-*.digest"  # Of each share of the stations.
EXPORTS = "export-*.digest"
REPLAYS = "replay-*.digest"
CONSUMERS = "consumer-*.digest"
VISITS = "visit-*.jsonl"
LOGS = "*.log"  # Of the nodes and the consumers.

STEADY_DIGEST = "steady.digest"  # Only on separate machines, where the feed stays behind.
PARTS = ".part-*"  # Likewise, after a digest's name: each machine's share of it.

# Only with two centres. The steady feed is then the joined one.
CENTRES = ("centre-1", "centre-2")  # Each one's faults, status, feed, digests and logs.
REPLAYED = "replay.jsonl"  # In each of those.
FRAMES = "frames.digest"  # Likewise: its export, by station.
BEAST_STREAMS = "station-*.beast"  # What each receiver gave its agent.
JOINED_FILE = "joined.jsonl"
STANDBY_FEED = "standby.jsonl"  # All lives of a second joined feed, which is killed now and then.
STANDBY_FILE = "standby-joined.jsonl"


def named(record: Path, pattern: str, name: str) -> Path:
    return record / pattern.replace("*", name)


def table(path: Path) -> list[dict[str, str]]:
    with open(path, newline="", encoding="utf-8") as file:
        return list(csv.DictReader(file))


def beacons(record: Path) -> list[str]:
    return [row["address"].upper() for row in table(record / WORLD / "beacons.csv")]


def await_beast_ports(record: Path) -> list[dict[str, str]]:
    for _ in range(300):
        if (record / WORLD / "beast.csv").exists():
            time.sleep(1)  # For it to be whole, and its ports open.
            break
        time.sleep(0.1)
    return table(record / WORLD / "beast.csv")


def parser(description: str) -> argparse.ArgumentParser:
    result = argparse.ArgumentParser(description=description)
    result.add_argument("record", type=Path, help="the folder of the record")
    result.add_argument("--wam", type=Path, default=Path(__file__).parents[2] / "build" / "wam")
    return result


def add_traffic_options(to: argparse.ArgumentParser) -> None:
    to.add_argument("--scenario", default="peak-corridor")
    to.add_argument("--disabled-stations", type=int, default=0, help="to add to the description")
    to.add_argument("--retention", default="1h", help="of receptions and reports")
    to.add_argument("--seed", type=int, required=True)
    to.add_argument("--seconds", type=int, required=True)
