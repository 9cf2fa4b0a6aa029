//! Runners and commands that are killed or paused before each of their calls to the store and to the gateway.

use std::process::Stdio;
use std::thread;
use std::time::Duration;

use super::{Counter, admits_a_guest, group, link_by_s3, moment_of, rehearsed_moment, sync};
use crate::backups::READ_BYTES;
use crate::backups::executioner::Executioner;
use crate::backups::points::refused;
use crate::nbd::small_cluster;
use crate::rig::{Background, Rig, succeed, until};

/// A command whose connections to its gateway count as calls.
fn watched(rig: &Rig, executioner: &Executioner, line: &str) -> std::process::Command {
    rig.command(&format!("mirror {line} --socket {}", executioner.before_gateway_of(rig).display()))
}

/// The cluster may still be undoing what a killed runner had begun.
fn finish(rig: &Rig, line: &str) {
    until(line, || rig.attempt(line).status.success());
}

#[test]
fn a_runner_that_is_killed_at_any_step_at_either_site_leaves_a_whole_moment_and_goes_on() {
    let (a, b) = (small_cluster(1), small_cluster(1));
    let (_server, executioner) = link_by_s3([&a, &b], "");
    let mut guest = Counter::at(&a, 0);
    guest.count(300);
    a.run("mirror run --once");
    // Each of these goes on from where the last was killed.
    assert!(
        (0..)
            .take_while(|&calls| executioner.kills(&mut watched(&b, &executioner, "run --once"), calls))
            .count()
            > 5
    );

    let mut calls = 0;
    loop {
        let (earlier, last) = (guest.last, guest.count(2));
        let was_source_killed = executioner.kills(&mut watched(&a, &executioner, "run --once"), calls);
        finish(&a, "mirror run --once");
        let was_standby_killed = executioner.kills(&mut watched(&b, &executioner, "run --once"), calls);
        assert!([earlier, last].contains(&rehearsed_moment(&b)), "after {calls} calls");
        finish(&b, "mirror run --once");
        if !was_source_killed && !was_standby_killed {
            break;
        }
        calls += 1;
    }

    assert!(calls > 15, "only {calls} calls were seen");
    assert_eq!(rehearsed_moment(&b), guest.last);
    sync(&a, &b);
    for rig in [&a, &b] {
        assert!(rig.admin().disk("data").unwrap().snapshots.len() <= 2, "snapshots have piled up");
        rig.run("mirror verify dr");
    }
}

#[test]
fn a_demotion_and_a_promotion_that_are_killed_at_any_step_can_be_repeated_and_lose_nothing() {
    let sites = [small_cluster(1), small_cluster(1)];
    let (_server, executioner) = link_by_s3([&sites[0], &sites[1]], "");
    let (mut calls, mut last) = (0, 0);
    loop {
        let (source, standby) = (&sites[calls % 2], &sites[1 - calls % 2]);
        last = Counter::at(source, last).count(2);
        let mut was_killed = false;
        for (rig, line) in [(source, "demote dr"), (standby, "promote dr")] {
            was_killed |= executioner.kills(&mut watched(rig, &executioner, line), calls);
            rig.run(&format!("mirror {line}"));
        }
        assert_eq!(moment_of(standby, ""), last, "after {calls} calls");
        source.run("mirror run --once");
        assert_eq!(group(source).state, "standby");
        if !was_killed {
            break;
        }
        calls += 1;
    }
    assert!(calls > 15, "only {calls} calls were seen");
}

