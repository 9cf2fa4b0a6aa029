"""Tells from Cinder's records of attachments when a host is done with a volume.

An instance that is resized or rebuilt on its own host has two attachments there, which share a token. Cinder does not
say which of them it ends, and deletes the record only afterwards. But it stores each one's connector, and passes that
back. So the driver puts an id into the connector, and notes there that the attachment has ended.

Cinder stores a connector only after the driver has made the token, and deletes a record that has none without telling
the driver. So the driver first stores a *placeholder*: a connector that names the host, and counts as ended.
"""

import json
import time
import uuid

from cinder import context
from cinder.objects.fields import VolumeAttachStatus
from cinder.objects.volume import Volume
from cinder.objects.volume_attachment import VolumeAttachment

from paddock_cinder.disks import Json

ID = "paddock_id"
HAS_ENDED = "paddock_has_ended"
IS_PLACEHOLDER = "paddock_is_placeholder"
# How long Cinder may take to store a connector. It stores none for its own copies and backups.
STORE_SECONDS = 2


class Records:
    """The calls about one volume must come one at a time."""

    def __init__(self) -> None:
        # The id of the latest attachment of each volume and host, and when it will have been stored.
        self._latest: dict[tuple[str, str], tuple[str, float]] = {}

    def begin(self, volume: Volume, connector: Json) -> None:
        connector.update({ID: uuid.uuid4().hex, HAS_ENDED: False})
        self._latest[volume.id, connector["host"]] = (connector[ID], time.monotonic() + STORE_SECONDS)

    def end(self, volume: Volume, connector: Json) -> bool:
        """Returns whether the connector's host is to be fenced."""
        host, own = connector["host"], connector.get(ID)
        latest, deadline = self._latest.pop((volume.id, host), (own, 0))
        records = _of_host(volume, host)
        while own and latest not in (own, *(it.connector.get(ID) for it in records)) and time.monotonic() < deadline:
            time.sleep(0.02)
            records = _of_host(volume, host)
        if IS_PLACEHOLDER in connector and any(map(_is_of_older_api, _of_volume(volume))):
            # That attachment names no host, so it may use this token.
            return False
        meant = [it for it in records if it.connector.get(ID) == own]
        if own is None and len(meant) != 1:
            # A forced detachment has no record. Two records are from before the driver gave ids, and one goes on.
            return not meant
        if all(it.connector.get(HAS_ENDED) for it in records if it.connector.get(ID) != own):
            # Nothing is noted, since the attachment goes on if the fencing fails.
            return True
        for record in meant:
            record.connector = {**record.connector, HAS_ENDED: True}
            record.save()
        return False


def placeholders(volume: Volume) -> list[Json]:
    return [it.connector for it in _of_volume(volume) if IS_PLACEHOLDER in (it.connector or {})]


def reservations(volume: Volume) -> set[str]:
    """The ids of the records that Cinder would delete without telling the driver."""
    return {it.id for it in _of_volume(volume) if it.attach_status == VolumeAttachStatus.RESERVED}


def are_all_deleted(volume: Volume, ids: set[str]) -> bool:
    """False for no ids, since Cinder's own copies have no record."""
    return bool(ids) and ids.isdisjoint(it.id for it in _of_volume(volume))


def store_placeholders(volume: Volume, host: str) -> None:
    """Cinder does not say which attachment it connects, so each that has yet to be connected gets one."""
    for record in _of_volume(volume):
        if record.attach_status == VolumeAttachStatus.RESERVED or IS_PLACEHOLDER in (record.connector or {}):
            placeholder = {"host": host, ID: uuid.uuid4().hex, HAS_ENDED: True, IS_PLACEHOLDER: True}
            _replace_connector(record, json.dumps(placeholder), VolumeAttachStatus.ATTACHING)


def clear_placeholders(volume: Volume, host: str) -> None:
    """The host must have no token any more."""
    for record in _of_host(volume, host):
        if IS_PLACEHOLDER in record.connector:
            _replace_connector(record, None, VolumeAttachStatus.RESERVED)


def _replace_connector(record: VolumeAttachment, connector: str | None, status: str) -> None:
    """Does nothing if Cinder has stored the true connector meanwhile."""
    expected = {"connector": json.dumps(record.connector) if record.connector else None}
    record.conditional_update({"attach_status": status, "connector": connector}, expected, reflect_changes=False)


def instance_of(volume: Volume) -> str:
    """The instance that Cinder is attaching the volume to. Its own copies and its older API name none."""
    newest = max(_of_volume(volume), key=lambda it: it.created_at, default=None)
    return (newest and newest.instance_uuid) or ""


def is_of_another(volume: Volume, token: Json) -> bool:
    """Whether the token may belong to somebody else than the instance that Cinder is attaching the volume to.

    An admin can reset the records or the volume's status under a running instance. A second instance must then neither
    share its token, nor pass for its migration.
    """
    records = _of_volume(volume)
    instances = {it.instance_uuid for it in records}
    if token["instance"]:
        return instances != {token["instance"]}
    hosts = [token["host"] if _is_of_older_api(it) else (it.connector or {}).get("host") for it in records]
    return len(instances) > 1 or token["host"] not in hosts


def _is_of_older_api(record: VolumeAttachment) -> bool:
    return record.attach_status == VolumeAttachStatus.ATTACHED and not record.connector


def _of_volume(volume: Volume) -> list[VolumeAttachment]:
    return list(Volume.get_by_id(context.get_admin_context(), volume.id).volume_attachment)


def _of_host(volume: Volume, host: str) -> list[VolumeAttachment]:
    return [it for it in _of_volume(volume) if (it.connector or {}).get("host") == host]
