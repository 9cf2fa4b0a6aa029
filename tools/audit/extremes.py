"""Commands that race each other for a few names, and the largest and deepest things that can be made."""

import random
import time
from collections import Counter
from contextlib import closing, suppress

import nbd
from cluster import meanwhile, require, until
from layers import zone_absent
from process import Process
from record import MIB
from scenarios import scenario, storm

TIB = 1 << 40
NAMES, LABELS = ("a", "b", "c", "d"), ("x", "y", "z")


def racing_order(t):
    disk, other, label, gateway = *random.sample(NAMES, 2), random.choice(LABELS), random.choice(t.gateways())
    orders = [("create", disk, "8M"), ("grow", disk, random.choice(("9M", "65G"))), ("remove", disk, "--yes")]
    orders += [("snapshot", disk, label), ("remove", f"{disk}@{label}", "--yes"), ("clone", f"{disk}@{label}", other)] * 2
    orders += [("roll-back", f"{disk}@{label}", "--yes"), ("flatten", disk, "--no-wait"), ("take-over", disk, "--yes")]
    orders += [("migrate", disk, "--to", gateway), ("migrate", disk, "--cancel"), ("attach", disk, "--to", gateway)]
    return random.choice(orders + [("detach", disk), ("detach", disk, "--to-anyone"), ("detach", disk, "--to-anyone")])


def remove_all_of(t, names):
    """Returns whether none is left. Clones may stand in the way, until they have gone themselves."""
    disks = [disk for disk in t.ask("disk", "list") if disk["name"] in names]
    for disk in disks:
        for name in [f"{disk['name']}@{snapshot['name']}" for snapshot in disk["snapshots"]] + [disk["name"]]:
            t.attempt("disk", "remove", name, "--yes")
    return not disks


@scenario("--gateways 2 --lease 1s --grace 5s --hold 3s")
def commands_race_for_a_few_names(t):
    """Nobody can say what the disks hold. But nothing may hang, crash or tear, and in the end all of it can be removed."""
    t.allowed_errors.add("hangup")
    outcomes = Counter()

    def order():
        words = racing_order(t)
        if random.random() < 0.15:
            t.attempt("gateway", "readmit", random.choice(t.gateways()), "--disk", random.choice(NAMES))
        answer = t.attempt("disk", *words)
        require("panicked" not in answer.stderr, f"{words} gave {answer}")
        outcomes[words[0], answer.returncode] += 1
        time.sleep(0.02)

    def use():
        name = random.choice(NAMES) + random.choice(("", "", f"@{random.choice(LABELS)}"))
        process = Process()
        with suppress(ConnectionError, FileNotFoundError, nbd.Refused):
            with closing(nbd.Connection(t[random.choice(t.gateways())]["socket"], name, process)) as guest:
                guest.link.settimeout(150)
                for _ in range(random.randrange(20)):
                    offset = 4 * MIB + 4096 * random.randrange(-4, 4)
                    error, data = guest.request(nbd.READ, offset, 4096)
                    require(error or data == data[:8] * 512, f"{name} has a torn block")
                    if random.random() < 0.5:
                        guest.request(nbd.WRITE, offset, 4096, random.randbytes(8) * 512)
        process.end()
        time.sleep(0.1)

    with meanwhile(*[order] * 6, use, use) as check:
        for _ in range(2):
            time.sleep(8)
            storm(t)
            check()
    t.say(sorted(outcomes.items()))
    require(all(outcomes[verb, 0] for verb, _ in outcomes), "a command never succeeded")
    until("everything is removed", lambda: remove_all_of(t, NAMES))
    until("only the guests' disks have slots", lambda: t.ask("status")["slots"]["in_use"] <= 48)


def watermark(t, disk, offset, byte):
    with closing(nbd.Connection(t["g1"]["socket"], disk)) as guest:
        require(guest.request(nbd.WRITE, offset, 512, bytes([byte]) * 512)[0] == 0, f"{disk} refused a write")


def require_watermarks(t, name, watermarks):
    with closing(nbd.Connection(t["g1"]["socket"], name)) as guest:
        guest.link.settimeout(60)
        for offset, byte in watermarks.items():
            require(guest.request(nbd.READ, offset, 512) == (0, bytes([byte]) * 512), f"{name} is wrong at {offset}")


@scenario()
def most_snapshots_and_deepest_clones(t):
    """Each step watermarks a sector of its own, so every block is put together from several layers."""
    t.run("disk", "create", "long", "8M")
    watermarks = {}
    for number in range(256):
        watermarks[512 * number] = 1 + number % 255
        watermark(t, "long", 512 * number, watermarks[512 * number])
        t.run("disk", "snapshot", "long", f"s{number}")
    require(t.attempt("disk", "snapshot", "long", "more").returncode, "a disk has 257 snapshots")
    clones, origin = [], "long@s255"
    while len(clones) < 80 and t.attempt("disk", "clone", origin, f"deep{len(clones)}").returncode == 0:
        clones.append(f"deep{len(clones)}")
        watermarks[512 * len(watermarks)] = len(clones)
        watermark(t, clones[-1], max(watermarks), len(clones))
        t.run("disk", "snapshot", clones[-1], "s")
        origin = f"{clones[-1]}@s"
    t.say(len(clones), "clones deep")
    with zone_absent(t, "kill"):
        require_watermarks(t, clones[-1], watermarks)
        for number in random.sample(range(255), 255):
            t.run("disk", "remove", f"long@s{number}", "--yes")
        require_watermarks(t, clones[-1], watermarks)
    t.run("disk", "flatten", clones[-1])
    for disk in reversed(["long", *clones[:-1]]):
        until(f"{disk} is removed", lambda: remove_all_of(t, [disk]))
    require_watermarks(t, clones[-1], watermarks)


@scenario()
def largest_disk(t):
    t.run("disk", "create", "vast", "64T")
    watermarks = {offset: 1 + number for number, offset in enumerate((0, TIB - 512, TIB, 16 * TIB, 64 * TIB - 512))}
    for offset, byte in watermarks.items():
        watermark(t, "vast", offset, byte)
    t.run("disk", "snapshot", "vast", "s")
    t.run("disk", "clone", "vast@s", "vaster")
    with t.down("kill", ["g1"]):
        pass
    t.allowed_errors.add("hangup")
    t.serves()
    with zone_absent(t, "kill"):
        require_watermarks(t, "vaster", watermarks)
    t.settle()
    t.run("disk", "flatten", "vaster", "--no-wait")
    until("the clone is flat", lambda: not t.ask("disk", "info", "vaster")["clone_of"], 180)
    watermark(t, "vast", TIB, 0xFF)
    t.run("disk", "roll-back", "vast@s", "--yes")
    t.dev("add", "--nodes", 1)
    t.settle()
    for disk in ("vast", "vaster"):
        require_watermarks(t, disk, watermarks)
    until("both are removed", lambda: remove_all_of(t, ["vast", "vaster"]))
