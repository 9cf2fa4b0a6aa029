"""The registry of scenarios, and those that inject faults into processes, the network and drives.

Each scenario runs between `Trial.begin` and `Trial.end`, on a cluster of its own. Its argument `t` is the trial.
"""

import itertools
import random
import shutil
import signal
import subprocess
import threading
import time
from contextlib import ExitStack, contextmanager, nullcontext, suppress
from pathlib import Path

import nbd
from cluster import in_background, invert, require, until
from record import DISK_BYTES, OBJECT_BYTES, Client, now, shape_of
from trial import DISKS

SCENARIOS = {}
ZONES = ("z1", "z2", "z3")


def scenario(options="", name=None):
    """Registers a scenario. `options` are passed to `paddock dev up`."""
    def register(function):
        SCENARIOS[name or function.__name__] = (function, options.split())
        return function

    return register


ABSENCES = {
    "stop": lambda t, names: t.down("stop", names),
    "kill": lambda t, names: t.down("kill", names),
    "pause": lambda t, names: t.down("pause", names),
    "limp": lambda t, names: t.limping(names),
    "cut": lambda t, names: t.cut(names),
    "mute": lambda t, names: t.cut(names, ways=["out"]),
    "deaf": lambda t, names: t.cut(names, ways=["in"]),
    "reset": lambda t, names: t.cut(names, verdict="meta l4proto tcp reject with tcp reset"),
    "lossy": lambda t, names: t.cut(names, verdict="numgen random mod 100 < 30 drop"),
    "cut_from_nodes": lambda t, names: t.cut(names, [n for n in t.nodes() if n not in names]),
    "cut_from_gateway": lambda t, names: t.cut(names, ["g1"]),
}


def each_zone(absence):
    def run(t):
        for zone in ZONES:
            with t.prompt():
                with absence(t, t.nodes(zone)):
                    t.serves(7)
                t.settle()
        require(t.resynced("move", t.nodes()) == 0, "a zone that was back within its grace caused bulk recovery")

    return run


for word, absence in ABSENCES.items():
    scenario("--nodes 9", f"zone_{word}")(each_zone(absence))


@scenario()
def catch_up_copies_what_was_missed(t):
    t.serves(8)
    t.unload()
    t.settle()
    client = Client(t.record, t["g1"]["socket"], "wide-1")
    missed = 0
    with t.down("kill", t.nodes("z2")):
        for cell in random.sample(range(512, 31 * 1024), 1000):
            missed += 4096 * (client.ask("write", cell, 1) == 0)
    t.settle()
    client.close()
    copied, repaired = (t.resynced(reason, t.nodes("z2")) for reason in ("catch_up", "repair"))
    figures = f"missed {missed} bytes, caught up on {copied}, repaired {repaired}"
    t.say(figures)
    require(missed <= copied < 1.5 * missed and repaired == 0, figures)
    require(t.resynced("move", t.nodes()) == 0, "a zone that was back within its grace caused bulk recovery")
    t.load("g1")


@scenario("--nodes 3")
def rejoined_node_is_the_only_other_copy(t):
    for first, second in itertools.permutations(t.nodes(), 2):
        with t.down("kill", [first]):
            t.serves(1.5)
            t.dev("kill", second)
        t.read_everything()
        t.dev("start", second)
        t.settle()


@scenario("--nodes 9 --lease 2s")
def cut_off_node_stops_before_it_is_reported_gone(t):
    for name in (t.voters()[0], next(name for name in t.nodes() if name not in t.voters())):
        served = lambda: sum(t.metric(name, f"paddock_replica_{kind}_total") for kind in ("reads", "writes"))
        others = [other for other in t.nodes() if other != name]
        epoch = t.metric(name, "paddock_epoch")
        with t.cut([name], others):
            until("it is reported gone", lambda: t.metric(others[0], "paddock_epoch") > epoch)
            require(t.metric(name, "paddock_lease_remaining_seconds") == 0, f"{name} is gone, and has a lease")
            before = served()
            t.serves(3)
            require(served() == before, f"{name} served after it was reported gone")
        t.settle()


