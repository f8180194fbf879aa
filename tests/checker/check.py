#!/usr/bin/python3
"""Checks every promise against a record. Exits with 1 if one is broken, and 2 if unreadable."""

import argparse
import dataclasses
import sys
from pathlib import Path

import fault_log
import layout
from delivery import Delivery
from fault_checks import excused_spans, fault_table, no_gap, no_silence, on_time, overload_spans
from feed import Feed
from feed_checks import (beacon_heard, check_feed, four_stations, fresh_calibration, no_beacons,
                         well_formed)
from field_checks import check_fields
from joined_checks import Picture, check_stores
from log_checks import no_breakdown
from matching import Matches
from status_checks import check_status, read_answers
from stream_checks import check_digests, check_visits
from truth import Truth
from truth_checks import accuracy, cadence, check_against_truth, real_reply
from verdict import Verdict


def faults_of_both(record: Path) -> list[fault_log.Fault]:
    """None excuses silence, but the death of a centre while the other's picture is shifted."""
    logs = [fault_log.read(record / name / layout.FAULTS) for name in layout.CENTRES]
    faults = []
    for number, own, others in zip((1, 2), logs, reversed(logs)):
        for fault in own:
            excused = fault.kind == "kill" and len(fault.nodes) > 1 and any(
                fault_log.ALL_SITES in edit.nodes and edit.start_ns < fault.start_ns < edit.end_ns
                for edit in others)
            faults.append(dataclasses.replace(fault, kind=f"{number}: {fault.kind}",
                                              cleared=not excused))
    return sorted(faults, key=lambda fault: fault.start_ns)


def check_centres(record: Path) -> tuple[list[Verdict], list[str]]:
    faults = faults_of_both(record)
    excused = excused_spans(faults)
    truth = Truth(record / layout.WORLD)
    steady, standby = (Picture(record, name, truth)
                       for name in (layout.STEADY_FEED, layout.STANDBY_FEED))
    feed, matches = steady.feed, steady.matches
    delivery = Delivery(truth, feed, matches)
    verdicts = [*check_stores(record), *steady.verdicts,
                *(verdict.of("standby") for verdict in standby.verdicts), well_formed(feed),
                four_stations(feed, record), fresh_calibration(feed), no_beacons(feed, record),
                accuracy(matches), real_reply(feed, matches), cadence(delivery),
                *check_fields(truth, feed, matches), on_time(feed, excused=[]),
                no_silence(delivery, excused), no_gap(feed, truth, faults)]
    return verdicts, fault_table(feed, delivery, faults)


def check_service(record: Path, feed: Feed, truth: Truth) -> tuple[list[Verdict], list[str]]:
    """All that the consumers' machine can judge by itself."""
    faults = fault_log.read(record / layout.FAULTS)
    excused = excused_spans(faults)
    matches = Matches(truth, feed)
    delivery = Delivery(truth, feed, matches)
    verdicts = [check_visits(record, feed, excused), *check_feed(record, feed),
                *check_against_truth(feed, matches, delivery), *check_fields(truth, feed, matches),
                on_time(feed, excused), no_silence(delivery, excused + overload_spans(faults)),
                no_gap(feed, truth, faults),
                *check_status(record, read_answers(record), feed, delivery, faults)]
    return verdicts, fault_table(feed, delivery, faults)


def check(record: Path) -> tuple[list[Verdict], list[str]]:
    """A verdict on each promise, and the lines of the table of faults."""
    if (record / layout.CENTRES[0]).exists():
        return check_centres(record)
    feed = Feed(record / layout.STEADY_FEED)
    verdicts, table = check_service(record, feed, Truth(record / layout.WORLD))
    return [*check_digests(record, feed, read_answers(record)), *verdicts,
            beacon_heard(feed, record), no_breakdown(record)], table


def show(verdicts: list[Verdict], table: list[str]) -> int:
    """Returns the exit code."""
    for verdict in verdicts:
        print(f"{'kept  ' if verdict.kept else 'BROKEN'} {verdict.promise:<18} {verdict.figure}")
    print("", *table, sep="\n")
    return 0 if all(verdict.kept for verdict in verdicts) else 1


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path)
    try:
        return show(*check(parser.parse_args().record))
    except (OSError, ValueError, KeyError) as error:
        print(f"cannot read the record: {error!r}", file=sys.stderr)
        return 2


if __name__ == "__main__":
    sys.exit(main())
