//! Disks that change, stores that are damaged, and commands at the wrong site.

use std::fs;

use paddock_known_issue::expect_failure;
use paddock_membership::CopyId;

use super::{Counter, admits_a_guest, group, link, moment_of, place_of, rehearsed_moment, sync};
use crate::backups::faulty::{FaultyStore, store_in};
use crate::backups::points::{objects, refused};
use crate::backups::{MIB, bash, contents};
use crate::nbd::small_cluster;
use crate::rig::{Background, Rig, succeed, until};

/// The store is the folder `store` of the source.
pub(super) fn sites() -> (Rig, Rig) {
    let (a, b) = (small_cluster(1), small_cluster(1));
    let (store, variables) = store_in(&a.dir().join("store"));
    link([&a, &b], "", &store, |rig, script| bash(rig, &format!("{variables} {script}")));
    (a, b)
}

#[test]
fn a_group_moves_and_rejoins_through_a_store_that_spoils_answers_and_cuts_its_listings() {
    let (a, b) = (small_cluster(1), small_cluster(1));
    let (store, variables) = FaultyStore::over(&a.dir().join("store"));
    link([&a, &b], "", &store, |rig, script| bash(rig, &format!("{variables} {script}")));
    Counter::at(&a, 0).count(5);
    shell(&a, "paddock mirror demote dr; paddock mirror promote dr; paddock mirror demote dr");
    b.run("mirror promote dr");
    Counter::at(&b, 5).count(1);
    b.run("mirror run --once");

    a.run("mirror promote dr --force");
    b.run("mirror rejoin dr");
    sync(&a, &b);

    assert_eq!((moment_of(&a, ""), rehearsed_moment(&b)), (6, 6));
}

/// The standby asks for what it lacks in one round, and gets it in the next.
pub(super) fn heal(source: &Rig, standby: &Rig) {
    source.run("mirror run --once");
    standby.attempt("mirror run --once");
    sync(source, standby);
}

pub(super) fn shell(rig: &Rig, script: &str) -> String {
    succeed(&mut bash(rig, script))
}

#[test]
fn damage_to_the_store_or_to_the_standby_is_healed_and_never_passes_for_a_moment() {
    let (a, b) = sites();
    let mut guest = Counter::at(&a, 0);
    guest.count(20);
    sync(&a, &b);

    for part in ["/data/", "/point."] {
        let (earlier, last) = (guest.last, guest.count(3));
        a.run("mirror run --once");
        for object in objects(&a, part) {
            let bytes = fs::read(&object).unwrap();
            fs::write(object, &bytes[..bytes.len() - 1]).unwrap();
        }
        refused(&b, "mirror run --once", "backup_damaged");
        assert_eq!(rehearsed_moment(&b), earlier);
        sync(&a, &b);
        assert_eq!(rehearsed_moment(&b), last);
    }
    for (rig, harm) in [
        (&a, "rm -r store/_mirrors/dr/{state,data}"),
        (
            &a,
            "paddock disk snapshot log early; paddock disk remove log@$(paddock --json disk info log | grep -o 'auto[^\"]*' | tail -1) --yes",
        ),
        (&b, "paddock disk remove log --with-snapshots --yes"),
        (
            &b,
            "paddock disk remove log --with-snapshots --yes; paddock disk remove data --with-snapshots --yes",
        ),
    ] {
        shell(rig, harm);
        guest.count(3);
        heal(&a, &b);
        assert_eq!(rehearsed_moment(&b), guest.last, "{harm}");
    }

    // Nothing but a reading of all data shows a wrong checksum on which both sites agree.
    let snapshot = b.admin().disk("data").unwrap().snapshots.pop().unwrap().id;
    let wrong = paddock_admin_types::SnapshotChecksum { snapshot, checksum: "7".repeat(32) };
    b.admin().note_checksum("data", &wrong).unwrap();
    refused(&b, "mirror verify dr", "mirror_differs");
    sync(&a, &b);
    b.run("mirror verify dr");
    assert!(objects(&a, "/wish.").is_empty());
}

