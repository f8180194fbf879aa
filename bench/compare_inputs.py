"""The inputs of compare.py: each a folder with a network, its truth and its sealed blocks."""

import argparse
import json
import os
import subprocess
import tempfile
from pathlib import Path
from typing import NamedTuple

import compare_waits
import harness
import odd_builds
import odd_draws
import odd_files

SCENARIOS = Path(__file__).with_name("scenarios")
# Their seconds. The dearest come first, so that they start first.
LOADS = {
    "headroom": 30,
    "nation-attacked": 70,
    "nation": 70,
    "continent": 40,
    "dense-radio": 60,
    "rare-aircraft": 100,
    "dense-faults": 70,
    "ordinary-day": 60,
    "gnss-attack": 70,
    "free-running": 40,
    "three-corridors": 60,
    "peak": 60,
    "formations": 60,
}
LONGEST_DRAW_S = 120
SEEDS_APART = 10_000


class Case(NamedTuple):
    name: str
    seed: int
    draw: odd_draws.Draw | None = None


def draw_case(seed: int, index: int) -> Case:
    """One in five is an attack on GNSS under a thin sky."""
    number = odd_draws.FIRST_SEED_WITH_EVERY_KIND + 70_000_000 + seed * SEEDS_APART + index
    if index % 5 == 4:
        draw = odd_draws.attacked_draw_of(number, "step" if index % 15 == 4 else "drag")
    else:
        draw = odd_draws.draw_of_any_kind(number)
    return Case("odd", number, draw._replace(seconds=min(draw.seconds, LONGEST_DRAW_S)))


def real_case(seed: int, index: int) -> Case:
    number = odd_draws.FIRST_SEED_WITH_REAL_BUILDS + 70_000_000 + seed * SEEDS_APART + index
    draw = odd_draws.draw_of_any_kind(number)
    draw = odd_draws.really_built(draw, odd_builds.kinds_of(number))
    return Case("real", number, draw._replace(seconds=min(draw.seconds, LONGEST_DRAW_S)))


def cases_of(options: argparse.Namespace) -> list[Case]:
    names = options.loads or [*LOADS.keys() - {"headroom"}, "odd", "real"]
    for name in set(names) - {*LOADS, "odd", "real"}:
        harness.fail(f"there is no load {name}")
    cases = [Case(name, options.seed) for name in LOADS if name in names]
    if "odd" in names:
        cases += [draw_case(options.seed, index) for index in range(options.draws)]
    if "real" in names:
        cases += [real_case(options.seed, index) for index in range(options.draws // 3)]
    return cases


def keep(path: Path, text: str) -> None:
    """Other comparisons may be reading the same folder."""
    with tempfile.NamedTemporaryFile("w", dir=path.parent, delete=False) as file:
        file.write(text)
    os.replace(file.name, path)


def seconds_of(folder: Path) -> int:
    return int((folder / "seconds").read_text())


def write_load(options: argparse.Namespace, case: Case, folder: Path) -> None:
    """The receptions go through a pipe, since a minute of them may be 15 GB of text."""
    own = SCENARIOS / f"{case.name}.toml"
    sim = (options.judge, "sim", own if own.exists() else case.name, "--seed", case.seed)
    harness.run(*sim, "--seconds", 0, "--out", folder, "--no-receptions")
    os.mkfifo(folder / "receptions.csv")
    with subprocess.Popen([options.old, "cut", folder]) as cutter:
        try:
            harness.run(*sim, "--seconds", LOADS[case.name], "--out", folder, "--overwrite")
        except SystemExit:
            cutter.kill()
            raise
    if cutter.returncode != 0:
        harness.fail(f"{case.name} could not be cut into blocks")
    if case.name == "rare-aircraft":
        (folder / "events.json").write_text(json.dumps(compare_waits.events_in(folder, own)))


def prepare(options: argparse.Namespace, case: Case) -> Path:
    folder: Path = options.kept / f"{case.name}-{case.seed}"
    if folder.exists():
        return folder
    options.kept.mkdir(parents=True, exist_ok=True)
    unfinished = Path(tempfile.mkdtemp(dir=options.kept))
    if case.draw:
        usual = argparse.Namespace(
            judge=options.judge, mode_ac_share=odd_draws.USUAL_MODE_AC_SHARE
        )
        odd_files.write_draw(usual, case.draw, unfinished)
        harness.run(options.old, "cut", unfinished)
    else:
        harness.progress(f"simulating {case.name}")
        write_load(options, case, unfinished)
    (unfinished / "receptions.csv").unlink()
    (unfinished / "seconds").write_text(str(case.draw.seconds if case.draw else LOADS[case.name]))
    return unfinished.rename(folder)
