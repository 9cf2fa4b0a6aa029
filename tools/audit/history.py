"""Judges a record against promises 2, 6 and 7, cell by cell.

The writes of a cell follow one another, so a read must return one that is no older than the last that
was acknowledged or read before it began. A write that failed may have happened or not, but the first
read after it settles which. A write is over when it is answered, when its connection is lost, or when
its guest has been replaced: after that it may no longer take effect. Reads at a migration's destination are held to all of
this too.

A guest is replaced when a later guest opens the disk on another gateway, when a migration's destination has
written it, or when an operator rolls it back or removes it. The guest stays replaced however often it reconnects.
So no write that it sends afterwards may be acknowledged or take effect, and no read may show it the changed disk.
"""

import heapq
import json
from bisect import bisect_right
from collections import Counter, defaultdict
from dataclasses import dataclass

NEVER = 1 << 80


@dataclass(slots=True)
class Request:
    """One request of the record. `over` is the time after which a write may no longer take effect."""

    number: int
    began: int
    connection: int
    kind: str
    first: int
    cells: int
    value: int
    disk: str
    ended: int = NEVER
    over: int = NEVER
    error: object = "unanswered"
    values: tuple = ()


@dataclass(slots=True)
class Opening:
    disk: str
    socket: str
    began: int
    ended: int
    guest: int


class Writes(dict):
    """Each cell's writes, of which the first stands for what it held when the record began."""

    def __init__(self, before):
        self.before = before

    def __missing__(self, place):
        self[place] = [Request(0, -1, 0, "write", 0, 0, self.before.get(place, 0), "", ended=-1, over=-1, error=0)]
        return self[place]


class History:
    def __init__(self, path, before=None):
        """The disks begin blank, or as an earlier record left them (see `last_read`)."""
        self.opens, self.destination_opens, self.replacements, self.violations, requests = {}, {}, [], [], {}
        with open(path) as lines:
            for tag, number, *rest in (json.loads(line) for line in lines if line.endswith("\n")):
                if tag == "open":
                    self.opens[number] = Opening(*rest)
                elif tag == "destination":
                    self.destination_opens[number] = Opening(*rest)
                elif tag == "replaced":
                    self.replacements.append((number, *rest))
                elif tag == "resumed":
                    for request in requests.values():
                        if request.ended == NEVER:
                            request.ended, request.error = number, "hangup"
                elif tag == "stuck":
                    self.violations.append(("stuck", "a recorder gave up waiting for an answer"))
                elif tag == "ask":
                    disk = (self.opens.get(rest[1]) or self.destination_opens[rest[1]]).disk
                    requests[number] = Request(number, *rest, disk=disk)
                else:
                    request = requests[number]
                    request.ended, request.error, request.values = rest
        self.requests = sorted(requests.values(), key=lambda request: request.began)
        self.writes, self.reads = Writes(before or {}), defaultdict(list)
        self.replaced_at = self._replacement_times()
        for request in self.requests:
            self._file(request)
        for place, reads in self.reads.items():
            self._judge(place, self.writes[place], reads)

    def _replacement_times(self):
        """When the guest of each connection was replaced. Only a guest's first connection replaces another guest."""
        firsts = {}
        for opening in sorted(self.opens.values(), key=lambda opening: opening.ended):
            firsts.setdefault(opening.guest, opening)
        changes = [(first.disk, first.socket, first.began, first.ended) for first in firsts.values()]
        changes += [(disk, None, time, time) for time, disk in self.replacements]
        for request in self.requests:
            if request.connection in self.destination_opens and request.kind != "read" and request.error == 0:
                socket = self.destination_opens[request.connection].socket
                changes.append((request.disk, socket, request.began, request.ended))

        def replacement_time(first):
            rivals = [(began, ended) for disk, socket, began, ended in changes if disk == first.disk and socket != first.socket]
            return min((ended for began, ended in rivals if began > first.ended), default=NEVER)

        replaced_at = {guest: replacement_time(first) for guest, first in firsts.items()}
        return {number: replaced_at[opening.guest] for number, opening in self.opens.items()}

    def _file(self, request):
        """Files a request under each of its cells, unless its guest had been replaced. Then it must have failed."""
        replaced = self.replaced_at.get(request.connection, NEVER)
        if request.kind == "read" and request.began > replaced and request.error == 0:
            self.violations.append(("changed", f"answered to a guest that had been replaced: {request}"))
        elif request.kind == "read":
            values = (value for value, cells in request.values for _ in range(cells))
            for cell, value in enumerate(values, request.first):
                self.reads[request.disk, cell].append((request, value))
        elif request.began < replaced:
            request.over = min(request.ended, replaced)
            for cell in range(request.first, request.first + request.cells):
                self.writes[request.disk, cell].append(request)
        elif request.error == 0:
            self.violations.append(("fenced", f"acknowledged to a guest that had been replaced: {request}"))

    def _judge(self, place, writes, reads):
        """Checks the reads of one cell, in the order in which they began.

        `floor` is the last write that was acknowledged before the read began, and `seen` the last that an earlier
        read returned. `dead` holds the failed writes that an earlier read found not to have happened.
        """
        beginnings = [write.began for write in writes]
        floor = seen = passed = 0
        dead, finished = set(), []
        for read, value in reads:
            while passed < len(writes) and writes[passed].over < read.began:
                floor = passed if writes[passed].error == 0 else floor
                passed += 1
            while finished and finished[0][0] < read.began:
                _, index, skipped = heapq.heappop(finished)
                seen = max(seen, index)
                dead.update(skipped)
            ceiling = bisect_right(beginnings, read.ended)
            allowed = (i for i in range(max(floor, seen), ceiling) if i not in dead)
            index = next((i for i in allowed if writes[i].value == value), None)
            if index is None:
                kind = self._name(value, writes[:ceiling], floor, reads)
                text = f"{place}: read {read.number} returned {value}; acknowledged: {writes[floor].value}"
                self.violations.append((kind, text))
                continue
            skipped = [i for i in range(index + 1, passed) if writes[i].value != value]
            heapq.heappush(finished, (read.ended, index, skipped))

    @staticmethod
    def _name(value, writes, floor, reads):
        """Names the kind of violation, for a read that returned a value which it must not."""
        if isinstance(value, str):
            return value
        if any(write.value == value for write in writes[floor:]):
            return "unstable"
        if all(write.value != value for write in writes):
            return "invented"
        return "stale" if any(other == writes[floor].value for _, other in reads) else "lost"

    def last_read(self):
        """What every cell holds, if the record ends by reading them all."""
        for place, writes in self.writes.items():
            assert place in self.reads and writes[-1].over < self.reads[place][-1][0].began, f"{place} is not read last"
        return {place: reads[-1][1] for place, reads in self.reads.items()}

    def guest_of(self, request):
        return (self.opens.get(request.connection) or self.destination_opens[request.connection]).guest

    def errors(self):
        return Counter(request.error for request in self.requests if request.error != 0)

    def longest_seconds(self, since=0, until=NEVER):
        answered = (r for r in self.requests if r.error == 0 and r.ended > since and r.began < until)
        return max((request.ended - request.began for request in answered), default=0) / 1e9
