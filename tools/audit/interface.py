"""The commands and fields that outside tools rely on, taken literally."""

import nbd
from cluster import require
from record import OBJECT_BYTES
from process import Process
from scenarios import scenario

def has(value, fields):
    require(set(fields.split()) <= value.keys(), f"{value} lacks one of: {fields}")
    return value

def first_block(t, gateway, disk, data=None):
    connection = nbd.Connection(t[gateway]["socket"], disk)
    error, read = connection.request(nbd.WRITE, 0, 4096, data) if data else connection.request(nbd.READ, 0, 4096)
    connection.close()
    require(error == 0, f"{disk} gave error {error}")
    return read

def refusal(t, gateway, disk):
    """Why the gateway would not open the disk. None if it did."""
    try:
        nbd.Connection(t[gateway]["socket"], disk).close()
    except nbd.Refused as refused:
        return str(refused)

@scenario("--nodes 7 --gateways 2")
def interface_fields(t):
    manifest = t.manifest()
    for node in manifest["nodes"]:
        has(node, "name zone pid address data metrics command")
    for gateway in manifest["gateways"]:
        has(gateway, "name pid address socket metrics command")
        t.metric(gateway["name"], "paddock_epoch")
    zones = [node["zone"] for node in manifest["nodes"]]
    require(zones == sorted(zones) and set(zones) == {"z1", "z2", "z3"}, f"zones are {zones}")
    require(len({t[name]["address"] for name in t.everybody()}) == 9, "addresses are shared")
    require(has(t.ask("disk", "create", "big", "50G"), "name size")["size"] == 50 << 30, "50G is not 50 GiB")
    for offset in (0, (50 << 30) - 1, "12M"):
        replicas = has(t.ask("disk", "locate", "big", offset), "epoch slot replicas")["replicas"]
        require(len({t[name]["zone"] for name in replicas}) == 3, f"{replicas} are not in three zones")
    require(t.attempt("disk", "locate", "big", "50G").returncode != 0, "a byte past the end was located")
    require(t.attempt("disk", "create", "big", "1G").returncode == 6, "a disk was created twice")
    status = has(t.ask("status"), "epoch health nodes slots")
    has(status["nodes"], "up away catching_up out"), has(status["slots"], "degraded moving stalled")
    has(t.ask("epochs", "--node", "n7")[-1], "epoch cause digest")
    require(all(t.metric(name, "paddock_epoch") == status["epoch"] for name in t.nodes()), "epochs differ at rest")
    require(sum(t.metric(name, "paddock_store_used_bytes") for name in t.nodes()) > 0, "no space is used")
    t.metric("n1", "paddock_stale_epoch_refusals_total")
    with t.down("stop", ["g2"]):
        pass
    t.settle()
    require(t.ask("status")["epoch"] == status["epoch"], "a gateway's restart made an epoch")

@scenario("--gateways 2")
def interface_attachments(t):
    require(refusal(t, "g2", "hot-1"), "a disk in use was opened on a second gateway")
    t.run("disk", "create", "ball", "512M")
    for turn in range(1, 200):
        here, there = ("g1", "g2") if turn % 2 else ("g2", "g1")
        first_block(t, here, "ball", bytes([turn]) * 4096)
        require(first_block(t, there, "ball") == bytes([turn]) * 4096, "the other gateway read old data")
    for verb in ("kill", "stop"):
        held = nbd.Connection(t["g2"]["socket"], "ball", Process())
        with t.down(verb, ["g2"]):
            require(refusal(t, "g1", "ball"), "the disk of a gateway that may return was opened on another")
            t.run("gateway", "evict", "g2", "--yes")
            first_block(t, "g1", "ball")
        held.close()
        held.process.end()
        t.run("gateway", "readmit", "g2")
        t.settle()

@scenario()
def interface_snapshots(t):
    t.run("disk", "create", "base", "512M")
    first_block(t, "g1", "base", b"a" * 4096)
    has(t.ask("disk", "snapshot", "base", "one"), "name")
    first_block(t, "g1", "base", b"b" * 4096)
    has(t.ask("disk", "clone", "base@one", "copy"), "name")
    require(first_block(t, "g1", "copy") == b"a" * 4096, "a clone differs from its snapshot")
    first_block(t, "g1", "copy", b"c" * 4096)
    require(first_block(t, "g1", "base") == b"b" * 4096, "a write to a clone reached its parent")
    for turn, zone in enumerate(("z1", "z2", "z3")):
        with t.down("kill", t.nodes(zone)):
            for disk in ("hot-1", "fine-1", "wide-1"):
                t.run("disk", "snapshot", disk, f"s{turn}")
            t.serves(1)
        t.settle()

@scenario("--nodes 9")
def interface_wait_and_maintenance(t):
    for verb in ("kill", "pause", "stop"):
        with t.down(verb, [t.voters()[-1]]):
            require(t.attempt("wait", "--timeout", "3s").returncode != 0, f"wait passed just after a {verb}")
        t.settle()
    waves = has(t.ask("maintenance", "plan"), "waves")["waves"]
    require(sorted(sum(waves, [])) == sorted(t.nodes()), f"{waves} is not every node once")
    replicas = t.ask("disk", "locate", "hot-1", OBJECT_BYTES)["replicas"]
    refused = t.attempt("maintenance", "begin", *replicas[:2])
    require(refused.returncode != 0 and refused.stderr, "two replicas of a slot were reserved")
    with t.down("kill", replicas[:1]):
        require(t.attempt("maintenance", "begin", replicas[1]).returncode != 0, "reserved beside a killed replica")
    for wave, following in zip(waves, waves[1:] + waves):
        t.settle()
        t.run("maintenance", "begin", *wave)
        require(t.attempt("maintenance", "begin", *following).returncode != 0, "two waves were reserved at once")
        with t.prompt(), t.down("stop", wave):
            t.serves(1)
            status = t.ask("status")
            require(status["nodes"]["away"] == len(wave) and status["slots"]["degraded"] > 0, f"status is {status}")
            require(status["slots"]["moving"] == status["slots"]["stalled"] == 0, f"status is {status}")
        t.run("wait")
        t.run("maintenance", "end", *wave)
