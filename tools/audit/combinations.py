"""Features that were each tried alone, tried at once: takeovers, operators, waves and full stores, under faults."""

import random
import subprocess
import time
from contextlib import contextmanager

import nbd
from backups import estates
from cluster import meanwhile, require, until
from corners import probe
from ghosts import HauntedEstate
from layers import zone_absent
from machines import machines, migrations
from record import DISK_BYTES, Guest
from scenarios import random_mix, scenario, snapshots_of, storm


@scenario("--gateways 2 --lease 2s")
def ghosts_while_zones_and_gateways_fail(t):
    with estates(t, 6, ["g1", "g2"], HauntedEstate) as check:
        for word in ("kill", "pause", "cut", "stop", "lossy", "limp"):
            with zone_absent(t, word):
                time.sleep(2)
                with random.choice((t.down("kill", ["g2"]), t.down("pause", ["g2"]), t.cut(["g2"]), t.limping(["g2"]))):
                    time.sleep(random.choice((1, 4)))
            t.settle()
            time.sleep(1.5)
            check()


def ghosts_in_a_random_mix(gateways):
    def run(t):
        t.allowed_errors.add("hangup")
        with estates(t, 6, gateways, HauntedEstate) as check:
            for _ in range(3):
                time.sleep(3)
                storm(t)
                check()

    return run


scenario("--gateways 3 --lease 1s --grace 5s", "ghosts_in_a_random_mix")(ghosts_in_a_random_mix(["g1", "g2", "g3"]))
scenario("--nodes 4 --lease 1s --grace 5s", "ghosts_on_the_nodes_own_gateways")(ghosts_in_a_random_mix(["n1", "n3", "n4"]))


@contextmanager
def restless_operator(t):
    """Gives any order that may be refused if it is unsafe, and in the end takes back those that would last."""

    def order():
        name = random.choice(t.nodes())
        orders = [("node", "drain", name), ("node", "undrain", name), ("node", "weight", name, random.choice((20, 100, 400)))]
        orders += [("recovery", "pause"), ("recovery", "resume"), ("recovery", "resume"), ("scrub", name)]
        orders += [("maintenance", "begin", name, "--for", "3s"), ("maintenance", "end", name)]
        words = random.choice(orders)
        t.say(*words, "->", t.attempt(*words).returncode)
        time.sleep(random.uniform(0, 1))

    with meanwhile(order, order):
        yield
    for words in [("recovery", "resume")] + [("node", "undrain", name) for name in t.nodes()]:
        until(f"{words} is carried out", lambda: t.attempt(*words).returncode == 0)


@scenario("--nodes 8 --zones 4 --gateways 2 --lease 1s --grace 5s")
def everything_at_once(t):
    with snapshots_of(t), machines(t) as running, migrations(t, running, gateways_fail=True):
        with estates(t, 3, ["g1", "g2"], HauntedEstate) as check:
            for _ in range(3):
                storm(t, beside=restless_operator(t))
                t.serves(3)
                check()


@scenario("--nodes 9 --gateways 2 --lease 2s")
def rolls_beside_migrations_and_joins(t):
    """The first roll is killed, and the second goes on from there."""
    reboot = "; ".join(f"{t.program} dev {verb} --dir {t.dir} {{}}" for verb in ("kill", "start"))
    roll = ("maintenance", "roll", "--exec", reboot, "--timeout", "90s")
    with snapshots_of(t), machines(t) as running, migrations(t, running), estates(t, 3, ["g1", "g2"], HauntedEstate):
        for _ in range(3):
            pids = {name: t[name]["pid"] for name in t.nodes()}
            first = subprocess.Popen([t.program, "--config", t.dir / "admin.toml", *roll], stderr=subprocess.DEVNULL)
            time.sleep(random.uniform(0.3, 2))
            first.kill()
            first.wait()
            t.dev("add", "--nodes", 1)
            t.run(*roll)
            require(all(t[name]["pid"] != pid for name, pid in pids.items()), "a node was not rebooted")
            t.settle()


