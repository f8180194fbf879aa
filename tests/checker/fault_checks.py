"""Checks that reports keep coming, on time, through the faults, and tabulates each fault's cost."""

from dataclasses import dataclass

import numpy as np

import layout
from delivery import DEADLINE_NS, EN_ROUTE_S, WINDOW_S, Delivery, Tally
from fault_log import OVERLOAD, RETURN_NS, Fault, failures, is_single
from feed import Feed
from geometry import Flags, Integers
from truth import Truth
from verdict import Verdict, culprits, examples

# From a window's start to the end of its last slot, since a slot counts at its middle.
REACH_NS = WINDOW_S * layout.SECOND_NS + EN_ROUTE_S * layout.SECOND_NS // 2
ALWAYS = [(0, 2**62)]
SILENT_PERCENT = 50
GOAL_POINTS = 0.5
GOAL_AGE_MS = 750
FIRST_REPORT_NS = 15 * layout.SECOND_NS

Spans = list[tuple[int, int]]


def excused_spans(faults: list[Fault]) -> Spans:
    """When more than one machine had failed, so that reports may be late or absent."""
    spans = []
    for fault in faults:
        if not is_single(fault, faults):
            end_ns = max(other.end_ns for other in failures(faults)
                         if other.start_ns <= fault.start_ns)
            spans.append((fault.start_ns, end_ns + RETURN_NS))
    return spans


def overload_spans(faults: list[Fault]) -> Spans:
    """When reports may be fewer, though never late or absent."""
    return [(fault.start_ns, fault.over_ns) for fault in faults if fault.kind == OVERLOAD]


def touches(starts_ns: Integers, ends_ns: Integers, spans: Spans) -> Flags:
    result = np.zeros(len(starts_ns), bool)
    for start_ns, end_ns in spans:
        result |= (starts_ns < end_ns) & (ends_ns >= start_ns)
    return result


def on_time(feed: Feed, excused: Spans) -> Verdict:
    held = ~touches(feed.time_ns, feed.time_ns + DEADLINE_NS, excused)
    late = held & (feed.age_ns > DEADLINE_NS)
    oldest_ms = feed.age_ns[held].max(initial=0) / layout.MILLISECOND_NS
    return Verdict("on_time", not late.any(),
                   f"{culprits(feed, late, 'are over 1.5 s old')}; the oldest {oldest_ms:.0f} ms")


def silences(feed: Feed, end_ns: int) -> tuple[Integers, Integers]:
    """The start and end of each wait for the next report, until the traffic ends."""
    times_ns = np.append(np.sort(feed.received_ns), end_ns)
    return times_ns[:-1], times_ns[1:]


def no_gap(feed: Feed, truth: Truth, faults: list[Fault]) -> Verdict:
    starts_ns, ends_ns = silences(feed, int(truth.time_ns[-1]))
    lengths_ns = ends_ns - starts_ns
    long = lengths_ns > 100 * layout.MILLISECOND_NS
    starts_ns, ends_ns, lengths_ns = starts_ns[long], ends_ns[long], lengths_ns[long]
    limits_ns = np.full(len(starts_ns), DEADLINE_NS)
    for start_ns, end_ns in excused_spans(faults):
        limits_ns[touches(starts_ns, ends_ns, [(start_ns, end_ns)]) & (ends_ns < end_ns)] = 2**62
    for fault in faults:
        if fault.silence_ms:
            during = touches(starts_ns, ends_ns, [(fault.start_ns, fault.over_ns)])
            limits_ns[during] = np.minimum(limits_ns[during],
                                           fault.silence_ms * layout.MILLISECOND_NS)
    wrong = lengths_ns > limits_ns
    found = [f"{length_ns / 1e9:.1f} s at {(start_ns - truth.start_ns) / 1e9:.1f} s"
             for start_ns, length_ns in zip(starts_ns[wrong], lengths_ns[wrong])]
    first_ns = int(feed.received_ns.min(initial=2**62)) - truth.start_ns
    return Verdict("no_gap", not found and first_ns <= FIRST_REPORT_NS,
                   f"{len(found)} silences are too long{examples(found)}; the longest with a limit "
                   f"was {lengths_ns[limits_ns < 2**62].max(initial=0) / 1e6:.0f} ms; "
                   f"the first report took {first_ns / 1e9:.1f} s")


