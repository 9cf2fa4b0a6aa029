#!/usr/bin/env python3
"""An audit of Paddock's promises from outside. See README.md."""

import argparse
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
from fnmatch import fnmatch
from pathlib import Path

sys.dont_write_bytecode = True

import interface  # noqa: F401 (it adds its scenarios)
import layers  # noqa: F401
import teeth
from history import History
from record import Client, Guest, Record
from scenarios import SCENARIOS
from trial import Trial


def run(args):
    """Each scenario gets a process, so that one's checking does not slow another's load."""
    names = [name for name in SCENARIOS if any(fnmatch(name, pattern) for pattern in args.names or ["*"])]
    root = Path(tempfile.mkdtemp(prefix="paddock-audit-", dir=args.dir))
    # A copy, so that a build meanwhile changes nothing.
    program = shutil.copy(args.program, root / "paddock")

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

    has_teeth = teeth.bite(root)
    with ThreadPoolExecutor(args.jobs) as pool:
        counts = list(pool.map(attempt, range(len(names) * args.repeat), names * args.repeat))
    failed = counts.count(None)
    print(f"{len(counts) - failed} passed with {sum(filter(None, counts)):,} requests, {failed} failed")
    if not failed:
        shutil.rmtree(root)
    return has_teeth and not failed


def one(args):
    random.seed(args.seed)
    faults, options = SCENARIOS[args.name]
    trial = Trial(args.program, args.folder)
    trial.say(args.name, "seed", args.seed)
    try:
        with trial.cleanups:
            trial.begin(options)
            faults(trial)
            result = trial.end()
    except Exception:
        print(trial.attempt("status").stdout, trial.attempt("node", "list").stdout, flush=True)
        raise
    finally:
        trial.dev("kill", *trial.everybody())
    print(json.dumps(result))
    return True


def record(args):
    book = Record(args.file)
    for disk in args.disks:
        client = Client(book, args.socket, disk)
        client.read_everything()
        client.close()
    guests = [Guest(book, args.socket, disk) for disk in args.disks if args.seconds]
    time.sleep(args.seconds)
    return all([guest.stop(60) for guest in guests])


def check(args):
    history = History(args.file)
    for kind, text in history.violations[:10]:
        print(kind, text)
    print(
        f"{len(history.requests)} requests, longest {history.longest_seconds():.2f} s,",
        f"errors {dict(history.errors())}, violations {dict(Counter(kind for kind, _ in history.violations))}",
    )
    return not history.violations


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    command = commands.add_parser("run", help="prove the checker, then run the scenarios")
    command.add_argument("names", nargs="*", metavar="PATTERN", help=" ".join(SCENARIOS))
    command.add_argument("--program", default=Path(__file__).resolve().parents[2] / "target/release/paddock")
    command.add_argument("--dir", help="where to keep the clusters")
    command.add_argument("--jobs", type=int, default=max(1, os.cpu_count() // 4))
    command.add_argument("--repeat", type=int, default=1)
    command.add_argument("--seed", type=int, default=random.getrandbits(30))
    command.set_defaults(action=run)
    command = commands.add_parser("one", help="run one scenario, saying what it does, and keep its folder")
    for name in ("name", "program", "folder"):
        command.add_argument(name)
    command.add_argument("seed", type=int)
    command.set_defaults(action=one)
    command = commands.add_parser("record", help="read disks through, load them, and add to a record")
    command.add_argument("file")
    command.add_argument("socket")
    command.add_argument("disks", nargs="+", help="of 128M, blank at first, named hot-*, fine-* or wide-*")
    command.add_argument("--seconds", type=float, default=60)
    command.set_defaults(action=record)
    command = commands.add_parser("check", help="judge a record")
    command.add_argument("file")
    command.set_defaults(action=check)
    args = parser.parse_args()
    sys.exit(0 if args.action(args) else 1)


if __name__ == "__main__":
    main()
