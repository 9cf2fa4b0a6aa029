"""Rollbacks, flattening and live migration, while nodes and gateways fail."""

import random
import shutil
import time
from contextlib import ExitStack

import nbd
from cluster import require, until
from history import History
from record import Guest, Record
from scenarios import ABSENCES, ZONES, scenario
from trial import DISKS


def zone_absent(t, word):
    return ABSENCES[word](t, t.nodes(random.choice(ZONES)))


def forbid_reconnecting(t):
    for guest in t.guests:
        guest.reconnects = False


def await_failure_of(guests):
    threads = [thread for guest in guests for thread in guest.threads]
    until("the old gateway fails its clients", lambda: not any(thread.is_alive() for thread in threads))


@scenario("--gateways 2 --lease 2s")
def rollbacks(t):
    """What follows the snapshot goes into a branch of the record, so the record itself must never show it."""
    trunk, (old, new) = t.record, ("g1", "g2")
    for number, (ending, word) in enumerate((("stop", "kill"), ("kill", "cut"), ("pause", "kill"), ("cut", "pause"))):
        t.unload()
        for disk in DISKS:
            t.run("disk", "snapshot", disk, f"s{number}")
        t.record = branch = Record(shutil.copy(trunk.path, t.dir / f"branch{number}"))
        t.load(old)
        t.serves(1.5)
        refused = t.attempt("disk", "roll-back", f"hot-1@s{number}", "--yes")
        require(refused.returncode == 6, f"a rollback of a disk in use gave {refused}")
        forbid_reconnecting(t)
        abandoned, t.record = t.guests, trunk
        with zone_absent(t, word), ABSENCES[ending](t, [old]):
            for disk in DISKS:
                command = ("disk", "roll-back", f"{disk}@s{number}", "--yes")
                until(f"{disk} is rolled back", lambda: t.attempt(*command).returncode == 0)
            t.load(new)
            t.serves(0.5)
        await_failure_of(abandoned)
        # The zone that is back has slept through the rollback.
        with zone_absent(t, "kill"):
            time.sleep(0.5)
        t.read_everything()
        t.settle()
        violations = History(branch.path).violations
        require(not violations, f"before the rollback: {violations[:3]}")
        if number % 2:
            for disk in DISKS:
                t.run("disk", "remove", f"{disk}@s{number}", "--yes")
        old, new = new, old


@scenario("--lease 2s")
def flattening(t):
    """The guests move on to a clone. It is flattened under them, and then what it came from is removed."""
    t.allowed_errors.add("hangup")
    origin, clone, interrupted = "", "next-", 0
    for victims, word in ((["g1"], "kill"), (t.everybody(), "cut"), (t.nodes("z1"), "limp"), (["g1"], "lossy")):
        t.unload()
        for disk in DISKS:
            t.run("disk", "snapshot", origin + disk, "base")
            t.run("disk", "clone", f"{origin}{disk}@base", clone + disk)
        t.load("g1", clone)
        t.serves(1)
        with zone_absent(t, word):
            for disk in DISKS:
                t.run("disk", "flatten", clone + disk, "--no-wait")
            interrupted += t.ask("disk", "info", clone + DISKS[-1])["flattening"]
            t.crash(victims)
        t.dev("up", "--detach")
        with zone_absent(t, "kill"):
            t.serves(1)
        for disk in DISKS:
            until(f"{disk} is flat", lambda: not t.ask("disk", "info", clone + disk)["clone_of"])
            t.run("disk", "remove", f"{origin}{disk}@base", "--yes")
            t.run("disk", "remove", origin + disk, "--yes")
        t.read_everything()
        t.settle()
        origin, clone = clone, origin
    require(interrupted, "no crash came in the middle of a flattening")


def visit(t, gateway):
    """Reads the disks at their destination, as QEMU may while the source still writes."""
    for disk in DISKS:
        t.run("disk", "migrate", disk, "--to", gateway)
    visitors = [Guest(t.record, t[gateway]["socket"], disk, how="visit") for disk in DISKS]
    until("the destination reads", lambda: all(visitor.answers > 20 for visitor in visitors))
    return visitors


def switch_over(t, visitors, gateway):
    """The first write moves a disk. It goes to a cell that no guest uses, since the source's may still be writing."""
    for visitor in visitors:
        client = visitor.connect()
        client.connection.link.settimeout(60)
        require(client.ask("write", 0, 1) == 0 == client.ask("read", 0, 1), f"{gateway} could not take {visitor.disk}")
        client.close()
    t.load(gateway)
    t.serves(0.5)
    require(all([visitor.stop(60) for visitor in visitors]), "a read at the destination was never answered")


@scenario("--gateways 2 --lease 2s")
def live_migration(t):
    """The source is idle and still connected at the switch-over, as QEMU's is. Nobody may see an error."""
    new = "g2"
    for word in ("kill", "pause", "cut", "limp", "lossy", "stop"):
        idle = [guest.connect() for guest in t.guests]
        visitors = visit(t, new)
        with zone_absent(t, word):
            t.serves(1)
            t.unload()
            switch_over(t, visitors, new)
        for client in idle:
            require(client.connection.request(nbd.TRIM, 0, 4096)[0] == nbd.EIO, "the source could still write")
            client.close()
        t.settle()
        new = {"g1": "g2", "g2": "g1"}[new]


@scenario("--gateways 2 --lease 2s")
def migration_from_a_failing_source(t):
    t.allowed_errors |= {"hangup", nbd.EIO}
    old, new = "g1", "g2"
    for word in ("kill", "pause", "cut", "mute", "stop", "still writing"):
        visitors, sources = visit(t, new), t.guests
        forbid_reconnecting(t)
        with ExitStack() as stack:
            stack.enter_context(zone_absent(t, random.choice(("kill", "pause"))))
            t.serves(0.5)
            if word in ABSENCES:
                stack.enter_context(ABSENCES[word](t, [old]))
            switch_over(t, visitors, new)
        await_failure_of(sources)
        t.settle()
        t.serves()
        old, new = new, old
