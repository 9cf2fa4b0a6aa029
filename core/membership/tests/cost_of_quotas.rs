//! What a project's quota costs each of its commands. The test has a program of its own, since it counts all allocations.

mod cluster;

use std::alloc::System;

use cluster::*;
use paddock_membership::*;
use stats_alloc::{INSTRUMENTED_SYSTEM, Region, StatsAlloc};

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

/// Each disk has the layer of a removed snapshot, so that adding it to the footprint takes an allocation.
fn allocations_of_a_label(disks: usize, quota: Option<u64>) -> usize {
    let mut cluster = Cluster::new(3, 3);
    for number in 0..disks {
        let name = format!("web-{number}");
        let mut creation = Command::create_disk(&name, 1 << 20);
        creation.default_to_project("shop");
        cluster.command(creation).unwrap();
        let disk = cluster.disk(&name).id;
        cluster.command(Command::Snapshot { disk, name: "brief".into() }).unwrap();
        cluster.command(Command::RemoveSnapshot { disk, name: "brief".into() }).unwrap();
    }
    cluster.command(Command::SetQuota { project: "shop".into(), bytes: quota }).unwrap();
    let set = Labels::from_iter([Label::new("tier", "gold")]);
    let label = Command::LabelDisk { disk: cluster.disk("web-0").id, set, unset: Vec::new() };
    let from =
        Provenance { seen: cluster.state.position(), era: None, caller: Some(admin_of("shop")), time: 0 };
    let event = cluster.state.event_for(label, from);

    let region = Region::new(ALLOCATOR);
    cluster.order(event).unwrap();
    region.change().allocations
}

#[test]
fn a_label_costs_a_project_with_a_quota_no_more_for_its_other_disks() {
    let growth = |quota| allocations_of_a_label(300, quota).saturating_sub(allocations_of_a_label(30, quota));
    assert!(growth(None) < 100);

    let growth = growth(Some(1000 * GIB));
    assert!(growth < 100, "{growth} more allocations for 270 more disks");
}
