"""Rolling disks back to snapshots, flattening and live migration, while nodes and gateways fail."""

import itertools
import random
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

import nbd
from cluster import require, retry, until
from history import History
from record import DISK_BYTES, Client, Guest, Record, now
from scenarios import ABSENCES, ZONES, scenario
from trial import DISKS


def zone_absent(t, word):
    """Makes a random zone absent in the way that `word` names in `ABSENCES`."""
    return ABSENCES[word](t, t.nodes(random.choice(ZONES)))


@scenario("--gateways 2 --lease 2s --hold 3s")
def disks_are_rolled_back(t):
    """Rolls disks back under guests whose gateway is absent. Those guests then reconnect, and must stay out.

    What is written after the snapshot goes into a branch of the record, so a read in the record itself must never
    return it. The command is accepted once the hold has ended.
    """
    trunk, (old, new) = t.record, ("g1", "g2")
    for number, (ending, word) in enumerate((("stop", "kill"), ("kill", "cut"), ("pause", "kill"), ("cut", "pause"))):
        t.unload()
        for disk in DISKS:
            t.run("disk", "snapshot", disk, f"s{number}")
        t.record = branch = Record(shutil.copy(trunk.path, t.dir / f"branch{number}"))
        t.load(old)
        t.serves(1.5)
        refused = t.attempt("disk", "roll-back", f"hot-1@s{number}", "--yes")
        require(refused.returncode == 6, f"rolling back a disk in use gave {refused}")
        abandoned, t.record = t.guests, trunk
        with zone_absent(t, word), ABSENCES[ending](t, [old]):
            for disk in DISKS:
                command = ("disk", "roll-back", f"{disk}@s{number}", "--yes")
                until(f"{disk} is rolled back", lambda: t.attempt(*command).returncode == 0)
                branch.add("replaced", now(), disk)
            t.load(new)
            t.serves(0.5)
        t.keep_out(abandoned, old, new)
        # The zone that is back has slept through the roll-back to a snapshot.
        with zone_absent(t, "kill"):
            time.sleep(0.5)
        t.read_everything()
        t.settle()
        violations = History(branch.path).violations
        require(not violations, f"before the roll-back to a snapshot: {violations[:3]}")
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
            t.run("disk", "remove", origin + disk, "--yes", "--purge")
        t.read_everything()
        t.settle()
        origin, clone = clone, origin
    require(interrupted, "no crash came in the middle of a flattening")


def begin_migration(t, gateway):
    source = next(name for name in t.gateways() if name != gateway)
    for disk in DISKS:
        t.run("disk", "migrate", disk, "--from", source, "--to", gateway)
    return [Guest(t.record, t[gateway]["socket"], disk, how="destination") for disk in DISKS]


def await_reads(readers):
    until("the destination reads", lambda: all(reader.answers > 20 for reader in readers))


def read_at_destination(t, gateway):
    """Reads the disks at their destination, as QEMU may while the source still writes."""
    readers = begin_migration(t, gateway)
    await_reads(readers)
    return readers


def switch_over(t, readers, gateway):
    """The first write moves a disk. It goes to a cell that no guest uses, since the source's may still be writing."""
    for reader in readers:
        client = Client(t.record, reader.socket, reader.disk, how="destination", beside=reader)
        client.connection.link.settimeout(60)
        require(client.ask("write", 0, 1) == 0 == client.ask("read", 0, 1), f"{gateway} could not take {reader.disk}")
        client.close()
    require(all([reader.stop(60) for reader in readers]), "a read at the destination was never answered")
    t.load(gateway)
    t.serves(0.5)


@scenario("--gateways 2 --lease 2s")
def live_migration(t):
    """The source is idle and still connected at the switch-over, as QEMU's is. Nobody may see an error."""
    new = "g2"
    for word in ("kill", "pause", "cut", "limp", "lossy", "stop"):
        sources = t.guests
        idle = [Client(t.record, guest.socket, guest.disk, beside=guest) for guest in sources]
        readers = read_at_destination(t, new)
        with zone_absent(t, word):
            t.serves(1)
            require(all([guest.stop(60, lives_on=True) for guest in sources]), "a request was never answered")
            switch_over(t, readers, new)
        for client in idle:
            require(client.connection.request(nbd.TRIM, 0, 4096)[0] == nbd.EIO, "the source could still write")
            client.close()
        t.stop(sources)
        t.settle()
        new = {"g1": "g2", "g2": "g1"}[new]


