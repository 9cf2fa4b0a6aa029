"""The driver with Cinder's own objects and database, against a real cluster. QEMU uses its tokens over NBD."""

import ssl
import subprocess
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, HTTPServer
from unittest import mock

import pytest
import tomllib
from cinder import context, exception, objects, privsep, rpc
from oslo_config import cfg

objects.register_all()

from cinder.db import migration  # noqa: E402
from cinder.volume import api, manager, qos_specs, volume_types, volume_utils  # noqa: E402
from paddock_cinder.api import Api, Refused  # noqa: E402
from paddock_cinder.driver import GIB, IMAGE_COPY, _copy  # noqa: E402

FIRST, SECOND = str(uuid.uuid4()), str(uuid.uuid4())


class Backend:
    """Plays Cinder's volume manager."""

    def __init__(self, cluster):
        self.cluster, self.context = cluster, context.get_admin_context()
        self.manager = manager.VolumeManager("paddock_cinder.driver.PaddockDriver", service_name="paddock")
        self.driver = self.manager.driver
        self.driver.do_setup(self.context)
        self.driver.check_for_setup_error()
        self.driver.set_initialized()

    def record(self, size=1, kind=None):
        kind = kind or volume_types.get_default_volume_type()
        volume = objects.Volume(self.context, size=size, volume_type_id=kind["id"])
        volume.create()
        return volume

    def volume(self, pattern=None, **fields):
        volume = self.record(**fields)
        self.driver.create_volume(volume)
        if pattern:
            assert self.use(volume, f"write -P {pattern} 0 1M")
        return volume

    def snapshot(self, volume):
        snapshot = objects.Snapshot(self.context, volume_id=volume.id, volume_type_id=volume.volume_type_id)
        snapshot.create()
        self.driver.create_snapshot(snapshot)
        return snapshot

    def attach(self, volume, host):
        self.driver.initialize_connection(volume, {"host": host})
        return self.cluster.uri(volume.name, host)

    def attachment(self, volume, host, mode="null", instance=None):
        """Has Cinder's own manager make an attachment, and returns its record."""
        record = objects.VolumeAttachment(self.context, volume_id=volume.id, attach_mode=mode, instance_uuid=instance)
        record.create()
        self.manager.attachment_update(self.context, volume, {"host": host}, record.id)
        return record

    def end(self, record):
        """The record stays, since Cinder's API deletes it only afterwards."""
        self.manager.attachment_delete(
            self.context, record.id, objects.Volume.get_by_id(self.context, record.volume_id)
        )

    def reserve(self, volume):
        record = objects.VolumeAttachment(self.context, volume_id=volume.id, attach_status="reserved")
        record.create()
        return record

    def die_while_attaching(self, volume, record, host):
        """The service ends just after the driver's call, and starts again."""
        death = mock.patch.object(self.manager, "_parse_connection_options", side_effect=SystemExit)
        with death, pytest.raises(SystemExit):
            self.manager.attachment_update(self.context, volume, {"host": host}, record.id)
        self.driver.do_setup(self.context)

    def delete(self, record):
        """Has Cinder's own API delete an attachment. That decides whether the manager hears of it."""
        front = mock.Mock(volume_rpcapi=self.manager)
        api.API.attachment_delete(front, self.context, objects.VolumeAttachment.get_by_id(self.context, record.id))

    def use(self, volume, *commands):
        has_worked = works(self.attach(volume, "g1"), *commands)
        self.driver.terminate_connection(volume, {"host": "g1"})
        return has_worked

    def disk(self, volume):
        return self.cluster.run(f"disk info {volume.name}")


class OneImage:
    """Stands in for Glance."""

    def __init__(self, data=b""):
        self.data, self.temp_images = data, None
        self.meta = {"id": "image", "disk_format": "qcow2", "container_format": "bare", "size": len(data)}

    def show(self, context, image_id):
        return self.meta

    def download(self, context, image_id, file):
        file.write(self.data)

    def update(self, context, image_id, meta, file, **kwargs):
        self.data = file.read()


