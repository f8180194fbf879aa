#!/usr/bin/env python3
"""The whole real path: simulated Beast ports, one `wam station` for each, a three-node cluster with
a node killed, and ASTERIX over UDP, decoded by tshark and scored against truth.

Exits 1 on a broken promise, a malformed packet, a gap in CAT019, a replay that differs or a
delivered share under 97%.
"""

import argparse
import contextlib
import csv
import itertools
import json
import os
import sys
import time
from pathlib import Path

import asterix_capture
import harness
from local_cluster import LocalCluster, Process, start, stop

LEAD_S = 8  # For the agents to start.
KILL_AT_S = 15  # After the 10 s that scoring leaves out.
LEAST_DELIVERED_PCT = 97


def rows_of(path: Path) -> list[dict[str, str]]:
    with path.open() as file:
        return list(csv.DictReader(file))


def cpu_s_and_peak_mb(process: Process) -> tuple[float, float]:
    stat = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()
    status = Path(f"/proc/{process.pid}/status").read_text()
    peak_kib = int(status.partition("VmHWM:")[2].split()[0])
    return (int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK"), peak_kib * 1024 / 1e6


def start_agents(agent: list[str], folder: Path, cluster: LocalCluster) -> dict[str, Process]:
    """Each has a bundle of its own, with no keys but its station's."""
    agents = {}
    for port in rows_of(folder / "run" / "beast.csv"):
        bundle = folder / "bundles" / port["id"]
        who = ("--cluster", bundle / "cluster.toml", "--id", port["id"])
        what = ("--beast", port["port"], "--receiver", port["receiver"])
        agents[port["id"]] = start(*agent, *who, *what, log=bundle / "log")
    return agents


def print_use(agents: dict[str, Process], before: dict[str, float], seconds: float) -> None:
    use = {station: cpu_s_and_peak_mb(agent) for station, agent in agents.items()}
    percents = sorted(100 * (cpu_s - before[id]) / seconds for id, (cpu_s, _) in use.items())
    print(
        f"{len(agents)} agents: median {percents[len(percents) // 2]:.1f}% of a core, "
        f"most {percents[-1]:.1f}%; at most {max(mb for _, mb in use.values()):.0f} MB"
    )


def fly(options: argparse.Namespace, folder: Path) -> None:
    wam, run, log = options.wam, folder / "run", folder / "clients.log"
    cluster = LocalCluster(wam, folder / "data", 3)
    harness.simulate(options.judge, options.scenario, options.seed, 0, run)
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(cluster.stop)
        cluster.up(run, options.base_port)
        to_cluster = ("--cluster", cluster.file)
        for station in rows_of(run / "stations.csv"):
            bundle = folder / "bundles" / station["id"]
            harness.run(wam, "issue", "station", station["id"], *to_cluster, "--out", bundle)
        capture = cleanup.enter_context(asterix_capture.Capture(folder / "feed.pcap"))
        udp = ("--asterix-udp", capture.address, "--sac", 0, "--sic", 1)
        cleanup.callback(stop, start(wam, "feed", *to_cluster, *udp, log=log, out=folder / "feed"))

        start_s = time.time() + LEAD_S
        flight = (options.scenario, "--seed", options.seed, "--seconds", options.seconds)
        live = ("--beast-port", options.base_port + 100, "--start-ns", int(start_s * 1e9))
        sim = start(options.judge, "sim", *flight, *live, "--out", run, "--no-receptions", log=log)
        cleanup.callback(stop, sim)
        while not (run / "beast.csv").exists() or (run / "beast.csv").stat().st_size == 0:
            if sim.poll() is not None:
                harness.fail(f"wam sim failed:\n{log.read_text()}")
            time.sleep(0.05)
        agents = start_agents(options.agent or [str(wam), "station"], folder, cluster)
        for agent in agents.values():
            cleanup.callback(stop, agent)
        for agent in agents.values():
            cleanup.callback(agent.terminate)

        time.sleep(max(0, start_s - time.time()))
        before = {station: cpu_s_and_peak_mb(agent)[0] for station, agent in agents.items()}
        time.sleep(KILL_AT_S)
        cluster.kill(f"n{1 + options.seed % 3}")
        sim.wait()
        print_use(agents, before, time.time() - start_s)
        time.sleep(1.5)  # The last reports' deadline.


def longest_status_gap_s(pcap: Path) -> float:
    times = pcap.with_suffix(".times")
    fields = ("-Y", "asterix.category == 19", "-T", "fields", "-e", "frame.time_epoch")
    harness.run("tshark", "-r", pcap, *fields, out=times)
    return max(b - a for a, b in itertools.pairwise(map(float, times.read_text().split())))


def replays_exactly(wam: Path, folder: Path) -> bool:
    harness.run(wam, "replay", *sorted((folder / "data").glob("n[0-9]")), out=folder / "replay")
    replayed, fed = (
        [json.loads(line) | {"received_ns": 0} for line in path.read_text().splitlines()]
        for path in (folder / "replay", folder / "feed")
    )
    by_seq = {report["seq"]: report for report in replayed}
    unlike: int = sum(by_seq.get(report["seq"]) != report for report in fed)
    print(f"{unlike} of the feed's reports are unlike the replay's")
    return unlike == 0


def judge(options: argparse.Namespace, folder: Path) -> bool:
    run, pcap = folder / "run", folder / "feed.pcap"
    harness.run(options.wam, "network", "numbers", run, out=folder / "numbers.csv")
    ids = {int(row["number"]): int(row["station"]) for row in rows_of(folder / "numbers.csv")}
    with (folder / "asterix").open("w") as file:
        file.writelines(json.dumps(report) + "\n" for report in asterix_capture.reports(pcap, ids))
    malformed, gap_s = asterix_capture.count_malformed(pcap), longest_status_gap_s(pcap)
    print(f"{malformed} malformed packets; at most {gap_s:.2f} s between CAT019 messages")
    passed = malformed == 0 and gap_s < 2.1 and replays_exactly(options.wam, folder)
    for name in ("feed", "asterix"):  # Only the JSON feed shows seq and the age of calibration.
        figures = harness.score(options.judge, run, folder / name, "--shift-ns=0")
        print(f"== {name}: {harness.count_rows(folder / name) + 1} reports")
        harness.print_score(figures)
        passed &= not figures["broken"]
        passed &= figures["overall"]["delivered_pct"] >= LEAST_DELIVERED_PCT
    return passed


def main() -> int:
    parser = harness.parser(__doc__, seconds=60)
    parser.add_argument("--scenario", default="peak-corridor", help="a name or a file")
    parser.add_argument("--base-port", type=int, default=7600, help="receivers start 100 above it")
    parser.add_argument("--agent", type=str.split, help="a command in place of wam station")
    options = parser.parse_args()
    with harness.scratch_folder(options) as name:
        fly(options, Path(name))
        return 0 if judge(options, Path(name)) else 1


if __name__ == "__main__":
    sys.exit(main())
