"""Shows that the checker can fail: the same guests are run against a small server with a planted bug."""

import socket
import struct
import threading
import time
from collections import Counter
from contextlib import suppress

import nbd
from history import History
from record import Client, Guest, Record

BLOCK = 4096
BUGS = (None, "stale", "lost", "torn", "misplaced", "unstable")


class Server:
    """Correct, except for one block, once."""

    def __init__(self, path, bug):
        self.bug, self.blocks, self.lock = bug, {}, threading.Lock()
        self.armed, self.victim, self.answers = False, None, []
        self.listener = socket.create_server(str(path), family=socket.AF_UNIX)
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self):
        while True:
            threading.Thread(target=self._serve, args=self.listener.accept()[:1], daemon=True).start()

    def _serve(self, link):
        with link, suppress(OSError):
            link.sendall(b"NBDMAGICIHAVEOPT\0\3")
            nbd.receive(link, struct.unpack(">IQII", nbd.receive(link, 20))[3])
            link.sendall(nbd.OPTION_REPLY.pack(nbd.OPTION_REPLY_MAGIC, nbd.GO, nbd.ACK, 0))
            while True:
                _, _, command, cookie, offset, length = nbd.REQUEST.unpack(nbd.receive(link, nbd.REQUEST.size))
                data = nbd.receive(link, length) if command == nbd.WRITE else bytes(length)
                with self.lock:
                    if command == nbd.READ:
                        data = b"".join(self._read(offset + at) for at in range(0, length, BLOCK))
                    else:
                        for at in range(0, length, BLOCK):
                            self._write(offset + at, data[at : at + BLOCK])
                link.sendall(nbd.REPLY.pack(nbd.REPLY_MAGIC, 0, cookie) + (data if command == nbd.READ else b""))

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


def bite(folder):
    found = {bug: verdict(folder, bug) for bug in BUGS}
    for bug, kinds in found.items():
        print(f"planted {bug or 'nothing'}: found {dict(kinds) or 'nothing'}", flush=True)
    return all(set(kinds) == {bug} - {None} for bug, kinds in found.items())
