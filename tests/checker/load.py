#!/usr/bin/python3
"""Acts as every station, and records what was sent and what was acknowledged.

`wam sim` is piped into `wam play`, so no reception touches the disk but those of beacons.
"""

import argparse
import fcntl
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import IO

import numpy as np

import digest
import layout

LEAD_NS = 3 * layout.SECOND_NS  # For the simulator to draw its map and the stations to connect.
PIPE_BYTES = 1 << 20
ADDRESS_DIGITS = 6


def beacon_rows(chunk: bytes, addresses: list[bytes]) -> bytes:
    """The rows whose frame has a beacon's address after its first byte."""
    text = np.frombuffer(chunk, np.uint8)
    frames = np.flatnonzero(text == ord(","))[1::4] + 1
    digits = text[frames[:, None] + 2 + np.arange(ADDRESS_DIGITS)]
    chosen = frames[np.isin(digits.view(f"S{ADDRESS_DIGITS}").ravel(), addresses)].tolist()
    return b"".join(chunk[chunk.rfind(b"\n", 0, at) + 1:chunk.index(b"\n", at) + 1]
                    for at in chosen)


def pass_on(receptions: IO[bytes], player: IO[bytes], record: Path) -> None:
    """Copies a receptions.csv to `player`, and notes in the record what went through."""
    sent = digest.Digest()
    player.write(receptions.readline())
    addresses: list[bytes] = []
    with open(record / layout.BEACON_RECEPTIONS, "wb") as beacons:
        for chunk in digest.whole_lines(receptions):
            addresses = addresses or [address.encode() for address in layout.beacons(record)]
            player.write(chunk)
            digest.add_receptions(sent, chunk)
            beacons.write(beacon_rows(chunk, addresses))
    sent.save(record / layout.SENT)


def play(options: argparse.Namespace, scratch: Path) -> int:
    world = options.record / layout.WORLD
    world.mkdir(parents=True)
    (world / "receptions.csv").symlink_to("/dev/stdout")
    (scratch / "receptions.csv").symlink_to("/dev/stdin")
    acked_out, acked_in = os.pipe()
    fcntl.fcntl(acked_in, fcntl.F_SETPIPE_SZ, PIPE_BYTES)
    digester = subprocess.Popen(
        [sys.executable, digest.__file__, "receptions", options.record / layout.ACKED],
        stdin=acked_out)
    simulator = subprocess.Popen(
        [options.wam, "sim", options.scenario, f"--seed={options.seed}", "--threads=2",
         f"--seconds={options.seconds}", f"--start-ns={time.time_ns() + LEAD_NS}", "--out", world,
         "--overwrite"], stdout=subprocess.PIPE)
    player = subprocess.Popen(
        [options.wam, "play", scratch, "--cluster", options.cluster, "--shift-ns=0",
         f"--acked=/dev/fd/{acked_in}", *options.play_option],
        stdin=subprocess.PIPE, pass_fds=[acked_in])
    os.close(acked_in)
    os.close(acked_out)
    assert simulator.stdout and player.stdin
    with simulator, player:
        pass_on(simulator.stdout, player.stdin, options.record)
    (world / "receptions.csv").unlink()
    return digester.wait() or simulator.returncode or player.returncode


def main() -> int:
    parser = layout.parser(__doc__)
    parser.add_argument("--cluster", type=Path, required=True)
    layout.add_traffic_options(parser)
    parser.add_argument("--play-option", action="append", default=[], help="given to wam play")
    with tempfile.TemporaryDirectory() as scratch:
        return play(parser.parse_args(), Path(scratch))


if __name__ == "__main__":
    sys.exit(main())
