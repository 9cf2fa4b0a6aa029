"""Hosts with several drives, which fail alone, also in the middle of other faults, and are replaced."""

import json
import random
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager

from cluster import require, until
from scenarios import ABSENCES, overlap_faults, scenario
from trial import Trial

OPTIONS = "--nodes 5 --zones 5 --drives 4"


def drives_of(t: Trial, node: str) -> list[str]:
    return [drive["name"] for drive in t[node]["drives"]]


@contextmanager
def failing(t: Trial, drives: list[str], how: str) -> Iterator[None]:
    for drive in drives:
        t.dev("fail-drive", drive, "--how", how)
    yield
    for drive in drives:
        t.dev("fail-drive", drive, "--how", "none")


def dying(how: str) -> Callable[[Trial], None]:
    """Two drives of one host die. No guest waits, no process ends, and they are recovered with no operator."""

    def run(t: Trial) -> None:
        node = random.choice(t.nodes())
        victims = random.sample(drives_of(t, node), 2)
        with t.prompt():
            for drive in victims:
                t.dev("fail-drive", drive, "--how", how)
            until("status counts both", lambda: t.ask("status")["drives"]["failed"] == 2)
            t.settle()
        require(t.is_running(node) and t.ask("status")["nodes"]["up"] == 5, f"{node} has failed with its drives")
        for number, drive in enumerate(victims):
            folder = t.dir / f"new-{number}"
            folder.mkdir()
            t.run("drive", "replace", drive, folder, "--capacity", "256G", "--yes", "--wait")
        t.settle()
        require(t.ask("status")["drives"] == {"up": 20, "failed": 0}, "the new drives do not count")

    return run


def one_drive_each(how: str) -> Callable[[Trial, list[str]], AbstractContextManager[None]]:
    return lambda t, names: failing(t, [random.choice(drives_of(t, name)) for name in names if name in t.nodes()], how)


def are_all_back(t: Trial) -> bool:
    """A drive that keeps failing is tried ever more rarely, so the operator has it opened again."""
    listed = t.attempt("drive", "list", "--json")
    drives = json.loads(listed.stdout) if listed.returncode == 0 else []
    for drive in drives:
        if drive["failed"]:
            t.attempt("drive", "add", drive["node"], drive["path"])
    return bool(drives) and all(drive["state"] == "up" for drive in drives)


for word in ("errors", "hang"):
    scenario(OPTIONS, f"drives_{word}")(dying(word))


def drives_in_a_mix(t: Trial) -> None:
    """Drives fail and come back, while hosts crash, hang and are cut off."""
    t.allowed_errors.add("hangup")
    absences = {word: ABSENCES[word] for word in ("stop", "kill", "pause", "cut")}
    absences |= {"errors": one_drive_each("errors"), "hang": one_drive_each("hang")}
    for _ in range(3):
        overlap_faults(t, None, spared=(), max_nodes=0, absences=absences)
        until("every drive is back", lambda: are_all_back(t), 120)
        t.settle()
        t.read_everything()


scenario(f"{OPTIONS} --lease 1s --grace 5s")(drives_in_a_mix)
