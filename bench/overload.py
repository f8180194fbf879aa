#!/usr/bin/env python3
"""Overloads a cluster on this machine for a while, by letting each node run only part of the time.

Prints each second's reports, oldest report and largest node, then the overload's figures and the
score. Exits 1 on a broken promise, a long silence, a node that grows too large, a slow recovery, or
a replay that differs from the feed.
"""

import argparse
import contextlib
import json
import math
import os
import signal
import sys
import threading
import time
from collections import defaultdict
from itertools import cycle, islice, pairwise
from pathlib import Path

import harness
from live_cluster import LEAD_NS, count_unreplayed
from local_cluster import LocalCluster, Meter, start, stop

TAPE_START_NS = 1_700_000_000 * 10**9
BEFORE_S = 15
AFTER_S = 10
SLICE_S = 0.02
LONGEST_MS = 1500  # Of a silence, and of a report's age.
LARGEST_NODE_BYTES = 1.5e9
RECOVERY_S = 5
WHOLE = 0.97  # Of the reports of the seconds before. Their number varies by a point or two.


def allow_cores(group: int, cores: set[int]) -> None:
    for thread in Path("/proc").glob("[0-9]*/task/*"):
        with contextlib.suppress(OSError):
            if os.getpgid(int(thread.name)) == group:
                os.sched_setaffinity(int(thread.name), cores)


def starve(group: int, cores: set[int], share: float, until: float) -> None:
    """Lets a node and its etcd member run on those cores, for that share of the time."""
    allow_cores(group, cores)
    try:
        while time.time() < until:
            time.sleep(SLICE_S * share)
            if share < 1:
                os.killpg(group, signal.SIGSTOP)
                time.sleep(SLICE_S * (1 - share))
                os.killpg(group, signal.SIGCONT)
    finally:
        allow_cores(group, os.sched_getaffinity(0))


def cores_in(meters: list[Meter]) -> float:
    return sum(use.cpu_s for meter in meters for use in meter.use.values()) / len(meters)


def make_tape(options: argparse.Namespace, tape: Path) -> None:
    """Flying a large network live takes more cores than the cluster does."""
    if not tape.exists():
        seconds = BEFORE_S + options.seconds + AFTER_S
        sim = (options.judge, "sim", options.scenario, "--seed", options.seed, "--seconds", seconds)
        harness.run(*sim, "--start-ns", TAPE_START_NS, "--out", tape, "--tape")


def fly(
    options: argparse.Namespace, folder: Path, tape: Path, cluster: LocalCluster
) -> tuple[int, list[Meter], float]:
    """Returns when the run began, what the cluster used in each second, and when all was saved."""
    log = folder / "clients.log"
    seconds = BEFORE_S + options.seconds + AFTER_S
    meters = []
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(cluster.stop)
        cluster.up(tape, options.base_port)
        to_cluster = ("--cluster", cluster.file)
        feed = start(options.wam, "feed", *to_cluster, log=log, out=folder / "feed.jsonl")
        cleanup.callback(stop, feed)
        start_ns = time.time_ns() + LEAD_NS
        play = (options.judge, "play", tape, "--tape", f"--shift-ns={start_ns - TAPE_START_NS}")
        more = ["--connections-per-station"] if options.connections_per_station else []
        stations = start(*play, *to_cluster, *more, log=log)
        cleanup.callback(stop, stations)
        for second in range(seconds):
            meters.append(Meter(cluster))
            time.sleep(max(0, start_ns / 1e9 + second + 1 - time.time()))
            meters[-1].sample()
            if second + 1 == BEFORE_S:
                allowed = cores_in(meters[-5:]) / len(cluster.groups) / options.times
                count = math.ceil(allowed)
                cores = cycle(sorted(os.sched_getaffinity(0), reverse=True))
                for group in cluster.groups.values():
                    own = set(islice(cores, count))
                    how = (group, own, allowed / count, time.time() + options.seconds)
                    threading.Thread(target=starve, args=how).start()
        harness.progress("waiting until every reception is acknowledged")
        if stations.wait() != 0:
            harness.fail(f"wam play exited with {stations.returncode}:\n{log.read_text()}")
        saved_s = time.time() - start_ns / 1e9
        time.sleep(1.5)  # The last reports' deadline.
    return start_ns, meters, saved_s


