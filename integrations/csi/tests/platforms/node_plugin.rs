//! The node plugin under a real kernel, called directly, as no kubelet can be made to call it.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use paddock_admin_types::NewAttachment;
use paddock_dev::Cluster;
use paddock_guest::{Guest, Image, succeed};
use tokio::runtime::Builder;
use tonic::transport::Channel;
use tonic::{Response, Status};

use crate::support::proto::access::Mode;
use crate::support::proto::node_client::NodeClient;
use crate::support::proto::{Access, NodeGrowth, Publish, Stage, VolumePath};
use crate::support::{self, DRIVER, access};

#[test]
fn the_node_plugin_changes_only_what_it_may() {
    let image = Image::build(&[], "");
    let (folder, cluster) = support::cluster(3);
    let mut host = Guest::start(&image, &folder.path().join("host"), "host", 768);
    host.await_boot();
    host.join(&cluster, &paddock_guest::package(&support::paddock(), folder.path()));
    host.write("/root/driver", fs::read(DRIVER).unwrap());
    // It has mounts of its own, as in its pod.
    host.run("systemd-run --unit plugin unshare --mount --propagation unchanged /root/driver --socket /run/csi --gateway host");
    host.until("test -S /run/csi");
    let socket = folder.path().join("csi");
    let forward = format!("-L{}:/run/csi", socket.display());
    succeed(Command::new("ssh").arg("-F").arg(host.ssh_config()).args(["-O", "forward", &forward, "guest"]));
    let plugin = &Plugin { host, socket, cluster };

    a_raw_volume_that_is_published_read_only_refuses_writes(plugin);
    neither_data_nor_a_volume_for_reading_is_formatted(plugin);
    an_interrupted_formatting_is_repeated(plugin);
    a_volume_that_cannot_grow_is_not_left_mounted_and_recorded_errors_are_repaired(plugin);
    a_staging_that_an_old_mount_holds_up_leaves_no_device(plugin);
}

fn a_raw_volume_that_is_published_read_only_refuses_writes(plugin: &Plugin) {
    let (Stage { volume, attachment, staging_path, access }, _) =
        plugin.volume("raw", access(Mode::PodsOfOneNode, None));
    let at = |path: &str| VolumePath { volume: "raw".into(), path: path.into() };
    let writer =
        Publish { volume, attachment, staging_path, access, path: "/writer".into(), read_only: false };
    let reader = Publish { path: "/reader".into(), read_only: true, ..writer.clone() };
    for wanted in [reader.clone(), reader, writer] {
        plugin.call(async |it| it.node_publish_volume(wanted).await).unwrap();
    }
    plugin.host.run("echo old | dd of=/writer conv=fsync");
    assert!(!plugin.host.attempt("echo new | dd of=/reader conv=fsync").status.success());
    assert_eq!(plugin.host.run("head -c 3 /reader"), "old");

    plugin.host.run("rm /run/csi; systemctl restart plugin");
    plugin.host.until("test -S /run/csi");
    plugin.host.run("paddock disk grow raw 1G");
    plugin.host.until("[ $(blockdev --getsize64 /writer) = 1073741824 ]");
    let growth = NodeGrowth { volume: "raw".into(), path: "/reader".into(), ..NodeGrowth::default() };
    plugin.call(async |it| it.node_expand_volume(growth).await).unwrap();
    assert_eq!(plugin.host.run("blockdev --getsize64 /reader"), "1073741824");

    for path in ["/reader", "/reader", "/writer"] {
        plugin.call(async |it| it.node_unpublish_volume(at(path)).await).unwrap();
    }
    plugin.host.until("[ -z \"$(losetup --all)\" ]");
    plugin.call(async |it| it.node_unstage_volume(at("/raw")).await).unwrap();
}

fn neither_data_nor_a_volume_for_reading_is_formatted(plugin: &Plugin) {
    let check = |name, mode, blocks| {
        let (wanted, device) = plugin.volume(name, access(mode, Some("ext4")));
        plugin.host.run(&format!("dd if=/dev/urandom of={device} bs=4k {blocks} conv=fsync"));
        let refusal =
            plugin.call(async |it| it.node_stage_volume(wanted).await).expect_err("it was formatted");
        assert!(refusal.message().contains("wrong fs type"), "{refusal}");
    };
    check("data", Mode::OneNode, "seek=999 count=1");
    check("blank", Mode::OneNodeReads, "count=0");
    check("late-data", Mode::OneNode, "seek=20000 count=1");
}

