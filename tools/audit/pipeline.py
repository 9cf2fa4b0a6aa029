"""One NBD connection that a guest's threads share, as QEMU's is: many requests in flight, and replies in any order."""

import itertools
import os
import select
import ssl
import threading
from concurrent.futures import Future
from contextlib import suppress

import nbd

WOULD_BLOCK = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)
CHUNK_BYTES = 1 << 20


class Pipeline:
    """A thread of its own does all the I/O, since a TLS socket cannot be read and written at once."""

    def __init__(self, connection):
        self.connection, self.link, self.wake = connection, connection.link, os.eventfd(0)
        self.link.setblocking(False)
        self.lock, self.cookies = threading.Lock(), itertools.count(1)
        self.unsent, self.received, self.pending = bytearray(), bytearray(), {}
        self.users, self.is_open = 1, True
        self.thread = threading.Thread(target=self._run, daemon=True)
        self.thread.start()

    def share(self):
        """Counts one more user, unless the connection is over."""
        with self.lock:
            if not (self.is_open and self.users):
                return False
            self.users += 1
            return True

    def request(self, command, offset, length, data=b""):
        """As `nbd.Connection.request`."""
        reply = Future()
        with self.lock:
            if not self.is_open:
                raise ConnectionResetError("the other end hung up")
            cookie = next(self.cookies)
            self.pending[cookie] = reply, length if command == nbd.READ else 0
            self.unsent += nbd.REQUEST.pack(nbd.REQUEST_MAGIC, 0, command, cookie, offset, length) + data
            os.eventfd_write(self.wake, 1)
        return reply.result()

    def close(self):
        """The last user closes the connection."""
        with self.lock:
            self.users -= 1
            if self.users or not self.is_open:
                return
            os.eventfd_write(self.wake, 1)
        self.thread.join()

    def _run(self):
        poll = select.poll()
        poll.register(self.wake, select.POLLIN)
        with suppress(OSError):
            while self.users:
                poll.register(self.link, select.POLLIN | (select.POLLOUT if self.unsent else 0))
                if self.wake in dict(poll.poll()):
                    os.eventfd_read(self.wake)
                self._receive()
                with self.lock, suppress(*WOULD_BLOCK):
                    if self.unsent:
                        del self.unsent[: self.link.send(self.unsent[:CHUNK_BYTES])]
        with self.lock:
            self.is_open = False
            # A guest that has lost its connection is not done with its disk.
            (self.link if self.users else self.connection).close()
            os.close(self.wake)
        for reply, _ in self.pending.values():
            reply.set_exception(ConnectionResetError("the other end hung up"))

    def _receive(self):
        with suppress(*WOULD_BLOCK):
            while data := self.link.recv(CHUNK_BYTES):
                self.received += data
                self._answer()
            raise ConnectionResetError("the other end hung up")

    def _answer(self):
        while len(self.received) >= nbd.REPLY.size:
            magic, error, cookie = nbd.REPLY.unpack_from(self.received)
            assert magic == nbd.REPLY_MAGIC and cookie in self.pending, "a reply to something that was not asked"
            reply, length = self.pending[cookie]
            end = nbd.REPLY.size + (0 if error else length)
            if len(self.received) < end:
                return
            reply.set_result((error, bytes(self.received[nbd.REPLY.size : end])))
            del self.pending[cookie], self.received[:end]
