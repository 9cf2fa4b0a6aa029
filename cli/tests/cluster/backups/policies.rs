//! `paddock backup run`: schedules, groups and retention, beside failures and other runners.

use std::fs;
use std::process::Stdio;

use super::points::{Point, init, objects, points, refused, restored};
use super::{Guest, MIB, bash, contents};
use crate::nbd::small_cluster;
use crate::rig::{Background, Rig, succeed, until};

/// The disk `vm` under a policy whose days last a second. The test takes each night's snapshot itself, as a runner whose clock is ahead would.
pub(super) struct Nights<'a> {
    pub(super) guest: Guest<'a>,
    /// What each night must restore.
    images: Vec<Vec<u8>>,
}

pub(super) fn set_policy(rig: &Rig, rest: &str) {
    let path = rig.dir().join("backup.toml");
    let old = fs::read_to_string(&path).unwrap();
    let head = old.split("[policy").next().unwrap();
    fs::write(path, format!("{head}[policy.nightly]\nlabel = 'backup'\ngroup_by = 'vm'\n{rest}")).unwrap();
}

pub(super) fn await_next_second() {
    let second = || std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let began = second();
    until("the next second", || second() > began);
}

fn snapshot_of(night: usize) -> String {
    format!("auto.nightly.2999{night:04}T000000Z")
}

fn night_of(snapshot: &str) -> usize {
    snapshot["auto.nightly.2999".len()..][..4].parse().unwrap()
}

impl<'a> Nights<'a> {
    pub(super) fn new(rig: &'a Rig, retention: &str) -> Self {
        set_policy(rig, &format!("every = '1s'\n{retention}"));
        let mut guest = Guest::new(rig, 4 * MIB);
        guest.write(0, MIB);
        rig.run("disk label vm backup=yes");
        Self { guest, images: Vec::new() }
    }

    pub(super) fn in_a_folder(rig: &'a Rig, retention: &str) -> Self {
        init(rig);
        Self::new(rig, retention)
    }

    pub(super) fn day(&mut self) {
        await_next_second();
        self.guest.write(self.images.len() * 20_000, 10_000);
        self.images.push(self.guest.image.clone());
        self.guest
            .rig
            .run(&format!("disk snapshot --label backup --group-by vm {}", snapshot_of(self.images.len())));
    }

    pub(super) fn day_and_night(&mut self) {
        self.day();
        self.guest.rig.run("backup run --once");
    }

    fn points(&self) -> Vec<(usize, Point)> {
        let points = points(self.guest.rig, "vm").into_iter();
        points.map(|point| (night_of(point.snapshot.as_ref().unwrap()), point)).collect()
    }

    pub(super) fn listed(&self) -> Vec<usize> {
        self.points().into_iter().map(|(night, _)| night).collect()
    }

    fn snapshots(&self) -> Vec<usize> {
        let snapshots = self.guest.rig.admin().disk("vm").unwrap().snapshots;
        snapshots
            .iter()
            .filter(|it| it.name.starts_with("auto.nightly.2999"))
            .map(|it| night_of(&it.name))
            .collect()
    }

    /// Returns their nights.
    #[track_caller]
    pub(super) fn assert_every_point_restores(&self) -> Vec<usize> {
        let mut nights = Vec::new();
        for (night, point) in self.points() {
            let image = restored(self.guest.rig, &format!("vm --point {}", point.point));
            assert!(image == self.images[night - 1], "night {night}");
            nights.push(night);
        }
        nights
    }
}

