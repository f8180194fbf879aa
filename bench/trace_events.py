"""Reads the traces of a cluster's nodes and feeds, and works out what each tick waited for."""

import gzip
import math
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path

STAGES = ("calibrated", "calibrator_learned", "calibrator_saved", "lanes", "tiles", "publisher")

Event = tuple[int, ...]  # The time in microseconds, and the values.


def at(values: Iterable[float], share: float) -> float:
    ranked = sorted(values)
    return ranked[min(int(share * len(ranked)), len(ranked) - 1)] if ranked else float("nan")


class Process:
    def __init__(self) -> None:
        self.events: dict[str, list[Event]] = defaultdict(list)
        self._by_first: dict[str, dict[int, list[Event]]] = {}

    def shift(self, by: int) -> None:
        for name, events in self.events.items():
            self.events[name] = [(event[0] - by, *event[1:]) for event in events]
        self._by_first = {}

    def of(self, name: str, first: int) -> list[Event]:
        if name not in self._by_first:
            index = self._by_first[name] = defaultdict(list)
            for event in self.events[name]:
                index[event[1]].append(event)
        return self._by_first[name].get(first, [])

    def last(self, name: str, first: int, until: float = math.inf) -> Event | None:
        return max((event for event in self.of(name, first) if event[0] <= until), default=None)

    def between(self, name: str, begin: int, end: int) -> list[Event]:
        events = self.events[name]
        first, last = bisect_left(events, (begin,)), bisect_left(events, (end,))
        return events[first:last]

    def add_up(self, name: str, begin: int, end: int, column: int = 1) -> int:
        return sum(event[column] for event in self.between(name, begin, end))

    def names(self, prefix: str) -> list[str]:
        return [name for name in list(self.events) if name.startswith(prefix)]

    def machine(self, begin: int, end: int) -> list[float]:
        """Cores that were busy, idle and stolen, and the process's page faults a second."""
        samples = self.between("machine", begin - 100_000, end)
        if len(samples) < 2:
            return [float("nan")] * 4
        took, user, nice, system, idle, disk, irq, soft, stolen, faults = (
            last - first for first, last in zip(samples[0], samples[-1])
        )
        ticks = (user + nice + system + irq + soft, idle + disk, stolen)
        return [1e4 * each / took for each in ticks] + [1e6 * faults / took]


def read(paths: list[Path]) -> tuple[dict[int, dict[int, Process]], list[Process]]:
    """The nodes by cluster and number, and the feeds."""
    processes: dict[tuple[Path, str], Process] = defaultdict(Process)
    for given in paths:
        for path in sorted(given.rglob("*.trace*")) if given.is_dir() else [given]:
            with gzip.open(path, "rt") if path.suffix == ".gz" else path.open() as file:
                for line in file:
                    words = line.split()
                    if line.endswith("\n"):
                        who = words.pop(0) if line[0] == "@" else ""
                        event = (int(words[0]), *map(int, words[2:]))
                        processes[path, who].events[words[1]].append(event)
    clusters: dict[int, dict[int, Process]] = defaultdict(dict)
    feeds = []
    for process in processes.values():
        if process.events["node"]:
            _, node, cluster = process.events["node"][0]
            merged = clusters[cluster].setdefault(node, Process())  # It may have restarted.
            for name, events in process.events.items():
                merged.events[name] = sorted(merged.events[name] + events)
        elif process.events["received"]:
            feeds.append(process)
    return clusters, feeds


def align(nodes: dict[int, Process]) -> int:
    """Sets every clock by the first node's: the quickest results take as long each way."""

    def quickest(sender: int, reader: int) -> int | None:
        delays = []
        for time, tick, node, lanes in nodes[reader].events["results"]:
            sent = nodes[sender].of("lanes", tick) if node == sender and lanes else []
            delays += [time - sent[0][0]] if len(sent) == 1 else []
        return int(at(delays, 0.01)) if delays else None

    first = min(nodes)
    ways = {node: (quickest(first, node), quickest(node, first)) for node in nodes if node != first}
    offsets = {
        node: (out - back) // 2
        for node, (out, back) in ways.items()
        if out is not None and back is not None
    }
    for node, offset in offsets.items():
        nodes[node].shift(offset)
    return max((abs(offset) for offset in offsets.values()), default=0)