@scenario("--gateways 2 --lease 2s")
def migration_from_a_failing_source(t):
    t.allowed_errors.add("hangup")
    old, new = "g1", "g2"
    for word in ("kill", "pause", "cut", "mute", "stop", "still writing"):
        readers, sources = read_at_destination(t, new), t.guests
        with ExitStack() as stack:
            stack.enter_context(zone_absent(t, random.choice(("kill", "pause"))))
            t.serves(0.5)
            if word in ABSENCES:
                stack.enter_context(ABSENCES[word](t, [old]))
            t.may_fail(sources)
            switch_over(t, readers, new)
        t.keep_out(sources, old, new)
        t.settle()
        t.serves()
        old, new = new, old


@scenario("--gateways 2 --lease 2s")
def source_is_absent_before_the_switch_over(t):
    """A VM's memory takes minutes to copy. Meanwhile the destination reads, and the guest must go on at the source."""
    t.allowed_errors.add("hangup")
    old, new = "g1", "g2"
    for word in ("stop", "kill", "pause", "cut"):
        readers = read_at_destination(t, new)
        for seconds in (0, 4):
            with ABSENCES[word](t, [old]):
                time.sleep(seconds)
            t.serves(1)
        t.settle()
        t.unload()
        switch_over(t, readers, new)
        old, new = new, old


@scenario("--gateways 2 --lease 2s")
def migration_begins_while_its_source_is_gone(t):
    """The destination opens the disks and reads them only after the source has been reported gone."""
    t.allowed_errors.add("hangup")
    old, new = "g1", "g2"
    for word in ("stop", "kill", "pause", "cut"):
        with ABSENCES[word](t, [old]):
            time.sleep(4)
            readers = begin_migration(t, new)
            time.sleep(2)
        t.serves(1)
        await_reads(readers)
        t.unload()
        switch_over(t, readers, new)
        old, new = new, old


@scenario("--gateways 2 --lease 2s --hold 3s")
def new_guest_at_a_gateway_that_is_behind(t):
    """While g1 is cut off, the disk is taken from it or its migration there is called off. Then it grows, and is free."""
    t.run("disk", "create", "hot-2", DISK_BYTES)
    size = DISK_BYTES
    for word, first in itertools.product(("cut", "deaf"), ("g1", "g2")):
        t.unload()
        old = Client(t.record, t[first]["socket"], "hot-2")
        require(old.ask("write", 0, 1) == 0, "a write failed")
        if first == "g2":
            t.run("disk", "migrate", "hot-2", "--from", "g2", "--to", "g1")
            time.sleep(0.3)
        with ThreadPoolExecutor(1) as pool:
            with ABSENCES[word](t, ["g1"]):
                t.run("disk", "migrate", "hot-2", "--cancel")
                take = lambda: Client(t.record, t["g2"]["socket"], "hot-2")
                with closing(retry("the hold ends", take) if first == "g1" else old) as successor:
                    require(successor.ask("write", 0, 1) == 0, "g2 could not write the disk")
                if first == "g1":
                    t.run("gateway", "readmit", "g1", "--disk", "hot-2")
                t.run("disk", "grow", "hot-2", size := size + 4096)
                opening = pool.submit(retry, "g1 opens the disk", lambda: Client(t.record, t["g1"]["socket"], "hot-2"))
                time.sleep(1)
            with closing(opening.result()) as new:
                require(new.ask("read", 0, 1) == 0 == new.ask("write", 0, 1), "a new guest was failed")
                require(new.connection.size == size, "a new guest was told the old size")
        if first == "g1":
            require(old.connection.request(nbd.TRIM, 0, 4096)[0] == nbd.EIO, "the old guest could still write")
            old.close()
        t.load("g1")
        t.serves()
