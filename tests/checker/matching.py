"""Decides which aircraft each report is of, and how far it lies from the truth.

An address that one aircraft has settles the matter. Any other report votes for the nearest reply
that was sent at about its time. Simulated aircraft keep no separation, so the nearest may be a
passer-by: a report goes with the choice of its neighbours in the track, if that is within 1 km.
"""

from collections import defaultdict

import numpy as np

import layout
from feed import Feed
from geometry import Flags, Floats, Integers, distance_m, groups
from truth import Truth

NO_AIRCRAFT = -1
SAME_REPLY_NS = 10 * layout.MILLISECOND_NS  # Station clocks are milliseconds off UTC.
FALSE_M = 1000
RUN_WARM_UP_NS = 10 * layout.SECOND_NS
AIRCRAFT_WARM_UP_NS = 5 * layout.SECOND_NS
BATCH = 2000
NEIGHBOURS = 15  # On each side. Outvotes an encounter of up to 15 reports.
HEIGHT_WEIGHT = 0.2  # Heights are about five times less accurate than positions.


def nearest_senders(truth: Truth, feed: Feed, reports: Integers) -> Integers:
    first = np.searchsorted(truth.time_ns, feed.time_ns[reports] - SAME_REPLY_NS)
    end = np.searchsorted(truth.time_ns, feed.time_ns[reports] + SAME_REPLY_NS)
    replies = first[:, None] + np.arange(max(1, int((end - first).max())))
    absent = replies >= end[:, None]
    replies[absent] = 0
    vertical_m = np.nan_to_num(truth.height_m[replies] - feed.height_m[reports, None])
    cost_m = np.hypot(distance_m(truth.ground[replies], feed.ground[reports, None]),
                      HEIGHT_WEIGHT * vertical_m)
    cost_m[absent] = np.inf
    best = replies[np.arange(len(reports)), cost_m.argmin(axis=1)]
    return np.where(cost_m.min(axis=1) <= FALSE_M, truth.aircraft[best], NO_AIRCRAFT)


def nearest_replies(truth: Truth, aircraft: int, times_ns: Integers) -> Integers:
    replies = truth.replies_of[aircraft]
    sent_ns = truth.time_ns[replies]
    return replies[np.searchsorted(sent_ns[:-1] + np.diff(sent_ns) // 2, times_ns)]


def follow_track(truth: Truth, feed: Feed, reports: Integers) -> Integers:
    votes = np.concatenate([nearest_senders(truth, feed, reports[start:start + BATCH])
                            for start in range(0, len(reports), BATCH)])
    track, most = votes.copy(), np.zeros(len(reports))
    for aircraft in np.unique(votes[votes != NO_AIRCRAFT]):
        own = votes == aircraft
        support = np.convolve(own, np.ones(2 * NEIGHBOURS + 1))[NEIGHBOURS:-NEIGHBOURS] + own / 2
        places = truth.ground[nearest_replies(truth, aircraft, feed.time_ns[reports])]
        wins = (support > most) & (distance_m(places, feed.ground[reports]) <= FALSE_M)
        track[wins], most[wins] = aircraft, support[wins]
    return track


def identify(truth: Truth, feed: Feed) -> Integers:
    owners = defaultdict(list)
    for aircraft, address in truth.addresses.items():
        owners[address].append(aircraft)
    result = np.full(len(feed.seq), NO_AIRCRAFT)
    for target, reports in groups(feed.target).items():
        name = feed.target_names[target]
        candidates = owners[name[:6]]
        if len(candidates) == 1:
            result[reports] = candidates[0]
        elif candidates or name.startswith("~"):
            result[reports] = follow_track(truth, feed, reports)
    return result


def warm_ns(truth: Truth, aircraft: int) -> int:
    """When the scoring of an aircraft begins."""
    first_ns = int(truth.time_ns[truth.replies_of[aircraft][0]])
    return max(truth.start_ns + RUN_WARM_UP_NS, first_ns + AIRCRAFT_WARM_UP_NS)


class Matches:
    """One row for each report of the feed. The errors of a report of no aircraft are infinite."""

    def __init__(self, truth: Truth, feed: Feed) -> None:
        count = len(feed.seq)
        self.aircraft = identify(truth, feed)
        self.reports_of = groups(self.aircraft)
        self.reports_of.pop(NO_AIRCRAFT, None)
        self.reply: Integers = np.zeros(count, np.int64)  # The aircraft's nearest in time.
        self.scored: Flags = feed.time_ns >= truth.start_ns + RUN_WARM_UP_NS
        for aircraft, reports in self.reports_of.items():
            self.reply[reports] = nearest_replies(truth, aircraft, feed.time_ns[reports])
            self.scored[reports] = feed.time_ns[reports] >= warm_ns(truth, aircraft)
        self.known: Flags = self.aircraft != NO_AIRCRAFT
        # No interpolation is needed: an aircraft moves a few metres in SAME_REPLY_NS.
        self.horizontal_m: Floats = np.where(
            self.known, distance_m(feed.ground, truth.ground[self.reply]), np.inf)
        self.spatial_m: Floats = np.hypot(self.horizontal_m,
                                          feed.height_m - truth.height_m[self.reply])
        self.time_error_ns: Integers = feed.time_ns - truth.time_ns[self.reply]
        self.terminal: Flags = self.known & truth.terminal[self.reply]
        self.classes: dict[str, Flags] = {
            "all": np.ones(count, bool), "Mode S": ~feed.mode_ac, "Mode A/C": feed.mode_ac,
            "terminal": self.terminal, "en route": self.known & ~self.terminal,
            "corridor": self.known & truth.in_corridor(self.reply)}
