"""Random faults for as long as is asked, with every answer judged and every process watched for leaks.

The record is kept in segments, one for each round of faults. A segment ends by reading everything, is judged by
another process, and is deleted. The values that it read last are all that the next one needs.
"""

import itertools
import multiprocessing
import os
import random
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, suppress

from backups import modelled_disks
from cluster import in_background, require, until
from history import History
from leaks import MIB, LeakDetector, space_in, usage_of
from record import DISK_BYTES, Guest
from scenarios import ABSENCES, fault_round
from trial import DISKS

OPTIONS = "--nodes 9 --gateways 2 --lease 2s --grace 8s".split()
# A restart would hide a leak, so these are paused and cut off like the rest, but never ended.
SPARED = ("n1", "n2", "n4", "n7", "g1")
# These are served by the other gateway, so only their clients may be hung up on.
EXPOSED_DISKS = ("hot-2", "fine-2")
SAMPLES = 720
# What a store that holds nothing may take, for its write-ahead log and tables.
EMPTY_STORE_BYTES = 160 * MIB


def judge(path, before):
    history = History(path, before)
    require(not history.violations, f"{path} has {len(history.violations)} wrong answers: {history.violations[:3]}")
    errors = [r for r in history.requests if r.error != 0 and (r.error != "hangup" or r.disk not in EXPOSED_DISKS)]
    require(not errors, f"{path} has {len(errors)} errors: {errors[:3]}")
    after = history.last_read()
    os.remove(path)
    return after, len(history.requests)


class Soak:
    def __init__(self, trial, seconds, absences):
        self.absences = absences
        self.t, self.seconds, self.began = trial, seconds, time.monotonic()
        self.watch, self.totals, self.judging = LeakDetector(), Counter(), None
        self.pids = {name: trial[name]["pid"] for name in SPARED}
        self.snapshots = (f"s{number}" for number in itertools.count())

    def run(self):
        t = self.t
        for disk in EXPOSED_DISKS:
            t.run("disk", "create", disk, DISK_BYTES)
            t.guests.append(Guest(t.record, t["g2"]["socket"], disk))
        with ExitStack() as stack:
            self.samples = stack.enter_context(open(t.dir.parent / "samples.csv", "w", buffering=1))
            self.samples.write("seconds,process,pid,memory,descriptors,threads,drive\n")
            judges = stack.enter_context(ProcessPoolExecutor(1, multiprocessing.get_context("spawn")))
            checks = [stack.enter_context(modelled_disks(t, 3, ["g1", "g2"]))]
            checks += [stack.enter_context(in_background(self.sample, self.snapshot_a_busy_disk))]
            while time.monotonic() < self.began + self.seconds:
                fault_round(t, SPARED, max_nodes=0, absences=self.absences)
                t.serves(3)
                self.end_segment(judges)
                for check in checks:
                    check()
            self.await_verdict()
        t.serves(2)
        print(self.watch.table(), flush=True)

    def end_segment(self, judges):
        t, path = self.t, self.t.record.path
        self.await_verdict()
        with ExitStack() as stack:
            for guest in t.guests:
                stack.enter_context(guest.held(60))
            t.read_everything()
            self.totals["fault_rounds"] += 1
            t.record.turn_to(t.dir / f"record{self.totals['fault_rounds']}")
        self.judging = judges.submit(judge, path, t.before)
        for name in t.nodes():
            with suppress(FileNotFoundError):
                (t.dir / f"{name}.old/store").unlink()

    def await_verdict(self):
        if self.judging:
            self.t.before, requests = self.judging.result()
            self.totals["requests"] += requests
            self.t.say(f"judged after {time.monotonic() - self.began:.0f} s:", dict(self.totals))

    def sample(self):
        manifest, seconds, space = self.t.manifest(), round(time.monotonic() - self.began), 0
        for each in manifest["nodes"] + manifest["gateways"]:
            name, held, drive = each["name"], {}, space_in(each["data"]) if "data" in each else 0
            with suppress(OSError, KeyError):
                held = usage_of(each["pid"])
                print(seconds, name, each["pid"], *held.values(), drive, sep=",", file=self.samples)
            if name in SPARED:
                require(held and each["pid"] == self.pids[name], f"{name} has ended by itself")
                self.watch.add(name, held)
            space += drive
        self.watch.add("all nodes", {"drive": space})
        self.watch.add("this checker", {"memory": usage_of(os.getpid())["memory"]})
        time.sleep(max(0.5, self.seconds / SAMPLES))

    def snapshot_a_busy_disk(self):
        """The guests' reads show whether taking and coalescing them changes anything."""
        disk = random.choice(DISKS + EXPOSED_DISKS)
        self.totals["snapshots"] += self.t.attempt("disk", "snapshot", disk, next(self.snapshots)).returncode == 0
        with suppress(Exception):
            for snapshot in self.t.ask("disk", "info", disk)["snapshots"][:-1]:
                self.t.attempt("disk", "remove", f"{disk}@{snapshot['name']}", "--yes")
        time.sleep(3)

    def give_everything_back(self):
        t = self.t
        for disk in t.ask("disk", "list"):
            for name in [f"{disk['name']}@{snapshot['name']}" for snapshot in disk["snapshots"]] + [disk["name"]]:
                t.run("disk", "remove", name, "--yes", "--purge")
        for name in t.nodes():
            until(f"{name} holds no data", lambda: t.metric(name, "paddock_store_used_bytes") == 0)
            until(f"{name} gives its space back", lambda: space_in(t[name]["data"]) < EMPTY_STORE_BYTES)
        t.say("left in the stores, in MiB:", [space_in(t[name]["data"]) // MIB for name in t.nodes()])


def soak(trial, seconds, partitions):
    trial.begin(OPTIONS)
    if partitions:
        # A packet filter that cannot do this should say so now, and not in half an hour.
        for word in ("reset", "lossy"):
            with ABSENCES[word](trial, ["g2"]):
                pass
    words = ABSENCES if partitions else ("stop", "kill", "pause", "limp")
    soaking = Soak(trial, seconds, {word: ABSENCES[word] for word in words})
    soaking.run()
    result = trial.end()
    soaking.give_everything_back()
    require(not soaking.watch.growing(), f"these keep growing: {soaking.watch.growing()}")
    return {**soaking.totals, "requests": soaking.totals["requests"] + result["requests"], "epochs": result["epochs"]}
