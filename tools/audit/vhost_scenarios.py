"""Guests on vhost-user-blk, which must see no error while their gateways restart and they move between them."""

import random
import time
from collections import Counter
from contextlib import contextmanager
from pathlib import Path

from cluster import TIMEOUT_SECONDS, in_background, require, until
from layers import zone_absent
from record import Guest
from scenarios import fault_round, scenario, snapshots_of
from trial import DISKS
from vhost import Machine


@contextmanager
def machines(t, *settings):
    """Puts the load into a machine for each disk, on g1. Yields the machines."""
    t.unload()
    for gateway in t.gateways():
        (t.dir / gateway / "vhost").mkdir()
        path, added = Path(t[gateway]["command"][-1]), ['vhost_folder = "vhost"', *settings]
        with t.down("stop", [gateway]):
            kept = [line for line in path.read_text().splitlines() if not line.startswith(tuple(s.split()[0] for s in added))]
            path.write_text("\n".join(kept + added) + "\n")
    t.settle()
    running = [Machine(t.dir / "g1/vhost", disk) for disk in DISKS]
    t.guests = [Guest(t.record, machine, machine.disk) for machine in running]
    t.serves(1)
    yield running
    t.serves()
    t.unload()
    for machine in running:
        machine.stop()
    t.load("g1")


@contextmanager
def migrations(t, running, gateways_fail=False):
    """Each machine moves to and fro, with requests in flight. A move that cannot begin is given up."""
    moves = Counter()

    def move(machine):
        time.sleep(random.uniform(0, 1))
        there = next(gateway for gateway in t.gateways() if t.dir / gateway not in machine.path.parents)
        here = next(gateway for gateway in t.gateways() if t.dir / gateway in machine.path.parents)
        answer = t.attempt("disk", "migrate", machine.disk, "--from", here, "--to", there)
        if "gateway readmit" in answer.stderr:
            require(gateways_fail, f"{there} is barred from {machine.disk}, although no gateway has failed")
            # That gateway was gone when the machine left it, and so could not tell that the old process has ended.
            t.attempt("gateway", "readmit", there, "--disk", machine.disk)
        elif answer.returncode == 0:
            t.say(machine, "is to move to", there)
            moves[machine.migrate(t.dir / there / "vhost", TIMEOUT_SECONDS)] += 1
            guest = next(guest for guest in t.guests if guest.socket is machine)
            goal = guest.acknowledged + len(guest.threads) + 1
            until(f"{machine} writes after its move", lambda: guest.acknowledged >= goal, TIMEOUT_SECONDS)

    with in_background(*(lambda machine=machine: move(machine) for machine in running)):
        yield
    t.say("moved", moves[True], "times, and gave up", moves[False])
    require(moves[True] > len(running), "the machines hardly moved")


@scenario("--lease 2s")
def vhost_gateway_restarts(t):
    with machines(t):
        for word in ("kill", "pause", "cut", "stop", "lossy", "limp"):
            with zone_absent(t, word):
                for ending in ("kill", "stop", "kill"):
                    with t.down(ending, ["g1"]):
                        pass
                    t.serves(random.random())
            t.settle()


@scenario("--lease 1s --grace 5s")
def vhost_in_a_random_mix(t):
    with snapshots_of(t), machines(t):
        for _ in range(3):
            fault_round(t)


@scenario("--gateways 2 --lease 2s")
def vhost_migrations_while_zones_fail(t):
    with snapshots_of(t), machines(t) as running, migrations(t, running):
        for word in ("kill", "pause", "cut", "stop", "lossy", "limp"):
            with zone_absent(t, word):
                t.serves(4)
            t.settle()


@scenario("--gateways 2 --lease 1s --grace 5s")
def vhost_migrations_in_a_random_mix(t):
    with snapshots_of(t), machines(t) as running, migrations(t, running, gateways_fail=True):
        for _ in range(3):
            fault_round(t)
            t.serves(2)
