"""What an operator does to a cluster in use: limits, full file systems, draining, replacing and rolling."""

import random
import shutil
import subprocess
import time
from contextlib import closing, suppress
from pathlib import Path

import nbd
from cluster import require, retry, until
from layers import zone_absent
from leaks import space_in, usage_of
from record import DISK_BYTES, MIB, OBJECT_BYTES, Client, now, shape_of
from scenarios import scenario


def used(t, disk, since, until):
    """The operations and bytes of the requests that began and ended between two times."""
    requests = [r for r in t.history().requests if r.disk == disk and since < r.began and r.ended < until]
    return len(requests), sum(r.cells * shape_of(disk).cell_bytes for r in requests if r.kind != "zero")


@scenario("--gateways 2 --lease 2s")
def limits_hold_and_fail_nothing(t):
    t.allowed_errors.add("hangup")
    t.run("disk", "limit", "hot-1", "--operations", 50)
    t.run("disk", "limit", "fine-1", "--bytes", "64K")
    for gateway, word in (("g2", "kill"), ("g1", "cut")):
        t.unload()
        t.load(gateway)
        with zone_absent(t, word):
            t.serves(3)
            since = now()
            time.sleep(5)
            over = now()
        (operations, _), (_, count) = (used(t, disk, since, over) for disk in ("hot-1", "fine-1"))
        # A second's worth may have been saved up, and a limit that starves a disk is no limit.
        seconds = (over - since) / 1e9
        require(25 * seconds < operations <= 50 * (seconds + 1), f"{operations} operations in {seconds} s")
        require(32768 * seconds < count <= 65536 * (seconds + 1), f"{count} bytes in {seconds} s")
        t.settle()
    # At this rate a request waits for hours, and nothing else may wait for it.
    t.run("disk", "limit", "wide-1", "--bytes", "1")
    time.sleep(2)
    for disturb in (lambda: t.run("disk", "snapshot", "wide-1", "slow"), lambda: t.dev("stop", "g1")):
        began = time.monotonic()
        disturb()
        require(time.monotonic() - began < 10, "a request that waits for its limit held up the operator")
    t.dev("start", "g1")
    time.sleep(2)
    for disk in ("hot-1", "fine-1", "wide-1"):
        t.run("disk", "limit", disk, "--none")
    t.serves()


def give_own_file_system(t, name):
    data = Path(t[name]["data"])
    with t.down("stop", [name]):
        t.copy_folder(name)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=512M", "tmpfs", data], check=True)
        t.cleanups.callback(subprocess.run, ["umount", "--lazy", data])
        subprocess.run(["cp", "-a", "--sparse=always", f"{t.dir / name}.old/.", data], check=True)
    t.settle()


def fill(path):
    with open(path, "ab", buffering=0) as file, suppress(OSError):
        while True:
            file.write(bytes(MIB))


def warns(t):
    return any(exception["code"] == "NEAR_FULL" for exception in t.ask("status")["exceptions"])


