"""Checks of a consumer's reports that need no truth."""

from pathlib import Path

import numpy as np

import layout
import references
from feed import Feed
from geometry import Integers, groups
from verdict import Verdict, examples, none_of

FEWEST_STATIONS = 4
CALIBRATION_LIMIT_MS = 2000
TRACK_REST_NS = 60 * layout.SECOND_NS
MOST_BEHIND_TICK_NS = 1100 * layout.MILLISECOND_NS
MOST_AHEAD_OF_TICK_NS = 250 * layout.MILLISECOND_NS
CLOCK_SLACK_NS = 50 * layout.MILLISECOND_NS  # Report times are on the stations' scale, not UTC.


def well_formed(feed: Feed) -> Verdict:
    bad = feed.malformed_lines
    return Verdict("well_formed", not bad, f"{len(bad)} lines are not reports{examples(bad)}")


def sequence(feed: Feed) -> Verdict:
    return none_of("sequence", feed, np.diff(feed.seq, prepend=0) != 1, "do not follow by one")


def rising_time(feed: Feed) -> Verdict:
    wrong = np.zeros(len(feed.seq), bool)
    for reports in groups(feed.target).values():
        wrong[reports[1:]] = np.diff(feed.time_ns[reports]) <= 0
    return none_of("rising_time", feed, wrong, "repeat or go back in their target's time")


def tick_times(feed: Feed) -> Verdict:
    lag_ns = feed.published_ns - feed.time_ns
    wrong = ((np.diff(feed.published_ns, prepend=0) < 0) | (lag_ns > MOST_BEHIND_TICK_NS)
             | (-lag_ns > MOST_AHEAD_OF_TICK_NS))
    return none_of("tick_times", feed, wrong, "go back in tick time, or are too far from it")


def track_numbers(feed: Feed) -> Verdict:
    wrong = np.zeros(len(feed.seq), bool)
    for reports in groups(feed.track).values():
        wrong[reports[1:]] = ((np.diff(feed.target[reports]) != 0)
                              & (np.diff(feed.published_ns[reports]) < TRACK_REST_NS))
    return none_of("track_numbers", feed, wrong, "take a number that another had in the last 60 s")


def four_stations(feed: Feed, record: Path) -> Verdict:
    ids = [int(row["id"]) for row in layout.table(record / layout.WORLD / "stations.csv")]
    wrong = feed.station_count < FEWEST_STATIONS
    wrong[feed.used_by[~np.isin(feed.used_station, ids)]] = True
    return none_of("four_stations", feed, wrong, "name under four stations, or an unknown one")


def fresh_calibration(feed: Feed) -> Verdict:
    ages_ms = feed.calibration_age_ms
    return none_of("fresh_calibration", feed, (ages_ms < 0) | (ages_ms >= CALIBRATION_LIMIT_MS),
                   f"state a stale calibration; the oldest is {ages_ms.max(initial=0)} ms")


def beacon_heard(feed: Feed, record: Path) -> Verdict:
    """Each station used did deliver a beacon, after the stated calibration and before the report.

    A link only adds delay, so this is necessary for the stated age to be true. If the station is
    declared to need no beacon, and the report says so, any Mode S reply but its own will do.
    """
    heard = references.read(record)
    deliveries = groups(heard["station"].astype(np.int64))
    declared = references.need_no_beacon(record)
    since_ns = feed.time_ns - feed.calibration_age_ms * layout.MILLISECOND_NS - CLOCK_SLACK_NS

    def count(times_ns: Integers, reports: Integers) -> Integers:
        return (np.searchsorted(times_ns, feed.received_ns[reports])
                - np.searchsorted(times_ns, since_ns[reports]))

    wrong = np.zeros(len(feed.seq), bool)
    for station, uses in groups(feed.used_station).items():
        own, reports = heard[deliveries.get(station, np.empty(0, np.int64))], feed.used_by[uses]
        timed = count(own["delivered_ns"][own["of_beacon"]], reports) > 0
        if station in declared:
            others = count(own["delivered_ns"], reports) - ~feed.mode_ac[reports]
            timed |= ~feed.by_beacons[reports] & (others > 0)
        wrong[reports] |= ~timed
    return none_of("beacon_heard", feed, wrong,
                   "use a station that heard nothing to time it by that recently")


def no_beacons(feed: Feed, record: Path) -> Verdict:
    beacons = set(layout.beacons(record))
    targets = [number for number, name in enumerate(feed.target_names) if name[:6] in beacons]
    return none_of("no_beacons", feed, np.isin(feed.target, targets), "are of a beacon")


def check_feed(record: Path, feed: Feed) -> list[Verdict]:
    return [well_formed(feed), sequence(feed), rising_time(feed), tick_times(feed),
            track_numbers(feed), four_stations(feed, record), fresh_calibration(feed),
            no_beacons(feed, record)]
