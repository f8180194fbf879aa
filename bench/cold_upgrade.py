#!/usr/bin/env python3
"""Stops a whole cluster under load, and starts a program with another engine on its data.

The old program's agents and feed run throughout. Exits 1 on a gap or a repeat in seq, if a Mode A/C
id or a track number passes to something else, on a backdated report or a lost reception, or unless
replay, archive, explain and a refilled node give or name what each program reported.
"""

import argparse
import contextlib
import json
import math
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import harness
from live_cluster import FIRST_KILL_S, count_lost
from local_cluster import LocalCluster, start, stop

Report = dict[str, Any]
Status = dict[str, Any]  # As `wam status --json` prints it.

FASTEST_M_PER_S = 400
TRACK_REST_NS = 60 * 10**9
# What an earlier release may not print.
LATER_FIELDS = {"ident", "on_ground", "alert", "emergency", "non_icao_address", "adsb_lost",
                "timing", "height_unchecked", "time_unchecked", "altitude_stale", "codes_unchecked",
                "squawk_stale"}


def status_of(cluster: LocalCluster) -> Status:
    command = [str(cluster.wam), "status", "--cluster", str(cluster.file), "--json"]
    status: Status = json.loads(subprocess.run(command, capture_output=True).stdout)
    return status


def wait_for(cluster: LocalCluster, what: str, holds: Callable[[Status], bool]) -> None:
    began = time.monotonic()
    while not holds(status := status_of(cluster)):
        if time.monotonic() - began > 40:
            harness.fail(f"gave up waiting until {what}: {status}")
        time.sleep(0.5)
    harness.progress(f"{what} after {time.monotonic() - began:.1f} s: {status['problems']}")


def read_feed(path: Path) -> list[str]:
    """As a replay prints it."""
    return [re.sub(r',"received_ns":\d+', "", line) for line in path.read_text().splitlines()]


def count_disorder(lines: list[str]) -> int:
    reports = [json.loads(line) for line in lines]
    pairs = list(zip(reports, reports[1:]))
    misnumbered = sum(after["seq"] != before["seq"] + 1 for before, after in pairs)
    silence_ms = max(after["received_ns"] - before["received_ns"] for before, after in pairs) / 1e6
    backdated = 0
    last_ns: dict[str, int] = {}
    for report in reports:
        backdated += report["time_ns"] <= last_ns.get(report["target"], 0)
        last_ns[report["target"]] = report["time_ns"]
    print(
        f"{len(reports)} reports: {misnumbered} gaps or repeats in seq, {backdated} backdated, "
        f"longest silence {silence_ms:.0f} ms"
    )
    return int(misnumbered + backdated)


def find_switch_ns(program: Path, nodes: list[Path]) -> int:
    """Asks for a replay of everything, which must be refused with a list of the two parts."""
    done = subprocess.run([program, "replay", *nodes], capture_output=True, text=True)
    parts = re.findall(r"from (\d+) \(.*\): .*engine version (\d+)", done.stderr)
    if done.stdout or len(parts) != 2 or parts[0][1] == parts[1][1]:
        harness.fail(f"{program} did not name the two parts:\n{done.stderr}")
    return int(parts[1][0])


def stop_nodes(options: argparse.Namespace, cluster: LocalCluster) -> None:
    for name in cluster.folders:
        if options.crash:
            cluster.kill(name)
        else:
            os.kill(cluster.groups[name], signal.SIGTERM)
        time.sleep(options.stagger)
    cluster.stop()


def upgrade(options: argparse.Namespace, folder: Path, cluster: LocalCluster) -> None:
    """As docs/operations.md says."""
    stop_nodes(options, cluster)
    cluster.wam = options.next
    for name, path in cluster.folders.items():
        if not options.unprepared:
            named = cluster.folders.values() if options.nodes > 3 else [path]
            harness.run(options.next, "prepare-upgrade", *named, "--old", options.wam)
        shutil.copytree(path, folder / "kept" / name)
    for name in cluster.folders:
        cluster.restart(name)


def refill(cluster: LocalCluster, name: str) -> None:
    def is_clear(status: Status) -> bool:
        return bool(status["nodes_healthy"] and status["survives_one_failure"])

    wait_for(cluster, "the all-clear", is_clear)
    cluster.kill(name)
    wait_for(cluster, f"{name} is missed", lambda status: not is_clear(status))
    shutil.rmtree(cluster.folders[name])
    cluster.restart(name)
    wait_for(cluster, f"{name} is refilled", is_clear)