/// Each `mkfs` leaves the disk as it is just before its last write, and fails.
fn an_interrupted_formatting_is_repeated(plugin: &Plugin) {
    for (kind, bytes, offset) in [("ext4", r"\0\0", 1080), ("xfs", r"\1", 126)] {
        let (wanted, device) = plugin.volume(kind, access(Mode::OneNode, Some(kind)));
        let undo = format!("printf '{bytes}' | dd of={device} bs=1 seek={offset} conv=fsync");
        let script = format!("#!/bin/sh\nrm $0; /usr/sbin/mkfs.{kind} \"$@\" && {undo}; exit 1");
        plugin.host.write(&format!("/usr/local/sbin/mkfs.{kind}"), script);
        let stage = || plugin.call(async |it| it.node_stage_volume(wanted.clone()).await);
        stage().unwrap_err();
        stage().unwrap();

        plugin.host.run(&format!("touch /{kind}/file"));
        let staged = VolumePath { volume: kind.into(), path: wanted.staging_path.clone() };
        plugin.call(async |it| it.node_unstage_volume(staged).await).unwrap();
        stage().unwrap();
        plugin.host.run(&format!("test -e /{kind}/file"));
    }
}

fn a_volume_that_cannot_grow_is_not_left_mounted_and_recorded_errors_are_repaired(plugin: &Plugin) {
    let (wanted, device) = plugin.volume("worn", access(Mode::OneNode, Some("ext4")));
    plugin.host.run(&format!("mkfs.ext4 -q {device} 100M; debugfs -wR 'ssv state 3' {device}"));
    plugin.host.write("/usr/local/sbin/resize2fs", "#!/bin/sh\nrm $0; exit 1");
    let stage = || plugin.call(async |it| it.node_stage_volume(wanted.clone()).await);

    stage().unwrap_err();
    assert!(!plugin.host.attempt("mountpoint /worn").status.success(), "it was left mounted");

    // Linux refuses to grow a file system that has recorded errors.
    stage().unwrap();
}

fn a_staging_that_an_old_mount_holds_up_leaves_no_device(plugin: &Plugin) {
    let [(old, _), (new, device)] =
        ["old", "new"].map(|name| plugin.volume(name, access(Mode::OneNode, Some("ext4"))));
    let new = Stage { staging_path: old.staging_path.clone(), ..new };
    plugin.call(async |it| it.node_stage_volume(old).await).unwrap();
    plugin.host.run("mkdir /pod; mount --bind /old /pod");

    plugin.call(async |it| it.node_stage_volume(new).await).unwrap_err();

    plugin.host.until(&format!("test ! -e {device}"));
}

struct Plugin {
    host: Guest,
    socket: PathBuf,
    cluster: Cluster,
}

impl Plugin {
    /// Returns the call that stages a new volume in `/NAME`, and its device.
    fn volume(&self, name: &str, access: Access) -> (Stage, String) {
        self.host.run(&format!("mkdir /{name}; paddock disk create {name} 320M"));
        let issued = self
            .cluster
            .client()
            .unwrap()
            .create_attachment(&NewAttachment::writer(name, "host", "csi"))
            .unwrap();
        let device = self.host.run(&format!("paddock disk map {}", issued.export));
        let attachment =
            [("token".into(), issued.attachment.token.unwrap()), ("portal".into(), "127.0.0.1:4420".into())]
                .into();
        (
            Stage { volume: name.into(), attachment, staging_path: format!("/{name}"), access: Some(access) },
            device,
        )
    }

    fn call<T>(
        &self,
        call: impl AsyncFnOnce(&mut NodeClient<Channel>) -> Result<Response<T>, Status>,
    ) -> Result<T, Status> {
        Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            let mut client = NodeClient::connect(format!("unix://{}", self.socket.display())).await.unwrap();
            call(&mut client).await.map(Response::into_inner)
        })
    }
}
