"""Checks of what only two centres promise: one picture, on record, and every reception at both."""

import copy
import json
import re
import zlib
from pathlib import Path
from typing import IO, Any, Iterator

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

import layout
from digest import Digest, of_reports, seq_of
from feed import Feed, parse
from feed_checks import beacon_heard, rising_time, sequence, track_numbers
from geometry import Flags, Integers, groups
from log_checks import no_breakdown
from matching import Matches
from references import LOST_LOCK
from stream_checks import compare, name_reports, name_second
from truth import Truth
from truth_checks import UNBROKEN_TRACK_NS, no_guesses, one_target, seldom_wrong
from verdict import Verdict, culprits, examples, none_of

Line = dict[str, Any]
BEAST_MESSAGE = re.compile(rb"\x1a([^\x1a])((?:[^\x1a]|\x1a\x1a)*)")
BEAST_HEAD_BYTES = 7  # The stamp and the level.
GNSS_LOCK_BITS = 0x16  # In a Radarcape's status.
WITNESSES = 15
SLOWEST_LINK_NS = 100 * layout.MILLISECOND_NS  # The simulator's, with its batching.
LASTING_SHARE = 0.99
ONE_TRACK_NS = 6 * layout.SECOND_NS  # No track ends and begins again in less.


def read_lines(path: Path) -> list[Line]:
    with open(path, "rb") as file:
        return [line for line in map(parse, file) if line]


def frame_in(body: bytes) -> bytes:
    return body.replace(b"\x1a\x1a", b"\x1a")[BEAST_HEAD_BYTES:]


def frames_of(stream: bytes) -> Iterator[bytes]:
    """After a status that says that the lock is lost, the agent adds a frame to the next."""
    lock_lost = False
    for kind, body in BEAST_MESSAGE.findall(stream):
        frame = frame_in(body)
        if kind == b"4":
            lock_lost = frame[2] & GNSS_LOCK_BITS != GNSS_LOCK_BITS
        elif kind in b"123" and any(body):  # A keep-alive is all zeros.
            yield from (frame, LOST_LOCK) if lock_lost else (frame,)
            lock_lost = False


def frames_sent(record: Path) -> Digest:
    """By station, since only an agent turns stamps into times."""
    sent = Digest()
    for path in record.glob(layout.BEAST_STREAMS):
        frames = [frame.hex().upper().encode() for frame in frames_of(path.read_bytes())]
        sent.add(int(path.stem.rpartition("-")[2]), len(frames), sum(map(zlib.crc32, frames)))
    return sent


def frames_exported(export: IO[bytes]) -> Digest:
    found = Digest()
    export.readline()
    for row in export:
        station, _, frame, _ = row.split(b",", 3)
        found.add(int(station), 1, zlib.crc32(frame))
    return found


def saved_by_both(record: Path) -> Verdict:
    return compare("saved_by_both", frames_sent(record),
                   [record / centre / layout.FRAMES for centre in layout.CENTRES],
                   lambda station: f"station {station}")


def same_export(record: Path) -> Verdict:
    first, second = (sorted((record / centre).glob(layout.EXPORTS)) for centre in layout.CENTRES)
    return compare("same_export", Digest.sum_of(first), second, name_second)


def check_centre(folder: Path) -> list[Verdict]:
    with open(folder / layout.STEADY_FEED, "rb") as file:
        replay = compare("replay", of_reports(file), sorted(folder.glob(layout.REPLAYS)),
                         name_reports)
    return [verdict.of(folder.name) for verdict in (
        replay, sequence(Feed(folder / layout.STEADY_FEED)), no_breakdown(folder))]


def in_replay(record: Path, shown: list[Line]) -> Verdict:
    replayed: dict[tuple[int, int], Line] = {}
    for centre, name in enumerate(layout.CENTRES, 1):
        with open(record / name / layout.REPLAYED, "rb") as file:
            replayed |= {(centre, report["seq"]): report for report in map(json.loads, file)}
    problems = []
    for line in shown:
        own = {key: value for key, value in line.items()
               if key != "received_ns" and not key.startswith("centre")}
        own |= {"target": line["centre_target"], "track": line["centre_track"]}
        if replayed.get((line["centre"], line["seq"])) != own:
            problems.append(f"centre {line['centre']} seq {line['seq']}")
    return Verdict("in_replay", bool(shown) and not problems, f"{len(problems)} of {len(shown)} "
                   f"lines are not in their centre's replay{examples(problems)}")


def on_record(record: Path, shown: list[Line]) -> Verdict:
    had, kept = ([line | {"received_ns": 0} for line in lines]
                 for lines in (shown, read_lines(record / layout.JOINED_FILE)))
    return Verdict("on_record", had == kept, f"the file has {len(kept)} lines for {len(had)} shown")


