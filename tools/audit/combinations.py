"""Features that other scenarios try alone, tried together under faults: take-overs, operators, waves, full stores."""

import random
import subprocess
import time
from contextlib import contextmanager

import nbd
from backups import modelled_disks
from cluster import in_background, require, until
from corner_cases import probe
from layers import zone_absent
from record import DISK_BYTES, Guest
from scenarios import fault_round, random_mix, scenario, snapshots_of
from stale_guests import ContestedDisks
from vhost_scenarios import machines, migrations


@scenario("--gateways 2 --lease 2s")
def stale_guests_while_zones_and_gateways_fail(t):
    with modelled_disks(t, 6, ["g1", "g2"], ContestedDisks) as check:
        for word in ("kill", "pause", "cut", "stop", "lossy", "limp"):
            with zone_absent(t, word):
                time.sleep(2)
                with random.choice((t.down("kill", ["g2"]), t.down("pause", ["g2"]), t.cut(["g2"]), t.limping(["g2"]))):
                    time.sleep(random.choice((1, 4)))
            t.settle()
            time.sleep(1.5)
            check()


def stale_guests_in_a_random_mix(gateways):
    def run(t):
        t.allowed_errors.add("hangup")
        with modelled_disks(t, 6, gateways, ContestedDisks) as check:
            for _ in range(3):
                time.sleep(3)
                fault_round(t)
                check()

    return run


scenario("--gateways 3 --lease 1s --grace 5s", "stale_guests_in_a_random_mix")(
    stale_guests_in_a_random_mix(["g1", "g2", "g3"])
)
scenario("--nodes 4 --lease 1s --grace 5s", "stale_guests_on_the_nodes_own_gateways")(
    stale_guests_in_a_random_mix(["n1", "n3", "n4"])
)


@contextmanager
def random_operator(t):
    """Gives random commands, which the cluster must refuse if they are unsafe. At the end it undoes those that last."""

    def give_command():
        name = random.choice(t.nodes())
        commands = [("node", "drain", name), ("node", "undrain", name), ("node", "weight", name, random.choice((20, 100, 400)))]
        commands += [("recovery", "pause"), ("recovery", "resume"), ("recovery", "resume"), ("scrub", name)]
        commands += [("maintenance", "begin", name, "--for", "3s"), ("maintenance", "end", name)]
        words = random.choice(commands)
        t.say(*words, "->", t.attempt(*words).returncode)
        time.sleep(random.uniform(0, 1))

    with in_background(give_command, give_command):
        yield
    for words in [("recovery", "resume")] + [("node", "undrain", name) for name in t.nodes()]:
        until(f"{words} is carried out", lambda: t.attempt(*words).returncode == 0)


@scenario("--nodes 8 --zones 4 --gateways 2 --lease 1s --grace 5s")
def everything_at_once(t):
    with snapshots_of(t), machines(t) as running, migrations(t, running, gateways_fail=True):
        with modelled_disks(t, 3, ["g1", "g2"], ContestedDisks) as check:
            for _ in range(3):
                fault_round(t, beside=random_operator(t))
                t.serves(3)
                check()


@scenario("--nodes 9 --gateways 2 --lease 2s")
def rolls_beside_migrations_and_joins(t):
    """The first roll is killed, and the second goes on from there."""
    reboot = "; ".join(f"{t.program} dev {verb} --dir {t.dir} {{}}" for verb in ("kill", "start"))
    roll = ("maintenance", "roll", "--exec", reboot, "--timeout", "90s")
    models = modelled_disks(t, 3, ["g1", "g2"], ContestedDisks)
    with snapshots_of(t), machines(t) as running, migrations(t, running), models:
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
    """Overwrites nearly all of a disk, and returns the set of error numbers, in which 0 is success."""
    with probe(t, disk) as filler:
        return {filler.ask("write", cell, 256) for cell in range(512, DISK_BYTES // 4096, 256)}


@scenario("--nodes 3 --gateways 2 --lease 2s --capacity 400M")
def snapshots_fill_the_cluster(t):
    """Whatever has happened to the cluster while it was full, removing the snapshots must free the space."""
    t.allowed_errors |= {"hangup", nbd.ENOSPC}
    t.run("disk", "create", "wide-filler", DISK_BYTES)
    for trouble in ("wipe", "kill", "flatten", "cold start"):
        until("there is space again", lambda: overwrite(t, "wide-filler") == {0})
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
            t.run("disk", "remove", "too-big", "--yes", "--purge")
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
            t.run("disk", "remove", name, "--yes", "--purge")
        t.settle()
    until("there is space again", lambda: overwrite(t, "wide-filler") == {0})


@scenario("--nodes 6 --lease 1s --grace 5s --capacity 60M")
def full_cluster_in_a_random_mix(t):
    """Requests may wait and writes may fail, but once there is space the cluster must become healthy."""
    t.allowed_errors |= {"hangup", nbd.ENOSPC}

    @contextmanager
    def full_cluster():
        t.run("disk", "create", "wide-filler", DISK_BYTES)
        require(nbd.ENOSPC in overwrite(t, "wide-filler"), "128 MiB fitted into 120 MiB")
        yield
        until("the filler is removed", lambda: t.attempt("disk", "remove", "wide-filler", "--yes", "--purge").returncode == 0)
        t.dev("add", "--nodes", 12)

    fault_round(t, max_nodes=0, beside=full_cluster())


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
def streams_in_a_full_cluster_with_bit_rot(t):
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
        t.corrupt(name, 200)
        t.read_everything()
        t.run("scrub")
        t.settle()
    t.run("disk", "remove", "wide-filler", "--yes", "--purge")
