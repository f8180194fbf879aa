"""Makes a record on separate machines while faults come from outside, and checks it.

It uses a kit of bench/separate_machines.py with one centre. README.md has the steps.
"""

import argparse
import contextlib
import os
import shutil
import subprocess
import sys
import tempfile
import time
from functools import partial
from pathlib import Path
from typing import IO, Callable, Iterator

import numpy as np

import audit as audits
import check
import digest
import fault_log
import harness
import layout
import load
import overload
import separate_machines
import watch
from feed import Feed
from local_cluster import start
from log_checks import no_breakdown
from separate_machines import TAPE_START_S, Kit
from stream_checks import compare_digests, one_seq, steady_digest
from truth import Truth

LAUNCHER = """#!/bin/sh
kit=$(dirname "$0")
LD_LIBRARY_PATH=$kit/bin PYTHONPATH=$kit/python exec python3 -B "$kit/python/separate_run.py" "$@"
"""
QUIET_END_S = 20  # So that the verdict has to follow the stations' silence.
PATIENCE_S = 240  # For the all-clear after that.
SERVICE = "service.txt"
TAPE = "receptions.tape"
ENVELOPE_HEADER_BYTES = 8
ENVELOPE_DIGEST_BYTES = 8


class Machine:
    """Only a node's own folder lies on the disk that faults hit."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.kit = Kit(Path(__file__).parents[1])
        self.plan = self.kit.plan
        self.host: str = options.host
        self.scratch: Path = options.scratch
        self.data: Path = options.data / "node"
        self.out: Path = options.out
        self.record = self.scratch / "record"
        self.world = self.scratch / layout.WORLD
        self.old_disk = self.scratch / "old-disk"
        for folder in (self.record, self.out):
            folder.mkdir(parents=True, exist_ok=True)

    def name(self) -> str:
        return f"n{self.plan.centres[0].index(self.host) + 1}"

    def cluster(self, bundle: str) -> Path:
        private = self.record / "keys" / bundle
        if not private.exists():
            self.kit.bundle(bundle, private)
        return private / "bundle" / "cluster.toml"

    def start_s(self) -> int:
        return int((self.record / "start").read_text())

    def simulate(self, start_s: int, *more: object) -> list[str]:
        when = ("--seconds", self.plan.seconds, "--start-ns", start_s * layout.SECOND_NS)
        return [str(word) for word in (*self.kit.sim, *when, *more)]


Step = Callable[[Machine, argparse.Namespace], None]


def pack(options: argparse.Namespace) -> None:
    """Adds the checker, NumPy and the command `check` to a kit."""
    python, here = options.kit / "python", Path(__file__).parent
    shutil.copytree(Path(np.__file__).parent, python / "numpy",
                    ignore=shutil.ignore_patterns("tests", "include", "*.a"))
    separate_machines.copy_libraries(list(python.rglob("*.so")), options.kit / "bin")
    for source in (*here.glob("*.py"), *Path(harness.__file__).parent.glob("*.py")):
        shutil.copy(source, python)
    (options.kit / "check").write_text(LAUNCHER)
    (options.kit / "check").chmod(0o755)


@contextlib.contextmanager
def flown(here: Machine, start_s: int, file: str, *more: str) -> Iterator[list[str]]:
    """A command that flies the run, and writes one of its files to standard output."""
    with tempfile.TemporaryDirectory() as world:
        Path(world, "truth.csv").symlink_to(os.devnull)
        Path(world, file).symlink_to("/dev/stdout")
        yield here.simulate(start_s, "--out", world, "--overwrite", *more)


def reels(tape: IO[bytes]) -> Iterator[bytes]:
    """Each is an envelope (docs/encoding.md), whose payload begins with its station's id."""
    while header := tape.read(ENVELOPE_HEADER_BYTES):
        yield header + tape.read(int.from_bytes(header[-4:], "little") + ENVELOPE_DIGEST_BYTES)


def make_tape(here: Machine) -> None:
    """Keeps only this sender's stations, since a whole tape of ten minutes can fill a disk."""
    part, parts = here.plan.senders.index(here.host), len(here.plan.senders)
    here.world.mkdir()
    with flown(here, TAPE_START_S, TAPE, "--tape") as command, subprocess.Popen(
            command, stdout=subprocess.PIPE, pipesize=load.PIPE_BYTES) as simulator, open(
            here.world / TAPE, "wb") as tape:
        assert simulator.stdout
        tape.writelines(reel for reel in reels(simulator.stdout)
                        if reel[ENVELOPE_HEADER_BYTES] % parts == part)
    if simulator.returncode:
        sys.exit("the simulator failed")


