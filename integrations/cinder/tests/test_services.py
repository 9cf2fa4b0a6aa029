"""The driver under the real services. $HYPERVISORS lists the SSH configurations of two hosts with gateways."""

import json
import os
import subprocess
import uuid
from contextlib import ExitStack
from pathlib import Path

import pytest
from cloud import Cloud, until

TEMPEST_TESTS = [
    "cinder_tempest_plugin.api.volume.test_volume_dependency",
    "cinder_tempest_plugin.api.volume.test_volume_revert",
    "cinder_tempest_plugin.api.volume.test_multiple_volume_from_resource.CreateVolumesFromSnapshotTest",
    "cinder_tempest_plugin.api.volume.test_multiple_volume_from_resource.CreateVolumesFromSourceVolumeTest",
    "tempest.api.volume.test_volume_delete_cascade",
    "tempest.api.volume.test_volumes_clone",
    "tempest.api.volume.test_volumes_extend.VolumesExtendTest",
    "tempest.api.volume.test_volumes_get.VolumesGetTest",
]


class Hypervisor:
    """Plays Nova on one host."""

    def __init__(self, cloud, ssh_config):
        self.cloud, self.ssh = cloud, ["ssh", "-F", ssh_config, "guest"]
        subprocess.run(
            [*self.ssh, "cat >brick.py"], input=Path(__file__).with_name("brick.py").read_bytes(), check=True
        )
        command = [*self.ssh, "python3 brick.py"]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def brick(self, *call):
        print(json.dumps(call), file=self.process.stdin, flush=True)
        return json.loads(self.process.stdout.readline())

    def succeeds(self, script):
        return subprocess.run([*self.ssh, script], stdin=subprocess.DEVNULL).returncode == 0

    def attach(self, volume, **fields):
        connector = self.brick("get_connector_properties", "", "10.0.2.15", False, False)
        wanted = {"attachment": {"volume_uuid": volume, "connector": connector, **fields}}
        attachment = self.cloud.cinder.post("/attachments", json=wanted).json()["attachment"]
        attachment["device"] = self.brick("connect_volume", attachment["connection_info"])
        attachment["connection_info"]["device_path"] = attachment["device"]["path"]
        self.cloud.cinder.post(f"/attachments/{attachment['id']}/action", json={"os-complete": None})
        return attachment

    def detach(self, attachment):
        self.brick("disconnect_volume", attachment["connection_info"], attachment["device"])
        headers = {"X-Service-Token": self.cloud.session.get_token()}
        self.cloud.cinder.delete(f"/attachments/{attachment['id']}", headers=headers)

    def writes(self, attachment, word, mib=0):
        device = attachment["device"]["path"]
        return self.succeeds(f"echo {word} | dd of={device} bs=4k seek={mib * 256} conv=sync,nocreat oflag=direct")

    def reads(self, attachment, word, mib=0):
        device = attachment["device"]["path"]
        return self.succeeds(f"dd if={device} bs=4k skip={mib * 256} count=1 iflag=direct | grep -ax {word}")


@pytest.fixture(scope="module")
def cloud(cluster, tmp_path_factory):
    backend = {
        "volume_driver": "paddock_cinder.driver.PaddockDriver",
        "paddock_config": cluster.driver_config,
        "paddock_gateway": "g1",
    }
    with Cloud(tmp_path_factory.mktemp("cloud")) as cloud:
        try:
            cloud.start(backend)
            yield cloud
        finally:
            for log in cloud.folder.glob("*.log"):
                print(log.name, *[line for line in log.read_text().splitlines() if " ERROR " in line][-60:], sep="\n")


@pytest.fixture(scope="module")
def hosts(cloud):
    with ExitStack() as stack:
        hosts = [Hypervisor(cloud, config) for config in os.environ["HYPERVISORS"].split(":")]
        for host in hosts:
            stack.enter_context(host.process)
        yield hosts


def await_status(cloud, kind, identity, status):
    def has_it():
        found = cloud.cinder.get(f"/{kind}s/{identity}").json()[kind]["status"]
        assert not found.startswith("error")
        return found == status

    until(f"the {kind} is {status}", has_it)
    return identity


def create(cloud, kind, **fields):
    return await_status(
        cloud, kind, cloud.cinder.post(f"/{kind}s", json={kind: fields}).json()[kind]["id"], "available"
    )


def test_tempest_passes_and_skips_nothing(cloud):
    report = cloud.tempest(*TEMPEST_TESTS)
    print(report)
    assert report.endswith("\nOK\n")


def test_a_volume_in_use_grows_and_is_snapshotted_and_cloned_for_another_host(cloud, hosts):
    (first, second), volume = hosts, create(cloud, "volume", size=1)
    attachment = first.attach(volume)
    cloud.cinder.post(f"/volumes/{volume}/action", json={"os-extend": {"new_size": 2}})
    await_status(cloud, "volume", volume, "in-use")
    assert first.brick("extend_volume", attachment["connection_info"]) == 2 << 30
    assert first.writes(attachment, "monday", mib=2047)
    snapshot = create(cloud, "snapshot", volume_id=volume)
    assert first.writes(attachment, "tuesday", mib=2047)

    for word, source in [("monday", {"snapshot_id": snapshot}), ("tuesday", {"source_volid": volume})]:
        clone = second.attach(create(cloud, "volume", **source))
        assert second.reads(clone, word, mib=2047)
        second.detach(clone)
    first.detach(attachment)


def test_a_live_migration_moves_the_volume_and_fences_its_source(cloud, hosts, cluster):
    (source, destination), volume, instance = hosts, create(cloud, "volume", size=1), str(uuid.uuid4())
    old = source.attach(volume, instance_uuid=instance)
    new = destination.attach(volume, instance_uuid=instance)
    assert source.writes(old, "monday") and destination.reads(new, "monday")

    assert destination.writes(new, "tuesday")
    assert not source.writes(old, "stale")
    source.detach(old)

    assert destination.reads(new, "tuesday") and destination.writes(new, "wednesday")
    destination.detach(new)
    assert cluster.run(f"attachment list volume-{volume}") == []
    assert not any(host.succeeds("ls /dev/nvme?n?") for host in hosts)


def test_a_volume_goes_to_glance_and_comes_back_as_another(cloud, hosts):
    (first, second), volume = hosts, create(cloud, "volume", size=1)
    attachment = first.attach(volume)
    assert first.writes(attachment, "golden", mib=900)
    first.detach(attachment)

    upload = {"os-volume_upload_image": {"image_name": "golden", "disk_format": "qcow2"}}
    image = cloud.cinder.post(f"/volumes/{volume}/action", json=upload).json()["os-volume_upload_image"]["image_id"]
    await_status(cloud, "volume", volume, "available")

    copy = second.attach(create(cloud, "volume", size=2, imageRef=image))
    assert second.reads(copy, "golden", mib=900)
    second.detach(copy)
