#!/usr/bin/env python3
"""Plays one simulated run into two centres on this machine, and scores their joined feed.

Each FAULT gets a run of its own, and begins 15 s into it. Exits 1 on a broken promise, a line that
is not in its centre's replay, a track that is renamed, or a figure beyond the limits given.
"""

import argparse
import collections
import json
import re
import shutil
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import harness
from two_centres_trial import FAULT_AT_S, FAULTS, OUTAGES, PAIRS, RENEWAL_S, RENEWALS, TURN_S
from two_centres_trial import Series, Trial

Report = dict[str, Any]
Faults = collections.Counter[str]


def read_lines(path: Path) -> Iterator[Report]:
    with path.open() as file:
        yield from (line for line in map(json.loads, file) if "gap_from_ns" not in line)


def name_of(line: Report) -> tuple[int, int, int]:
    return line["centre"], line["seq"], line["time_ns"]  # A rebuilt centre counts from 1 again.


def score(trial: Trial) -> harness.Score:
    """By the first centre's time, which the truth is shifted to."""
    scored = trial.folder / "scored.jsonl" if trial.skew_ns else trial.shown
    if trial.skew_ns:
        with scored.open("w") as out:
            for line in read_lines(trial.shown):
                skew_ns = trial.skew_ns * (line["centre"] - 1)
                times = {key: line[key] - skew_ns for key in ("time_ns", "received_ns")}
                print(json.dumps(line | times), file=out)
    return harness.score(trial.options.judge, trial.run, scored, f"--shift-ns={trial.shift_ns}")


def faults_of_order(trial: Trial) -> Faults:
    faults = Faults()
    last: dict[str, Report] = {}
    for line in read_lines(trial.shown):
        before = last.get(line["target"])
        last[line["target"]] = line
        if before and before["centre"] != line["centre"]:
            skew_ns = trial.skew_ns * (line["centre"] - before["centre"])
            faults["a reply twice"] += line["time_ns"] - skew_ns - before["time_ns"] < 1e6
        if before:
            faults["a time falls"] += line["time_ns"] <= before["time_ns"]
            is_same = before["centre"] != line["centre"]
            is_same |= before["centre_track"] == line["centre_track"]
            is_soon = line["time_ns"] - before["time_ns"] < 6e9
            faults["renumbered"] += is_same and is_soon and before["track"] != line["track"]
    return faults


def digest(report: Report) -> int:
    """Of what its centre published."""
    own = {key: report.get(f"centre_{key}", value) for key, value in report.items()}
    return hash(str([it for it in own.items() if not it[0].startswith(("centre", "received_ns"))]))


def faults_of_record(trial: Trial) -> Faults:
    faults = Faults()
    recorded = {name_of(line): digest(line) for line in read_lines(trial.record)}
    if trial.fault != "restart":  # A kill falls between two writes, and the run ends in the gap.
        faults["not on record"] = sum(name_of(it) not in recorded for it in read_lines(trial.shown))
    if trial.options.no_replay:
        return faults
    addresses = set()
    for centre, folder in trial.histories:
        out = trial.folder / "replay.jsonl"
        stored = ["--published"] * (trial.fault == "upgrade" and centre == 1)
        harness.run(trial.options.wam, "replay", *folder.glob("n[1-9]"), *stored, out=out)
        for report in read_lines(out):
            addresses.add(report["target"][:6])
            if recorded.get(name := name_of(report | {"centre": centre})) == digest(report):
                del recorded[name]
    faults["not in the replay"] = len(recorded)
    if trial.fault == "halves":
        unseen = addresses - {line["target"][:6] for line in read_lines(trial.shown)}
        faults["never shown"] = sum(not address.startswith("~") for address in unseen)
    return faults


def count_unexported(trial: Trial) -> int:
    """An export has each reception once."""
    logs = (log.read_text() for log in trial.folder.glob("player-*.log"))
    sent = sum(int(re.findall(r"(\d+) receptions handed over", log)[-1]) for log in logs)
    lacking = 0
    for centre in trial.centres:
        command = [trial.options.wam, "export", "--unsorted", *centre.folders.values()]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as export:
            rows = int(subprocess.check_output(["wc", "-l"], stdin=export.stdout)) - 1
        harness.progress(f"{rows} receptions exported, of {sent}")
        lacking += abs(sent - rows)
    return lacking


def faults_of_figures(trial: Trial, figures: harness.Score) -> Faults:
    overall = figures["overall"]
    faults = Faults({promise: breach["count"] for promise, breach in figures["broken"].items()})
    faults["sequence"] -= trial.fault == "rebuild"  # A new centre counts from 1.
    if trial.fault == "halves":  # What is due is reckoned from all stations.
        del faults["no_silence"]
    elif trial.fault != "restart":
        faults["too few"] = overall["delivered_worst_5s_pct"] < trial.options.least_pct
        ids = {line["target"] for line in read_lines(trial.shown) if line["target"][0] == "~"}
        faults["over 1% of ids changed"] = 100 * figures["mode_ac"]["id_changes"] > len(ids)
    faults["too old"] = overall["age_max_ms"] > trial.options.oldest_ms
    return faults


