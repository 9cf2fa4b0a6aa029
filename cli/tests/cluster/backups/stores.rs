//! `paddock backup` with a store that misbehaves, or is not where it should be. A command may fail, but may not delete
//! needed data or succeed with old data.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::{Duration, Instant};

use super::faulty::{Fault, FaultyStore, Objects};
use super::points::{init, objects, points, refused, restored};
use super::policies::Nights;
use super::{Guest, MIB, bash};
use crate::nbd::small_cluster;
use crate::rig::{Rig, succeed};

fn faulty_store(rig: &Rig) -> FaultyStore {
    let store = FaultyStore::start();
    store.prepare(rig, &format!("backup init --key-copy {}", rig.dir().join("copy.key").display()));
    store
}

fn data_of(store: &FaultyStore) -> Vec<String> {
    store.state().objects.keys().filter(|it| it.contains("/_data/")).cloned().collect()
}

/// After that, data without a manifest passes for a leftover.
fn let_eight_days_pass(store: &FaultyStore) {
    for (_, written) in store.state().objects.values_mut() {
        *written -= Duration::from_secs(8 * 86_400);
    }
}

#[test]
fn every_command_outlasts_a_store_that_spoils_each_first_answer_or_cuts_its_listings() {
    let rig = small_cluster(1);
    let (store, mut guest) = (faulty_store(&rig), Guest::new(&rig, MIB));
    guest.write(0, 100_000);
    for fault in [
        Fault::MaintenancePage,
        Fault::ErrorAsSuccess,
        Fault::NoRoute,
        Fault::CutsListings,
        Fault::Throttles,
        Fault::LosesAnswers,
        Fault::Slow,
    ] {
        rig.run("backup now vm");
        guest.write(0, 10);
        store.during(&fault, || {
            rig.run("backup now vm");
            let_eight_days_pass(&store);
            rig.run("backup forget --leftovers --yes");
            assert_eq!(data_of(&store).len(), 4, "two points and their parity: {fault:?}");
            assert!(restored(&rig, "vm") == guest.image, "{fault:?}");
            rig.run("backup forget vm --yes");
        });
        assert_eq!(store.state().objects.len(), 2, "only the sign and the cluster's record stay: {fault:?}");
    }
}

#[test]
fn a_listing_that_is_old_or_cannot_be_continued_restores_no_old_point_and_deletes_nothing() {
    let rig = small_cluster(1);
    let store = faulty_store(&rig);
    let mut nights = Nights::new(&rig, "snapshots = 9\nbackups = 9");
    rig.run("disk label vm vm=web");
    nights.day_and_night();
    let mut old = store.state().objects.clone();
    nights.day_and_night();
    let_eight_days_pass(&store);
    // Only the listings of points are old.
    old.extend(store.state().objects.clone().into_iter().filter(|it| it.0.contains("/_data/")));

    for fault in [Fault::ListsOld(old), Fault::CannotPage] {
        for line in [
            "restore vm --as copy",
            "restore --group web --suffix 2",
            "verify",
            "run --once",
            "forget --leftovers --yes",
            "forget vm --yes",
        ] {
            store.during(&fault, || refused(&rig, &format!("backup {line}"), "store"));
        }
    }

    assert_eq!(nights.assert_every_point_restores(), [1, 2]);
}

#[test]
fn a_listing_that_lacks_a_whole_disk_or_a_point_in_the_middle_restores_no_older_point() {
    let rig = small_cluster(1);
    let store = faulty_store(&rig);
    rig.run("disk create vm 1M");
    rig.run("backup now vm --group web");
    let old = store.state().objects.clone();
    rig.run("disk remove vm --with-snapshots --yes");
    rig.run("disk create vm 1M");
    let [_, middle, _] = [(); 3].map(|()| {
        super::policies::await_next_second();
        rig.json::<Vec<serde_json::Value>>("backup now vm --group web").remove(0)
    });
    let mut gap = store.state().objects.clone();
    gap.retain(|key, _| !key.contains(&format!("/{}.", middle["point"].as_str().unwrap())));
    let time = humantime::format_rfc3339(
        std::time::UNIX_EPOCH + Duration::from_secs(middle["time"].as_u64().unwrap()),
    );
    rig.run("disk remove vm --with-snapshots --yes");

    for (listed, line) in
        [(&old, "vm".to_owned()), (&old, "--group web".to_owned()), (&gap, format!("vm:2 --at {time}"))]
    {
        store.during(&Fault::ListsOld(listed.clone()), || {
            refused(&rig, &format!("backup restore {line}"), "store")
        });
    }
}