#[test]
fn disks_that_join_grow_go_back_or_leave_are_promoted_as_the_source_had_them_with_their_settings() {
    let (a, b) = sites();
    Counter::at(&a, 0).count(5);
    a.run("disk snapshot data early");
    a.run("disk create extra 1M --label mirror=dr --label vm=db");
    sync(&a, &b);
    Counter::at(&a, 5).count(100);
    sync(&a, &b);

    a.run("disk roll-back data@early --yes");
    a.run("disk grow log 3M");
    a.client("log").write(2 * MIB as u64, &[7; 512]).unwrap();
    let expected = ["data", "log"].map(|disk| contents(&a, disk));
    shell(
        &a,
        "paddock disk label log tier=gold; paddock disk limit data --operations 5000; paddock disk detach log",
    );
    shell(
        &a,
        "paddock disk remove extra --with-snapshots --yes; paddock disk create late 1M --label mirror=dr --label vm=db",
    );
    // Only a node's gateway may open a disk that is attached to none.
    for (rig, line) in [(&a, "run --once"), (&b, "run --once"), (&a, "demote dr"), (&b, "promote dr")] {
        rig.run(&format!("mirror {line} --socket {}", rig.process("n1").socket.display()));
    }

    assert_eq!(group(&b).disks, ["data", "late", "log"]);
    for disk in ["data", "log"] {
        let [old, new] = [&a, &b].map(|rig| rig.admin().disk(disk).unwrap());
        assert_eq!(
            (new.labels, new.limits, new.restricted, new.size),
            (old.labels, old.limits, old.restricted, old.size)
        );
    }
    b.run("disk detach log --to-anyone");
    assert!(["data", "log"].map(|disk| contents(&b, disk)) == expected);
}

#[test]
fn a_demotion_and_a_mistaken_promotion_can_be_taken_back() {
    let (a, b) = sites();
    Counter::at(&a, 0).count(5);
    refused(&b, "mirror promote dr --force", "no_such_group");
    sync(&a, &b);
    refused(&a, "mirror rejoin dr", "not_split");

    a.run("mirror demote dr");
    a.run("mirror promote dr");
    let mut guest = Counter::at(&a, 5);
    guest.count(5);
    refused(&b, "mirror promote dr", "not_demoted");
    sync(&a, &b);
    assert_eq!(rehearsed_moment(&b), 10);

    b.run("mirror promote dr --force");
    Counter::at(&b, 10).count(1);
    b.run("mirror run --once");
    refused(&a, "mirror run --once", "mirror_split");
    refused(&b, "mirror rejoin dr", "not_split");
    b.run("mirror rejoin dr --force");
    guest.count(5);
    sync(&a, &b);
    assert_eq!((rehearsed_moment(&b), moment_of(&b, "@diverged.3")), (15, 11));
    assert!(!admits_a_guest(&b));
}

#[test]
fn rejoin_names_the_snapshot_with_the_newest_data_although_an_earlier_group_had_the_same_term() {
    let (a, b) = sites();
    let mut guest = Counter::at(&a, 0);
    guest.count(5);
    shell(&a, "for it in data log; do paddock disk snapshot $it diverged.1; done");
    sync(&a, &b);
    b.run("mirror promote dr --force");
    guest.count(5);
    drop(guest);

    let said = shell(&a, "paddock mirror rejoin dr 2>&1");

    let kept = Vec::from_iter(said.lines().filter_map(|it| Some(it.split_once(" keeps what")?.0)));
    assert_eq!(kept.len(), 2, "{said}");
    for snapshot in kept {
        assert_eq!(contents(&a, snapshot)[place_of(10)], 10, "{snapshot}");
    }
    assert_eq!(moment_of(&a, "@diverged.1"), 5);
}

#[test]
fn a_demoted_group_sends_no_point_that_lacks_one_of_its_disks() {
    let (a, b) = sites();
    sync(&a, &b);
    Counter::at(&a, 0).count(5);
    a.run("mirror demote dr");
    shell(&a, "rm store/_mirrors/dr/state/*/point.*; paddock disk label log mirror=off");

    refused(&a, "mirror run --once", "group_incomplete");

    refused(&b, "mirror promote dr", "not_demoted");
    a.run("disk label log mirror=dr");
    a.run("mirror demote dr");
    b.run("mirror promote dr");
    assert_eq!(moment_of(&b, ""), 5);
}

