"""What the benchmarks share: their options, a simulated run, and its score."""

import argparse
import contextlib
import json
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import IO, Any, NoReturn

BUILT_WAM = Path(__file__).resolve().parent.parent / "build" / "wam"

Score = dict[str, Any]  # As `wam score --json` prints it.


def parser(description: str | None, seconds: int) -> argparse.ArgumentParser:
    options = argparse.ArgumentParser(
        description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    options.add_argument("--wam", type=Path, default=BUILT_WAM, help="the program to measure")
    options.add_argument(
        "--judge", type=Path, default=BUILT_WAM, help="the program that simulates and scores"
    )
    options.add_argument("--seconds", type=int, default=seconds, help="the length of a run")
    options.add_argument("--seed", type=int, default=1, help="the (first) seed")
    options.add_argument("--scratch", type=Path, help="where runs are written, and then deleted")
    return options


def cluster_parser(description: str | None, seconds: int, scenario: str) -> argparse.ArgumentParser:
    """For a benchmark that starts a cluster in a `keepable_folder`."""
    options = parser(description, seconds)
    options.add_argument("--scenario", default=scenario, help="a name or a file")
    options.add_argument("--base-port", type=int, default=7600, help="for wam up")
    options.add_argument("--keep", type=Path, help="move the run, data and logs to this new folder")
    return options


def fail(message: str) -> NoReturn:
    sys.exit(f"{Path(sys.argv[0]).name}: {message}")


def progress(message: str) -> None:
    print(message, file=sys.stderr, flush=True)


def scratch_folder(options: argparse.Namespace) -> tempfile.TemporaryDirectory[str]:
    return tempfile.TemporaryDirectory(prefix="wam-bench-", dir=options.scratch)


@contextlib.contextmanager
def keepable_folder(options: argparse.Namespace) -> Iterator[Path]:
    """A scratch folder that ends up at `options.keep`, if that is set, however the run ends."""
    with scratch_folder(options) as name:
        folder = Path(name) / "bench"
        folder.mkdir()
        try:
            yield folder
        finally:
            if options.keep:
                shutil.move(folder, options.keep)


def run(*command: object, out: Path | None = None, allow: tuple[int, ...] = (0,)) -> None:
    """Runs a command quietly, and shows what it said only if it fails."""
    words = [str(word) for word in command]
    with open(out or "/dev/null", "wb") as output:
        try:
            done = subprocess.run(words, stdout=output, stderr=subprocess.PIPE, text=True)
        except FileNotFoundError:
            fail(f"there is no {words[0]}; run scripts/build first")
    if done.returncode not in allow:
        fail(f"{' '.join(words)} exited with {done.returncode}:\n{done.stderr}")


def start(*command: object, log: IO[str]) -> subprocess.Popen[bytes]:
    try:
        return subprocess.Popen([str(word) for word in command], stdout=log, stderr=log)
    except FileNotFoundError:
        fail(f"there is no {command[0]}; run scripts/build first")


def simulate(judge: Path, scenario: str, seed: int, seconds: int, folder: Path) -> None:
    run(judge, "sim", scenario, "--seed", seed, "--seconds", seconds, "--out", folder)


def score(judge: Path, folder: Path, reports: Path, *more: object) -> Score:
    result = folder / "score.json"
    run(judge, "score", folder, reports, "--json", *more, out=result, allow=(0, 1))
    figures: Score = json.loads(result.read_text())
    return figures


def count_rows(path: Path) -> int:
    with path.open("rb") as file:
        return sum(block.count(b"\n") for block in iter(lambda: file.read(1 << 20), b"")) - 1


def print_table(headings: list[str], rows: list[list[str]]) -> None:
    for cells in [headings, ["---"] * len(headings), *rows]:
        print(f"| {' | '.join(cells)} |")


def print_score(figures: Score) -> None:
    overall = figures["overall"]
    print(
        f"delivered {overall['delivered_pct']}%, worst 5 s {overall['delivered_worst_5s_pct']}%, "
        f"Mode A/C {figures['mode_ac']['delivered_pct']}%\n"
        f"age p50 {overall['age_p50_ms']} ms, p99 {overall['age_p99_ms']} ms, "
        f"max {overall['age_max_ms']} ms\n"
        f"error p95 {overall['horizontal_p95_m']} m, false {overall['false_pct']}%"
    )
    for promise, breach in figures["broken"].items():
        print(f"BROKEN {promise}: {breach['count']} times, as at {breach['example']}")
