"""Scenarios for backups, growing disks and long families of snapshots and clones, checked against an exact model."""

import random
import time
from collections import Counter
from contextlib import contextmanager

import nbd
from cluster import in_background, require, until
from disk_model import BLOCK, ModelledDisks
from interface import first_block
from layers import zone_absent
from record import MIB
from scenarios import fault_round, scenario


@contextmanager
def modelled_disks(t, count, gateways, kind=ModelledDisks):
    """Runs `count` models in the background. Yields a function that raises the first violation that they have found."""
    models = [kind(t, f"e{number}-", gateways) for number in range(count)]
    with in_background(*(model.step for model in models)) as check:
        yield check
    for model in models:
        model.clear()
    done = sum((model.done for model in models), Counter())
    t.say("the models did", dict(done))
    require(done["apply"] and done["grow"], f"the models did too little: {dict(done)}")


@scenario("--gateways 2 --lease 2s")
def backups_while_zones_and_gateways_fail(t):
    with modelled_disks(t, 6, ["g1", "g2"]) as check:
        for word in ("kill", "pause", "cut", "stop", "lossy", "kill"):
            with zone_absent(t, word):
                time.sleep(3)
                with t.down(random.choice(("kill", "stop")), ["g2"]):
                    time.sleep(1)
            t.settle()
            time.sleep(1.5)
            check()


@scenario("--gateways 2 --lease 1s --grace 5s")
def backups_in_a_random_mix(t):
    t.allowed_errors.add("hangup")
    with modelled_disks(t, 6, ["g1", "g2"]) as check:
        for _ in range(3):
            time.sleep(3)
            fault_round(t)
            check()


@scenario("--gateways 2 --nodes 12 --zones 4")
def snapshots_are_removed_under_their_readers(t):
    """The readers' gateway limps, so it hears late of each coalesce.

    A read may fail only if its snapshot was removed, and none may return wrong data.
    """
    size, removed, readers = 64 * BLOCK, set(), []

    def read(name, expected):
        connection = nbd.Connection(t["g2"]["socket"], name)

        def again():
            try:
                error, data = connection.request(nbd.READ, 4 * MIB - size // 2, size)
            except OSError:
                error = "hangup"
            require(name in removed if error else data == expected, f"{name} gave {error or 'wrong data'}")
            time.sleep(0.2 if error else 0)

        return again

    for disk in (f"family{number}" for number in range(4)):
        t.run("disk", "create", disk, "8M")
        guest, held, names = nbd.Connection(t["g1"]["socket"], disk), bytearray(size), []
        for number in range(5):
            for at in random.sample(range(0, size, BLOCK), 20):
                held[at : at + BLOCK] = data = random.choice((random.randbytes(BLOCK),) * 3 + (bytes(BLOCK),))
                request = (nbd.WRITE, data) if any(data) else (nbd.TRIM, b"")
                require(guest.request(request[0], 4 * MIB - size // 2 + at, BLOCK, request[1])[0] == 0, "a write failed")
            t.run("disk", "snapshot", disk, f"s{number}")
            names.append(f"{disk}@s{number}")
            readers.append(read(names[-1], bytes(held)))
            if number == 3:
                t.run("disk", "clone", names.pop(), f"of-{disk}")
                readers.append(read(f"of-{disk}", bytes(held)))
        guest.close()
        with in_background(*readers), t.limping(["g2"]):
            for name in random.sample(names, len(names)):
                removed.add(name)
                t.run("disk", "remove", name, "--yes", "--purge")
                time.sleep(random.uniform(0, 1))
            until("the coalesces end", lambda: not t.ask("disk", "info", disk)["coalescing"])
        readers.clear()


@scenario()
def diffs_that_do_not_fit_are_refused(t):
    """Each refusal must leave the disk as it was."""
    raw, diff, spoiled = (t.dir / name for name in ("raw", "diff", "spoiled"))
    for disk in ("source", "stranger"):
        t.run("disk", "create", disk, "8M")
        first_block(t, "g1", disk, disk[1].encode() * 4096)
        t.run("disk", "snapshot", disk, "monday")
    first_block(t, "g1", "source", b"2" * 4096)
    t.run("disk", "snapshot", "source", "tuesday")
    t.run("disk", "export", "source@monday", raw)
    t.run("disk", "export", "source@tuesday", diff, "--since", "monday")
    t.run("disk", "import", raw, "restored", "--raw")
    t.run("disk", "snapshot", "restored", "monday")
    accepted = []

    def refuses(what, file, disk="restored"):
        before = first_block(t, "g1", disk)
        if t.attempt("disk", "apply", file, disk).returncode == 0 or first_block(t, "g1", disk) != before:
            accepted.append(what)

    def reset(*snapshots):
        t.run("disk", "roll-back", "restored@monday", "--yes")
        for name in snapshots:
            t.attempt("disk", "remove", f"restored@{name}", "--yes")

    whole = diff.read_bytes()
    for at in (0, 20, 40, len(whole) // 2, len(whole) - 18, len(whole) - 1):
        spoiled.write_bytes(whole[:at])
        refuses(f"cut short at {at}", spoiled)
        spoiled.write_bytes(whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :])
        refuses(f"damaged at {at}", spoiled)
    first_block(t, "g1", "restored", b"x" * 4096)
    refuses("written since", diff)
    t.run("disk", "snapshot", "restored", "other")
    refuses("written before a later snapshot", diff)
    reset("other")
    guest = nbd.Connection(t["g1"]["socket"], "restored")
    refuses("in use", diff)
    guest.close()
    time.sleep(1)
    reset("tuesday")
    t.run("disk", "snapshot", "restored", "tuesday")
    refuses("its snapshot's name is taken", diff)
    reset("tuesday")
    refuses("of another disk that has a snapshot of the same name", diff, "stranger")
    require(not accepted, f"a diff changed a disk, though: {accepted}")
    t.run("disk", "apply", diff, "restored")
    require(first_block(t, "g1", "restored@tuesday") == b"2" * 4096, "a sound diff was not applied")
