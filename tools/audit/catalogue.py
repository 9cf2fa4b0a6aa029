"""The trash, renaming, clones of disks in use, groups of snapshots and piped backups, beside an exact model.

Each check also asks where the disk has data, since a gateway answers that from what it has cached. While one disk is
changed, a bystander keeps reading another, which is often a distant clone of it.
"""

import os
import random
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext
from typing import Any

import block_status
import nbd
from cluster import TIMEOUT_SECONDS, Cluster, in_background, require, retry
from disk_model import BLOCK, ZEROES, Image, ModelledDisks
from process import Process
from record import MIB
from scenarios import ZONES, scenario
from trial import Trial

MAX_DISKS, MAX_SNAPSHOTS, MAX_REMOVED = 6, 4, 3
LONGEST_REQUEST = 2048 * MIB
NOT_FOUND = 5

Write = tuple[str, int, bytes]


class Catalogue(ModelledDisks):
    def __init__(self, cluster: Cluster, prefix: str) -> None:
        super().__init__(cluster, prefix, cluster.gateways())  # type: ignore[no-untyped-call]
        self.disk_names = [f"{prefix}-{number}" for number in range(MAX_DISKS + 2)]
        # By `NAME:ID`: the images of a removed disk, by what follows the disk's name in theirs.
        self.trash: dict[str, dict[str, Image]] = {}
        # By `NAME:ID@SNAPSHOT`.
        self.kept: dict[str, Image] = {}

    def connect_from(self, process: Process, socket: str, name: str) -> nbd.Connection:
        connection = block_status.Connection(socket, name, process)
        connection.link.settimeout(TIMEOUT_SECONDS)
        return connection

    def disks(self) -> list[str]:
        return [name for name in self.images if "@" not in name]

    def disk_name(self) -> str:
        """Names are used again and again."""
        return random.choice([name for name in self.disk_names if name not in self.images])

    def step(self) -> None:
        disks = self.disks()
        if len(disks) < 2:
            self.create(None)
            return
        disk, other = random.sample(disks, 2)
        if random.random() < 0.08:
            self.snapshot_together([disk, other])
            return
        actions: list[Callable[[str], None]] = [self.change, self.scatter, self.scatter, self.snapshot] * 2
        actions += [self.remove_snapshot, self.rotate, self.review] * 2
        actions += [self.discard, self.close, self.grow, self.roll_back, self.flatten, self.rename, self.pipe]
        actions += [self.throw_away, self.descend] * 2 + [self.tidy]
        if len(disks) < MAX_DISKS:
            actions += [self.clone, self.clone_in_use, self.clone_in_use, self.restore, self.clone_kept]
        bystander = random.choice([other, *self.snapshots(other)])
        with in_background(lambda: self.stand_by(bystander)):
            random.choice(actions)(disk)

    def stand_by(self, name: str) -> None:
        self.verify(name)
        time.sleep(0.02)

    def create(self, _: Any) -> None:
        name, size = self.disk_name(), random.choice((100 * MIB + 512, 300 * MIB, 4097 * MIB))
        self.run_command("create", name, size, done=lambda: self.info(name))
        self.images[name] = Image(size)

    def verify(self, name: str) -> None:
        image, reached = self.images[name], 0
        written = [block * BLOCK for block, data in image.blocks.items() if data != ZEROES]
        while reached < image.size:
            length = min(LONGEST_REQUEST, image.size - reached)
            descriptors = self.request(name, block_status.BLOCK_STATUS, reached, length)
            for start, end, has_data in block_status.extents(reached, descriptors):
                if has_data:
                    image.require(name, start, self.request(name, nbd.READ, start, min(end - start, MIB)))
                elif hidden := [offset for offset in written if start <= offset < end]:
                    require(False, f"{name} shows a hole from {start} to {end}, over data at {hidden[0]}")
                reached = end
        start, end = random.choice(image.windows())
        image.require(name, start, self.request(name, nbd.READ, start, end - start))
        self.done["verify"] += 1

    def write_somewhere(self, disk: str) -> Write:
        """Writes one block, mostly of an object that did not exist."""
        offset = random.randrange(24) * 4 * MIB + random.randrange(3) * BLOCK
        data = random.randbytes(BLOCK)
        self.request(disk, nbd.WRITE, offset, BLOCK, data)
        self.images[disk].write(offset, data)
        self.done["write"] += 1
        return disk, offset, data

    def scatter(self, disk: str) -> None:
        for _ in range(3):
            self.write_somewhere(disk)
        self.verify(disk)

    def discard(self, disk: str) -> None:
        """Discards so much that the gateway skips the objects which it takes for unwritten."""
        image, first = self.images[disk], random.randrange(30 * MIB // BLOCK)
        end = random.randint(first + 65 * MIB // BLOCK, min(image.size, LONGEST_REQUEST) // BLOCK)
        self.request(disk, random.choice((nbd.TRIM, nbd.WRITE_ZEROES)), first * BLOCK, (end - first) * BLOCK)
        for block in [block for block in image.blocks if first <= block < end]:
            if image.blocks.pop(block) != ZEROES:
                image.require(disk, block * BLOCK, self.request(disk, nbd.READ, block * BLOCK, BLOCK))
        self.done["discard"] += 1

    @contextmanager
    def at_one_moment(self, copies: dict[str, str]) -> Iterator[None]:
        """Writes the disks while the block makes their copies. Those must have just the writes up to one."""
        images = {disk: self.images[disk].copy() for disk in copies}
        writes: list[Write] = []
        with in_background(lambda: writes.append(self.write_somewhere(random.choice(list(copies))))):
            time.sleep(0.02)
            least = len(writes)
            yield
            most = len(writes) + 1
        places = {(disk, offset) for disk, offset, _ in writes}
        found = {self.request(copies[disk], nbd.READ, offset, BLOCK) for disk, offset in places}
        count = max((number for number, (_, _, data) in enumerate(writes, 1) if data in found), default=0)
        require(least <= count <= most, f"{copies} end with write {count}, and not one from {least} to {most}")
        for disk, offset, data in writes[:count]:
            images[disk].write(offset, data)
        for disk, copy in copies.items():
            if "@" in copy:
                self.images[disk].past |= {copy}
            self.images[copy] = images[disk].copy(past=self.images[disk].past if "@" in copy else frozenset())
            self.verify(copy)

    def clone_in_use(self, disk: str) -> None:
        name = self.disk_name()
        if is_idle := random.random() < 0.3:
            self.close(disk)
        with nullcontext() if is_idle else self.at_one_moment({disk: name}):
            self.run_command("clone", disk, name, done=lambda: self.info(name))
            retry(f"{name} is finished", lambda: not self.info(name)["unfinished"])
        self.images.setdefault(name, self.images[disk].copy(past=frozenset()))

    def descend(self, disk: str) -> None:
        """Makes a chain of removed clones longer."""
        self.clone_in_use(disk)
        self.throw_away(disk)

    def flatten(self, disk: str) -> None:
        self.origins[disk] = None
        super().flatten(disk)  # type: ignore[no-untyped-call]

    def snapshot_together(self, disks: list[str]) -> None:
        if all(len(self.snapshots(disk)) < MAX_SNAPSHOTS for disk in disks):
            label = next(self.names)
            with self.at_one_moment({disk: f"{disk}@{label}" for disk in disks}):
                self.run_command("snapshot", *disks, label)
            self.done["group"] += 1

    def rotate(self, disk: str) -> None:
        label, older = next(self.names), self.snapshots(disk)
        for name in older:
            self.close(name)
        self.run_command("snapshot", disk, label, "--keep", 2)
        self.remember(f"{disk}@{label}")
        left = [f"{disk}@{it['name']}" for it in retry(f"ask about {disk}", lambda: self.info(disk))["snapshots"]]
        require(set(older[-1:]) <= set(left), f"--keep 2 has left {left} of {older}")
        for name in set(older) - set(left):
            del self.images[name]
        self.verify(disk)

    def take_out(self, disk: str) -> dict[str, Image]:
        names = [disk, *self.snapshots(disk)]
        self.origins.pop(disk, None)
        for name in names:
            self.close(name)
        return {name.removeprefix(disk): self.images.pop(name) for name in names}

    def put_in(self, disk: str, images: dict[str, Image]) -> None:
        for suffix, image in images.items():
            image.past = frozenset(f"{disk}@{name.partition('@')[2]}" for name in image.past)
            self.images[disk + suffix] = image
        self.review(disk)

    def identify(self, disk: str) -> str:
        return f"{disk}:{retry(f'ask about {disk}', lambda: self.info(disk))['id']}"

    def rename(self, disk: str) -> None:
        name, images = self.disk_name(), self.take_out(disk)
        self.run_command("rename", disk, name, done=lambda: self.info(name), undo=lambda: self.release(disk))
        self.put_in(name, images)

    def throw_away(self, disk: str) -> None:
        identity, images = self.identify(disk), self.take_out(disk)
        fate, purge = random.choice(("--with-snapshots", "--keep-snapshots")), random.choice(([], ["--purge"]))
        self.run_command("remove", disk, "--yes", "--force", fate, *purge, done=lambda: not self.info(disk))
        if not purge:
            self.trash[identity] = images
        elif fate == "--keep-snapshots":
            self.kept |= {identity + suffix: image for suffix, image in images.items() if suffix}
        while max(len(self.trash), len(self.kept)) > MAX_REMOVED:
            self.tidy(disk)

    def run_until_gone(self, *words: str) -> None:
        """Runs a command until it succeeds, or finds that an earlier try has."""
        print(time.strftime("%T", time.gmtime()), *words, file=self.log)
        require(self.cluster.attempt(*words).returncode != NOT_FOUND, f"{words} finds nothing")
        retry(" ".join(words), lambda: self.cluster.attempt(*words).returncode in (0, NOT_FOUND))
        self.done[" ".join(words[:2])] += 1

    def tidy(self, _: str) -> None:
        if self.trash:
            self.run_until_gone("trash", "purge", pop_any(self.trash)[0], "--yes")
        if self.kept:
            self.run_until_gone("disk", "remove", pop_any(self.kept)[0], "--yes")

    def restore(self, _: str) -> None:
        if self.trash:
            (identity, images), name = pop_any(self.trash), self.disk_name()
            self.run_until_gone("trash", "restore", identity, "--as", name)
            self.put_in(name, images)

    def clone_kept(self, _: str) -> None:
        if self.kept:
            origin, name = random.choice(list(self.kept)), self.disk_name()
            self.run_command("clone", origin, name, done=lambda: self.info(name))
            self.images[name] = self.kept[origin].copy(past=frozenset())
            self.verify(name)

    def pipe(self, disk: str) -> None:
        """Restores a snapshot through a pipe, and then the diff to each later one."""
        copy, last = self.disk_name(), None
        for name in self.snapshots(disk):
            if last is None or last in self.images[name].past:
                self.restore_by_pipe(name, last, copy)
                last = name
        if last:
            self.verify(copy)
            self.throw_away(copy)

    def restore_by_pipe(self, snapshot: str, last: str | None, copy: str) -> None:
        since, verb = (["--since", last.partition("@")[2]], "apply") if last else ([], "import")
        restored = f"{copy}@{snapshot.partition('@')[2]}"

        def run(*words: str, given: bytes = b"") -> bytes:
            command = [self.cluster.program, "disk", *words, "--socket", random.choice(self.sockets)]
            environment = {**os.environ, "PADDOCK_CONFIG": str(self.cluster.dir / "admin.toml")}
            done = subprocess.run(command, env=environment, input=given, capture_output=True, timeout=TIMEOUT_SECONDS)
            print(time.strftime("%T", time.gmtime()), *words, "->", done.returncode, done.stderr, file=self.log)
            if done.returncode:
                raise ConnectionError(done.stderr)
            return done.stdout

        backup = retry(f"export {snapshot}", lambda: run("export", snapshot, "-", *since))
        retry(f"restore {restored}", lambda: self.exists(restored) or [run(verb, "-", copy, given=backup)])
        self.images[copy] = self.images[snapshot].copy(past=frozenset())
        self.remember(restored)
        self.verify(restored)
        self.done[verb] += 1


def pop_any(images: dict[str, Any]) -> tuple[str, Any]:
    name = random.choice(list(images))
    return name, images.pop(name)


def some_fault(t: Cluster) -> None:
    zone, pause = t.nodes(random.choice(ZONES)), random.choice((0.2, 2, 7))
    kind = random.choice(("gateway", "zone", "zone", "wipe", "wave"))
    if kind == "wave":
        if t.attempt("maintenance", "begin", *zone).returncode == 0:
            with t.down("stop", zone):
                time.sleep(pause)
        retry("the wave ends", lambda: t.attempt("maintenance", "end", *zone).returncode == 0)
    else:
        verb = "wipe" if kind == "wipe" else random.choice(("kill", "stop", "pause"))
        with t.down(verb, {"gateway": [random.choice(t.gateways())], "zone": zone, "wipe": zone[:1]}[kind]):
            time.sleep(pause)
    t.settle()
    time.sleep(2)


def churn(t: Cluster, seconds: float, fault: Callable[[Cluster], None] = some_fault) -> None:
    models, deadline = [Catalogue(t, prefix) for prefix in ("a", "b")], time.monotonic() + seconds
    try:
        with in_background(*(model.step for model in models)) as check:
            while time.monotonic() < deadline:
                fault(t)
                check()
        for model in models:
            model.clear()
    finally:
        t.say(dict(models[0].done + models[1].done))


def catalogue_in_a_random_mix(t: Trial) -> None:
    t.allowed_errors.add("hangup")
    churn(t, 90)


scenario("--gateways 2 --hold 5s")(catalogue_in_a_random_mix)