#[test]
fn a_site_follows_although_its_demoted_disks_were_opened_and_keeps_only_what_was_written() {
    let (a, b) = sites();
    Counter::at(&a, 0).count(5);
    a.run("mirror demote dr");
    shell(&a, "paddock disk export data data.raw");
    // No command writes to a demoted disk, but the cluster would let one.
    a.client(&CopyId(7).export_name("log")).write(MIB as u64, &[9; 512]).unwrap();
    until("both are closed", || a.admin().disks().unwrap().iter().all(|it| !it.in_use));
    b.run("mirror promote dr");
    Counter::at(&b, 5).count(5);

    sync(&b, &a);

    assert_eq!((&*group(&a).state, rehearsed_moment(&a)), ("standby", 10));
    let kept = |disk| {
        let names = a.admin().disk(disk).unwrap().snapshots.into_iter().map(|it| it.name);
        Vec::from_iter(names.filter(|it| it.starts_with("diverged.")))
    };
    assert_eq!(kept("data"), [""; 0]);
    assert_eq!(contents(&a, &format!("log@{}", kept("log")[0]))[MIB..][..512], [9; 512]);
}

#[test]
fn a_standby_is_promoted_although_the_store_s_folder_is_gone() {
    let (a, b) = sites();
    Counter::at(&a, 0).count(5);
    sync(&a, &b);
    shell(&a, "mv store away");

    refused(&b, "mirror promote dr", "no_store");
    b.run("mirror promote dr --force");

    assert_eq!((&*group(&b).state, moment_of(&b, "")), ("source", 5));
    assert!(!a.dir().join("store").exists());
}

#[test]
fn a_standby_that_was_rolled_back_is_copied_again_and_one_that_lacks_its_point_lags() {
    let (a, b) = sites();
    let mut guest = Counter::at(&a, 0);
    sync(&a, &b);
    b.run("disk snapshot log early");
    guest.count(5);
    sync(&a, &b);
    b.run("disk roll-back log@early --yes");

    guest.count(5);
    heal(&a, &b);
    assert_eq!(rehearsed_moment(&b), 10);

    let point = b.admin().disk("log").unwrap().mirror.unwrap().snapshot.unwrap();
    assert!(!group(&b).lagging);
    b.run(&format!("disk remove log@{point} --yes"));
    assert!(group(&b).lagging);
}

#[test]
fn a_rehearsal_says_that_its_clones_are_old_and_spares_one_that_was_renamed() {
    let (a, b) = sites();
    Counter::at(&a, 0).count(5);
    sync(&a, &b);
    b.run("mirror rehearse dr");
    sync(&a, &b);
    let again = shell(&b, "paddock mirror rehearse dr 2>&1");

    b.run("disk rename log-rehearsal kept");
    b.run("mirror rehearse dr --end");

    assert!(contents(&b, "kept") == contents(&a, "log") && b.admin().disk("data-rehearsal").is_err());
    assert!(again.contains("earlier point"), "{again}");
}

#[test]
fn a_standby_keeps_a_write_that_its_source_has_lost_until_the_loss_is_acknowledged() {
    let (a, b) = sites();
    let dev = |words: &str| a.run(&format!("dev {words} --dir {}", a.dir().display()));
    dev("add --nodes 3 --pool slow");
    shell(&a, "paddock wait; paddock disk create vm 1M --pool slow --label mirror=dr");
    a.client("vm").write(0, b"monday.").unwrap();
    dev("stop n6");
    a.client("vm").write(0, b"tuesday").unwrap();
    sync(&a, &b);
    for words in ["kill n4 n5", "wipe n4 n5", "start n4 n5 n6"] {
        dev(words);
    }
    until("the loss is accepted", || a.attempt("accept-loss --yes").status.success());
    a.run("wait");

    refused(&a, "mirror run --once", "may_have_lost_data");
    refused(&a, "mirror demote dr", "may_have_lost_data");

    shell(&b, "paddock mirror run --once; paddock mirror rehearse dr");
    a.run("disk acknowledge-loss vm");
    heal(&a, &b);
    assert_eq!(&contents(&b, "vm-rehearsal")[..7], b"tuesday");
}

