"""The faults. Each function strikes, waits, and mends."""

import contextlib
import signal
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from machine import Machine
from network import OUTSIDE
from rig import Broken, Rig

LENGTH_S = 4  # Long enough for the others to take over the victim's lanes.

Strike = Callable[[Rig, Machine], None]


@dataclass
class Case:
    strike: Strike
    one_machine: bool = True  # It must then be invisible. Otherwise it may hold up reports.
    each_node: bool = True  # Or only once.
    length_s: float = LENGTH_S
    sabotaged_engine: bool = False
    damages_a_disk: bool = False  # In a way that only a scrub finds, so no other may be left out.


def others(rig: Rig, victim: Machine) -> list[Machine]:
    """From the next one round."""
    return rig.machines[victim.number:] + rig.machines[: victim.number - 1]


def hold(fault: contextlib.AbstractContextManager[None], seconds: float = LENGTH_S) -> None:
    with fault:
        time.sleep(seconds)


def restart(*machines: Machine, meanwhile: Callable[[], None] = lambda: None) -> None:
    for machine in machines:
        machine.signal(signal.SIGKILL)
    for machine in machines:
        machine.kill()
    meanwhile()
    time.sleep(LENGTH_S / 2)
    for machine in machines:
        machine.start()


def kill(rig: Rig, victim: Machine) -> None:
    restart(victim)


def pause(seconds: float, rig: Rig, victim: Machine) -> None:
    victim.signal(signal.SIGSTOP)
    time.sleep(seconds)
    victim.signal(signal.SIGCONT)


def kill_etcd(rig: Rig, victim: Machine) -> None:
    victim.kill_etcd()
    time.sleep(1)


def kill_while_catching_up(rig: Rig, victim: Machine) -> None:
    restart(victim)
    time.sleep(0.15 * victim.number)
    restart(victim)


def restart_gently(rig: Rig, victim: Machine) -> None:
    victim.signal(signal.SIGTERM)
    time.sleep(1)
    victim.kill()
    victim.start()


def paths(victim: Machine, hosts: list[int], out: bool = True) -> list[tuple[int, int]]:
    inward = [(host, victim.number) for host in hosts]
    return inward + [(b, a) for a, b in inward if out]


def peers(rig: Rig, victim: Machine) -> list[int]:
    return [machine.number for machine in others(rig, victim)]


def all_paths(rig: Rig, victim: Machine, out: bool = True) -> list[tuple[int, int]]:
    return paths(victim, [OUTSIDE, *peers(rig, victim)], out)


def cut_off(rig: Rig, victim: Machine) -> None:
    hold(rig.network.dropping(all_paths(rig, victim)))


def deafen(rig: Rig, victim: Machine) -> None:
    hold(rig.network.dropping(all_paths(rig, victim, out=False)))


def mute(rig: Rig, victim: Machine) -> None:
    hold(rig.network.dropping([(b, a) for a, b in all_paths(rig, victim, out=False)]))


def cut_pair(rig: Rig, victim: Machine) -> None:
    hold(rig.network.dropping(paths(victim, peers(rig, victim)[:1])))


def cut_from_peers(rig: Rig, victim: Machine) -> None:
    hold(rig.network.dropping(paths(victim, peers(rig, victim))))


def flap(rig: Rig, victim: Machine) -> None:
    for seconds in (0.1, 0.6, 0.25, 0.9, 0.4):
        hold(rig.network.dropping(all_paths(rig, victim)), seconds)
        time.sleep(seconds)


def lose_packets(rig: Rig, victim: Machine) -> None:
    hold(rig.network.dropping(all_paths(rig, victim), percent=5))


def move_away(rig: Rig, victim: Machine) -> None:
    hold(rig.network.delaying(victim.number, 0.030))


def lose_power(torn: bool, rig: Rig, victim: Machine) -> None:
    restart(victim, meanwhile=partial(victim.drop_unsynced, torn))


def empty_disk(rig: Rig, victim: Machine) -> None:
    restart(victim, meanwhile=victim.empty_disk)
    rig.wait_until("repair", lambda: rig.is_whole() and rig.is_safe())


def old_disk(rig: Rig, victim: Machine) -> None:
    restart(victim, meanwhile=victim.restore_old_copy)
    rig.wait_until("repair", lambda: rig.is_whole() and rig.is_safe())


def flip_bits(rig: Rig, victim: Machine) -> None:
    def flip() -> None:
        for kind in ("blocks", "checkpoints", "cuts"):
            victim.flip_bit(kind)

    restart(victim, meanwhile=flip)


def switch(name: str, value: int, rig: Rig, victim: Machine) -> None:
    hold(victim.setting(name, value))


def step_clock(rig: Rig, victim: Machine) -> None:
    for error_s in (10, -10, 3600, -3600):
        hold(victim.setting("clock_error_s", error_s), LENGTH_S / 4)


def start_with_wrong_clock(rig: Rig, victim: Machine) -> None:
    with victim.setting("clock_error_s", (10, -3600, 3600, -10)[victim.number % 4]):
        restart(victim)
        time.sleep(LENGTH_S / 2)