def fly(options: argparse.Namespace, folder: Path, cluster: LocalCluster) -> None:
    log = folder / "clients.log"
    to_cluster = ("--cluster", cluster.file)
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(cluster.stop)
        cluster.up(folder / "run", options.base_port)
        feeds = [
            start(options.wam, "feed", *to_cluster, log=log, out=folder / "feed.jsonl"),
            start(options.next, "feed", *to_cluster, "--from-seq=1", log=log,
                  out=folder / "next-feed.jsonl"),
        ]
        play = ("play", folder / "run", "--acked", folder / "acked.csv")
        player = start(options.wam, *play, *to_cluster, log=log)
        for process in (*feeds, player):
            cleanup.callback(stop, process)
        time.sleep(FIRST_KILL_S + 7)  # So that the checkpoint on disk is some seconds old.
        upgrade(options, folder, cluster)
        if player.wait() != 0:
            harness.fail(f"wam play exited with {player.returncode}:\n{log.read_text()}")
        time.sleep(1.5)  # The last reports' deadline.
        if any(feed.poll() is not None for feed in feeds):
            harness.fail(f"a feed has ended:\n{log.read_text()[-2000:]}")
        if options.nodes > 1:
            refill(cluster, "n1")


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
    return int(moved + reused + backdated)


def tells_the_same(old: Report, new: Report) -> bool:
    """Of one report in two releases' feeds. docs/feed-protocol.md says what replaces a flag."""
    unknown = new.keys() - old.keys()
    expected = {key: value for key, value in new.items() if key not in unknown & LATER_FIELDS}
    widened: list[str] = []
    if "altitude_stale" in unknown:
        expected["pressure_alt_ft"] = None
    if "time_unchecked" in unknown:
        widened += ["error_major_m", "error_minor_m"]
        expected["error_bearing_deg"] = old["error_bearing_deg"]
    if unknown & {"height_unchecked", "time_unchecked"} and new.get("error_height_m") is not None:
        widened += ["error_height_m"]
    return old == expected | {key: max(old[key], new[key]) for key in widened}


def kept_in(folder: Path) -> list[Path]:
    """The copies from before the upgrade. The old program may not read what the new one writes."""
    return sorted((folder / "kept").iterdir())


def count_unequal(
    options: argparse.Namespace, folder: Path, nodes: list[Path], switch_ns: int
) -> int:
    old_feed, feed = read_feed(folder / "feed.jsonl"), read_feed(folder / "next-feed.jsonl")
    old = sum(json.loads(line)["published_ns"] < switch_ns for line in feed)
    everything = ("--from=2020-01-01T00:00Z", f"--to={time.time_ns()}")
    harness.run(options.next, "archive", *nodes, *everything, "--out", folder / "archive")
    archive, since = [folder / "archive"], f"--from={switch_ns}"
    until = f"--to={json.loads(feed[old - 1])['published_ns'] + 1}"
    unequal = 0
    for what, program, sources, choice, expected in (
        ("the old program, on the copies", options.wam, kept_in(folder), until, old_feed[:old]),
        ("the new program, after it", options.next, nodes, since, feed[old:]),
        ("the stored reports", options.next, nodes, "--published", feed),
        ("those of n1 alone", options.next, nodes[:1], "--published", feed),
        ("the archive, after it", options.next, archive, since, feed[old:]),
        ("the archive's stored reports", options.next, archive, "--published", feed),
    ):
        harness.run(program, "replay", *sources, choice, out=folder / "replay.jsonl")
        replayed = read_feed(folder / "replay.jsonl")
        equal = replayed == expected
        print(f"{what}: {len(replayed)} reports, {'equal to' if equal else 'UNLIKE'} the feed")
        unequal += not equal
    equal = len(old_feed) == len(feed) and all(
        map(tells_the_same, map(json.loads, old_feed), map(json.loads, feed))
    )
    print(f"the new program's feed from seq 1 is {'equal to' if equal else 'UNLIKE'} the old one's")
    return unequal + (not equal)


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
    nodes = list(cluster.folders.values())
    switch_ns = find_switch_ns(options.next, nodes)
    lines = (folder / "feed.jsonl").read_text().splitlines()
    reports = [json.loads(line) for line in lines]
    before = [report for report in reports if report["published_ns"] < switch_ns]
    after = reports[len(before):]
    if not before or not after:
        harness.fail(f"{len(before)} reports before the upgrade, and {len(after)} after it")
    faults = count_disorder(lines) + count_mixed_up(before, after)
    faults += count_unequal(options, folder, nodes, switch_ns)
    samples = before[len(before) // 2], after[len(after) // 2]
    faults += count_unexplained(options, kept_in(folder), nodes, *samples)
    lost = count_lost(options.next, folder, nodes)
    if options.nodes <= 3:
        lost += count_lost(options.next, folder, nodes[:1])
    print(f"{lost} acknowledged receptions lost, from all folders or from n1 alone")
    return 1 if faults + lost else 0


def main() -> int:
    parser = harness.cluster_parser(__doc__, seconds=40, scenario="peak")
    parser.add_argument("--next", type=Path, required=True, help="the program to upgrade to")
    parser.add_argument("--nodes", type=int, default=3, help="for wam up")
    parser.add_argument("--stagger", type=float, default=0, help="seconds between two nodes' stops")
    parser.add_argument("--crash", action="store_true", help="stop them with SIGKILL")
    parser.add_argument("--unprepared", action="store_true", help="run no wam prepare-upgrade")
    options = parser.parse_args()
    with harness.keepable_folder(options) as folder:
        return measure(options, folder)


if __name__ == "__main__":
    sys.exit(main())
