"""Modelled disks that are taken over and migrate, while their former guests stay connected or reconnect.

Such a stale guest must get nothing but errors, or it would overwrite or see its successor's data.
"""

import random
from contextlib import closing, suppress
from dataclasses import dataclass

import nbd
from cluster import require, retry
from disk_model import MAX_DISKS, ModelledDisks, connect_from, leave

MAX_STALE_GUESTS = 6


@dataclass
class StaleGuest:
    """A connection that has lost its disk. Its last write may still await its answer.

    It must get nothing from a new connection either, even once an admin has readmitted its host.
    """

    disk: str
    connection: nbd.Connection
    answered: bool = False


class ContestedDisks(ModelledDisks):
    def __init__(self, cluster, prefix, gateways):
        super().__init__(cluster, prefix, gateways)
        self.prefix, self.gateways, self.stale_guests = prefix, dict(zip(self.sockets, gateways)), []
        # Each disk's name with the sockets that it may have been taken from. No other socket may be barred from it.
        self.losers = set()

    def actions(self, may_add_disk):
        contests = [self.take_over, self.migrate, self.migrate, self.retry_stale, self.retry_stale, self.attach]
        return super().actions(may_add_disk) + contests

    def disk_name(self):
        """Names are used again, so that a stale guest may find another disk under the name of its own."""
        names = (f"{self.prefix}again{number}" for number in range(MAX_DISKS + 1))
        return next(name for name in names if name not in self.images)

    def clear(self):
        while self.stale_guests:
            self.end_stale_guest(self.stale_guests[0])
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
        command = ("gateway", "readmit", self.gateways[socket], "--disk", disk)
        retry(" ".join(command), lambda: self.cluster.attempt(*command).returncode == 0)
        self.done["readmit"] += 1

    def close(self, name):
        """Stale guests try again now, because a bug is likeliest to let them into a disk that nobody has open."""
        super().close(name)
        for stale in self.stale_guests:
            if stale.disk == name:
                self.try_again(stale)

    def take_over(self, disk):
        old = self.leave_writing(disk)
        self.losers.add((disk, old.where))
        self.run_command("take-over", disk, "--yes")
        self.write_from_successor(disk, old)

    def migrate(self, disk):
        """Something else may happen to the disk while its migration is open, and the migration may be called off."""
        self.verify(disk)
        here, there = self.connections[disk].where, self.elsewhere(self.connections[disk])
        self.losers.add((disk, here))
        if (disk, there) in self.losers:
            self.readmit(disk, there)
        route = ("--from", self.gateways[here], "--to", self.gateways[there])
        if self.cluster.attempt("disk", "migrate", disk, *route).returncode == 0:
            random.choice((self.change, self.snapshot, self.remove_snapshot, self.grow, self.flatten, self.retry_stale))(disk)
            if random.random() < 0.8:
                self.write_from_successor(disk, self.leave_writing(disk))
            elif disk in self.connections and self.connections[disk].where == there:
                # A guest that has only read at the destination loses the disk when the source opens it again.
                self.losers.add((disk, there))
        self.run_command("migrate", disk, "--cancel", done=lambda: not self.info(disk)["migrating_to"])

    def attach(self, disk):
        for name in list(self.connections):
            self.close(name)
        socket = random.choice(self.sockets)
        self.run_command("attach", disk, "--to", self.gateways[socket])
        self.change(disk)
        self.migrate(disk)
        for name in list(self.connections):
            self.close(name)
        self.run_command("detach", disk, "--to-anyone")

    def leave_writing(self, disk):
        """Gives up a connection with a write in flight.

        The write has the data that is already there, so it shows only if it lands after the successor's write.
        """
        self.verify(disk)
        connection = self.connections.pop(disk)
        with suppress(OSError):
            connection.send(nbd.WRITE, 0, 512, self.images[disk].read(0, 512))
        return connection

    def write_from_successor(self, disk, old):
        """Tries to write the disk from another gateway, which makes `old` a stale guest."""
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
            self.stale_guests.append(StaleGuest(disk, old))
        image.write(0, data)
        if len(self.stale_guests) > MAX_STALE_GUESTS:
            self.end_stale_guest(self.stale_guests[0])

    def elsewhere(self, connection):
        return random.choice([socket for socket in self.sockets if socket != connection.where])

    def retry_stale(self, _):
        for stale in self.stale_guests:
            self.try_again(stale)

    def end_stale_guest(self, stale):
        self.try_again(stale)
        leave(stale.connection)
        self.stale_guests.remove(stale)

    def try_again(self, stale):
        with suppress(ConnectionError):
            if not stale.answered:
                stale.answered = True
                stale.connection.reply(nbd.WRITE, 512)
            self.require_errors(stale, stale.connection)
            self.done["retry"] += 1
        with suppress(ConnectionError, FileNotFoundError, nbd.Refused):
            self.done["reconnect"] += 1
            with closing(connect_from(stale.connection.process, stale.connection.where, stale.disk)) as connection:
                self.require_errors(stale, connection)

    def require_errors(self, stale, connection):
        for request in random.sample([(nbd.WRITE, 0, 512, b"G" * 512), (nbd.READ, 0, 512), (nbd.TRIM, 0, 512)], 3):
            error, _ = connection.request(*request)
            require(error, f"a guest that had lost {stale.disk} at {connection.where} could do {request[:3]}")
