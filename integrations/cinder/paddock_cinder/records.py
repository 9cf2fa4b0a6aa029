"""Tells from Cinder's records of attachments when a host is done with a volume.

An instance that is resized or rebuilt on its own host has two attachments there, which share a token. Cinder does not
say which of them it ends, and deletes the record only afterwards. But it stores each one's connector, and passes that
back. So the driver puts an id into the connector, and notes there that the attachment has ended.
"""

import uuid

from cinder import context
from cinder.objects.volume import Volume
from cinder.objects.volume_attachment import VolumeAttachment

from paddock_cinder.disks import Json

ID = "paddock_id"
HAS_ENDED = "paddock_has_ended"


def begin(connector: Json) -> None:
    connector.update({ID: uuid.uuid4().hex, HAS_ENDED: False})


def end(volume: Volume, connector: Json) -> bool:
    """Returns whether the connector's host is to be fenced."""
    meant = [it for it in _of_host(volume, connector["host"]) if it.connector.get(ID) == connector.get(ID)]
    if not meant:
        # A forced detachment names only a host.
        return True
    if len(meant) > 1:
        # They are from before the driver gave ids, and one of them goes on.
        return False
    meant[0].connector = {**meant[0].connector, HAS_ENDED: True}
    meant[0].save()
    # Of two calls at once, at least one sees both notes.
    return all(it.connector.get(HAS_ENDED) for it in _of_host(volume, connector["host"]))


def _of_host(volume: Volume, host: str) -> list[VolumeAttachment]:
    records = Volume.get_by_id(context.get_admin_context(), volume.id).volume_attachment
    return [it for it in records if (it.connector or {}).get("host") == host]
