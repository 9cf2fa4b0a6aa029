"""The least NBD client that will do: one request at a time, simple replies, and no timeout."""

import socket
import struct

READ, WRITE, TRIM, WRITE_ZEROES = 0, 1, 4, 6
EIO, ENOSPC = 5, 28
OPTION_MAGIC, OPTION_REPLY_MAGIC = 0x49484156454F5054, 0x3E889045565A9
REQUEST_MAGIC, REPLY_MAGIC = 0x25609513, 0x67446698
GO, ACK, ERROR_BIT = 7, 1, 1 << 31
OPTION, OPTION_REPLY = struct.Struct(">QII"), struct.Struct(">QIII")
REQUEST, REPLY = struct.Struct(">IHHQQI"), struct.Struct(">IIQ")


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


class Connection:
    def __init__(self, path, disk):
        self.link = socket.socket(socket.AF_UNIX)
        self.cookie = 0
        try:
            self.link.connect(str(path))
            self._go(disk.encode())
        except OSError:
            self.link.close()
            raise

    def _go(self, name):
        assert receive(self.link, 18).startswith(b"NBDMAGICIHAVEOPT")
        body = struct.pack(">I", len(name)) + name + b"\0\0"
        self.link.sendall(struct.pack(">I", 3) + OPTION.pack(OPTION_MAGIC, GO, len(body)) + body)
        while True:
            _, _, kind, length = OPTION_REPLY.unpack(receive(self.link, OPTION_REPLY.size))
            text = receive(self.link, length)
            if kind & ERROR_BIT:
                raise Refused(text.decode(errors="replace"))
            if kind == ACK:
                return

    def request(self, command, offset, length, data=b""):
        """Returns the error number, and the data if it was a read that succeeded."""
        self.cookie += 1
        self.link.sendall(REQUEST.pack(REQUEST_MAGIC, 0, command, self.cookie, offset, length) + data)
        magic, error, cookie = REPLY.unpack(receive(self.link, REPLY.size))
        assert (magic, cookie) == (REPLY_MAGIC, self.cookie), "a reply to something that was not asked"
        return error, receive(self.link, length) if command == READ and not error else b""

    def close(self):
        self.link.close()
