"""An operator adds, removes, replaces, swaps and restores single drives, carelessly and beside waves."""

import itertools
import random
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from cluster import require, until
from drives import are_all_back
from scenarios import scenario, snapshots_of
from trial import Trial

FOLDER_NUMBERS = itertools.count()


def listed(t: Trial, node: str) -> list[dict[str, Any]]:
    """The node's drives, in random order."""
    drives = t.ask("drive", "list", node)
    return random.sample(drives, len(drives))


def new_drive(t: Trial) -> tuple[Path, str, str]:
    folder = t.dir / f"bay-{next(FOLDER_NUMBERS)}"
    folder.mkdir()
    return folder, "--capacity", "256G"


def set_fault(drive: dict[str, Any], how: str) -> None:
    """Unlike `dev fail-drive`, this also reaches a drive that has lost its name, or is in another's bay."""
    Path(drive["path"] + ".fault").write_text(how)


def fail(t: Trial, node: str, how: str, name: str | None = None) -> dict[str, Any]:
    drive = next(each for each in listed(t, node) if name in (None, each["name"]))
    t.say(drive["name"], drive["path"], how)
    set_fault(drive, how)
    until("the drive is listed as failed", lambda: any(each["failed"] for each in listed(t, node)))
    return drive


def copy(source: str, target: str) -> None:
    subprocess.run(["cp", "--sparse=always", source, target], check=True)


def hung_drive_wakes_after_its_replacement(t: Trial, node: str) -> None:
    drive = fail(t, node, "hang")
    t.run("drive", "replace", drive["name"], *new_drive(t), "--yes")
    time.sleep(random.choice((0, 0.3, 2)))
    set_fault(drive, "none")
    t.serves(0.5)
    if random.random() < 0.5:
        require(t.attempt("drive", "add", node, drive["path"]).returncode != 0, "two drives have one name")
    with t.down(random.choice(("kill", "power-off")), [node]):
        pass


def replaced_drive_takes_its_place_again(t: Trial, node: str) -> None:
    drive = fail(t, node, "errors")
    t.run("drive", "replace", drive["name"], *new_drive(t), "--yes")
    until("the new drive has joined", lambda: not any(each["failed"] for each in listed(t, node)))
    set_fault(drive, "none")
    t.serves(random.choice((0, 2)))
    fail(t, node, random.choice(("errors", "hang")), drive["name"])
    until("the first drive is taken back", lambda: t.attempt("drive", "add", node, drive["path"]).returncode == 0, 20)


def drive_goes_back_while_its_node_runs(t: Trial, node: str) -> None:
    drives = listed(t, node)
    with t.down("pause", [node]):
        for drive in drives:
            copy(drive["path"], f"{t.dir}/old-{drive['number']}")
    t.serves(random.choice((0, 1)))
    drive = fail(t, node, "errors")
    copy(f"{t.dir}/old-{drive['number']}", drive["path"])
    set_fault(drive, "none")


def bays_are_swapped(t: Trial, node: str) -> None:
    """One of the two may also have gone back, or be blank."""
    one, other = (Path(drive["path"]) for drive in listed(t, node)[:2])
    spare = t.dir / "spare"
    with t.down("pause", [node]):
        copy(str(one), str(spare))
    t.serves()
    with t.down(random.choice(("stop", "kill", "power-off")), [node]):
        fate = random.choice(("current", "old", "blank"))
        t.say("swap", one, other, fate)
        if fate == "current":
            one.rename(spare)
        elif fate == "blank":
            spare.write_bytes(b"")
        other.rename(one)
        spare.rename(other)


def commands_race_with_a_crash(t: Trial, node: str) -> None:
    one, other = (drive["name"] for drive in listed(t, node)[:2])
    shared = new_drive(t)
    commands = [
        ("add", node, *shared),
        ("add", node, *shared),
        ("replace", one, *shared, "--yes"),
        ("replace", one, *new_drive(t), "--yes"),
        ("replace", other, *shared, "--yes"),
        ("remove", one, "--yes"),
        ("remove", other, "--yes"),
        ("keep", one),
    ]

    def attempt(words: tuple[object, ...]) -> None:
        done = t.attempt("drive", *words)
        t.say(*words, "->", repr(done.stdout + done.stderr))

    with ThreadPoolExecutor() as pool:
        attempts = pool.map(attempt, random.sample(commands, 4))
        time.sleep(random.choice((0.05, 0.15, 0.4, 2.5)))
        with t.down(random.choice(("stop", "kill", "power-off")), [node]):
            pass
        list(attempts)


CHANGES: list[Callable[[Trial, str], None]] = [
    hung_drive_wakes_after_its_replacement,
    replaced_drive_takes_its_place_again,
    drive_goes_back_while_its_node_runs,
    bays_are_swapped,
    commands_race_with_a_crash,
]


def drive_changes(t: Trial) -> None:
    """Few nodes get all the changes, so that each builds on the last. Half happen while another node has stand-ins."""
    with snapshots_of(t):
        for change in random.sample(CHANGES * 2, 8):
            node, reserved = random.choice(("n1", "n2")), random.choice((None, t.nodes()[-1]))
            if reserved:
                t.run("maintenance", "begin", reserved)
            t.say(change.__name__, node, "beside", reserved)
            change(t, node)
            t.serves(1)
            until("every drive is back", lambda: are_all_back(t))
            if reserved:
                t.run("maintenance", "end", reserved)
            until("removals have ended", lambda: not any(drive["being_removed"] for drive in t.ask("drive", "list")))
            if len(listed(t, node)) < 2:
                t.run("drive", "add", node, *new_drive(t), "--wait")
            t.settle()


scenario("--nodes 3 --drives 4 --lease 2s", "drive_changes_of_three")(drive_changes)
scenario("--nodes 5 --zones 5 --drives 2 --lease 2s", "drive_changes_of_five")(drive_changes)
