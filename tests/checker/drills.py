"""What a run does to its cluster. A drill's round is repeated while the traffic lasts."""

import contextlib
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Callable

import fault_log
from injector import METERED_S, Injector
from load import LEAD_NS
from surveys import REVEALED_BY_TIMING, misdescribed

DOWN_S = (0, 1, 3, 12)  # The last is long enough for a voter's role to pass on.
PAUSES_S = (0.2, 2, 15)
SINGLE_KINDS = ("kill", "power-loss", "pause", "kill-etcd", "empty-disk", "old-disk", "kill-twice",
                "cut-off", "cut-from-peers", "lose-machine")


def single_fault(do: Injector, kind: str, name: str) -> None:
    seconds = do.draw.choice(DOWN_S)
    if kind == "pause":
        with do.paused(name):
            time.sleep(do.draw.choice(PAUSES_S))
    elif kind == "kill-etcd":
        do.bed.members[name].kill_etcd()
        with do.logged(kind, name):
            time.sleep(1)
    elif kind.startswith("cut-"):
        with do.cut_off(name, from_clients=kind == "cut-off"):
            time.sleep(seconds + 1)
    elif kind == "lose-machine":
        do.replace(name, seconds)
    elif kind == "kill-twice":
        do.crash("kill", seconds, name)
        time.sleep(do.draw.uniform(0.2, 2))
        do.cleared = True  # It is still the one failure that the all-clear was given for.
        do.crash("kill", 1, name)
    else:
        if kind == "old-disk" and not do.bed.members[name].folder.with_suffix(".old").exists():
            do.back_up(name)
            time.sleep(2)
        do.crash(kind, seconds, name)
    do.note_return()


def one_fault(do: Injector) -> None:
    voters, others = do.settle()
    name = do.draw.choice(voters * 2 + others)
    do.back_up(do.draw.choice(voters + others))
    time.sleep(do.draw.choice((0, 0, 3, 12)))
    single_fault(do, do.draw.choice(SINGLE_KINDS), name)


def mixed(do: Injector) -> None:
    """A single fault by itself, just after a node is added, or while another is being retired."""
    voters, others = do.settle()
    leaver, victim = do.draw.sample(voters, 1)[0], do.draw.choice(voters + others)
    kind, size = do.draw.choice(SINGLE_KINDS), len(voters + others)
    if do.draw.random() < 0.5:
        one_fault(do)
    elif size <= do.draw.choice((4, 5)):
        do.add()
        time.sleep(do.draw.uniform(0, 2))
        single_fault(do, kind, victim)
    else:
        with do.retiring(leaver):
            time.sleep(do.draw.choice((0, 0, 0.5, 2)))
            if victim != leaver:
                single_fault(do, kind, victim)


def multiple(do: Injector) -> None:
    """Two voters, every node or every station fails. Then a single fault."""
    voters, others = do.settle()
    kind = do.draw.choice(("kill", "power-loss", fault_log.STATIONS_AWAY))
    if kind == fault_log.STATIONS_AWAY:
        os.killpg(do.load_group, signal.SIGSTOP)
        with do.logged(kind):
            time.sleep(20)
        os.killpg(do.load_group, signal.SIGCONT)
    else:
        do.crash(kind, do.draw.choice((1, 20)), *do.draw.choice((voters[:2], voters + others)))
    do.outlast_excuse()
    single_fault(do, "empty-disk", do.settle()[0][0])


def wipe_in_turn(do: Injector) -> None:
    """Zone by zone, on the all-clear's word alone."""
    for zone in sorted(set(do.bed.zones.values())):
        do.settle()
        do.crash("empty-disk", 0, *(name for name in do.bed.members if do.bed.zones[name] == zone))


def restart_in_turn(do: Injector) -> None:
    """Each as soon as status says `healthy`."""
    for name in list(do.bed.members):
        do.bed.wait_until("healthy", lambda status: status["healthy"])
        do.cleared = True
        do.crash("kill", 0, name, silence_ms=1000)


def fork(do: Injector) -> None:
    """Two voters run ahead of stalled disks. One is retired, and the other loses its disk."""
    (wiped, leaver, behind), others = do.settle()
    stalled = [behind, *others]
    with contextlib.ExitStack() as later:
        with contextlib.ExitStack() as stalls:
            for name in stalled:
                stalls.enter_context(do.bed.members[name].setting("sync_delay_ms", 6000))
            with do.logged("slow-syncs", *stalled):
                time.sleep(2)
                later.enter_context(do.retiring(leaver))
                time.sleep(do.draw.choice((0, 0.1, 0.5)))
            with do.down("kill", *stalled), do.down("empty-disk", wiped):
                stalls.close()
    do.add()
    do.settle()
    time.sleep(5)


