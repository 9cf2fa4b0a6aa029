"""A minimal hypervisor for vhost-user-blk. Like QEMU it reconnects for ever, and can migrate.

Its guest never sees a hang-up, so whatever a gateway repeats or leaves out shows in the record.
"""

import mmap
import os
import queue
import select
import socket
import struct
import threading
import time
from contextlib import suppress
from pathlib import Path

import nbd
from process import Process

GET_FEATURES, SET_FEATURES, SET_OWNER, SET_MEM_TABLE = 1, 2, 3, 5
SET_VRING_NUM, SET_VRING_ADDR, SET_VRING_BASE, GET_VRING_BASE, SET_VRING_KICK, SET_VRING_CALL = range(8, 14)
HEADER, DESCRIPTOR = struct.Struct("<III"), struct.Struct("<QIHH")
FEATURES = 1 << 32 | 1 << 12 | 1 << 13 | 1 << 14  # version 1, several queues, discard, write zeroes
MAY_UNMAP = 1
INDIRECT_TABLES = 1 << 28
NEXT, DEVICE_WRITES, INDIRECT = 1, 2, 4
KINDS = {nbd.READ: 0, nbd.WRITE: 1, nbd.TRIM: 11, nbd.WRITE_ZEROES: 13}
# A queue is three pages: descriptors, what is available, and what is used. Buffers follow the last queue.
QUEUES, DEPTH, PAGE, BUFFERS = 2, 64, 4096, 16
BUFFER_BYTES = PAGE + (4 << 20)
MEMORY_BYTES = 3 * PAGE * QUEUES + BUFFERS * BUFFER_BYTES


