"""What every scenario has in common: a recorded load before it, and the same crash and read-back after it."""

import hashlib
import json
import random
import time
from collections import Counter
from contextlib import contextmanager

import nbd
from cluster import Cluster, Violation, require, retry, until
from history import NEVER, History
from record import DISK_BYTES, OBJECT_BYTES, Client, Guest, Record, content, now, shape_of
from vhost import Machine

DISKS = ("hot-1", "fine-1", "wide-1")
INSPECTED_BLOCKS = 24


class Trial(Cluster):
    """A cluster under a recorded load."""

    def begin(self, options):
        self.dev("up", "--detach", *options)
        self.record = Record(self.dir / "record")
        self.guests, self.former_guests, self.before = [], [], {}
        self.allowed_errors, self.prompt_spans, self.stalled_spans = set(), [], []
        # When each guest began to be allowed EIO, by its number.
        self.may_fail_since = {}
        for disk in DISKS:
            self.run("disk", "create", disk, DISK_BYTES)
        self.load("g1")
        self.serves(2)
        self.settle()

    def load(self, gateway, prefix="", endpoint=None):
        """Starts guests on `gateway`. Earlier guests go on, and go on reconnecting, until they are stopped."""
        self.say("load", gateway)
        self.former_guests += [guest for guest in self.guests if guest.running]
        self.guests = [Guest(self.record, endpoint or self[gateway]["socket"], disk, prefix + disk) for disk in DISKS]

    def unload(self):
        self.stop(self.guests + self.former_guests)

    def stop(self, guests):
        require(all([guest.stop(60) for guest in guests]), "a request was never answered")

    def may_fail(self, guests):
        """Allows EIO to these guests or single clients from now on. No other may ever get it."""
        for guest in guests:
            self.may_fail_since.setdefault(guest.number, now())

    def writer(self, disk):
        """A recorded client on g1, which may write the parts of `disk` that its guest leaves alone."""
        guest = next((guest for guest in self.guests if guest.disk == disk and guest.running), None)
        return Client(self.record, self["g1"]["socket"], disk, beside=guest)

    def await_failure_of(self, guests):
        """Every client of these guests must be refused or get EIO from now on, twice, and must not be served."""
        before = [(guest, guest.answers, guest.failures.copy()) for guest in guests]

        def has_tried(guest, answers, failures):
            # Each client may still collect one answer that was on its way.
            is_served = guest.answers > answers + len(guest.threads)
            return is_served or all(guest.failures[thread] > failures[thread] + 1 for thread in guest.threads)

        until("the former guests have tried again", lambda: all(has_tried(*each) for each in before))
        for guest, answers, _ in before:
            if guest.answers > answers + len(guest.threads):
                self.require_right_answers(History(guest.record.path, self.before))
                raise Violation(f"a former guest of {guest.disk} is still served")

    def keep_out(self, guests, gateway, current):
        """The guests at `gateway` have lost their disks, and must stay out even when those are free and it has restarted.

        Then they are stopped, their host is readmitted, and the load goes on at the `current` gateway.
        """
        self.await_failure_of(guests)
        self.stop(self.guests)
        with self.down("kill", [gateway]):
            pass
        self.await_failure_of(guests)
        for guest in guests:
            is_told = "gateway readmit" in guest.refusal or "start a new client" in guest.refusal
            require(is_told, f"a former guest is not told the way on: {guest.refusal}")
        self.stop(guests)
        self.run("gateway", "readmit", gateway)
        self.load(current)
        self.serves()

    def serves(self, seconds=0):
        """Lets the load run, and requires that it gets answers."""
        time.sleep(seconds)
        for guest in self.guests:
            goal = guest.answers + 3 * len(guest.threads)
            until(f"{guest.disk} is served", lambda: guest.answers >= goal)

    def read_everything(self):
        for guest in self.guests:
            with self.token_beside(guest) as token:
                client = retry(f"{guest.disk} can be opened", lambda: guest.connect(token))
                client.connection.link.settimeout(60)
                client.read_everything()
                client.close()

    @contextmanager
    def token_beside(self, guest):
        """A read-only token at the guest's gateway, if another program needs one to open its disk."""
        if not guest.running or isinstance(guest.socket, Machine):
            yield None
            return
        host = next((name for name in self.everybody() if self.socket(name) == guest.socket), "g1")
        create = ("attachment", "create", guest.copy or guest.disk, "--host", host, "--read-only", "--json")
        token = retry("a token is issued", lambda: json.loads(self.attempt(*create).stdout).get("token"))
        yield token
        retry("the token is removed", lambda: self.attempt("attachment", "remove", token).returncode == 0)

    @contextmanager
    def prompt(self):
        """Requires that no request of the block waits for the failure detector, which takes the default lease of 5
        s.
        """
        since = now()
        yield
        self.prompt_spans.append((since, now()))

    @contextmanager
    def stalled(self, absent):
        """Promise 4: no write is acknowledged to an object with two replicas among `absent`."""
        since = now()
        yield
        self.stalled_spans.append((since, now(), absent, self.replicas))

    def locate_everything(self):
        offsets = range(0, DISK_BYTES, OBJECT_BYTES)
        self.replicas = {(d, o): set(self.ask("disk", "locate", d, o)["replicas"]) for d in DISKS for o in offsets}

    def end(self):
        """Kills everything under load, counts copies, and reads it all back without each zone in turn."""
        self.settle()
        self.serves(1)
        errors_until, members = now(), self.members()
        self.crash(self.everybody())
        self.unload()
        self._count_copies(self.history())
        self.dev("up", "--detach")
        zones = sorted({self[name]["zone"] for name in members})
        for zone in random.sample(zones, 3):
            self.settle()
            with self.down("kill", [name for name in self.nodes(zone) if name in members]):
                self.read_everything()
        self.settle()
        return self._verdict(self.history(), errors_until)

    def history(self):
        return History(self.record.path, self.before)

    def _count_copies(self, history):
        """Promise 1, for the blocks that were acknowledged last before the crash and for some others."""
        places = [place for place in history.writes if place[0] == "hot-1"]
        acknowledged = {p: max(i for i, w in enumerate(history.writes[p]) if w.error == 0) for p in places}
        places.sort(key=lambda place: -history.writes[place][acknowledged[place]].ended)
        for place in places[:INSPECTED_BLOCKS] + random.sample(places, INSPECTED_BLOCKS):
            values = {write.value for write in history.writes[place][acknowledged[place] :]}
            sums = {hashlib.sha256(content(*place, value)).hexdigest() for value in values}
            copies = self.copies(place[0], place[1] * 4096)
            good = [c for c in copies if c["sha256"] in sums or (0 in values and c["content"] in ("zeroes", "unwritten"))]
            require(len(good) >= 2, f"{place} has too few copies of {values}: {copies}")

    def require_right_answers(self, history):
        kinds = dict(Counter(kind for kind, _ in history.violations))
        require(not kinds, f"{kinds}, such as {history.violations[:3]}")

    def _verdict(self, history, errors_until):
        self.require_right_answers(history)
        errors = Counter(r.error for r in history.requests if r.error != 0 and (r.ended < errors_until or r.error != "hangup"))
        require(errors.keys() - {nbd.EIO} <= self.allowed_errors, f"clients saw errors: {dict(errors)}")
        failed = (r for r in history.requests if r.error == nbd.EIO)
        needless = [r for r in failed if r.ended < self.may_fail_since.get(history.guest_of(r), NEVER)]
        require(not needless, f"{len(needless)} requests got EIO although their guest had lost nothing: {needless[:2]}")
        unreadable = [r for r in history.requests if r.kind == "read" and r.error == nbd.ENOSPC]
        require(not unreadable, f"{len(unreadable)} reads failed for lack of space: {unreadable[:2]}")
        longest = max((history.longest_seconds(*span) for span in self.prompt_spans), default=None)
        require(longest is None or longest < 2.5, f"a request waited {longest} s, though two replicas were there")
        for span in self.stalled_spans:
            self._check_stall(history, *span)
        for name in self.everybody():
            require("panicked" not in (self.dir / name / "log").read_text(), f"{name} panicked")
        return {"requests": len(history.requests), "epochs": len(self.digests), "errors": dict(errors), "wait": longest}

    def _check_stall(self, history, since, until, absent, replicas):
        def is_stalled(write):
            ends = (cell * shape_of(write.disk).cell_bytes for cell in (write.first, write.first + write.cells - 1))
            return any(len(replicas[write.disk, end - end % OBJECT_BYTES] & set(absent)) >= 2 for end in ends)

        writes = [r for r in history.requests if r.kind != "read" and since < r.began < until and is_stalled(r)]
        require(writes, "the scenario sent no write that should have stalled")
        early = [write for write in writes if write.error == 0 and write.ended < until]
        require(not early, f"acknowledged with two replicas absent: {early[:3]}")
