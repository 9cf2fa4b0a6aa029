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
}

/// Puts the guide's scripts where [`bash`] finds them. Each names itself in its second line.
fn install_scripts(rig: &Rig) {
    fs::create_dir(rig.dir().join("bin")).unwrap();
    for script in blocks(GUIDE, "bash") {
        let name = script.lines().nth(1).unwrap().split(' ').nth(1).unwrap();
        // Another process writes it. A file that this one had open could be inherited, and so be too busy to run.
        succeed(bash(rig, r#"printf %s "$2" > "bin/$1"; chmod +x "bin/$1""#).args([name, script]));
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
    let stored_as = format!("vm/{}", rig.admin().disk("vm").unwrap().id);
    for rig in [&rig, &other] {
        install_scripts(rig);
    }
    let project = "paddock disk label vm project=shop; paddock disk create empty 1T --label project=shop
        paddock disk create stranger 1M
        paddock token create --role admin --project shop | paddock join admin --name job --dir job
        sed -i '/^socket/d' job/admin.toml; grep ^socket admin.toml >> job/admin.toml";
    succeed(&mut bash(&rig, project));
    // It takes several parts to upload this.
    guest.write(MIB, 12 * MIB);

    for night in 1..=9 {
        guest.write(night * 3 * MIB, 100_000);
        guest.discard(night * MIB, 50_000);
        images.push(guest.image.clone());
        let mut job = server.bash(&rig, &format!("PADDOCK_CONFIG=job/admin.toml nightly night-0{night}"));
        if night == FAILED_NIGHT {
            rig.stop(&["g1"]).unwrap();
            assert!(!job.output().unwrap().status.success());
            rig.start(&["g1"]).unwrap();
            rig.await_service().unwrap();
        } else {
            succeed(&mut job);
        }
    }
    rig.run("disk roll-back vm@night-05 --yes");
    images.push(images[4].clone());
    succeed(
        &mut server.bash(&rig, "export PADDOCK_CONFIG=job/admin.toml; nightly night-10; nightly night-10"),
    );

    let list =
        |arguments: &str| succeed(&mut server.bash(&rig, &format!("rclone lsf s3:backups/{arguments}")));
    assert_eq!(list(" --dirs-only"), "empty/\nvm/\n");
    assert_eq!(
        list(&format!("{stored_as} --min-size 1M | cut -d . -f 1,3-")),
        "night-01.full.zst\nnight-09.full.zst\nnight-10.full.zst\n"
    );
    assert_eq!(rig.admin().disk("vm").unwrap().snapshots.len(), 7);
    let restore = |night| server.bash(&other, &format!("restore night-{night:02} {stored_as} vm-{night}"));
    for night in [4, 8, 10] {
        succeed(&mut restore(night));
        assert!(contents(&other, &format!("vm-{night}")) == images[night - 1], "night {night}");
    }
    assert!(!restore(FAILED_NIGHT).output().unwrap().status.success());
}

/// The guide's scripts on one cluster. The bucket is a folder, and rclone fails if its arguments match `$BROKEN`.
struct Jobs<'a> {
    guest: Guest<'a>,
    /// What each night must restore.
    images: Vec<Vec<u8>>,
}

impl<'a> Jobs<'a> {
    fn new(rig: &'a Rig) -> Self {
        install_scripts(rig);
        let rclone = format!("#!/bin/bash\n[[ $* != $BROKEN ]] && exec {PROGRAMS}/rclone \"$@\"");
        succeed(bash(rig, r#"echo "$1" > bin/rclone; chmod +x bin/rclone"#).arg(rclone));
        let jobs = Self { guest: Guest::new(rig, 10 * MIB), images: Vec::new() };
        rig.run("disk create db 1M");
        for disk in ["vm", "db"] {
            fs::create_dir_all(rig.dir().join("backups").join(jobs.stored_as(disk))).unwrap();
        }
        jobs
    }

    fn stored_as(&self, disk: &str) -> String {
        format!("{disk}/{}", self.guest.rig.admin().disk(disk).unwrap().id)
    }

    fn shell(&self, script: &str) -> Command {
        let mut command = bash(self.guest.rig, script);
        command.env("RCLONE_CONFIG", "/dev/null").env("RCLONE_CONFIG_S3_TYPE", "alias");
        command.env("RCLONE_CONFIG_S3_REMOTE", self.guest.rig.dir());
        command
    }

    fn fails(&self, script: &str) -> bool {
        !self.shell(script).output().unwrap().status.success()
    }

    /// Writes to the disk, and returns the command for the night that follows.
    fn day(&mut self) -> String {
        self.guest.write(self.images.len() * MIB, 10_000);
        self.images.push(self.guest.image.clone());
        format!("nightly night-{}", self.images.len())
    }

    fn day_and_night(&mut self) {
        let job = self.day();
        succeed(&mut self.shell(&job));
    }

    fn restore(&self, night: usize) -> String {
        format!("restore night-{night} {} copy-{night}", self.stored_as("vm"))
    }

    fn assert_every_night_restores(&self) {
        self.assert_nights_restore_from(1);
    }

    fn assert_nights_restore_from(&self, first: usize) {
        for (night, image) in (1..).zip(&self.images).skip(first - 1) {
            succeed(&mut self.shell(&self.restore(night)));
            assert!(contents(self.guest.rig, &format!("copy-{night}")) == *image, "night {night}");
        }
    }
}

#[test]
fn a_failed_night_that_is_repeated_days_later_damages_no_other_night() {
    let rig = small_cluster(1);
    let mut jobs = Jobs::new(&rig);
    jobs.day_and_night();
    let second = jobs.day();
    assert!(jobs.fails(&format!("BROKEN='rcat */db/*' {second}")));
    jobs.day_and_night();

    succeed(&mut jobs.shell(&second));
    jobs.day_and_night();

    jobs.assert_every_night_restores();
    succeed(&mut jobs.shell(&format!("restore night-2 {} db-2", jobs.stored_as("db"))));
}

#[test]
fn a_repeat_of_a_night_that_has_left_the_cluster_fails_and_costs_no_other_night() {
    let rig = small_cluster(1);
    let mut jobs = Jobs::new(&rig);
    let nights = [(); 8].map(|()| {
        let night = jobs.day();
        assert!(jobs.fails(&format!("BROKEN='lsf *' {night}")));
        night
    });

    assert!(jobs.fails(&nights[0]), "later data passes for the first night");
    for night in &nights[1..] {
        succeed(&mut jobs.shell(night));
    }

    assert!(jobs.fails(&jobs.restore(1)));
    jobs.assert_nights_restore_from(2);
}

#[test]
fn a_later_night_of_one_disk_keeps_no_other_disk_from_its_backup() {
    let rig = small_cluster(1);
    let mut jobs = Jobs::new(&rig);
    rig.run("disk snapshot db night-99");

    let night = jobs.day();

    assert!(jobs.fails(&night));
    jobs.assert_every_night_restores();
}

#[test]
fn the_nightly_job_builds_on_no_backup_that_has_been_deleted() {
    let rig = small_cluster(1);
    let mut jobs = Jobs::new(&rig);
    jobs.day_and_night();
    jobs.day_and_night();
    succeed(&mut jobs.shell("rm backups/vm/*/night-1.*"));

    jobs.day_and_night();

    jobs.assert_nights_restore_from(3);
}

#[test]
fn a_diff_is_stored_although_the_disk_s_first_block_has_no_good_copy() {
    let rig = small_cluster(1);
    let mut jobs = Jobs::new(&rig);
    jobs.day_and_night();
    rig.settle();
    for replica in rig.replicas("vm", 0).iter() {
        rig.damage(replica, &[&jobs.guest.image[..4096]]);
    }

    jobs.day_and_night();

    jobs.assert_every_night_restores();
}

#[test]
fn the_scripts_work_at_a_gateway_that_cannot_see_their_processes() {
    let rig = small_cluster(1);
    let mut jobs = Jobs::new(&rig);
    for night in ["night-1", "night-2"] {
        jobs.day();
        rig.run(&format!("disk snapshot --all {night}"));
    }
    let _gateway = rig.restart_in_a_container("g1");
    rig.run("disk remove witness --force --yes");

    succeed(&mut jobs.shell("nightly night-1; nightly night-2"));
    succeed(&mut jobs.shell(&format!("{}; paddock disk export copy-2 image", jobs.restore(2))));

    assert!(fs::read(rig.dir().join("image")).unwrap() == jobs.images[1]);
    assert!(jobs.fails("paddock disk export vm@night-1/reader - > backup"), "that backup lacks its snapshot");
}

#[test]
fn the_nightly_job_builds_on_no_snapshot_that_was_taken_again_under_its_name() {
    let rig = small_cluster(1);
    let mut jobs = Jobs::new(&rig);
    jobs.day_and_night();
    rig.run("disk remove vm@night-1 --yes");
    jobs.guest.write(7 * MIB, 100);
    succeed(&mut jobs.shell("nightly night-1"));

    jobs.day_and_night();

    jobs.assert_every_night_restores();
}

#[test]
fn a_restore_that_fails_leaves_no_disk_of_an_earlier_night_and_can_be_repeated() {
    let rig = small_cluster(1);
    let mut jobs = Jobs::new(&rig);
    jobs.day_and_night();
    let second = jobs.day();
    assert!(jobs.fails(&format!("BROKEN='rcat *.list' {second}")));
    succeed(&mut jobs.shell(&format!("{second} & {second}; wait $!")));

    assert!(jobs.fails(&format!("BROKEN='cat *.diff.zst' {}", jobs.restore(2))));

    assert!(rig.admin().disk("copy-2").is_err(), "the first night passes for the second");
    assert!(!rig.run("trash list").contains("restoring-"), "the draft still counts against a quota");
    jobs.assert_every_night_restores();
    assert!(jobs.fails(&jobs.restore(2)) && contents(&rig, "copy-2") == jobs.images[1]);
}

#[test]
fn a_restore_that_is_killed_leaves_no_earlier_night_under_its_name_and_can_be_repeated() {
    let rig = small_cluster(1);
    let mut jobs = Jobs::new(&rig);
    jobs.day_and_night();
    jobs.day_and_night();
    let kill = "[[ $* != *.diff.zst || -z $SCRIPT ]] || { kill -KILL $SCRIPT; exit 1; }";
    succeed(bash(&rig, r#"sed -i "1a $1" bin/rclone"#).arg(kill));

    assert!(jobs.fails(&format!("SCRIPT=$$ exec {}", jobs.restore(2))));

    assert!(rig.admin().disk("copy-2").is_err(), "the first night passes for the second");
    jobs.assert_every_night_restores();
}

#[test]
fn a_restore_that_fails_removes_no_other_disk_that_has_got_its_name() {
    let rig = small_cluster(1);
    let mut jobs = Jobs::new(&rig);
    jobs.day_and_night();
    jobs.day_and_night();
    let replace = "[[ $* != *.diff.zst ]] || { paddock disk remove copy-2 --with-snapshots --force --yes; \
                   paddock disk create copy-2 1M; } >&2";
    succeed(bash(&rig, r#"sed -i "1a $1" bin/rclone"#).arg(replace));

    assert!(jobs.fails(&jobs.restore(2)));

    assert_eq!(rig.admin().disk("copy-2").unwrap().size, MIB as u64);
    assert!(rig.run("disk list").contains("restoring-"), "the finished draft is gone");
}

#[test]
fn a_restore_and_the_nightly_job_succeed_side_by_side() {
    let rig = small_cluster(1);
    let mut jobs = Jobs::new(&rig);
    jobs.day_and_night();
    jobs.day_and_night();
    // The diff waits until the script's input is closed.
    let pause = "[[ $* != cat*.diff.zst ]] || { touch paused; cat; }";
    succeed(bash(&rig, r#"sed -i "1a $1" bin/rclone"#).arg(pause));
    let restore = jobs.shell(&jobs.restore(2)).stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    until("the draft has its first night", || rig.dir().join("paused").exists());

    succeed(&mut jobs.shell("BROKEN='*restoring-*' nightly night-2"));
    let third = jobs.day();
    succeed(&mut jobs.shell(&format!("BROKEN='*restoring-*' {third}")));
    let answer = restore.wait_with_output().unwrap();

    assert!(answer.status.success(), "{answer:?}");
    assert!(contents(&rig, "copy-2") == jobs.images[1]);
    let snapshots = rig.admin().disk("copy-2").unwrap().snapshots;
    assert_eq!(Vec::from_iter(snapshots.iter().map(|it| &it.name)), ["night-1", "night-2"]);
}
