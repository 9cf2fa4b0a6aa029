"""Shows that the checker can fail: the same guests are run against a small server with a planted bug."""

import socket
import struct
import threading
import time
from collections import Counter
from contextlib import suppress
from types import SimpleNamespace

import nbd
from history import History
from record import Client, Guest, Record, now

BLOCK = 4096
BUGS = (None, "stale", "lost", "torn", "misplaced", "unstable")
# Bugs in what a guest meets when it reconnects, and the violations by which each must be named.
RECONNECTION_BUGS = {
    "no fault at a reconnection": set(),
    "a replaced guest's write is acknowledged": {"fenced", "stale"},
    "a replaced guest's write is refused but lands": {"stale"},
    "a replaced guest reads": {"changed"},
    "a rolled-back disk is served": {"changed"},
    "a rollback that nobody ordered": {"stale"},
}


class Server:
    """An NBD server in memory. It is correct, except that once it is `armed` its next write meets the planted bug."""

    def __init__(self, path, bug):
        self.bug, self.blocks, self.lock = bug, {}, threading.Lock()
        self.armed, self.victim, self.answers = False, None, []
        # The error that a socket gives to a command, and whether a write that fails is carried out all the same.
        self.errors, self.keeps_failed_writes = {}, False
        self.listen(path)

    def listen(self, path):
        """Each socket stands for the gateway of one host."""
        listener = socket.create_server(str(path), family=socket.AF_UNIX)
        threading.Thread(target=self._accept, args=[listener, path], daemon=True).start()

    def _accept(self, listener, path):
        while True:
            threading.Thread(target=self._serve, args=[listener.accept()[0], path], daemon=True).start()

    def _serve(self, link, path):
        with link, suppress(OSError):
            link.sendall(b"NBDMAGICIHAVEOPT\0\3")
            nbd.receive(link, struct.unpack(">IQII", nbd.receive(link, 20))[3])
            link.sendall(nbd.OPTION_REPLY.pack(nbd.OPTION_REPLY_MAGIC, nbd.GO, nbd.ACK, 0))
            while True:
                _, _, command, cookie, offset, length = nbd.REQUEST.unpack(nbd.receive(link, nbd.REQUEST.size))
                data = nbd.receive(link, length) if command == nbd.WRITE else bytes(length)
                error = self.errors.get((path, command), 0)
                if error == "hangup":
                    return
                with self.lock:
                    if command == nbd.READ:
                        data = b"".join(self._read(offset + at) for at in range(0, length, BLOCK))
                    elif not error or self.keeps_failed_writes:
                        for at in range(0, length, BLOCK):
                            self._write(offset + at, data[at : at + BLOCK])
                link.sendall(nbd.REPLY.pack(nbd.REPLY_MAGIC, error, cookie) + (data if command == nbd.READ and not error else b""))

    def _read(self, offset):
        if offset == self.victim and self.answers:
            return self.answers.pop(0)
        return self.blocks.get(offset, bytes(BLOCK))

    def _write(self, offset, new):
        old, self.blocks[offset] = self._read(offset), new
        if not self.armed:
            return
        self.armed, self.victim = False, offset
        wrong = {"lost": old, "torn": new[:512] + old[512:], "misplaced": self.blocks.get(offset + BLOCK)}
        self.blocks[offset] = wrong.get(self.bug, new)
        self.answers = {"stale": [new, old], "unstable": [old]}.get(self.bug, [])
        if self.bug == "unstable":
            raise ConnectionAbortedError


def verdict(folder, bug):
    path, record = folder / f"{bug}.sock", Record(folder / f"{bug}.record")
    server = Server(path, bug)
    guest = Guest(record, path, "hot-1")
    time.sleep(0.3)
    guest.stop(60)
    Client(record, path, "hot-1").ask("write", 1024, 2)
    server.armed = True
    with suppress(OSError):
        Client(record, path, "hot-1").ask("write", 1024, 1)
    for _ in range(2):
        Client(record, path, "hot-1").read_everything()
    return Counter(kind for kind, _ in History(record.path).violations)


def verdict_on_reconnecting(folder, bug):
    """A guest loses its connection with a write unanswered. When it returns it reads, and replays the write."""
    name = list(RECONNECTION_BUGS).index(bug)
    old, new, record = folder / f"old{name}.sock", folder / f"new{name}.sock", Record(folder / f"{name}.record")
    server = Server(old, None)
    guest = SimpleNamespace(number=next(record.numbers), share_connection=lambda: nbd.Connection(old, "hot-1"))
    server.listen(new)
    client, lost = Client(record, old, "hot-1", guest=guest), next(record.numbers)
    client.ask("write", 1024, 1)
    snapshot = dict(server.blocks)
    client.ask("write", 1024, 1)
    client.ask("read", 1024, 1)
    server.errors[old, nbd.WRITE] = "hangup"
    with suppress(OSError):
        client.ask("write", 1025, 1, lost)
    server.errors = {(old, nbd.READ): nbd.EIO, (old, nbd.WRITE): nbd.EIO}
    if "roll" in bug:
        server.blocks = snapshot
        if bug == "a rolled-back disk is served":
            record.add("replaced", now(), "hot-1")
    else:
        Client(record, new, "hot-1").ask("write", 1025, 1)
        Client(record, new, "hot-1").ask("read", 1025, 1)
    if "roll" in bug or bug == "a replaced guest reads":
        del server.errors[old, nbd.READ]
    if bug == "a replaced guest's write is acknowledged":
        del server.errors[old, nbd.WRITE]
    server.keeps_failed_writes = bug == "a replaced guest's write is refused but lands"
    client = Client(record, old, "hot-1", guest=guest)
    client.ask("read", 1024, 2)
    client.ask("write", 1025, 1, lost)
    Client(record, new, "hot-1").ask("read", 1025, 1)
    return Counter(kind for kind, _ in History(record.path).violations)


def finds_planted_bugs(folder):
    """Whether the checker names each planted bug correctly, and finds nothing without one."""
    trials = [(bug or "nothing", {bug} - {None}, verdict(folder, bug)) for bug in BUGS]
    trials += [(bug, kinds, verdict_on_reconnecting(folder, bug)) for bug, kinds in RECONNECTION_BUGS.items()]
    for bug, _, found in trials:
        print(f"planted {bug}: found {dict(found) or 'nothing'}", flush=True)
    return all(set(found) == kinds for _, kinds, found in trials)
