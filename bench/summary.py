#!/usr/bin/env python3
"""Sums up what host.sh has recorded. Give it a folder that holds a copy of each host's LOGS folder."""

import json
import re
import sys
from collections import Counter, defaultdict
from datetime import datetime, timedelta
from pathlib import Path
from statistics import median, median_low


def by_label(root, suffix):
    files = defaultdict(list)
    for path in sorted(root.glob(f"*/*{suffix}")):
        files[path.stem].append(path)
    return sorted(files.items())


def loads(root):
    for label, paths in by_label(root, ".json"):
        runs = [json.loads(path.read_text() or "{}") for path in paths]
        if failed := sum("samples" not in run for run in runs):
            print(f"{label}: failed or was cut short on {failed} hosts")
            continue
        total = lambda name: sum(run.get(name, 0) for run in runs)
        spread = lambda name: f"{median(run[name] for run in runs):.1f} to {max(run[name] for run in runs):.1f} ms"
        wrong = sum(sum(run["violations"].values()) for run in runs)
        print(
            f"{label}: {len(runs)} hosts, {total('operations_per_second'):.0f} operations a second, "
            f"{total('errors')} errors, {wrong} wrong answers, {total('stalled_disks')} disks stalled\n"
            f"  median to worst host: p50 {spread('p50_ms')}, p99.9 {spread('p999_ms')}, "
            f"longest stall {spread('longest_stall_ms')}, generator's lag p99.9 {spread('generator_lag_p999_ms')}"
        )


def busy_percent(path):
    before, after = ([int(ticks) for ticks in line.split()[1:9]] for line in path.read_text().splitlines())
    spent = [later - earlier for earlier, later in zip(before, after)]
    return 100 * (1 - (spent[3] + spent[4]) / sum(spent))


def cpus(root):
    for label, paths in by_label(root, ".cpu"):
        shares = [busy_percent(path) for path in paths]
        print(f"{label}: the median host was {median(shares):.0f}% busy, and the busiest {max(shares):.0f}%")


def moment(line):
    return datetime.fromisoformat(line.split()[0].rstrip("Z"))


def read_epochs(root):
    """When each host's nodes installed each epoch, and asked for it. One that is catching up does not count."""
    installs, requests, states = defaultdict(list), defaultdict(list), defaultdict(Counter)
    for path in root.glob("*/*.log"):
        host, is_in, asked = path.parent, False, None
        for line in path.read_text().splitlines():
            if "asks for an epoch" in line:
                asked = moment(line)
            is_in &= "has started" not in line
            if not (found := re.search(r"(?:installed an epoch|this node is (.*)) epoch=(\d+)", line)):
                continue
            state, epoch = found[1], int(found[2])
            if is_in:
                installs[epoch].append((host, moment(line)))
            # A node that was killed first learns that it is away, which is old news.
            if state and (is_in or state != "away"):
                states[epoch][state] += 1
                requests[epoch] += [(host, asked)] if asked else []
                is_in, asked = state != "away", None
    return installs, requests, states


def clock_errors(installs):
    """How much later than the others each host usually says that it installed an epoch.

    That is taken for its clock's error, so a delay that it has at every epoch is hidden too."""
    lags = defaultdict(list)
    for times in installs.values():
        middle = median_low(at for _, at in times)
        for host, at in times:
            lags[host].append(at - middle)
    return defaultdict(timedelta, {host: median_low(lag) for host, lag in lags.items()})


def epochs(root):
    installs, requests, states = read_epochs(root)
    errors, timeline = clock_errors(installs), []

    def span(firsts, lasts):
        def by(clock):
            seconds = max(at - clock[host] for host, at in lasts) - min(at - clock[host] for host, at in firsts)
            return round(seconds.total_seconds() * 1000)

        return f"{by(errors)} ms ({by(defaultdict(timedelta))} by the hosts' clocks)"

    for epoch, times in installs.items():
        what = f"epoch {epoch} reached {len(times)} nodes in {span(times, times)}"
        what += "".join(f"; {count} {state}" for state, count in states[epoch].items())
        what += f"; {span(requests[epoch], times)} after the first request" if requests[epoch] else ""
        timeline.append((min(at for _, at in times), what))
    for path in root.glob("*/marks"):
        timeline += [(moment(line), f"{path.parent.name}: {line.split()[1]}") for line in path.read_text().splitlines()]
    for at, what in sorted(timeline):
        print(at.time().isoformat(timespec="milliseconds"), what)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    for part in (loads, cpus, epochs):
        part(Path(sys.argv[1]))