def judge(trial: Trial) -> tuple[list[str], bool]:
    figures = score(trial)
    overall = figures["overall"]
    faults = faults_of_figures(trial, figures) + faults_of_order(trial) + faults_of_record(trial)
    log = trial.log.read_text()
    if trial.fault in ("misplaced", "shifted"):
        named = "descriptions differ" in log and "difference in description" in log
        faults["difference not named"] = not named
    if trial.fault == "upgrade":
        faults["difference not named"] = "difference in release" not in log
    if trial.fault == "away":
        faults["not exported"] = count_unexported(trial)
    if trial.fault == "none":
        near_pct = overall["delivered_worst_5s_pct"] - 0.5
        trial.options.least_pct = max(trial.options.least_pct, near_pct)
    centres = collections.Counter(line["centre"] for line in read_lines(trial.shown))
    row = [
        trial.fault,
        *(overall[f"delivered_{key}"] for key in ("pct", "worst_5s_pct")),
        *(overall[f"age_{key}_ms"] for key in ("p50", "max")),
        figures["mode_ac"]["id_changes"],
        f"{100 * centres[2] / centres.total():.1f}",
        log.count("the picture now comes from"),
        f"{trial.cores:.1f}",
        f"{trial.load:.0f}",
        f"{1000 * trial.stall_s:.0f}",
        ", ".join(f"{name}: {count:d}" for name, count in (+faults).items()) or "none",
    ]
    harness.progress(" | ".join(map(str, row)))
    return list(map(str, row)), not +faults


def parse_options() -> argparse.Namespace:
    about = f"{__doc__} " + "; ".join(f"{name}: {what}" for name, what in FAULTS.items())
    about += "; pairs: kill-a1-a2 to pause-b2-b3, each pair of machines of centres a and b"
    parser = harness.cluster_parser(about, seconds=30, scenario="peak")
    parser.add_argument("faults", nargs="+", choices=[*FAULTS, *PAIRS, "pairs"], metavar="FAULT")
    parser.add_argument("--old-wam", type=Path, help="the release before")
    parser.add_argument("--nodes", type=int, default=3, choices=(1, 3), help="at each centre")
    parser.add_argument("--live", action="store_true", help="simulate with no file of receptions")
    parser.add_argument("--players", type=int, default=1, help="processes that share the stations")
    parser.add_argument("--connections-per-station", action="store_true", help="for wam play")
    in_turn = f"kills, pauses and cuts share one run, {TURN_S} s apart, which sets its length"
    parser.add_argument("--in-turn", action="store_true", help=in_turn)
    parser.add_argument("--no-replay", action="store_true", help="leave out the slowest check")
    least = "delivered in the worst 5 s; after the fault `none`, also at most 0.5 below that"
    parser.add_argument("--least-pct", type=float, default=99, help=least)
    parser.add_argument("--oldest-ms", type=float, default=750, help="the age of any report")
    options = parser.parse_args()
    options.faults = [it for key in options.faults for it in (PAIRS if key == "pairs" else [key])]
    if "upgrade" in options.faults and not options.old_wam:
        parser.error("upgrade needs --old-wam")
    if RENEWALS.keys() & options.faults and options.seconds < FAULT_AT_S + RENEWAL_S + 5:
        parser.error(f"{', '.join(RENEWALS)} need --seconds {FAULT_AT_S + RENEWAL_S + 5}")
    if PAIRS.keys() & options.faults and options.nodes != 3:
        parser.error("pairs need --nodes 3")
    if options.in_turn:
        if set(options.faults) - set(OUTAGES):
            parser.error("only kills, pauses and cuts can come --in-turn")
        options.seconds = FAULT_AT_S + TURN_S * len(options.faults)
    return options


def trials(options: argparse.Namespace, run: Path) -> Iterator[Trial]:
    if options.in_turn:
        yield Series(options, run, options.faults)
        return
    for fault in options.faults:
        harness.progress((FAULTS | PAIRS)[fault])
        yield Trial(options, run, fault)


def main() -> int:
    options = parse_options()
    results = []
    with harness.keepable_folder(options) as folder:
        run = folder / "run"
        seconds = 0 if options.live else options.seconds
        harness.simulate(options.judge, options.scenario, options.seed, seconds, run)
        for trial in trials(options, run):
            trial.fly()
            results.append(judge(trial))
            if not options.keep:
                shutil.rmtree(trial.folder)
    headings = ["fault", "delivered %", "worst 5 s %", "age p50 ms", "age max ms"]
    headings += ["Mode A/C id changes", "% from centre 2", "changes of centre"]
    headings += ["nodes' cores", "machine's load", "its longest stall ms", "faults"]
    harness.print_table(headings, [row for row, _ in results])
    return 0 if all(passed for _, passed in results) else 1


if __name__ == "__main__":
    sys.exit(main())
