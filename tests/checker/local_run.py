"""Makes a record on this machine, with a cluster under load and a drill, and checks it."""

import argparse
import contextlib
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Iterator

import layout
from drills import DRILLS, Drill
from injector import Injector
from network import Namespaces, Unavailable
from status_checks import VERDICT_NS
from testbed import Testbed, Trouble

MOST_MACHINES = 40
CALM_START_S = 25
CALM_END_S = 45  # For the last round to end under load.
BLIND_END_S = VERDICT_NS / layout.SECOND_NS + 2
BETWEEN_ARCHIVES_S = 45
SKIPPED = 77


def hosts_or_exit(count: int) -> contextlib.closing[Namespaces]:
    try:
        return contextlib.closing(Namespaces(count))
    except Unavailable as lacking:
        print(f"skipped: needs {lacking}", file=sys.stderr)
        sys.exit(SKIPPED)


def rounds(until: float) -> Iterator[None]:
    """At least one, however short the run."""
    yield
    while time.monotonic() < until:
        yield


def script(name: str, options: argparse.Namespace) -> list[str]:
    return [sys.executable, "-B", str(Path(__file__).with_name(f"{name}.py")), str(options.record)]


@contextlib.contextmanager
def running(name: str, options: argparse.Namespace, bed: Testbed,
            *arguments: str) -> Iterator[subprocess.Popen[bytes]]:
    """Runs one of the commands that make a record, with its log in the record."""
    command = [*bed.outside, *script(name, options), f"--wam={options.wam}",
               f"--cluster={bed.file}", *arguments]
    with open(options.record / f"{name}.log", "wb") as log, subprocess.Popen(
            command, stdout=log, stderr=log, start_new_session=True) as process:
        try:
            yield process
        finally:
            process.terminate()


@contextlib.contextmanager
def archiving(options: argparse.Namespace, bed: Testbed) -> Iterator[None]:
    """Keeps an archive up to date, so that what expires is compared too. A run may fail."""
    ended = threading.Event()

    def archive() -> None:
        with open(options.record / "archive.txt", "ab") as log:
            subprocess.run([*bed.outside, options.wam, "archive", f"--cluster={bed.file}",
                            f"--to={time.time_ns()}", f"--out={bed.data / layout.ARCHIVE}"],
                           stdout=log, stderr=log, check=False)

    def repeat() -> None:
        while not ended.wait(BETWEEN_ARCHIVES_S):
            archive()

    thread = threading.Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        ended.set()
        thread.join()
    archive()


def fly(options: argparse.Namespace, bed: Testbed, drill: Drill) -> None:
    seed = f"--seed={options.seed}"
    injector = Injector(bed, options.seed)
    drill.start(injector)
    until = time.monotonic() + options.seconds - CALM_END_S
    with (running("consume", options, bed, seed), running("watch", options, bed),
          running("load", options, bed, seed, f"--scenario={options.scenario}",
                  f"--seconds={options.seconds}") as load):
        injector.load_group = load.pid
        calm_until = time.monotonic() + CALM_START_S
        try:
            drill.as_traffic_begins(injector)
            time.sleep(max(0, calm_until - time.monotonic()))
            if load.poll() is not None:
                sys.exit(f"the load has ended: see {options.record / 'load.log'}")
            for done, _ in enumerate(rounds(until)):
                drill.round(injector)
                if done == 0 and time.monotonic() > until + CALM_END_S:
                    raise Trouble("the traffic ended before one round had")
            injector.settle()
        except Trouble as trouble:
            (options.record / layout.TROUBLE).write_text(str(trouble))
        except BaseException:
            if load.poll() is None:
                os.killpg(load.pid, signal.SIGKILL)
            raise
        load.wait()
        time.sleep(BLIND_END_S)


def main() -> int:
    parser = layout.parser(__doc__)
    layout.add_traffic_options(parser)
    parser.add_argument("--drill", choices=DRILLS, default="mixed")
    parser.add_argument("--zones", help="a letter for each node, in place of the drill's own")
    parser.add_argument("--archive", action="store_true", help="keep one, and check it too")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    options.record = options.record.resolve()
    options.record.mkdir(parents=True)
    drill = DRILLS[options.drill]
    with (hosts_or_exit(MOST_MACHINES) as hosts,
          Testbed(options, options.record, list(options.zones or drill.zones), hosts) as bed,
          archiving(options, bed) if options.archive else contextlib.nullcontext()):
        fly(options, bed, drill)
    audit = [*script("audit", options), f"--wam={options.wam}"]
    with open(options.record / "audit.log", "wb") as log:
        subprocess.run([*audit, *(machine.folder for machine in bed.members.values())],
                       stderr=log, check=False)
        if options.archive:
            subprocess.run([*audit, bed.data / layout.ARCHIVE, f"--name={layout.ARCHIVE}"],
                           stderr=log, check=False)
    status = subprocess.call(script("check", options))
    if status == 0:
        shutil.rmtree(bed.data)
    return status


if __name__ == "__main__":
    sys.exit(main())
