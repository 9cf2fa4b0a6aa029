//! Derives the new state, and takes a node's files through their steps.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::FileExt;

use paddock_membership::Standing;
use paddock_types::{NodeId, SlotId};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::OldCluster;
use crate::{Error, Options, Plan, Summary, old, plan, state, weights};

#[test]
fn a_plan_needs_a_current_summary_of_every_node_in_any_order() {
    let mut summaries = OldCluster::new("varied").summaries(&[]);
    assert!(summaries.iter().any(|it| it.log_end() != summaries[0].log_end()), "the logs end alike");
    let plan = Plan::new(&summaries).unwrap();
    assert_eq!(plan.moving_slots, 0);
    for _ in 0..summaries.len() {
        summaries.rotate_left(1);
        assert!(Plan::new(&summaries).unwrap().log(0) == plan.log(0));
        let refusal = Plan::new(&summaries[1..]);
        assert!(matches!(refusal, Err(Error::MissingNodes(names)) if names == [summaries[0].name()]));
    }
    summaries[0].watermark.boot.0 -= 1;
    assert!(matches!(Plan::new(&summaries), Err(Error::StaleSummary(name)) if name == "n1"));
}

#[test]
fn nodes_are_left_out_only_if_all_others_agree_and_the_cluster_can_do_without_them() {
    let cluster = OldCluster::new("varied");
    let refusal = |summaries: &[Summary]| Plan::new(summaries).err().unwrap().to_string();
    let (all, others) = (cluster.summaries(&[]), cluster.summaries(&["n2"]));
    let log = Plan::new(&others).unwrap().log(0);
    assert!(Plan::new(&[&others[..], &all[1..2]].concat()).unwrap().log(0) == log);
    assert!(refusal(&[&others[..1], &all[1..]].concat()).contains("needs the data of n3,n4"));
    assert!(refusal(&cluster.summaries(&["n1"])).contains("n2 did not stop cleanly"));
    assert!(refusal(&cluster.summaries(&["n1", "n2", "n3"])).contains("no majority"));
    assert!(refusal(&cluster.summaries(&["n9"])).contains("no node named n9"));

    cluster.open("n1", &["n2"]).unwrap().prepare(&Options::default()).unwrap();
    assert!(*cluster.open("n1", &[]).unwrap().summary() == others[0], "n1 has taken its word back");
}

#[test]
fn a_replica_with_writes_that_were_ruled_out_loses_its_seats_and_the_jobs_go_on() {
    let summaries = OldCluster::new("stuck").summaries(&["n3"]);
    let old = summaries[0].parse_log().unwrap().replay();
    let history = |name| &old.disk_named(name).unwrap().history;
    let is_stuck = [
        history("unclean").exclusion.is_some(),
        !history("left-out").left_out.is_empty(),
        history("coalescing").sealed.iter().any(|&layer| old.lies_under_reopened(layer)),
        history("flattening").flattening,
    ];
    assert_eq!(is_stuck, [true; 4], "the archive lacks a case");

    let state = Plan::new(&summaries).unwrap().state;
    for name in ["unclean", "left-out"] {
        for slot in state.disk_named(name).unwrap().slots() {
            let standing = |node| state.slot(slot).unwrap().standing_of(state::drive_of(NodeId::of(node)));
            let expected = [Standing::Verified, Standing::Verified, Standing::Lost];
            assert_eq!(["n1", "n2", "n3"].map(standing), expected.map(Some), "{name}");
        }
    }
    assert!(state.has_lost_data_on(state::drive_of(NodeId::of("n3"))), "its seats may never be levelled");
    assert_eq!(state.disk_named("unclean").unwrap().history.pending.as_deref(), Some("pending"));
    assert!(state.disk_named("flattening").unwrap().history.transfer.is_some());
}

