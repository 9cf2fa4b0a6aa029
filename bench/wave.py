#!/usr/bin/env python3
"""Measures every table of docs/reboot-wave.md, and prints them with the goals that were missed.

All of it takes about an hour, 32 cores, 48 GiB of memory, nftables and root.
Runs gather in the results folder, so parts can be measured apart, and `--runs 0` only prints.
"""

import argparse
import json
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path

SMALL = "--nodes 6 --zones 3 --gateways 1 --disks 8 --rate 2000 --away 10s --scenarios stop,kill,pause"
# Each part's options for `paddock bench wave`, and the cores that it keeps to.
PARTS = {
    "all": ("--all --away 10s", None),
    "zone": ("--scenarios stop,kill,pause,cut,limp,roll --away 10s", None),
    "tenth": ("--scenarios kill --away 4m --share 10", None),
    "half": ("--scenarios stop --away 4m", None),
    "disk": ("--dir {disk} --disk-size 32M --away 10s", None),
    "small": (f"{SMALL} --disk-size 128M", "0-1"),
    "small-disk": (f"{SMALL} --disk-size 1G --empty --dir {{disk}}", "0-3"),
}
MOVING = {"lose", "join"}
UNLIKE_CALM = {"calm", "scatter", "idle", "gateway"}
MIB = 1 << 20


def measure(part, arguments):
    options, cores = PARTS[part]
    command = [arguments.program, "bench", "wave", *options.format(disk=arguments.disk).split()]
    command += ["--out", arguments.out / part / str(time.time_ns()), "--program", arguments.server or arguments.program]
    return subprocess.run((["taskset", "-c", cores] if cores else []) + command, stdout=sys.stderr).returncode == 0


def figures(outcome, calm):
    """A figure that means nothing for the scenario is None."""
    scenario, missed = outcome["scenario"], outcome["missed_bytes"]
    return {
        "longest stall, ms": outcome["longest_stall_ms"],
        "p99.9, ms": None if scenario == "idle" else outcome["p999_ms"],
        "times calm": None if scenario in UNLIKE_CALM else outcome["p999_ms"] / calm["p999_ms"],
        "copied per byte missed": outcome["catch_up_bytes"] / missed if missed else None,
        "three copies, s": outcome["seconds_to_three_copies"],
    }


def misses(part, outcome, calm):
    scenario = outcome["scenario"]
    goals = {
        "longest stall, ms": 2000 if scenario == "gateway" else 100,
        "times calm": 3 if scenario in MOVING else 2,
        "copied per byte missed": 2,
        "three copies, s": 30 if part == "tenth" else None,
        "errors and wrong answers": 0,
        "bytes moved": None if scenario in MOVING else 0,
        "bytes copied": MIB if scenario == "idle" else None,
    }
    found = figures(outcome, calm) | {
        "errors and wrong answers": outcome["errors"] + sum(outcome["violations"].values()),
        "bytes moved": outcome["moved_bytes"],
        "bytes copied": outcome["catch_up_bytes"],
    }
    judged = ((name, found[name], goal) for name, goal in goals.items() if None not in (goal, found[name]))
    return [f"{scenario}, {name}: {figure:.1f} is over {goal}" for name, figure, goal in judged if figure > goal]


def report(part, runs):
    """Prints the part's table, and returns whether it met every goal."""
    rows, missed = defaultdict(lambda: defaultdict(list)), []
    for run in runs:
        calm = run["outcomes"][0]
        for outcome in run["outcomes"]:
            missed += misses(part, outcome, calm)
            for name, figure in figures(outcome, calm).items():
                digits = 0 if "stall" in name else 2 if "copied" in name else 1
                rows[outcome["scenario"]][name] += [] if figure is None else [f"{figure:.{digits}f}"]
    outcomes = [outcome for run in runs for outcome in run["outcomes"]]
    print(f"\n{part}: {', '.join(str(round(run['rate'])) for run in runs)} operations a second")
    print(f"No gateway held over {max(outcome['gateway_peak_bytes'] for outcome in outcomes) / MIB:.0f} MiB.")
    for scenario, name in [("idle", "catch_up_bytes"), *((it, "moved_bytes") for it in sorted(MOVING))]:
        if amounts := [f"{outcome[name]:,}" for outcome in outcomes if outcome["scenario"] == scenario]:
            print(f"{scenario}, {name.replace('_', ' ')}: {'; '.join(amounts)}")
    print(f"\n| | {' | '.join(rows['calm'])} |\n{'| --- ' * (1 + len(rows['calm']))}|")
    for scenario, row in rows.items():
        print(f"| {scenario} | {' | '.join(', '.join(cell) for cell in row.values())} |")
    print(*(f"\nMissed: {miss}" for miss in missed))
    return not missed


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("parts", nargs="*", metavar="PART", help=f"any of {', '.join(PARTS)} (default: each)")
    parser.add_argument("--runs", type=int, default=3, help="of each part (default: %(default)s)")
    parser.add_argument("--out", type=Path, default="target/wave", help="for results (default: %(default)s)")
    parser.add_argument("--disk", default="/var/tmp", help="a folder on a real disk (default: %(default)s)")
    parser.add_argument("--program", default="target/release/paddock", help="(default: %(default)s)")
    parser.add_argument("--server", help="another build, to be measured under the program's load")
    arguments = parser.parse_args()
    parts = arguments.parts or list(PARTS)
    if unknown := set(parts) - set(PARTS):
        parser.error(f"there is no part named {unknown.pop()}")

    verdicts = [measure(part, arguments) for _ in range(arguments.runs) for part in parts]
    for part in parts:
        files = sorted((arguments.out / part).glob("*/results.json"))
        runs = [run for file in files for run in json.loads(file.read_text())["runs"]]
        verdicts.append(bool(runs) and report(part, runs))
    sys.exit(0 if all(verdicts) else 1)


if __name__ == "__main__":
    main()
