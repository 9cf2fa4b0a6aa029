"""Planned waves, whose stand-ins must carry the guests through one more failure, at any moment."""

import json
import random
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager

from cluster import require, until
from drives import are_all_back, one_drive_each
from host_faults import follow_runbooks
from record import DISK_BYTES, OBJECT_BYTES
from scenarios import ABSENCES, scenario, snapshots_of, write_to_every_object
from trial import Trial

CLUSTERS = {
    "four": "--nodes 4 --zones 4 --drives 3",
    "five": "--nodes 5 --zones 5",
    "six": "--nodes 6 --zones 3 --drives 2",
    "devices": "--nodes 5 --zones 5 --drives 2 --loop --capacity 1G",
}


@contextmanager
def restored(t: Trial, names: list[str]) -> Iterator[None]:
    with t.down("power-off", names):
        t.put_back(*names)
        yield


Absence = Callable[[Trial, list[str]], AbstractContextManager[None]]
HARMLESS: dict[str, Absence] = {word: ABSENCES[word] for word in ("kill", "pause", "limp", "cut")}
HARMLESS["power-off"] = lambda t, names: t.down("power-off", names)
HARMLESS |= {how: one_drive_each(how) for how in ("errors", "hang")}
FORGETFUL: dict[str, Absence] = {"wipe": lambda t, names: t.down("wipe", names), "restore": restored}


def stand_ins(t: Trial) -> list[str]:
    exceptions = json.loads(t.attempt("status", "--json").stdout).get("exceptions", [])
    return [name for exception in exceptions if exception["code"] == "STAND_INS" for name in exception["names"]]


def reserve(t: Trial, name: str, *options: str) -> None:
    t.say(t.run("maintenance", "begin", name, *options).strip())


def second_failures(t: Trial) -> None:
    """Guests are served while a second host stays down, whenever in the wave it has failed."""
    for word, absence in random.sample(list((HARMLESS | FORGETFUL).items()), 7):
        first, moment = random.choice(t.nodes()), random.randrange(3)
        reserve(t, first)
        others = [name for name in t.nodes() if name != first]
        second = random.choice(random.choice((stand_ins(t), others)))
        if word == "restore":
            with t.down("pause", [second]):
                t.copy_folder(second)
        with t.prompt(), ExitStack() as failure:
            for step, verb in enumerate(("stop", "start", None)):
                if step == moment:
                    failure.enter_context(absence(t, [second]))
                time.sleep(random.choice((0, 0.2, 2)))
                if verb:
                    t.dev(verb, first)
                time.sleep(random.choice((0, 0.2, 1)))
            t.serves(1)
        until("every drive is back", lambda: are_all_back(t))
        t.run("maintenance", "end", first)
        t.settle()


def two_of_three_beside_a_stand_in(t: Trial) -> None:
    """Promise 4 holds for the replicas that `disk locate` names."""
    for word in ("pause", "kill", "stop"):
        first = random.choice(t.nodes())
        reserve(t, first)
        t.locate_everything()
        places = (t.ask("disk", "locate", "hot-1", offset) for offset in range(0, DISK_BYTES, OBJECT_BYTES))
        names = random.sample(next(place for place in places if place["stand_in"])["replicas"], 2)
        require(first not in names, f"{first} has a stand-in, and is still a replica")
        writers = write_to_every_object(t)
        with ABSENCES[word](t, names), t.stalled(names):
            for writer in writers:
                writer.start()
            time.sleep(5)
        t.run("maintenance", "end", first)
        t.settle()
        until("the writes that waited are answered", lambda each=writers: not any(it.is_alive() for it in each))


def orphans_in_a_wave(t: Trial) -> None:
    """A gateway dies with writes on one host. Reads agree whichever host is down beside the wave, and after it."""
    t.allowed_errors.add("hangup")
    for _ in range(3):
        first = random.choice(t.nodes())
        reserve(t, first)
        others, lucky = [name for name in t.nodes() if name != first], random.choice(stand_ins(t))
        with t.down("stop", [first]):
            with t.cut(["g1"], [name for name in others if name != lucky]):
                time.sleep(0.4)
                t.dev("kill", "g1")
                t.unload()
            with t.down(random.choice(("pause", "kill", "power-off")), [random.choice([lucky, random.choice(others)])]):
                t.dev("start", "g1")
                t.read_everything()
            t.read_everything()
        t.run("maintenance", "end", first)
        t.settle()
        t.read_everything()
        t.load("g1")
        t.serves(0.5)


