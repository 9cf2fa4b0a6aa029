//! `paddock backup` without a policy, with a folder as its store.

use std::fs;
use std::path::{Path, PathBuf};

use paddock_known_issue::expect_failure;
use serde::Deserialize;

use super::settings::{found_shop, opens_at};
use super::{Guest, MIB, bash, contents};
use crate::nbd::small_cluster;
use crate::rig::{Rig, succeed};

pub(super) const STORES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/backups/stores");

/// What `backup list --json` says of a point.
#[derive(Clone, Debug, Deserialize)]
pub(super) struct Point {
    pub(super) point: String,
    pub(super) chain: String,
    pub(super) snapshot: Option<String>,
    pub(super) group: Option<String>,
    pub(super) parent: Option<String>,
    pub(super) condition: String,
}

/// Makes the store `store` in the cluster's folder, and returns the copy of its key.
pub(super) fn init(rig: &Rig) -> PathBuf {
    let (store, variables) = super::faulty::store_in(&rig.dir().join("store"));
    succeed(&mut bash(rig, &format!("{variables} paddock backup init {store} --key-copy copy.key")));
    rig.dir().join("copy.key")
}

pub(super) fn points(rig: &Rig, disk: &str) -> Vec<Point> {
    rig.json(&format!("backup list {disk}"))
}

/// Returns what the command has said.
#[track_caller]
pub(super) fn refused(rig: &Rig, line: &str, code: &str) -> String {
    let output = rig.attempt(&format!("--json {line}"));
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(!output.status.success() && said.contains(&format!("\"{code}\"")), "{line}: {said}");
    said
}

/// What `backup restore` makes with these arguments. The disk is removed again.
#[track_caller]
pub(super) fn restored(rig: &Rig, arguments: &str) -> Vec<u8> {
    rig.run(&format!("backup restore {arguments} --as restored"));
    let data = contents(rig, "restored");
    rig.run("disk remove restored --force --purge --yes");
    data
}

/// The files of the store `store` whose paths contain this, sorted, without the parity.
pub(super) fn objects(rig: &Rig, part: &str) -> Vec<PathBuf> {
    let found = succeed(&mut bash(rig, "find store -type f -not -path '*/parity/*' | sort"));
    found.lines().filter(|path| path.contains(part)).map(|path| rig.dir().join(path)).collect()
}

/// After that, nothing gives a damaged object back.
pub(super) fn lose_spares(rig: &Rig) {
    let script = "rm -rf store/_data/*/*/*/*/parity; truncate -s 0 store/_points/*/*/*.receipt";
    succeed(&mut bash(rig, script));
}

fn now(guest: &Guest) -> Point {
    guest.rig.json::<Vec<Point>>("backup now vm").pop().unwrap()
}

#[test]
fn every_point_restores_on_a_new_cluster_although_its_disk_has_grown_been_renamed_and_rolled_back() {
    let (rig, other) = (small_cluster(1), small_cluster(1));
    let (key, mut guest, mut made) = (init(&rig), Guest::new(&rig, 20 * MIB + 512), Vec::new());
    guest.write(MIB, 19 * MIB + 512);
    rig.run("disk snapshot vm early");
    let early = guest.image.clone();
    for night in 0..5 {
        match night {
            1 => guest.discard(3 * MIB + 512, 20_000),
            2 => guest.grow(MIB),
            3 => guest.write(7 * MIB, 3 * MIB),
            _ => guest.write(night * 100, 5000),
        }
        made.push((now(&guest), guest.image.clone()));
    }
    rig.run("disk roll-back vm@early --yes");
    rig.run("disk rename vm renamed");
    let last = rig.json::<Vec<Point>>("backup now renamed").pop().unwrap();
    made.push((last, [early, vec![0; MIB]].concat()));

    assert_eq!(
        Vec::from_iter(made.iter().map(|it| it.0.parent.is_some())),
        [false, true, true, true, true, false]
    );
    assert_eq!(rig.admin().disk("renamed").unwrap().snapshots.len(), 2, "only the last base stays");
    let store = rig.dir().join("store");
    refused(&other, &format!("backup init {}", store.display()), "wrong_key");
    other.run(&format!("backup init {} --key {}", store.display(), key.display()));
    assert!(other.run("backup verify").contains("6 points of 1 disk"));
    for (point, image) in &made {
        assert!(restored(&other, &format!("vm --point {}", point.point)) == *image, "{point:?}");
    }
    assert!(restored(&other, "renamed") == made[5].1);
    refused(&other, "backup restore vm --at 2001-01-01", "no_backup");
}

