"""A disk belongs to a host. Its guests reconnect throughout, and must never find it changed or write it once replaced."""

import itertools
import random
import signal
import time
from collections import Counter
from contextlib import contextmanager, nullcontext

from cluster import CONFLICT, TIMEOUT_SECONDS, in_background, require, until
from interface import first_block, refusal
from layers import read_at_destination, switch_over, zone_absent
from record import DISK_BYTES, Guest, now
from scenarios import ABSENCES, fault_round, scenario
from transports import listen_on_tcp
from trial import DISKS
from vhost_scenarios import machines

# With a lease of 2 s, a gateway that is silent for this long has been reported gone.
GONE_SECONDS = 5


def absent(t, word, gateway):
    return nullcontext() if word == "running" else ABSENCES[word](t, [gateway])


def take_over(t, _):
    t.may_fail(t.guests)
    for disk in DISKS:
        t.run("disk", "take-over", disk, "--yes")


def evict(t, gateway):
    t.may_fail(t.guests)
    t.run("gateway", "evict", gateway, "--yes")


@scenario("--gateways 2 --lease 2s")
def replaced_guests_stay_out(t):
    """The hold is two minutes, so only the command can have let the new guests in."""
    t.allowed_errors.add("hangup")
    old, new = "g1", "g2"
    for command, word in itertools.product((take_over, evict), ("pause", "kill", "cut", "running")):
        former = t.guests
        with absent(t, word, old):
            time.sleep(0.5)
            command(t, old)
            t.load(new)
            t.serves(0.5)
        t.keep_out(former, old, new)
        old, new = new, old


@scenario("--gateways 2 --lease 2s")
def replaced_guests_stay_out_over_tcp(t):
    t.allowed_errors.add("hangup")
    listen_on_tcp(t, tls=True)
    former = t.guests
    with t.down("pause", ["g1"]):
        take_over(t, "g1")
        t.load("g2")
        t.serves(0.5)
    t.keep_out(former, "g1", "g2")


@scenario("--gateways 2 --lease 2s")
def replaced_guests_stay_out_over_vhost(t):
    """The requests that the hung gateway had taken are still in the machines' queues when it restarts."""
    t.allowed_errors.add("hangup")
    with machines(t) as running:
        former = t.guests
        t.dev("pause", "g1")
        take_over(t, "g1")
        t.load("g2")
        t.serves(0.5)
        t.stop(t.guests)
        attempts = [machine.attempts for machine in running]
        with t.down("kill", ["g1"]):
            pass
        t.settle()
        until("the machines have tried again", lambda: all(m.attempts > count for m, count in zip(running, attempts)))
        time.sleep(3)
        for machine in running:
            machine.stop()
        t.stop(former)
        t.require_right_answers(t.history())
        t.run("gateway", "readmit", "g1")
        t.load("g2")


@scenario("--gateways 2 --lease 2s")
def a_restart_of_everything_lifts_no_bar(t):
    t.allowed_errors.add("hangup")
    former = t.guests
    with t.down("kill", ["g1"]):
        evict(t, "g1")
        t.load("g2")
        t.serves(0.5)
        t.stop(t.guests)
        t.crash(t.everybody(but=["g1"]))
        t.dev("start", *t.everybody(but=["g1"]))
        t.settle()
        for name in t.voters()[:2]:
            with t.down("wipe", [name]):
                pass
            t.settle()
    t.keep_out(former, "g1", "g2")


def try_conflicting_commands(t):
    """Tries everything that would change a disk under its guest. Returns what was not refused."""
    answers = {
        "roll-back": t.attempt("disk", "roll-back", "hot-1@early", "--yes"),
        "remove": t.attempt("disk", "remove", "wide-1", "--yes"),
    }
    done = [verb for verb, answer in answers.items() if answer.returncode != CONFLICT]
    if answers["remove"].returncode == 0:
        t.run("disk", "create", "wide-1", DISK_BYTES)
    return done + ([] if refusal(t, "g2", "fine-1") else ["open"])


def require_undisturbed(t, done, when):
    """The record is judged first, since it shows what the guests made of it."""
    t.serves(1)
    if done:
        t.require_right_answers(t.history())
    require(not done, f"these went through {when}: {done}")


