"""Checks that compare one stream with another. Missing evidence breaks the promise."""

import zlib
from pathlib import Path
from typing import Callable

import numpy as np

import digest
import layout
from delivery import DEADLINE_NS
from digest import Digest
from feed import Feed
from status_checks import Answer
from verdict import Verdict, examples

RAGGED_BUCKETS = 10


def compare(promise: str, expected: Digest, paths: list[Path], describe: Callable[[int], str],
            kept_from: int = 0) -> Verdict:
    """A stream may start late, at no later bucket than `kept_from`, but is whole from there."""
    problems = [] if paths and expected.total() else ["there is nothing to compare"]
    for path in paths:
        found = Digest.load(path)
        # Retention goes by the tick that saved a reception, so what came late outlasts its second.
        whole = [key for key in found.buckets if found.count(key) >= expected.count(key)]
        whole_from = min([kept_from, min(found.buckets, default=0) + RAGGED_BUCKETS, *whole])
        if path.stem.endswith(layout.ARCHIVE):
            whole_from = 0
        differences = [f"{describe(key)}: {found.count(key)} lines for {expected.count(key)}"
                       for key in found.differences(expected)
                       if key >= whole_from or found.count(key) >= expected.count(key)]
        if found.error or differences:
            problems.append(f"{path.stem} has {found.total()} lines and differs in "
                            f"{len(differences)} buckets{examples(differences)} {found.error}")
    return Verdict(promise, not problems, "; ".join(problems)
                   or f"the same {expected.total()} lines in each of {len(paths)}"
                   + (", less those expired" if kept_from > min(expected.buckets) else ""))


def name_second(bucket: int) -> str:
    return f"second {bucket}"


def name_reports(bucket: int) -> str:
    return f"from seq {bucket * digest.REPORTS_PER_BUCKET + 1}"


def one_seq(record: Path, received: Digest) -> Verdict:
    """No number names two reports, in one stream or in two."""
    problems = []
    for path in sorted([*record.glob(layout.CONSUMERS), *record.glob(layout.REPLAYS)]):
        found = Digest.load(path)
        problems += [f"{path.stem} {name_reports(key)}" for key in found.differences(received)
                     if found.count(key) == received.count(key)]
    checksums: dict[int, int] = {}
    for path in [record / layout.STEADY_FEED, *sorted(record.glob(layout.VISITS))]:
        with open(path, "rb") as file:
            for line in file:
                seq, checksum = digest.seq_of(line), zlib.crc32(digest.without_receipt(line))
                if checksums.setdefault(seq, checksum) != checksum:
                    problems.append(f"{path.stem} seq {seq}")
    return Verdict("one_seq", not problems, f"{len(problems)} reports or runs of them differ "
                   f"from others of the same number{examples(problems)}")


def expiry_ns(answers: list[Answer]) -> int:
    """What is older may have been deleted, by the shortest retention that status ever stated."""
    return max((answer["answered_ns"] - answer[name] * layout.SECOND_NS for answer in answers
                for name in ("receptions_retention_s", "reports_retention_s") if name in answer),
               default=0)


def compare_digests(record: Path, received: Digest, kept_ns: int = 0,
                    expired_seq: int = 0) -> list[Verdict]:
    acked = Digest.sum_of(record.glob(layout.ACKED))
    return [
        compare("all_acknowledged", acked, [record / layout.SENT], name_second),
        compare("saved_once", acked, sorted(record.glob(layout.EXPORTS)), name_second,
                -(-kept_ns // layout.SECOND_NS)),
        compare("replay", received, sorted(record.glob(layout.REPLAYS)), name_reports,
                -(-expired_seq // digest.REPORTS_PER_BUCKET)),
        compare("same_feed", received, sorted(record.glob(layout.CONSUMERS)), name_reports)]


def steady_digest(record: Path) -> Digest:
    with open(record / layout.STEADY_FEED, "rb") as file:
        return digest.of_reports(file)


def check_digests(record: Path, feed: Feed, answers: list[Answer]) -> list[Verdict]:
    kept_ns = expiry_ns(answers)
    expired_seq = int(feed.seq[feed.published_ns < kept_ns].max(initial=0))
    received = steady_digest(record)
    return [*compare_digests(record, received, kept_ns, expired_seq), one_seq(record, received)]


def check_visits(record: Path, steady: Feed, excused_ns: list[tuple[int, int]]) -> Verdict:
    """A consumer with no seq gets a fresh, unbroken stretch of the feed, and never a repeat."""
    problems = []
    seen = visits = 0
    for path in sorted(record.glob(layout.VISITS)):
        visit = Feed(path)
        if not len(visit.seq):
            continue
        visits += 1
        same = slice(int(visit.seq[0]) - 1, int(visit.seq[0]) - 1 + len(visit.seq))
        if not (np.array_equal(visit.time_ns, steady.time_ns[same])
                and np.array_equal(visit.ground, steady.ground[same])):
            problems.append(f"{path.stem} is not a stretch of the feed")
        if visit.seq[0] <= seen:
            problems.append(f"{path.stem} repeats seq {visit.seq[0]}")
        excused = any(start <= visit.received_ns[0] < end for start, end in excused_ns)
        if visit.age_ns[0] > DEADLINE_NS and not excused:
            problems.append(f"{path.stem} starts {visit.age_ns[0] / 1e9:.1f} s in the past")
        seen = int(visit.seq[-1])
    return Verdict("starts_at_present", visits > 0 and not problems,
                   f"{len(problems)} faults in {visits} visits{examples(problems)}")
