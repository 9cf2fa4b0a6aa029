"""An NBD client with structured replies, which can ask where a disk has data."""

import struct
from collections.abc import Iterator
from typing import Any

import nbd
from process import Process

BLOCK_STATUS = 7
STRUCTURED_REPLY, SET_META_CONTEXT = 8, 10
CHUNK, CHUNK_MAGIC, LAST_CHUNK = struct.Struct(">HHQI"), 0x668E33EF, 1
DATA, EXTENTS, ERROR_BIT = 1, 5, 1 << 15
CONTEXT = b"base:allocation"


class Connection(nbd.Connection):
    def __init__(self, where: str, disk: str, process: Process) -> None:
        super().__init__(where, None, process)  # type: ignore[no-untyped-call]
        query = nbd.naming(disk)[:-2] + struct.pack(">II", 1, len(CONTEXT)) + CONTEXT
        try:
            self.negotiate(nbd.option(STRUCTURED_REPLY))
            self.negotiate(nbd.option(SET_META_CONTEXT, query))
            replies = self.negotiate(nbd.option(nbd.GO, nbd.naming(disk)))
        except OSError:
            self.link.close()
            raise
        self.size = next(struct.unpack_from(">Q", reply, 2)[0] for reply in replies if reply[:2] == b"\0\0")

    def request(self, command: int, offset: int, length: int, data: Any = b"") -> tuple[int, bytes]:
        """Returns the error number, and a read's data or a block status's descriptors."""
        self.send(command, offset, length, data)
        error, answer, flags = 0, bytearray(length if command == nbd.READ else 0), 0
        while not flags & LAST_CHUNK:
            if int.from_bytes(nbd.receive(self.link, 4), "big") != CHUNK_MAGIC:
                return int.from_bytes(nbd.receive(self.link, 12)[:4], "big"), b""
            flags, kind, _, size = CHUNK.unpack(nbd.receive(self.link, CHUNK.size))
            body = nbd.receive(self.link, size)
            if kind & ERROR_BIT:
                error = int.from_bytes(body[:4], "big")
            elif kind == DATA:
                start = int.from_bytes(body[:8], "big") - offset
                answer[start : start + size - 8] = body[8:]
            elif kind == EXTENTS:
                answer += body[4:]
        return error, bytes(answer)


def extents(start: int, descriptors: bytes) -> Iterator[tuple[int, int, bool]]:
    """Each extent's start and end, and whether it may have data."""
    for length, flags in struct.iter_unpack(">II", descriptors):
        yield start, start + length, not flags
        start += length
