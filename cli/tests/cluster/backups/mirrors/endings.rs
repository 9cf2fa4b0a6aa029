//! Groups of which one site has no disk, and mirrors that are ended.

use super::surprises::{shell, sites};
use super::{Counter, Group, exception, group, link_by_s3, moment_of, rehearsed_moment, service, sync};
use crate::backups::contents;
use crate::backups::points::{objects, refused};
use crate::nbd::small_cluster;
use crate::rig::{Rig, until};

fn states(rig: &Rig) -> Vec<String> {
    let describe =
        |it: &Group| format!("{} {}{}", it.group, it.state, if it.lagging { " lagging" } else { "" });
    rig.json::<Vec<Group>>("mirror status").iter().map(describe).collect()
}

fn create_lone_disk(rig: &Rig, name: &str, byte: u8) {
    rig.run(&format!("disk create {name} 1M --label mirror=dr"));
    rig.client(name).write(0, &[byte; 512]).unwrap();
}

#[test]
fn a_promotion_names_a_group_that_has_never_arrived() {
    let (a, b) = sites();
    Counter::at(&a, 0).count(5);
    sync(&a, &b);
    create_lone_disk(&a, "late", 1);
    let guest = a.client("late");
    refused(&a, "mirror demote dr", "in_use");
    a.run("mirror demote dr --group db");

    assert!(refused(&b, "mirror promote dr", "not_demoted").contains("the group late"));
    assert_eq!(states(&b), ["db standby", "late standby lagging"]);
    assert!(refused(&b, "mirror promote dr --force", "no_point").contains("the group late"));
    assert_eq!(moment_of(&b, ""), 5);

    drop(guest);
    a.run("mirror demote dr");
    b.run("mirror promote dr");
    assert_eq!(contents(&b, "late")[..512], [1; 512]);
}

#[test]
fn a_promotion_names_a_group_whose_disks_were_removed_at_the_standby() {
    let (a, b) = sites();
    create_lone_disk(&a, "lone", 1);
    a.run("mirror demote dr");
    sync(&b, &a);
    a.run("mirror demote dr");
    b.run("disk remove lone --with-snapshots --yes");

    assert!(refused(&b, "mirror promote dr", "not_demoted").contains("the group lone"));

    a.run("mirror promote dr");
    sync(&a, &b);
    a.run("mirror demote dr");
    b.run("mirror promote dr");
    assert_eq!(contents(&b, "lone")[..512], [1; 512]);
}

#[test]
fn the_standby_knows_of_groups_that_wait_their_turn_for_a_first_copy() {
    let (a, b) = (small_cluster(1), small_cluster(1));
    let (_server, link) = link_by_s3([&a, &b], "--lag 10s");
    shell(&a, "for n in $(seq 11); do paddock disk create vm-$n 1M --label mirror=dr; done");
    link.hold("PUT /backups/dr/_mirrors/dr/data/");

    let _service = service(&a);

    until("the standby expects them all", || states(&b).len() == 12);
}

#[test]
fn a_group_that_has_lost_its_last_disk_neither_lags_nor_holds_up_a_move_and_its_copy_stays() {
    let (a, b) = sites();
    create_lone_disk(&a, "old", 1);
    create_lone_disk(&a, "gone", 2);
    sync(&a, &b);
    a.run("disk remove gone --with-snapshots --yes");
    sync(&a, &b);
    assert_eq!(states(&b), ["db standby", "gone ended", "old standby"]);
    assert_eq!(exception(&b, "MIRROR_LAGGING"), None);

    a.run("disk rename old new");
    a.client("new").write(0, &[3; 512]).unwrap();
    a.run("mirror demote dr");
    assert!(shell(&b, "paddock mirror promote dr 2>&1").contains("old is left out"));
    b.run("mirror promote dr --force");

    assert_eq!(states(&b), ["db source", "gone ended", "new source", "old ended"]);
    assert_eq!(contents(&b, "new")[..512], [3; 512]);
    refused(&b, "mirror promote dr --group gone", "not_demoted");
    b.run("mirror promote dr --group gone --force");
    assert_eq!(contents(&b, "gone")[..512], [2; 512]);
    b.run("disk remove old --with-snapshots --yes");
    sync(&b, &a);
    assert_eq!(states(&b), ["db source", "gone source", "new source"]);
}

#[test]
fn a_group_that_has_ended_leaves_no_data_in_the_store_and_goes_on_when_its_disks_return() {
    let (a, b) = sites();
    let mut guest = Counter::at(&a, 0);
    guest.count(5);
    sync(&a, &b);
    let label =
        |value| shell(&a, &format!("for it in data log; do paddock disk label $it mirror={value}; done"));
    label("off");
    sync(&a, &b);
    assert_eq!((&*group(&b).state, objects(&a, "/data/").len()), ("ended", 0));
    let end = objects(&a, "/end.").remove(0);

    label("dr");
    guest.count(5);
    a.run("mirror run --once");
    // As a runner would that was paused just before it noted the end.
    std::fs::write(end, "").unwrap();
    b.run("mirror promote dr --force");

    assert_eq!(moment_of(&b, ""), 10);
}

