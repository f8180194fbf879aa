"""When each station delivered a Mode S reply, a beacon's or not. Nothing else can time a clock."""

from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

import layout

ROW = np.dtype([("station", "<u4"), ("delivered_ns", "<i8"), ("of_beacon", "?")])
MODE_S_DIGITS = (14, 28)
ADDRESS = slice(2, 8)  # Of a frame's digits.
LOST_LOCK = b"\xffNOLOCK"  # As long as a Mode S frame, but no reply.


def pack(stations: Any, frames: Any, delivered_ns: Any, record: Path) -> bytes:
    """The rows for these receptions, whose frames are in upper-case hexadecimal."""
    frames = np.array(frames, f"S{max(MODE_S_DIGITS)}")
    digits = frames.view(np.uint8).reshape(-1, frames.itemsize)
    rows = np.empty(len(frames), ROW)
    rows["station"], rows["delivered_ns"] = stations, delivered_ns
    rows["of_beacon"] = np.isin(digits[:, ADDRESS].copy().view("S6").ravel(),
                                np.array(layout.beacons(record), "S"))
    replies = (np.isin(np.count_nonzero(digits, axis=1), MODE_S_DIGITS)
               & (frames != LOST_LOCK.hex().upper().encode()))
    wanted = rows["of_beacon"] | np.isin(rows["station"], need_no_beacon(record))
    return bytes(rows[replies & wanted].tobytes())


def need_no_beacon(record: Path) -> list[int]:
    return [int(row["id"]) for row in layout.table(record / layout.WORLD / "stations.csv")
            if row.get("clock") in ("gnss", "free")]


def read(record: Path) -> NDArray[Any]:
    return np.fromfile(record / layout.REFERENCES, ROW)
