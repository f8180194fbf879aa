#!/usr/bin/python3
"""Digests `wam export` and `wam replay` of the nodes' folders, leaving each out in turn."""

import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import IO, Callable

import digest
import layout
from load import PIPE_BYTES

Reduce = Callable[[IO[bytes]], digest.Digest]
READINGS: list[tuple[list[str], Reduce, str]] = [
    (["replay"], digest.of_reports, layout.REPLAYS),
    (["replay", "--published"], digest.of_reports, layout.REPLAYS.replace("*", "published-*")),
    (["export", "--unsorted"], digest.of_receptions, layout.EXPORTS)]


def audit(command: list[str], reduce: Reduce, out: Path) -> None:
    with subprocess.Popen(command, stdout=subprocess.PIPE, pipesize=PIPE_BYTES) as source:
        assert source.stdout
        result = reduce(source.stdout)
    if source.returncode != 0:
        result.error = f"wam {command[1]} exited with {source.returncode}"
    result.save(out)
    print(f"{out.name}: {result.total()} lines {result.error}", file=sys.stderr)


def main() -> None:
    parser = layout.parser(__doc__)
    parser.add_argument("folders", type=Path, nargs="+")
    parser.add_argument("--name", help="read just these folders, once, and name the digests so")
    parser.add_argument("--jobs", type=int, default=3)
    options = parser.parse_args()
    options.record.mkdir(parents=True, exist_ok=True)
    choices = {options.name: options.folders} if options.name else {
        f"without-{absent.name}": [folder for folder in options.folders if folder != absent]
        for absent in options.folders}
    with ProcessPoolExecutor(options.jobs) as pool:
        jobs = [pool.submit(audit, [str(options.wam), *verb, *map(str, folders)], reduce,
                            layout.named(options.record, pattern, name))
                for verb, reduce, pattern in READINGS for name, folders in choices.items()]
    for job in jobs:
        job.result()


if __name__ == "__main__":
    main()
