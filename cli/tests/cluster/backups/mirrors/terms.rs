//! Moves that are called off, disks that are replaced during one, and the times of points.

use std::fs;
use std::time::UNIX_EPOCH;

use super::surprises::{heal, shell, sites};
use super::{Counter, admits_a_guest, group, link_by_s3, moment_of, rehearsed_moment, sync};
use crate::backups::points::{objects, refused};
use crate::nbd::small_cluster;
use crate::rig::{Rig, succeed, until};

fn replace_disks(rig: &Rig) {
    for disk in super::DISKS {
        rig.run(&format!("disk remove {disk} --with-snapshots --yes"));
        rig.run(&format!("disk create {disk} 2M --label mirror=dr --label vm=db"));
    }
}

fn now() -> u64 {
    UNIX_EPOCH.elapsed().unwrap().as_secs()
}

#[test]
fn a_move_has_the_data_of_disks_that_have_replaced_demoted_ones() {
    let (a, b) = sites();
    Counter::at(&a, 0).count(5);
    a.run("mirror demote dr");
    sync(&b, &a);
    replace_disks(&a);
    Counter::at(&a, 0).count(9);

    a.run("mirror demote dr");
    b.run("mirror promote dr");

    assert_eq!(moment_of(&b, ""), 9);
}

#[test]
fn a_second_last_point_does_not_pass_for_the_first_although_the_store_has_forgotten_that() {
    let (a, b) = sites();
    Counter::at(&a, 0).count(5);
    a.run("mirror demote dr");
    b.run("mirror run --once");
    shell(&a, "rm -r store/_mirrors/dr/state");
    replace_disks(&a);
    Counter::at(&a, 0).count(9);
    refused(&a, "mirror demote dr", "not_demoted");

    refused(&b, "mirror promote dr", "not_demoted");

    a.run("mirror promote dr --force");
    heal(&a, &b);
    a.run("mirror demote dr");
    b.run("mirror promote dr");
    assert_eq!(moment_of(&b, ""), 9);
}

#[test]
fn disks_that_were_made_anew_after_a_move_rejoin_and_keep_their_data() {
    let (a, b) = sites();
    Counter::at(&a, 0).count(5);
    a.run("mirror demote dr");
    b.run("mirror promote dr");
    replace_disks(&a);
    Counter::at(&a, 0).count(9);

    a.run("mirror rejoin dr");

    heal(&b, &a);
    assert_eq!((rehearsed_moment(&a), moment_of(&a, "@diverged.2")), (5, 9));
}

#[test]
fn a_promotion_without_the_store_outranks_moves_that_the_old_source_has_called_off() {
    let (a, b) = sites();
    sync(&a, &b);
    shell(&a, "for _ in 1 2; do paddock mirror demote dr; paddock mirror promote dr; done; mv store away");
    b.run("mirror promote dr --force");
    Counter::at(&b, 0).count(5);
    shell(&a, "mv away store");

    b.run("mirror run --once");

    assert_eq!([group(&a).state, group(&b).state], ["split", "source"]);
    refused(&b, "mirror rejoin dr", "not_split");
    a.run("mirror rejoin dr");
    a.run("mirror run --once");
    assert_eq!(rehearsed_moment(&a), 5);
}

#[test]
fn a_demoted_site_that_is_promoted_without_the_store_is_not_told_to_yield() {
    let (a, b) = sites();
    a.run("mirror demote dr");
    shell(&b, "paddock mirror promote dr; paddock mirror demote dr; paddock mirror promote dr");
    shell(&a, "mv store away; paddock mirror promote dr --force; mv away store");
    Counter::at(&a, 0).count(5);

    a.attempt("mirror run --once");

    assert_eq!([group(&a).state, group(&b).state], ["source", "split"]);
    refused(&a, "mirror rejoin dr", "not_split");
    b.run("mirror rejoin dr");
    heal(&a, &b);
    assert_eq!(rehearsed_moment(&b), 5);
}

#[test]
fn a_move_is_not_called_off_by_a_listing_that_lacks_the_other_site_s_promotion() {
    let (a, b) = sites();
    a.run("mirror demote dr");
    let earlier = objects(&a, "/state/");
    b.run("mirror promote dr");
    for note in objects(&a, "/state/").into_iter().filter(|it| !earlier.contains(it)) {
        fs::remove_file(note).unwrap();
    }

    refused(&a, "mirror promote dr", "not_demoted");

    assert!(!admits_a_guest(&a));
}

/// A mount that caches its listings shows the same.
#[test]
fn a_standby_is_not_promoted_by_a_listing_from_before_the_move_was_called_off() {
    let (a, b) = (small_cluster(1), small_cluster(1));
    let (server, executioner) = link_by_s3([&a, &b], "");
    a.run("mirror demote dr");
    b.run("mirror run --once");
    // It lists the store's sign, reads that, and lists the notes.
    let promotion = executioner.pauses(&mut b.command("mirror promote dr"), 2).unwrap();
    a.run("mirror promote dr");
    succeed(&mut server.bash(&a, "rclone delete s3:backups/dr/_mirrors --include 'claim.*.2.*'"));

    promotion.resume();

    assert!(!promotion.finish().success() && !admits_a_guest(&b));
}

#[test]
fn neither_of_two_sites_that_were_both_forced_rejoins_without_force() {
    let (a, b) = sites();
    a.run("mirror demote dr");
    b.run("mirror run --once");
    shell(&a, "mv store away");
    for rig in [&a, &b] {
        rig.run("mirror promote dr --force");
    }
    shell(&a, "mv away store");
    Counter::at(&a, 0).count(5);

    for rig in [&a, &b] {
        rig.attempt("mirror run --once");
    }

    for rig in [&a, &b] {
        assert_eq!(group(rig).state, "split");
        refused(rig, "mirror rejoin dr", "may_be_live");
    }
    b.run("mirror rejoin dr --force");
    heal(&a, &b);
    assert_eq!(rehearsed_moment(&b), 5);
}

#[test]
fn a_new_cluster_follows_in_place_of_a_lost_source_whose_notes_stay() {
    let ((a, b), c) = (sites(), small_cluster(1));
    sync(&a, &b);
    b.run("mirror promote dr --force");
    Counter::at(&b, 0).count(5);
    shell(&c, &format!("cp {}/mirror.{{toml,key}} .", b.dir().display()));

    heal(&b, &c);
    b.run("mirror demote dr");
    c.run("mirror promote dr");

    assert_eq!(moment_of(&c, ""), 5);
    sync(&c, &b);
    assert_eq!([group(&a).state, group(&b).state, group(&c).state], ["split", "standby", "source"]);
}

#[test]
fn a_group_ends_although_a_promotion_of_it_was_once_taken_back() {
    let (a, b) = sites();
    sync(&a, &b);
    b.run("mirror promote dr --force");
    b.run("mirror rejoin dr --force");
    sync(&a, &b);

    shell(&a, "for it in data log; do paddock disk remove $it --with-snapshots --yes; done");
    sync(&a, &b);

    assert_eq!(group(&b).state, "ended");
}

#[test]
fn a_standby_dates_a_point_by_when_it_was_taken_although_its_number_is_no_time() {
    let (a, b) = sites();
    let ahead = "faketime -f +1d paddock mirror run --once; paddock mirror run --once";
    for script in [ahead, "paddock mirror demote dr; paddock mirror promote dr"] {
        let began = now();
        shell(&a, script);
        let ended = now();
        until("the point has been on its way", || now() > ended);

        b.run("mirror run --once");

        assert!(group(&b).as_of.is_some_and(|it| (began..=ended).contains(&it)), "{script}");
    }
}
