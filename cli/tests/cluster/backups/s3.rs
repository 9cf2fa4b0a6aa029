//! The scripts of the guide to backups, against a real S3 server.

use std::fs;
use std::process::{Command, Stdio};

use super::{Guest, MIB, bash, contents};
use crate::documents::blocks;
use crate::nbd::small_cluster;
use crate::rig::{Background, Rig, succeed, until};

/// Where `cargo xtask ci` installs SeaweedFS and rclone.
pub(super) const PROGRAMS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../target/s3/bin");
const GUIDE: &str = include_str!("../../../../docs/backup.md");
const KEY: &str = "paddock-test";

/// Each part of SeaweedFS, and its port. A part also has a socket in /tmp that is named after its port, so test runs that
/// share a machine need different ones.
fn ports() -> impl Iterator<Item = (&'static str, u32)> {
    ["s3", "master", "volume", "filer"].into_iter().zip(s3_port()..)
}

fn s3_port() -> u32 {
    11_000 + std::process::id() % 2000 * 4
}

/// SeaweedFS, with the bucket `backups`.
struct Server {
    address: String,
    _process: Background,
}

impl Server {
    /// It shares the loopback address of the cluster's gateway, which no other test has.
    fn beside(rig: &Rig) -> Self {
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
        weed.args(ports().map(|(part, port)| format!("-{part}.port={port}")));
        weed.env("AWS_ACCESS_KEY_ID", KEY).env("AWS_SECRET_ACCESS_KEY", KEY).env("no_proxy", "*");
        weed.current_dir(folder).stdout(Stdio::null()).stderr(Stdio::null());
        let server = Self { address, _process: Background::spawn(&mut weed) };
        let probe = "rclone mkdir s3:backups; echo probe | rclone rcat s3:backups/probe";
        until("the S3 server stores objects", || server.bash(rig, probe).output().unwrap().status.success());
        server
    }

    /// A shell in which rclone knows this server as the remote `s3`.
    fn bash(&self, rig: &Rig, script: &str) -> Command {
        let (mut command, endpoint) = (bash(rig, script), format!("http://{}:{}", self.address, s3_port()));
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
        command
    }

    /// Runs the guide's script that has the name of the line's first word.
    fn script(&self, rig: &Rig, line: &str) -> Command {
        let (name, arguments) = line.split_once(' ').unwrap();
        let script = blocks(GUIDE, "bash").find(|block| block.contains(&format!("\n# {name} "))).unwrap();
        let mut command = self.bash(rig, script);
        command.args(arguments.split(' '));
        command
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        for (part, port) in ports() {
            _ = fs::remove_file(format!("/tmp/seaweedfs-{part}-grpc-{}.sock", port + 10_000));
        }
    }
}

#[test]
fn the_guide_s_nightly_job_reaches_s3_and_its_restore_another_cluster() {
    const FAILED_NIGHT: usize = 3;
    let (rig, other) = (small_cluster(1), small_cluster(1));
    let (server, mut guest, mut images) = (Server::beside(&rig), Guest::new(&rig, 30 * MIB), Vec::new());
    // It takes several parts to upload this.
    guest.write(MIB, 12 * MIB);

    for night in 1..=9 {
        guest.write(night * 3 * MIB, 100_000);
        guest.discard(night * MIB, 50_000);
        images.push(guest.image.clone());
        let mut job = server.script(&rig, &format!("nightly 2030-01-0{night} vm"));
        if night == FAILED_NIGHT {
            rig.stop(&["g1"]).unwrap();
            assert!(!job.output().unwrap().status.success());
            rig.start(&["g1"]).unwrap();
            rig.await_service().unwrap();
        } else {
            succeed(&mut job);
        }
    }

    let large = succeed(&mut server.bash(&rig, "rclone lsf s3:backups/vm --min-size 1M"));
    assert_eq!(large, "2030-01-01.full.zst\n2030-01-09.full.zst\n");
    let restore = |night| server.script(&other, &format!("restore 2030-01-0{night} vm vm-{night}"));
    for night in [4, 8, 9] {
        succeed(&mut restore(night));
        assert!(contents(&other, &format!("vm-{night}")) == images[night - 1], "night {night}");
    }
    assert!(!restore(FAILED_NIGHT).output().unwrap().status.success());
}
