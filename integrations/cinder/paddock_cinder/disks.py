"""What the driver does to disks. Cinder repeats a call after a crash, so each of these can be repeated."""

import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any
from urllib.parse import quote

from paddock_cinder.api import Api, Refused

Json = dict[str, Any]

# A snapshot or a clone of a disk whose gateway has died waits for the disk's consistency check.
SEAL_SECONDS = 3600
# These pass by themselves. The first two mean that the disk waits for such a snapshot or clone.
PASSING = ("snapshot_pending", "clone_pending", "overtaken")
GONE = ("no_such_disk", "no_such_snapshot")
# Removing this token only waits until the hosts of all removed tokens are fenced.
NIL_TOKEN = "0-000000000000000000000000"
INSTANCE_SEPARATOR = " for "


class Disks:
    def __init__(self, api: Api) -> None:
        self.api = api

    def create(self, new: Json) -> None:
        """`new` has the disk's name, size and labels."""
        with _ignoring("disk_exists"):
            self._change("POST", "/disks", new)

    def clone(self, disk: str, snapshot: str | None, new: Json) -> None:
        with _ignoring("disk_exists"):
            self._change("POST", f"{_path(disk, snapshot)}/clones", new)
        for _ in _patiently(f"the clone {new['name']}"):
            if not self.api.get(_path(new["name"]))["unfinished"]:
                return

    def grow(self, disk: str, size: int) -> None:
        self._change("PATCH", _path(disk), {"size": size})

    def limit(self, disk: str, limits: Json) -> None:
        self._change("PUT", f"{_path(disk)}/limits", {**limits, "burst_seconds": 1})

    def remove(self, disk: str) -> None:
        """Snapshots that Cinder does not know of, such as those of a nightly backup, go to the trash with the disk."""
        with _ignoring(*GONE):
            self._change("DELETE", f"{_path(disk)}?snapshots=remove")

    def snapshot(self, disk: str, name: str) -> None:
        for _ in _patiently(f"{disk}@{name}"):
            progress = self._change("POST", "/snapshot-batches", {"name": name, "groups": [[disk]]})
            if progress["taken"]:
                return
            for group in progress["refused"]:
                if group["problem"]["code"] not in PASSING:
                    raise Refused(group["problem"])

    def remove_snapshot(self, disk: str, name: str) -> None:
        with _ignoring(*GONE):
            self._change("DELETE", _path(disk, name))

    def roll_back(self, disk: str, snapshot: str) -> None:
        self._change("POST", f"{_path(disk, snapshot)}/rollback")

    def attach(self, export: str, host: str, label: str, **role: object) -> Json:
        wanted = {"disk": export, "host": host, "label": label, "socket": self.api.socket_of(host), **role}
        with _ignoring("no_such_gateway"):
            issued: Json = self._change("POST", "/attachments", wanted)
            return {**issued, "portal": self.api.portal_of(host) or issued["portal"]}
        advice = "on that host, run `paddock join gateway` with this name"
        raise Refused({"code": "no_such_gateway", "message": f"no gateway is named {host!r}", "next": advice})

    def attach_writer(self, disk: str, host: str, label: str) -> Json:
        """Nova migrates only the instance that has the volume, and never one that it has evacuated."""
        with _ignoring("replaced_vm_may_run"):
            return self.attach(disk, host, label, standby=True)
        source = next((it["host"] for it in self._attachments(disk) if it["role"] == "writer"), None)
        return self.attach(disk, host, label, standby=True, **{"from": source})

    def attach_reader(self, disk: str, host: str, label: str) -> Json:
        """Only one host can read a disk at a time, so a migration has to fail before it disturbs its source."""
        for it in self._attachments(disk):
            if it["host"] != host:
                message = f"{disk} is attached to {it['host']}, and a read-only attachment cannot migrate"
                raise Refused({"code": "in_use", "message": message, "next": "detach it there first"})
        return self.attach(disk, host, label, read_only=True)

    def tokens(self, disk: str, *kinds: str) -> list[Json]:
        """A label is a kind, and may go on with `INSTANCE_SEPARATOR` and an instance's id."""
        labelled = [(it, *it["label"].partition(INSTANCE_SEPARATOR)) for it in self._attachments(disk) if it["label"]]
        return [{**it, "kind": kind, "instance": instance} for it, kind, _, instance in labelled if kind in kinds]

    def detach(self, disk: str, host: str | None, *kinds: str) -> None:
        """Returns once the host, or with None every host, can no longer write with tokens of these kinds."""
        # A token that an interrupted call has removed is not listed, although its host may still write.
        if not self.remove_tokens(disk, host, *kinds):
            self._change("DELETE", f"/attachments/{NIL_TOKEN}")

    def remove_tokens(self, disk: str, host: str | None, *kinds: str) -> bool:
        """Returns whether there were any."""
        own = [it for it in self.tokens(disk, *kinds) if host in (None, it["host"])]
        # Removing the writer first would promote its standby.
        for it in sorted(own, key=lambda it: it["role"] == "writer"):
            self._change("DELETE", f"/attachments/{it['token']}")
        return bool(own)

    def _attachments(self, disk: str) -> list[Json]:
        with _ignoring(*GONE):
            return [it for it in self.api.get(f"/attachments?disk={quote(disk, safe='')}") if it["disk"] == disk]
        return []

    def _change(self, method: str, path: str, body: object = None) -> Any:
        for _ in _patiently(f"{method} {path}"):
            with _ignoring(*PASSING):
                return self.api.change(method, path, body)


def _path(disk: str, snapshot: str | None = None) -> str:
    path = f"/disks/{quote(disk, safe='')}"
    return path if snapshot is None else f"{path}/snapshots/{quote(snapshot, safe='')}"


@contextmanager
def _ignoring(*codes: str) -> Iterator[None]:
    try:
        yield
    except Refused as refusal:
        if refusal.code not in codes:
            raise


def _patiently(what: str) -> Iterator[None]:
    """Yields ever less often, and raises when the time is up."""
    began = time.monotonic()
    while (waited := time.monotonic() - began) < SEAL_SECONDS:
        yield
        time.sleep(min(0.05 + waited / 4, 10))
    raise Refused({"code": "timed_out", "message": f"gave up waiting for {what}", "next": "paddock status"})