#[test]
fn a_point_has_its_disk_s_settings_of_that_time_and_the_store_shows_none_of_it() {
    let rig = small_cluster(2);
    found_shop(&rig);
    init(&rig);
    succeed(&mut bash(&rig, "paddock --config shop/admin.toml disk create ledger 4M"));
    rig.client("ledger").write(0, &b"a guest's marker".repeat(256)).unwrap();
    rig.run("backup now ledger");
    rig.run("disk label ledger tier=platinum");
    rig.run("disk limit ledger --operations 500");
    rig.run("backup now ledger");

    rig.run("backup restore ledger --as copy");

    let [old, new] = ["ledger", "copy"].map(|disk| rig.admin().disk(disk).unwrap());
    assert_eq!((new.private, new.labels, new.limits), (true, old.labels, old.limits));
    assert!(opens_at(&rig, "g1", "copy") && !opens_at(&rig, "g2", "copy"));
    let search =
        "{ find store; find store -type f -exec cat {} +; } | grep -caE 'marker|platinum|ledger' || true";
    assert_eq!(succeed(&mut bash(&rig, search)), "0\n");
}

#[test]
fn the_loss_of_any_one_object_costs_no_point_and_is_mended() {
    let rig = small_cluster(1);
    let mut guest = Guest::new(&rig, 12 * MIB);
    init(&rig);
    guest.write(0, 5 * MIB);
    let full = now(&guest);
    guest.write(MIB, 100);
    now(&guest);
    let all = succeed(&mut bash(&rig, "find store/_data store/_points -type f"));
    assert_eq!(all.lines().count(), 9);

    // Each is harmed only once the last should have been mended.
    for object in all.lines().map(|it| rig.dir().join(it)) {
        let mut flipped = fs::read(&object).unwrap();
        flipped[30] ^= 1;
        fs::write(&object, &flipped).unwrap();
        assert!(restored(&rig, "vm") == guest.image, "{}", object.display());
        fs::remove_file(&object).unwrap();
        rig.run("backup verify");
        assert!(object.exists(), "{}", object.display());
    }

    fs::remove_file(objects(&rig, "_data").remove(0)).unwrap();
    assert_eq!(now(&guest).chain, full.chain);
    assert_eq!(objects(&rig, "_data").len(), 4);
}

#[test]
fn damage_to_any_object_is_named_and_gives_neither_a_disk_nor_an_earlier_point() {
    let rig = small_cluster(1);
    let mut guest = Guest::new(&rig, 12 * MIB);
    init(&rig);
    guest.write(0, 5 * MIB);
    now(&guest);
    guest.write(MIB, 100);
    now(&guest);
    let mut all = [objects(&rig, "_data"), objects(&rig, "_points")].concat();
    all.retain(|object| object.extension().is_none_or(|it| it != "receipt"));
    assert_eq!(all.len(), 5);

    for (index, object) in all.iter().enumerate() {
        let (whole, other) = (fs::read(object).unwrap(), fs::read(&all[(index + 1) % all.len()]).unwrap());
        let mut flipped = whole.clone();
        flipped[whole.len() - 20] ^= 1;
        let harms = [Some(flipped), Some(whole[..whole.len() - 17].to_vec()), Some(other), None];
        for harm in &harms {
            lose_spares(&rig);
            harm.as_ref().map_or_else(|| fs::remove_file(object), |bytes| fs::write(object, bytes)).unwrap();
            let said = refused(&rig, "backup restore vm --as copy", "backup_damaged");
            assert!(said.contains("the object _"), "{said}");
            assert!(rig.admin().disk("copy").is_err(), "{} gave a disk", object.display());
            refused(&rig, "backup verify vm", "backup_damaged");
        }
        fs::write(object, whole).unwrap();
    }

    assert_eq!(points(&rig, "vm")[1].condition, "damaged");
    rig.run("backup verify");
    assert!(points(&rig, "vm").iter().all(|it| it.condition == "stored"));
    assert!(restored(&rig, "vm") == guest.image);
}

