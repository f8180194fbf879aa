#!/usr/bin/env python3
"""Merges the traces of a cluster's nodes and its feed, and shows where a tick's time went.

Start every `wam node` and `wam feed` with WAM_TRACE=FOLDER, and name the files or folders here.
Seconds count from the first block. A tick's own times count from the seal before its cut.
"""

import argparse
import math
from collections import Counter, defaultdict
from collections.abc import Sequence
from pathlib import Path

import harness
from trace_events import Cluster, at, read

CHECKPOINT_TICKS = 160


def table(title: str, head: list[str], rows: Sequence[Sequence[object]]) -> None:
    print(f"\n{title}\n")
    harness.print_table(head, [[str(cell) for cell in row] for row in rows])


def print_phases(cluster: Cluster, typical: list[int], slowest: list[int]) -> None:
    phases = {tick: cluster.phases(tick) for tick in typical}
    names = {
        "decided": "cut decided",
        "lanes": "lanes done",
        "tiles": "tiles done",
        "publisher": "reports made",
    }
    rows = []
    for name in (
        "uploads read",
        "sealed",
        "stored on two disks",
        "decided",
        "settled",
        "acknowledged",
        "calibrated",
        "lanes",
        "tiles",
        "publisher",
        "published",
        "received by the feed",
    ):
        cells = [
            at([at(phases[tick][name], share) for tick in ticks if phases[tick].get(name)], 0.5)
            for ticks in (typical, slowest)
            for share in (0.499, 0.899, 1)
        ]
        rows.append([names.get(name, name)] + [f"{cell:.1f}" for cell in cells])
    head = ["phase", "typical: half", "90%", "last", "slowest 1%: half", "90%", "last"]
    table("When the machines had finished, in ms from the seal (medians over ticks)", head, rows)


def print_paths(cluster: Cluster, ticks: list[int], slowest: list[int]) -> None:
    def add_up(chosen: list[int]) -> dict[str, dict[str, float]]:
        causes: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
        for tick in chosen:
            for what, node, took, detail in cluster.path(tick):
                causes[what][f"n{node} {detail}".strip()] += took / 1e3 / len(chosen)
        return causes

    def cells(shares: dict[str, float]) -> list[str]:
        whole = sum(shares.values())
        largest = sorted(shares.items(), key=lambda each: -each[1])[:3]
        most = [f"{name} {100 * ms / whole:.0f}%" for name, ms in largest if ms > whole / 10]
        return [f"{whole:.1f}", ", ".join(most)]

    every, slow = add_up(ticks), add_up(slowest)
    names = sorted(
        {*every, *slow}, key=lambda name: -sum(every[name].values()) - sum(slow[name].values()) / 10
    )
    rows = [[name, *cells(every[name]), *cells(slow[name])] for name in names]
    rows = [row for row in rows if float(row[1]) + float(row[3]) > 0.1]
    table(
        "What the first publication waited for, in ms a tick",
        ["", "mean", "where", "slowest 1%", "where"],
        rows,
    )
    after = sum(tick % CHECKPOINT_TICKS < 8 for tick in slowest)
    print(f"\n{after} of the {len(slowest)} slowest ticks came within 8 of a checkpoint.")