@scenario("--nodes 3 --lease 2s --capacity 512M")
def file_systems_fill_up(t):
    for name in t.nodes():
        give_own_file_system(t, name)
    foreign_files = {name: Path(t[name]["data"]) / "foreign" for name in t.nodes()}
    # Another program takes the last byte under one node, which may stop. The guests must not notice.
    for name in (t.voters()[0], t.voters()[-1]):
        for _ in range(8):
            fill(foreign_files[name])
            t.serves(0.3)
        t.run("disk", "snapshot", "fine-1", name)
        t.dev("kill", name)
        t.dev("start", name)
        t.serves(2)
        foreign_files[name].unlink()
        t.dev("kill", name)
        t.dev("start", name)
        t.settle()
    # The guests themselves fill all three. No node may stop.
    t.allowed_errors.add(nbd.ENOSPC)
    fillers, errors = [], set()
    while nbd.ENOSPC not in errors:
        require(len(fillers) < 5, "more was stored than the file systems hold")
        t.run("disk", "create", f"wide-filler{len(fillers)}", DISK_BYTES)
        fillers.append(Client(t.record, t["g1"]["socket"], f"wide-filler{len(fillers)}"))
        errors = {fillers[-1].ask("write", cell, 1024) for cell in range(0, DISK_BYTES // 4096, 1024)}
    until("status warns", lambda: warns(t))
    t.serves(4)
    require(all(map(t.is_running, t.nodes())), "a node stopped for lack of space")
    for filler in fillers:
        filler.read_everything()
        filler.close()
        until("a filler is removed", lambda: t.attempt("disk", "remove", filler.disk, "--yes", "--purge").returncode == 0)
    until("the warning ends", lambda: not warns(t))


def discard_scattered(connection, objects):
    """Discards 4 KiB in each of these objects, 64 requests at a time. Returns the errors."""
    errors = set()
    for start in range(0, len(objects), 64):
        batch = objects[start : start + 64]
        for index in batch:
            connection.send(nbd.TRIM, index * OBJECT_BYTES, 4096)
        errors |= {nbd.REPLY.unpack(nbd.receive(connection.link, nbd.REPLY.size))[1] for _ in batch}
    return errors


def open_bare(t, disk):
    connection = retry(f"{disk} can be opened", lambda: nbd.Connection(t["g1"]["socket"], disk))
    connection.link.settimeout(60)
    return closing(connection)


@scenario("--nodes 3 --lease 2s --capacity 1G")
def discards_on_full_file_systems(t):
    """The file systems are the limit, not the capacity. Then another program takes their last bytes, and the power fails."""
    t.allowed_errors |= {"hangup", nbd.ENOSPC}
    for name in t.nodes():
        give_own_file_system(t, name)
    for disk, size in (("thin", "1T"), ("sparse", "1T"), ("filler", "1G")):
        t.run("disk", "create", disk, size)
    with open_bare(t, "sparse") as sparse:
        require(not any(sparse.request(nbd.WRITE, n * OBJECT_BYTES, 4096, b"s" * 4096)[0] for n in range(2000)), "no space")
    t.run("disk", "snapshot", "sparse", "kept")
    with open_bare(t, "filler") as filler:
        errors = (filler.request(nbd.WRITE, offset, MIB, b"b" * MIB)[0] for offset in range(0, 1024 * MIB, MIB))
        require(nbd.ENOSPC in errors, "more was stored than the file systems hold")
    until("status warns", lambda: warns(t))
    with open_bare(t, "thin") as thin:
        errors = discard_scattered(thin, range(150_000))
        require(errors == {0}, f"discards of what was never written gave {errors}")
    with open_bare(t, "sparse") as sparse:
        # Over a snapshot a discard has to be stored, so it may be refused.
        errors = discard_scattered(sparse, range(2000))
        require(errors <= {0, nbd.ENOSPC}, f"discards over a snapshot gave {errors}")
    t.serves(2)
    require(all(map(t.is_running, t.nodes())), "discards have stopped a node")

    t.unload()
    t.crash(t.everybody())
    foreign_files = [Path(t[name]["data"]) / "foreign" for name in t.nodes()]
    for foreign_file in foreign_files:
        fill(foreign_file)
    t.dev("start", *t.everybody())
    t.read_everything()
    with open_bare(t, "sparse@kept") as kept:
        require(kept.request(nbd.READ, 1999 * OBJECT_BYTES, 4096) == (0, b"s" * 4096), "a discard changed a snapshot")
    until("a disk is removed", lambda: t.attempt("disk", "remove", "filler", "--yes", "--purge").returncode == 0)
    with open_bare(t, "thin") as thin:
        until("that has freed space", lambda: thin.request(nbd.WRITE, 0, MIB, b"t" * MIB)[0] == 0)
    require(all(map(t.is_running, t.nodes())), "a node stopped for lack of space")
    for foreign_file in foreign_files:
        foreign_file.unlink()
    t.load("g1")


@scenario("--nodes 3")
def discards_of_a_thin_disk_take_no_space(t):
    """What `mkfs` and `fstrim` do to a new disk. Were a record kept of each object, these would be half a million."""
    t.unload()
    t.settle()
    t.run("disk", "create", "thin", "2T")

    def taken():
        return sum(space_in(t[name]["data"]) + usage_of(t[name]["pid"])["memory"] for name in t.nodes())

    before = taken()
    with open_bare(t, "thin") as thin:
        errors = {thin.request(nbd.TRIM, offset, 1 << 30)[0] for offset in range(0, 2 << 40, 1 << 30)}
    require(errors == {0}, f"discards gave {errors}")
    t.settle()
    grown = (taken() - before) // MIB
    t.say(f"the nodes have grown by {grown} MiB")
    require(grown < 64, f"discarding nothing took {grown} MiB of memory and space")
    t.load("g1")


@scenario("--nodes 4 --lease 2s")
def operator_mistakes(t):
    """A grace period of 0 is refused, and a cap on recovery that was far too low has no effect once it is raised."""
    require(t.attempt("recovery", "grace", "1h").returncode == 0, "no grace can be set, so this shows nothing")
    require(t.attempt("recovery", "grace", "0s").returncode != 0, "a grace of 0 was accepted")
    t.run("recovery", "cap", "10")
    t.run("node", "drain", "n1")
    t.serves(6)
    t.run("recovery", "cap", "1G")
    t.run("wait", "--timeout", "30s")
    t.run("node", "undrain", "n1")


def slots_of(t, name):
    return next(node["slots"] for node in t.ask("node", "list") if node["name"] == name)


@scenario("--nodes 9 --lease 2s")
def drains_and_changes_of_mind(t):
    """Each command is given before the last one has been carried out, and a zone fails meanwhile."""
    t.run("recovery", "cap", "8M")
    for word in ("kill", "pause", "cut", "stop"):
        drained, heavy = random.sample(t.nodes(), 2)
        t.run("node", "drain", drained)
        t.run("node", "weight", heavy, random.choice((10, 400)))
        t.serves(0.5)
        with zone_absent(t, word):
            t.serves(1)
            t.run("node", "undrain", drained)
            t.serves(1)
    for name, zone in (("n1", "z2"), ("n4", "z3"), ("n7", "z1")):
        t.run("node", "zone", name, zone)
        t.serves(0.5)
    t.run("recovery", "cap", "10G")
    t.settle()
    t.locate_everything()
    zones = {node["name"]: node["zone"] for node in t.ask("node", "list")}
    require(all(len({zones[name] for name in names}) == 3 for names in t.replicas.values()), "copies share a zone")
    for name in ("n1", "n4", "n7"):
        t.run("node", "zone", name, t[name]["zone"])
    # What a drained node had is no longer needed: it and a whole other zone can be gone at once.
    t.run("node", "drain", "n2", "--wait")
    require(slots_of(t, "n2") == 0, "a drained node holds slots")
    t.run("node", "remove", "n2", "--yes", "--wait")
    t.dev("kill", "n2")
    t.settle()
    with t.down("kill", t.nodes("z3")):
        t.read_everything()


@scenario("--lease 2s")
def every_drive_is_replaced(t):
    """Replaces each node's drive in turn, so that no byte stays where it was written. Some rebuilds are interrupted."""
    for name in random.sample(t.nodes(), len(t.nodes())):
        with t.down(random.choice(("stop", "kill")), [name]):
            data = Path(t[name]["data"])
            shutil.rmtree(data)
            t.run("node", "replace-drive", "--file", t[name]["command"][-1], "--data", data, "--yes")
        time.sleep(random.uniform(0, 0.6))
        with t.down("kill", [random.choice((name, random.choice(t.nodes())))]):
            time.sleep(0.5)
        t.settle()


@scenario("--nodes 9")
def roll_reboots_every_node(t):
    pids = {name: t[name]["pid"] for name in t.nodes()}
    reboot = "; ".join(f"{t.program} dev {verb} --dir {t.dir} {{}}" for verb in ("stop", "start"))
    with t.prompt():
        t.run("maintenance", "roll", "--exec", reboot, "--timeout", "90s")
    require(all(t[name]["pid"] != pid for name, pid in pids.items()), "a node was not rebooted")
    require(t.resynced("move", t.nodes()) == 0, "a roll caused bulk recovery")
