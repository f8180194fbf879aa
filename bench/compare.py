#!/usr/bin/env python3
"""Compares two builds of the engine on the same inputs: cost, delivery, wrong answers and waits.

Inputs, and the old build's figures, are kept for the next call. A figure's tolerance comes from
how far it moves when the old build's input is slightly disturbed. Exits with 1 if a figure is
worse by more than that and its budget. docs/testing.md has the method.
"""

import argparse
import hashlib
import json
import os
import queue
import re
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from itertools import product
from pathlib import Path

import compare_figures as figures
import compare_inputs as inputs
import harness
from compare_figures import Result

DISTURBANCES = (101, 502, 803)


def digest_of(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()[:16]


class Run:
    """One build on one input. It starts at once, and leaves its files in `scratch`."""

    def __init__(self, bench: Path, folder: Path, scratch: Path, more: list[str]) -> None:
        self.folder, self.scratch = folder, scratch
        scratch.mkdir()
        with (scratch / "times.csv").open("w") as times, (scratch / "log").open("w") as log:
            command = [bench, "run", folder, scratch / "reports.jsonl", *more]
            self.process = subprocess.Popen(
                [str(word) for word in command], stdout=times, stderr=log
            )
        self.memory_kb = 0
        self.watcher = threading.Thread(target=self.watch_memory)
        self.watcher.start()

    def watch_memory(self) -> None:
        """getrusage would count this process's memory too, which the child had until its exec."""
        while self.process.poll() is None:
            status = Path(f"/proc/{self.process.pid}/status").read_text()
            if peak := re.search(r"VmHWM:\s+(\d+)", status):
                self.memory_kb = int(peak[1])
            time.sleep(0.05)

    def finish(self, judge: Path) -> Result:
        self.watcher.join()
        if self.process.returncode != 0:
            harness.fail(f"{self.process.args!r} failed:\n{(self.scratch / 'log').read_text()}")
        reports = self.scratch / "reports.jsonl"
        return {
            "digest": digest_of(reports),
            "memory_mb": self.memory_kb / 1e3,
            "cost": figures.cost_in(self.scratch / "times.csv", inputs.seconds_of(self.folder)),
            "counts": figures.counts_of(judge, self.folder, reports),
        }


class Comparison:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.old_name = digest_of(options.old)
        self.cores: queue.Queue[int] = queue.Queue()
        for core in sorted(os.sched_getaffinity(0)):
            self.cores.put(core)

    @contextmanager
    def one_core(self) -> Iterator[None]:
        """What this thread starts meanwhile shares a core, and so its speed."""
        core, allowed = self.cores.get(), os.sched_getaffinity(0)
        os.sched_setaffinity(0, {core})
        try:
            yield
        finally:
            os.sched_setaffinity(0, allowed)
            self.cores.put(core)

    def measure(self, folder: Path, benches: list[Path], *more: str) -> list[Result]:
        with harness.scratch_folder(self.options) as scratch:
            runs = [
                Run(bench, folder, Path(scratch) / str(index), list(more))
                for index, bench in enumerate(benches)
            ]
            return [run.finish(self.options.judge) for run in runs]

    def old(self, folder: Path, disturbance: int = 0) -> Result:
        kept = folder / f"{self.old_name}-{disturbance}.json"
        if not kept.exists():
            more = ("--disturb", str(disturbance)) if disturbance else ()
            inputs.keep(kept, json.dumps(self.measure(folder, [self.options.old], *more)[0]))
        result: Result = json.loads(kept.read_text())
        return result

    def pair(self, case: inputs.Case, folder: Path) -> figures.Pair:
        disturbed = [self.old(folder, each) for each in DISTURBANCES]
        if self.options.side_by_side and not case.draw:
            with self.one_core():
                old, new = self.measure(folder, [self.options.old, self.options.new])
        else:
            old = self.old(folder)
            is_old = self.options.new.samefile(self.options.old)
            new = old if is_old else self.measure(folder, [self.options.new])[0]
        return figures.Pair(case, old, new, disturbed)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("loads", nargs="*", help=f"{', '.join(inputs.LOADS)}, odd, real; default: all but headroom")
    add("--old", type=Path, required=True, help="the stage_bench to compare with")
    add("--new", type=Path, default=harness.BUILT_WAM.with_name("stage_bench"))
    add("--judge", type=Path, default=harness.BUILT_WAM, help="the wam that simulates and scores")
    add("--kept", type=Path, required=True, help="a folder for the inputs: 10 GB for all")
    add("--seed", type=int, default=1, help="of the inputs")
    add("--draws", type=int, default=200, help="of odd networks, and a third as many real ones")
    add("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="at once")
    add("--side-by-side", action="store_true", help="time both builds now, on a shared core")
    add("--all", action="store_true", help="also print the figures that have not moved")
    add("--scratch", type=Path, help="where runs are written, and then deleted")
    options = parser.parse_args()

    comparison, cases = Comparison(options), inputs.cases_of(options)
    with ThreadPoolExecutor(options.jobs) as pool:
        folders = list(pool.map(partial(inputs.prepare, options), cases))
        list(pool.map(lambda each: comparison.old(*each), product(folders, (0, *DISTURBANCES))))
        pairs = list(pool.map(comparison.pair, cases, folders))
    figures.print_costs(pairs)
    if not options.side_by_side:
        print("\nThe old build may have been timed earlier, when the machine's speed differed.")
    return int(figures.print_answers(pairs, options.all))


if __name__ == "__main__":
    sys.exit(main())
