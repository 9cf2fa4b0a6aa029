#!/usr/bin/env python3
"""An audit of Paddock's promises from outside: its command line. README.md says how to run it."""

import argparse
import fcntl
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from fnmatch import fnmatch
from pathlib import Path

sys.dont_write_bytecode = True

import backups  # noqa: F401 (it adds its scenarios)
import catalogue  # noqa: F401
import combinations  # noqa: F401
import corner_cases  # noqa: F401
import drive_changes  # noqa: F401
import drives  # noqa: F401
import extremes  # noqa: F401
import host_faults  # noqa: F401
import hostile  # noqa: F401
import interface  # noqa: F401
import last_resorts  # noqa: F401
import layers  # noqa: F401
import leaks
import misplaced_files  # noqa: F401
import operations  # noqa: F401
import ownership  # noqa: F401
import proxies  # noqa: F401
import security  # noqa: F401
import self_test
import soak
import transports  # noqa: F401
import vhost_scenarios  # noqa: F401
import waves  # noqa: F401
from cluster import Cluster, retry
from history import History
from record import Client, Guest, Record, now
from scenarios import SCENARIOS
from trial import Trial


def prepare(args):
    """Returns a new folder, and a copy of the program in it, so that a build meanwhile changes nothing."""
    root = Path(tempfile.mkdtemp(prefix="paddock-audit-", dir=args.dir))
    return root, shutil.copy(args.program, root / "paddock")


@contextmanager
def running_trial(program, folder, name, seed):
    """Yields a trial. Prints the cluster's status if the body fails, and always kills the cluster afterwards."""
    random.seed(seed)
    trial = Trial(program, folder)
    trial.say(name, "seed", seed)
    try:
        with trial.cleanups:
            yield trial
    except Exception:
        print(trial.attempt("status").stdout, trial.attempt("node", "list").stdout, flush=True)
        raise
    finally:
        trial.dev("kill", *trial.everybody(), trial.manifest()["keeper"]["name"])
        trial.dev("down")  # It detaches any loop devices.


def run(args):
    """Runs the chosen scenarios. Each gets a process, so that one's checking does not slow another's load."""
    names = [name for name in SCENARIOS if any(fnmatch(name, pattern) for pattern in args.names or ["*"])]
    if unmatched := [pattern for pattern in args.names if not any(fnmatch(name, pattern) for name in names)]:
        sys.exit(f"no scenario matches {', '.join(unmatched)}")
    root, program = prepare(args)

    def attempt(number, name):
        folder, log = root / str(number), root / f"{number}.log"
        with open(log, "w") as output:
            command = [sys.executable, __file__, "one", name, program, folder, str(args.seed + number)]
            passed = subprocess.run(command, stdout=output, stderr=output).returncode == 0
        last = log.read_text().splitlines()[-1]
        print(f"ok      {name} {last}" if passed else f"FAILED  {name}: see {log}\n        {last[:400]}", flush=True)
        if passed:
            shutil.rmtree(folder)
        return json.loads(last)["requests"] if passed else None

    checker_works = self_test.finds_planted_bugs(root)
    with ThreadPoolExecutor(args.jobs) as pool:
        counts = list(pool.map(attempt, range(len(names) * args.repeat), names * args.repeat))
    failed = counts.count(None)
    print(f"{len(counts) - failed} passed with {sum(filter(None, counts)):,} requests, {failed} failed")
    if not failed:
        shutil.rmtree(root)
    return checker_works and not failed


def list_scenarios(_):
    print(*SCENARIOS, sep="\n")
    return True


def one(args):
    faults, options = SCENARIOS[args.name]
    with running_trial(args.program, args.folder, args.name, args.seed) as trial:
        trial.begin(options)
        faults(trial)
        result = trial.end()
    print(json.dumps(result))
    return True


def run_soak(args):
    root, program = prepare(args)
    if not (leaks.finds_planted_leaks(root) and self_test.finds_planted_bugs(root)):
        return False
    print(f"the samples go to {root}/samples.csv", flush=True)
    with running_trial(program, root / "cluster", "soak", args.seed) as trial:
        result = soak.soak(trial, args.duration, not args.no_partitions)
    shutil.rmtree(trial.dir)
    for path in set(root.iterdir()) - {root / "samples.csv"}:
        path.unlink()
    print("passed", json.dumps(result))
    return True