#[test]
fn retention_deletes_only_whole_chains_and_only_the_policy_s_own_snapshots_and_points() {
    let rig = small_cluster(1);
    let mut nights = Nights::in_a_folder(&rig, "snapshots = 2\nbackups = 3");
    rig.run("disk snapshot vm auto.nightly.mine");
    rig.run("backup now vm");
    let of_policy =
        |rig| Vec::from_iter(points(rig, "vm").into_iter().skip(1).map(|it| night_of(&it.snapshot.unwrap())));

    // The first chain is shortened by the disk's id.
    for expected in [
        &[1][..],
        &[1, 2],
        &[1, 2, 3],
        &[1, 2, 3, 4],
        &[3, 4, 5],
        &[3, 4, 5, 6],
        &[3, 4, 5, 6, 7],
        &[6, 7, 8],
    ] {
        nights.day_and_night();
        assert_eq!(of_policy(&rig), expected);
    }

    assert_eq!(nights.snapshots(), [7, 8]);
    assert_eq!(rig.admin().disk("vm").unwrap().snapshots.len(), 4);
    assert_eq!(
        objects(&rig, "").len(),
        4 + 3 * 4,
        "a sign, the cluster's whereabouts, the newest point's two names, and four points"
    );
    assert!(restored(&rig, "vm") == nights.guest.image);
}

#[test]
fn snapshots_that_are_forged_or_removed_push_no_point_out_of_the_store() {
    let rig = small_cluster(1);
    let mut nights = Nights::in_a_folder(&rig, "");
    // No period of this length ends during the test.
    let days = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() / 86_400 - 3;
    let period = (300..366).find(|period| (2..period - 2).contains(&(days % period))).unwrap();
    set_policy(&rig, &format!("every = '{period}days'\nsnapshots = 1\nbackups = 1"));
    nights.day_and_night();

    nights.day_and_night();
    for night in nights.snapshots() {
        rig.run(&format!("disk remove vm@{} --yes", snapshot_of(night)));
    }
    rig.run("backup run --once");

    assert_eq!(nights.assert_every_point_restores(), [1]);
}

#[test]
fn an_old_chain_stays_if_the_one_that_would_replace_it_has_rotted() {
    let rig = small_cluster(1);
    let mut nights = Nights::in_a_folder(&rig, "snapshots = 1\nbackups = 2");
    for _ in 1..=3 {
        nights.day_and_night();
    }
    let object = objects(&rig, &format!("{0}/{0}/", nights.points()[2].1.point)).pop().unwrap();
    let mut bytes = fs::read(&object).unwrap();
    bytes[5000] ^= 1;
    fs::write(object, bytes).unwrap();
    super::points::lose_spares(&rig);

    nights.day();
    refused(&rig, "backup run --once", "backup_damaged");

    assert_eq!(nights.listed(), [1, 2, 3, 4]);
    assert!(restored(&rig, &format!("vm --point {}", nights.points()[1].1.point)) == nights.images[1]);
    rig.run("backup run --once");
    nights.day_and_night();
    assert_eq!(nights.assert_every_point_restores(), [4, 5]);
}

#[test]
fn nights_without_a_store_delete_nothing_and_running_them_again_costs_no_other_night() {
    let rig = small_cluster(1);
    let mut nights = Nights::in_a_folder(&rig, "snapshots = 1\nbackups = 9");
    nights.day_and_night();
    succeed(&mut bash(&rig, "mv store away; mkdir store"));
    for _ in 2..=4 {
        nights.day();
        refused(&rig, "backup run --once", "no_store");
    }
    assert_eq!(nights.snapshots(), [1, 2, 3, 4]);
    succeed(&mut bash(&rig, "rmdir store; mv away store"));
    nights.guest.write(3 * MIB, 100);

    rig.run("backup run --once");
    let stored = objects(&rig, "");
    rig.run("backup run --once");

    assert_eq!(objects(&rig, ""), stored);
    assert_eq!(nights.assert_every_point_restores(), [1, 4]);
    assert!(nights.points()[1].1.parent.is_some() && nights.snapshots() == [4]);
}

#[test]
fn the_base_of_the_next_diff_stays_while_uploads_fail() {
    let rig = small_cluster(1);
    let mut nights = Nights::in_a_folder(&rig, "snapshots = 1\nbackups = 9");
    nights.day_and_night();
    for _ in 2..=3 {
        nights.day();
        refused(&rig, "backup run --once --socket /nonexistent", "gateway");
    }
    assert_eq!(nights.snapshots(), [1, 3]);
    nights.day_and_night();
    assert_eq!(nights.assert_every_point_restores(), [1, 4]);
}

