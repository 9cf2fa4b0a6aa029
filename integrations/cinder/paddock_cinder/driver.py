"""The driver. A volume is a disk of the same name, and each host that has it attached has one token."""

import functools
import socket
from collections.abc import Callable
from typing import Any, ParamSpec, TypeVar

from cinder import exception, interface
from cinder.context import RequestContext, get_admin_context
from cinder.image import image_utils
from cinder.objects.snapshot import Snapshot
from cinder.objects.volume import Volume
from cinder.volume import configuration, driver, volume_types, volume_utils
from oslo_concurrency import lockutils, processutils
from oslo_config import cfg
from oslo_log import log

from paddock_cinder.api import Api, Refused
from paddock_cinder.disks import INSTANCE_SEPARATOR, Disks, Json
from paddock_cinder.records import (
    Records,
    are_all_deleted,
    clear_placeholders,
    instance_of,
    is_of_another,
    placeholders,
    reservations,
    store_placeholders,
)

LOG = log.getLogger(__name__)
GIB = 1 << 30
DEFAULT_POOL = "default"

OPTIONS = [
    cfg.StrOpt(
        "paddock_config",
        default="/etc/cinder/paddock/admin.toml",
        help="The admin.toml that names the cluster's nodes and the driver's credential.",
    ),
    cfg.StrOpt(
        "paddock_gateway",
        help="The gateway on this host, through which images are copied. By default it has the host's name.",
    ),
    cfg.StrOpt("paddock_pool", default=DEFAULT_POOL, help="The pool that stores this back end's volumes."),
]
cfg.CONF.register_opts(OPTIONS, group=configuration.SHARED_CONF_GROUP)

# The kinds of the driver's tokens, with which their labels begin.
CONNECTION = "cinder"
READER = "cinder reader"
IMAGE_COPY = "cinder image"
# The snapshot from which a volume is copied to an image.
UPLOAD = "cinder-upload"
# Each key of a QoS specification that the gateway can enforce, and that limit's name.
LIMITS = {"total_iops_sec": "operations_per_second", "total_bytes_sec": "bytes_per_second"}

Arguments = ParamSpec("Arguments")
Result = TypeVar("Result")


def _reported(method: Callable[Arguments, Result]) -> Callable[Arguments, Result]:
    """Turns the cluster's refusals into the exception that Cinder expects of a back end."""

    @functools.wraps(method)
    def call(*args: Arguments.args, **kwargs: Arguments.kwargs) -> Result:
        try:
            return method(*args, **kwargs)
        except Refused as refusal:
            raise exception.VolumeBackendAPIException(data=str(refusal)) from refusal

    return call