def warm(here: Machine, _: argparse.Namespace) -> None:
    """Makes a sender's tape, or the consumer's truth."""
    if here.host in here.plan.senders:
        make_tape(here)
    elif here.host == here.plan.consumer:
        harness.run(*here.simulate(TAPE_START_S, "--out", here.world, "--no-receptions"))


def node(here: Machine, options: argparse.Namespace) -> None:
    """Runs this machine's node, after it was stopped."""
    if options.disk != "same":
        shutil.rmtree(here.data)
    if options.disk == "old":
        shutil.copytree(here.old_disk, here.data)
    cluster = here.cluster(f"centre1/bundles/{here.name()}")
    start(here.kit.wam, "node", "--cluster", cluster, "--name", here.name(), "--data", here.data,
          log=layout.named(here.out, layout.LOGS, here.name())).wait()


def back_up(here: Machine, _: argparse.Namespace) -> None:
    """Keeps a copy of the running node's folder, for `node --disk old`."""
    shutil.rmtree(here.old_disk, ignore_errors=True)
    with contextlib.suppress(shutil.Error):  # Files come and go meanwhile.
        shutil.copytree(here.data, here.old_disk)


def starve(here: Machine, options: argparse.Namespace) -> None:
    """Keeps the running node from running for part of the time, as a busy host does."""
    overload.starve(int((here.data / "pid").read_text()), os.sched_getaffinity(0), options.share,
                    time.time() + options.seconds)


def send(here: Machine) -> None:
    part = here.plan.senders.index(here.host) + 1
    play = [here.kit.wam, "play", here.world, "--tape", "--connections-per-station",
            separate_machines.shift_for(here.start_s()), "--cluster", here.cluster("concentrator")]
    with load.acknowledged(play, layout.named(here.out, layout.ACKED, str(part))):
        pass


def listen(here: Machine) -> None:
    (here.record / layout.FAULTS).write_text(fault_log.HEADER)
    viewer = here.cluster("archivist")
    recorders = [start(sys.executable, "-B", Path(__file__).with_name(f"{script}.py"), here.record,
                       "--wam", here.kit.wam, "--cluster", cluster,
                       log=layout.named(here.out, layout.LOGS, script))
                 for script, cluster in (("consume", here.cluster("consumer")), ("watch", viewer))]
    time.sleep(here.start_s() + here.plan.seconds + QUIET_END_S - time.time())
    deadline = time.monotonic() + PATIENCE_S
    while time.monotonic() < deadline and not watch.ask(
            [str(here.kit.wam)], viewer, here.record).get("survives_one_failure"):
        time.sleep(1)
    for recorder in recorders:
        recorder.terminate()
    for recorder in recorders:
        recorder.wait()


def run(here: Machine, options: argparse.Namespace) -> None:
    """Is this machine's node, sender or consumers. The last two end after the traffic."""
    (here.record / "start").write_text(str(options.start))
    if here.host in here.plan.senders:
        send(here)
    elif here.host == here.plan.consumer:
        listen(here)
    else:
        node(here, options)


def mark(here: Machine, options: argparse.Namespace) -> None:
    """On the consumer: once a fault is in force, and with no kind just before it is undone."""
    begun = here.record / "fault"
    if options.kind:
        begun.write_text(" ".join([str(time.time_ns()), options.kind, *options.nodes]))
        return
    start_ns, kind, *nodes = begun.read_text().split()
    with open(here.record / layout.FAULTS, "a", encoding="utf-8") as file:
        file.write(fault_log.Fault(int(start_ns), time.time_ns(), kind, tuple(nodes)).row())


def digest_part(command: list[str], whole: Path, readers: list[str], host: str) -> None:
    """Each reads the whole stream, but a digest costs seven times as much as an export."""
    reduce = partial(digest.of_receptions, part=readers.index(host), parts=len(readers))
    audits.audit(command, reduce, layout.named(whole.parent, whole.name + layout.PARTS, host))


