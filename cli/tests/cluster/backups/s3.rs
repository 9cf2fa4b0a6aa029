//! `paddock backup` against a real S3 server.

use std::fs;
use std::net::SocketAddr;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self, UnixDatagram};
use std::process::{Command, Stdio};

use super::executioner::Executioner;
use super::policies::Nights;
use super::{Guest, MIB, bash, contents};
use crate::documents::blocks;
use crate::nbd::small_cluster;
use crate::rig::{Background, Rig, succeed, until};

/// Where `cargo xtask ci` installs SeaweedFS and rclone.
pub(super) const PROGRAMS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../target/s3/bin");
const GUIDE: &str = include_str!("../../../../docs/backup.md");
const KEY: &str = "paddock-test";
const PARTS: [&str; 4] = ["s3", "master", "volume", "filer"];

/// A port for each part of SeaweedFS. A part also has a socket in /tmp that is named after its port, so no two servers on a
/// machine may share one, whatever their addresses.
struct Ports {
    s3: u32,
    _reservation: UnixDatagram,
}

impl Ports {
    fn reserve() -> Self {
        let reserve = |s3| {
            let name = net::SocketAddr::from_abstract_name(format!("paddock-seaweedfs-{s3}")).unwrap();
            Some(Self { s3, _reservation: UnixDatagram::bind_addr(&name).ok()? })
        };
        (11_000..19_000).step_by(PARTS.len()).find_map(reserve).expect("all ports are reserved")
    }

    fn of_parts(&self) -> impl Iterator<Item = (&'static str, u32)> {
        PARTS.into_iter().zip(self.s3..)
    }
}

impl Drop for Ports {
    fn drop(&mut self) {
        for (part, port) in self.of_parts() {
            _ = fs::remove_file(format!("/tmp/seaweedfs-{part}-grpc-{}.sock", port + 10_000));
        }
    }
}

/// SeaweedFS, with the bucket `backups`.
pub(super) struct Server {
    address: String,
    _process: Background,
    /// These are dropped after the process has ended.
    ports: Ports,
}

impl Server {
    /// It shares the loopback address of the cluster's gateway, which no other test has.
    pub(super) fn beside(rig: &Rig) -> Self {
        let (address, folder) = (rig.process("g1").address.to_string(), rig.dir().join("s3"));
        fs::create_dir(&folder).unwrap();
        let mut weed = Command::new(format!("{PROGRAMS}/weed"));
        assert!(
            fs::exists(weed.get_program()).unwrap(),
            "SeaweedFS is missing; `cargo xtask ci` installs it"
        );
        weed.args([
            "-logtostderr=true",
            "server",
            "-s3",
            "-dir=.",
            "-master.telemetry=false",
            &format!("-ip={address}"),
        ]);
        weed.args(["-master.volumeSizeLimitMB=64", "-volume.max=40", "-volume.minFreeSpace=0"]);
        weed.args(["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock", "-s3.port.iceberg=0"]);
        let ports = Ports::reserve();
        weed.args(ports.of_parts().map(|(part, port)| format!("-{part}.port={port}")));
        weed.env("AWS_ACCESS_KEY_ID", KEY).env("AWS_SECRET_ACCESS_KEY", KEY).env("no_proxy", "*");
        weed.current_dir(folder).stdout(Stdio::null()).stderr(Stdio::null());
        let server = Self { address, _process: Background::spawn(&mut weed), ports };
        let probe = "rclone mkdir s3:backups; echo probe | rclone rcat s3:backups/probe";
        until("the S3 server stores objects", || server.bash(rig, probe).output().unwrap().status.success());
        server
    }

    pub(super) fn socket_address(&self) -> SocketAddr {
        format!("{}:{}", self.address, self.ports.s3).parse().unwrap()
    }

    pub(super) fn endpoint(&self) -> String {
        format!("http://{}", self.socket_address())
    }

    /// A shell that has this server's keys, and in which rclone knows it as the remote `s3`.
    pub(super) fn bash(&self, rig: &Rig, script: &str) -> Command {
        let (mut command, endpoint) = (bash(rig, script), self.endpoint());
        for (setting, value) in [
            ("TYPE", "s3"),
            ("PROVIDER", "SeaweedFS"),
            ("ENDPOINT", &endpoint),
            ("ACCESS_KEY_ID", KEY),
            ("SECRET_ACCESS_KEY", KEY),
        ] {
            command.env(format!("RCLONE_CONFIG_S3_{setting}"), value);
        }
        command.env("RCLONE_CONFIG", "/dev/null").env("no_proxy", "*").env("NO_PROXY", "*");
        command.env("AWS_ACCESS_KEY_ID", KEY).env("AWS_SECRET_ACCESS_KEY", KEY);
        command
    }
}

