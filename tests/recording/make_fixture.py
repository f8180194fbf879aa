#!/usr/bin/env python3
"""Records seven seconds of the small scenario on one node, as a folder for later releases to read.

It prints the sums that stored_recording_test.cc expects. They come from what the stations had
acknowledged and what the feed delivered, so they do not rest on the code that reads the folder.
"""
import argparse
import csv
import json
import shutil
import subprocess
import tempfile
import time
from pathlib import Path


def record(wam: str, work: Path, port: int) -> None:
    run, cluster = work / "run", work / "d/cluster.toml"
    subprocess.run([wam, "sim", "small", "--seconds", "7", "--out", run], check=True)
    with subprocess.Popen([wam, "up", "--network", run, "--data", work / "d", "--nodes", "1",
                           "--base-port", str(port)], stdout=subprocess.PIPE) as up:
        assert up.stdout is not None and up.stdout.readline().startswith(b"ready")
        with open(work / "feed.json", "wb") as out, subprocess.Popen(
                [wam, "feed", "--cluster", cluster, "--from-seq", "1"], stdout=out) as feed:
            played = subprocess.run([wam, "play", run, "--cluster", cluster,
                                     "--acked", work / "acked.csv"])
            time.sleep(1.5)  # No report is older than this.
            feed.terminate()
        up.terminate()
    played.check_returncode()


def print_sums(name: str, rows: list[tuple[int, ...]]) -> None:
    print(name, ", ".join(f"{sum(column) % 2**64}U" for column in zip(*rows)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="the folder to make")
    parser.add_argument("--wam", default="build/wam")
    parser.add_argument("--port", type=int, default=7400)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        work = Path(scratch)
        record(options.wam, work, options.port)
        # These are true only of the folder where they were written.
        left_out = shutil.ignore_patterns("lock", "pid", "origin")
        shutil.copytree(work / "d/n1", options.out, ignore=left_out)
        with open(work / "acked.csv") as acked:
            print_sums("export:", [
                (1, int(row["station"]), int(row["arrival_ns"]), int(row["delivered_ns"]),
                 sum(row["frame"].encode()), -round(100 * float(row["signal_dbfs"])))
                for row in csv.DictReader(acked)])
        reports = map(json.loads, (work / "feed.json").read_text().splitlines())
        print_sums("reports:", [
            (1, report["time_ns"], abs(round(1e6 * report["lat"])), sum(report["stations"]))
            for report in reports])


if __name__ == "__main__":
    main()
