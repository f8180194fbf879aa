#!/usr/bin/env python3
"""Runs a load on separate machines, at one centre or two, through the loss of some.

`prepare` makes a kit, which holds the programs too. Copy it and this folder to every machine. Make
a `tape` on the senders and the consumer; it serves every kit of that scenario, seed and length.
Start `run` on each machine with the same options. Then `score` and `check` on the consumer.
tests/checker/separate_run.py uses such a kit to check every promise through any faults.
"""

import argparse
import contextlib
import json
import os
import re
import resource
import shutil
import signal
import subprocess
import sys
import time
import urllib.request
from dataclasses import asdict, dataclass
from pathlib import Path

import harness
from local_cluster import LocalCluster, Meter, start, stop

LINGER_S = 8  # For the last acknowledgements.
TAPE_START_S = 1_700_000_000
METRICS_URL = "http://127.0.0.1:7403/metrics"


@dataclass
class Plan:
    seed: int
    seconds: int
    centres: list[list[str]]
    senders: list[str]
    consumer: str


class Kit:
    def __init__(self, folder: Path) -> None:
        self.folder = folder.resolve()
        self.plan = Plan(**json.loads((folder / "plan.json").read_text()))
        self.wam = self.folder / "bin" / "wam"
        self.sim = (self.wam, "sim", self.folder / "scenario.toml", "--seed", self.plan.seed)
        os.environ["PATH"] = f"{self.wam.parent}:{os.environ['PATH']}"
        os.environ["LD_LIBRARY_PATH"] = str(self.wam.parent)

    def bundle(self, name: str, data: Path) -> Path:
        """A private copy, since programs write beside their bundles."""
        shutil.copytree(self.folder / name, data / "bundle")
        harness.run("chmod", "-R", "go=", data / "bundle")
        return data / "bundle"


def copy_libraries(programs: list[Path], folder: Path) -> None:
    """All but the C library's own."""
    linked = subprocess.run(["ldd", *programs], capture_output=True, text=True, check=True).stdout
    for library in set(re.findall(r"=> (/\S+)", linked)):
        name = Path(library).name
        if not name.startswith(("libc.so", "libm.so")) and not (folder / name).exists():
            shutil.copy(library, folder)


def copy_programs(wam: Path, folder: Path) -> None:
    folder.mkdir(parents=True)
    harness.run("strip", "--strip-debug", "-o", folder / "wam", wam)
    shutil.copy(shutil.which("etcd") or harness.fail("etcd is not installed"), folder)
    copy_libraries([wam], folder)


def prepare(options: argparse.Namespace) -> None:
    centres = [hosts.split(",") for hosts in options.centre]
    senders = options.senders.split(",")
    plan = Plan(options.seed, options.seconds, centres, senders, options.consumer)
    copy_programs(options.wam, options.kit / "bin")
    shutil.copy(options.scenario, options.kit / "scenario.toml")
    (options.kit / "plan.json").write_text(json.dumps(asdict(plan)))
    kit = Kit(options.kit)
    harness.run(*kit.sim, "--seconds", 0, "--out", kit.folder / "network")
    clusters = []
    for number, hosts in enumerate(centres, 1):
        folder = kit.folder / f"centre{number}"
        nodes = [f"--node=n{index}={host}" for index, host in enumerate(hosts, 1)]
        room = ("--disk-gb=1000", "--retention=1h", "--report-retention=1h")
        harness.run(kit.wam, "init", folder, "--network", kit.folder / "network", *room, *nodes)
        clusters.append(f"--cluster={folder / 'cluster.toml'}")
    for role in ("concentrator", "consumer"):
        harness.run(kit.wam, "issue", role, "bench", *clusters, "--out", kit.folder / role)
    harness.run(
        kit.wam, "issue", "archivist", "bench", clusters[-1], "--out", kit.folder / "archivist"
    )


def tape(options: argparse.Namespace) -> None:
    kit = Kit(options.kit)
    when = ("--seconds", kit.plan.seconds, "--start-ns", TAPE_START_S * 10**9)
    harness.run(*kit.sim, *when, "--out", options.tape, "--tape")


def shift_for(start_s: int) -> str:
    return f"--shift-ns={(start_s - TAPE_START_S) * 10**9}"