#[test]
fn a_runner_that_is_paused_at_any_step_across_a_promotion_changes_nothing_and_the_old_source_rejoins() {
    let sites = [small_cluster(1), small_cluster(1)];
    let (_server, executioner) = link_by_s3([&sites[0], &sites[1]], "");
    sync(&sites[0], &sites[1]);
    let (mut calls, mut applied) = (0, 0);
    loop {
        let (source, standby) = (&sites[calls % 2], &sites[1 - calls % 2]);
        let mut guest = Counter::at(source, applied);
        let sent = guest.count(2);
        source.run("mirror run --once");
        let diverged = guest.count(5);
        drop(guest);
        let Some(runner) = executioner.pauses(&mut watched(standby, &executioner, "run --once"), calls)
        else {
            break;
        };

        // Without the store, the paused runner's point stays its own to finish.
        standby.run(&format!("mirror promote dr --force --mirror-config {}", without_store(standby)));
        let promoted = moment_of(standby, "");
        assert!([applied, sent].contains(&promoted), "after {calls} calls");
        // The disks are unused and unchanged, so nothing but their marks stands in the way of the diff.
        runner.resume();
        runner.finish();

        assert_eq!(moment_of(standby, ""), promoted, "after {calls} calls");
        applied = Counter::at(standby, promoted).count(1);
        standby.run("mirror run --once");
        let term = group(source).term;
        executioner.kills(&mut watched(source, &executioner, "rejoin dr"), calls % 8);
        source.run("mirror rejoin dr");
        assert_eq!(moment_of(source, &format!("@diverged.{term}")), diverged);
        source.run("mirror run --once");
        calls += 1;
    }
    assert!(calls > 10, "only {calls} calls were seen");
}

#[test]
fn a_promotion_during_which_the_group_loses_a_disk_is_refused() {
    let (a, b) = (small_cluster(1), small_cluster(1));
    let (_server, executioner) = link_by_s3([&a, &b], "");
    let (mut source, mut standby, mut last) = (&a, &b, 0);
    for calls_move_off in [false, true] {
        for calls in 0.. {
            last = Counter::at(source, last).count(1);
            source.run("mirror demote dr");
            standby.run("mirror run --once");
            let promotion = executioner.pauses(&mut standby.command("mirror promote dr"), calls).unwrap();
            if admits_a_guest(standby) {
                promotion.resume();
                assert!(promotion.finish().success() && calls > 4, "only {calls} calls were seen");
                (source, standby) = (standby, source);
                sync(source, standby);
                break;
            }
            finish(standby, "disk remove log --with-snapshots --yes");
            promotion.resume();
            assert!(!promotion.finish().success(), "after {calls} calls");
            assert_eq!(group(standby).state, "standby");
            standby.run("trash restore log");
            // A standby that had taken the source's permit has let the source call the move off.
            if !calls_move_off && standby.attempt("mirror promote dr").status.success() {
                (source, standby) = (standby, source);
            } else {
                assert!(calls_move_off || calls > 4, "after {calls} calls");
                source.run("mirror promote dr");
            }
            assert_eq!(moment_of(source, ""), last, "after {calls} calls");
            assert!(!admits_a_guest(standby), "after {calls} calls");
            sync(source, standby);
        }
    }
}

/// The test deletes all that the standby has told the store, as a listing from a cache would lack it.
#[test]
fn a_move_is_not_called_off_beside_a_promotion_whose_claim_has_been_withdrawn() {
    let (a, b) = (small_cluster(1), small_cluster(1));
    let (server, executioner) = link_by_s3([&a, &b], "");
    let (mut source, mut standby) = (&a, &b);
    for calls in 0.. {
        source.run("mirror demote dr");
        standby.run("mirror run --once");
        let paused = executioner.pauses(&mut source.command("mirror promote dr"), calls).unwrap();
        if !standby.attempt("mirror promote dr").status.success() {
            assert!(calls > 3, "only {calls} calls were seen");
            break;
        }
        let site = standby.admin().cluster().to_string();
        let script = format!("rclone delete s3:backups/dr/_mirrors --include '*.{site}.*'");
        succeed(&mut server.bash(standby, &script));

        paused.resume();

        assert!(!paused.finish().success() && !admits_a_guest(source), "after {calls} calls");
        (source, standby) = (standby, source);
        sync(source, standby);
    }
}