@interface.volumedriver
class PaddockDriver(driver.VolumeDriver):  # type: ignore[misc]
    """Keeps volumes in a Paddock cluster, and attaches them over NVMe/TCP through each host's own gateway."""

    VERSION = "0.5.0"

    def __init__(self, *args: Any, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        self.configuration.append_config_values(OPTIONS)

    @staticmethod
    def get_driver_options() -> list[cfg.Opt]:
        return OPTIONS

    def do_setup(self, context: RequestContext) -> None:
        self._disks = Disks(Api(self.configuration.paddock_config))
        self._records = Records()
        self._gateway: str = self.configuration.paddock_gateway or socket.gethostname()
        self._pool: str = self.configuration.paddock_pool

    @_reported
    def check_for_setup_error(self) -> None:
        self._space()

    @_reported
    def _update_volume_stats(self) -> None:
        status = self._space()
        self._stats = {
            "volume_backend_name": self.configuration.safe_get("volume_backend_name") or "paddock",
            "vendor_name": "Paddock",
            "driver_version": self.VERSION,
            "storage_protocol": "NVMe-TCP",
            # The bytes used are those of all three copies.
            "total_capacity_gb": round((status["writable_bytes"] + status["used_bytes"] / 3) / GIB, 2),
            "free_capacity_gb": round(status["writable_bytes"] / GIB, 2),
            "provisioned_capacity_gb": round(status["provisioned_bytes"] / GIB, 2),
            "thin_provisioning_support": True,
            "max_over_subscription_ratio": self.configuration.max_over_subscription_ratio,
            "reserved_percentage": self.configuration.reserved_percentage,
            "QoS_support": True,
            "online_extend_support": True,
            # Otherwise Cinder skips a source's zeroes even if it copies onto a volume that has data.
            "sparse_copy_volume": False,
            "multiattach": False,
        }

    @_reported
    def create_volume(self, volume: Volume) -> None:
        self._disks.create(self._new_disk(volume))
        self._apply_limits(volume)

    @_reported
    def create_volume_from_snapshot(self, volume: Volume, snapshot: Snapshot) -> None:
        self._disks.clone(snapshot.volume_name, snapshot.name, self._new_disk(volume))
        self._apply_limits(volume)

    @_reported
    def create_cloned_volume(self, volume: Volume, src_vref: Volume) -> None:
        self._disks.clone(src_vref.name, None, self._new_disk(volume))
        self._apply_limits(volume)

    @_reported
    def extend_volume(self, volume: Volume, new_size: int) -> None:
        self._disks.grow(volume.name, new_size * GIB)

    @_reported
    def delete_volume(self, volume: Volume) -> None:
        """A host's token keeps the disk, whatever Cinder's records say: an admin can reset those under a running VM."""
        self._disks.remove_tokens(volume.name, None, IMAGE_COPY)
        self._disks.remove_snapshot(volume.name, UPLOAD)
        try:
            self._disks.remove(volume.name)
        except Refused as refusal:
            if refusal.code != "in_use":
                raise
            LOG.warning("%s", refusal)
            raise exception.VolumeIsBusy(volume_name=volume.name) from refusal

    @_reported
    def retype(self, context: RequestContext, volume: Volume, new_type: Json, diff: Json, host: Json) -> bool:
        self._disks.limit(volume.name, _limits(new_type["id"]))
        return True

    @_reported
    def create_snapshot(self, snapshot: Snapshot) -> None:
        self._disks.snapshot(snapshot.volume_name, snapshot.name)

    @_reported
    def delete_snapshot(self, snapshot: Snapshot) -> None:
        self._disks.remove_snapshot(snapshot.volume_name, snapshot.name)

    @_reported
    def revert_to_snapshot(self, context: RequestContext, volume: Volume, snapshot: Snapshot) -> None:
        self._disks.roll_back(volume.name, snapshot.name)

    def snapshot_revert_use_temp_snapshot(self) -> bool:
        """A roll-back happens in one step, or not at all."""
        return False

    @_reported
    def initialize_connection(self, volume: Volume, connector: Json, **kwargs: Any) -> Json:
        """A second attachment must be for the same instance, so one on another host is for its migration."""
        host, reserved = connector["host"], reservations(volume)
        self._disks.remove_tokens(volume.name, None, IMAGE_COPY)
        self._apply_limits(volume)
        with lockutils.lock(f"paddock-{volume.id}"):
            for placeholder in placeholders(volume):
                if placeholder["host"] != host:
                    self._end(volume, placeholder)
            tokens = self._disks.tokens(volume.name, CONNECTION, READER)
            for token in tokens:
                if is_of_another(volume, token):
                    message = f"{volume.name} is in use on {token['host']}, and may not be the same instance's there"
                    advice = "force a detachment first, or delete the volume's attachments to other instances"
                    raise Refused({"code": "in_use", "message": message, "next": advice})
            store_placeholders(volume, host)
            if are_all_deleted(volume, reserved):
                message = f"the attachment of {volume.name} was deleted while it was being connected"
                raise Refused({"code": "conflict", "message": message, "next": "attach the volume again"})
            # The attachments of one host share a token, also one that does not name their instance.
            named = next((it["instance"] for it in tokens if it["host"] == host), instance_of(volume))
            suffix = named and INSTANCE_SEPARATOR + named
            # Cinder gives no mode if one call creates and connects the attachment, as for a migration.
            if _is_read_only(volume, connector) or any(it["kind"] == READER for it in tokens):
                issued = self._disks.attach_reader(volume.name, host, READER + suffix)
            else:
                issued = self._disks.attach_writer(volume.name, host, CONNECTION + suffix)
            self._records.begin(volume, connector)
        address, port = issued["portal"].rsplit(":", 1)
        data = {"target_nqn": issued["nqn"], "vol_uuid": issued["uuid"], "portals": [[address, port, "tcp"]]}
        return {"driver_volume_type": "nvmeof", "data": {**data, "discard": True}}

    @_reported
    def terminate_connection(self, volume: Volume, connector: Json | None, **kwargs: Any) -> None:
        with lockutils.lock(f"paddock-{volume.id}"):
            if connector is None:
                self._disks.detach(volume.name, None, CONNECTION, READER)
            else:
                self._end(volume, connector)

    def _end(self, volume: Volume, connector: Json) -> None:
        if self._records.end(volume, connector):
            self._disks.detach(volume.name, connector["host"], CONNECTION, READER)
            clear_placeholders(volume, connector["host"])

    def validate_connector(self, connector: Json) -> None:
        if not connector.get("host"):
            raise exception.InvalidConnectorException(missing="host")

    def create_export(self, context: RequestContext, volume: Volume, connector: Json) -> None:
        """Every gateway can serve every disk, so there is nothing to export."""

    def ensure_export(self, context: RequestContext, volume: Volume) -> None:
        """See `create_export`."""

    def remove_export(self, context: RequestContext, volume: Volume) -> None:
        """See `create_export`."""

    @_reported
    def copy_image_to_volume(
        self, context: RequestContext, volume: Volume, image_service: Any, image_id: str, disable_sparse: bool = False
    ) -> None:
        """The image's holes are zeroed on the disk, which stores nothing for them."""
        with image_utils.temporary_file() as raw:
            block_size = self.configuration.volume_dd_blocksize
            image_utils.fetch_to_raw(
                context, image_service, image_id, raw, block_size, size=volume.size, run_as_root=False
            )
            # A `qemu-img` that has outlived its service would share the token, and write its image into this one.
            self._disks.detach(volume.name, None, IMAGE_COPY)
            try:
                _copy("-n", raw, self._disks.attach(volume.name, self._gateway, IMAGE_COPY)["uri"])
            finally:
                self._disks.remove_tokens(volume.name, None, IMAGE_COPY)

    @_reported
    def copy_volume_to_image(
        self, context: RequestContext, volume: Volume, image_service: Any, image_meta: Json
    ) -> None:
        """The image is of a snapshot, so that it has one moment of a volume that is in use."""
        with image_utils.temporary_file() as raw:
            self._disks.remove_snapshot(volume.name, UPLOAD)
            try:
                self._disks.snapshot(volume.name, UPLOAD)
                _copy(self._disks.attach(f"{volume.name}@{UPLOAD}", self._gateway, IMAGE_COPY)["uri"], raw)
            finally:
                # That ends its token too.
                self._disks.remove_snapshot(volume.name, UPLOAD)
            volume_utils.upload_volume(context, image_service, image_meta, raw, volume, run_as_root=False)

    def _space(self) -> Json:
        """The figures of this back end's pool. A cluster of release 0.3.0 lists none, and is all one pool."""
        status = self._disks.api.get("/status")
        for pool in status.get("pools", [{**status, "name": DEFAULT_POOL}]):
            if pool["name"] == self._pool:
                return dict(pool)
        message = f"there is no pool {self._pool!r}"
        raise Refused({"code": "no_such_pool", "message": message, "next": "paddock pool list, and set paddock_pool"})

    def _new_disk(self, volume: Volume) -> Json:
        """Cinder makes a clone on its source's back end, so the default pool needs no mention."""
        new = {"name": volume.name, "size": volume.size * GIB, "labels": {"driver": "cinder"}}
        return new if self._pool == DEFAULT_POOL else {**new, "pool": self._pool}

    def _apply_limits(self, volume: Volume) -> None:
        """A volume whose type has no limits keeps those that an operator has set."""
        if limits := _limits(volume.volume_type_id):
            self._disks.limit(volume.name, limits)


def _is_read_only(volume: Volume, connector: Json) -> bool:
    """Cinder also says `ro` if a volume's flag was set to False, although it tells Nova to write that volume."""
    # Only an admin sees the flag. It does not bind Cinder's own copies, which have no attachment.
    volume = Volume.get_by_id(get_admin_context(), volume.id)
    if (flag := volume.admin_metadata.get("readonly")) and len(volume.volume_attachment):
        return bool(flag == "True")
    return connector.get("mode") == "ro"


def _limits(volume_type_id: str) -> Json:
    qos = volume_types.get_volume_type_qos_specs(volume_type_id)["qos_specs"]
    if not qos or qos["consumer"] == "front-end":
        return {}
    if ignored := sorted(qos["specs"].keys() - LIMITS.keys()):
        LOG.warning("Paddock does not enforce %s of the QoS specification %s", ignored, qos["id"])
    return {limit: int(qos["specs"][key]) for key, limit in LIMITS.items() if key in qos["specs"]}


def _copy(*arguments: str) -> None:
    processutils.execute("qemu-img", "convert", "-f", "raw", "-O", "raw", *arguments)
