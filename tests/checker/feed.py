"""Reads what a consumer received into columns."""

import json
import math
import re
from array import array
from pathlib import Path
from typing import Any

import numpy as np

from geometry import Flags, Floats, Integers, on_ellipsoid

INTEGER_FIELDS = ("seq", "time_ns", "published_ns", "received_ns", "calibration_age_ms", "track")
REAL_FIELDS = ("lat", "lon", "height_m", "pressure_alt_ft", "error_major_m", "error_minor_m",
               "error_bearing_deg", "error_height_m")
SQUAWK = re.compile("[0-7]{4}")


def parse(line: bytes) -> dict[str, Any] | None:
    """The report on a line, or None if it is not one."""
    try:
        report: dict[str, Any] = json.loads(line)
        sound = (all(isinstance(report[name], int) for name in INTEGER_FIELDS)
                 and isinstance(report["target"], str)
                 and all(isinstance(station, int) for station in report["stations"])
                 and abs(report["lat"]) <= 90 and abs(report["lon"]) <= 180
                 and all(math.isfinite(report[name] or 0) for name in REAL_FIELDS)
                 and (report["squawk"] is None or SQUAWK.fullmatch(report["squawk"])))
    except (ValueError, KeyError, TypeError):
        return None
    return report if sound else None


class Feed:
    """One row for each well-formed line, in the order of arrival. A null is NaN."""

    def __init__(self, path: Path) -> None:
        self.malformed_lines: list[int] = []
        numbers: dict[str, int] = {}
        integers, floats, stations = array("q"), array("d"), array("q")
        with open(path, "rb") as file:
            for line_number, report in enumerate(map(parse, file), 1):
                if report is None:
                    self.malformed_lines.append(line_number)
                    continue
                distinct = set(report["stations"])
                integers.extend([report[name] for name in INTEGER_FIELDS])
                integers.extend([numbers.setdefault(report["target"], len(numbers)), len(distinct),
                                 "timing" in report])
                floats.extend([math.nan if report[name] is None else float(report[name])
                               for name in (*REAL_FIELDS, "squawk")])
                stations.extend(distinct)
        whole = np.array(integers, np.int64).reshape(-1, len(INTEGER_FIELDS) + 3).T.copy()
        real = np.array(floats, np.float64).reshape(-1, len(REAL_FIELDS) + 1).T.copy()
        self.seq: Integers = whole[0]
        self.time_ns: Integers = whole[1]
        self.published_ns: Integers = whole[2]
        self.received_ns: Integers = whole[3]
        self.calibration_age_ms: Integers = whole[4]
        self.track: Integers = whole[5]
        self.target: Integers = whole[6]  # An index into target_names.
        self.station_count: Integers = whole[7]
        self.by_beacons: Flags = whole[8] == 0
        self.target_names = list(numbers)
        self.mode_ac: Flags = np.array([name[:1] == "~" for name in numbers], bool)[self.target]
        self.ground = on_ellipsoid(real[0], real[1])
        self.lat_deg: Floats = real[0]
        self.lon_deg: Floats = real[1]
        self.height_m: Floats = real[2]
        self.pressure_alt_ft: Floats = real[3]
        self.error_major_m: Floats = real[4]
        self.error_minor_m: Floats = real[5]
        self.error_bearing_deg: Floats = real[6]
        self.error_height_m: Floats = real[7]
        self.squawk: Floats = real[8]  # Its digits, read as decimal.
        self.age_ns: Integers = self.received_ns - self.time_ns
        # One entry for each station of each report.
        self.used_station: Integers = np.array(stations, np.int64)
        self.used_by: Integers = np.repeat(np.arange(len(self.seq)), self.station_count)