def print_nodes(cluster: Cluster, ticks: list[int], begin: int, end: int) -> None:
    blame: Counter[int] = Counter()
    for tick in ticks:
        for _, number, took, _ in cluster.path(tick):
            blame[number] += took
    use, waits = [], []
    for number, node in cluster.nodes.items():
        grids = node.between("grid", begin, end)
        if len(grids) < 2:
            continue
        span = grids[-1][0] - grids[0][0]

        def share(name: str, column: int = 1) -> float:
            return node.add_up(name, begin, end, column) / span

        running = {name[7:]: share(name) for name in node.names("thread:")}
        main = [running.pop(name, 0) for name in ("compute", "fits", "own", "stations")]
        runnable = [share(f"thread:{name}", 2) for name in ("compute", "own")]
        wakes = sum(share(name, 3) for name in node.names("thread:"))
        busy, idle, stolen, faults = node.machine(begin, end)
        name = f"n{number}" + (
            "*" if any(event[6] for event in node.between("settled", begin, end)) else ""
        )
        figures = (
            *main,
            sum(running.values()),
            share("total:write"),
            *runnable,
            busy,
            idle,
            stolen,
        )
        use.append(
            [
                name,
                f"{1e3 * share('sealing'):.0f}",
                *(f"{each:.2f}" for each in figures),
                f"{1e6 * wakes:.0f}",
                f"{faults:.0f}",
            ]
        )
        waited = cluster.waits(node, begin, end)
        syncs = [
            [event[2] / 1e3 for event in node.between("disk", begin, end) if event[1] == queue]
            for queue in (0, 1)
        ]
        late = [event[1] / 1e3 for event in grids]
        waits.append(
            [
                name,
                *(
                    f"{100 * waited[what] / span:.0f}"
                    for what in ("job", "cut", "block or fit", "lanes", "tiles")
                ),
                f"{1e5 * sum(syncs[0]) / span:.0f}",
                *(f"{at(times, 0.5):.1f}, {at(times, 0.99):.0f}" for times in (*syncs, late)),
                ", ".join(
                    f"{100 * sum(event[2] == level for event in grids) / len(grids):.0f}"
                    for level in (1, 2)
                ),
                at(
                    [
                        event[3]
                        for name in ("lanes", "tiles")
                        for event in node.between(name, begin, end)
                    ],
                    0.5,
                ),
                f"{100 * blame[number] / max(sum(blame.values()), 1):.0f}",
            ]
        )
    table(
        "Cores of each node (* a voter). Sending is part of its own thread. "
        "The last three cores are the whole machine's.",
        [
            "node",
            "k receptions/s",
            "computing",
            "fits",
            "own thread",
            "stations",
            "other",
            "sending",
            "runnable: computing",
            "own",
            "machine: busy",
            "idle",
            "stolen",
            "switches/s",
            "page faults/s",
        ],
        use,
    )
    table(
        "Each node's time in %: with a job under way, or with none for lack of what. "
        "Times are p50, p99 in ms.",
        [
            "node",
            "a job",
            "the next cut",
            "a block or fit",
            "others' lanes",
            "others' tiles",
            "block disk busy",
            "block sync",
            "cut sync",
            "seal late",
            "says busy, starved",
            "units a step",
            "% of critical path",
        ],
        waits,
    )


def print_units(cluster: Cluster, begin: int, end: int) -> None:
    """A unit's ticks run one after another, so one that takes over 25 ms a tick falls behind."""
    nodes, steps = cluster.nodes.values(), defaultdict(list)
    costs = [event[1:] for node in nodes for event in node.between("costs", begin, end)]
    means: list[float] = [sum(each) / len(costs) / 1e3 for each in zip(*costs)]
    for node in nodes:
        for event in node.between("lanes", begin, end) + node.between("tiles", begin, end):
            steps[event[6]].append(event[7] / 1e3)
    dearest = sorted(range(len(means)), key=lambda unit: -means[unit])[:6]
    rows = [
        [
            f"{'lane' if unit < 96 else 'tile'}, unit {unit}",
            f"{means[unit]:.2f}",
            f"{100 * means[unit] / sum(means):.1f}",
            *(f"{at(steps[unit], share):.0f}" for share in (0.9, 0.99, 1)),
        ]
        for unit in dearest
    ]
    rows += [
        [name, f"{sum(part):.2f}", f"{100 * sum(part) / sum(means):.1f}", "", "", ""]
        for name, part in (("all lanes", means[:96]), ("all tiles", means[96:]))
        if means
    ]
    for name in ("calibrator", "publisher", "calibrator_learned", "calibrator_saved"):
        times = [event[2] / 1e3 for node in nodes for event in node.between(name, begin, end)] or [
            0
        ]
        rows.append(
            [
                name,
                f"{sum(times) / len(times):.2f}",
                "",
                *(f"{at(times, share):.0f}" for share in (0.9, 0.99, 1)),
            ]
        )
    table(
        "One copy's step, in ms by the clock. "
        "A unit's percentiles are of the steps in which it was the dearest.",
        ["", "mean", "% of units", "p90", "p99", "most"],
        rows,
    )


def print_own_thread(cluster: Cluster, begin: int, end: int) -> None:
    nodes, rows = cluster.nodes.values(), []
    receptions = max(sum(node.add_up("sealing", begin, end) for node in nodes), 1)
    for name in {name for node in nodes for name in node.names("total:")}:
        took, count, size = (
            sum(node.add_up(name, begin, end, column) for node in nodes) for column in (1, 2, 3)
        )
        long = [
            event[1] / 1e3
            for node in nodes
            for event in node.between("long:" + name[6:], begin, end)
        ]
        if took > (end - begin) / 2000 or size > receptions / 20:
            rows.append(
                [
                    name[6:],
                    f"{took / (end - begin):.3f}",
                    f"{1e3 * took / receptions:.1f}",
                    f"{1e6 * count / (end - begin):.0f}",
                    f"{size / receptions:.2f}" if size else "",
                    f"{len(long)}, up to {max(long):.0f} ms" if long else "",
                ]
            )
    table(
        "The nodes' own threads together, by the clock. Capitals are messages received.",
        ["activity", "cores", "ns a reception", "a second", "bytes a reception", "over 10 ms"],
        sorted(rows, key=lambda row: -float(str(row[1]))),
    )