#[test]
fn a_listing_that_lacks_a_point_of_release_0_4_0_restores_no_older_one() {
    let rig = small_cluster(1);
    let store = faulty_store(&rig);
    rig.run("disk create vm 1M");
    rig.run("backup now vm");
    let old = store.state().objects.clone();
    rig.run("backup now vm");
    // That release writes none of those.
    store.state().objects.retain(|key, _| !key.contains("/_newest/"));

    let restore = store.during(&Fault::ListsOld(old), || rig.attempt("backup restore vm --as copy"));

    paddock_known_issue::expect_failure("an older point", || {
        assert!(!restore.status.success(), "an older point")
    });
}

#[test]
fn a_newest_point_that_has_vanished_is_not_passed_over() {
    let rig = small_cluster(1);
    let (store, mut guest) = (faulty_store(&rig), Guest::new(&rig, MIB));
    rig.run("backup now vm");
    rig.run("backup now vm");
    let newest = points(&rig, "vm").pop().unwrap().point;

    store.state().objects.retain(|key, _| !key.contains(&newest));

    refused(&rig, "backup restore vm --as copy", "backup_damaged");
    guest.write(0, 10);
    rig.run("backup now vm");
    assert!(restored(&rig, "vm") == guest.image);
}

#[test]
fn a_backup_whose_deletion_was_refused_or_undone_restores_and_stays() {
    let rig = small_cluster(1);
    let store = faulty_store(&rig);
    let mut nights = Nights::new(&rig, "snapshots = 9\nbackups = 9");
    nights.day_and_night();
    store.during(&Fault::RefusesDeletions, || refused(&rig, "backup forget vm --yes", "store"));
    assert_eq!(nights.assert_every_point_restores(), [1]);

    rig.run("backup forget vm --yes");
    let deleted: Objects = std::mem::take(&mut store.state().deleted);
    store.state().objects.extend(deleted);
    rig.run("backup forget --leftovers --yes");
    nights.day_and_night();

    assert_eq!(nights.assert_every_point_restores(), [1, 2]);
}

#[test]
fn a_store_that_is_full_gets_its_point_later_and_can_be_emptied() {
    let rig = small_cluster(1);
    let store = faulty_store(&rig);
    let mut nights = Nights::new(&rig, "snapshots = 9\nbackups = 9");
    rig.run("disk label vm vm=web");
    nights.day_and_night();
    nights.day();

    store.during(&Fault::LeavesEmptyManifests, || refused(&rig, "backup run --once", "store"));
    rig.run("backup run --once");

    assert!(restored(&rig, "vm") == nights.guest.image);
    rig.run("backup restore --group web --suffix 2");
    store.during(&Fault::RefusesWrites, || {
        rig.run("backup forget --leftovers --yes");
        rig.run("backup forget vm --yes");
    });
    assert_eq!(data_of(&store), [""; 0]);
}

#[test]
fn a_rule_that_expires_old_objects_does_not_stop_the_backups() {
    let rig = small_cluster(1);
    let store = faulty_store(&rig);
    rig.run("disk create vm 1M");
    let_eight_days_pass(&store);
    rig.run("backup now vm");

    store.state().objects.retain(|_, (_, written)| written.elapsed().unwrap_or_default().as_secs() < 86_400);

    rig.run("backup now vm");
}

#[test]
fn a_bucket_with_a_lock_takes_backups() {
    let rig = small_cluster(1);
    let store = faulty_store(&rig);
    rig.run("disk create vm 1M");

    store.during(&Fault::DemandsChecksums, || rig.run("backup now vm"));
}