#[test]
fn a_group_is_promoted_although_its_disks_were_removed_after_their_demotion() {
    let (a, b) = sites();
    Counter::at(&a, 0).count(5);
    a.run("mirror demote dr");
    shell(&a, "for it in data log; do paddock disk remove $it --with-snapshots --yes; done");
    a.run("mirror run --once");

    b.run("mirror promote dr");

    assert_eq!(moment_of(&b, ""), 5);
}

#[test]
fn a_split_ends_when_the_site_that_began_it_removes_its_disks() {
    let (a, b) = sites();
    b.run("disk create mistake 1M --label mirror=dr --label vm=db");
    b.run("mirror run --once");
    Counter::at(&a, 0).count(5);
    refused(&a, "mirror run --once", "mirror_split");

    b.run("disk remove mistake --with-snapshots --yes");
    b.run("mirror run --once");
    sync(&a, &b);

    assert_eq!(rehearsed_moment(&b), 5);
}

#[test]
fn a_new_group_may_have_the_name_of_one_that_has_ended_at_the_other_site() {
    let (a, b) = sites();
    create_lone_disk(&a, "lone", 1);
    sync(&a, &b);
    a.run("disk remove lone --with-snapshots --yes");
    a.run("mirror demote dr");
    b.run("mirror promote dr");
    b.run("disk create second 1M --label mirror=dr --label vm=lone");
    b.client("second").write(0, &[2; 512]).unwrap();
    assert!(refused(&b, "mirror demote dr", "left_out").contains("second would stay behind"));

    b.run("disk remove lone --with-snapshots --yes");
    sync(&b, &a);
    b.run("mirror demote dr");
    a.run("mirror promote dr");

    assert_eq!(contents(&a, "second")[..512], [2; 512]);
}

#[test]
fn a_repeated_demotion_is_refused_for_a_disk_that_has_joined_since_the_first() {
    let (a, b) = sites();
    a.run("mirror demote dr");
    a.run("disk create late 1M --label mirror=dr --label vm=db");

    assert!(refused(&a, "mirror demote dr", "left_out").contains("late would stay behind"));

    a.run("mirror promote dr");
    a.run("mirror demote dr");
    b.run("mirror promote dr");
    assert_eq!(group(&b).disks, ["data", "late", "log"]);
}

#[test]
fn a_mirror_can_be_ended_as_the_guide_says_with_both_copies_in_use_and_no_alert() {
    let (a, b) = sites();
    Counter::at(&a, 0).count(5);
    sync(&a, &b);

    b.run("mirror promote dr --force");
    for rig in [&a, &b] {
        rig.run("backup forget --runner mirror.dr.1-of-1");
        for disk in rig.admin().disks().unwrap() {
            rig.run(&format!("disk label {} --remove mirror", disk.name));
            for snapshot in disk.snapshots {
                rig.run(&format!("disk remove {}@{} --yes", disk.name, snapshot.name));
            }
        }
        shell(rig, "rm -rf mirror.toml store/_mirrors/dr");
    }

    for (rig, numbers) in [(&a, 1), (&b, 2)] {
        Counter::at(rig, 5).count(numbers);
        assert_eq!(moment_of(rig, ""), 5 + numbers);
        assert!(rig.status().exceptions.iter().all(|it| !it.code.starts_with("MIRROR")));
    }
}

#[test]
fn an_old_source_that_has_lost_a_demoted_disk_lags_until_that_has_been_copied() {
    let (a, b) = sites();
    a.run("mirror demote dr");
    b.run("mirror promote dr");
    a.run("disk remove log --with-snapshots --yes");

    a.run("mirror run --once");

    assert_eq!(states(&a), ["db standby lagging"]);
    super::surprises::heal(&b, &a);
    assert_eq!(states(&a), ["db standby"]);
}

#[test]
fn a_demotion_names_a_disk_that_has_joined_while_it_ran() {
    let (a, b) = (small_cluster(1), small_cluster(1));
    let (_server, executioner) = link_by_s3([&a, &b], "");
    let demotion = executioner.pauses(&mut a.command("mirror demote dr"), 5).unwrap();
    a.run("disk create late 1M --label mirror=dr --label vm=db");

    demotion.resume();

    assert!(!demotion.finish().success());
}

#[test]
fn a_site_that_rejoins_without_one_of_its_disks_lags() {
    let (a, b) = sites();
    sync(&a, &b);
    b.run("mirror promote dr --force");
    a.run("disk remove log --with-snapshots --yes");

    a.run("mirror rejoin dr");

    paddock_known_issue::expect_failure("it seems whole", || assert!(group(&a).lagging, "it seems whole"));
}