def stop_reading(rig: Rig, victim: Machine) -> None:
    rig.consumers[1].send_signal(signal.SIGSTOP)
    time.sleep(3 * LENGTH_S)
    restart(victim)  # So that it may reconnect to a node that is behind.
    rig.consumers[1].send_signal(signal.SIGCONT)


def reconnect_stations(rig: Rig, victim: Machine) -> None:
    numbers = [machine.number for machine in rig.machines]
    hold(rig.network.dropping([(OUTSIDE, number) for number in numbers]), 2 * LENGTH_S)


def send_backlog(rig: Rig, victim: Machine) -> None:
    rig.play(age_s=600)


def crash_lane(rig: Rig, victim: Machine) -> None:
    tick = rig.status()["tick"] + 40
    for machine in rig.machines:
        machine.set("crash_tick", tick)
    time.sleep(LENGTH_S)
    if not any(node["counters"].get("engine_failures") for node in rig.status()["nodes"]):
        raise Broken("no node counted the crash")


def hang_lane(rig: Rig, victim: Machine) -> None:
    tick = rig.status()["tick"] + 40
    for machine in rig.machines:
        machine.set("hang_tick", tick)

    def was_ended() -> bool:
        return any(node["counters"].get("engine_failures") for node in rig.status()["nodes"])

    rig.wait_until("the end of the lane that hangs", was_ended)


def wrong_copy(of_tile: bool, rig: Rig, victim: Machine) -> None:
    victim.set("wrong_from_tick", 2 if of_tile else 1)
    alarm = "out of service"
    rig.wait_until(alarm, lambda: alarm in [node["state"] for node in rig.status()["nodes"]])
    restart(victim)


def kill_two(rig: Rig, victim: Machine) -> None:
    restart(victim, others(rig, victim)[0])


def old_disk_while_another_is_cut_off(rig: Rig, victim: Machine) -> None:
    with rig.network.dropping(all_paths(rig, others(rig, victim)[0])):
        restart(victim, meanwhile=victim.restore_old_copy)
        time.sleep(LENGTH_S)


def second_failure_in_a_rejoin(rig: Rig, victim: Machine) -> None:
    restart(victim)
    time.sleep(0.12 * victim.number)  # A rejoin takes about 0.4 s.
    restart(others(rig, victim)[0])


def lose_all_power(and_a_disk: bool, rig: Rig, victim: Machine) -> None:
    def harm() -> None:
        for machine in rig.machines:
            machine.drop_unsynced(torn=False)
        if and_a_disk:
            victim.empty_disk()

    restart(*rig.machines, meanwhile=harm)


wider = partial(Case, one_machine=False)

CASES = {
    "kill": Case(kill),
    "pause-0.2s": Case(partial(pause, 0.2)),
    "pause-2s": Case(partial(pause, 2)),
    "pause-60s": Case(partial(pause, 60), length_s=60),
    "kill-etcd": Case(kill_etcd),
    "kill-while-catching-up": Case(kill_while_catching_up),
    "restart-in-turn": Case(restart_gently),
    "cut-off": Case(cut_off),
    "cut-inward": Case(deafen),
    "cut-outward": Case(mute),
    "cut-pair": Case(cut_pair),
    "cut-from-peers": Case(cut_from_peers),
    "flap": Case(flap),
    "lose-packets": Case(lose_packets),
    "distant-site": Case(move_away),
    "power-loss": Case(partial(lose_power, False)),
    "torn-tail": Case(partial(lose_power, True)),
    "empty-disk": Case(empty_disk),
    "old-disk": Case(old_disk),
    "flip-bits": Case(flip_bits, each_node=False, damages_a_disk=True),
    "full-disk": Case(partial(switch, "disk_full", 1)),
    "slow-syncs": Case(partial(switch, "sync_delay_ms", 400)),
    "failed-sync": Case(partial(switch, "syncs_to_fail", 3)),
    "step-clock": Case(step_clock),
    "wrong-clock-at-start": Case(start_with_wrong_clock),
    "stop-reading": Case(stop_reading, each_node=False),
    "backlog": Case(send_backlog, each_node=False),
    "wrong-copy": Case(partial(wrong_copy, False), sabotaged_engine=True),
    "wrong-tile": Case(partial(wrong_copy, True), sabotaged_engine=True),
    "crash-lane": wider(crash_lane, each_node=False, sabotaged_engine=True),
    "hang-lane": wider(hang_lane, each_node=False, sabotaged_engine=True),
    "reconnect-stations": wider(reconnect_stations, each_node=False),
    "kill-two": wider(kill_two),
    "old-disk-and-cut-off": wider(old_disk_while_another_is_cut_off, each_node=False),
    "second-failure-in-rejoin": wider(second_failure_in_a_rejoin),
    "all-power-loss": wider(partial(lose_all_power, False), each_node=False),
    "all-power-loss-and-a-disk": wider(partial(lose_all_power, True), each_node=False),
}