#[test]
fn a_standby_that_has_lost_a_write_is_not_promoted_until_it_has_been_copied_anew() {
    let (a, b) = sites();
    let dev = |rig: &Rig, words: &str| rig.run(&format!("dev {words} --dir {}", rig.dir().display()));
    for rig in [&a, &b] {
        dev(rig, "add --nodes 3 --pool slow");
        rig.run("wait");
    }
    a.run("disk create vm 1M --pool slow --label mirror=dr");
    a.client("vm").write(0, b"monday.").unwrap();
    sync(&a, &b);
    dev(&b, "stop n6");
    a.client("vm").write(0, b"tuesday").unwrap();
    a.run("mirror demote dr --group vm");
    b.run("mirror run --once");
    for words in ["kill n4 n5", "wipe n4 n5", "start n4 n5 n6"] {
        dev(&b, words);
    }
    until("the loss is accepted", || b.attempt("accept-loss --yes").status.success());
    b.run("wait");

    refused(&b, "mirror promote dr --group vm", "not_demoted");
    assert!(b.json::<Vec<super::Group>>("mirror status").iter().any(|it| it.group == "vm" && it.lagging));

    a.run("mirror promote dr --group vm");
    heal(&a, &b);
    a.run("mirror demote dr --group vm");
    b.run("mirror promote dr --group vm");
    assert!(!b.admin().disk("vm").unwrap().may_have_lost_data);
    assert_eq!(&contents(&b, "vm")[..7], b"tuesday");
}

#[test]
fn a_rehearsal_s_clone_that_gets_the_label_is_mirrored_and_outlasts_the_rehearsal() {
    let (a, b) = sites();
    sync(&a, &b);
    b.run("mirror rehearse dr");
    b.run("disk label data-rehearsal mirror=dr vm=kept");
    b.client("data-rehearsal").write(0, b"kept").unwrap();

    b.run("mirror demote dr --group kept");
    a.run("mirror promote dr --group kept");

    for rig in [&a, &b] {
        rig.run("mirror rehearse dr --end");
    }
    assert_eq!(&contents(&a, "data-rehearsal")[..4], b"kept");
    assert!(b.admin().disk("data-rehearsal").is_ok() && b.admin().disk("log-rehearsal").is_err());
}

#[test]
fn a_source_shows_the_lag_of_its_standby_although_a_third_site_follows() {
    let ((a, b), c) = (sites(), small_cluster(1));
    sync(&a, &b);
    let (store, key) = (a.dir().join("store"), a.dir().join("mirror.key"));
    c.attempt(&format!("mirror follow dr --store {} --key {}", store.display(), key.display()));
    until("the standby's point is older than the next", || {
        group(&b).as_of < Some(std::time::UNIX_EPOCH.elapsed().unwrap().as_secs())
    });

    for rig in [&a, &c, &a, &c] {
        rig.attempt("mirror run --once");
    }

    let (stated, real) = (group(&a).as_of, group(&b).as_of);
    expect_failure("the third site counts", || assert!(stated <= real, "the third site counts"));
}

#[test]
fn a_second_rehearsal_deletes_no_clone_of_the_first() {
    let (a, b) = sites();
    sync(&a, &b);
    b.run("mirror rehearse dr");
    b.client("data-rehearsal").write(0, &[7; 512]).unwrap();
    a.run("disk create more 1M --label mirror=dr --label vm=db");
    sync(&a, &b);

    refused(&b, "mirror rehearse dr", "rehearsal_exists");

    assert_eq!(contents(&b, "data-rehearsal")[..512], [7; 512]);
}

#[test]
fn no_point_is_sent_without_a_disk_that_has_lost_its_snapshots() {
    let (a, b) = sites();
    Counter::at(&a, 0).count(5);
    a.run("mirror run --once");
    let point = a.admin().disk("log").unwrap().snapshots.remove(0).name;
    shell(&a, &format!("rm store/_mirrors/dr/state/*/point.*; paddock disk remove log@{point} --yes"));

    a.run("mirror run --once");

    assert_eq!(objects(&a, "/point.").len(), 1);
    b.run("mirror promote dr --force");
    assert_eq!(moment_of(&b, ""), 5);
}

#[test]
fn a_standby_s_limits_hold_only_once_it_is_promoted() {
    let (a, b) = sites();
    a.run("disk limit data --operations 1");
    sync(&a, &b);
    a.run("disk limit data --none");
    let mut guest = a.client("data");
    for block in (0..512).step_by(2) {
        guest.write(block * 4096, &[7; 4096]).unwrap();
    }
    a.run("mirror run --once");

    // At the limit, this would take over four minutes.
    let mut runner = Background::spawn(&mut b.command("mirror run --once"));
    until("the diff is applied", || !runner.is_running());

    assert!(runner.finish().success());
}

