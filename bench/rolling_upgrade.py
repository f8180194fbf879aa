#!/usr/bin/env python3
"""Upgrades three nodes one at a time, under load, to a program with another engine.

Name an earlier release with --wam, or make a later one with tests/upgrade/build-next-engine. Feed
clients of both programs listen. Exits 1 on a gap, a repeat, a backdated report or another broken
promise, or unless each program replays its own part equal to the feed.
"""

import argparse
import contextlib
import json
import os
import re
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import harness
from live_cluster import FIRST_KILL_S, LEAD_NS, shift_to_start_at
from local_cluster import LocalCluster, start, stop

Status = dict[str, Any]  # As `wam status --json` prints it.

LONGEST_SILENCE_MS = 1500  # The deadline of a report.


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


def restart(cluster: LocalCluster, name: str) -> None:
    """Stops a node as systemd does, and starts it with the cluster's present program."""
    os.kill(cluster.groups[name], signal.SIGTERM)
    wait_for(cluster, f"{name} has stopped", lambda _: not (cluster.folders[name] / "pid").exists())
    cluster.restart(name)
    wait_for(cluster, "all vote", lambda now: all(node.get("voting") for node in now["nodes"]))


def upgrade(cluster: LocalCluster, program: Path) -> None:
    old = status_of(cluster)["engine_version"]
    cluster.wam = program
    restart(cluster, "n1")
    restart(cluster, "n2")
    wait_for(cluster, "the engine has switched", lambda now: bool(now["engine_version"] != old))
    time.sleep(1)  # As long as a person takes to read that.
    restart(cluster, "n3")
    wait_for(cluster, "the cluster is healthy", lambda now: bool(now["healthy"]))


def fly(options: argparse.Namespace, folder: Path, cluster: LocalCluster) -> int:
    """Returns the shift."""
    log = folder / "clients.log"
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(cluster.stop)
        cluster.up(folder / "run", options.base_port)
        to_cluster = ("--cluster", cluster.file)
        feed = start(options.wam, "feed", *to_cluster, log=log, out=folder / "feed.jsonl")
        cleanup.callback(stop, feed)
        feed = start(options.next, "feed", *to_cluster, log=log, out=folder / "next-feed.jsonl")
        cleanup.callback(stop, feed)
        shift_ns = shift_to_start_at(folder / "run", time.time_ns() + LEAD_NS)
        play = ("play", folder / "run", f"--shift-ns={shift_ns}")
        agents = options.next if options.new_agents else options.wam
        player = start(agents, *play, *to_cluster, log=log)
        cleanup.callback(stop, player)
        time.sleep(FIRST_KILL_S)
        upgrade(cluster, options.next)
        if player.poll() is not None:
            harness.fail("the traffic ended before the upgrade did; give more --seconds")
        if player.wait() != 0:
            harness.fail(f"wam play exited with {player.returncode}:\n{log.read_text()}")
        time.sleep(1.5)  # The last reports' deadline.
    return shift_ns


def read_feed(path: Path) -> list[str]:
    """As a replay prints it."""
    return [re.sub(r',"received_ns":\d+', "", line) for line in path.read_text().splitlines()]


def count_disorder(lines: list[str], longest_silence_ms: float = LONGEST_SILENCE_MS) -> int:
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
    return int(misnumbered + backdated + (silence_ms > longest_silence_ms))


def find_switch_ns(program: Path, nodes: list[Path]) -> int:
    """Asks for a replay of everything, which must be refused with a list of the two parts."""
    done = subprocess.run([program, "replay", *nodes], capture_output=True, text=True)
    parts = re.findall(r"from (\d+) \(.*\): .*engine version (\d+)", done.stderr)
    if done.stdout or len(parts) != 2 or parts[0][1] == parts[1][1]:
        harness.fail(f"{program} did not name the two parts:\n{done.stderr}")
    return int(parts[1][0])


def count_unequal_replays(options: argparse.Namespace, folder: Path, nodes: list[Path]) -> int:
    switch_ns = find_switch_ns(options.wam, nodes)
    feed = read_feed(folder / "feed.jsonl")
    before = sum(json.loads(line)["published_ns"] < switch_ns for line in feed)
    unequal = int(find_switch_ns(options.next, nodes) != switch_ns)
    for what, program, choice, expected in (
        ("the old program, before the switch", options.wam, f"--to={switch_ns}", feed[:before]),
        ("the new program, after it", options.next, f"--from={switch_ns}", feed[before:]),
        ("the stored reports", options.next, "--published", feed),
    ):
        harness.run(program, "replay", *nodes, choice, out=folder / "replay.jsonl")
        replayed = (folder / "replay.jsonl").read_text().splitlines()
        equal = bool(expected) and replayed == expected
        print(f"{what}: {len(replayed)} reports, {'equal to' if equal else 'UNLIKE'} the feed")
        unequal += not equal
    return unequal


def require_other_numbers(options: argparse.Namespace, folder: Path) -> None:
    harness.simulate(options.judge, "small", options.seed, 15, folder / "sample")
    harness.run(options.wam, "solve", folder / "sample", out=folder / "old.jsonl")
    harness.run(options.next, "solve", folder / "sample", out=folder / "new.jsonl")
    if (folder / "old.jsonl").read_bytes() == (folder / "new.jsonl").read_bytes():
        harness.fail("the two programs give the same reports, so this would show nothing")


def measure(options: argparse.Namespace, folder: Path) -> int:
    require_other_numbers(options, folder)
    run = folder / "run"
    harness.simulate(options.judge, options.scenario, options.seed, options.seconds, run)
    cluster = LocalCluster(options.wam, folder / "data", 3)
    shift_ns = fly(options, folder, cluster)
    figures = harness.score(options.judge, run, folder / "feed.jsonl", f"--shift-ns={shift_ns}")
    harness.print_score(figures)
    lines = (folder / "feed.jsonl").read_text().splitlines()
    faults = len(figures["broken"]) + count_disorder(lines)
    faults += count_unequal_replays(options, folder, list(cluster.folders.values()))
    if read_feed(folder / "feed.jsonl") != read_feed(folder / "next-feed.jsonl"):
        print("the two programs' feed clients printed UNLIKE lines")
        faults += 1
    return 1 if faults else 0


def main() -> int:
    parser = harness.cluster_parser(__doc__, seconds=70, scenario="peak")
    parser.add_argument("--next", type=Path, required=True, help="the program to upgrade to")
    parser.add_argument("--new-agents", action="store_true", help="play with that program")
    options = parser.parse_args()
    with harness.keepable_folder(options) as folder:
        return measure(options, folder)


if __name__ == "__main__":
    sys.exit(main())
