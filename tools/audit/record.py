"""Loads disks, and writes down what each client sent and got back. It judges nothing.

A request is in the file before it is sent, so the record stays true if the recorder is killed, and a
later recorder on the same machine can add to it. The lines are JSON lists:

    ["open" | "destination", connection, disk, socket, began, ended, guest]
    ["ask", request, time, connection, "read" | "write" | "zero", first cell, cells, value]
    ["got", request, time, error number or "hangup", [[value, cells], ...]]
    ["replaced", time, disk]
    ["resumed" | "stuck", time]

A cell is the unit that must change atomically. Its value is the number of the request that first sent it,
0 for zeroes, "torn" or "misplaced". A "destination" is a connection to the host that a disk migrates to.
A guest keeps its number when it reconnects, and a write that it replays keeps its value.
A disk is replaced when an operator has rolled it back or removed it.
A record is resumed by a later recorder, when the earlier one and its connections are gone.
A recorder that gives up waiting for an answer is stuck.
"""

import itertools
import json
import os
import random
import struct
import threading
import time
import zlib
from collections import Counter
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass

import nbd
from pipeline import Pipeline
from process import Process
from vhost import Machine

MIB = 1 << 20
OBJECT_BYTES = 4 * MIB
DISK_BYTES = 128 * MIB
OBJECTS = DISK_BYTES // OBJECT_BYTES
CELL_HEADER = struct.Struct(">QII")
now = time.monotonic_ns


@dataclass(frozen=True)
class Shape:
    """How a disk is used. Requests fall within `reach` bytes of the edges between objects."""

    cell_bytes: int
    reach: int
    lengths: tuple
    clients: int
    rest_seconds: float
    streams: bool = False


SHAPES = {
    "hot": Shape(4096, 256 << 10, (1, 1, 1, 1, 2, 4, 16), 10, 0.003),
    "fine": Shape(512, 8 << 10, (1, 1, 2, 3, 8, 11), 4, 0.004),
    "wide": Shape(4096, 2 * MIB, (1, 8, 32, 64, 64, 256, 256, 1024), 2, 0.1),
    "stream": Shape(4096, 2 * MIB, (1, 1, 8, 64), 3, 0.05, streams=True),
}
# Few, so that each is soon full, and then overwritten again and again.
STREAMED_OBJECTS = 5


def shape_of(disk):
    return SHAPES[disk.split("-")[0]]


