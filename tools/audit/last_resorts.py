"""What an operator does when too much is gone: `force-quorum`, replacing lost voters and `accept-loss`. And whole devices."""

import json
import os
import random
import subprocess
import time
from contextlib import nullcontext

from cluster import require, until
from record import OBJECT_BYTES
from scenarios import ZONES, fault_round, scenario


def says(t, code):
    return code in [exception["code"] for exception in json.loads(t.attempt("status", "--json").stdout).get("exceptions", [])]


@scenario("--nodes 3 --lease 2s")
def forcing_a_quorum_of_sound_drives_loses_nothing(t):
    """After a blackout one zone stays off. The other two need the operator, and the zone must still fit in later."""
    t.allowed_errors.add("hangup")
    for zone in ZONES * 2:
        t.crash(t.everybody())
        t.dev("power-off", *t.everybody())
        t.dev("start", *t.everybody(but=t.nodes(zone)))
        until("status names the way to a quorum", lambda: says(t, "AWAITING_FORCE_QUORUM"))
        until("the operator has forced a quorum", lambda: t.attempt("force-quorum", "--yes").returncode == 0)
        t.dev("start", *t.nodes(zone))
        t.serves(1)
        t.read_everything()
        t.settle()


def accept_loss(t, gateway_is_down=False):
    """The guests wait until then. They must not go on as if nothing had happened, so they are failed.

    That holds even where the last copy has everything. The cluster cannot know that, since any write may have been
    acknowledged by the two lost replicas alone, and a guest that went on would then read old data with no error.
    """
    until("status says that data is lost", lambda: says(t, "DATA_LOST"))
    require(t.attempt("wait", "--timeout", "3s").returncode, "a cluster with a stalled slot passed for whole")
    named = " ".join(json.dumps(exception) for exception in json.loads(t.attempt("status", "--json").stdout)["exceptions"])
    t.may_fail(guest for guest in t.guests if guest.disk in named)
    with t.down("kill", ["g1"]) if gateway_is_down else nullcontext():
        t.run("accept-loss", "--yes")
    hit = [guest for guest in t.guests if guest.disk == "hot-1"]
    until("the guests are told", lambda: all(guest.failures for guest in hit))
    t.await_failure_of(hit)
    t.unload()
    t.run("gateway", "readmit", "g1")
    t.run("disk", "acknowledge-loss", "--all")
    t.load("g1")
    t.serves(1)
    t.settle()
    t.read_everything()


@scenario("--nodes 15 --zones 5 --lease 2s")
def accepting_a_loss_keeps_the_last_copy(t):
    """Two replicas are wiped while nothing is written, so the third has everything, and the record must show that."""
    for index, fault in enumerate(("wipe", "remove"), 1):
        t.unload()
        time.sleep(3)
        t.settle()
        lost = random.sample(t.ask("disk", "locate", "hot-1", index * OBJECT_BYTES)["replicas"], 2)
        t.dev("kill", *lost)
        if fault == "wipe":
            t.dev("wipe", *lost)
            t.dev("start", *lost)
        else:
            for name in lost:
                t.run("node", "remove", name, "--yes")
        t.load("g1")
        accept_loss(t)


@scenario("--nodes 15 --zones 5 --lease 2s")
def loss_is_accepted_while_the_gateway_is_down(t):
    """The guests reconnect afterwards. They must be told, just as if they had stayed connected."""
    t.allowed_errors.add("hangup")
    t.unload()
    time.sleep(3)
    t.settle()
    lost = random.sample(t.ask("disk", "locate", "hot-1", OBJECT_BYTES)["replicas"], 2)
    t.dev("kill", *lost)
    t.dev("wipe", *lost)
    t.dev("start", *lost)
    t.load("g1")
    accept_loss(t, gateway_is_down=True)


@scenario("--nodes 3 --lease 2s")
def two_voters_of_three_are_replaced(t):
    """As the runbook for NO_QUORUM says. Nothing is written meanwhile, so the last node has everything."""
    for last in t.nodes():
        t.unload()
        time.sleep(3)
        t.settle()
        lost = [name for name in t.nodes() if name != last]
        t.dev("power-off", *lost)
        t.dev("wipe", *lost)
        t.dev("start", *lost)
        t.load("g1")
        time.sleep(3)
        require(not any(guest.acknowledged for guest in t.guests), "two empty nodes helped to acknowledge a write")
        until("the operator has forced a quorum", lambda: t.attempt("force-quorum", "--yes").returncode == 0)
        accept_loss(t)


def loop_device(image):
    """It goes when this process and the node have ended."""
    subprocess.run(["truncate", "--size", "1G", image], check=True)
    device = subprocess.check_output(["losetup", "--find", "--show", image], text=True).strip()
    os.open(device, os.O_RDONLY)
    subprocess.run(["losetup", "--detach", device], check=True)
    return device


@scenario("--nodes 3 --lease 1s --grace 5s --capacity 1G")
def stores_on_whole_devices(t):
    """Here a node that is wiped or put back has lost only its events."""
    t.allowed_errors.add("hangup")
    for name in t.nodes():
        t.devices[name] = loop_device(t.dir / f"{name}.image")
        with t.down("stop", [name]):
            t.run("node", "replace-drive", "--file", t[name]["command"][-1], "--device", t.devices[name], "--yes")
        t.settle()
    for _ in range(2):
        fault_round(t, max_nodes=0)
        t.read_everything()