def tangle(do: Injector) -> None:
    """Failures that overlap, with one bad disk among them, and perhaps while a voter retires."""
    voters, others = do.settle()
    nodes = voters + others
    bad_disk = do.draw.choice(voters)
    do.back_up(bad_disk)
    with contextlib.ExitStack() as retirement:
        if others:
            leaver = do.draw.choice([name for name in voters if name != bad_disk])
            retirement.enter_context(do.retiring(leaver))
            nodes.remove(leaver)
        mend = {name: contextlib.ExitStack() for name in nodes}
        failed: set[str] = set()
        for _ in range(8):
            name = do.draw.choice(nodes)
            if name in failed:
                mend[name].close()
            elif name == bad_disk:
                kind, bad_disk = do.draw.choice(("old-disk", "empty-disk")), ""
                mend[name].enter_context(do.down(kind, name))
            elif do.draw.random() < 0.5:
                mend[name].enter_context(do.down("kill", name))
            else:
                mend[name].enter_context(do.cut_off(name, from_clients=False))
            failed ^= {name}
            time.sleep(do.draw.choice((0, 0.3, 1.5, 3, 6)))
        for stack in mend.values():
            stack.close()
    if others:
        do.add()


def flicker(do: Injector) -> None:
    """Overlapping faults about as short as the time-outs of a lease and of an election."""
    voters, _ = do.settle()
    mend = {name: contextlib.ExitStack() for name in voters}
    for _ in range(30):
        name, other = do.draw.sample(voters, 2)
        mend[name].close()
        chance = do.draw.random()
        if chance < 0.25:
            mend[name].enter_context(do.paused(name))
        elif chance < 0.5:
            mend[name].enter_context(do.one_way(name, other))
        elif chance < 0.55:
            mend[name].enter_context(do.down("power-loss", name))
        time.sleep(do.draw.choice((0.01, 0.04, 0.1, 0.35, 0.7)))
    for stack in mend.values():
        stack.close()
    if do.draw.random() < 0.5:
        do.settle()
        do.crash("empty-disk", 0, voters[0])


def stalls(do: Injector) -> None:
    """Engines stand still, so that a cut rules on overdue ticks. One fails as that is decided."""
    voters, others = do.settle()
    with contextlib.ExitStack() as stall:
        for name in voters[do.draw.choice((0, 0, 1)):] + others:
            stall.enter_context(do.stalled(name))
        time.sleep(do.draw.choice((0.9, 1.2, 1.5, 2.5)))
    time.sleep(do.draw.uniform(0, 0.2))
    kind = do.draw.choice(("none", "pause", "one-way", "kill", "power-loss", "all"))
    do.draw.shuffle(voters)
    if kind in ("kill", "power-loss"):
        do.crash(kind, 0, voters[0])
    elif kind == "all":
        do.crash("power-loss", 0, *voters)
    elif kind != "none":
        with do.paused(voters[0]) if kind == "pause" else do.one_way(*voters[:2]):
            time.sleep(do.draw.choice((0.1, 0.5, 1.5)))


def overload(do: Injector) -> None:
    """Then one node fails, while what was put off comes in."""
    voters, _ = do.settle()
    do.overload(do.draw.choice((2, 3)), 25)
    time.sleep(do.draw.choice((0, 2, 5)))
    single_fault(do, do.draw.choice(("kill", "power-loss", "pause", "cut-off")), voters[0])


def slow_survivor(do: Injector) -> None:
    """One node has barely the processor time that it needs, and so hands stations to the third."""
    (slow, lost, _), _ = do.settle()
    with ThreadPoolExecutor(1) as pool:
        starved = pool.submit(do.overload, do.draw.choice((0.7, 1)), 25, slow)
        time.sleep(METERED_S + do.draw.choice((2, 8)))
        do.crash(do.draw.choice(("kill", "power-loss", "empty-disk")), 12, lost)
    starved.result()