#[test]
fn a_move_can_be_called_off_although_an_interrupted_promotion_has_taken_the_source_s_permit() {
    let (a, b) = (small_cluster(1), small_cluster(1));
    let (server, executioner) = link_by_s3([&a, &b], "");
    a.run("mirror demote dr");
    b.run("mirror run --once");
    let script = "rclone lsf -R s3:backups/dr/_mirrors --include 'permit.*.demoted' --files-only";
    for calls in 0.. {
        assert!(executioner.kills(&mut b.command("mirror promote dr"), calls));
        if succeed(&mut server.bash(&b, script)).is_empty() {
            break;
        }
    }
    a.run("mirror run --once");
    refused(&a, "mirror promote dr", "not_demoted");
    finish(&b, "disk remove log --with-snapshots --yes");

    b.run("mirror run --once");
    b.run("trash restore log");
    a.run("mirror promote dr");

    refused(&b, "mirror promote dr", "not_demoted");
}

#[test]
fn a_demotion_sends_only_changes_although_the_service_drops_their_bases_at_any_of_its_steps() {
    let (a, b) = (small_cluster(1), small_cluster(1));
    let (_server, executioner) = link_by_s3([&a, &b], "");
    let mut last = Counter::at(&a, 0).count(200);
    sync(&a, &b);
    let read = a.metric("g1", READ_BYTES);
    for calls in 3..9 {
        a.run("mirror run --once");
        let demotion = executioner.pauses(&mut a.command("mirror demote dr"), calls).unwrap();
        sync(&b, &a);
        demotion.resume();
        assert!(demotion.finish().success(), "after {calls} calls");
        a.run("mirror promote dr");
        last = Counter::at(&a, last).count(1);
    }

    let blocks = (a.metric("g1", READ_BYTES) - read) / 4096;
    assert!(blocks < 100, "the disks were copied in full: {blocks} blocks were read");
}

#[test]
fn only_one_site_opens_a_demoted_group_although_either_s_promotion_is_paused_at_any_step() {
    let sites = [small_cluster(1), small_cluster(1)];
    let (_server, executioner) = link_by_s3([&sites[0], &sites[1]], "");
    let (mut source, mut standby) = (&sites[0], &sites[1]);
    let mut last = 0;
    for calls_move_off in [false, true] {
        for calls in 0.. {
            last = Counter::at(source, last).count(1);
            source.run("mirror demote dr");
            standby.run("mirror run --once");
            let (slow, quick) = if calls_move_off { (source, standby) } else { (standby, source) };
            let paused = executioner.pauses(&mut slow.command("mirror promote dr"), calls);
            let was_paused = paused.is_some();

            quick.attempt("mirror promote dr");
            if let Some(paused) = paused {
                paused.resume();
                paused.finish();
            }

            assert_ne!(admits_a_guest(source), admits_a_guest(standby), "after {calls} calls");
            if admits_a_guest(standby) {
                (source, standby) = (standby, source);
            }
            assert_eq!(moment_of(source, ""), last, "after {calls} calls");
            sync(source, standby);
            if !was_paused {
                assert!(calls > 4, "only {calls} calls were seen");
                break;
            }
        }
    }
}

#[test]
fn a_forced_promotion_gets_the_stored_points_although_the_store_fails_for_a_while() {
    let (a, b) = (small_cluster(1), small_cluster(1));
    let (_server, executioner) = link_by_s3([&a, &b], "");
    sync(&a, &b);
    Counter::at(&a, 0).count(5);
    a.run("mirror run --once");
    executioner.cut(Some("GET /"));

    let promotion = Background::spawn(b.command("mirror promote dr --force").stdout(Stdio::null()));
    // The store fails for longer than other commands wait.
    thread::sleep(Duration::from_secs(12));
    executioner.cut(None);

    assert!(promotion.finish().success());
    assert_eq!(moment_of(&b, ""), 5);
}

/// A copy of the site's configuration whose store is an empty folder.
fn without_store(rig: &Rig) -> String {
    let script = r#"umask 077; mkdir -p empty; sed 's/^store = .*/store = "empty"/' mirror.toml > lost.toml"#;
    succeed(&mut crate::backups::bash(rig, script));
    rig.dir().join("lost.toml").display().to_string()
}