def content(disk, cell, value):
    size = shape_of(disk).cell_bytes
    if value == 0:
        return bytes(size)
    return CELL_HEADER.pack(value, zlib.crc32(disk.encode()), cell) * (size // CELL_HEADER.size)


def value_of(disk, cell, data):
    if data != data[: CELL_HEADER.size] * (len(data) // CELL_HEADER.size):
        return "torn"
    value = CELL_HEADER.unpack_from(data)[0]
    return value if data == content(disk, cell, value) else "misplaced"


class Record:
    def __init__(self, path):
        self.lock, self.connections = threading.Lock(), {}
        self._open(path)
        # No recorder draws a number a microsecond, so one that starts later repeats none.
        self.numbers = itertools.count(now() // 1000)

    def _open(self, path):
        self.path, self.file = path, os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)

    def turn_to(self, path):
        """Goes on in a file that can be judged by itself. No request may be in flight."""
        with self.lock:
            os.close(self.file)
            self._open(path)
            for line in list(self.connections.values()):
                self.add(*line)

    def add_connection(self, how, number, *rest):
        with self.lock:
            self.connections[number] = (how, number, *rest)
            self.add(how, number, *rest)

    def add(self, *line):
        os.write(self.file, json.dumps(line, separators=(",", ":")).encode() + b"\n")


class Client:
    """A connection whose every request is recorded."""

    def __init__(self, record, socket, disk, copy=None, taken=None, how="open", guest=None, beside=None):
        """Reads of a `copy` of the disk count as reads of the disk, between the two times it was `taken`.

        A connection that belongs to no `guest` counts as a guest of its own. It has a process of its own too, and so
        is refused a disk that a guest has, unless it borrows the process of the guest that it is `beside`.
        """
        began, self.taken, self.process = now(), taken, None
        if isinstance(socket, Machine):
            self.connection = socket.connect()
        elif guest:
            self.connection = guest.share_connection()
        elif beside:
            self.connection = nbd.Connection(socket, copy or disk, beside.process)
        else:
            self.process = Process()
            with ExitStack() as on_refusal:
                on_refusal.callback(self.process.end)
                self.connection = nbd.Connection(socket, copy or disk, self.process)
                on_refusal.pop_all()
        self.record, self.disk, self.number = record, disk, next(record.numbers)
        record.add_connection(how, self.number, disk, str(socket), began, now(), (guest or self).number)

    def ask(self, kind, first, cells, value=None):
        """Returns the error number. Raises OSError if the connection is lost."""
        number, size = next(self.record.numbers), shape_of(self.disk).cell_bytes
        value = (value or number) if kind == "write" else 0
        span = range(first, first + cells)
        data = b"".join(content(self.disk, cell, value) for cell in span) if kind == "write" else b""
        command = {"read": nbd.READ, "write": nbd.WRITE}.get(kind, random.choice((nbd.TRIM, nbd.WRITE_ZEROES)))
        self.record.add("ask", number, self.taken[0] if self.taken else now(), self.number, kind, first, cells, value)
        try:
            error, data = self.connection.request(command, first * size, cells * size, data)
        except OSError:
            self.record.add("got", number, now(), "hangup", [])
            raise
        ended = self.taken[1] if self.taken else now()
        values = (value_of(self.disk, first + at // size, data[at : at + size]) for at in range(0, len(data), size))
        self.record.add("got", number, ended, error, [[v, len(list(run))] for v, run in itertools.groupby(values)])
        return error

    def read_everything(self):
        shape = shape_of(self.disk)
        for edge in range(OBJECT_BYTES, DISK_BYTES, OBJECT_BYTES):
            self.ask("read", (edge - shape.reach) // shape.cell_bytes, 2 * shape.reach // shape.cell_bytes)
        # A request for a whole object reaches further, which in the last one no other edge makes up for.
        if max(shape.lengths) * shape.cell_bytes == OBJECT_BYTES:
            self.ask("read", (DISK_BYTES - shape.reach) // shape.cell_bytes, shape.reach // shape.cell_bytes)

    def close(self):
        self.record.connections.pop(self.number, None)
        self.connection.close()
        if self.process:
            self.process.end()


class Stopped(Exception):
    """The guest was stopped while it had no connection."""


class Failed(Exception):
    """A request got EIO, or was given up after a hang-up."""


class Reconnecting:
    """One client of a guest, over one of the guest's connections after another."""

    def __init__(self, guest):
        self.guest, self.client = guest, None

    def open(self):
        guest = self.guest
        while not self.client:
            if not guest.running:
                raise Stopped
            try:
                self.client = Client(guest.record, guest.socket, guest.disk, guest.copy, how=guest.how, guest=guest)
            except OSError as error:
                if isinstance(error, nbd.Refused):
                    guest.refusal = str(error)
                    guest.failures[threading.current_thread()] += 1
                time.sleep(0.05)

    def ask(self, kind, first, cells):
        """Replays every other request that is lost. Were all replayed, no read would have to settle a lost write."""
        value = next(self.guest.record.numbers)
        while True:
            try:
                return self.client.ask(kind, first, cells, value)
            except OSError:
                self.close()
                self.open()
                if random.random() < 0.5:
                    raise Failed from None

    def close(self):
        if self.client:
            self.client.close()
        self.client = None


class Guest:
    """One VM's clients of one disk on one gateway. Reads overlap anything; writes never overlap each other.

    Like QEMU with the options that the guides require, it has one connection, reconnects for as long as it runs,
    whatever has become of its disk, and keeps a connection that has given it an error.
    """

    def __init__(self, record, socket, disk, copy=None, how="open", process=None):
        """A `copy` takes the disk's place, and goes on with its history."""
        self.record, self.socket, self.disk, self.shape = record, socket, disk, shape_of(disk)
        self.copy, self.how, self.number, self.process = copy, how, next(record.numbers), process or Process()
        self.running, self.writes = True, how == "open"
        self.answers = self.acknowledged = 0
        # How often each client's thread was refused or got EIO, and the words of the last refusal.
        self.failures, self.refusal = Counter(), ""
        self.lock, self.being_written, self.last_written = threading.Lock(), set(), (0, 1)
        self.connecting, self.pipeline = threading.Lock(), None
        self.turns = [threading.Lock() for _ in range(self.shape.clients)]
        self.threads = [threading.Thread(target=self._run, args=[turn], daemon=True) for turn in self.turns]
        for thread in self.threads:
            thread.start()

    def connect(self, token=None):
        """Another program on the guest's host opens the disk. While the guest runs, that needs a read-only `token`.

        Over TCP it otherwise uses the guest's name, since the gateway cannot know that the guest has ended.
        """
        export = (self.copy or self.disk) + (f"~{token}" if token else "")
        beside = self if isinstance(self.socket, nbd.Tcp) else None
        return Client(self.record, self.socket, self.disk, export, how=self.how, beside=beside)

    def share_connection(self):
        with self.connecting:
            if not (self.pipeline and self.pipeline.share()):
                self.pipeline = Pipeline(nbd.Connection(self.socket, self.copy or self.disk, self.process))
            return self.pipeline

    def _run(self, turn):
        client = Reconnecting(self)
        with suppress(Stopped):
            client.open()
            while self.running:
                with turn, suppress(Failed):
                    self._step(client)
                time.sleep(random.uniform(0, 2 * self.shape.rest_seconds))
        client.close()

    def _step(self, client):
        if self.shape.streams and self.writes and random.random() < 0.4:
            return self._stream(client)
        draw = random.random()
        first, cells = self.last_written if draw < 0.15 else self._place()
        # Most writes read first, or they would hide what they overwrite.
        if draw < 0.85 or not self.writes:
            self._ask(client, "read", first, cells)
        if draw > 0.4 and self.writes:
            self._write(client, "zero" if random.random() < 0.12 else "write", first, cells)

    def _stream(self, client):
        """Overwrites an object in order from its start, and mostly to its end, which a store does in a way of its own."""
        whole, cells = OBJECT_BYTES // self.shape.cell_bytes, random.choice((32, 64, 256))
        start, length = random.randint(1, STREAMED_OBJECTS) * whole, random.choice((whole, whole, random.randrange(whole)))
        for first in itertools.takewhile(lambda _: self.running, range(start, start + length, cells)):
            self._ask(client, "read", first, cells)
            self._write(client, "write", first, cells)

    def _place(self):
        shape = self.shape
        cells, reach = random.choice(shape.lengths), shape.reach // shape.cell_bytes
        edge = random.randrange(1, 1 + STREAMED_OBJECTS if shape.streams else OBJECTS) * OBJECT_BYTES // shape.cell_bytes
        if cells * shape.cell_bytes == OBJECT_BYTES:
            return edge, cells
        return random.randint(edge - reach, edge + reach - cells), cells

    def _write(self, client, kind, first, cells):
        span = set(range(first, first + cells))
        with self.lock:
            if span & self.being_written:
                return
            self.being_written |= span
        self.last_written = (first, cells)
        try:
            self._ask(client, kind, first, cells)
        finally:
            with self.lock:
                self.being_written -= span

    def _ask(self, client, kind, first, cells):
        error = client.ask(kind, first, cells)
        if error == nbd.EIO:
            self.failures[threading.current_thread()] += 1
            time.sleep(0.05)
            raise Failed
        self.answers += not error
        self.acknowledged += not error and kind != "read"

    @contextmanager
    def held(self, timeout):
        """Has nothing in flight, and keeps its connections."""
        with ExitStack() as stack:
            for turn in self.turns:
                if not turn.acquire(timeout=timeout):
                    raise TimeoutError(f"a request to {self.disk} was never answered")
                stack.callback(turn.release)
            yield

    def stop(self, timeout, lives_on=False):
        """Returns whether every request was answered in time. If its process `lives_on`, the caller must end that."""
        self.running = False
        deadline = time.monotonic() + timeout
        for thread in self.threads:
            thread.join(max(0, deadline - time.monotonic()))
        if not lives_on:
            self.process.end()
        return not any(thread.is_alive() for thread in self.threads)