#[test]
fn a_drive_that_has_not_rejoined_since_a_forced_quorum_is_unverified() {
    let mut old = OldCluster::new("varied").summaries(&[])[0].parse_log().unwrap().replay();
    let (position, term) = (old.position.next(), 1 << 44);
    old.apply(&old::membership::Entry { position, term, proposals: Vec::new() });
    let state = state::convert(&old, &BTreeMap::new(), &BTreeMap::new());
    state.check_invariants();
    for (slot, _) in state.slots() {
        assert_eq!(state.slot(slot).unwrap().seats.map(|it| it.standing), [Standing::Unverified; 3]);
    }
    let refusal = plan::check(&old, &BTreeMap::new(), &["n2".into()].into()).unwrap_err();
    assert!(refusal.to_string().contains("was unverified"));
}

#[test]
fn a_repeat_keeps_what_is_prepared_unless_the_store_has_changed() {
    let cluster = OldCluster::new("varied");
    let reads_data = || {
        let has_read = Cell::new(false);
        let options = Options { report: &|_, _, _| has_read.set(true), ..Options::default() };
        cluster.open("n1", &[]).unwrap().prepare(&options).unwrap();
        has_read.get()
    };
    let old_store = fs::read(cluster.file("n1/data/store")).unwrap();
    assert_eq!([reads_data(), reads_data()], [true, false]);
    fs::write(cluster.file("n1/data/store"), old_store).unwrap();
    assert!(reads_data());
}

#[test]
fn an_overflow_area_in_use_is_refused_and_so_are_damaged_logs_without_a_majority_of_whole_ones() {
    let cluster = OldCluster::new("varied");
    let overwrite = |path: &str, offset| {
        fs::File::options().write(true).open(cluster.file(path))?.write_all_at(b"damage", offset)
    };
    overwrite("n3/data/events", 2000).unwrap();
    assert!(Plan::new(&cluster.summaries(&[])).is_ok());
    ["n1/data/events", "n2/data/events"].iter().for_each(|path| overwrite(path, 2000).unwrap());
    assert!(matches!(Plan::new(&cluster.summaries(&[])), Err(Error::NeedsOldProgram { .. })));
    overwrite("n1/data/store.overflow", 0).unwrap();
    assert!(matches!(cluster.open("n1", &[]), Err(Error::NeedsOldProgram { .. })));
    // The pages in the overflow area may be the checkpoint records.
    [1, 17].iter().for_each(|page| overwrite("n1/data/store", page * 4096).unwrap());
    assert!(matches!(cluster.open("n1", &[]), Err(Error::NeedsOldProgram { .. })));
}

#[test]
fn a_log_that_may_lack_entries_which_its_node_acknowledged_counts_towards_no_majority() {
    let sound = OldCluster::new("stuck").summaries(&["n3"]);
    let log = sound[0].parse_log().unwrap();
    let (term, end) = log.end();
    for (claim, counts) in [(Some((term, end)), true), (Some((term, end.next())), false), (None, false)] {
        // A change with no newcomers and no entries.
        let body = postcard::to_stdvec(&((term, 0u64), claim, log.boot, 0u8, 0u8)).unwrap();
        let length = body.len() as u64;
        let head = [length, xxh3_64(&length.to_le_bytes()), xxh3_64_with_seed(&body, log.cluster().0)];
        let mut summaries = sound.clone();
        summaries[0].log.extend(head.into_iter().flat_map(u64::to_le_bytes).chain(body));
        assert_eq!(Plan::new(&summaries).is_ok(), counts, "{claim:?}");
    }
}

#[test]
fn a_node_follows_no_plan_of_a_node_that_it_does_without_nor_one_from_before_the_old_program_last_ran() {
    let cluster = OldCluster::new("varied");
    let (all, folder) = (cluster.summaries(&[]), cluster.file("summaries"));
    let plan = Plan::new(&all).unwrap();
    plan.save_in(&folder, "n2").unwrap();
    let find = |own: &[Summary]| Plan::find(own, plan.state.settings().cluster, &folder);
    assert!(find(&all[..1]).unwrap().log(0) == plan.log(0));
    assert!(matches!(find(&cluster.summaries(&["n2"])[..1]), Err(Error::MissingNodes(_))));
    let mut later = all[0].clone();
    later.watermark.boot = plan.state.epoch().next();
    assert!(matches!(find(&[later]), Err(Error::MissingNodes(_))));
}