@scenario("--gateways 2 --lease 2s")
def held_disks_refuse_commands(t):
    """The guests only wait for their gateway, so they must find their disks as they left them."""
    t.allowed_errors.add("hangup")
    t.run("disk", "snapshot", "hot-1", "early")
    t.serves(1)
    for is_attached in (False, True):
        for word in ("stop", "kill", "pause", "cut"):
            with absent(t, word, "g1"):
                done = try_conflicting_commands(t)
                time.sleep(GONE_SECONDS)
                done += try_conflicting_commands(t)
            require_undisturbed(t, done, f"after a {word} of the gateway, with is_attached={is_attached}")
        for disk in DISKS:
            t.run("disk", "attach", disk, "--to", "g1")


@contextmanager
def frozen(guests):
    """These guests cannot reconnect meanwhile."""
    for guest in guests:
        guest.process.child.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        for guest in guests:
            guest.process.child.send_signal(signal.SIGCONT)


@scenario("--gateways 2 --lease 2s")
def held_disks_wait_for_slow_guests(t):
    """The gateway is back before its guests are. Neither another program on their host nor a second restart frees a disk."""
    t.allowed_errors.add("hangup")
    t.run("disk", "snapshot", "hot-1", "early")
    t.serves(1)
    for word, names in (("stop", ["g1"]), ("kill", ["g1"]), ("kill", t.everybody())):
        with frozen(t.guests):
            with t.down(word, names):
                pass
            t.settle()
            done = try_conflicting_commands(t)
            for disk in DISKS:
                refusal(t, "g1", disk)
            time.sleep(1)
            done += try_conflicting_commands(t)
            with t.down(word, ["g1"]):
                done += try_conflicting_commands(t)
            t.settle()
            done += try_conflicting_commands(t)
        require_undisturbed(t, done, f"before the guests had returned from a {word} of {names}")
    t.unload()
    t.load("g2")
    t.serves()


@scenario("--gateways 2 --lease 2s")
def time_alone_bars_nobody(t):
    """The hold runs out, but nobody wants the disks. Once their guests are back, they are held as before."""
    t.allowed_errors.add("hangup")
    t.run("gateway", "hold", "3s")
    t.run("disk", "snapshot", "hot-1", "early")
    for word in ("stop", "kill", "pause", "cut"):
        with absent(t, word, "g1"):
            time.sleep(GONE_SECONDS + 4)
        t.serves(1)
        require_undisturbed(t, try_conflicting_commands(t), f"after the guests had returned from a long {word}")


@scenario("--gateways 2 --lease 2s --hold 12s")
def the_hold_lasts_as_long_as_it_is_set(t):
    """The hold is not cut short by the loss of the leader, and ends with no operator."""
    t.allowed_errors.add("hangup")
    old, new = "g1", "g2"
    for word, loses_leader in (("kill", False), ("pause", True), ("stop", True)):
        former, leader, since = t.guests, t.voters()[0], time.monotonic()
        with absent(t, word, old):
            t.may_fail(former)
            t.load(new)
            if loses_leader:
                time.sleep(GONE_SECONDS)
                with t.down("kill", [leader]):
                    time.sleep(2)
            until("a new guest is served", lambda: any(guest.answers for guest in t.guests))
            seconds = time.monotonic() - since
            t.say(f"the disks opened elsewhere after {seconds:.1f} s")
            # A new leader cannot know how much of the hold has passed, and so may begin it again.
            require(12 <= seconds < 12 + GONE_SECONDS + 12 * loses_leader + 3, f"a hold of 12 s lasted {seconds} s")
            t.serves(0.5)
        t.keep_out(former, old, new)
        old, new = new, old


