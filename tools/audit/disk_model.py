"""Disks, snapshots, clones and backups that come and go at random, beside a model of what each must hold.

The model does one thing at a time, and repeats it until it is known to be done. It is therefore exact whatever fails
meanwhile, and every byte that is read or exported must match it.
"""

import itertools
import json
import os
import random
import time
from collections import Counter
from dataclasses import dataclass, field

import nbd
from cluster import CONFLICT, TIMEOUT_SECONDS, Violation, require, retry, written_pages
from process import Process
from record import MIB

BLOCK, ZEROES = 4096, bytes(4096)
MAX_DISKS, MAX_SNAPSHOTS = 4, 4
# Requests fall near these, and near the end of a disk: edges of objects, and of what 32 bits can count.
EDGES = (0, 4 * MIB, 8 * MIB, 4096 * MIB)
REACH = 48 << 10


@dataclass
class Image:
    """What a disk or snapshot must hold. `past` names the disk's snapshots that it descends from."""

    size: int
    blocks: dict = field(default_factory=dict)
    ends: frozenset = frozenset()
    past: frozenset = frozenset()

    def copy(self, **changes):
        return Image(**{**vars(self), "blocks": dict(self.blocks), **changes})

    def resize(self, size):
        self.size, self.ends = size, self.ends | {self.size}

    def windows(self):
        """The byte ranges that requests use."""
        edges = sorted(edge for edge in {*EDGES, *self.ends, self.size} if edge <= self.size)
        return [(max(0, edge - REACH), min(self.size, edge + REACH)) for edge in edges]

    def read(self, start, end):
        data = b"".join(self.blocks.get(block, ZEROES) for block in range(start // BLOCK, -(-end // BLOCK)))
        return data[start % BLOCK :][: end - start]

    def write(self, start, data):
        first, end = start - start % BLOCK, start + len(data)
        whole = self.read(first, start) + data + self.read(end, end + -end % BLOCK)
        for at in range(0, len(whole), BLOCK):
            block = whole[at : at + BLOCK]
            # Otherwise each large discard would keep megabytes of zeroes for as long as any copy of the image lives.
            self.blocks[(first + at) // BLOCK] = ZEROES if block == ZEROES else block

    def require(self, what, start, data):
        expected = self.read(start, start + len(data))
        if data != expected:
            wrong = [start + at for at in range(len(data)) if data[at] != expected[at]]
            at = wrong[0] - start
            found, wanted = data[at : at + 8].hex(), expected[at : at + 8].hex()
            raise Violation(f"{what} is wrong in bytes {wrong[0]} to {wrong[-1]}: {found}, not {wanted}")


def connect_from(process, socket, name):
    connection = nbd.Connection(socket, name, process)
    connection.link.settimeout(TIMEOUT_SECONDS)
    return connection


def leave(connection):
    """Ends the guest that the connection belongs to."""
    connection.close()
    connection.process.end()


class ModelledDisks:
    """A few disks with their snapshots and clones. Each `step` does one random thing to them, and checks it."""

    connect_from = staticmethod(connect_from)

    def __init__(self, cluster, prefix, gateways):
        self.cluster, self.sockets = cluster, [cluster.socket(gateway) for gateway in gateways]
        self.names = (f"{prefix}{number}" for number in itertools.count())
        self.file, self.log = cluster.dir / f"{prefix}backup", open(cluster.dir / f"{prefix}log", "w", buffering=1)
        self.images, self.origins, self.connections, self.done = {}, {}, {}, Counter()

    def step(self):
        disks = [name for name in self.images if "@" not in name]
        if not disks:
            return self.create(None)
        random.choice(self.actions(len(disks) < MAX_DISKS))(random.choice(disks))

    def actions(self, may_add_disk):
        actions = [self.change] * 8 + [self.snapshot] * 4 + [self.remove_snapshot, self.back_up, self.review] * 2
        actions += [self.close, self.grow, self.roll_back, self.flatten, self.export]
        return actions + ([self.clone, self.clone, self.create] if may_add_disk else [self.remove_disk])

    def disk_name(self):
        return next(self.names)

    def clear(self):
        """Verifies every disk and snapshot once more, and removes them all."""
        for name in list(self.images):
            self.verify(name)
        while self.images:
            self.remove_disk(random.choice([name for name in self.images if "@" not in name]))

    def create(self, _):
        name, size = self.disk_name(), random.choice((512, 5 * MIB + 1536, 8 * MIB, 9 * MIB - 512, 4097 * MIB))
        self.run_command("create", name, size, done=lambda: self.info(name))
        self.images[name] = Image(size)

    def change(self, disk):
        image = self.images[disk]
        for _ in range(random.randint(1, 12)):
            low, high = random.choice(image.windows())
            start, end = sorted(random.sample(range(low, high + 1), 2))
            unit = random.choice((1, 512, BLOCK, BLOCK))
            start, end = start - start % unit, min(end + -end % unit, image.size)
            command = random.choice((nbd.WRITE,) * 4 + (nbd.TRIM, nbd.WRITE_ZEROES))
            data = random.randbytes(end - start) if command == nbd.WRITE else b""
            self.request(disk, command, start, end - start, data)
            image.write(start, data or bytes(end - start))
        if random.random() < 0.1:
            start = random.choice(EDGES[:2]) % image.size
            length = min(random.choice((4, 8)) * MIB, image.size - start)
            self.request(disk, nbd.TRIM, start, length)
            image.write(start, bytes(length))
        self.done["change"] += 1
        if random.random() < 0.3:
            self.verify(disk)

    def grow(self, disk):
        image = self.images[disk]
        if len(image.ends) < 3:
            size = image.size + random.choice((512, 2560, 3 * MIB))
            self.run_command("grow", disk, size, done=lambda: self.info(disk)["size"] == size)
            self.close(disk)
            image.resize(size)
            self.verify(disk)

    def snapshot(self, disk, label=None):
        if len(self.snapshots(disk)) < MAX_SNAPSHOTS:
            name = f"{disk}@{label or next(self.names)}"
            self.run_command("snapshot", *name.split("@"), done=lambda: self.exists(name))
            self.remember(name)

    def remember(self, snapshot):
        image = self.images[snapshot.split("@")[0]]
        image.past |= {snapshot}
        self.images[snapshot] = image.copy()

    def remove_snapshot(self, disk):
        for name in self.some_snapshot(disk):
            clones = [clone for clone, origin in self.origins.items() if origin == name]
            self.remove(name)
            for survivor in [disk, *clones]:
                self.verify(survivor)

    def roll_back(self, disk):
        for name in self.some_snapshot(disk):
            self.close(disk)
            self.run_command("roll-back", name, "--yes")
            image = self.images[disk] = self.images[name].copy(ends=self.images[disk].ends | self.images[name].ends)
            image.resize(retry(f"ask about {disk}", lambda: self.info(disk))["size"])
            require(image.size >= self.images[name].size, f"{disk} is smaller than {name}")
            self.verify(disk)

    def clone(self, disk):
        for origin in self.some_snapshot(disk):
            name = self.disk_name()
            self.run_command("clone", origin, name, done=lambda: self.info(name))
            self.images[name], self.origins[name] = self.images[origin].copy(past=frozenset()), origin

    def flatten(self, disk):
        if disk in self.origins:
            is_begun = lambda: (info := self.info(disk))["flattening"] or not info["clone_of"]
            self.run_command("flatten", disk, "--no-wait", done=is_begun)
            self.change(disk)
            retry(f"flatten {disk}", lambda: not self.info(disk)["clone_of"])
            del self.origins[disk]
            self.verify(disk)

    def remove_disk(self, disk):
        for name in self.snapshots(disk) + [disk]:
            self.remove(name)
        self.origins.pop(disk, None)

    def remove(self, name):
        self.close(name)
        self.run_command("remove", name, "--yes", "--purge", done=lambda: not self.exists(name))
        self.images.pop(name, None)

    def export(self, disk):
        self.close(disk)
        self.export_whole(random.choice([disk, *self.snapshots(disk)]))

    def export_whole(self, name):
        self.file.unlink(missing_ok=True)
        self.run_command("export", name, self.file, gateway=True)
        image = self.images[name]
        require(self.file.stat().st_size == image.size, f"the export of {name} has the wrong size")
        with open(self.file, "rb", buffering=0) as file:
            for start in {*written_pages(file.fileno()), *(block * BLOCK for block in image.blocks)}:
                image.require(f"the export of {name}", start, os.pread(file.fileno(), BLOCK, start))

    def back_up(self, disk):
        """Restores one snapshot whole, and another by a diff. The diff may be refused unless it descends from the
        first.
        """
        if len(self.snapshots(disk)) < 2:
            return
        old, new = random.sample(self.snapshots(disk), 2)
        old, new = (new, old) if new in self.images[old].past and random.random() < 0.9 else (old, new)
        (_, since), (_, label), copy = old.split("@"), new.split("@"), next(self.names)
        self.export_whole(old)
        self.run_command("import", self.file, copy, "--raw", gateway=True, undo=lambda: self.remove(copy))
        self.images[copy] = self.images[old].copy(past=frozenset())
        self.snapshot(copy, since)
        self.file.unlink()
        diff = ("export", new, self.file, "--since", since)
        self.run_command(*diff, gateway=True) if old in self.images[new].past else self.cluster.attempt("disk", *diff)
        if self.file.exists():
            undo = lambda: self.run_command("roll-back", f"{copy}@{since}", "--yes")
            self.run_command("apply", self.file, copy, gateway=True, undo=undo, done=lambda: self.exists(f"{copy}@{label}"))
            self.images[copy] = self.images[new].copy(past=frozenset())
            self.remember(f"{copy}@{label}")
        for name in [copy, *self.snapshots(copy)]:
            self.verify(name)
        self.remove_disk(copy)

    def review(self, disk):
        self.verify(random.choice([disk, *self.snapshots(disk)]))

    def verify(self, name):
        image = self.images[name]
        for start, end in image.windows():
            image.require(name, start, self.request(name, nbd.READ, start, end - start))
        require(self.connections[name].size == image.size, f"{name} is not of {image.size} bytes")
        self.done["verify"] += 1
        # One snapshot stays open through what comes next. More would blur the soak's count of descriptors.
        for other in [other for other in self.connections if "@" in other][:-1]:
            self.close(other)

    def snapshots(self, disk):
        return [name for name in self.images if name.startswith(disk + "@")]

    def some_snapshot(self, disk):
        names = self.snapshots(disk)
        return random.sample(names, min(1, len(names)))

    def close(self, name):
        if name in self.connections:
            leave(self.connections.pop(name))

    def connect(self, socket, name):
        """Starts a new guest."""
        process = Process()
        try:
            return self.connect_from(process, socket, name)
        except OSError:
            process.end()
            raise

    def request(self, name, *request):
        """Sends a request until it is answered.

        After a hang-up the same guest mostly reconnects, as QEMU does. Otherwise the guest is ended, and a new one
        sends the request to any gateway.
        """

        def send():
            if name not in self.connections:
                self.connections[name] = self.connect(random.choice(self.sockets), name)
            try:
                connection = self.connections[name]
                if connection.link.fileno() < 0:
                    self.connections[name] = self.connect_from(connection.process, connection.where, name)
                return self.connections[name].request(*request)
            except OSError:
                self.connections[name].close()
                if random.random() < 0.2:
                    self.close(name)
                raise

        error, data = retry(f"{name} answers", send)
        require(error == 0, f"{name} gave error {error} for {request[:3]}")
        return data

    def info(self, disk):
        """None if there is no such disk."""
        answer = self.cluster.attempt("disk", "info", disk, "--json")
        if answer.returncode not in (0, 5):
            raise ConnectionError(answer.stdout)
        return None if answer.returncode else json.loads(answer.stdout)

    def exists(self, name):
        disk, _, label = name.partition("@")
        info = self.info(disk)
        return bool(info) and (not label or label in [snapshot["name"] for snapshot in info["snapshots"]])

    def release(self, disk):
        """Ends the hold for a guest that was ended while its gateway was away, by opening the disk on that host."""
        info = self.info(disk)
        if info and info["held"] and disk not in self.connections:
            leave(self.connect(self.cluster.socket(info["attached_to"] or info["migrating_to"]), disk))

    def run_command(self, *words, gateway=False, done=lambda: False, undo=lambda: None):
        """Runs a `paddock disk` command until it has taken effect.

        A command that failed may have been carried out, in whole or in part. `done` says whether it was, and `undo`
        removes a partial result before the next try.
        """

        def command():
            socket = ("--socket", random.choice(self.sockets)) if gateway else ()
            answer = self.cluster.attempt("disk", *words, *socket)
            print(time.strftime("%T", time.gmtime()), *words, "->", answer.returncode, *answer.stderr.split(), file=self.log)
            if answer.returncode == CONFLICT:
                for disk in {str(word).partition("@")[0] for word in words} & self.images.keys():
                    self.release(disk)
            if answer.returncode and not retry("the cluster answers", lambda: [done()])[0]:
                undo()
                raise ConnectionError(answer.stderr)
            return True

        retry(f"disk {' '.join(map(str, words))}", command)
        self.done[words[0]] += 1
