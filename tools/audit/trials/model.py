"""What each sector of a disk may hold, while writes overlap."""
import numpy as np

NEVER = 1 << 60
WORDS = np.arange(64, dtype=np.uint64) * np.uint64(0x9E3779B97F4A7C15)


class Wrong(Exception):
    pass


def contents(write: int, first: int, count: int) -> np.ndarray:
    heads = np.arange(first, first + count, dtype=np.uint64) | np.uint64(write << 32)
    return (heads[:, None] ^ WORDS).view(np.uint8).reshape(-1)


class Model:
    """A value is stale if its write had ended before another began that was acknowledged, or seen, before the read."""

    def __init__(self, sectors: int) -> None:
        self.sectors, self.now = sectors, 1
        self.ends = np.full(1 << 22, NEVER, dtype=np.int64)  # A write is known by the time of its start.
        self.floor = np.zeros(sectors, dtype=np.int64)
        self.zeroed = np.zeros(sectors, dtype=np.int64)
        self.zeroing = np.zeros(sectors, dtype=np.int32)
        self.writing = np.zeros(sectors, dtype=np.int32)
        self.touched = np.zeros(sectors, dtype=np.int64)
        self.settled = np.full(sectors, -1, dtype=np.int64)

    def tick(self) -> int:
        self.now += 1
        return self.now

    def begin_write(self, at: slice, is_zero: bool) -> int:
        self.writing[at] += 1
        self.zeroing[at] += is_zero
        self.settled[at] = -1
        self.touched[at] = self.tick()
        return self.now

    def end_write(self, write: int, at: slice, is_zero: bool, is_done: bool = True) -> None:
        self.ends[write] = self.touched[at] = self.tick()
        self.writing[at] -= 1
        if is_done:
            np.maximum(self.floor[at], write, out=self.floor[at])
        if is_zero:
            self.zeroing[at] -= 1
            self.zeroed[at] = self.now

    def begin_read(self, at: slice) -> tuple[int, np.ndarray]:
        return self.tick(), self.floor[at].copy()

    def end_read(self, begun: tuple[int, np.ndarray], at: slice, data: np.ndarray) -> None:
        start, floor = begun
        words = data.view(np.uint64).reshape(-1, 64)
        heads = words[:, 0]
        is_zero = ~words.any(axis=1)
        is_whole = (words == (heads[:, None] ^ WORDS)).all(axis=1)
        is_placed = (heads & np.uint64(0xFFFFFFFF)) == np.arange(at.start, at.stop, dtype=np.uint64)
        writes = (heads >> np.uint64(32)).astype(np.int64)

        def refuse(what: str, bad: np.ndarray) -> None:
            if bad.any():
                n = int(bad.argmax())
                raise Wrong(f"{what}: {bad.sum()} sectors from {at.start + n} of {at}: {heads[n]:#x}, floor {floor[n]}, read {start}..{self.now}")

        refuse("garbage", ~is_zero & ~(is_whole & is_placed & (writes <= self.now)))
        refuse("stale", ~is_zero & (self.ends[writes] < floor))
        refuse("stale zeroes", is_zero & (self.zeroing[at] == 0) & (self.zeroed[at] < floor))
        is_quiet = (self.writing[at] == 0) & (self.touched[at] < start)
        settled = self.settled[at]
        refuse("changed by itself", is_quiet & (settled >= 0) & (settled != writes))
        settled[is_quiet] = writes[is_quiet]
        np.maximum(self.floor[at], writes, out=self.floor[at])