#[test]
fn a_runner_that_is_killed_at_any_call_to_the_store_leaves_only_points_that_restore() {
    let rig = small_cluster(1);
    let server = Server::beside(&rig);
    let executioner = Executioner::before(&server);
    succeed(&mut server.bash(
        &rig,
        &format!(
            "paddock backup init s3://backups/live --endpoint http://{} --key-copy copy.key",
            executioner.address
        ),
    ));
    let mut nights = Nights::new(&rig, "snapshots = 9\nbackups = 2");
    nights.guest.write(0, 4 * MIB);
    for _ in 1..=3 {
        nights.day_and_night();
    }
    // The fourth night stores a diff in two objects, and then deletes the first chain.
    nights.guest.write(MIB, 3 * MIB);
    nights.day();
    succeed(&mut server.bash(&rig, "rclone copy s3:backups/live before"));

    let mut calls = 0;
    while executioner.kills(&mut rig.command("backup run --once"), calls) {
        let listed = nights.assert_every_point_restores();
        assert!(
            [&[1, 2, 3][..], &[1, 2, 3, 4], &[3, 4]].contains(&&listed[..]),
            "{listed:?} after {calls} calls"
        );
        rig.run("backup run --once");
        assert_eq!(nights.listed(), [3, 4], "after {calls} calls");
        let reset = "rclone lsf -R --files-only s3:backups/live/_points; rclone sync --size-only before s3:backups/live";
        let left = succeed(&mut server.bash(&rig, reset));
        // A receipt that has outlived its manifest would have been listed.
        assert_eq!(left.lines().filter(|it| !it.ends_with(".receipt")).count(), 2, "after {calls} calls");
        calls += 1;
    }

    assert!(calls > 20, "only {calls} calls were seen");
    assert_eq!(nights.assert_every_point_restores(), [3, 4]);
}

/// So it is with a bad sector beneath a folder, or an object that has been moved to an archive.
#[test]
fn a_chain_whose_data_the_store_refuses_to_read_does_not_stop_the_backups() {
    let rig = small_cluster(1);
    let server = Server::beside(&rig);
    let executioner = Executioner::before(&server);
    let init = format!(
        "paddock backup init s3://backups/live --endpoint http://{} --key-copy copy.key",
        executioner.address
    );
    succeed(&mut server.bash(&rig, &init));
    let mut nights = Nights::new(&rig, "snapshots = 9\nbackups = 9\nread_back_every = '1s'");
    nights.day_and_night();

    executioner.cut(Some("GET /backups/live/_data/"));
    nights.day_and_night();
    executioner.cut(None);

    assert_eq!(nights.assert_every_point_restores(), [1, 2]);
}

#[test]
fn a_point_that_is_deleted_while_it_is_being_listed_is_not_called_unreadable() {
    let rig = small_cluster(1);
    let server = Server::beside(&rig);
    let executioner = Executioner::before(&server);
    let init = format!(
        "paddock backup init s3://backups/live --endpoint http://{} --key-copy copy.key",
        executioner.address
    );
    succeed(&mut server.bash(&rig, &format!("{init}; paddock disk create vm 1M; paddock backup now vm")));
    let list = executioner.pauses(&mut bash(&rig, "exec paddock --json backup list > listed"), 0).unwrap();

    rig.run("backup forget vm --yes");
    list.resume();

    assert!(list.finish().success());
    assert_eq!(fs::read_to_string(rig.dir().join("listed")).unwrap().trim(), "[]");
}

#[test]
fn a_bucket_needs_its_own_keys_and_a_refusal_leaves_no_configuration() {
    let rig = small_cluster(1);
    let server = Server::beside(&rig);
    let init = format!("paddock backup init s3://backups/paddock --endpoint {}", server.endpoint());
    for (before, advice) in [
        ("unset AWS_ACCESS_KEY_ID", "AWS_ACCESS_KEY_ID is not set"),
        ("AWS_SECRET_ACCESS_KEY=", "is empty"),
        ("AWS_SECRET_ACCESS_KEY=wrong", "SignatureDoesNotMatch"),
    ] {
        let said = succeed(&mut server.bash(&rig, &format!("{before}; ! {init} 2>&1")));
        assert!(said.contains(advice), "{said}");
        assert!(["backup.toml", "backup.key"].iter().all(|file| !rig.dir().join(file).exists()));
    }
    succeed(&mut server.bash(&rig, &init));
    assert_eq!(succeed(&mut server.bash(&rig, "stat -c %a backup.toml backup.key")), "600\n600\n");
}

#[test]
fn the_guide_can_be_followed_to_s3_and_from_there_to_a_new_cluster() {
    let (rig, other) = (small_cluster(1), small_cluster(1));
    let (server, mut guest) = (Server::beside(&rig), Guest::new(&rig, 20 * MIB));
    guest.write(MIB, 17 * MIB);
    succeed(&mut bash(&rig, "paddock disk rename vm web-1; paddock disk create web-1-data 1T; mkdir stick"));

    for block in blocks(GUIDE, "sh") {
        let script = block
            .replace("https://s3.example.com", &server.endpoint())
            .replace("/media/stick", rig.dir().join("stick").to_str().unwrap())
            .replace("/etc/paddock", ".")
            .replace("2027-03-14", "2999-03-14")
            .replace("systemctl enable --now paddock-backup", "paddock backup run --once");
        let is_for_a_new_cluster = script.contains("--key ");
        succeed(&mut server.bash(if is_for_a_new_cluster { &other } else { &rig }, &script));
    }

    for (cluster, disk) in [(&rig, "web-1b"), (&rig, "web-1-test"), (&other, "web-1"), (&rig, "by-pipe")] {
        assert!(contents(cluster, disk) == guest.image, "{disk}");
    }
    assert_eq!(other.admin().disk("web-1-data").unwrap().labels["vm"], "web");
}