def print_timeline(cluster: Cluster, begin: int, end: int, step: int) -> None:
    nodes, rows = cluster.nodes.values(), []
    for time in range(begin, end, step):
        until, ticks = time + step, cluster.ticks(time, time + step)
        lags = [(cluster.out[tick] - cluster.zero[tick]) / 1e3 for tick in ticks]
        machines = [
            each for node in nodes if not math.isnan((each := node.machine(time, until))[0])
        ]
        blame: Counter[str] = Counter()
        for tick in ticks:
            for what, number, took, _ in cluster.path(tick):
                blame[f"{what.removesuffix(' of earlier ticks')} n{number}"] += took

        def total(name: str, column: int = 1) -> float:
            return sum(node.add_up(name, time, until, column) for node in nodes) / step

        rows.append(
            [
                f"{(time - cluster.start) / 1e6:g}",
                len(ticks),
                f"{1e3 * total('sealing'):.0f}",
                f"{sum(cluster.cuts[tick][4] for tick in ticks) / max(len(ticks), 1):.0f}",
                max((cluster.cuts[tick][5] for tick in ticks), default=""),
                sum(
                    any(event[1] for event in node.between("unasked", time, until))
                    for node in nodes
                ),
                sum(
                    any(event[2] == 2 for event in node.between("grid", time, until))
                    for node in nodes
                ),
                f"{at(lags, 0.5):.0f}, {at(lags, 1):.0f}",
                *(
                    f"{total('thread:' + name):.2f}"
                    for name in ("compute", "fits", "own", "stations")
                ),
                *(f"{sum(each[column] for each in machines):.1f}" for column in (1, 2)),
                f"{sum(each[3] for each in machines) / 1e3:.0f}",
                len({event[1] for node in nodes for event in node.between("plan", time, until)}),
                ", ".join(
                    f"{name} {100 * took / sum(blame.values()):.0f}%"
                    for name, took in blame.most_common(2)
                    if took
                ),
            ]
        )
    table(
        "Over time. Cores are of all nodes together.",
        [
            "s",
            "ticks",
            "k receptions/s",
            "put off, %",
            "shedding",
            "gateways that ration unasked",
            "starved nodes",
            "seal to published: p50, most",
            "computing",
            "fits",
            "own",
            "stations",
            "idle",
            "stolen",
            "k faults/s",
            "plans",
            "waited most for",
        ],
        rows,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "traces", type=Path, nargs="+", help="files, which may be gzipped, or folders"
    )
    parser.add_argument("--from", dest="begin", type=float, default=10, metavar="SECONDS")
    parser.add_argument("--to", dest="end", type=float, default=1e6, metavar="SECONDS")
    parser.add_argument(
        "--timeline", type=float, metavar="SECONDS", help="instead, a row for each such stretch"
    )
    options = parser.parse_args()
    clusters, feeds = read(options.traces)
    for name, nodes in clusters.items():
        cluster = Cluster(nodes, feeds)
        last = max(node.events["sealed"][-1][0] for node in nodes.values() if node.events["sealed"])
        begin, end = (
            min(cluster.start + int(1e6 * seconds), last)
            for seconds in (options.begin, options.end)
        )
        ticks = sorted(
            cluster.ticks(begin, end), key=lambda tick: cluster.out[tick] - cluster.zero[tick]
        )
        if not ticks:
            continue
        lags = ", ".join(
            f"{at([cluster.out[t] - cluster.zero[t] for t in ticks], share) / 1e3:.0f}"
            for share in (0.5, 0.9, 0.99, 1)
        )
        shed = sum(cluster.cuts[tick][4] > 0 for tick in ticks)
        print(
            f"\n## Cluster {name}: {len(nodes)} nodes, {(end - begin) / 1e6:.0f} s, "
            f"{len(ticks)} ticks, of which {shed} put traffic off"
        )
        print(
            f"\nSeal to published, p50, p90, p99 and most: {lags} ms. "
            f"Clocks differed by up to {cluster.worst_offset / 1e3:.1f} ms, which is taken out."
        )
        if options.timeline:
            print_timeline(cluster, begin, end, int(1e6 * options.timeline))
            continue
        few = max(len(ticks) // 100, 1)
        slowest = ticks[-few:]
        print_phases(cluster, ticks, slowest)
        print_paths(cluster, ticks, slowest)
        print_nodes(cluster, ticks, begin, end)
        print_units(cluster, begin, end)
        print_own_thread(cluster, begin, end)


if __name__ == "__main__":
    main()