#[test]
fn a_first_copy_that_ends_makes_room_for_the_next_at_once() {
    let (a, b) = (small_cluster(1), small_cluster(1));
    link([&a, &b], "--lag 1h", a.dir().join("store").to_str().unwrap(), bash);
    shell(&a, "for n in $(seq 99); do paddock disk create vm-$n 1M --label mirror=dr; done");

    let _service = super::service(&a);

    // Six for each survey would take nearly three minutes.
    until("all are being sent", || a.admin().disks().unwrap().iter().all(|it| !it.snapshots.is_empty()));
}

#[test]
fn a_snapshot_that_is_only_named_like_the_last_point_passes_for_no_demotion() {
    let (a, b) = sites();
    sync(&a, &b);
    let point = b.admin().disk("log").unwrap().mirror.unwrap().snapshot.unwrap();
    let last = format!("{}.{}", point.rsplit_once('.').unwrap().0, u64::MAX);
    shell(&a, &format!("for disk in data log; do paddock disk snapshot $disk {last}; done"));
    Counter::at(&a, 0).count(5);
    sync(&a, &b);

    refused(&b, "mirror promote dr", "not_demoted");
    refused(&a, "mirror demote dr", "snapshot_exists");

    shell(&a, &format!("for disk in data log; do paddock disk remove $disk@{last} --yes; done"));
    a.run("mirror demote dr");
    b.run("mirror promote dr");
    assert_eq!(moment_of(&b, ""), 5);
}

#[test]
fn a_project_s_disk_does_not_join_another_s_group_by_its_name() {
    let (a, _b) = sites();
    a.run("disk create db 1M --label mirror=dr --label project=shop");

    let groups: Vec<super::Group> = a.json("mirror status");

    assert_eq!(Vec::from_iter(groups.iter().map(|it| it.disks.join(" "))), ["data log", "db"]);
}

#[test]
fn a_mirror_touches_no_disk_of_the_standby_s_own_and_the_source_keeps_only_so_many_points() {
    let (a, b) = sites();
    b.run("disk create log 1M");
    b.client("log").write(0, &[9; 512]).unwrap();
    a.run("mirror run --once");
    refused(&b, "mirror run --once", "disk_exists");
    refused(&b, "mirror promote dr --force", "no_point");
    assert_eq!(contents(&b, "log")[..512], [9; 512]);

    shell(&a, "for _ in $(seq 33); do paddock mirror run --once; done");
    assert_eq!(a.admin().disk("log").unwrap().snapshots.len(), 32);
    until("the disk is renamed", || b.attempt("disk rename log own").status.success());
    b.run("mirror run --once");
    a.run("mirror run --once");
    assert_eq!((a.admin().disk("log").unwrap().snapshots.len(), objects(&a, "/data/").len()), (2, 2));
}

#[test]
fn a_mirror_that_cannot_work_is_refused_and_leaves_no_file() {
    let (a, b) = (small_cluster(1), small_cluster(1));
    shell(&a, "for n in $(seq 21); do paddock disk create vm-$n 1M --label mirror=dr; done");
    let store = a.dir().join("store").display().to_string();
    let enable = |rest: &str| format!("mirror enable dr --label mirror=dr --store {rest}");
    assert!(refused(&a, &enable(&format!("{store} --lag 2s")), "too_frequent").contains("--lag 3s"));
    let without_keys = format!(
        "unset AWS_ACCESS_KEY_ID; ! paddock {} 2>&1",
        enable("s3://dr --endpoint http://127.0.0.1:9")
    );
    assert!(shell(&a, &without_keys).contains("AWS_ACCESS_KEY_ID is not set"));
    assert!(!a.dir().join("mirror.toml").exists());

    for _ in 0..2 {
        a.run(&enable(&format!("{store} --lag 3s")));
    }
    refused(&a, &enable(&format!("{store} --lag 4s")), "file_exists");
    refused(&a, &format!("mirror enable other --label mirror --store {store}"), "bad_mirror");
    shell(&b, "paddock backup init elsewhere");
    let follow = |name, rig: &Rig, key| {
        format!("mirror follow {name} --store {store} --key {}", rig.dir().join(key).display())
    };
    refused(&b, &follow("dr", &b, "backup.key"), "wrong_key");
    refused(&b, &follow("rd", &a, "mirror.key"), "no_such_mirror");
    assert!(!b.dir().join("mirror.toml").exists() && !b.dir().join("mirror.key").exists());
    until("a runner that never starts is missed", || super::exception(&a, "MIRROR_LAGGING").is_some());
}