def write_to_every_object(t):
    """Returns a thread for each object, which writes to it once when started.

    They have clients of their own, because the guests' clients may all be waiting in reads.
    """
    disk = "hot-1"
    shape = shape_of(disk)

    def write(client, cell):
        with suppress(OSError):
            client.ask("write", cell, 1)
        client.close()

    cells = [(edge + 2 * shape.reach) // shape.cell_bytes for edge in range(0, DISK_BYTES, OBJECT_BYTES)]
    clients = [t.writer(disk) for _ in cells]
    threads = [threading.Thread(target=write, args=pair, daemon=True) for pair in zip(clients, cells)]
    return threads


def two_replicas_absent(t):
    t.locate_everything()
    for word in ("kill", "pause", "cut", "stop"):
        names = random.sample(sorted(t.replicas["hot-1", 0]), 2)
        writers = write_to_every_object(t)
        with ABSENCES[word](t, names), t.stalled(names):
            for writer in writers:
                writer.start()
            time.sleep(6)
        t.settle()
        until("the writes that waited are answered", lambda: not any(writer.is_alive() for writer in writers))
        t.serves()


scenario("--nodes 9 --lease 2s", "two_replicas_of_nine_absent")(two_replicas_absent)
scenario("--nodes 3 --lease 2s", "two_replicas_of_three_absent")(two_replicas_absent)


def wipes(t):
    for name in ("n1", t.voters()[0], t.nodes()[-1]):
        with t.down("wipe", [name]):
            t.serves(random.choice((0, 2)))
        t.settle()
        require(t.resynced("repair", [name]) > 0, "rebuilding a wiped store was not counted as repair")
    with t.down("wipe", t.nodes("z1")):
        pass
    t.settle()
    with t.down("kill", ["n1"]):
        shutil.rmtree(t["n1"]["data"])


scenario("", "wipes")(wipes)
scenario("--nodes 3 --lease 1s", "wipes_of_three")(wipes)


def old_folders(t):
    for name in ("n1", t.voters()[0], t.nodes()[-1]):
        t.back_up(name)
        t.serves(2)
        with t.down("kill", [name]):
            t.put_back(name)
        t.settle()
    t.allowed_errors.add("hangup")
    with t.down("kill", t.everybody()):
        t.put_back("n1")


scenario("", "old_folders")(old_folders)
scenario("--nodes 3 --lease 2s", "old_folders_of_three")(old_folders)


def forget_what_only_two_have(t, forget, absent, amnesiac, last, silence):
    """Two replicas acknowledge writes that `absent` misses. `amnesiac` then loses them while `last` is silent.

    The two replicas that answer now agree on old data, so reads must wait for `last`.
    """
    t.back_up(amnesiac)
    if forget == "recent folder":
        with t.down("pause", [amnesiac]):
            t.copy_folder(amnesiac)
    t.dev("kill", absent)
    t.serves(4)
    t.dev("kill", amnesiac, *([last] if silence == "kill" else []))
    with t.down(silence, [last]):
        t.dev("wipe", amnesiac) if forget == "wipe" else t.put_back(amnesiac)
        t.dev("start", absent, amnesiac)
        time.sleep(6)
    t.read_everything()
    t.settle()


@scenario("--nodes 3 --lease 2s")
def node_that_lost_writes_is_no_second_copy(t):
    for forget in ("wipe", "old folder", "recent folder"):
        forget_what_only_two_have(t, forget, *random.sample(t.nodes(), 3), "pause")


@scenario("--nodes 15 --zones 5 --lease 2s")
def node_that_lost_writes_while_the_voters_go_on(t):
    """Here the three replicas are a minority of the voters, so consensus goes on without them."""
    for forget in ("wipe", "old folder"):
        forget_what_only_two_have(t, forget, *t.ask("disk", "locate", "hot-1", OBJECT_BYTES)["replicas"], "kill")


@scenario()
def flipped_bytes(t):
    t.serves(4)
    for name, length in zip(random.sample(t.nodes(), 4), (1, 1, 4096, 4096)):
        with ExitStack() as stack:
            if random.random() < 0.5:
                stack.enter_context(t.down("kill", [name]))
            t.corrupt(name, 400, length)
        t.read_everything()
        t.settle()
        t.run("scrub")
        t.settle()


@scenario("--nodes 3")
def damaged_copies_are_never_data(t):
    t.unload()
    client = Client(t.record, t["g1"]["socket"], "hot-1")
    cells = {spoiled: 1024 * spoiled for spoiled in (1, 2, 3)}
    for cell in cells.values():
        client.ask("write", cell, 1)
    client.close()
    t.settle()
    t.dev("down")
    for spoiled, cell in cells.items():
        for copy in random.sample(t.copies("hot-1", cell * 4096), spoiled):
            with open(Path(t[copy["node"]]["data"]) / "store", "r+b") as file:
                invert(file.fileno(), copy["file_offset"] + 100, 64)
    t.dev("up", "--detach")
    client = Client(t.record, t["g1"]["socket"], "hot-1")
    t.may_fail([client])
    errors = [client.ask("read", cell, 1) for cell in cells.values()]
    require(errors == [0, 0, nbd.EIO], f"with one, two and three copies damaged, reads gave {errors}")
    client.ask("write", cells[3], 1)
    client.close()
    # A read that happened to ask the good copy first has found no damage, and the read-back may take that copy away.
    t.run("scrub")
    t.load("g1")


@scenario("--lease 1s --grace 5s")
def grace_runs_out(t):
    for word in ("kill", "pause", "cut"):
        name = t.voters()[0]
        with ABSENCES[word](t, [name]):
            t.await_count("out", 1)
            t.settle()
            require(t.resynced("move", t.members()) > 0, "recovery was not counted as moves")
        t.await_count("out", 0)
        t.settle()
    with t.down("kill", t.nodes("z3")):
        t.serves(10)
    t.await_count("out", 0)


@scenario("--lease 2s --grace 5s")
def joins_and_removals_during_faults(t):
    with t.down("kill", ["n3"]):
        t.dev("add", "--nodes", 4)
        t.serves(1)
        with t.down("kill", ["n8"]):
            t.run("node", "remove", "n1", "--yes")
        t.serves(1)
    with t.cut(["n5"]):
        t.dev("add", "--nodes", 3)
        t.run("node", "remove", "n5", "--yes")
        t.serves(3)
    t.settle()
    t.allowed_errors.add("hangup")
    t.dev("add", "--nodes", 3)
    time.sleep(0.3)
    t.crash(t.everybody())
    t.dev("up", "--detach")


def whole_cluster(t):
    t.allowed_errors.add("hangup")
    for _ in range(4):
        t.crash(t.everybody())
        for name in random.sample(t.everybody(), len(t.everybody())):
            t.dev("start", name)
            time.sleep(random.choice((0, 0, 0.5)))
        t.serves(random.random())
    t.dev("down")
    t.dev("up", "--detach")
    t.serves()
    with t.down("pause", t.everybody()):
        time.sleep(4)
    t.serves()
    for name in t.nodes():
        t.dev("stop", name)
    t.dev("up", "--detach")


scenario("--nodes 9 --lease 2s", "whole_cluster")(whole_cluster)
scenario("--nodes 3 --lease 1s --grace 5s", "whole_cluster_of_three")(whole_cluster)


@scenario("--lease 2s")
def gateway_dies_with_writes_on_one_replica(t):
    """Promise 6: whichever replicas are asked afterwards, the answer stays the same."""
    t.allowed_errors.add("hangup")
    for lucky in ZONES * 2:
        with t.cut(["g1"], t.nodes(*(zone for zone in ZONES if zone != lucky))):
            time.sleep(0.4)
            t.dev("kill", "g1")
            t.unload()
        with t.cut(["g1"], t.nodes(lucky)):
            t.dev("start", "g1")
            t.read_everything()
        for zone in ZONES:
            with t.cut(["g1"], t.nodes(zone)):
                t.read_everything()
        t.load("g1")
        t.serves(0.5)


@scenario("--gateways 2 --lease 2s --hold 3s")
def gateway_is_taken_over(t):
    """An absent gateway loses its disks after the hold, with no operator."""
    t.allowed_errors.add("hangup")
    old, new = "g1", "g2"
    for word in ("pause", "cut", "pause", "mute", "kill", "stop", "command", "command"):
        former = t.guests
        t.may_fail(former)
        with ExitStack() as stack:
            if word == "command":
                for disk in DISKS:
                    t.run("disk", "take-over", disk, "--yes")
            else:
                stack.enter_context(ABSENCES[word](t, [old]))
            t.load(new)
            t.serves(0.5)
        t.keep_out(former, old, new)
        t.serves(1)
        old, new = new, old


@scenario("--lease 2s --capacity 40M")
def full_stores(t):
    t.allowed_errors.add(nbd.ENOSPC)
    t.run("disk", "create", "wide-filler", DISK_BYTES)
    filler = Client(t.record, t["g1"]["socket"], "wide-filler")
    errors = {filler.ask("write", cell, 256) for cell in range(0, DISK_BYTES // 4096, 256)}
    require(nbd.ENOSPC in errors, "128 MiB fitted into 80 MiB")
    for word in ("kill", "pause"):
        with ABSENCES[word](t, t.nodes("z2")):
            t.serves(4)
        t.serves(4)
        filler.read_everything()
    t.dev("add", "--nodes", 12)
    for cell in range(0, DISK_BYTES // 4096, 1024):
        require(filler.ask("zero", cell, 1024) == 0, "a full cluster refused to free space")
    filler.read_everything()
    filler.close()


@scenario("--nodes 9 --lease 1s --grace 5s")
def commands_back_to_back(t):
    for _ in range(25):
        names = random.choice((t.nodes(random.choice(ZONES)), [random.choice(t.nodes())]))
        with t.down(random.choice(("stop", "kill", "pause")), names):
            pass
    for number in (signal.SIGTERM, signal.SIGKILL, signal.SIGSTOP):
        for verbs in (["start"], ["stop", "start"]):
            t.signal(number, ["n1", "n4"])
            for verb in verbs:
                t.dev(verb, "n1", "n4")
            t.await_count("out", 0)
            t.settle()
    t.dev("stop", "n2")
    subprocess.Popen(t["n2"]["command"], cwd="/", stderr=subprocess.DEVNULL)
    t.settle()
    t.dev("stop", "n2")
    t.await_count("up", 8)
    t.dev("start", "n2")


def fault_round(t, spared=(), max_nodes=12, absences=ABSENCES, beside=nullcontext()):
    """Overlaps ten random faults, and waits for the cluster to heal.

    Any number of processes may be absent, but only one node loses data. The `spared` are never ended.
    """
    amnesiac = random.choice([name for name in t.nodes() if name not in spared])
    t.back_up(amnesiac)
    with beside:
        overlap_faults(t, amnesiac, spared, max_nodes, absences)
    t.await_count("out", 0)
    t.settle()


def overlap_faults(t, amnesiac, spared, max_nodes, absences):
    faults, busy = [], set()
    for _ in range(10):
        names = random.choice((t.nodes(random.choice(ZONES)), random.sample(t.everybody(), random.randint(1, 2))))
        word = random.choice([word for word in absences if "from" not in word] + ["kill", "forget", "join"])
        if word in ("kill", "stop"):
            names = [name for name in names if name not in spared]
        if word == "join" and len(t.nodes()) < max_nodes and not busy:
            t.dev("add", "--nodes", 1)
        elif word == "forget" and amnesiac and amnesiac not in busy:
            with absences["kill"](t, [amnesiac]):
                t.put_back(amnesiac) if random.random() < 0.5 else t.dev("wipe", amnesiac)
            amnesiac = None
        elif word in absences and names and not busy & set(names):
            faults.append((set(names), ExitStack()))
            t.cleanups.push(faults[-1][1])
            faults[-1][1].enter_context(absences[word](t, names))
            busy |= set(names)
        time.sleep(random.choice((0, 0.2, 1, 2.5)))
        while faults and random.random() < 0.5:
            names, fault = faults.pop(random.randrange(len(faults)))
            fault.close()
            busy -= names
    t.cleanups.close()


def random_mix(t):
    t.allowed_errors |= {"hangup"}
    for _ in range(3):
        fault_round(t)
        t.read_everything()


scenario("--nodes 3 --lease 1s --grace 5s", "random_mix_of_three")(random_mix)
scenario("--nodes 6 --lease 1s --grace 5s", "random_mix_of_six")(random_mix)
scenario("--nodes 9 --lease 2s", "random_mix_of_nine")(random_mix)
scenario("--nodes 10 --zones 5 --lease 1s --grace 5s", "random_mix_in_five_zones")(random_mix)
scenario("--nodes 30 --zones 5 --lease 2s --grace 8s", "random_mix_of_thirty")(random_mix)


@contextmanager
def snapshots_of(t, disks=DISKS, gap_seconds=1):
    """A snapshot must hold what a read could have returned while it was taken, whatever is removed around it."""
    kept, numbers = {}, itertools.count()

    def take_and_remove():
        disk, name, began = random.choice(disks), f"s{next(numbers)}", now()
        if t.attempt("disk", "snapshot", disk, name).returncode == 0:
            kept[disk, name] = (began, now())
        if len(kept) > 8:
            disk, name = random.choice(list(kept))
            del kept[disk, name]
            t.attempt("disk", "remove", f"{disk}@{name}", "--yes")
        time.sleep(gap_seconds)

    with in_background(take_and_remove):
        yield
    require(kept, "no snapshot was taken")
    for (disk, name), taken in kept.items():
        t.run("disk", "clone", f"{disk}@{name}", f"of-{name}")
        client = Client(t.record, t["g1"]["socket"], disk, f"of-{name}", taken)
        client.read_everything()
        client.close()


@scenario("--nodes 6 --lease 1s --grace 5s")
def snapshots_in_a_random_mix(t):
    with snapshots_of(t):
        random_mix(t)
