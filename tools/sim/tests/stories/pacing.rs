//! Lost copies are made before slots are rebalanced, and status says truly how long that takes.

use std::time::Duration;

use paddock_membership::{Command, Intent};
use paddock_sim::story::{Cluster, Ending, Sim};
use paddock_types::{OBJECT_BLOCKS, OBJECT_BYTES, SlotId};

use crate::{minutes, set_intent};

/// Each of the disk's slots has the same amount of data, and all have 16 MiB.
fn filled(nodes: usize) -> Cluster {
    let mut cluster = Sim::new().nodes(nodes).auditing_one_write_in(1000).start();
    let first = cluster.create_disk_of("web-1", 16 * OBJECT_BYTES);
    let guest = cluster.open(cluster.gateway(1), first);
    for object in 0..16 {
        let write =
            cluster.begin_long_write(guest, first.plus(object * u64::from(OBJECT_BLOCKS)), 256, "monday");
        cluster.finish(write).unwrap();
    }
    cluster.settle();
    cluster
}

/// All its fills are open at once, so none of them ends until the last seconds.
#[test]
fn status_says_how_long_a_wiped_drive_s_fill_will_take_or_else_nothing() {
    let mut cluster = filled(3);
    let (wiped, witness) = (cluster.nodes()[2], cluster.nodes()[0]);
    cluster.wipe(wiped);
    cluster.limit_resyncs_to(wiped, 128 << 10);
    cluster.start(wiped);
    let mut estimates = Vec::new();
    while cluster.state().moves().next().is_some() {
        estimates.push(cluster.health(witness).time_to_move);
        cluster.run_for(Duration::from_secs(1));
    }

    assert!(estimates.iter().flatten().count() > 100, "{estimates:?}");
    for (actual, estimate) in (0..).zip(estimates.iter().rev()) {
        let is_close = |it: Duration| it.as_secs().abs_diff(actual) <= actual / 2 + 10;
        assert!(estimate.is_none_or(is_close), "{estimates:?}");
    }
}

#[test]
fn a_lost_copy_is_made_before_the_slots_that_were_already_moving_to_its_drive() {
    let mut cluster = filled(7);
    let slot_count = |node| cluster.state().host_slot_count(cluster.id(node));
    let heavy = cluster.nodes().into_iter().min_by_key(|&node| slot_count(node)).unwrap();
    cluster.command(Command::CapRecovery(Some(64 << 10)));
    cluster.command(Command::SetWeight { node: cluster.id(heavy), weight: 100_000 });
    cluster.wait_until(|cluster| cluster.state().moves().count() >= 2);

    // Otherwise the lowest slot would come first.
    let slots = Vec::from_iter(cluster.state().moves().map(|(slot, _)| slot));
    let (last, state) = (*slots.last().unwrap(), cluster.state().clone());
    let outgoing = |slot| state.slot(slot).unwrap().outgoing().unwrap();
    let whole = Vec::from_iter(slots.into_iter().filter(|&slot| !state.is_holder(outgoing(last), slot)));
    let dead = cluster.nodes().into_iter().find(|&node| cluster.id(node) == outgoing(last).host()).unwrap();
    cluster.stop(dead, Ending::Goodbye);
    set_intent(&mut cluster, dead, Intent::Remove);

    let has_moved =
        |cluster: &Cluster, slot: SlotId| cluster.state().is_holder(cluster.id(heavy).drive(1), slot);
    assert!(cluster.comes_within(minutes(10), |cluster| has_moved(cluster, last)));
    assert!(!whole.is_empty() && whole.iter().all(|&slot| !has_moved(&cluster, slot)));
}