#[test]
fn a_point_is_restored_although_two_objects_that_share_a_parity_are_lost() {
    let rig = small_cluster(1);
    let mut guest = Guest::new(&rig, 12 * MIB);
    init(&rig);
    guest.write(0, 5 * MIB);
    now(&guest);
    let [first, second] = objects(&rig, "_data").try_into().unwrap();
    fs::remove_file(&first).unwrap();
    assert!(restored(&rig, "vm") == guest.image);

    fs::write(first, "").unwrap();
    fs::remove_file(second).unwrap();

    expect_failure("backup_damaged", || assert!(restored(&rig, "vm --json") == guest.image));
}

#[test]
fn nothing_builds_on_a_point_that_has_lost_an_object_or_has_failed_its_verification() {
    let rig = small_cluster(1);
    let mut guest = Guest::new(&rig, MIB);
    init(&rig);
    guest.write(0, 100_000);
    for is_lost in [true, false] {
        let full = now(&guest);
        let object = objects(&rig, &format!("{0}/{0}/", full.chain)).pop().unwrap();
        lose_spares(&rig);
        if is_lost {
            fs::remove_file(object).unwrap();
        } else {
            fs::write(&object, vec![0; fs::read(&object).unwrap().len()]).unwrap();
            refused(&rig, &format!("backup verify --point {}", full.point), "backup_damaged");
        }
        guest.write(0, 10);

        assert_eq!(now(&guest).parent, None);
        assert!(restored(&rig, "vm") == guest.image);
    }
}

#[test]
fn nothing_is_stored_before_a_copy_of_the_key_was_seen_and_an_added_key_keeps_the_old_points() {
    let rig = small_cluster(1);
    let mut guest = Guest::new(&rig, MIB);
    guest.write(0, 100_000);
    succeed(&mut bash(
        &rig,
        "paddock backup init store; paddock backup init other --backup-config other.toml",
    ));
    let check = |file: &str| format!("backup check-key {}", rig.dir().join(file).display());
    refused(&rig, "backup now vm", "key_not_copied");
    refused(&rig, "backup run --once", "key_not_copied");
    refused(&rig, &check("backup.key"), "no_copy");
    refused(&rig, &check("other.key"), "no_copy");
    refused(&rig, "backup init elsewhere", "file_exists");
    succeed(&mut bash(&rig, r"{ printf '\xef\xbb\xbf'; sed 's/$/ \r/' backup.key; } > typed.key"));
    rig.run(&check("typed.key"));
    let (old, image) = (now(&guest), guest.image.clone());

    succeed(&mut bash(&rig, "cat other.key >> backup.key; cp backup.key both.key"));
    refused(&rig, "backup now vm", "key_not_copied");
    rig.run(&check("both.key"));
    guest.write(0, 10);
    assert_eq!(now(&guest).parent, None);
    assert!(restored(&rig, &format!("vm --point {}", old.point)) == image);

    succeed(&mut bash(&rig, "cp typed.key backup.key"));
    refused(&rig, "backup restore vm --as copy", "wrong_key");
    assert_eq!(points(&rig, "vm")[1].condition, "unreadable");
}

#[test]
fn a_folder_that_is_not_mounted_is_no_empty_store() {
    let rig = small_cluster(1);
    let guest = Guest::new(&rig, MIB);
    init(&rig);
    now(&guest);
    succeed(&mut bash(&rig, "mv store mounted; mkdir store"));

    for line in ["now vm", "list", "verify", "restore vm --as copy", "forget --leftovers --yes"] {
        refused(&rig, &format!("backup {line}"), "no_store");
    }

    assert_eq!(objects(&rig, ""), [] as [PathBuf; 0]);
}

#[test]
fn a_name_that_several_disks_have_had_means_the_one_that_has_it_now_or_else_is_refused() {
    let rig = small_cluster(1);
    init(&rig);
    let [first, second] = [1, 2].map(|number| {
        _ = rig.attempt("disk remove vm --with-snapshots --force --purge --yes");
        let mut guest = Guest::new(&rig, MIB);
        guest.write(0, number * 1000);
        now(&guest);
        (rig.admin().disk("vm").unwrap().exact_name(), guest.image)
    });
    assert!(restored(&rig, "vm") == second.1);
    refused(&rig, "backup restore vm", "disk_exists");
    refused(&rig, "backup forget vm --yes", "ambiguous");
    rig.run("disk remove vm --with-snapshots --force --purge --yes");
    refused(&rig, "backup restore vm", "ambiguous");
    assert!(restored(&rig, &first.0) == first.1);

    refused(&rig, &format!("backup forget {}", first.0), "not_confirmed");
    rig.run(&format!("backup forget {} --before 2001-01-01", first.0));
    assert_eq!(points(&rig, "vm").len(), 2);
    rig.run(&format!("backup forget {} --yes", first.0));
    assert!(restored(&rig, "vm") == second.1);
    assert_eq!(
        objects(&rig, "").len(),
        7,
        "a sign, the cluster's whereabouts, a manifest, its receipt, its two names and its data"
    );
}

