"""Faults of a whole host in the random mix: loss of power, no free descriptors, a slow link, and a crash loop.

A loss of power takes the notes that a node keeps in its host's memory, so its drive must be verified. It takes nothing
that the node has written: only separate machines, or the simulated drives of the cluster tests, lose what was not synced.
"""

import itertools
import os
import random
import resource
import time
from contextlib import ExitStack, contextmanager, suppress

from cluster import in_background, retry
from last_resorts import says
from scenarios import ABSENCES, fault_round, overlap_faults, scenario, snapshots_of
from vhost_scenarios import machines
from trial import Trial


@contextmanager
def rebooted(t, names):
    """The processes stop cleanly, and their hosts then lose their memory."""
    t.dev("stop", *names)
    with t.down("power-off", names):
        yield


@contextmanager
def out_of_descriptors(t, names):
    """The processes can open a file or a socket only after closing another.

    They must have started first. One that cannot open its store says so and exits, and no service manager is here to try again.
    """

    def restore(pid, limits):
        with suppress(ProcessLookupError):
            resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)

    for name in names:
        retry(f"{name} has started", lambda: t.metrics(name))
    t.say("out of descriptors", *names)
    with ExitStack() as stack:
        for pid in [t[name]["pid"] for name in names]:
            used = set(map(int, os.listdir(f"/proc/{pid}/fd")))
            first_free = next(number for number in itertools.count() if number not in used)
            limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
            resource.prlimit(pid, resource.RLIMIT_NOFILE, (first_free, limits[1]))
            stack.callback(restore, pid, limits)
        yield
    t.say("descriptors are back", *names)


def crash_loop(t, names):
    """The processes never run for longer than a second."""

    def crash():
        with t.down("kill", names):
            pass
        time.sleep(random.random())

    return in_background(crash)


POWER_CUTS = {**ABSENCES, "kill": lambda t, names: t.down("power-off", names), "stop": rebooted}
SICK_HOSTS = {
    "kill": ABSENCES["kill"],
    "reset": ABSENCES["reset"],
    "slow": lambda t, names: t.cut(names, verdict="limit rate over 1 mbytes/second drop"),
    "out_of_descriptors": out_of_descriptors,
    "crash_loop": crash_loop,
}


def follow_runbooks(t: Trial) -> None:
    """Gives the commands that status asks for, once the cluster has had time to heal by itself."""
    has_overridden = False
    for _ in range(4):
        if t.attempt("wait", "--timeout", "15s").returncode == 0:
            return
        if says(t, "AWAITING_FORCE_QUORUM"):
            t.say("the operator forces a quorum:", t.attempt("force-quorum", "--yes").returncode)
            has_overridden = True
        elif says(t, "DRIVES_UNVERIFIED") or says(t, "DATA_LOST"):
            t.say("the operator accepts a loss:", t.attempt("accept-loss", "--yes").returncode)
            has_overridden = True
        if has_overridden and says(t, "DISKS_NEED_CHECKING"):
            t.say("the operator acknowledges a loss:", t.attempt("disk", "acknowledge-loss", "--all").returncode)


def power_round(t, has_bad_drive):
    """Overlaps ten faults in which every kill is a loss of power. Half of the rounds end in a blackout.

    With sound drives the cluster must heal by itself. One old or empty drive may need the operator, but must cost no
    guest an error or a write.
    """
    amnesiac = random.choice(t.nodes()) if has_bad_drive else None
    if amnesiac:
        t.back_up(amnesiac)
    overlap_faults(t, amnesiac, spared=(), max_nodes=0, absences=POWER_CUTS)
    if random.random() < 0.5:
        with t.down("power-off", t.everybody()):
            pass
    if amnesiac:
        follow_runbooks(t)
    t.await_count("out", 0)
    t.settle()


def power_mix(has_bad_drive):
    def run(t):
        t.allowed_errors.add("hangup")
        with snapshots_of(t):
            for _ in range(3):
                power_round(t, has_bad_drive)
                t.read_everything()

    return run


for size, options in (("three", "--nodes 3"), ("six", "--nodes 6"), ("ten", "--nodes 10 --zones 5")):
    scenario(f"{options} --lease 1s --grace 5s", f"power_cuts_in_a_mix_of_{size}")(power_mix(has_bad_drive=False))
    scenario(f"{options} --lease 1s --grace 5s", f"power_cuts_and_a_bad_drive_of_{size}")(power_mix(has_bad_drive=True))


@scenario("--lease 1s --grace 5s")
def vhost_through_power_cuts(t):
    """The machines outlive their gateway's loss of power, as if only the nodes had lost it."""
    with snapshots_of(t), machines(t):
        for has_bad_drive in (False, True, False):
            power_round(t, has_bad_drive)


def sick_hosts(t):
    t.allowed_errors.add("hangup")
    with snapshots_of(t):
        for _ in range(3):
            fault_round(t, max_nodes=0, absences=SICK_HOSTS)
            t.read_everything()


scenario("--nodes 3 --lease 1s --grace 5s", "sick_hosts_of_three")(sick_hosts)
scenario("--nodes 6 --lease 2s", "sick_hosts_of_six")(sick_hosts)