#[test]
fn the_last_of_three_nodes_cannot_switch_if_one_is_dead_and_one_switched_before_the_old_program_last_ran() {
    let cluster = OldCluster::new("stuck");
    let (early, folder) = (Plan::new(&cluster.summaries(&[])).unwrap(), cluster.file("summaries"));
    early.save_in(&folder, "n2").unwrap();
    cluster.summaries(&[]).iter().for_each(|summary| summary.save_in(&folder).unwrap());
    for (without, expected) in [(&["n3"][..], "needs the data of n2"), (&["n2", "n3"], "no majority")] {
        let mut last = cluster.summaries(without).remove(0);
        last.watermark.boot = early.state.epoch().next();
        let refusal =
            Plan::find(&[last], early.state.settings().cluster, &folder).err().map(|it| it.to_string());
        paddock_known_issue::expect_failure(expected, || assert_eq!(refusal, None));
    }
}

#[test]
fn only_a_command_that_names_absent_nodes_vouches_for_a_voter_s_log() {
    let plan = Plan::new(&OldCluster::new("stuck").summaries(&["n3"])).unwrap();
    let has_note =
        |node, absent: &[&str]| plan.note(node, &absent.iter().map(|&it| it.into()).collect()).is_some();
    assert_eq!([has_note("n1", &["n3"]), has_note("n1", &[]), has_note("n3", &["n2"])], [true, false, false]);
}

#[test]
fn every_state_that_the_old_clusters_went_through_is_refused_or_converts_to_a_sound_one() {
    for archive in ["varied", "full", "stuck"] {
        let log = OldCluster::new(archive).open("n2", &[]).unwrap().summary().log.clone();
        let mut outcomes = BTreeMap::new();
        for log in (0..=log.len()).step_by(24).filter_map(|length| old::log::Log::parse(&log[..length])) {
            outcomes.entry(log.end()).or_insert_with(|| {
                let (old, none) = (log.replay(), BTreeMap::new());
                let convert = |()| state::convert(&old, &none, &BTreeMap::new()).check_invariants();
                plan::check(&old, &none, &BTreeSet::new()).map(convert).is_ok()
            });
        }
        assert!(outcomes.values().filter(|&&converts| converts).count() > 30, "{archive}");
    }
}

#[test]
fn no_slot_changes_its_target_whatever_the_old_weights_and_sizes() {
    // Zones, and a pattern of weights and sizes in TB that repeats over the nodes.
    let clusters: [(_, _, &[_]); 7] = [
        (9, 3, &[(100, 8)]),
        (9, 3, &[(100, 4), (100, 15)]),
        (5, 4, &[(100, 8)]),
        (4, 4, &[(100, 8), (100, 8), (100, 8), (50, 4)]),
        (7, 7, &[(100, 4), (250, 8), (30, 15)]),
        (19, 5, &[(100, 4), (200, 8)]),
        (60, 10, &[(100, 4), (100, 8), (170, 15)]),
    ];
    for (count, zones, pattern) in clusters {
        let nodes = Vec::from_iter((0..count).zip(pattern.iter().cycle()).map(|(n, &(weight, size))| {
            weights::Node {
                id: NodeId::of(&format!("n{n}")),
                zone: format!("z{}", n % zones),
                weight,
                capacity_bytes: size * 1_000_000_000_000,
            }
        }));
        let candidates = nodes.iter().map(|it| old::placement::Candidate {
            node: it.id,
            zone: &it.zone,
            weight: it.weight,
        });
        let placement = old::placement::Placement::new(candidates);
        let slots = Vec::from_iter((0..5000).map(SlotId).map(|slot| (slot, placement.target(slot))));
        let (found, moving) = weights::fit(&nodes, &slots);
        println!(
            "{count} nodes in {zones} zones: mean weight {}",
            found.values().sum::<u32>() as usize / count
        );
        assert_eq!(moving, 0, "{count} nodes in {zones} zones");
    }
}
