"""An estate whose disks are taken over and migrate, and whose former guests stay connected, reconnect and keep trying."""

import random
from contextlib import closing, suppress
from dataclasses import dataclass

import nbd
from cluster import persist, require
from estate import MOST_DISKS, Estate, connect_from, leave

MOST_GHOSTS = 6


@dataclass
class Ghost:
    """A connection that has lost its disk. Its last write may still await its answer.

    Until an admin has readmitted its host, it must get nothing from a new connection either.
    """

    disk: str
    connection: nbd.Connection
    answered: bool = False
    is_barred: bool = True


class HauntedEstate(Estate):
    def __init__(self, cluster, prefix, gateways):
        super().__init__(cluster, prefix, gateways)
        self.prefix, self.gateways, self.ghosts = prefix, dict(zip(self.sockets, gateways)), []
        # Each disk's name with the sockets that it may have been taken from. No other socket may be barred from it.
        self.losers = set()

    def actions(self, has_room):
        return super().actions(has_room) + [self.take_over, self.migrate, self.migrate, self.haunt, self.haunt, self.attach]

    def disk_name(self):
        """Names are used again, so that a ghost may find another disk under the name of its own."""
        names = (f"{self.prefix}again{number}" for number in range(MOST_DISKS + 1))
        return next(name for name in names if name not in self.images)

    def clear(self):
        while self.ghosts:
            self.lay(self.ghosts[0])
        super().clear()

    def connect(self, socket, name):
        try:
            return super().connect(socket, name)
        except nbd.Refused as refusal:
            if "gateway readmit" not in str(refusal):
                raise
            require((name, socket) in self.losers, f"{socket} is barred from {name}, which it never lost: {refusal}")
        self.readmit(name, socket)
        return super().connect(socket, name)

    def readmit(self, disk, socket):
        self.note_readmission(disk, socket)
        command = ("gateway", "readmit", self.gateways[socket], "--disk", disk)
        persist(" ".join(command), lambda: self.cluster.attempt(*command).returncode == 0)
        self.done["readmit"] += 1

    def note_readmission(self, disk, socket):
        for ghost in self.ghosts:
            if (ghost.disk, ghost.connection.where) == (disk, socket):
                ghost.is_barred = False

    def close(self, name):
        """A disk that nobody has open is a ghost's best chance."""
        super().close(name)
        for ghost in self.ghosts:
            if ghost.disk == name:
                self.try_again(ghost)

    def take_over(self, disk):
        old = self.leave_writing(disk)
        self.losers.add((disk, old.where))
        self.order("take-over", disk, "--yes")
        self.succeed(disk, old)

    def migrate(self, disk):
        """Something else may happen to the disk while its migration is open, and the migration may be called off."""
        self.verify(disk)
        there = self.elsewhere(self.connections[disk])
        self.losers.add((disk, self.connections[disk].where))
        if (disk, there) in self.losers:
            self.readmit(disk, there)
        if self.cluster.attempt("disk", "migrate", disk, "--to", self.gateways[there]).returncode == 0:
            random.choice((self.change, self.snapshot, self.remove_snapshot, self.grow, self.flatten, self.haunt))(disk)
            if random.random() < 0.8:
                self.succeed(disk, self.leave_writing(disk))
        self.order("migrate", disk, "--cancel", done=lambda: not self.info(disk)["migrating_to"])

    def attach(self, disk):
        for name in list(self.connections):
            self.close(name)
        socket = random.choice(self.sockets)
        self.note_readmission(disk, socket)
        self.order("attach", disk, "--to", self.gateways[socket])
        self.change(disk)
        self.migrate(disk)
        for name in list(self.connections):
            self.close(name)
        self.order("detach", disk, "--to-anyone")

    def leave_writing(self, disk):
        """Gives up a connection with a write in flight. That writes what is there, so it shows only if it lands late."""
        self.verify(disk)
        connection = self.connections.pop(disk)
        with suppress(OSError):
            connection.send(nbd.WRITE, 0, 512, self.images[disk].read(0, 512))
        return connection

    def succeed(self, disk, old):
        """Tries to write the disk from another gateway, which makes a ghost of `old`."""
        image, data, new = self.images[disk], random.randbytes(512), None
        try:
            new = self.connect(self.elsewhere(old), disk)
            error, found = new.request(nbd.READ, 0, 512)
            if not error:
                image.require(f"{disk} at its new gateway", 0, found)
                error, _ = new.request(nbd.WRITE, 0, 512, data)
            require(not error, f"{disk} gave error {error} at its new gateway")
        except OSError:
            error = "hangup"
        if error:
            with suppress(ConnectionError):
                old.reply(nbd.WRITE, 512)
            for connection in filter(None, (old, new)):
                leave(connection)
            self.request(disk, nbd.WRITE, 0, 512, data)
        else:
            self.connections[disk] = new
            self.ghosts.append(Ghost(disk, old))
        image.write(0, data)
        if len(self.ghosts) > MOST_GHOSTS:
            self.lay(self.ghosts[0])

    def elsewhere(self, connection):
        return random.choice([socket for socket in self.sockets if socket != connection.where])

    def haunt(self, _):
        for ghost in self.ghosts:
            self.try_again(ghost)

    def lay(self, ghost):
        self.try_again(ghost)
        leave(ghost.connection)
        self.ghosts.remove(ghost)

    def try_again(self, ghost):
        with suppress(ConnectionError):
            if not ghost.answered:
                ghost.answered = True
                ghost.connection.reply(nbd.WRITE, 512)
            self.require_errors(ghost, ghost.connection)
            self.done["haunt"] += 1
        if ghost.is_barred:
            with suppress(ConnectionError, FileNotFoundError, nbd.Refused):
                self.done["reconnect"] += 1
                with closing(connect_from(ghost.connection.process, ghost.connection.where, ghost.disk)) as connection:
                    self.require_errors(ghost, connection)

    def require_errors(self, ghost, connection):
        for request in random.sample([(nbd.WRITE, 0, 512, b"G" * 512), (nbd.READ, 0, 512), (nbd.TRIM, 0, 512)], 3):
            error, _ = connection.request(*request)
            require(error, f"a guest that had lost {ghost.disk} at {connection.where} could do {request[:3]}")
