"""A minimal NBD client: one request at a time, simple replies, and no timeout."""

import socket
import ssl
import struct
import uuid
from contextlib import suppress
from dataclasses import dataclass, field

READ, WRITE, DISCONNECT, TRIM, WRITE_ZEROES = 0, 1, 2, 4, 6
EPERM, EIO, EINVAL, ENOSPC = 1, 5, 22, 28
OPTION_MAGIC, OPTION_REPLY_MAGIC = 0x49484156454F5054, 0x3E889045565A9
REQUEST_MAGIC, REPLY_MAGIC = 0x25609513, 0x67446698
EXPORT_NAME, LIST, STARTTLS, INFO, GO = 1, 3, 5, 6, 7
ACK, ERROR_BIT = 1, 1 << 31
OPTION, OPTION_REPLY = struct.Struct(">QII"), struct.Struct(">QIII")
REQUEST, REPLY = struct.Struct(">IHHQQI"), struct.Struct(">IIQ")
GOODBYE = REQUEST.pack(REQUEST_MAGIC, 0, DISCONNECT, 0, 0, 0)
OWN_NAME = uuid.uuid4().hex


class Refused(OSError):
    """The server would not open the disk."""


def receive(link, length):
    data = bytearray(length)
    rest = memoryview(data)
    while rest:
        count = link.recv_into(rest)
        if count == 0:
            raise ConnectionResetError("the other end hung up")
        rest = rest[count:]
    return bytes(data)


@dataclass(frozen=True)
class Tcp:
    """A TCP endpoint. It is accepted wherever the path of a Unix socket is."""

    host: str
    port: int
    tls: ssl.SSLContext = field(default=None, repr=False)


def option(kind, body=b""):
    return OPTION.pack(OPTION_MAGIC, kind, len(body)) + body


def naming(disk):
    """The body of GO and INFO."""
    return struct.pack(">I", len(disk)) + disk.encode() + b"\0\0"


class Connection:
    def __init__(self, where, disk, process=None):
        """Without a `disk`, it stops where options may be sent. Without a `process`, the audit's own connects.

        Over TCP the gateway sees no process, so the connection gives that process's name.
        """
        is_tcp = isinstance(where, Tcp)
        self.link = socket.socket(socket.AF_INET if is_tcp else socket.AF_UNIX)
        self.where, self.process, self.cookie = where, process, 0
        try:
            if process and not is_tcp:
                process.connect(self.link, where)
            else:
                self.link.connect((where.host, where.port) if is_tcp else str(where))
            assert receive(self.link, 18).startswith(b"NBDMAGICIHAVEOPT")
            self.link.sendall(struct.pack(">I", 3))
            if is_tcp:
                self.link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if is_tcp and where.tls:
                self.negotiate(option(STARTTLS))
                self.link = where.tls.wrap_socket(self.link, server_hostname=where.host)
            if disk and is_tcp and "~" not in disk:
                disk += "/" + (process.name if process else OWN_NAME)
            if disk:
                replies = self.negotiate(option(GO, naming(disk)))
                self.size = next((struct.unpack_from(">Q", r, 2)[0] for r in replies if r[:2] == b"\0\0"), None)
        except OSError:
            self.link.close()
            raise

    def negotiate(self, message):
        """Sends an option, and returns the bodies of its replies."""
        self.link.sendall(message)
        replies = []
        while True:
            _, _, kind, length = OPTION_REPLY.unpack(receive(self.link, OPTION_REPLY.size))
            replies.append(receive(self.link, length))
            if kind & ERROR_BIT:
                raise Refused(replies[-1].decode(errors="replace"))
            if kind == ACK:
                return replies

    def send(self, command, offset, length, data=b""):
        self.cookie += 1
        self.link.sendall(REQUEST.pack(REQUEST_MAGIC, 0, command, self.cookie, offset, length) + data)

    def request(self, command, offset, length, data=b""):
        """Returns the error number, and the data if it was a read that succeeded."""
        self.send(command, offset, length, data)
        return self.reply(command, length)

    def reply(self, command, length):
        magic, error, cookie = REPLY.unpack(receive(self.link, REPLY.size))
        assert (magic, cookie) == (REPLY_MAGIC, self.cookie), "a reply to something that was not asked"
        return error, receive(self.link, length) if command == READ and not error else b""

    def close(self):
        """A client that is no hypervisor keeps its disk unless it says that it is done."""
        with suppress(OSError):
            self.link.sendall(GOODBYE)
        self.link.close()