#[test]
fn no_diff_builds_on_a_snapshot_that_was_taken_again_under_its_name_or_on_a_deleted_point() {
    let rig = small_cluster(1);
    let mut nights = Nights::in_a_folder(&rig, "snapshots = 9\nbackups = 9");
    nights.day_and_night();
    rig.run(&format!("disk remove vm@{} --yes", snapshot_of(1)));
    nights.guest.write(3 * MIB, 100);
    rig.run(&format!("disk snapshot vm {}", snapshot_of(1)));
    nights.day_and_night();
    nights.day_and_night();
    assert_eq!(nights.assert_every_point_restores(), [1, 2, 3]);

    let full = nights.points().swap_remove(1).1.point;
    objects(&rig, &format!("/{full}.{full}.")).into_iter().for_each(|it| fs::remove_file(it).unwrap());
    nights.day_and_night();

    assert!(restored(&rig, "vm") == nights.guest.image);
    assert_eq!(nights.points()[1].1.condition, "damaged");
}

#[test]
fn a_diff_is_stored_although_blocks_of_its_base_have_no_good_copy() {
    let rig = small_cluster(1);
    let mut nights = Nights::in_a_folder(&rig, "snapshots = 9\nbackups = 9");
    nights.day_and_night();
    rig.settle();
    for replica in rig.replicas("vm", 0).iter() {
        rig.damage(replica, &[&nights.guest.image[..4096]]);
    }

    nights.day_and_night();
    nights.guest.write(0, 4096);
    nights.day_and_night();

    assert_eq!(nights.assert_every_point_restores(), [1, 2, 3]);
    assert!(nights.points()[2].1.parent.is_some());
}

#[test]
fn backups_work_at_a_gateway_that_cannot_see_their_processes() {
    let rig = small_cluster(1);
    let mut nights = Nights::in_a_folder(&rig, "snapshots = 9\nbackups = 9");
    nights.day_and_night();
    nights.day();
    let _gateway = rig.restart_in_a_container("g1");
    rig.run("disk remove witness --force --yes");

    succeed(&mut bash(
        &rig,
        "paddock backup run --once; paddock backup restore vm --as copy; paddock disk export copy image",
    ));

    assert!(fs::read(rig.dir().join("image")).unwrap() == nights.images[1]);
    let by_name = format!("disk export vm@{}/reader -", snapshot_of(1));
    assert!(!rig.attempt(&by_name).status.success(), "that backup lacks its snapshot");
}

#[test]
fn two_runners_at_once_leave_only_points_that_restore() {
    let rig = small_cluster(1);
    let mut nights = Nights::in_a_folder(&rig, "snapshots = 1\nbackups = 2");
    for night in 1..=8 {
        nights.day();

        succeed(&mut bash(&rig, "paddock backup run --once & paddock backup run --once; wait $!"));

        let listed = nights.assert_every_point_restores();
        assert!(listed.contains(&night) && listed.contains(&(night - 1).max(1)), "{listed:?}");
    }
    assert!(nights.listed()[0] > 4);
}

