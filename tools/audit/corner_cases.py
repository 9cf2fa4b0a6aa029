"""The narrowest cases of the promises: a bare majority, a cold start on an old drive, no good copy, and no space."""

import itertools
import random
import signal
import subprocess
import threading
import time
from contextlib import closing, nullcontext
from pathlib import Path

import nbd
from cluster import invert, require, retry, until
from layers import zone_absent
from record import DISK_BYTES, OBJECT_BYTES, Client
from scenarios import scenario


def probe(t, disk="hot-1"):
    """A recorded client of its own on g1, for single requests."""
    client = retry(f"{disk} can be opened", lambda: t.writer(disk))
    client.connection.link.settimeout(60)
    return closing(client)


def quiet_cell(index):
    """The middle of an object of `hot-1`, where no guest goes."""
    return (index * OBJECT_BYTES + OBJECT_BYTES // 2) // 4096


@scenario("--nodes 3")
def either_of_two_dead_nodes_is_enough(t):
    for (first, last), together in itertools.product(itertools.permutations(t.nodes(), 2), (True, False)):
        if together:
            t.signal(signal.SIGKILL, [first, last])
        for name in random.sample([first, last], 2):
            t.dev("kill", name)
        time.sleep(random.choice((0, 1, 7)))
        t.dev("start", first)
        t.serves()
        t.read_everything()
        t.dev("start", last)
        t.settle()


@scenario("--nodes 15 --zones 5 --lease 2s")
def old_folder_at_a_cold_start(t):
    """The copy is from before a restart that has only just ended, and the one replica with the write comes last."""
    t.allowed_errors.add("hangup")
    for index in (1, 2, 3):
        absent, amnesiac, last = random.sample(t.ask("disk", "locate", "hot-1", index * OBJECT_BYTES)["replicas"], 3)
        with t.down("stop", [amnesiac]):
            t.copy_folder(amnesiac)
            t.await_count("away", 1)
        t.await_count("up", len(t.nodes()))
        t.signal(signal.SIGKILL, [absent])
        with probe(t) as client:
            require(client.ask("write", quiet_cell(index), 1) == 0, "two replicas refused a write")
        t.crash(t.everybody())
        t.put_back(amnesiac)
        t.dev("start", *t.everybody(but=[last]))
        with probe(t) as client:
            reader = threading.Thread(target=client.ask, args=["read", quiet_cell(index), 1], daemon=True)
            reader.start()
            reader.join(5)
            require(reader.is_alive(), "a read was answered, though no running node had the last write")
            t.dev("start", last)
            until("the read is answered", lambda: not reader.is_alive())
        t.settle()
        t.serves()


def late_rollback(gateway_survives):
    """One replica is rebooting, the power fails, a second replica's store comes back a moment old, and the third stays off."""

    def run(t):
        t.allowed_errors.add("hangup")
        for index in (1, 2, 3):
            away, amnesiac, last = random.sample(t.ask("disk", "locate", "hot-1", index * OBJECT_BYTES)["replicas"], 3)
            t.dev("stop", away)
            t.serves(6)
            store, copy = Path(t[amnesiac]["data"]) / "store", t.dir / "store.old"
            with probe(t) as client:
                t.signal(signal.SIGSTOP, [amnesiac])
                subprocess.run(["cp", "--sparse=always", store, copy], check=True)
                t.signal(signal.SIGCONT, [amnesiac])
                require(client.ask("write", quiet_cell(index), 1) == 0, "two replicas refused a write")
                victims = t.everybody(but=[away] + ["g1"] * gateway_survives)
                t.signal(signal.SIGSTOP, victims)
                t.crash(victims)
                copy.replace(store)
                t.dev("start", *t.everybody(but=[last]))
                with nullcontext(client) if gateway_survives else probe(t) as asker:
                    reader = threading.Thread(target=asker.ask, args=["read", quiet_cell(index), 1], daemon=True)
                    reader.start()
                    reader.join(12)
                    if not reader.is_alive():
                        t.require_right_answers(t.history())
                    t.dev("start", last)
                    until("the read is answered, with no operator", lambda: not reader.is_alive())
            t.settle()
            t.serves()

    return run


scenario("--nodes 15 --zones 5 --lease 2s", "late_rollback")(late_rollback(gateway_survives=False))
scenario("--nodes 15 --zones 5 --lease 2s", "late_rollback_under_a_running_gateway")(late_rollback(gateway_survives=True))


@scenario("--nodes 15 --zones 5 --lease 2s")
def ordinary_blackouts_need_no_operator(t):
    """No store is old. Either a node was rebooting and all return, or all were there and one does not return."""
    t.allowed_errors.add("hangup")
    for was_rebooting in (True, False, True, False):
        replica = random.choice(t.ask("disk", "locate", "hot-1", OBJECT_BYTES)["replicas"])
        if was_rebooting:
            t.dev("stop", replica)
            t.serves(3)
        t.signal(signal.SIGSTOP, t.everybody())
        t.crash(t.everybody())
        t.dev("start", *t.everybody(but=[] if was_rebooting else [replica]))
        t.serves(1)
        t.read_everything()
        t.dev("start", replica)
        t.settle()


@scenario("--nodes 3")
def lost_blocks_outlast_a_coalesce(t):
    """One block is lost in a snapshot, and one in the layer above it.

    After the coalesce both must still read as errors. Neither may turn into zeroes, or into its older data.
    """
    under, over = lost = quiet_cell(1), quiet_cell(2)
    with probe(t) as client:
        errors = [client.ask("write", cell, 2) for cell in lost]
        t.run("disk", "snapshot", "hot-1", "coalesced")
        errors.append(client.ask("write", over, 1))
    require(not any(errors), f"writes gave {errors}")
    t.unload()
    t.settle()
    t.dev("down")
    for copy in [copy for cell in lost for copy in t.copies("hot-1", cell * 4096)]:
        with open(Path(t[copy["node"]]["data"]) / "store", "r+b") as file:
            invert(file.fileno(), copy["file_offset"] + 100, 64)
    t.dev("up", "--detach")
    t.load("g1")
    # A coalesce reads no data. So it meets one loss that is known, and one that is not.
    with probe(t) as client:
        t.may_fail([client])
        require(client.ask("read", under, 1) == nbd.EIO, "a block with no good copy gave no error")
    with zone_absent(t, "kill"):
        t.run("disk", "remove", "hot-1@coalesced", "--yes")
        t.serves(2)
    until("the snapshot is coalesced away", lambda: not t.ask("disk", "info", "hot-1")["coalescing"])
    t.settle(has_lost_blocks=True)
    with probe(t) as client:
        t.may_fail([client])
        for cell in lost:
            steps = (("read", cell), ("read", cell + 1), ("write", cell), ("read", cell))
            errors = [client.ask(kind, place, 1) for kind, place in steps]
            require(errors == [nbd.EIO, 0, 0, 0], f"{steps} gave {errors}")
    require(t.history().errors()[nbd.EIO] == len(lost) + 1, "a guest got an error for a block that was not lost")
    until("status names no lost block", lambda: "BLOCKS_LOST" not in t.attempt("status").stdout)


@scenario("--nodes 3 --lease 2s --capacity 120M")
def full_cluster_reads_and_overwrites(t):
    """A full cluster must serve reads and overwrites, even just after its gateway has died with writes under way."""
    t.allowed_errors |= {"hangup", nbd.ENOSPC}
    with probe(t) as client:
        require(client.ask("write", quiet_cell(1), 16) == 0, "the cluster is full too early")
    t.run("disk", "create", "wide-filler", DISK_BYTES)
    for name in t.nodes():
        with probe(t, "wide-filler") as filler:
            errors = {filler.ask("write", cell, 256) for cell in range(0, DISK_BYTES // 4096, 256)}
        require(nbd.ENOSPC in errors, "128 MiB fitted into 120 MiB")
        t.serves(2)
        with t.down("kill", ["g1"]):
            t.unload()
        t.read_everything()
        t.settle()
        with t.down("kill", [name]), probe(t) as client:
            errors = [client.ask(kind, quiet_cell(1), 16) for kind in ("read", "write", "read")]
            require(not any(errors), f"without {name}, what needs no space gave {errors}")
        t.settle()
        t.load("g1")
