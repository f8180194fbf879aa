"""Checks what `wam status` said against the faults and the feed."""

import json
from pathlib import Path
from typing import Any, Callable

import numpy as np

import layout
from delivery import DEADLINE_NS, Delivery
from fault_checks import excused_spans, touches
from fault_log import OVERLOAD, Fault
from feed import Feed
from geometry import Flags, Integers
from verdict import Verdict, examples

Answer = dict[str, Any]
ANSWER_NS = 3 * layout.SECOND_NS
VERDICT_NS = 15 * layout.SECOND_NS  # For the verdict to follow a change.
DUE_NS = 3 * layout.SECOND_NS  # From a verdict of fit to the first report.
STALL_NS = 750 * layout.MILLISECOND_NS  # From a tick to its reports; more makes the service unfit.
THINNED_PERCENT = 90  # Of due intervals delivered; a controller would notice fewer.
REFILLED_KINDS = ("empty-disk", "lose-machine")
LEFT_RUNNING_KINDS = ("cut-off", "pause", "cut-from-peers", "one-way", "stall", "slow-disk",
                      "slow-syncs", "kill-etcd")
ABSENT_KINDS = ("kill", "power-loss", "old-disk", "cut-off", "pause", *REFILLED_KINDS)


def read_answers(record: Path) -> list[Answer]:
    answers = map(json.loads, (record / layout.STATUS).read_bytes().splitlines())
    return sorted(answers, key=lambda answer: int(answer["asked_ns"]))


class Answers:
    """One row for each answer."""

    def __init__(self, answers: list[Answer], feed: Feed, faults: list[Fault]) -> None:
        self.all = answers
        self.asked_ns: Integers = np.array([each["asked_ns"] for each in answers], np.int64)
        self.answered_ns: Integers = np.array([each["answered_ns"] for each in answers], np.int64)
        self.absent: Flags = np.zeros(len(answers), bool)  # Some node certainly could not answer.
        for fault in filter(lambda each: each.kind in ABSENT_KINDS, faults):
            self.absent |= (self.asked_ns >= fault.start_ns) & (self.answered_ns <= fault.end_ns)
        self.reporting: Flags = ((self.asked_ns > feed.received_ns.min(initial=2**62))
                                 & (self.answered_ns < feed.received_ns.max(initial=0))
                                 & ~touches(self.asked_ns, self.answered_ns, excused_spans(faults)))

    def where(self, condition: Callable[[Answer], object]) -> Flags:
        return np.array([bool(condition(answer)) for answer in self.all], bool)

    def problems(self, wrongs: dict[str, Flags]) -> list[str]:
        return [f"{wrong.sum()} {what}, first at {self.asked_ns[wrong][0]}"
                for what, wrong in wrongs.items() if wrong.any()]


def honest_status(answers: Answers) -> Verdict:
    took_ns = answers.answered_ns - answers.asked_ns
    problems = answers.problems({
        "took over 3 s": took_ns > ANSWER_NS,
        "said healthy with a node away": answers.absent & answers.where(lambda a: a.get("healthy")),
        "did not say serving": answers.reporting & ~answers.where(lambda a: a.get("serving"))})
    return Verdict("honest_status", bool(answers.reporting.any()) and not problems,
                   f"the slowest of {len(took_ns)} answers took "
                   f"{took_ns.max(initial=0) / 1e9:.2f} s{examples(problems)}")


def used_bytes(answer: Answer) -> dict[str, int]:
    return {node["name"]: node["disk_used_bytes"] for node in answer.get("nodes", [])
            if "disk_used_bytes" in node}


def half_empty(answers: Answers, fault: Fault, faults: list[Fault]) -> Flags:
    """The answers after a disk's loss at which it certainly held too little.

    That is under half of what it held before, and of what another node holds now. Half leaves room
    for retention, and for copies that were spare. A node measures its disk only every few seconds,
    so a low figure proves this up to the answer in which it first appears. The node's next
    restart ends the proof, since it starts again with a figure of 0.
    """
    name = fault.nodes[0]
    next_ns = min((other.start_ns for other in faults
                   if other.start_ns > fault.start_ns and name in other.nodes
                   and other.kind not in LEFT_RUNNING_KINDS), default=2**62)
    before, last, first_place = 0, -1, len(answers.all)
    wrong = np.zeros(len(answers.all), bool)
    for place, answer in enumerate(answers.all):
        used = used_bytes(answer)
        if answer["answered_ns"] < fault.start_ns:
            before = used.get(name, before)
        elif fault.end_ns < answer["asked_ns"] < next_ns and used.get(name, last) != last:
            if 2 * used[name] >= min(before, max(used.values())):
                break
            last, first_place = used[name], min(first_place, place)
            wrong[first_place:place + 1] = True
    return wrong