class Cluster:
    def __init__(self, nodes: dict[int, Process], feeds: list[Process]) -> None:
        self.nodes = dict(sorted(nodes.items()))
        self.worst_offset = align(nodes)
        self.start = min(
            node.events["sealed"][0][0] for node in nodes.values() if node.events["sealed"]
        )
        self.cuts: dict[int, Event] = {}
        self.decided: dict[int, tuple[int, int]] = {}
        self.tick_of_block: dict[tuple[int, int], int] = {}
        for number, node in nodes.items():
            for event in node.events["settled"]:
                self.cuts[event[1]] = max(self.cuts.get(event[1], ()), event, key=len)
            for time, tick in node.events["decided"]:
                self.decided[tick] = min(self.decided.get(tick, (time, number)), (time, number))
        for tick, cut in self.cuts.items():
            for gateway, reach, count in zip(cut[7::3], cut[8::3], cut[9::3]):
                self.tick_of_block.update({(gateway, reach - back): tick for back in range(count)})
        self.received: dict[int, list[int]] = defaultdict(list)
        for feed in feeds:
            for time, tick, _, tick_time in feed.events["received"]:
                if tick in self.cuts and self.cuts[tick][2] == tick_time:
                    self.received[tick].append(time)
        dues = [
            sorted(time - late for time, late, *_ in node.events["grid"]) for node in nodes.values()
        ]
        self.zero: dict[int, int] = {}
        self.out: dict[int, int] = {}
        for tick, (time, _) in self.decided.items():
            before = [each[bisect_right(each, time) - 1] for each in dues if each]
            published = [
                event[0] for node in nodes.values() for event in node.of("published", tick)
            ]
            if published and tick in self.cuts:
                self.zero[tick] = int(at([due for due in before if due <= time] or [time], 0.6))
                self.out[tick] = min(published)

    def ticks(self, begin: int, end: int) -> list[int]:
        return [tick for tick in sorted(self.zero) if begin <= self.zero[tick] < end]

    def phases(self, tick: int) -> dict[str, list[float]]:
        """When each machine finished each phase, in ms."""
        zero = self.zero[tick]
        ends: dict[str, list[int]] = defaultdict(list)
        for number, node in self.nodes.items():
            sealed = node.between("sealed", zero - 2000, zero + 3_000_000)[:1]
            for time, block, _ in sealed:
                ends["uploads read"] += [
                    event[0] for event in node.between("round", zero - 200_000, time)[-1:]
                ]
                ends["sealed"].append(time)
                ends["stored on two disks"] += [event[0] for event in node.of("durable", block)[:1]]
                settled = node.of("settled", self.tick_of_block.get((number, block), 0))
                ends["acknowledged"] += [event[0] for event in settled[:1]]
            for name in (
                "decided",
                "settled",
                "calibrated",
                "lanes",
                "tiles",
                "publisher",
                "published",
            ):
                events = node.of(name, tick)
                if name in ("lanes", "tiles"):  # Not those that catch up in the background.
                    events = [max(events, key=lambda event: event[3])] if events else []
                ends[name] += [event[0] for event in events[:1]]
        ends["received by the feed"] = self.received.get(tick, [])
        return {name: [(time - zero) / 1e3 for time in times] for name, times in ends.items()}

    def path(self, tick: int) -> Iterator[tuple[str, int, int, str]]:
        """Walks back from the first publication by what each step waited for last.

        Yields (what, node, microseconds, detail).
        """
        zero, now = self.zero[tick], self.out[tick]
        made = [
            (last, n)
            for n, node in self.nodes.items()
            if (last := node.last("publisher", tick, now + 1000))
        ]
        if not made:
            return
        (event, number), stage = max(made), "publisher"
        steps = [("publishers' digests", number, event[0], "")]
        while event[0] > zero and len(steps) < 400:
            node, of, ordered = self.nodes[number], event[1], event[0] - event[2]
            what, detail = {"calibrated": "calibration"}.get(stage, stage), ""
            if stage in ("lanes", "tiles"):
                what += ", saving states" if event[8] else ""
                detail = f"unit {event[6]}" if 2 * event[7] > event[2] else ""
            steps.append(
                (what + ("" if of == tick else " of earlier ticks"), number, ordered, detail)
            )
            wanted = [(stage, of - 1), ("calibrated", of)]
            if stage == "calibrated":
                wanted = [(stage, of - 1), ("calibrator_saved", of - 1), ("settled", of)]
                wanted.append(("calibrator_learned", of - 1))
            elif stage == "publisher":
                wanted.append(("calibrator_saved", of))
            causes = [
                (last, name) for name, n in wanted if (last := node.last(name, n, ordered + 50))
            ]
            if stage in ("tiles", "publisher"):
                arrived = [each for each in node.of("results", of) if each[0] <= ordered + 50]
                causes += [(each, "results") for each in arrived if stage == "publisher" or each[3]]
            if not causes:
                break
            event, cause = max(causes)
            gap = "the node's own thread"
            if stage == "calibrated" and node.last("awaits_fit", of):
                gap = "waiting for a fit"
            elif (
                stage == "lanes"
                and ordered - event[0] > 3000
                or stage == "calibrated"
                and node.last("awaits_block", of)
            ):
                gap = "waiting for a block"
            steps.append((gap, number, event[0], ""))
            stage = cause
            if cause == "settled":
                time, proposer = self.decided.get(event[1], (zero, number))
                steps += [
                    ("settling the cut", number, time, ""),
                    ("seal to cut", proposer, zero, ""),
                ]
                break
            if cause == "results":
                reader, number, stage = number, event[2], "lanes" if event[3] else "tiles"
                sent = self.nodes.get(number, Process()).last(stage, of, event[0] + 1000)
                if sent is None:
                    break
                event = sent
                steps.append(("results on their way", reader, event[0], ""))
        for what, number, began, detail in steps + [("not traced", 0, zero, "")]:
            began = min(max(began, zero), now)
            yield what, number, now - began, detail
            now = began

    def waits(self, node: Process, begin: int, end: int) -> Counter[str]:
        """How long the node had a job under way, and otherwise what its oldest work lacked."""
        changes = [
            (event[0], 0, "settled", event[1]) for event in node.between("settled", begin, end)
        ]
        for name in STAGES:
            for event in node.between(name, begin, end):
                changes += [(event[0] - event[2], 1, "", 0), (event[0], -1, name, event[1])]
        times: Counter[str] = Counter()
        reached: Counter[str] = Counter()
        jobs, last = 0, begin
        for time, more, name, tick in sorted(changes):
            what = "cut"
            if jobs > 0:
                what = "job"
            elif reached["settled"] > min(reached["calibrated"], reached["lanes"]):
                what = "block or fit"
            elif reached["lanes"] > reached["tiles"] > 0:
                what = "lanes"
            elif reached["tiles"] > reached["publisher"] > 0:
                what = "tiles"
            times[what] += max(time - last, 0)
            last, jobs, reached[name] = max(time, last), jobs + more, max(reached[name], tick)
        return times
