#!/usr/bin/python3
"""Asks `wam status` again and again, and records each answer, until SIGINT or SIGTERM."""

import json
import signal
import subprocess
import threading
import time
from pathlib import Path
from typing import Any

import layout

BETWEEN_QUESTIONS_S = 0.3
COUNTERS_KEPT = ("ticks_to_audit", "overdue_ticks")


def ask(wam: list[str], cluster: Path, record: Path) -> dict[str, Any]:
    """Adds the answer to the record, in one write, so that several may ask at once."""
    asked_ns = time.time_ns()
    answer = subprocess.run([*wam, "status", "--cluster", cluster, "--json"], capture_output=True,
                            check=False).stdout
    status: dict[str, Any] = json.loads(answer or "{}")
    for node in status.get("nodes", []):
        counters = node.pop("counters", {})
        node |= {name: counters.get(name) for name in COUNTERS_KEPT}
    status |= {"asked_ns": asked_ns, "answered_ns": time.time_ns()}
    with open(record / layout.STATUS, "ab", buffering=0) as file:
        file.write(json.dumps(status).encode() + b"\n")
    return status


def main() -> None:
    parser = layout.parser(__doc__)
    parser.add_argument("--cluster", type=Path, required=True)
    options = parser.parse_args()
    options.record.mkdir(parents=True, exist_ok=True)
    stop = threading.Event()
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, lambda *_: stop.set())
    while not stop.wait(BETWEEN_QUESTIONS_S):
        ask([str(options.wam)], options.cluster, options.record)


if __name__ == "__main__":
    main()