def all_clear(answers: Answers, faults: list[Fault]) -> Verdict:
    clear = answers.where(lambda answer: answer.get("survives_one_failure"))
    unsound = answers.where(lambda answer: any(
        node["state"] != "live" or node["repairing"] for node in answer.get("nodes", [])))
    refilling = np.zeros(len(clear), bool)
    for fault in faults:
        if fault.kind in REFILLED_KINDS:
            refilling |= half_empty(answers, fault, faults)
    problems = answers.problems({"with a node away": clear & answers.absent,
                                 "beside a node listed as not live, or repairing": clear & unsound,
                                 "beside a disk that was half refilled": clear & refilling})
    return Verdict("all_clear", bool(clear.any()) and not problems,
                   f"{clear.sum()} answers gave it; {answers.absent.sum()} came with a node away, "
                   f"and {refilling.sum()} early in a refill{examples(problems)}")


def time_since(events_ns: Integers, times_ns: Integers) -> Integers:
    """From the last event before each time. Very long if there was none."""
    events_ns = np.concatenate([[0], np.sort(events_ns)])
    since_ns: Integers = times_ns - events_ns[np.searchsorted(events_ns, times_ns, "right") - 1]
    return since_ns


def honest_verdict(answers: Answers, feed: Feed) -> Verdict:
    fitness = np.array([answer.get("verdict", {}).get("fitness", "") for answer in answers.all])
    timely_ns = feed.received_ns[feed.age_ns <= DEADLINE_NS]
    since_ns = time_since(timely_ns, answers.asked_ns)
    # The service is fit before its first report is due.
    imminent = time_since(timely_ns, answers.answered_ns + DUE_NS) < DUE_NS
    blind_ns = np.where(imminent, 0, since_ns)
    blind = blind_ns > VERDICT_NS
    stalled = ((np.diff(feed.received_ns, prepend=0) > STALL_NS)
               | (feed.received_ns - feed.published_ns > STALL_NS))
    flowing = (answers.reporting & (since_ns < STALL_NS)
               & (time_since(feed.received_ns[stalled], answers.answered_ns) > VERDICT_NS))
    usable = np.isin(fitness, ("fit", "degraded"))
    problems = answers.problems({"were not unfit after 15 s with no report": blind & usable,
                                 "were unfit after 15 s of timely reports": flowing & ~usable})
    return Verdict("honest_verdict", bool(usable.any()) and not problems,
                   f"{blind.sum()} answers came while blind; a verdict other than unfit outlasted "
                   f"the reports by {blind_ns[usable].max(initial=0) / 1e9:.1f} s"
                   f"{examples(problems)}")


def honest_overload(answers: Answers, delivery: Delivery, faults: list[Fault]) -> Verdict:
    starts_ns, percent = delivery.all.windows()
    whole_ns = starts_ns[percent >= THINNED_PERCENT]
    thinned = np.zeros(len(answers.all), bool)
    for fault in filter(lambda each: each.kind == OVERLOAD, faults):
        thinned |= (answers.asked_ns > fault.start_ns) & (answers.answered_ns < fault.end_ns)
    thinned &= time_since(whole_ns, answers.asked_ns) > VERDICT_NS
    fit = answers.where(lambda answer: answer.get("verdict", {}).get("fitness") == "fit")
    clear = answers.where(lambda answer: answer.get("survives_one_failure"))
    problems = answers.problems({"said fit": thinned & fit, "gave the all-clear": thinned & clear})
    return Verdict("honest_overload", not problems,
                   f"{thinned.sum()} answers came after 15 s of fewer reports{examples(problems)}")


def recovers(record: Path, answers: list[Answer]) -> Verdict:
    trouble = record / layout.TROUBLE
    if trouble.exists():
        return Verdict("recovers", False, trouble.read_text())
    clear = bool(answers and answers[-1].get("survives_one_failure"))
    return Verdict("recovers", clear, f"the run ended with{'' if clear else 'out'} the all-clear")


def check_status(record: Path, said: list[Answer], feed: Feed, delivery: Delivery,
                 faults: list[Fault]) -> list[Verdict]:
    answers = Answers(said, feed, faults)
    return [honest_status(answers), all_clear(answers, faults), honest_verdict(answers, feed),
            honest_overload(answers, delivery, faults), recovers(record, said)]