def amid_fits(do: Injector) -> None:
    """An edit starts a fit, which is in force within a second. Nodes fail meanwhile."""
    def fail() -> None:
        time.sleep(do.draw.uniform(0, 1))
        if do.draw.random() < 0.2:
            do.crash("power-loss", 0, *voters)
            do.outlast_excuse()
        else:
            single_fault(do, do.draw.choice(("kill", "pause", "kill-twice", "empty-disk")),
                         do.draw.choice(voters))
        do.settle()

    voters, _ = do.settle()
    with misdescribed(do, do.draw.choice(REVEALED_BY_TIMING)):
        fail()
    fail()


def fail_amid_ramp(do: Injector) -> None:
    """Within the 7.5 s for which a large network's traffic is let in gradually."""
    time.sleep(do.draw.uniform(0, 7.5))
    single_fault(do, do.draw.choice(("kill", "power-loss", "pause", "cut-off", "empty-disk")),
                 do.draw.choice(list(do.bed.members)))


def fail_as_traffic_begins(do: Injector) -> None:
    time.sleep(LEAD_NS / 1e9)
    fail_amid_ramp(do)


def amid_ramp(do: Injector) -> None:
    """The stations are away until the engine is cold. A node fails as they return."""
    do.settle()
    os.killpg(do.load_group, signal.SIGSTOP)
    with do.logged(fault_log.STATIONS_AWAY):
        time.sleep(22)
    os.killpg(do.load_group, signal.SIGCONT)
    fail_amid_ramp(do)
    do.outlast_excuse()


def dead_then_restart(do: Injector) -> None:
    (dead, restarted, _), _ = do.settle()
    with do.down("kill", dead):
        time.sleep(15)
        do.crash("kill", 0, restarted, silence_ms=10_000)
        time.sleep(15)
    do.settle()


def retire_and_kill(do: Injector) -> None:
    (leaver, killed, _), _ = do.settle()
    with do.retiring(leaver):
        do.crash("kill", 8, killed)
    do.add()


def lose_zone(do: Injector) -> None:
    """After a voter that is alone in its zone has been away long enough to lose its vote."""
    do.settle()
    do.crash("kill", 15, do.draw.choice(("n2", "n3")))
    do.settle()
    do.crash("kill", 8, "n1", "n4")


def old_members(do: Injector) -> None:
    """A node that knows only members who have left is all that clients hear from afresh."""
    *leavers, stayer = do.bed.members
    do.settle()
    for _ in leavers:
        do.add()
    for name in leavers:
        do.settle()
        do.retire(name)
    do.settle()
    with do.cut_off(stayer, from_clients=False):
        do.cleared = True
        do.crash("empty-disk", 0, stayer)
        time.sleep(30)
    do.bed.members[stayer] = do.bed.members.pop(stayer)


def start(do: Injector) -> None:
    for machine in do.bed.members.values():
        machine.start()
    do.settle()


def start_ahead(do: Injector) -> None:
    """Two clocks are a minute ahead until just before the stations connect."""
    with contextlib.ExitStack() as errors:
        for name in ("n1", "n2"):
            errors.enter_context(do.bed.members[name].setting("clock_error_s", 60))
        for machine in do.bed.members.values():
            machine.start()
        time.sleep(10)


@dataclass(frozen=True)
class Drill:
    zones: str  # A letter for each of the first nodes.
    round: Callable[[Injector], None]
    start: Callable[[Injector], None] = start
    as_traffic_begins: Callable[[Injector], None] = lambda _: None


DRILLS = {
    "single": Drill("abc", one_fault),
    "mixed": Drill("abcde", mixed),
    "multiple": Drill("abc", multiple),
    "wipe-in-turn": Drill("abc", wipe_in_turn),
    "restart-in-turn": Drill("abc", restart_in_turn),
    "tangle": Drill("abc", tangle),
    "flicker": Drill("abc", flicker),
    "stalls": Drill("abc", stalls),
    "overload": Drill("abc", overload),
    "slow-survivor": Drill("abc", slow_survivor),
    "amid-fits": Drill("abc", amid_fits),
    "amid-ramp": Drill("abc", amid_ramp, as_traffic_begins=fail_as_traffic_begins),
    "fork": Drill("abcde", fork),
    "dead-then-restart": Drill("abc", dead_then_restart),
    "retire-and-kill": Drill("abcde", retire_and_kill),
    "lose-zone": Drill("abca", lose_zone),
    "old-members": Drill("abc", old_members),
    "clocks-ahead": Drill("abc", one_fault, start_ahead),
}