/// Starts a restore of `vm` that waits in the middle, at a point's last object, until the returned file is written.
fn paused_restore(rig: &Rig) -> (std::process::Child, std::path::PathBuf, Vec<u8>) {
    let object = objects(rig, "0000000001").pop().unwrap();
    let bytes = fs::read(&object).unwrap();
    succeed(bash(rig, r#"rm "$1"; mkfifo "$1""#).arg(&object));
    let restore = rig.command("backup restore vm --as copy").stderr(Stdio::null()).spawn().unwrap();
    until("the restore has its disk", || rig.admin().disk("copy").is_ok_and(|disk| disk.in_use));
    (restore, object, bytes)
}

#[test]
fn a_restore_that_is_killed_or_fails_is_no_policy_s_business_and_leaves_its_name_to_others() {
    let rig = small_cluster(1);
    let mut nights = Nights::in_a_folder(&rig, "snapshots = 9\nbackups = 9");
    nights.guest.write(0, 4 * MIB);
    nights.day_and_night();
    nights.guest.write(0, 3 * MIB);
    nights.day_and_night();

    let (mut restore, object, bytes) = paused_restore(&rig);
    rig.run("backup run --once");
    assert!(rig.admin().disk("copy").unwrap().snapshots.is_empty() && points(&rig, "copy").is_empty());
    restore.kill().and_then(|()| restore.wait()).unwrap();
    until("the cluster has removed the disk", || rig.admin().disk("copy").is_err());
    fs::remove_file(&object).and_then(|()| fs::write(&object, &bytes)).unwrap();

    let (mut restore, ..) = paused_restore(&rig);
    succeed(&mut bash(&rig, "paddock disk remove copy --force --yes; paddock disk create copy 1M"));
    fs::write(&object, []).unwrap();
    assert!(!restore.wait().unwrap().success());
    assert_eq!(rig.admin().disk("copy").unwrap().size, MIB as u64);
    fs::remove_file(&object).and_then(|()| fs::write(&object, &bytes)).unwrap();
    assert_eq!(nights.assert_every_point_restores(), [1, 2]);
}

#[test]
fn a_group_restores_only_from_a_moment_that_all_its_disks_have() {
    let rig = small_cluster(1);
    let mut nights = Nights::in_a_folder(&rig, "snapshots = 9\nbackups = 9");
    rig.run("disk create log 1M --label backup=yes --label vm=web");
    rig.run("disk create namesake 1M --label backup=yes --label vm=web --label project=other");
    rig.run("disk label vm vm=web");
    let night = |nights: &mut Nights| {
        await_next_second();
        nights.guest.write(nights.images.len() * 4096, 10);
        nights.images.push(nights.guest.image.clone());
        rig.run(&format!("disk snapshot vm log {}", snapshot_of(nights.images.len())));
    };
    night(&mut nights);
    rig.run("backup run --once");
    night(&mut nights);
    // No object of this disk can be written.
    let folder = format!("store/_data/*/{}", rig.admin().disk("log").unwrap().id);
    succeed(&mut bash(
        &rig,
        &format!("f=$(echo {folder}); mv $f kept; touch $f; ! paddock backup run --once; rm $f; mv kept $f"),
    ));

    refused(&rig, "backup restore --group web", "disk_exists");
    rig.run("backup restore --group web --suffix -b");

    assert_eq!(nights.listed(), [1, 2]);
    assert!(contents(&rig, "vm-b") == nights.images[0]);
    assert!(rig.admin().disk("log-b").is_ok() && rig.admin().disk("namesake-b").is_err());
    assert_eq!(points(&rig, "namesake")[0].group.as_deref(), Some("other/web"));
}

#[test]
fn only_an_operator_deletes_an_upload_without_a_manifest_and_only_an_old_one() {
    let rig = small_cluster(1);
    let mut nights = Nights::in_a_folder(&rig, "snapshots = 9\nbackups = 9");
    nights.day_and_night();
    let script = "cd store/_data/*/*/*; cp -r * 7-1000000000000001; find . -type f -exec touch -d '8 days ago' {} +; cp -r 7-1000000000000001 7-1000000000000002";
    succeed(&mut bash(&rig, script));
    nights.day_and_night();
    assert_eq!(objects(&rig, "/7-1").len(), 2);

    rig.run("backup forget --leftovers --yes");

    assert_eq!(
        [objects(&rig, "/7-1000000000000001/").len(), objects(&rig, "/7-1000000000000002/").len()],
        [0, 1]
    );
    assert_eq!(nights.assert_every_point_restores(), [1, 2]);
}

#[test]
fn the_service_takes_a_vm_s_disks_at_one_moment_under_a_guest_that_writes_both() {
    let rig = small_cluster(1);
    init(&rig);
    set_policy(&rig, "every = '1s'\nsnapshots = 2\nbackups = 9");
    let mut disks = ["data", "log"].map(|name| {
        rig.run(&format!("disk create {name} 1M --label backup=yes --label vm=db"));
        rig.client(name)
    });
    let runner = Background::spawn(rig.command("backup run").stderr(Stdio::null()));
    let mut numbers = 1_u64..;
    until("three moments are stored", || {
        for number in numbers.by_ref().take(50) {
            disks.iter_mut().for_each(|disk| disk.write(0, &number.to_le_bytes()).unwrap());
        }
        points(&rig, "log").len() >= 3 && points(&rig, "data").len() >= 3
    });
    drop(runner);

    rig.run("backup restore --group db --suffix 2");

    let [data, log] =
        ["data2", "log2"].map(|disk| u64::from_le_bytes(contents(&rig, disk)[..8].try_into().unwrap()));
    assert!(log > 0 && (log..=log + 1).contains(&data), "{data} and {log}");
}

#[test]
fn the_disks_of_a_stalled_pool_keep_no_other_pool_s_from_their_points() {
    let rig = small_cluster(1);
    let default_pool = rig.nodes();
    rig.run(&format!("dev add --nodes 3 --pool slow --dir {}", rig.dir().display()));
    rig.settle();
    init(&rig);
    set_policy(&rig, "every = '1s'\nsnapshots = 2\nbackups = 9");
    for disk in ["a", "b", "c"] {
        rig.run(&format!("disk create {disk} 1M --pool slow --label backup=yes"));
        rig.client(disk).write(0, &[1; 512]).unwrap();
    }
    rig.run("disk create vm 1M --label backup=yes");
    let nodes = rig.nodes();
    rig.stop(&Vec::from_iter(nodes.iter().filter(|it| !default_pool.contains(it)).map(|it| &**it))).unwrap();

    let _runner = Background::spawn(rig.command("backup run").stderr(Stdio::null()));

    until("the healthy pool's disk has a point", || !points(&rig, "vm").is_empty());
}

#[test]
fn status_says_that_a_backup_is_overdue_while_uploads_fail_and_once_the_runner_has_died() {
    let rig = small_cluster(1);
    init(&rig);
    set_policy(&rig, "every = '4s'\nsnapshots = 2\nbackups = 9");
    rig.run("disk create vm 1M --label backup=yes");
    let overdue = || rig.status().exceptions.into_iter().find(|it| it.code == "BACKUP_OVERDUE");
    let until_said = |words: &str| until(words, || overdue().is_some_and(|it| it.message.contains(words)));
    let run =
        |options| Background::spawn(rig.command(&format!("backup run {options}")).stderr(Stdio::null()));

    let failing = run("--socket /nonexistent");
    until_said("among them those of vm");
    assert_eq!(rig.json::<serde_json::Value>("backup status")["policies"][0]["disks"][0]["overdue"], true);
    drop(failing);
    let runner = run("");
    until("the backup is made", || overdue().is_none());
    drop(runner);
    until_said("no word of it from nightly");

    assert_eq!(rig.status().health, paddock_admin_types::Health::Warning);
    refused(&rig, "backup forget --runner other", "no_such_runner");
    rig.run(&format!("backup forget --runner {}", overdue().unwrap().names[0]));
    assert!(overdue().is_none());

    succeed(&mut bash(&rig, "mv store away; mkdir store"));
    let _without_a_store = run("");
    until_said("no word of it from nightly");
}

#[test]
fn a_night_adds_nothing_to_the_audit_log_and_an_operator_s_removal_of_its_snapshot_does() {
    let rig = small_cluster(1);
    let mut nights = Nights::in_a_folder(&rig, "snapshots = 1\nbackups = 9");
    let audited =
        || rig.admin().audit_log(&paddock_admin_types::AuditFilter::default()).unwrap().entries.len();
    nights.day_and_night();
    let before = audited();

    nights.day_and_night();

    let snapshots = rig.admin().disk("vm").unwrap().snapshots;
    assert_eq!((nights.listed(), snapshots.len(), audited()), (vec![1, 2], 1, before));
    rig.run(&format!("disk remove vm@{} --yes", snapshots[0].name));
    assert_eq!(audited(), before + 1);
}