class Machine:
    """A VM with one disk. It is accepted wherever the path of a gateway's socket is."""

    def __init__(self, folder, disk):
        self.disk, self.path = disk, plug(folder, disk)
        self.lock, self.running, self.link, self.destination = threading.Lock(), True, None, None
        self.free, self.answers = list(range(BUFFERS)), [queue.SimpleQueue() for _ in range(BUFFERS)]
        self.kick, self.call = [os.eventfd(0) for _ in range(QUEUES)], os.eventfd(0, os.EFD_NONBLOCK)
        self.taken, self.process, self.attempts = [0] * QUEUES, Process(), 0
        self._new_memory()
        self.thread = threading.Thread(target=self._run, daemon=True)
        self.thread.start()

    def __str__(self):
        return f"the machine of {self.disk}"

    def connect(self):
        if not self.running:
            raise ConnectionAbortedError(f"{self} was stopped")
        return Connection(self, self.free.pop())

    def migrate(self, folder, timeout):
        """Returns whether it runs there. As with QEMU, a new process opens the disk before the source has stopped."""
        path, process = plug(folder, self.disk), Process()
        try:
            self.destination = (path, dial(path, process), process)
        except OSError:
            process.end()
            return False
        deadline = time.monotonic() + timeout
        while self.destination:
            assert time.monotonic() < deadline, f"{self} did not stop for its migration"
            time.sleep(0.01)
        return self.path == path

    def stop(self):
        """Requests that are still in flight end as if their connection were lost."""
        self.running = False
        self.thread.join()
        self.process.end()
        for answers in self.answers:
            answers.put(ConnectionAbortedError(f"{self} was stopped"))

    def _new_memory(self):
        self.file, self.memory = guest_memory(MEMORY_BYTES)
        # `struct` clears a field before it fills it, which the gateway could see of an index.
        self.words = memoryview(self.memory).cast("H")

    def _run(self):
        while self.running:
            try:
                self.attempts += 1
                self.link = self.link or dial(self.path, self.process)
                self._start_queues()
                while self.running and not self.destination:
                    ready, _, _ = select.select([self.link, self.call], [], [], 0.05)
                    with suppress(BlockingIOError):
                        os.eventfd_read(self.call)
                    self._collect()
                    if self.link in ready:
                        raise ConnectionResetError("the gateway hung up")
                if self.destination:
                    self._move()
            except OSError:
                if self.link:
                    self.link.close()
                self.link = None
                if self.destination:
                    leave(*self.destination[1:])
                    self.destination = None
                time.sleep(0.05)
        if self.link:
            self.link.close()

    def _start_queues(self):
        tell(self.link, SET_MEM_TABLE, struct.pack("<IIQQQQ", 1, 0, 0, MEMORY_BYTES, 0, 0), self.file)
        for index in range(QUEUES):
            start = 3 * PAGE * index
            tell(self.link, SET_VRING_NUM, struct.pack("<II", index, DEPTH))
            tell(self.link, SET_VRING_BASE, struct.pack("<II", index, self.words[(start + 2 * PAGE) // 2 + 1]))
            tell(self.link, SET_VRING_ADDR, struct.pack("<IIQQQQ", index, 0, start, start + 2 * PAGE, start + PAGE, 0))
            tell(self.link, SET_VRING_CALL, struct.pack("<Q", index), self.call)
            tell(self.link, SET_VRING_KICK, struct.pack("<Q", index), self.kick[index])
            os.eventfd_write(self.kick[index], 1)

    def _move(self):
        """Requests are still in flight. The source keeps the old memory, and for a moment its connection."""
        for index in range(QUEUES):
            ask(self.link, GET_VRING_BASE, struct.pack("<II", index, 0))
        with self.lock:
            old_file, old = self.file, self.memory
            self._new_memory()
            buffers = [(buffer_at(n), buffer_at(n + 1)) for n in range(BUFFERS) if n not in self.free]
            for start, end in [(0, buffer_at(0)), *buffers]:
                self.memory[start:end] = old[start:end]
            os.close(old_file)
        threading.Timer(0.1, leave, [self.link, self.process]).start()
        (self.path, self.link, self.process), self.destination = self.destination, None

    def _collect(self):
        for index in range(QUEUES):
            used = (3 * index + 2) * PAGE
            while self.taken[index] != self.words[used // 2 + 1]:
                head = struct.unpack_from("<I", self.memory, used + 4 + 8 * (self.taken[index] % DEPTH))[0]
                self.taken[index] = (self.taken[index] + 1) & 0xFFFF
                self.answers[head // 3].put(None)


class Connection:
    """One buffer of a machine, used like an NBD connection. Several share each queue."""

    def __init__(self, machine, number):
        self.machine, self.number = machine, number

    def request(self, command, offset, length, data=b""):
        machine, head, index, at = self.machine, 3 * self.number, self.number % QUEUES, buffer_at(self.number)
        if command not in (nbd.READ, nbd.WRITE):
            data = struct.pack("<QII", offset // 512, length // 512, MAY_UNMAP if command == nbd.WRITE_ZEROES else 0)
        is_read, available = command == nbd.READ, (3 * index + 1) * PAGE // 2
        parts = [(at, 16, NEXT), (at + PAGE, len(data) or length, NEXT | DEVICE_WRITES * is_read), (at + 16, 1, DEVICE_WRITES)]
        with machine.lock:
            struct.pack_into("<IIQB", machine.memory, at, KINDS[command], 0, offset // 512, 0xFF)
            machine.memory[at + PAGE : at + PAGE + len(data)] = data
            for place, part in enumerate(parts, head):
                DESCRIPTOR.pack_into(machine.memory, 3 * index * PAGE + DESCRIPTOR.size * place, *part, place + 1)
            count = machine.words[available + 1]
            machine.words[available + 2 + count % DEPTH] = head
            machine.words[available + 1] = (count + 1) & 0xFFFF
        os.eventfd_write(machine.kick[index], 1)
        if stopped := machine.answers[self.number].get():
            raise stopped
        with machine.lock:
            error = nbd.EIO if machine.memory[at + 16] else 0
            return error, machine.memory[at + PAGE : at + PAGE + length] if is_read and not error else b""

    def close(self):
        self.machine.free.append(self.number)


def guest_memory(size):
    file = os.memfd_create("guest")
    os.ftruncate(file, size)
    return file, mmap.mmap(file, size)


def buffer_at(number):
    return 3 * PAGE * QUEUES + number * BUFFER_BYTES


def plug(folder, disk):
    path = Path(folder) / disk
    if not path.exists():
        path.touch()
        time.sleep(0.5)
    return path


def leave(link, process):
    link.close()
    process.end()


def dial(path, process, features=FEATURES):
    link = socket.socket(socket.AF_UNIX)
    try:
        process.connect(link, path)
        ask(link, GET_FEATURES)
        tell(link, SET_OWNER)
        tell(link, SET_FEATURES, struct.pack("<Q", features))
    except OSError:
        link.close()
        raise
    return link


def tell(link, kind, body=b"", *files):
    socket.send_fds(link, [HEADER.pack(kind, 1, len(body)) + body], files)


def ask(link, kind, body=b""):
    tell(link, kind, body)
    return nbd.receive(link, HEADER.unpack(nbd.receive(link, HEADER.size))[2])