def stolen_s() -> float:
    """The processor time that this machine's host has kept from it, if it is virtual."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def receptions_put_off() -> int:
    with urllib.request.urlopen(METRICS_URL, timeout=LINGER_S) as answer:
        counter = re.search(r'"receptions_put_off"} (\d+)', answer.read().decode())
    return int(counter[1]) if counter else 0


def serve(kit: Kit, options: argparse.Namespace, centre: int, name: str) -> None:
    """Runs one node, and prints what it used before the loss and after it."""
    bundle = kit.bundle(f"centre{centre}/bundles/{name}", options.data)
    where = ("--cluster", bundle / "cluster.toml", "--name", name, "--data", options.data / "node")
    node = start(kit.wam, "node", *where, log=options.out / "node.log")
    cluster = LocalCluster(kit.wam, options.data, nodes=0)
    cluster.groups[name] = node.pid
    time.sleep(max(0, options.start - time.time()))
    for begin_s, end_s in ((0, options.lose_at), (options.lose_at, kit.plan.seconds)):
        meter, stolen_before_s = Meter(cluster), stolen_s()
        while time.time() < options.start + end_s:
            time.sleep(max(0, min(1, options.start + end_s - time.time())))
            meter.sample()
        cores = sum(use.cpu_s for use in meter.use.values()) / (end_s - begin_s)
        memory_mb = sum(use.peak_bytes for use in meter.use.values()) / 1e6
        stolen = (stolen_s() - stolen_before_s) / (end_s - begin_s)
        print(f"{begin_s} to {end_s} s: {cores:.2f} cores, {memory_mb:.0f} MB; {stolen:.2f} stolen")
        if options.host in options.lose.split(","):
            # Frozen first, since a machine that dies closes no connection.
            os.killpg(node.pid, signal.SIGSTOP)
            time.sleep(kit.plan.seconds - end_s + LINGER_S)
            os.killpg(node.pid, signal.SIGKILL)
            return
    time.sleep(LINGER_S)
    try:
        print(f"{receptions_put_off()} receptions put off", flush=True)
        time.sleep(options.stay)
    finally:
        stop(node)


def send(kit: Kit, options: argparse.Namespace) -> None:
    """A lost centre acknowledges nothing, so the player then has to be stopped."""
    bundle = kit.bundle("concentrator", options.data)
    share = f"--share={kit.plan.senders.index(options.host) + 1}/{len(kit.plan.senders)}"
    how = ("--tape", shift_for(options.start), share, "--connections-per-station")
    log, stolen_before_s = options.out / "play.log", stolen_s()
    player = start(kit.wam, "play", options.tape, *how, "--cluster", bundle, log=log)
    with contextlib.suppress(subprocess.TimeoutExpired):
        player.wait(options.start + kit.plan.seconds + LINGER_S - time.time())
    stop(player)
    used = resource.getrusage(resource.RUSAGE_CHILDREN)
    counts = [line for line in log.read_text().splitlines() if "handed over" in line]
    centres = len(kit.plan.centres)
    print(*counts[-centres:], sep="\n")
    cores = (used.ru_utime + used.ru_stime) / kit.plan.seconds
    print(f"{cores:.2f} cores; {(stolen_s() - stolen_before_s) / kit.plan.seconds:.2f} stolen")
    sys.exit(player.returncode)


def listen(kit: Kit, options: argparse.Namespace) -> None:
    bundle = kit.bundle("consumer", options.data)
    (options.data / "start").write_text(str(options.start))
    log, out = options.out / "feed.log", options.data / "feed.jsonl"
    feed = start(kit.wam, "feed", "--cluster", bundle, log=log, out=out)
    time.sleep(options.start + kit.plan.seconds + 2 - time.time())
    stop(feed)
    print(f"{harness.count_rows(out) + 1} reports")


def run(options: argparse.Namespace) -> None:
    kit = Kit(options.kit)
    options.data.mkdir(parents=True)
    options.out.mkdir(parents=True, exist_ok=True)
    if options.host not in kit.plan.senders:
        os.environ["WAM_TRACE"] = str(options.out / "trace")
    for centre, hosts in enumerate(kit.plan.centres, 1):
        if options.host in hosts:
            serve(kit, options, centre, f"n{hosts.index(options.host) + 1}")
    if options.host in kit.plan.senders:
        send(kit, options)
    if options.host == kit.plan.consumer:
        listen(kit, options)


def score(options: argparse.Namespace) -> None:
    kit = Kit(options.kit)
    shift = shift_for(int((options.data / "start").read_text()))
    figures = harness.score(kit.wam, options.tape, options.data / "feed.jsonl", shift)
    shutil.move(options.tape / "score.json", options.data)
    harness.print_score(figures)
    sys.exit(1 if figures["broken"] else 0)


def check(options: argparse.Namespace) -> None:
    """Of the last centre. Replay fails if its reports differ from those that were published."""
    kit = Kit(options.kit)
    bundle = kit.bundle("archivist", options.data / "check")
    wam, cluster = kit.wam, f"--cluster={bundle / 'cluster.toml'}"
    export = subprocess.Popen([wam, "export", "--unsorted", cluster], stdout=subprocess.PIPE)
    rows = int(subprocess.check_output(["wc", "-l"], stdin=export.stdout)) - 1
    print(f"{rows} receptions exported", flush=True)
    harness.run(wam, "replay", "--format=none", cluster)
    print("replay equals what was published")
    sys.exit(export.wait())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    steps = {
        step: commands.add_parser(step.__name__) for step in (prepare, tape, run, score, check)
    }
    for step, options in steps.items():
        options.add_argument("kit", type=Path, help="a folder")
        options.set_defaults(step=step)
    add = steps[prepare].add_argument
    add("--wam", type=Path, default=harness.BUILT_WAM, help="the program to measure")
    add("--scenario", type=Path, required=True, help="a TOML file")
    add("--seed", type=int, required=True)
    add("--seconds", type=int, default=90)
    add("--centre", action="append", required=True, metavar="HOST,...", help="once or twice")
    add("--senders", required=True, metavar="HOST,...", help="they share out the stations")
    add("--consumer", required=True, metavar="HOST")
    add = steps[run].add_argument
    add("--host", required=True, help="this machine, as the kit names it")
    add("--start", type=int, required=True, help="in seconds since 1970, some 20 s ahead")
    add("--lose", default="", metavar="HOST,...", help="nodes that fall silent for good")
    add("--lose-at", type=int, default=35, metavar="SECONDS")
    add("--data", type=Path, required=True, help="a new folder")
    add("--out", type=Path, required=True, help="a folder for logs and traces")
    add(
        "--stay", type=int, default=0, metavar="SECONDS", help="of nodes after the run, for `check`"
    )
    for step in (tape, run, score):
        steps[step].add_argument("--tape", type=Path, required=True, help="a folder")
    for step in (score, check):
        steps[step].add_argument("--data", type=Path, required=True, help="the consumer's")
    arguments = parser.parse_args()
    arguments.step(arguments)


if __name__ == "__main__":
    main()