@scenario("--gateways 2 --lease 2s --hold 3s")
def names_are_given_to_other_tenants(t):
    """A disk is removed under its guest, by force or after the hold. The guest must never reach the next of that name."""
    t.allowed_errors.add("hangup")
    for number, (word, *force) in enumerate((("kill",), ("pause",), ("kill", "--force"), ("running", "--force")), 2):
        disk, secret = f"hot-{number}", random.randbytes(4096)
        t.run("disk", "create", disk, DISK_BYTES)
        guest = Guest(t.record, t["g2"]["socket"], disk)
        until(f"{disk} is written", lambda: guest.acknowledged > 20)
        with absent(t, word, "g2"):
            t.may_fail([guest])
            until(f"{disk} is removed", lambda: t.attempt("disk", "remove", disk, "--yes", *force).returncode == 0)
            t.run("disk", "create", disk, DISK_BYTES)
            first_block(t, "g1", disk, secret)
            t.record.add("replaced", now(), disk)
        t.await_failure_of([guest])
        with t.down("kill", ["g2"]):
            pass
        t.await_failure_of([guest])
        t.stop([guest])
        t.run("gateway", "readmit", "g2", "--disk", disk)
        require(first_block(t, "g2", disk) == secret, f"the new {disk} does not open on a host that was readmitted")


@scenario("--gateways 2 --lease 2s")
def migrations_are_cancelled(t):
    """Until the destination writes, the source's guests must not notice. Afterwards the command is refused."""
    t.allowed_errors.add("hangup")
    for word in ("running", "kill", "stop", "pause", "cut"):
        readers = read_at_destination(t, "g2")
        with absent(t, word, "g1"):
            time.sleep(0 if word == "running" else GONE_SECONDS)
            t.may_fail(readers)
            for disk in DISKS:
                t.run("disk", "migrate", disk, "--cancel")
            t.await_failure_of(readers)
        t.serves(1)
        t.stop(readers)
        require(not any(guest.failures for guest in t.guests), f"a cancelled migration failed its source, after a {word}")
    old, new = "g1", "g2"
    for word in ("running", "kill"):
        readers, sources = read_at_destination(t, new), t.guests
        with absent(t, word, old):
            t.may_fail(sources)
            switch_over(t, readers, new)
            accepted = [disk for disk in DISKS if t.attempt("disk", "migrate", disk, "--cancel").returncode == 0]
            require(not accepted, f"the migrations of {accepted} were cancelled after the destination had written")
            t.serves(1)
        require(not any(guest.failures for guest in t.guests), "a late --cancel failed the destination")
        t.keep_out(sources, old, new)
        old, new = new, old


@scenario("--gateways 2 --lease 1s --grace 5s --hold 2s")
def rivals_in_a_random_mix(t):
    """Each disk has a second guest on the other host, which keeps trying to open it. Only the record says who may write."""
    t.allowed_errors.add("hangup")
    gateway_of = {t[name]["socket"]: name for name in t.gateways()}
    changes = Counter()

    def contest(index):
        owner = t.guests[index]
        t.may_fail([owner])
        rival = Guest(t.record, next(socket for socket in gateway_of if socket != owner.socket), owner.disk)
        t.may_fail([rival])
        deadline = time.monotonic() + 10
        while not rival.answers and time.monotonic() < deadline:
            time.sleep(0.1)
        if not rival.answers and random.random() < 0.3:
            command = ("disk", "take-over", owner.disk, "--yes")
            until("the disk is taken over", lambda: t.attempt(*command).returncode == 0, TIMEOUT_SECONDS)
        time.sleep(random.uniform(0, 3))
        # Both run on for a while, and then one is ended after the other, so that each finds the disk free.
        for guest in random.sample([owner, rival], 2):
            require(guest.stop(TIMEOUT_SECONDS), "a request was never answered")
            time.sleep(random.uniform(0, 2))
        changes[bool(rival.answers)] += 1
        for name in gateway_of.values():
            readmit = ("gateway", "readmit", name, "--disk", owner.disk)
            until(f"{name} is readmitted", lambda: t.attempt(*readmit).returncode == 0, TIMEOUT_SECONDS)
        successor = t.guests[index] = Guest(t.record, random.choice(list(gateway_of)), owner.disk)
        until(f"{successor.disk} has a guest again", lambda: successor.answers, TIMEOUT_SECONDS)

    with in_background(*(lambda index=index: contest(index) for index in range(len(DISKS)))) as check:
        for word in ("kill", "pause", "cut"):
            fault_round(t)
            for gateway in t.gateways():
                with zone_absent(t, "kill"), absent(t, word, gateway):
                    time.sleep(6)
                t.settle()
            check()
    t.say("the rivals won", changes[True], "times, and lost", changes[False])
    require(changes[True], "no rival ever got a disk")
