"""Files that are half lost or in the wrong place, and hosts that were cloned.

A node may refuse to start with them, but must never give a wrong answer.
"""

import os
import random
import shutil
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

from record import Guest
from scenarios import scenario


def replace(source, target):
    subprocess.run(["cp", "--sparse=always", source, target], check=True)


def cut_short(path):
    os.truncate(path, random.randrange(path.stat().st_size))


# Each gets the node's folder, an old copy of it, and the folder of a node that has missed writes.
MISTAKES = {
    "no store": lambda own, old, other: (own / "store").unlink(),
    "no events": lambda own, old, other: (own / "events").unlink(),
    "old store": lambda own, old, other: replace(old / "store", own),
    "old events": lambda own, old, other: replace(old / "events", own),
    "short store": lambda own, old, other: cut_short(own / "store"),
    "short events": lambda own, old, other: cut_short(own / "events"),
    "another's store": lambda own, old, other: replace(other / "store", own),
    "another's folder": lambda own, old, other: [replace(path, own) for path in other.iterdir()],
}


def mixed_up(words):
    """Applies each mistake to a node while the only other replica with the latest writes is paused."""

    def run(t):
        for word in words:
            absent, victim, last = random.sample(t.nodes(), 3)
            t.back_up(victim)
            t.dev("kill", absent)
            t.serves(3)
            t.dev("kill", victim)
            with t.down("pause", [last]):
                t.say(word, victim)
                MISTAKES[word](Path(t[victim]["data"]), t.dir / f"{victim}.old", Path(t[absent]["data"]))
                t.dev("start", absent, victim)
                time.sleep(5)
            if not t.is_running(victim):
                t.say(victim, "refused:", (t.dir / victim / "log").read_text().splitlines()[-2:])
                t.dev("wipe", victim)
                t.dev("start", victim)
            t.read_everything()
            t.settle()

    return run


scenario("--nodes 3 --lease 2s", "mixed_up_stores")(mixed_up([word for word in MISTAKES if "store" in word]))
scenario("--nodes 3 --lease 2s", "mixed_up_events")(mixed_up([word for word in MISTAKES if "store" not in word]))


@contextmanager
def clone_of(t, name):
    """Runs a copy of a process, with the same credential and paths, at an address of its own. Yields its folder."""
    original, folder = t[name], t.dir / "clone"
    subprocess.run(["cp", "-a", "--sparse=always", t.dir / name, folder], check=True)
    configuration = folder / Path(original["command"][-1]).name
    text = configuration.read_text().replace("/paddock-notes-", "/paddock-notes-of-clone-")  # It is on another host.
    address = original["address"].rsplit(".", 1)[0] + ".200"
    configuration.write_text(text.replace(f'= "{original["address"]}', f'= "{address}'))
    t.say("clone of", name)
    with open(t.dir / "clone.log", "a") as log:
        in_its_place = ["unshare", "--mount", "sh", "-ec", 'mount --bind "$0" "$1"; shift; exec "$@"', folder, t.dir / name]
        clone = subprocess.Popen([*in_its_place, *original["command"]], stderr=log)
    try:
        yield folder
    finally:
        clone.kill()
        clone.wait()
        shutil.rmtree(folder)
        for note in original.get("notes", [])[:1]:
            shutil.rmtree(os.path.dirname(note).replace("/paddock-notes-", "/paddock-notes-of-clone-"), ignore_errors=True)


@scenario("--lease 2s")
def cloned_gateway(t):
    """The clone looks like a restart, and takes the disks. The original, still running, must never write them again."""
    t.allowed_errors.add("hangup")
    for _ in range(3):
        original = t.guests
        t.may_fail(original)
        with clone_of(t, "g1") as folder:
            # The VMs are cloned too, and keep their process ids. Any other process could only read.
            t.former_guests += original
            t.guests = [Guest(t.record, folder / "nbd.sock", guest.disk, process=guest.process) for guest in original]
            t.serves(4)
            t.await_failure_of(original)
        # To the cluster both are one host, with the same clients. So nothing can bar the guests of just one.
        t.unload()
        with t.down("kill", ["g1"]):
            t.load("g1")
        t.serves(1)


@scenario("--lease 2s")
def cloned_node(t):
    for name in (t.voters()[0], random.choice(t.nodes())):
        with clone_of(t, name):
            t.serves(5)
            with t.down("kill", t.nodes(next(zone for zone in ("z1", "z2") if zone != t[name]["zone"]))):
                time.sleep(3)
        with t.down("kill", [name]):
            pass
        t.settle()
        t.read_everything()