#[test]
fn a_diff_has_every_change_of_a_disk_whose_map_comes_in_pieces() {
    let rig = small_cluster(1);
    init(&rig);
    rig.run("disk create vm 9G");
    rig.run("backup now vm");
    let offsets = Vec::from_iter((0..17_000).map(|block| block * 8192).chain([(8 << 30) + 4096]));
    let mut client = rig.client("vm");
    let mut writer = client.bulk_writer();
    offsets.iter().try_for_each(|&offset| writer.write(offset, &[1; 4096])).unwrap();
    writer.finish().unwrap();

    rig.run("backup now vm");

    rig.run("backup restore vm --as copy");
    assert!(points(&rig, "vm")[1].parent.is_some());
    let mut copy = rig.client("copy");
    for &offset in offsets.iter().rev().step_by(100) {
        assert_eq!(copy.read(offset, 4096).unwrap(), [1; 4096], "at {offset}");
    }
}

/// The disk that the stores in the tree were made of, on one of three nights.
fn stored_image(night: usize) -> Vec<u8> {
    let mut image = vec![0; if night < 3 { MIB + 512 } else { 2 * MIB }];
    let changes = [
        (1, 0, 12 << 10, 1),
        (1, MIB, 512, 1),
        (2, 4096, 4096, 2),
        (2, 8192, 4096, 0),
        (3, 1536 << 10, 4096, 3),
    ];
    for (_, offset, length, byte) in changes.into_iter().filter(|change| change.0 <= night) {
        image[offset..][..length].fill(byte);
    }
    image
}

fn copy_store(rig: &Rig, name: &str) {
    succeed(bash(rig, r#"cp -r "$1" store"#).arg(Path::new(STORES).join(name)));
}

#[test]
fn what_the_scripts_have_stored_restores_as_private_and_only_if_it_is_whole() {
    let rig = small_cluster(1);
    copy_store(&rig, "scripts");
    init(&rig);
    let restore = |night| {
        format!(
            "backup restore --list vm/1/night-{night}.list --socket {}",
            rig.process("n1").socket.display()
        )
    };

    for night in 1..=3 {
        rig.run(&restore(night));
        assert!(rig.admin().disk("vm").unwrap().private);
        rig.run("disk detach vm --to-anyone");
        assert!(contents(&rig, "vm") == stored_image(night), "night {night}");
        rig.run("disk remove vm --force --purge --yes");
    }

    succeed(&mut bash(
        &rig,
        "cd store/vm/1; sed -i 2d night-3.list night-2.list; truncate -s -1 night-1.*.zst",
    ));
    refused(&rig, &restore(1), "backup_damaged");
    succeed(bash(&rig, r#"cp "$1"/scripts/vm/1/*.zst store/vm/1"#).arg(STORES));
    refused(&rig, &restore(2), "backup_damaged");
    refused(&rig, &restore(3), "backup_damaged");
    assert!(rig.admin().disks().unwrap().is_empty());
}

/// If this fails, mend the program, and keep the store.
#[test]
fn a_store_of_the_first_version_restores_every_point_with_its_settings() {
    assert_restores("version-1");
}

/// The program of commit 02139d4b has written it. If this fails, mend the program, and keep the store.
#[test]
fn a_store_of_release_0_4_0_restores_every_point_with_its_settings() {
    assert_restores("0.4.0");
}

fn assert_restores(store: &str) {
    let rig = small_cluster(1);
    copy_store(&rig, store);
    succeed(bash(&rig, r#"paddock backup init store --key "$1/$2.key""#).args([STORES, store]));

    let points = points(&rig, "vm");
    assert_eq!(points.len(), 3);
    for (night, point) in (1..).zip(points) {
        assert!(
            restored(&rig, &format!("vm --point {}", point.point)) == stored_image(night),
            "night {night}"
        );
    }
    rig.run("backup restore --group web");
    let disk = rig.admin().disk("vm").unwrap();
    assert_eq!((disk.labels["project"].as_str(), disk.limits.operations_per_second), ("shop", Some(5000)));
}