#[test]
fn status_names_a_disk_whose_old_chains_stay_because_the_newer_ones_are_archived() {
    let rig = small_cluster(1);
    let store = faulty_store(&rig);
    let mut nights = Nights::new(&rig, "snapshots = 9\nbackups = 2\nread_back_every = '1s'");
    let is_named = || String::from_utf8(rig.attempt("backup status").stderr).unwrap().contains("deleted: vm");
    for _ in 1..=4 {
        assert!(!is_named());
        nights.day();
        store.during(&Fault::Archives(data_of(&store)), || rig.attempt("backup run --once"));
    }
    assert!(is_named());

    rig.run("backup run --once");

    assert!(!is_named() && nights.listed() == [3, 4]);
}

#[test]
fn a_stray_file_damages_no_chain_and_a_killed_writer_s_file_goes_with_it() {
    let rig = small_cluster(1);
    let mut guest = Guest::new(&rig, MIB);
    init(&rig);
    guest.write(0, 100_000);
    rig.run("backup now vm");
    let object = objects(&rig, "_data").pop().unwrap();
    for name in [".DS_Store", "0000000001#1"] {
        fs::write(object.with_file_name(name), "stray").unwrap();
    }

    rig.run("backup now vm");

    assert!(
        points(&rig, "vm")
            .iter()
            .all(|it| it.condition == "stored" && it.chain == points(&rig, "vm")[0].chain)
    );
    rig.run("backup forget vm --yes");
    assert!(!rig.dir().join("store/_data").exists());
}

#[test]
fn init_takes_no_other_host_s_place_for_a_folder_and_no_bare_mount_point_for_a_store() {
    let rig = small_cluster(1);
    let said = |line: &str| succeed(&mut bash(&rig, &format!("! paddock --json backup init {line} 2>&1")));
    for place in ["nas:/export", "me@nas:backups", "s3.example.com/bucket", "'~/backups'", r"'\\nas\share'"] {
        assert!(said(place).contains("bad_store"), "{place}");
    }
    init(&rig);

    assert!(said("nas --key copy.key --backup-config new.toml").contains("no_store"));

    assert!(!rig.dir().join("nas").exists() && !rig.dir().join("new.toml").exists());
}

#[test]
fn the_runner_takes_snapshots_while_its_folder_is_missing_and_does_not_make_it() {
    let rig = small_cluster(1);
    init(&rig);
    rig.run("disk create vm 1M --label backup=nightly");
    fs::remove_dir_all(rig.dir().join("store")).unwrap();

    refused(&rig, "backup run --once", "no_store");

    assert_eq!(rig.admin().disk("vm").unwrap().snapshots.len(), 1);
    assert!(!rig.dir().join("store").exists());
}

#[test]
fn a_bucket_that_is_busy_for_some_seconds_ends_no_restore() {
    let rig = small_cluster(1);
    let (store, guest) = (faulty_store(&rig), Guest::new(&rig, MIB));
    rig.run("backup now vm");

    let image =
        store.during(&Fault::BusyUntil(Instant::now() + Duration::from_secs(4)), || restored(&rig, "vm"));

    assert!(image == guest.image);
}

#[test]
fn a_secret_is_neither_used_from_a_file_that_others_can_read_nor_quoted() {
    let rig = small_cluster(1);
    let _store = faulty_store(&rig);
    let [config, key] = ["backup.toml", "backup.key"].map(|file| rig.dir().join(file));
    for file in [&config, &key] {
        fs::set_permissions(file, fs::Permissions::from_mode(0o640)).unwrap();
        assert!(refused(&rig, "backup list", "exposed_secret").contains("chmod 600"));
        fs::set_permissions(file, fs::Permissions::from_mode(0o600)).unwrap();
    }

    let secret = fs::read_to_string(&key).unwrap().lines().last().unwrap().to_owned();
    assert!(!refused(&rig, &format!("backup check-key {secret}"), "bad_key").contains(&secret));
    fs::write(&config, fs::read_to_string(&config).unwrap().replace("backup.key", &secret)).unwrap();
    assert!(!refused(&rig, "backup run --once", "bad_key").contains(&secret));
}
