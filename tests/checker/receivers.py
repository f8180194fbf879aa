#!/usr/bin/python3
"""Acts as every station's receiver, and records each Beast stream as it passes to the agent.

`wam sim` serves its ports on loopback only. Each is offered again at `--address`.
"""

import argparse
import asyncio
import bisect
import subprocess
import sys
import time
from pathlib import Path

import layout
import references
from joined_checks import BEAST_MESSAGE, frame_in

FIRST_PORT = 20000
LEAD_NS = 12 * layout.SECOND_NS  # For the agents to start.
CHUNK_BYTES = 1 << 16


def note_references(record: Path, station: int, stream: bytes,
                    passed: list[tuple[int, int]]) -> None:
    """`passed` has the length of the stream after each chunk, and the time."""
    messages = list(BEAST_MESSAGE.finditer(stream))
    frames = [frame_in(each[2]).hex().upper() if each[1] in b"23" else "" for each in messages]
    times_ns = [passed[bisect.bisect_left(passed, (each.end(), 0))][1] for each in messages]
    with open(record / layout.REFERENCES, "ab") as file:
        file.write(references.pack(station, frames, times_ns, record))


async def tap(options: argparse.Namespace, station: str, port: int, ended: asyncio.Barrier) -> None:
    callers = asyncio.Queue[asyncio.StreamWriter]()
    await asyncio.start_server(lambda _, caller: callers.put(caller), options.address, port)
    agent = await callers.get()
    receiver, line = await asyncio.open_connection("127.0.0.1", port)
    stream = bytearray()  # A write to a busy disk would delay the stations.
    passed = []
    while chunk := await receiver.read(CHUNK_BYTES):
        passed.append((len(stream) + len(chunk), time.time_ns()))
        agent.write(chunk)
        stream += chunk
    line.close()
    agent.close()
    await agent.wait_closed()
    await ended.wait()
    layout.named(options.record, layout.BEAST_STREAMS, station).write_bytes(stream)
    note_references(options.record, int(station), bytes(stream), passed)


async def tap_all(options: argparse.Namespace) -> None:
    ports = layout.await_beast_ports(options.record)
    ended = asyncio.Barrier(len(ports))
    await asyncio.gather(*(tap(options, row["id"], int(row["port"]), ended) for row in ports))


def main() -> int:
    parser = layout.parser(__doc__)
    layout.add_traffic_options(parser)
    parser.add_argument("--address", required=True)
    options = parser.parse_args()
    with subprocess.Popen(
            [options.wam, "sim", options.scenario, f"--seed={options.seed}", "--threads=2",
             f"--seconds={options.seconds}", f"--start-ns={time.time_ns() + LEAD_NS}",
             f"--beast-port={FIRST_PORT}", "--no-receptions", "--out",
             options.record / layout.WORLD]) as simulator:
        asyncio.run(tap_all(options))
    return simulator.returncode


if __name__ == "__main__":
    sys.exit(main())
