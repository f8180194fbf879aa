"""A cluster on this machine, set up and changed with the commands of the operations guide.

Each machine is a network namespace. Those, and the means to harm a machine, are the fault suite's.
"""

import argparse
import contextlib
import csv
import json
import subprocess
import time
from pathlib import Path
from typing import Any, Callable

import layout
import watch
from machine import Machine
from network import OUTSIDE, Namespaces

Status = dict[str, Any]
PATIENCE_S = 180
POLL_S = 0.02


class Trouble(Exception):
    """The cluster did not do what its operator was told to expect."""


def list_disabled_stations(path: Path, count: int) -> None:
    """They make a network large, and so its ticks long, with no more traffic."""
    rows = [row | {"enabled": "yes"} for row in layout.table(path)]
    last_id = max(int(row["id"]) for row in rows)
    rows += [rows[0] | {"id": str(last_id + number), "name": f"disabled-{number}", "enabled": "no",
                        "lat": str(float(rows[0]["lat"]) + number / 100)}
             for number in range(1, count + 1)]
    with open(path, "w", newline="", encoding="utf-8") as file:
        writer = csv.DictWriter(file, rows[0], lineterminator="\n")
        writer.writeheader()
        writer.writerows(rows)


class Testbed(contextlib.ExitStack):
    """Ends by killing every node, so that nothing is saved by a clean shutdown."""

    def __init__(self, options: argparse.Namespace, record: Path, zones: list[str],
                 hosts: Namespaces, hosts_taken: int = 0) -> None:
        super().__init__()
        self.wam: Path = options.wam
        self.record = record
        self.data = self.record / "data"
        self.file = self.data / "admin" / "cluster.toml"
        self.network = hosts
        self.outside = self.network.enter(OUTSIDE)
        self.members: dict[str, Machine] = {}
        self.zones = {f"n{number}": zone for number, zone in enumerate(zones, 1)}
        self.machines = hosts_taken
        network = self.record / "network"
        subprocess.run([self.wam, "sim", options.scenario, f"--seed={options.seed}", "--seconds=0",
                        "--out", network], check=True)
        if options.disabled_stations:
            list_disabled_stations(network / "stations.csv", options.disabled_stations)
        self.data.mkdir()
        places = [f"--node={self.place(name, number)}"
                  for number, name in enumerate(self.zones, hosts_taken + 1)]
        subprocess.run([self.wam, "init", self.file.parent, "--network", network, "--disk-gb=1000",
                        f"--retention={options.retention}",
                        f"--report-retention={options.retention}", *places], check=True,
                       stdout=subprocess.DEVNULL)
        for name in self.zones:
            self.install(name, self.file.parent / "bundles" / name)

    def place(self, name: str, machine: int) -> str:
        return f"{name}={self.network.address(machine)}@{self.zones[name]}"

    def install(self, name: str, bundle: Path) -> None:
        """Makes the next machine that node's, with an empty disk, and does not start it."""
        self.machines += 1
        folder = self.data / f"machine-{self.machines}" / name
        folder.parent.mkdir()
        command: list[object] = [*self.network.enter(self.machines), self.wam, "node", "--cluster",
                                 bundle / "cluster.toml", "--name", name, "--data", folder]
        self.members[name] = Machine(self.machines, folder, command,
                                     self.wam.parent / "tests" / "faults" / "libsabotage.so")
        self.callback(self.members[name].kill)
        log = folder.with_suffix(".log")
        log.touch()
        layout.named(self.record, layout.LOGS, f"{name}-{self.machines}").hardlink_to(log)

    def command(self, *words: str) -> None:
        try:
            done = subprocess.run([*self.outside, self.wam, *words, f"--cluster={self.file}"],
                                  capture_output=True, text=True, timeout=PATIENCE_S, check=False)
        except subprocess.TimeoutExpired as error:
            raise Trouble(f"wam {' '.join(words)} did not end") from error
        if done.returncode != 0:
            raise Trouble(f"wam {' '.join(words)} failed: {json.dumps(done.stderr)}")

    def enrol(self, verb: str, name: str) -> None:
        """Gives a new machine to a node, by `add-node` or `replace-node`."""
        bundle = self.data / f"bundle-{self.machines + 1}"
        self.command(verb, self.place(name, self.machines + 1), f"--out={bundle}")
        self.install(name, bundle)

    def block_bytes(self, name: str) -> int:
        total = 0
        for path in self.members[name].folder.glob("blocks/*"):
            with contextlib.suppress(FileNotFoundError):
                total += path.stat().st_size
        return total

    def status(self) -> Status:
        return watch.ask([*self.outside, str(self.wam)], self.file, self.record)

    def wait_until(self, what: str, condition: Callable[[Status], object]) -> Status:
        deadline = time.monotonic() + PATIENCE_S
        while time.monotonic() < deadline:
            status = self.status()
            if "nodes" in status and condition(status):
                return status
            time.sleep(POLL_S)
        raise Trouble(f"waited in vain for {what}: {status.get('problems')}")

    def wait_for_all_clear(self) -> Status:
        status = self.wait_until("the all-clear", lambda status: status["survives_one_failure"])
        for name, machine in self.members.items():
            if machine.ended_by_itself():
                raise Trouble(f"{name} ended by itself")
        return status
