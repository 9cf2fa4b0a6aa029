"""Commands that race each other for a few names, and the largest and deepest things that can be made."""

import random
import time
from collections import Counter
from contextlib import closing, suppress

import nbd
from cluster import in_background, require, until
from layers import zone_absent
from process import Process
from record import MIB
from scenarios import fault_round, scenario

TIB = 1 << 40
NAMES, LABELS = ("a", "b", "c", "d"), ("x", "y", "z")


def racing_command(t):
    disk, other, label, gateway = *random.sample(NAMES, 2), random.choice(LABELS), random.choice(t.gateways())
    commands = [("create", disk, "8M"), ("grow", disk, random.choice(("9M", "65G"))), ("remove", disk, "--yes", "--purge")]
    commands += [("snapshot", disk, label), ("remove", f"{disk}@{label}", "--yes"), ("clone", f"{disk}@{label}", other)] * 2
    commands += [("roll-back", f"{disk}@{label}", "--yes"), ("flatten", disk, "--no-wait"), ("take-over", disk, "--yes")]
    commands += [("migrate", disk, "--to", gateway), ("migrate", disk, "--cancel"), ("attach", disk, "--to", gateway)]
    return random.choice(commands + [("detach", disk), ("detach", disk, "--to-anyone"), ("detach", disk, "--to-anyone")])


def remove_all_of(t, names):
    """Returns whether none is left. Clones may stand in the way, until they have gone themselves."""
    disks = [disk for disk in t.ask("disk", "list") if disk["name"] in names]
    for disk in disks:
        for name in [f"{disk['name']}@{snapshot['name']}" for snapshot in disk["snapshots"]] + [disk["name"]]:
            t.attempt("disk", "remove", name, "--yes", "--purge")
    return not disks


@scenario("--gateways 2 --lease 1s --grace 5s --hold 3s")
def commands_race_for_a_few_names(t):
    """The disks' contents are unpredictable. But nothing may hang, crash or tear, and in the end all can be removed."""
    t.allowed_errors.add("hangup")
    outcomes = Counter()

    def give_command():
        words = racing_command(t)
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

    with in_background(*[give_command] * 6, use, use) as check:
        for _ in range(2):
            time.sleep(8)
            fault_round(t)
            check()
    t.say(sorted(outcomes.items()))
    require(all(outcomes[verb, 0] for verb, _ in outcomes), "a command never succeeded")
    until("everything is removed", lambda: remove_all_of(t, NAMES))
    until("only the guests' disks have slots", lambda: t.ask("status")["slots"]["in_use"] <= 24)


def write_marker(t, disk, offset, byte):
    with closing(nbd.Connection(t["g1"]["socket"], disk)) as guest:
        require(guest.request(nbd.WRITE, offset, 512, bytes([byte]) * 512)[0] == 0, f"{disk} refused a write")


def require_markers(t, name, markers):
    with closing(nbd.Connection(t["g1"]["socket"], name)) as guest:
        guest.link.settimeout(60)
        for offset, byte in markers.items():
            require(guest.request(nbd.READ, offset, 512) == (0, bytes([byte]) * 512), f"{name} is wrong at {offset}")


@scenario()
def most_snapshots_and_deepest_clones(t):
    """Each step writes a marker to a sector of its own, so every block is put together from several layers."""
    t.run("disk", "create", "long", "8M")
    markers = {}
    for number in range(256):
        markers[512 * number] = 1 + number % 255
        write_marker(t, "long", 512 * number, markers[512 * number])
        t.run("disk", "snapshot", "long", f"s{number}")
    require(t.attempt("disk", "snapshot", "long", "more").returncode, "a disk has 257 snapshots")
    clones, origin = [], "long@s255"
    while len(clones) < 80 and t.attempt("disk", "clone", origin, f"deep{len(clones)}").returncode == 0:
        clones.append(f"deep{len(clones)}")
        markers[512 * len(markers)] = len(clones)
        write_marker(t, clones[-1], max(markers), len(clones))
        t.run("disk", "snapshot", clones[-1], "s")
        origin = f"{clones[-1]}@s"
    t.say(len(clones), "clones deep")
    with zone_absent(t, "kill"):
        require_markers(t, clones[-1], markers)
        for number in random.sample(range(255), 255):
            t.run("disk", "remove", f"long@s{number}", "--yes")
        require_markers(t, clones[-1], markers)
    t.run("disk", "flatten", clones[-1])
    for disk in reversed(["long", *clones[:-1]]):
        until(f"{disk} is removed", lambda: remove_all_of(t, [disk]))
    require_markers(t, clones[-1], markers)


@scenario()
def largest_disk(t):
    t.run("disk", "create", "vast", "64T")
    markers = {offset: 1 + number for number, offset in enumerate((0, TIB - 512, TIB, 16 * TIB, 64 * TIB - 512))}
    for offset, byte in markers.items():
        write_marker(t, "vast", offset, byte)
    t.run("disk", "snapshot", "vast", "s")
    t.run("disk", "clone", "vast@s", "vaster")
    with t.down("kill", ["g1"]):
        pass
    t.allowed_errors.add("hangup")
    t.serves()
    with zone_absent(t, "kill"):
        require_markers(t, "vaster", markers)
    t.settle()
    t.run("disk", "flatten", "vaster", "--no-wait")
    until("the clone is flat", lambda: not t.ask("disk", "info", "vaster")["clone_of"], 180)
    write_marker(t, "vast", TIB, 0xFF)
    t.run("disk", "roll-back", "vast@s", "--yes")
    t.dev("add", "--nodes", 1)
    t.settle()
    for disk in ("vast", "vaster"):
        require_markers(t, disk, markers)
    until("both are removed", lambda: remove_all_of(t, ["vast", "vaster"]))