def overwrite(t, disk):
    """Returns the errors."""
    with probe(t, disk) as filler:
        return {filler.ask("write", cell, 256) for cell in range(512, DISK_BYTES // 4096, 256)}


@scenario("--nodes 3 --gateways 2 --lease 2s --capacity 400M")
def snapshots_fill_the_cluster(t):
    """Whatever has happened to it while it was full, removing the snapshots must bring back the room."""
    t.allowed_errors |= {"hangup", nbd.ENOSPC}
    t.run("disk", "create", "wide-filler", DISK_BYTES)
    for trouble in ("wipe", "kill", "flatten", "cold start"):
        until("there is room again", lambda: overwrite(t, "wide-filler") == {0})
        snapshots = []
        while not snapshots or nbd.ENOSPC not in overwrite(t, "wide-filler"):
            require(len(snapshots) < 4, "more was stored than the stores hold")
            snapshots.append(f"wide-filler@s{len(snapshots)}")
            t.run("disk", "snapshot", *snapshots[-1].split("@"))
        t.serves(1)
        if trouble == "flatten":
            t.run("disk", "clone", snapshots[0], "too-big")
            t.run("disk", "flatten", "too-big", "--no-wait")
            t.serves(3)
            t.run("disk", "remove", "too-big", "--yes")
        elif trouble == "cold start":
            t.crash(t.everybody())
            t.dev("up", "--detach")
        else:
            with t.down(trouble, [random.choice(t.nodes())]):
                time.sleep(2)
        t.serves(1)
        for gateway in ("g2", "g1"):
            t.unload()
            t.load(gateway)
            t.serves(0.5)
        for name in random.sample(snapshots, len(snapshots)):
            t.run("disk", "remove", name, "--yes")
        t.settle()
    until("there is room again", lambda: overwrite(t, "wide-filler") == {0})


@scenario("--nodes 6 --lease 1s --grace 5s --capacity 60M")
def full_cluster_in_a_random_mix(t):
    """Requests may wait and writes may fail, but once there is room the cluster must become whole."""
    t.allowed_errors |= {"hangup", nbd.ENOSPC}

    @contextmanager
    def no_room():
        t.run("disk", "create", "wide-filler", DISK_BYTES)
        require(nbd.ENOSPC in overwrite(t, "wide-filler"), "128 MiB fitted into 120 MiB")
        yield
        until("the filler is removed", lambda: t.attempt("disk", "remove", "wide-filler", "--yes").returncode == 0)
        t.dev("add", "--nodes", 12)

    storm(t, most_nodes=0, beside=no_room())


def add_a_stream(t):
    """Adds a guest that overwrites whole objects in order. It stays until the end, and is read back with the others."""
    t.run("disk", "create", "stream-1", DISK_BYTES)
    t.guests.append(Guest(t.record, t["g1"]["socket"], "stream-1"))
    t.serves(3)


@scenario("--nodes 3 --lease 2s")
def streams_through_crashes(t):
    """Each crash is followed by reads without one node, so a store that has recovered wrongly cannot hide."""
    t.allowed_errors.add("hangup")
    add_a_stream(t)
    for name in t.nodes() * 3:
        t.crash(t.nodes())
        t.dev("start", *t.nodes())
        t.settle()
        with t.down("kill", [name]):
            t.read_everything()
        t.serves(random.random())
    t.run("scrub")
    require(not any(t.metric(name, "paddock_damaged_blocks_total") for name in t.nodes()), "a crash damaged a block")


@scenario("--nodes 4 --lease 1s --grace 5s")
def streams_in_a_random_mix(t):
    add_a_stream(t)
    with snapshots_of(t, ["stream-1"], 3):
        random_mix(t)


@scenario("--nodes 3 --lease 2s --capacity 100M")
def streams_in_a_full_cluster_that_rots(t):
    t.allowed_errors |= {"hangup", nbd.ENOSPC}
    add_a_stream(t)
    t.run("disk", "create", "wide-filler", DISK_BYTES)
    for name in t.nodes():
        require(nbd.ENOSPC in overwrite(t, "wide-filler"), "128 MiB fitted into 100 MiB")
        t.serves(2)
        t.crash(t.nodes())
        t.dev("start", *t.nodes())
        t.serves(2)
        with probe(t, "wide-filler") as filler:
            require(filler.ask("zero", 0, 8192) == 0, "a full cluster refused to free space")
        t.settle()
        t.rot(name, 200)
        t.read_everything()
        t.run("scrub")
        t.settle()
    t.run("disk", "remove", "wide-filler", "--yes")