def print_seconds(feed: Path, start_ns: int, meters: list[Meter]) -> bool:
    """Returns whether there was a long silence, a node too large or a slow recovery."""
    ages_ms = defaultdict(list)
    received_ms = {start_ns // 10**6 + 1000 * second for second in (BEFORE_S - 1, len(meters))}
    with feed.open() as lines:
        for report in map(json.loads, lines):
            second = (report["received_ns"] - start_ns) // 10**9
            ages_ms[second].append((report["received_ns"] - report["time_ns"]) // 10**6)
            if second >= BEFORE_S - 1:
                received_ms.add(report["received_ns"] // 10**6)
    print("second  cores  largest node, MB  reports  oldest, ms")
    for second, meter in enumerate(meters):
        cores = cores_in([meter])
        largest = max(use.peak_bytes for use in meter.use.values()) / 1e6
        ages = ages_ms[second]
        print(f"{second:6} {cores:6.2f} {largest:17.0f} {len(ages):8} {max(ages, default=0):11}")
    before, during = range(BEFORE_S - 5, BEFORE_S), range(BEFORE_S, len(meters) - AFTER_S)
    cores_before, cores_during = (cores_in([meters[s] for s in span]) for span in (before, during))
    usual, kept = (sum(len(ages_ms[s]) for s in span) / len(span) for span in (before, during))
    silence_ms = max(later - earlier for earlier, later in pairwise(sorted(received_ms)))
    late = sum(age > LONGEST_MS for ages in ages_ms.values() for age in ages)
    print(
        f"{cores_during / cores_before:.0%} of the processor time gave {kept / usual:.0%} of the "
        f"reports; longest silence {silence_ms} ms, {late} late"
    )
    largest = max(use.peak_bytes for meter in meters for use in meter.use.values())
    recovered = range(during.stop + RECOVERY_S, len(meters))
    after = sum(len(ages_ms[second]) for second in recovered) / len(recovered)
    print(
        f"from {RECOVERY_S} s after it, {after / usual:.0%} of the reports; "
        f"the largest node was {largest / 1e6:.0f} MB"
    )
    return silence_ms > LONGEST_MS or largest > LARGEST_NODE_BYTES or after < WHOLE * usual


def main() -> int:
    parser = harness.cluster_parser(__doc__, seconds=20, scenario="dense-radio")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--times", type=float, default=3, help="the load over the capacity")
    parser.add_argument("--connections-per-station", action="store_true", help="for wam play")
    parser.add_argument("--tape", type=Path, help="a folder that keeps the traffic for like runs")
    parser.add_argument("--no-replay", action="store_true", help="do not compare it with the feed")
    options = parser.parse_args()
    with harness.keepable_folder(options) as folder:
        cluster = LocalCluster(options.wam, folder / "data", nodes=options.nodes)
        tape = options.tape or folder / "run"
        make_tape(options, tape)
        start_ns, meters, saved_s = fly(options, folder, tape, cluster)
        failed = print_seconds(folder / "feed.jsonl", start_ns, meters)
        print(f"every reception was saved {saved_s - len(meters):.0f} s after the last")
        shift = f"--shift-ns={start_ns - TAPE_START_NS}"
        figures = harness.score(options.judge, tape, folder / "feed.jsonl", shift)
        harness.print_score(figures)
        if not options.no_replay:
            unreplayed = count_unreplayed(options.wam, folder, list(cluster.folders.values()))
            print(f"{unreplayed} reports not replayed")
            failed |= unreplayed > 0
        return 1 if figures["broken"] or failed else 0


if __name__ == "__main__":
    sys.exit(main())