def gaps_on_record(record: Path) -> Verdict:
    """What a feed showed as it was killed is in its file, or in what was fetched for the gap."""
    gaps = record / f"{layout.STANDBY_FILE}.gaps"
    kept = {(line["centre"], line["seq"]) for path in [record / layout.STANDBY_FILE,
                                                       *gaps.glob("*.tail")]
            for line in read_lines(path)}
    for path in gaps.glob("*.centre-?"):
        kept |= {(int(path.name[-1]), seq_of(line)) for line in path.read_bytes().splitlines()}
    problems = [f"centre {line['centre']} seq {line['seq']}"
                for line in read_lines(record / layout.STANDBY_FEED)
                if (line["centre"], line["seq"]) not in kept]
    problems += [path.name for path in gaps.glob("*.centre-?.*")]
    return Verdict("gaps_on_record", not problems,
                   f"{len(problems)} lines are missing, or gaps unfinished{examples(problems)}")


def redated(truth: Truth, feed: Feed, centre: Integers) -> Feed:
    """The feed with each centre's lateness of the moment taken off its times.

    Where receivers have counters, times are late by the quickest way from a receiver to its agent.
    That is more than the time between two replies, and the centres need not agree on it.
    """
    matches = Matches(truth, feed)
    certain = matches.known & matches.classes["Mode S"]
    result = copy.copy(feed)
    result.time_ns = feed.time_ns.copy()
    for reports in groups(centre).values():
        witnesses = reports[certain[reports]]
        if len(witnesses):
            errors_ns = np.pad(matches.time_error_ns[witnesses], WITNESSES // 2, "reflect")
            late_ns = np.median(sliding_window_view(errors_ns, WITNESSES), axis=1)
            result.time_ns[reports] -= np.interp(reports, witnesses, late_ns).astype(np.int64)
    return result


def successions(feed: Feed, reports_of: dict[int, Integers], within_ns: int) -> Integers:
    """For each report, the one that came before it in its group, or itself if none was recent."""
    own = np.arange(len(feed.seq))
    before = own.copy()
    for reports in reports_of.values():
        before[reports[1:]] = reports[:-1]
    return np.where(feed.time_ns - feed.time_ns[before] <= within_ns, before, own)


def no_reply_twice(feed: Feed, matches: Matches, centre: Integers) -> Verdict:
    before = successions(feed, matches.reports_of, UNBROKEN_TRACK_NS)
    wrong = (centre != centre[before]) & (matches.reply <= matches.reply[before])
    return none_of("no_reply_twice", feed, wrong, "repeat or precede the other centre's reply")


def lasting_numbers(feed: Feed, shown: list[Line], centre: Integers) -> Verdict:
    before = successions(feed, groups(feed.target), ONE_TRACK_NS)
    own = np.array([line["centre_track"] for line in shown], np.int64)
    wrong = (feed.track != feed.track[before]) & ((centre != centre[before]) | (own == own[before]))
    return none_of("lasting_numbers", feed, wrong, "give their target another number")


def lasting_ids(feed: Feed, matches: Matches, centre: Integers) -> Verdict:
    before = successions(feed, matches.reports_of, UNBROKEN_TRACK_NS)
    mode_ac = matches.classes["Mode A/C"]
    changes: Flags = mode_ac & mode_ac[before] & matches.scored & (centre != centre[before])
    renamed = changes & (feed.target != feed.target[before])
    return Verdict("lasting_ids", int(renamed.sum()) <= (1 - LASTING_SHARE) * int(changes.sum()),
                   culprits(feed, renamed, f"rename a track, in {changes.sum()} changes of centre"))


class Picture:
    """What one joined feed showed."""

    def __init__(self, record: Path, name: str, truth: Truth) -> None:
        shown, stated = read_lines(record / name), Feed(record / name)
        centre = np.array([line["centre"] for line in shown], np.int64)
        self.feed = redated(truth, stated, centre)
        self.matches = Matches(truth, self.feed)
        misdated = np.abs(stated.time_ns - self.feed.time_ns) > SLOWEST_LINK_NS
        self.verdicts = [
            rising_time(stated), track_numbers(stated), lasting_numbers(stated, shown, centre),
            none_of("tied_to_utc", stated, misdated, "are dated over 100 ms off"),
            no_reply_twice(self.feed, self.matches, centre),
            lasting_ids(self.feed, self.matches, centre), in_replay(record, shown),
            beacon_heard(self.feed, record), no_guesses(self.feed, self.matches),
            seldom_wrong(self.feed, self.matches), one_target(self.feed, self.matches)]


def check_stores(record: Path) -> list[Verdict]:
    trouble = record / layout.TROUBLE
    return [saved_by_both(record), same_export(record),
            *(verdict for name in layout.CENTRES for verdict in check_centre(record / name)),
            on_record(record, read_lines(record / layout.STEADY_FEED)), gaps_on_record(record),
            Verdict("recovers", not trouble.exists(),
                    trouble.read_text() if trouble.exists() else "both ended with the all-clear")]
