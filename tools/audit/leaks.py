"""Watches what processes hold, and says what keeps growing.

The first third of the samples is left for caches and buffers to fill. After that, the median of the last
third may exceed the median of the second only by a little. A steady leak of three times that, over the
whole run, is therefore found.
"""

import os
import subprocess
import sys
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from statistics import median

MIB = 1 << 20
# What is no growth yet: this much, and this share of what was held before.
SLACK = {"memory": (4 * MIB, 0.1), "descriptors": (6, 0), "threads": (2, 0), "drive": (64 * MIB, 0.1)}


def usage_of(pid):
    """The memory, descriptors and threads of a process. Raises OSError or KeyError if the process is gone."""
    status = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())
    memory = sum(1024 * int(status[key].split()[0]) for key in ("RssAnon", "RssShmem", "VmSwap"))
    return {"memory": memory, "descriptors": len(os.listdir(f"/proc/{pid}/fd")), "threads": own_threads(pid)}


def own_threads(pid):
    """Counts a process's threads without io_uring's workers, which the kernel starts and ends as it sees fit."""
    count = 0
    for task in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):
            count += not (task / "comm").read_text().startswith("iou-wrk")
    return count


def space_in(folder):
    total = 0
    for parent, _, names in os.walk(folder):
        for name in names:
            with suppress(OSError):
                total += 512 * os.stat(os.path.join(parent, name)).st_blocks
    return total


class LeakDetector:
    def __init__(self):
        self.series = defaultdict(list)

    def add(self, name, usage):
        for resource, amount in usage.items():
            self.series[name, resource].append(amount)

    def thirds(self):
        for key, amounts in self.series.items():
            third = len(amounts) // 3
            yield key, [median(amounts[part * third :][:third]) for part in range(3)], max(amounts)

    def growing(self):
        allowed = lambda resource, before: before + SLACK[resource][0] + SLACK[resource][1] * before
        return [key for key, (_, second, last), _ in self.thirds() if last > allowed(key[1], second)]

    def table(self):
        lines, growing = [f"{'median of each third, and the most':>66}"], self.growing()
        for (name, resource), medians, most in self.thirds():
            unit, scale = ("MiB", MIB) if resource in ("memory", "drive") else ("", 1)
            figures = "".join(f"{amount / scale:10.1f}" for amount in (*medians, most))
            lines.append(f"{name:14}{resource:12}{figures} {unit:3} {'GROWS' * ((name, resource) in growing)}".rstrip())
        return "\n".join(lines)


LEAKS = {
    None: "bytearray(1 << 20)",
    "memory": "kept.append(b'x' * (2 << 20))",
    "descriptors": "kept.append(open('/dev/null'))",
    "threads": "threading.Thread(target=threading.Event().wait, daemon=True).start()",
    "drive": "pathlib.Path(line.strip()).write_bytes(b'x' * (12 << 20))",
}


def find_planted(folder, leak):
    """Watches a process that leaks a little for each line that it is sent."""
    script = f"import pathlib, sys, threading\nkept = []\nfor line in sys.stdin: {LEAKS[leak]}; print(flush=True)"
    detector = LeakDetector()
    with subprocess.Popen([sys.executable, "-c", script], cwd=folder, stdin=-1, stdout=-1, bufsize=0) as child:
        for number in range(30):
            child.stdin.write(f"leak{number}\n".encode())
            child.stdout.readline()
            detector.add("child", {**usage_of(child.pid), "drive": space_in(folder)})
    for path in folder.glob("leak*"):
        path.unlink()
    return [resource for _, resource in detector.growing()]


def finds_planted_leaks(folder):
    """Whether the detector finds each planted leak, and nothing without one."""
    found = {leak: find_planted(folder, leak) for leak in LEAKS}
    for leak, resources in found.items():
        print(f"planted a leak of {leak or 'nothing'}: found {resources or 'nothing'}", flush=True)
    return all(set(resources) == {leak} - {None} for leak, resources in found.items())
