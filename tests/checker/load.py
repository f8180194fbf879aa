#!/usr/bin/python3
"""Acts as every station, and records what was sent and what was acknowledged.

`wam sim` is piped into `wam play`, so the receptions never touch the disk.
"""

import argparse
import contextlib
import fcntl
import io
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import IO, Iterator

import numpy as np

import digest
import layout
import references

LEAD_NS = 3 * layout.SECOND_NS  # For the simulator to draw its map and the stations to connect.
PIPE_BYTES = 1 << 20


def reference_rows(chunk: bytes, record: Path) -> bytes:
    stations, frames, delivered_ns = np.loadtxt(io.BytesIO(chunk), "u4,S28,i8", delimiter=",",
                                                usecols=(0, 2, 4), ndmin=1, unpack=True)
    return references.pack(stations, frames, delivered_ns, record)


def pass_on(receptions: IO[bytes], player: IO[bytes], record: Path) -> None:
    """Copies a receptions.csv to `player`, and notes in the record what went through."""
    sent = digest.Digest()
    player.write(receptions.readline())
    with open(record / layout.REFERENCES, "wb") as file:
        for chunk in digest.whole_lines(receptions):
            player.write(chunk)
            digest.add_receptions(sent, chunk)
            file.write(reference_rows(chunk, record))
    sent.save(record / layout.SENT)


def simulate(options: argparse.Namespace, world: Path) -> subprocess.Popen[bytes]:
    """The receptions come on its standard output."""
    (world / "receptions.csv").symlink_to("/dev/stdout")
    start_ns = time.time_ns() + LEAD_NS
    return subprocess.Popen(
        [options.wam, "sim", options.scenario, f"--seed={options.seed}", f"--start-ns={start_ns}",
         f"--threads={options.threads}", f"--seconds={options.seconds}", "--out", world,
         "--overwrite"], stdout=subprocess.PIPE)


@contextlib.contextmanager
def acknowledged(play: list[object], out: Path,
                 source: int | None = None) -> Iterator[IO[bytes] | None]:
    """Runs a `wam play`, and digests what is acknowledged. Yields its input, if a new pipe."""
    acked_out, acked_in = os.pipe()
    fcntl.fcntl(acked_in, fcntl.F_SETPIPE_SZ, PIPE_BYTES)
    digester = subprocess.Popen([sys.executable, digest.__file__, "receptions", out],
                                stdin=acked_out)
    with digester, subprocess.Popen([*map(str, play), f"--acked=/dev/fd/{acked_in}"],
                                    stdin=source, pass_fds=[acked_in]) as player:
        os.close(acked_in)
        os.close(acked_out)
        yield player.stdin
    if player.returncode or digester.returncode:
        sys.exit("the player failed")


def record(options: argparse.Namespace) -> int:
    world = options.record / layout.WORLD
    world.mkdir()
    acked = layout.named(options.record, layout.ACKED, "all")
    with simulate(options, world) as simulator, tempfile.TemporaryDirectory() as scratch:
        Path(scratch, "receptions.csv").symlink_to("/dev/stdin")
        play = [options.wam, "play", scratch, "--cluster", options.cluster, "--shift-ns=0",
                *options.play_option]
        with acknowledged(play, acked, subprocess.PIPE) as player:
            assert simulator.stdout and player
            pass_on(simulator.stdout, player, options.record)
    (world / "receptions.csv").unlink()
    return simulator.returncode


def main() -> int:
    parser = layout.parser(__doc__)
    parser.add_argument("--cluster", type=Path, required=True)
    layout.add_traffic_options(parser)
    parser.add_argument("--threads", type=int, default=2, help="of the simulator")
    parser.add_argument("--play-option", action="append", default=[], help="given to wam play")
    options = parser.parse_args()
    options.record.mkdir(parents=True, exist_ok=True)
    return record(options)


if __name__ == "__main__":
    sys.exit(main())
