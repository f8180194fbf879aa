"""Reads a world's truth.csv, in parallel, into columns that are sorted by time."""

import io
import json
import os
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

import layout
from geometry import Flags, Floats, Integers, distance_m, groups, on_ellipsoid

PIECE_BYTES = 16 << 20
WORKERS = min(6, os.cpu_count() or 1)
COLUMNS = np.dtype([("time_ns", "i8"), ("aircraft", "i8"), ("address", "S6"), ("squawk", "i2"),
                    ("lat", "f8"), ("lon", "f8"), ("height_m", "f8"), ("pressure_alt_ft", "f4"),
                    ("heard_by", "i8")])
DUE_STATIONS = 5


def place(row: dict[str, Any]) -> Floats:
    return on_ellipsoid(np.array(float(row["lat"])), np.array(float(row["lon"])))


def read_piece(world: Path, offset: int) -> tuple[list[NDArray[Any]], dict[int, str]]:
    """Parses the rows that start after `offset`, and no later than the next piece's."""
    with open(world / "truth.csv", "rb") as file:
        file.seek(offset)
        file.readline()
        text = file.read(offset + PIECE_BYTES - file.tell()) + file.readline()
    rows = np.loadtxt(io.BytesIO(text), COLUMNS, delimiter=",", usecols=range(len(COLUMNS.descr)),
                      ndmin=1) if text else np.empty(0, COLUMNS)
    ground = on_ellipsoid(rows["lat"], rows["lon"])
    terminal = np.zeros(len(rows), bool)
    for airport in layout.table(world / "airports.csv"):
        terminal |= distance_m(ground, place(airport)) <= 1000 * float(airport["radius_km"])
    _, firsts = np.unique(rows["aircraft"], return_index=True)
    addresses = {int(row["aircraft"]): row["address"].decode().upper() for row in rows[firsts]}
    return [rows["time_ns"].copy(), rows["aircraft"].copy(), ground, rows["height_m"].copy(),
            terminal, rows["heard_by"] >= DUE_STATIONS, rows["squawk"].copy(),
            rows["pressure_alt_ft"].copy()], addresses


class Truth:
    """One row for each reply that was sent."""

    def __init__(self, world: Path, shift_ns: int = 0) -> None:
        offsets = range(0, (world / "truth.csv").stat().st_size, PIECE_BYTES)
        with ProcessPoolExecutor(WORKERS) as pool:
            pieces = list(pool.map(partial(read_piece, world), offsets))
        columns = [np.concatenate(parts) for parts in zip(*(piece for piece, _ in pieces))]
        self.time_ns: Integers = columns[0] + shift_ns
        self.aircraft: Integers = columns[1]
        self.ground: Floats = columns[2]
        self.height_m: Floats = columns[3]
        self.terminal: Flags = columns[4]
        self.well_heard: Flags = columns[5]
        self.squawk: Integers = columns[6]  # Its digits, read as decimal.
        self.pressure_alt_ft: Floats = columns[7]
        if not len(self.time_ns) or np.any(np.diff(self.time_ns) < 0):
            raise ValueError(f"{world / 'truth.csv'} is empty, or not sorted by time")
        self.addresses = {key: value for _, found in pieces for key, value in found.items()}
        self.replies_of = groups(self.aircraft)
        self.start_ns = int(self.time_ns[0])
        self.corridor = json.loads((world / "scenario.json").read_text()).get("corridor")

    def in_corridor(self, replies: Integers) -> Flags:
        if not self.corridor:
            return np.zeros(len(replies), bool)
        entry = place(self.corridor["entry"])
        axis = place(self.corridor["exit"]) - entry
        along = (self.ground[replies] - entry) @ axis / (axis @ axis)
        across_m = distance_m(self.ground[replies], entry + along[:, None] * axis)
        inside: Flags = ((along >= 0) & (along <= 1) & (across_m <= self.corridor["half_width_m"])
                         & (self.height_m[replies] <= self.corridor["ceiling_m"]))
        return inside
