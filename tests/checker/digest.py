#!/usr/bin/python3
"""Reduces a stream of receptions or reports to a few kilobytes that can be compared elsewhere.

A digest maps a bucket to its number of lines and the sum of their CRC-32s. Receptions are bucketed
by the second of `delivered_ns`, in any order. Reports are bucketed by `seq`. Each one's CRC is
seeded by its step from the `seq` before, so their order counts.
"""

import argparse
import itertools
import json
import multiprocessing
import re
import sys
import zlib
from dataclasses import dataclass, field
from pathlib import Path
from typing import IO, Iterable, Iterator

import numpy as np

VERSION = 2
CHUNK_BYTES = 1 << 19
WORKERS = 3  # Each digests about three million receptions a second.
REPORTS_PER_BUCKET = 1000
TIME_DIGITS = 19  # From the year 2001 to 2286.
SECOND_DIGITS = 10
SEQ = re.compile(rb'{"seq":(\d+),')


@dataclass
class Digest:
    buckets: dict[int, tuple[int, int]] = field(default_factory=dict)
    error: str = ""  # Why the stream's source failed, if it did.

    def add(self, bucket: int, count: int, checksum: int) -> None:
        old_count, old_checksum = self.buckets.get(bucket, (0, 0))
        self.buckets[bucket] = (old_count + count, old_checksum + checksum)

    def merge(self, other: "Digest") -> None:
        self.error = self.error or other.error
        for bucket, (count, checksum) in other.buckets.items():
            self.add(bucket, count, checksum)

    def count(self, bucket: int) -> int:
        return self.buckets.get(bucket, (0, 0))[0]

    def total(self) -> int:
        return sum(count for count, _ in self.buckets.values())

    def differences(self, other: "Digest") -> list[int]:
        either = self.buckets.keys() | other.buckets.keys()
        return sorted(key for key in either if self.buckets.get(key) != other.buckets.get(key))

    def save(self, path: Path) -> None:
        rows = [[key, *value] for key, value in sorted(self.buckets.items())]
        path.write_text(json.dumps({"version": VERSION, "error": self.error, "buckets": rows}))

    @staticmethod
    def sum_of(paths: Iterable[Path]) -> "Digest":
        total = Digest()
        for path in paths:
            total.merge(Digest.load(path))
        return total

    @staticmethod
    def load(path: Path) -> "Digest":
        saved = json.loads(path.read_text())
        if saved["version"] != VERSION:
            raise ValueError(f"{path} is a digest of version {saved['version']}")
        return Digest({key: (count, crc) for key, count, crc in saved["buckets"]}, saved["error"])


def whole_lines(stream: IO[bytes]) -> Iterator[bytes]:
    """Yields chunks that end with a newline."""
    while chunk := stream.read(CHUNK_BYTES) + stream.readline():
        yield chunk if chunk.endswith(b"\n") else chunk + b"\n"


def add_receptions(digest: Digest, chunk: bytes) -> None:
    """Adds whole rows of a receptions.csv that has lost its header."""
    text = np.frombuffer(chunk, np.uint8)
    ends = np.flatnonzero(text == ord("\n"))
    seconds = np.zeros(len(ends), np.int64)
    for place in range(SECOND_DIGITS):
        seconds = seconds * 10 + (text.take(ends - TIME_DIGITS + place, mode="clip") - ord("0"))
    checksums = np.fromiter(map(zlib.crc32, chunk.split(b"\n")), np.int64, len(ends))
    for second in np.unique(seconds):
        chosen = checksums[seconds == second]
        digest.add(int(second), len(chosen), int(chosen.sum()))


def of_chunk(chunk: bytes) -> Digest:
    digest = Digest()
    add_receptions(digest, chunk)
    return digest


def of_receptions(stream: IO[bytes], part: int = 0, parts: int = 1) -> Digest:
    """The parts of one stream, which several machines may digest, add up to the whole."""
    digest = Digest()
    stream.readline()
    chunks = itertools.islice(whole_lines(stream), part, None, parts)
    with multiprocessing.Pool(WORKERS) as pool:
        for piece in pool.imap_unordered(of_chunk, chunks):
            digest.merge(piece)
    return digest


def without_receipt(line: bytes) -> bytes:
    """A feed's line as replay prints it, with no newline."""
    published, found, _ = line.rpartition(b',"received_ns":')
    return published + b"}" if found else line.rstrip(b"\n")


def seq_of(line: bytes) -> int:
    """0 if the line has none."""
    found = SEQ.match(line)
    return int(found[1]) if found else 0


def of_reports(lines: Iterable[bytes]) -> Digest:
    digest = Digest()
    last: int | None = None
    for line in lines:
        seq = seq_of(line)
        step = 1 if last is None else seq - last
        digest.add((seq - 1) // REPORTS_PER_BUCKET, 1, zlib.crc32(without_receipt(line), step))
        last = seq
    return digest


def main() -> None:
    parser = argparse.ArgumentParser(description="Digest standard input.")
    parser.add_argument("kind", choices=["receptions", "reports"])
    parser.add_argument("out", type=Path)
    options = parser.parse_args()
    stream = sys.stdin.buffer
    found = of_receptions(stream) if options.kind == "receptions" else of_reports(stream)
    found.save(options.out)


if __name__ == "__main__":
    main()
