"""Makes a record on this machine, with two centres, real agents and a drill, and checks it."""

import argparse
import contextlib
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import layout
from centres_drills import DRILLS, FEED_HOST, STATION_HOSTS, settle
from injector import Injector
from joined_checks import frames_exported
from local_cluster import Process, start, stop
from local_run import CALM_END_S, CALM_START_S, hosts_or_exit, rounds, script
from network import OUTSIDE, Namespaces
from receivers import LEAD_NS
from testbed import PATIENCE_S, Testbed, Trouble

STANDBY_LIFE_S = (3, 20)
FETCH_GAPS_S = 20
LAST_LOSS_S = 10


class Run:
    def __init__(self, options: argparse.Namespace, hosts: Namespaces, beds: list[Testbed]) -> None:
        self.options, self.hosts, self.beds = options, hosts, beds
        self.centres = [Injector(bed, options.seed) for bed in beds]
        self.ended = threading.Event()
        self.stations = [row["id"] for row in layout.table(beds[0].record / "network/stations.csv")
                         if row.get("enabled") != "no"]
        holders = [("station", station) for station in self.stations]
        for role, name in [*holders, ("consumer", "main"), ("consumer", "standby")]:
            subprocess.run([options.wam, "issue", role, name, f"--out={self.bundle(name)}",
                            *(f"--cluster={bed.file}" for bed in beds)],
                           check=True, capture_output=True)

    def bundle(self, holder: str) -> str:
        return str(self.options.record / "bundles" / holder)

    def feed(self, holder: str, out: str, *more: str) -> Process:
        return start(*self.hosts.enter(FEED_HOST), self.options.wam, "feed", *more,
                     f"--cluster={self.bundle(holder)}", out=self.options.record / out,
                     log=layout.named(self.options.record, layout.LOGS, holder))

    def keep_restarting_standby(self) -> None:
        draw = random.Random(self.options.seed)
        file = f"--joined-file={self.options.record / layout.STANDBY_FILE}"
        while not self.ended.is_set():
            with self.feed("standby", layout.STANDBY_FEED, file) as feed:
                if self.ended.wait(draw.uniform(*STANDBY_LIFE_S)):
                    time.sleep(FETCH_GAPS_S)
                feed.send_signal(draw.choice((signal.SIGKILL, signal.SIGTERM)))

    def agents(self, cleanup: contextlib.ExitStack, only_spool: bool) -> list[Process]:
        agents = []
        for number, row in enumerate(layout.await_beast_ports(self.options.record)):
            source = (f"--file={os.devnull}" if only_spool
                      else f"--beast={self.hosts.address(OUTSIDE)}:{row['port']}")
            agents.append(start(
                *self.hosts.enter(STATION_HOSTS[number % 2]), self.options.wam, "station", source,
                f"--cluster={self.bundle(row['id'])}", f"--id={row['id']}",
                f"--receiver={row['receiver']}",
                log=layout.named(self.options.record, layout.LOGS, f"station-{row['id']}")))
            cleanup.callback(stop, agents[-1])
        return agents

    def drill(self, cleanup: contextlib.ExitStack) -> None:
        """Ends with a centre down, which must get the rest from restarted agents' spools."""
        options, draw = self.options, random.Random(self.options.seed)
        begin = time.monotonic() + LEAD_NS / layout.SECOND_NS
        load = start(*self.hosts.enter(OUTSIDE), *script("receivers", options),
                     f"--wam={options.wam}", f"--scenario={options.scenario}",
                     f"--seed={options.seed}", f"--seconds={options.seconds}",
                     f"--address={self.hosts.address(OUTSIDE)}", log=options.record / "load.log")
        cleanup.callback(lambda: os.killpg(load.pid, signal.SIGKILL) if load.poll() is None else 0)
        agents = self.agents(cleanup, only_spool=False)
        time.sleep(begin + CALM_START_S - time.monotonic())
        settle(self.centres)
        for _ in rounds(begin + options.seconds - CALM_END_S):
            DRILLS[options.drill](self.centres, draw)
        time.sleep(max(0, begin + options.seconds - LAST_LOSS_S - time.monotonic()))
        last = draw.choice(self.centres)
        with last.down("kill", *last.bed.members):
            load.wait()
            time.sleep(2)
            for agent in agents:
                stop(agent)
        failed = [agent for agent in self.agents(cleanup, only_spool=True)
                  if agent.wait(PATIENCE_S) != 0]
        if failed:
            raise Trouble(f"{len(failed)} agents could not empty their spools")
        for do in self.centres:
            do.settle()

    def fly(self) -> None:
        for bed in self.beds:
            for machine in bed.members.values():
                machine.start()
        with contextlib.ExitStack() as cleanup:
            for do in self.centres:
                do.settle()
                cleanup.callback(stop, start(
                    *do.bed.outside, self.options.wam, "feed", f"--cluster={do.bed.file}",
                    log=do.bed.record / "feed.log", out=do.bed.record / layout.STEADY_FEED))
            cleanup.callback(stop, self.feed(
                "main", layout.STEADY_FEED,
                f"--joined-file={self.options.record / layout.JOINED_FILE}"))
            cleanup.enter_context(ThreadPoolExecutor(1)).submit(self.keep_restarting_standby)
            cleanup.callback(self.ended.set)
            try:
                self.drill(cleanup)
            except (Trouble, subprocess.TimeoutExpired) as trouble:
                (self.options.record / layout.TROUBLE).write_text(str(trouble))


def audit(options: argparse.Namespace, bed: Testbed) -> None:
    """With one folder left out."""
    folders = random.Random(options.seed).sample([each.folder for each in bed.members.values()], 2)
    with (open(bed.record / "audit.log", "wb") as log,
          open(bed.record / layout.REPLAYED, "wb") as replayed):
        subprocess.run([*script("audit", argparse.Namespace(record=bed.record)), *folders,
                        f"--wam={options.wam}", "--name=two"], stderr=log, check=False)
        subprocess.run([options.wam, "replay", "--published", *folders], stdout=replayed,
                       stderr=log, check=False)
        with subprocess.Popen([options.wam, "export", "--unsorted", *folders], stderr=log,
                              stdout=subprocess.PIPE) as export:
            assert export.stdout
            frames_exported(export.stdout).save(bed.record / layout.FRAMES)


def main() -> int:
    parser = layout.parser(__doc__)
    layout.add_traffic_options(parser)
    parser.add_argument("--drill", choices=DRILLS, default="lose-centre")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    options.record = options.record.resolve()
    options.record.mkdir(parents=True)
    with contextlib.ExitStack() as cleanup:
        hosts = cleanup.enter_context(hosts_or_exit(max(STATION_HOSTS)))
        beds = [cleanup.enter_context(Testbed(options, options.record / name, list("abc"), hosts,
                                              hosts_taken=3 * number))
                for number, name in enumerate(layout.CENTRES)]
        Run(options, hosts, beds).fly()
    for bed in beds:
        audit(options, bed)
    status = subprocess.call(script("check", options))
    if status == 0:
        for bed in beds:
            shutil.rmtree(bed.data)
    return status


if __name__ == "__main__":
    sys.exit(main())