def seconds(text):
    return float(text[:-1]) * {"s": 1, "m": 60, "h": 3600}[text[-1]] if text[-1] in "smh" else float(text)


def record(args):
    """Reads the disks through, loads them, and appends all of it to a record. This is for separate machines."""
    log = Record(args.file)
    retry("the last recorder has had all its answers", lambda: not fcntl.flock(log.file, fcntl.LOCK_EX | fcntl.LOCK_NB))
    log.add("resumed", now())
    for disk in args.disks:
        client = retry(f"{disk} can be opened", lambda: Client(log, args.socket, disk))
        client.read_everything()
        client.close()
    guests = [Guest(log, args.socket, disk) for disk in args.disks if args.seconds]
    time.sleep(0 if args.flag else args.seconds)
    while args.flag and args.flag.exists():
        time.sleep(0.2)
    if not all([guest.stop(60) for guest in guests]):
        log.add("stuck", now())
        return False
    return True


def settle(args):
    cluster = Cluster(args.program, args.folder)
    cluster.settle()
    print(f"{len(cluster.members())} nodes agree on {len(cluster.digests)} epochs")
    return True


def check(args):
    history = History(args.file)
    for kind, text in history.violations[:10]:
        print(kind, text)
    print(
        f"{len(history.requests)} requests, longest {history.longest_seconds():.2f} s,",
        f"errors {dict(history.errors())}, violations {dict(Counter(kind for kind, _ in history.violations))}",
    )
    return history.reads and not history.violations and history.errors().keys() <= {"hangup"}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    common = argparse.ArgumentParser(add_help=False)
    common.add_argument("--program", default=Path(__file__).resolve().parents[2] / "target/release/paddock")
    common.add_argument("--dir", help="where to keep the clusters")
    common.add_argument("--seed", type=int, default=random.getrandbits(30))
    command = commands.add_parser("run", parents=[common], help="prove the checker, then run the scenarios")
    command.add_argument("names", nargs="*", metavar="PATTERN", help=" ".join(SCENARIOS))
    command.add_argument("--jobs", type=int, default=max(1, os.cpu_count() // 4))
    command.add_argument("--repeat", type=int, default=1)
    command.set_defaults(action=run)
    commands.add_parser("list", help="print the names of the scenarios").set_defaults(action=list_scenarios)

    command = commands.add_parser("soak", parents=[common], help="random faults for long, watching for leaks")
    command.add_argument("--duration", type=seconds, default="1h", help="such as 90s, 5m or 1h")
    # Off by default, because the soak then cuts no host off. It lets the soak run without nftables. Use it only on
    # such a machine. The gain was not measured. No journal entry covers it.
    command.add_argument("--no-partitions", action="store_true", help="for a machine without nftables")
    command.set_defaults(action=run_soak)
    command = commands.add_parser("one", help="run one scenario, saying what it does, and keep its folder")
    for name in ("name", "program", "folder"):
        command.add_argument(name)
    command.add_argument("seed", type=int)
    command.set_defaults(action=one)
    command = commands.add_parser("record", help="read disks through, load them, and add to a record")
    command.add_argument("file")
    command.add_argument("socket")
    command.add_argument("disks", nargs="+", help="of 128M, blank at first, named hot-*, fine-*, wide-* or stream-*")
    command.add_argument("--seconds", type=float, default=60)
    command.add_argument("--while", dest="flag", type=Path, metavar="FILE", help="load for as long as this exists")
    command.set_defaults(action=record)
    command = commands.add_parser("settle", parents=[common], help="wait for a cluster, and compare its nodes' epochs")
    command.add_argument("folder", help="where its admin.toml is")
    command.set_defaults(action=settle)
    command = commands.add_parser("check", help="judge a record")
    command.add_argument("file")
    command.set_defaults(action=check)
    args = parser.parse_args()
    sys.exit(0 if args.action(args) else 1)


if __name__ == "__main__":
    main()
