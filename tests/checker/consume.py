#!/usr/bin/python3
"""Runs three consumers until SIGINT or SIGTERM. Start it before the load.

The steady one is never restarted. The resuming one is killed now and then, and goes on from the
next seq. The visitor comes and goes without a seq.
"""

import itertools
import json
import random
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Iterator

import digest
import layout

RESUMER_LIFE_S = (10, 40)
RESUMER_ABSENCES_S = (0, 0, 1, 5, 30)
CATCH_UP_S = 5
VISIT_S = 2
BETWEEN_VISITS_S = 5


class Consumers:
    def __init__(self, wam: Path, cluster: Path, record: Path, seed: int) -> None:
        self.feed = [str(wam), "feed", "--cluster", str(cluster)]
        self.record = record
        self.draw = random.Random(seed)
        self.stop = threading.Event()

    def steady(self) -> None:
        self.listen(self.record / layout.STEADY_FEED, None)

    def visit(self) -> None:
        for number in itertools.count():
            if self.stop.wait(BETWEEN_VISITS_S):
                return
            self.listen(layout.named(self.record, layout.VISITS, f"{number:05}"), VISIT_S)

    def listen(self, out: Path, seconds: float | None) -> None:
        with open(out, "wb") as file, subprocess.Popen(self.feed, stdout=file) as feed:
            self.stop.wait(seconds)
            feed.terminate()

    def resume(self) -> None:
        out = layout.named(self.record, layout.CONSUMERS, "resuming")
        digest.of_reports(self.resumed()).save(out)

    def resumed(self) -> Iterator[bytes]:
        """Every whole line over all of the resuming consumer's lives."""
        next_seq = 1
        while True:
            last_life = self.stop.is_set()
            life_s = CATCH_UP_S if last_life else self.draw.uniform(*RESUMER_LIFE_S)
            line = b""
            for line in self.live(next_seq, life_s, threading.Event() if last_life else self.stop):
                yield line
            if line:
                next_seq = json.loads(line)["seq"] + 1
            elif last_life:
                return
            self.stop.wait(self.draw.choice(RESUMER_ABSENCES_S))

    def live(self, from_seq: int, life_s: float, cut_short: threading.Event) -> Iterator[bytes]:
        command = [*self.feed, f"--from-seq={from_seq}"]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as feed:
            def kill_later() -> None:
                cut_short.wait(life_s)
                feed.kill()

            threading.Thread(target=kill_later, daemon=True).start()
            assert feed.stdout
            yield from (line for line in feed.stdout if line.endswith(b"\n"))


def main() -> None:
    parser = layout.parser(__doc__)
    parser.add_argument("--cluster", type=Path, required=True)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    options.record.mkdir(parents=True, exist_ok=True)
    consumers = Consumers(options.wam, options.cluster, options.record, options.seed)
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, lambda *_: consumers.stop.set())
    with ThreadPoolExecutor(3) as pool:
        running = [pool.submit(each) for each in (consumers.resume, consumers.steady,
                                                  consumers.visit)]
    for consumer in running:
        consumer.result()
    print("the consumers have stopped", file=sys.stderr)


if __name__ == "__main__":
    main()