def worst_window(tally: Tally, excused: Spans, if_none: float) -> float:
    starts_ns, percent = tally.windows()
    held = percent[~touches(starts_ns, starts_ns + REACH_NS, excused)]
    return float(held.min()) if len(held) else if_none


def no_silence(delivery: Delivery, excused: Spans) -> Verdict:
    worst = {"all": worst_window(delivery.all, excused, if_none=0)} | {
        name: worst_window(tally, excused, if_none=100) for name, tally in delivery.classes.items()}
    listed = ", ".join(f"{name} {percent:.3f}%" for name, percent in worst.items())
    return Verdict("no_silence", min(worst.values()) >= SILENT_PERCENT,
                   f"{delivery.all.percent():.3f}% of {delivery.all.due.sum()} due intervals "
                   f"delivered; in the worst 5 s without a multiple failure: {listed}")


@dataclass(frozen=True)
class Cost:
    worst_percent: float
    oldest_ms: float
    transit_ms: float  # The longest from a tick's time to its receipt.

    def __str__(self) -> str:
        return f"{self.worst_percent:10.3f} {self.oldest_ms:10.0f} {self.transit_ms:10.0f}"


def cost(feed: Feed, delivery: Delivery, within: Spans, clear_of: Spans) -> Cost:
    starts_ns, percent = delivery.all.windows()
    windows = (touches(starts_ns, starts_ns + REACH_NS, within)
               & ~touches(starts_ns, starts_ns + REACH_NS, clear_of))
    reports = (touches(feed.time_ns, feed.received_ns, within)
               & ~touches(feed.time_ns, feed.received_ns, clear_of))
    return Cost(float(percent[windows].min(initial=100)),
                float(feed.age_ns[reports].max(initial=0)) / layout.MILLISECOND_NS,
                float((feed.received_ns - feed.published_ns)[reports].max(initial=0))
                / layout.MILLISECOND_NS)


def missed_goals(fault: Fault, during: Cost, calm: Cost) -> str:
    goals = {"share": during.worst_percent >= calm.worst_percent - GOAL_POINTS,
             "age": during.oldest_ms <= GOAL_AGE_MS,
             "rejoin": (fault.live_ns or 0) <= fault.over_ns}
    return " ".join(name for name, met in goals.items() if not met)


def fault_table(feed: Feed, delivery: Delivery, faults: list[Fault]) -> list[str]:
    spans = [(fault.start_ns, fault.over_ns) for fault in faults]
    excused = excused_spans(faults)
    calm = cost(feed, delivery, ALWAYS, spans + excused)
    lines = [f"{'at s':>6} {'for s':>6} {'live s':>6}  {'fault':<26} {'worst 5s %':>10} "
             f"{'max age ms':>10} {'transit ms':>10}  goals missed", f"{'':22}{'none':<26} {calm}"]
    for fault, span in zip(faults, spans):
        during = cost(feed, delivery, [span], [each for each in excused if each[0] > span[0]])
        live_s = f"{(fault.live_ns - fault.end_ns) / 1e9:.1f}" if fault.live_ns else "-"
        missed = missed_goals(fault, during, calm) if is_single(fault, faults) else "(multiple)"
        lines.append(f"{(fault.start_ns - delivery.origin_ns) / 1e9:6.1f} "
                     f"{(fault.end_ns - fault.start_ns) / 1e9:6.1f} {live_s:>6}  "
                     f"{' '.join([fault.kind, *fault.nodes]):<26} {during}  {missed}".rstrip())
    return lines
