"""Wipes the nodes of a real cluster in turn, each as soon as status gives the all-clear.

All nodes are restarted once beforehand. An all-clear is false if it comes beside a node that is
down or refilling. At the end every acknowledged reception must export, and replay must match.
"""

import argparse
import random
import sys
import time
from collections import Counter
from pathlib import Path

import checks
import harness
from rig import Broken, Rig, Status

LONGEST_WAIT_S = 90


def falsehood(status: Status) -> str | None:
    if not all(node["answers"] for node in status["nodes"]):
        return "beside a node that was down"
    return "during a refill" if any(node["repairing"] for node in status["nodes"]) else None


def wait_for_all_clear(rig: Rig) -> set[str]:
    """Asks without pause, and returns how the all-clears before the true one were false."""
    false: set[str] = set()
    deadline = time.monotonic() + LONGEST_WAIT_S
    while time.monotonic() < deadline:
        status = rig.status()
        if status["survives_one_failure"]:
            if not (how := falsehood(status)):
                return false
            false.add(how)
    raise Broken(f"no all-clear in {LONGEST_WAIT_S} s: {rig.status()['problems']}")


def wipe_in_turn(options: argparse.Namespace, rig: Rig) -> Counter[str]:
    chance = random.Random(options.seed)
    rig.play()
    time.sleep(options.seconds / 6)
    for machine in rig.machines:
        machine.kill()
    for machine in rig.machines:
        machine.start()
    wait_for_all_clear(rig)
    false: Counter[str] = Counter()
    for turn in range(options.wipes):
        victim = rig.machines[turn % len(rig.machines)]
        victim.kill()
        victim.empty_disk()
        early = rig.status()["survives_one_failure"]
        time.sleep(chance.uniform(0, 0.5))
        victim.start()
        began = time.monotonic()
        hows = wait_for_all_clear(rig) | ({"beside a node that was down"} if early else set())
        false.update(hows)
        waited_s = time.monotonic() - began
        print(f"wipe {turn + 1} of {victim.name}: clear after {waited_s:.1f} s", *hows, flush=True)
    return false


def main() -> int:
    parser = harness.parser(__doc__, seconds=120)
    parser.add_argument("--scenario", default="small")
    parser.add_argument("--nodes", type=int, default=3, choices=range(3, 13), metavar="N")
    parser.add_argument("--wipes", type=int, default=22)
    parser.add_argument("--base-port", type=int, default=28200, help="the first port to use")
    options = parser.parse_args()
    with harness.scratch_folder(options) as scratch:
        traffic = Path(scratch) / "traffic"
        harness.simulate(options.judge, options.scenario, options.seed, options.seconds, traffic)
        with Rig(options.wam.resolve(), traffic, Path(scratch), options.nodes) as rig:
            rig.start_cluster(options.base_port, sabotaged_engine=False)
            false = wipe_in_turn(options, rig)
            print(f"false all-clears in {options.wipes} wipes: {dict(false) or 'none'}", flush=True)
            rig.finish(options.seconds)
        folders = [machine.folder for machine in rig.machines[1:]]
        checks.check_export(rig, folders)
        checks.check_replay(rig, folders)
    print("nothing was lost, and replay matches")
    return 1 if false else 0


if __name__ == "__main__":
    sys.exit(main())