def works(uri, *commands):
    arguments = [word for command in commands for word in ("-c", command)]
    return subprocess.run(["qemu-io", "-f", "raw", *arguments, uri]).returncode == 0


@pytest.fixture(scope="module")
def backend(cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("cinder")
    (folder / "cinder.conf").write_text(
        f"[DEFAULT]\nstate_path = {folder}\ntransport_url = fake:/\n"
        f"[oslo_concurrency]\nlock_path = {folder}\n"
        f"[database]\nconnection = sqlite:///{folder}/cinder.db\n"
        f"[paddock]\npaddock_config = {cluster.driver_config}\npaddock_gateway = g2\n"
    )
    cfg.CONF([], project="cinder", default_config_files=[str(folder / "cinder.conf")], default_config_dirs=[])
    # Cinder inspects images in a helper that runs as root. These are the tests' own files, so that can stay in here.
    privsep.sys_admin_pctxt.set_client_mode(False)
    migration.db_sync()
    rpc.init(cfg.CONF)
    return Backend(cluster)


def test_every_call_can_be_repeated_and_a_deleted_volume_can_be_restored(backend, cluster):
    driver, volume, clone = backend.driver, backend.volume(pattern=1), backend.record()
    snapshot = backend.snapshot(volume)
    cluster.run(f"disk snapshot {volume.name} nightly")
    backend.reserve(volume)
    for call, *arguments in [
        (driver.create_volume, volume),
        (driver.create_snapshot, snapshot),
        (driver.create_cloned_volume, clone, volume),
        (driver.initialize_connection, volume, {"host": "g1"}),
        (driver.extend_volume, volume, 2),
        (driver.terminate_connection, volume, {"host": "g1"}),
        (driver.delete_snapshot, snapshot),
        (driver.delete_volume, volume),
        (driver.terminate_connection, volume, None),
    ]:
        assert call(*arguments) == call(*arguments)
    restored = cluster.run(f"trash restore {volume.name}")
    assert (restored["size"], restored["labels"]["project"]) == (2 * GIB, "openstack")
    assert [it["name"] for it in restored["snapshots"]] == ["nightly"]
    assert backend.use(volume, "read -P 1 0 1M")


def test_clones_of_a_volume_in_use_and_of_its_snapshot_outlive_both(backend):
    driver, volume = backend.driver, backend.volume(pattern=1)
    uri, older, newer = backend.attach(volume, "g1"), backend.record(size=2), backend.record(size=3)
    snapshot = backend.snapshot(volume)
    assert works(uri, "write -P 2 0 1M")
    driver.create_volume_from_snapshot(older, snapshot)
    driver.create_cloned_volume(newer, volume)
    with pytest.raises(exception.VolumeBackendAPIException, match="in use"):
        driver.revert_to_snapshot(backend.context, volume, snapshot)
    with pytest.raises(exception.VolumeIsBusy):
        driver.delete_volume(volume)

    driver.terminate_connection(volume, {"host": "g1"})
    driver.revert_to_snapshot(backend.context, volume, snapshot)
    assert backend.use(volume, "read -P 1 0 1M")
    driver.delete_snapshot(snapshot)
    driver.delete_volume(volume)

    assert backend.use(older, "read -P 1 0 1M", "read -P 0 2047M 1M")
    assert backend.use(newer, "read -P 2 0 1M", "read -P 0 3071M 1M")


@pytest.mark.parametrize("ended", ["g1", "g2", None])
def test_ending_either_side_of_a_migration_fences_it_and_a_forced_detach_fences_both(backend, ended):
    volume = backend.volume(pattern=1)
    for host in "g1", "g2":
        backend.attachment(volume, host, instance=FIRST)
    uris = {host: backend.cluster.uri(volume.name, host) for host in ("g1", "g2")}
    assert works(uris["g2"], "read -P 1 0 1M") and works(uris["g1"], "write -P 2 0 1M")

    backend.driver.terminate_connection(volume, ended and {"host": ended})

    for host, uri in uris.items():
        assert works(uri, "read -P 2 0 1M", "write -P 2 0 1M") == (ended not in (host, None))


def test_an_instance_migrates_although_an_earlier_one_has_lost_the_volume_and_runs_on(backend):
    volume = backend.volume(pattern=1)
    earlier = ["qemu-io", "-f", "raw", backend.attach(volume, "g1")]
    with subprocess.Popen(earlier, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as qemu:
        assert qemu.stdout.read(8) == b"qemu-io>"
        backend.driver.terminate_connection(volume, {"host": "g1"})
        backend.attachment(volume, "g2", instance=SECOND)

        backend.attachment(volume, "n1", instance=SECOND)
        assert backend.cluster.uri(volume.name, "n1")
        assert backend.driver.initialize_connection(volume, {"host": "n1"})["data"]["target_nqn"]


def test_a_host_keeps_the_volume_until_the_last_of_its_attachments_ends(backend):
    volume, connector = backend.volume(), {"host": "g1"}
    records = [objects.VolumeAttachment(backend.context, volume_id=volume.id) for _ in range(2)]
    for record in records:
        record.create()
        record.connector = connector
        record.save()
        uri = backend.attach(volume, "g1")
    for record, is_kept in zip(records, (True, False), strict=True):
        backend.driver.terminate_connection(objects.Volume.get_by_id(backend.context, volume.id), connector)
        record.destroy()
        assert works(uri, "write 0 4k") == is_kept


def test_two_attachments_of_one_host_that_end_at_once_fence_it_but_one_that_ends_twice_does_not(backend, cluster):
    volume = backend.volume()
    first, second = (backend.attachment(volume, "g1") for _ in range(2))
    uri = cluster.uri(volume.name, "g1")
    for record, is_kept in (first, True), (first, True), (second, False):
        backend.end(record)
        assert works(uri, "write 0 4k") == is_kept


def test_neither_a_failed_detachment_nor_a_late_repeat_of_another_ends_an_attachment(backend, cluster, monkeypatch):
    volume = backend.volume()
    lasting, uri = backend.attachment(volume, "g1"), cluster.uri(volume.name, "g1")
    with monkeypatch.context() as outage, pytest.raises(exception.VolumeBackendAPIException):
        outage.setattr("paddock_cinder.api.PATIENCE_SECONDS", 0)
        backend.end(lasting)
    passing = objects.VolumeAttachment.get_by_id(backend.context, backend.attachment(volume, "g1").id)
    backend.end(passing)
    passing.destroy()
    backend.driver.terminate_connection(volume, passing.connector)
    assert works(uri, "write 0 4k")


def test_an_attachment_that_cinder_has_yet_to_store_keeps_its_token(backend, cluster):
    volume, connector = backend.volume(), {"host": "g1"}
    old, new = backend.attachment(volume, "g1"), objects.VolumeAttachment(backend.context, volume_id=volume.id)
    new.create()
    backend.driver.initialize_connection(volume, connector)
    uri, new.connector = cluster.uri(volume.name, "g1"), connector
    with mock.patch("paddock_cinder.records.time", monotonic=lambda: 0, sleep=lambda _: new.save()):
        backend.end(old)
    assert works(uri, "write 0 4k")


def test_a_forced_detachment_fences_a_host_that_has_two_attachments(backend, cluster):
    volume = backend.volume()
    for _ in range(2):
        backend.attachment(volume, "g1")
    uri = cluster.uri(volume.name, "g1")
    backend.manager.terminate_connection(backend.context, volume.id, {"host": "g1"})
    assert not works(uri, "write 0 4k")


def test_a_repeated_detachment_waits_for_the_nodes_that_could_still_serve_the_host(backend, cluster):
    volume = backend.volume()
    token = backend.attach(volume, "g1").split("~")[1].split("?")[0]
    silent = [it["node"] for it in cluster.run("status")["voters"] if it["state"] != "leading"][-2:]
    cluster.dev(f"pause {' '.join(silent)}")
    try:
        with ThreadPoolExecutor() as pool:
            pool.submit(cluster.run, f"attachment remove {token}")
            while cluster.run(f"attachment list {volume.name}"):
                time.sleep(0.01)
            backend.driver.terminate_connection(volume, {"host": "g1"})
            assert any(it["state"] != "up" for it in cluster.run("node list") if it["name"] in silent)
    finally:
        cluster.dev(f"resume {' '.join(silent)}")
        cluster.run("wait")


def test_a_copy_that_cinder_makes_onto_a_volume_replaces_its_data_with_zeroes_too(backend, tmp_path, monkeypatch):
    # A device cannot be truncated, so nothing may truncate the file that stands for it.
    monkeypatch.setattr(volume_utils, "check_for_odirect_support", lambda *_: False)
    source, target = tmp_path / "source", tmp_path / "target"
    source.write_bytes(bytes(2 << 20))
    target.write_bytes(b"\1" * (2 << 20))
    sparse = backend.driver.get_volume_stats(refresh=True)["sparse_copy_volume"]
    volume_utils.copy_volume(
        str(source), str(target), 2, "1M", sparse=sparse, execute=lambda *dd, **_: subprocess.run([*dd, "conv=notrunc"])
    )
    assert not any(target.read_bytes())


def test_a_read_only_attachment_cannot_write_and_is_for_one_host_at_a_time(backend, cluster):
    volume = backend.volume(pattern=1)
    for host, other in ("g1", "g2"), ("g2", "g1"):
        record = backend.attachment(volume, host, "ro")
        with pytest.raises(exception.VolumeBackendAPIException, match="cannot migrate"):
            backend.attachment(volume, other)
        uri = cluster.uri(volume.name, host)
        assert not works(uri, "write 0 4k")
        subprocess.run(["qemu-io", "-r", "-f", "raw", "-c", "read -P 1 0 1M", uri], check=True)
        backend.end(record)


def test_a_read_only_volume_cannot_be_written_if_one_call_creates_and_connects_its_attachment(backend, cluster):
    volume = backend.volume()
    volume.admin_metadata_update({"readonly": "True"}, False)
    backend.attachment(volume, "g1")
    assert not works(cluster.uri(volume.name, "g1"), "write 0 4k")


def test_a_volume_whose_read_only_flag_was_cleared_can_be_written(backend, cluster):
    volume = backend.volume()
    volume.admin_metadata_update({"readonly": "False"}, False)
    volume.project_id = "shop"
    volume.save()
    # Nova attaches in the tenant's name, and Cinder shows the flag only to an admin.
    as_tenant = objects.Volume.get_by_id(context.RequestContext("owner", "shop", is_admin=False), volume.id)
    backend.attachment(as_tenant, "g1", "ro")
    assert works(cluster.uri(volume.name, "g1"), "write 0 4k")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a known issue: Cinder drops the mode")
def test_an_attachment_in_the_mode_ro_cannot_write_although_the_flag_was_cleared(backend, cluster):
    volume = backend.volume()
    volume.admin_metadata_update({"readonly": "False"}, False)
    backend.attachment(volume, "g1", "ro")
    if works(cluster.uri(volume.name, "g1"), "write 0 4k"):
        pytest.fail("it writes")


def test_an_attachment_that_is_deleted_while_it_is_connected_leaves_no_token(backend, cluster):
    volume = backend.volume()
    record = backend.reserve(volume)
    stall = mock.patch.object(backend.driver, "_apply_limits", side_effect=lambda _: backend.delete(record))
    with stall, pytest.raises(exception.CinderException):
        backend.manager.attachment_update(backend.context, volume, {"host": "g1"}, record.id)
    assert cluster.run(f"attachment list {volume.name}") == []


@pytest.mark.parametrize("hosts", [["g1"], ["g1", "g1"], ["g2", "g1"]])
def test_a_volume_is_deleted_after_an_attachment_whose_connector_was_never_stored(backend, cluster, hosts):
    volume = backend.volume()
    record = backend.reserve(volume)
    for host in hosts:
        backend.die_while_attaching(volume, record, host)
    assert cluster.uri(volume.name, "g1")
    backend.delete(record)
    backend.driver.delete_volume(volume)


def test_deleting_attachments_that_were_never_connected_spares_the_instance_on_their_host(backend, cluster):
    volume = backend.volume()
    unused, failed = backend.reserve(volume), backend.reserve(volume)
    running, uri = backend.attachment(volume, "g1"), cluster.uri(volume.name, "g1")
    backend.die_while_attaching(volume, failed, "g1")
    backend.delete(failed)
    backend.delete(backend.attachment(volume, "g2"))
    assert works(uri, "write 0 4k")
    backend.delete(running)
    assert not works(uri, "write 0 4k")
    backend.delete(unused)


def test_an_instance_that_has_its_volume_by_the_older_api_outlasts_a_reservation(backend):
    volume = backend.volume()
    for _ in range(2):
        unused, uri = backend.reserve(volume), backend.attach(volume, "g1")
        objects.VolumeAttachment(backend.context, volume_id=volume.id, attach_status="attached").create()
        backend.delete(unused)
        assert works(uri, "write 0 4k")


def test_a_reservation_is_as_before_once_another_attachment_has_come_and_gone(backend):
    volume = backend.volume()
    unused = backend.reserve(volume)
    backend.delete(backend.attachment(volume, "g1"))
    unused.refresh()
    assert (unused.attach_status, unused.connector) == ("reserved", None)


def test_a_volume_whose_records_were_reset_under_an_instance_is_not_attached_to_a_second(backend, cluster):
    volume = backend.volume()
    backend.attachment(volume, "g1").destroy()
    command = ["qemu-io", "-f", "raw", cluster.uri(volume.name, "g1")]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as guest:
        assert guest.stdout.read(7) == b"qemu-io"
        with pytest.raises(exception.VolumeBackendAPIException, match="in use on g1"):
            backend.attachment(volume, "g2")
        backend.driver.terminate_connection(volume, None)
        backend.attachment(volume, "g2")


@pytest.mark.parametrize("host", ["g1", "g2"])
@pytest.mark.parametrize("first", [FIRST, None], ids=["named", "unnamed"])
def test_a_forgotten_instance_keeps_its_volume_on_its_own_host_and_while_it_is_not_connected(backend, host, first):
    volume = backend.volume()
    backend.attachment(volume, "g1", instance=first).destroy()
    # Cinder's own copies and backups come without a record.
    with pytest.raises(exception.VolumeBackendAPIException, match="in use on g1"):
        backend.attach(volume, host)
    with pytest.raises(exception.VolumeBackendAPIException, match="in use on g1"):
        backend.attachment(volume, host, instance=SECOND)
    assert works(backend.cluster.uri(volume.name, "g1"), "write 0 4k")


@pytest.mark.parametrize("host", ["g1", "g2"])
@pytest.mark.parametrize("mode", ["rw", "ro"])
def test_an_instance_keeps_its_volume_if_only_the_volume_s_status_was_reset(backend, host, mode):
    volume = backend.volume()
    backend.attachment(volume, "g1", mode, FIRST)
    with pytest.raises(exception.VolumeBackendAPIException, match="in use on g1"):
        backend.attachment(volume, host, instance=SECOND)


def test_a_forgotten_instance_gets_its_token_again_with_a_new_record(backend, cluster):
    volume = backend.volume()
    backend.attachment(volume, "g1", instance=FIRST).destroy()
    uri = cluster.uri(volume.name, "g1")
    record = backend.attachment(volume, "g1", instance=FIRST)
    assert cluster.uri(volume.name, "g1") == uri
    backend.end(record)
    assert not works(uri, "write 0 4k")


def test_an_instance_whose_token_does_not_name_it_is_resized_and_migrates(backend, cluster):
    volume = backend.volume()
    earlier = backend.attachment(volume, "g1")
    earlier.instance_uuid = FIRST
    earlier.save()
    uri = cluster.uri(volume.name, "g1")
    for host in "g1", "g2":
        backend.attachment(volume, host, instance=FIRST)
    assert cluster.uri(volume.name, "g1") == uri
    assert works(cluster.uri(volume.name, "g2"), "read 0 4k") and works(uri, "write 0 4k")


@pytest.mark.parametrize("host", ["g1", "g2"])
def test_a_copy_that_cinder_has_no_record_of_keeps_its_volume(backend, host):
    volume = backend.volume()
    backend.attach(volume, "g1")
    with pytest.raises(exception.VolumeBackendAPIException, match="in use on g1"):
        backend.attach(volume, host)
    with pytest.raises(exception.VolumeBackendAPIException, match="in use on g1"):
        backend.attachment(volume, host, instance=FIRST)


def test_an_image_copy_first_fences_one_that_has_outlived_its_service(backend, cluster):
    source, volume, glance = backend.volume(pattern=1), backend.volume(), OneImage()
    backend.driver.copy_volume_to_image(backend.context, source, glance, glance.meta)
    survivor = backend.driver._disks.attach(volume.name, "g2", IMAGE_COPY)["uri"]

    def copy_beside_the_survivor(*arguments):
        _copy(*arguments)
        works(survivor, "write -P 9 0 4k")

    with mock.patch("paddock_cinder.driver._copy", copy_beside_the_survivor):
        backend.driver.copy_image_to_volume(backend.context, volume, glance, "image")
    assert backend.use(volume, "read -P 1 0 1M")


def test_a_revoked_node_is_not_believed(backend, cluster):
    class Liar(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.end_headers()
            self.wfile.write(b'{"revocations": []}' if "credentials" in self.path else b"[]")

    volume, stolen, config = backend.volume(), cluster.folder / "stolen.pem", cluster.folder / "misled.toml"
    backend.attach(volume, "g1")
    cluster.run(f"credential issue node stolen {stolen} --authority {cluster.folder / 'authority.pem'}")
    cluster.run("credential revoke node stolen --force --yes")
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(stolen)
    with HTTPServer(("127.0.0.1", 0), Liar) as liar, ThreadPoolExecutor() as pool:
        liar.socket = tls.wrap_socket(liar.socket, server_side=True)
        first = f'nodes = ["127.0.0.1:{liar.server_port}", '
        config.write_text(cluster.driver_config.read_text().replace("nodes = [", first))
        pool.submit(liar.serve_forever, 0.01)
        try:
            assert Api(config).get(f"/attachments?disk={volume.name}")
        finally:
            liar.shutdown()


def test_a_host_without_a_gateway_is_refused_with_that_reason(backend):
    with pytest.raises(exception.VolumeBackendAPIException, match="no gateway is named 'compute-9'"):
        backend.attach(backend.volume(), "compute-9")


def test_a_volume_has_the_limits_of_its_type(backend):
    limited = volume_types.create(backend.context, "limited")
    specs = {"consumer": "back-end", "total_iops_sec": "500", "total_bytes_sec": "1000000"}
    qos_specs.associate_qos_with_type(backend.context, qos_specs.create(backend.context, "q", specs).id, limited["id"])
    volume = backend.volume(kind=limited)
    limits = backend.disk(volume)["limits"]
    assert (limits["operations_per_second"], limits["bytes_per_second"]) == (500, 1000000)

    assert backend.driver.retype(backend.context, volume, volume_types.get_default_volume_type(), {}, {})
    assert backend.disk(volume)["limits"]["operations_per_second"] is None


def test_an_image_of_a_volume_in_use_replaces_all_of_another(backend):
    source, target, glance = backend.volume(), backend.volume(pattern=9), OneImage()
    uri = backend.attach(source, "g1")
    assert works(uri, "write -P 1 700M 1M")

    backend.driver.copy_volume_to_image(backend.context, source, glance, glance.meta)
    backend.driver.copy_image_to_volume(backend.context, target, glance, "image")

    assert len(glance.data) < 2 << 20
    assert backend.use(target, "read -P 0 0 1M", "read -P 1 700M 1M")
    assert works(uri, "write 0 4k") and not backend.disk(source)["snapshots"]


def test_the_scheduler_sees_what_is_provisioned_and_free(backend):
    before = backend.driver.get_volume_stats(refresh=True)
    backend.volume(size=50)
    after = backend.driver.get_volume_stats(refresh=True)
    assert after["provisioned_capacity_gb"] == before["provisioned_capacity_gb"] + 50
    assert 0 < after["free_capacity_gb"] <= after["total_capacity_gb"]


def test_a_back_end_keeps_its_volumes_in_its_pool_and_reports_that_pool_s_space(backend, cluster):
    cluster.dev("add --nodes 3 --pool slow")
    group = "backend_defaults"
    try:
        cfg.CONF.set_override("paddock_pool", "slwo", group)
        with pytest.raises(exception.VolumeBackendAPIException, match="there is no pool 'slwo'"):
            Backend(cluster)
        cfg.CONF.set_override("paddock_pool", "slow", group)
        slow = Backend(cluster)
    finally:
        cfg.CONF.clear_override("paddock_pool", group)
    volume, clone = slow.volume(pattern=1, size=2), slow.record(size=3)
    slow.driver.create_cloned_volume(clone, volume)
    assert [backend.disk(it)["pool"] for it in (volume, clone, backend.volume())] == ["slow", "slow", "default"]
    assert slow.driver.get_volume_stats(refresh=True)["provisioned_capacity_gb"] == 5
    assert slow.use(clone, "read -P 1 0 1M")


def test_many_snapshots_and_clones_of_one_volume_in_use_can_be_asked_for_at_once(backend):
    volume = backend.volume(pattern=1)
    clones = [backend.record() for _ in range(8)]
    command = ["qemu-io", "-f", "raw", backend.attach(volume, "g1")]
    with (
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as guest,
        ThreadPoolExecutor(16) as pool,
    ):
        assert guest.stdout.read(8) == b"qemu-io>"
        calls = [pool.submit(backend.snapshot, volume) for _ in clones]
        calls += [pool.submit(backend.driver.create_cloned_volume, clone, volume) for clone in clones]
        for call in calls:
            call.result()
    assert len(backend.disk(volume)["snapshots"]) == 8
    assert all(backend.use(clone, "read -P 1 0 1M") for clone in clones)


@pytest.mark.parametrize(("fault", "cure"), [("pause", "resume"), ("kill", "start")])
def test_the_driver_works_while_the_node_that_it_asks_first_is_down(backend, cluster, fault, cure):
    cluster.dev(f"{fault} n1")
    try:
        fresh = Backend(cluster)
        assert fresh.use(fresh.volume(pattern=1), "read -P 1 0 1M")
    finally:
        cluster.dev(f"{cure} n1")
        cluster.run("wait")


def test_a_copy_of_the_cluster_does_not_lead_the_driver_to_the_original(cluster):
    original = tomllib.loads(cluster.driver_config.read_text())["nodes"]

    class CopyWithoutQuorum(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200 if "credentials" in self.path else 503)
            self.send_header("Paddock-Nodes", " ".join(original))
            self.send_header("Paddock-Anchor", "7.1234")
            self.end_headers()
            self.wfile.write(b'{"revocations": [], "message": "no quorum"}')

    credential, config = cluster.folder / "copy.pem", cluster.folder / "rehearsal.toml"
    cluster.run(f"credential issue node copy {credential} --authority {cluster.folder / 'authority.pem'}")
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(credential)
    with HTTPServer(("127.0.0.1", 0), CopyWithoutQuorum) as copy, ThreadPoolExecutor() as pool:
        copy.socket = tls.wrap_socket(copy.socket, server_side=True)
        config.write_text(f'credential = "cinder.pem"\nnodes = ["127.0.0.1:{copy.server_port}"]')
        pool.submit(copy.serve_forever, 0.01)
        try:
            with mock.patch("paddock_cinder.api.PATIENCE_SECONDS", 2), pytest.raises(Refused, match="lacks the"):
                Api(config).get("/disks")
        finally:
            copy.shutdown()