def disturb(t: Trial, first: str, amnesiac: str | None) -> None:
    """Overlaps faults with the wave of `first`. Only the `amnesiac` loses data, and only once.

    No other node then loses power, since the two together may need an operator.
    """
    absences = dict(HARMLESS)
    if amnesiac:
        del absences["power-off"]
    faults: dict[str, ExitStack] = {}
    for _ in range(8):
        name = random.choice([first, first, "g1", *t.nodes()])
        if name in faults:
            faults.pop(name).close()
        elif name == amnesiac:
            with random.choice(list(FORGETFUL.values()))(t, [name]):
                amnesiac = None
        elif not faults and len(t.nodes()) < 7 and random.random() < 0.1:
            t.dev("add", "--nodes", 1)
        else:
            choices: list[Absence] = [ABSENCES["kill"]] if name == "g1" else list(absences.values())
            faults[name] = t.cleanups.enter_context(ExitStack())
            faults[name].enter_context(random.choice(choices + [ABSENCES["stop"]] * 7 * (name == first))(t, [name]))
        time.sleep(random.choice((0, 0.2, 1, 2.5)))
        if len(faults) > 2:
            faults.pop(random.choice(list(faults))).close()
    t.cleanups.close()


def waves_in_a_mix(t: Trial) -> None:
    """Reservations and grace run out, gateways crash, nodes join, and some waves end in a blackout."""
    t.allowed_errors.add("hangup")
    with snapshots_of(t):
        for _ in range(4):
            first, amnesiac = random.choice(t.nodes()), random.choice((None, random.choice(t.nodes())))
            reserve(t, first, "--force", "--for", random.choice(("4s", "1h")))
            if amnesiac:
                with t.down("pause", [amnesiac]):
                    t.copy_folder(amnesiac)
            disturb(t, first, amnesiac)
            if not amnesiac and random.random() < 0.6:
                with t.down("power-off", t.everybody()):
                    pass
            until("every drive is back", lambda: are_all_back(t), 120)
            t.attempt("maintenance", "end", first)
            t.settle()
            t.read_everything()


def waves_beside_power_cuts_and_a_bad_drive(t: Trial) -> None:
    """Guests may be cut off once the cluster has asked for its operator, but no write may be lost."""
    t.allowed_errors.add("hangup")
    for _ in range(3):
        first, (amnesiac, other) = random.choice(t.nodes()), random.sample(t.nodes(), 2)
        reserve(t, first, "--force")
        with t.down("pause", [amnesiac]):
            t.copy_folder(amnesiac)
        disturb(t, first, None)
        with t.down("power-off", [other]), random.choice(list(FORGETFUL.values()))(t, [amnesiac]):
            time.sleep(random.choice((0, 0.2, 1)))
        t.attempt("maintenance", "end", first)
        if t.attempt("wait", "--timeout", "15s").returncode:
            t.may_fail(t.guests)
            follow_runbooks(t)
            t.unload()
            t.run("gateway", "readmit", "g1")
            t.load("g1")
        t.settle()
        t.serves(1)
        t.read_everything()


for size, options in CLUSTERS.items():
    scenario(options, f"wave_and_a_second_failure_{size}")(second_failures)
    scenario(f"{options} --lease 1s --grace 5s", f"waves_in_a_mix_{size}")(waves_in_a_mix)
scenario(f"{CLUSTERS['six']} --lease 2s")(two_of_three_beside_a_stand_in)
scenario(f"{CLUSTERS['four']} --lease 2s")(orphans_in_a_wave)
scenario(f"{CLUSTERS['six']} --lease 1s --grace 5s")(waves_beside_power_cuts_and_a_bad_drive)
