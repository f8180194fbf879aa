#!/usr/bin/env python3
"""Stops a whole cluster under load, and starts a program with another engine on its data.

Exits 1 if a seq, a Mode A/C id or a track number passes to something else, on a backdated report
or a lost reception, or unless replay and explain give or name what each program reported.
"""

import argparse
import contextlib
import json
import math
import shutil
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

import harness
from live_cluster import FIRST_KILL_S, count_lost
from local_cluster import LocalCluster, start, stop
from rolling_upgrade import find_switch_ns, read_feed

Report = dict[str, Any]

FASTEST_M_PER_S = 400
TRACK_REST_NS = 60 * 10**9


def fly(options: argparse.Namespace, folder: Path, cluster: LocalCluster) -> None:
    log = folder / "clients.log"
    to_cluster = ("--cluster", cluster.file)
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(cluster.stop)
        cluster.up(folder / "run", options.base_port)
        feed = start(options.wam, "feed", *to_cluster, log=log, out=folder / "before.jsonl")
        cleanup.callback(stop, feed)
        play = ("play", folder / "run", "--acked", folder / "acked.csv")
        player = start(options.wam, *play, *to_cluster, log=log)
        cleanup.callback(stop, player)
        time.sleep(FIRST_KILL_S + 7)  # So that the checkpoint on disk is some seconds old.
        cluster.stop()
        stop(feed)
        cluster.wam = options.next
        for name, path in cluster.folders.items():
            shutil.copytree(path, folder / "kept" / name)
        for name in cluster.folders:
            cluster.restart(name)
        feed = start(options.wam, "feed", *to_cluster, log=log, out=folder / "after.jsonl")
        cleanup.callback(stop, feed)
        if player.wait() != 0:
            harness.fail(f"wam play exited with {player.returncode}:\n{log.read_text()}")
        time.sleep(1.5)  # The last reports' deadline.


def is_one_flight(old: Report, new: Report) -> bool:
    east_deg = math.remainder(new["lon"] - old["lon"], 360) * math.cos(math.radians(old["lat"]))
    distance_m = 111_200 * math.hypot(new["lat"] - old["lat"], east_deg)
    return bool(0 < distance_m < FASTEST_M_PER_S * (new["time_ns"] - old["time_ns"]) / 1e9)


def count_mixed_up(before: list[Report], after: list[Report]) -> int:
    last = {report["target"]: report for report in before}
    first = {report["target"]: report for report in reversed(after)}
    holder = {report["track"]: report for report in before}
    returned = [target for target in first if target in last]
    moved = sum(not is_one_flight(last[name], first[name]) for name in returned if name[0] == "~")
    backdated = sum(first[name]["time_ns"] <= last[name]["time_ns"] for name in returned)
    reused = sum(
        old["target"] != new["target"] and new["time_ns"] - old["time_ns"] < TRACK_REST_NS
        for new in first.values()
        if (old := holder.get(new["track"]))
    )
    print(
        f"seq {before[-1]['seq']}, then {after[0]['seq']}, "
        f"{(after[0]['published_ns'] - before[-1]['published_ns']) / 1e9:.1f} s later\n"
        f"{sum(first[name]['track'] == last[name]['track'] for name in returned)} of {len(last)} "
        f"targets kept their track number, {sum(name[0] == '~' for name in returned)} of "
        f"{sum(name[0] == '~' for name in last)} Mode A/C ids came back\n"
        f"{moved} ids and {reused} track numbers passed to another aircraft; {backdated} backdated"
    )
    return int(moved + reused + backdated + (after[0]["seq"] <= before[-1]["seq"]))


def kept_in(folder: Path) -> list[Path]:
    """The copies from before the upgrade. The old program may not read what the new one writes."""
    return sorted((folder / "kept").iterdir())


def count_unequal(options: argparse.Namespace, folder: Path, nodes: list[Path]) -> int:
    switch_ns = find_switch_ns(options.next, nodes)
    before, after = (read_feed(folder / name) for name in ("before.jsonl", "after.jsonl"))
    unstored_ns = json.loads(before[-1])["published_ns"] - 10**9
    stored = [line for line in before if json.loads(line)["published_ns"] < unstored_ns] + after
    everything = ("--from=2020-01-01T00:00Z", f"--to={time.time_ns()}")
    harness.run(options.next, "archive", *nodes, *everything, "--out", folder / "archive")
    unequal = 0
    for what, program, sources, choice, expected in (
        ("the old program, on the copies", options.wam, kept_in(folder), everything[0], before),
        ("the new program, after it", options.next, nodes, f"--from={switch_ns}", after),
        ("the stored reports", options.next, nodes, "--published", stored),
        ("the archive, after it", options.next, [folder / "archive"], f"--from={switch_ns}", after),
        ("the archive's stored reports", options.next, [folder / "archive"], "--published", stored),
    ):
        harness.run(program, "replay", *sources, choice, out=folder / "replay.jsonl")
        lacking = set(expected) - set((folder / "replay.jsonl").read_text().splitlines())
        print(f"{what}: lacks {len(lacking)} of the feed's {len(expected)} reports")
        unequal += len(lacking)
    return unequal


def explain(program: Path, nodes: list[Path], report: Report) -> subprocess.CompletedProcess[str]:
    query = ("--target", report["target"], "--at", str(report["time_ns"]))
    return subprocess.run([program, "explain", *nodes, *query], capture_output=True, text=True)


def count_unexplained(
    options: argparse.Namespace, kept: list[Path], nodes: list[Path], *reports: Report
) -> int:
    old, new = reports
    release = subprocess.run([options.wam, "--version"], capture_output=True, text=True).stdout
    refusal = explain(options.next, nodes, old).stderr
    print(f"the new program, asked to explain an old report: {refusal.strip()}")
    failures = [done.stderr for done in (explain(options.wam, kept, old),
                                         explain(options.next, nodes, new)) if done.returncode]
    print(f"each program explains its own report: {failures or 'yes'}")
    return len(failures) + (f"wam {release.strip()}" not in refusal)


def measure(options: argparse.Namespace, folder: Path) -> int:
    harness.simulate(options.judge, options.scenario, options.seed, options.seconds, folder / "run")
    cluster = LocalCluster(options.wam, folder / "data", options.nodes)
    fly(options, folder, cluster)
    before, after = (
        [json.loads(line) for line in read_feed(folder / name)]
        for name in ("before.jsonl", "after.jsonl")
    )
    if not before or not after:
        harness.fail(f"{len(before)} reports before the upgrade, and {len(after)} after it")
    nodes = list(cluster.folders.values())
    faults = count_mixed_up(before, after) + count_unequal(options, folder, nodes)
    samples = before[len(before) // 2], after[len(after) // 2]
    faults += count_unexplained(options, kept_in(folder), nodes, *samples)
    lost = count_lost(options.next, folder, nodes)
    print(f"{lost} acknowledged receptions lost")
    return 1 if faults + lost else 0


def main() -> int:
    parser = harness.cluster_parser(__doc__, seconds=40, scenario="peak")
    parser.add_argument("--next", type=Path, required=True, help="the program to upgrade to")
    parser.add_argument("--nodes", type=int, default=3, help="for wam up")
    options = parser.parse_args()
    with harness.keepable_folder(options) as folder:
        return measure(options, folder)


if __name__ == "__main__":
    sys.exit(main())
