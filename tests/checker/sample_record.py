"""A sound record for tests to doctor, made without a cluster from `wam sim` and `wam solve`."""

import io
import json
import os
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path
from typing import Any

import digest
import fault_log
import layout
import references
from check import check
from load import pass_on

Report = dict[str, Any]
SECONDS = 50


def lines_of(reports: list[Report]) -> list[bytes]:
    return [json.dumps(report, separators=(",", ":")).encode() + b"\n" for report in reports]


class RecordTest(unittest.TestCase):
    """Each test gets its own copy of the record, and of its `reports`."""

    sound: Path
    rows: list[bytes]
    solved: list[bytes]

    @classmethod
    def setUpClass(cls) -> None:
        cls.sound = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        wam, world = os.environ["WAM"], cls.sound / layout.WORLD
        subprocess.run([wam, "sim", "small", "--seed=1", f"--seconds={SECONDS}", "--out", world],
                       check=True, capture_output=True)
        cls.solved = subprocess.run([wam, "solve", world, "--threads=1"], check=True,
                                    capture_output=True).stdout.splitlines()
        receptions = (world / "receptions.csv").read_bytes()
        (world / "receptions.csv").unlink()
        cls.rows = receptions.splitlines(keepends=True)
        pass_on(io.BytesIO(receptions), io.BytesIO(), cls.sound)
        for pattern in (layout.ACKED, layout.EXPORTS):
            shutil.copy(cls.sound / layout.SENT, layout.named(cls.sound, pattern, "a"))
        (cls.sound / layout.FAULTS).write_text(fault_log.HEADER)
        layout.named(cls.sound, layout.LOGS, "a").write_text(
            'time=2027-01-05T12:43:05.762Z level=warning node=n3 msg="n1 is out of reach"\n')

    def setUp(self) -> None:
        self.record = Path(self.enterContext(tempfile.TemporaryDirectory()))
        shutil.copytree(self.sound, self.record, dirs_exist_ok=True)
        self.reports: list[Report] = [json.loads(line) for line in self.solved]
        for report in self.reports:
            report["received_ns"] = report["published_ns"] + 10 * layout.MILLISECOND_NS
        self.publish()
        self.watch()

    def publish(self) -> None:
        """Numbers the reports, and has every consumer and the replay agree on them."""
        for seq, report in enumerate(self.reports, 1):
            report["seq"] = seq
        lines = lines_of(self.reports)
        (self.record / layout.STEADY_FEED).write_bytes(b"".join(lines))
        layout.named(self.record, layout.VISITS, "a").write_bytes(b"".join(lines[100:120]))
        digest.of_reports(lines).save(layout.named(self.record, layout.CONSUMERS, "a"))
        digest.of_reports(map(digest.without_receipt, lines)).save(
            layout.named(self.record, layout.REPLAYS, "a"))

    def watch(self, *changes: tuple[int, dict[str, Any]]) -> None:
        """Has `wam status` say each second that all is well, but for these changes by second."""
        with open(self.record / layout.STATUS, "w", encoding="utf-8") as file:
            for second in range(SECONDS):
                asked_ns = self.reports[0]["time_ns"] + second * layout.SECOND_NS
                answer = {"healthy": True, "serving": True, "survives_one_failure": True,
                          "verdict": {"fitness": "fit"}, "asked_ns": asked_ns,
                          "answered_ns": asked_ns + layout.MILLISECOND_NS}
                print(json.dumps(answer | dict(changes).get(second, {})), file=file)

    def at(self, seconds: float) -> int:
        return int(self.reports[0]["time_ns"]) + int(seconds * layout.SECOND_NS)

    def between(self, start_s: float, end_s: float) -> list[Report]:
        return [each for each in self.reports if self.at(start_s) <= each["time_ns"]
                < self.at(end_s)]

    def silence(self, start_s: float, end_s: float) -> None:
        silent = {report["seq"] for report in self.between(start_s, end_s)}
        self.reports = [report for report in self.reports if report["seq"] not in silent]
        self.publish()

    def drop_references(self, start_s: float, end_s: float, only_beacons: bool = False) -> None:
        rows = references.read(self.record)
        lost = (self.at(start_s) < rows["delivered_ns"]) & (rows["delivered_ns"] < self.at(end_s))
        if only_beacons:
            lost &= rows["of_beacon"]
        rows[~lost].tofile(self.record / layout.REFERENCES)

    def fault(self, start_s: float, end_s: float, kind: str, *nodes: str) -> fault_log.Fault:
        return fault_log.Fault(self.at(start_s), self.at(end_s), kind, nodes)

    def log(self, *faults: fault_log.Fault) -> None:
        rows = "".join(fault.row() for fault in faults)
        (self.record / layout.FAULTS).write_text(fault_log.HEADER + rows)

    def broken(self) -> set[str]:
        return {verdict.promise for verdict in check(self.record)[0] if not verdict.kept}

    def assert_breaks(self, *promises: str) -> None:
        """Exactly these are broken."""
        self.assertEqual(self.broken(), set(promises))
