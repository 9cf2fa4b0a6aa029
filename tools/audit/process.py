"""Gives a client a process of its own, as every VM has.

A gateway tells the clients on a Unix socket apart by the process that connected. The audit's clients are threads that
share one record, so each guest hands its sockets to a small child process, which only connects them.
"""

import os
import socket
import subprocess
import sys
import threading
import uuid

CHILD = """
import _socket, sys
parent = _socket.socket(fileno=0)
try:
    while (order := parent.recvmsg(4096, 64))[0]:
        link = _socket.socket(fileno=int.from_bytes(order[1][0][2], sys.byteorder))
        error = link.connect_ex(order[0])
        link.close()
        parent.send(bytes([error]))
except ConnectionError:
    pass
"""


class Process:
    """The child ends with `end`, or with the audit."""

    def __init__(self):
        self.lock, self.name = threading.Lock(), uuid.uuid4().hex
        self.pipe, theirs = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        with theirs:
            self.child = subprocess.Popen([sys.executable, "-IS", "-c", CHILD], stdin=theirs)

    def connect(self, link, path):
        with self.lock:
            socket.send_fds(self.pipe, [os.fsencode(path)], [link.fileno()])
            answer = self.pipe.recv(1)
        if not answer:
            raise ConnectionAbortedError("the client's process has ended")
        if answer[0]:
            raise OSError(answer[0], os.strerror(answer[0]))

    def end(self):
        self.child.kill()
        self.child.wait()
        with self.lock:
            self.pipe.close()