def digest_sent(here: Machine, readers: list[str]) -> None:
    """Flies the run again, so that neither the tape nor the player is taken at its word."""
    with flown(here, here.start_s(), "receptions.csv") as command:
        digest_part(command, here.out / layout.SENT, readers, here.host)


def judge_service(here: Machine) -> None:
    with contextlib.suppress(FileExistsError):
        (here.record / layout.WORLD).symlink_to(here.world)
    received = steady_digest(here.record)
    received.save(here.out / layout.STEADY_DIGEST)
    for path in (*here.record.glob(layout.CONSUMERS), here.record / layout.FAULTS):
        shutil.copy(path, here.out)
    shutil.make_archive(str(here.out / "status"), "gztar", here.record, layout.STATUS)
    truth = Truth(here.world, (here.start_s() - TAPE_START_S) * layout.SECOND_NS)
    feed = Feed(here.record / layout.STEADY_FEED)
    verdicts, table = check.check_service(here.record, feed, truth)
    with open(here.out / SERVICE, "w", encoding="utf-8") as file, contextlib.redirect_stdout(file):
        check.show([one_seq(here.record, received), *verdicts], table)


def audit(here: Machine, _: argparse.Namespace) -> None:
    """Reads history through the cluster, once its last node is stopped. That machine replays."""
    half = (len(here.plan.senders) + 1) // 2
    flyers, exporters = here.plan.senders[:half], [*here.plan.senders[half:], here.plan.consumer]
    if here.host in flyers:
        digest_sent(here, flyers)
    for verb, reduce, pattern in audits.READINGS:
        command = [str(here.kit.wam), *verb, f"--cluster={here.cluster('archivist')}"]
        out = layout.named(here.out, pattern, "cluster")
        if pattern == layout.EXPORTS and here.host in exporters:
            digest_part(command, out, exporters, here.host)
        elif pattern != layout.EXPORTS and here.host == here.plan.centres[0][-1]:
            audits.audit(command, reduce, out)
    if here.host == here.plan.consumer:
        judge_service(here)


def judge(options: argparse.Namespace) -> None:
    """Gives every verdict, from copies of all the machines' --out folders."""
    with tempfile.TemporaryDirectory() as name:
        record = Path(name)
        for folder in options.folders:
            shutil.copytree(folder, record, dirs_exist_ok=True)
        for whole in (record / layout.SENT, layout.named(record, layout.EXPORTS, "cluster")):
            digest.Digest.sum_of(record.glob(whole.name + layout.PARTS)).save(whole)
        service = (record / SERVICE).read_text().splitlines()
        verdicts = compare_digests(record, digest.Digest.load(record / layout.STEADY_DIGEST))
        status = check.show([*verdicts, no_breakdown(record)], service)
    sys.exit(status or any(line.startswith("BROKEN") for line in service))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)

    def on_a_machine(step: Step) -> argparse.ArgumentParser:
        command = commands.add_parser(step.__name__, help=step.__doc__)
        command.set_defaults(step=lambda options: step(Machine(options), options), disk="same")
        command.add_argument("--host", required=True, help="this machine, as the kit names it")
        command.add_argument("--data", type=Path, required=True, help="the disk that faults hit")
        command.add_argument("--scratch", type=Path, required=True, help="on another disk")
        command.add_argument("--out", type=Path, required=True, help="for logs and digests")
        return command

    for step in (warm, back_up, audit):
        on_a_machine(step)
    on_a_machine(run).add_argument("--start", type=int, required=True,
                                   help="in seconds since 1970, some 20 s ahead")
    on_a_machine(node).add_argument("--disk", choices=("same", "empty", "old"), default="same")
    starving = on_a_machine(starve)
    starving.add_argument("share", type=float, help="of the time, in which it may run")
    starving.add_argument("seconds", type=float)
    marking = on_a_machine(mark)
    marking.add_argument("kind", nargs="?", help="such as kill, pause, cut-off or empty-disk")
    marking.add_argument("nodes", nargs="*", help="such as n1")
    packing, judging = (commands.add_parser(each.__name__, help=each.__doc__)
                        for each in (pack, judge))
    packing.add_argument("kit", type=Path)
    packing.set_defaults(step=pack)
    judging.add_argument("folders", type=Path, nargs="+")
    judging.set_defaults(step=judge)
    options = parser.parse_args()
    options.step(options)


if __name__ == "__main__":
    main()
