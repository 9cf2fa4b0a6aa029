//! Operators' commands about nodes, drives and recovery.

use std::time::Duration;

use paddock_placement::SLOT_COUNT;
use paddock_state_base::words::{flag, span};
use paddock_state_base::{Feature, Format, Topic};
use paddock_types::{DriveId, NodeId};

use crate::{Conversion, ENCRYPTED_DRIVES, Intent, POOLS, RECORDED_LOSSES, Settings, Topology};

pub type Rules<'a> = paddock_state_base::Rules<'a, Topology>;

pub fn set_intent(node: NodeId, intent: Intent) -> Rules<'static> {
    let verb = match intent {
        Intent::Serve => "undrain",
        Intent::Drain => "drain",
        Intent::Remove => "remove",
    };
    Rules::new(
        Format::ANY,
        move |state| format!("node {verb} {}", state.name_of(node)),
        move |change| change.set_intent(node, intent),
    )
    .sets(intent_of(node))
}

pub fn remove_node(node: NodeId, force: bool, clock: u64) -> Rules<'static> {
    Rules::new(
        Format::ANY,
        move |state| format!("node remove {}{}", state.name_of(node), flag("--force", force)),
        move |change| change.remove_node(node, force, clock),
    )
    .sets(intent_of(node))
}

pub fn set_weight(node: NodeId, weight: u32) -> Rules<'static> {
    Rules::new(
        Format::ANY,
        move |state| format!("node weight {} {weight}", state.name_of(node)),
        move |change| change.set_weight(node, weight),
    )
    .sets(Topic::of("the weight of a node", node.0))
}

pub fn set_zone(node: NodeId, zone: &str) -> Rules<'_> {
    Rules::new(
        Format::ANY,
        move |state| format!("node zone {} {zone}", state.name_of(node)),
        move |change| change.set_zone(node, zone),
    )
    .sets(Topic::of("the zone of a node", node.0))
    .costs(|_| SLOT_COUNT as usize)
}

pub fn set_pool(node: NodeId, pool: &str) -> Rules<'_> {
    Rules::new(
        POOLS.format(),
        move |state| format!("node pool {} {pool}", state.name_of(node)),
        move |change| change.set_pool(node, pool),
    )
    .sets(Topic::of("the pool of a node", node.0))
}

pub fn create_pool(name: &str, drives: u32) -> Rules<'_> {
    Rules::new(
        POOLS.format(),
        move |_| format!("pool create {name} --drives {drives}"),
        move |change| change.create_pool(name, drives),
    )
    .sets(existence_of_pool(name))
}

pub fn remove_pool(name: &str) -> Rules<'_> {
    Rules::new(POOLS.format(), move |_| format!("pool remove {name}"), move |change| change.remove_pool(name))
        .sets(existence_of_pool(name))
}

pub fn remove_drive(drive: DriveId, force: bool) -> Rules<'static> {
    Rules::new(
        Format::ANY,
        move |state| format!("drive remove {}{}", state.drive_label(drive), flag("--force", force)),
        move |change| change.remove_drive(drive, force),
    )
    .sets(removal_of(drive))
}

pub fn keep_drive(drive: DriveId) -> Rules<'static> {
    Rules::new(
        Format::ANY,
        move |state| format!("drive keep {}", state.drive_label(drive)),
        move |change| change.keep_drive(drive),
    )
    .sets(removal_of(drive))
}

pub fn encrypt_drive(drive: DriveId, how: Conversion) -> Rules<'static> {
    Rules::new(
        ENCRYPTED_DRIVES.format(),
        move |state| {
            format!(
                "drive encrypt {}{}",
                state.drive_label(drive),
                flag("--force", how == Conversion::InPlace)
            )
        },
        move |change| change.encrypt_drive(drive, how),
    )
    .sets(removal_of(drive))
}

pub fn release_drive(drive: DriveId) -> Rules<'static> {
    Rules::new(
        RECORDED_LOSSES.format(),
        move |state| format!("drive release {}", state.drive_label(drive)),
        move |change| {
            change.release_drive(drive);
            Ok(())
        },
    )
    .overtaken_if(move |state, seen| state.returned_stores(drive).any(|(_, returned)| returned > seen))
}

pub fn begin_maintenance(
    nodes: &[NodeId],
    lasts: Duration,
    grace: Option<Duration>,
    renews: bool,
) -> Rules<'_> {
    Rules::new(
        Format::ANY,
        |state| format!("maintenance begin {}", state.names_of(nodes)),
        move |change| change.begin_maintenance(nodes, lasts, grace, renews),
    )
    .depends_on(reservations_of(nodes))
    .dropped()
    .costs(|_| SLOT_COUNT as usize)
}

pub fn end_maintenance(nodes: &[NodeId]) -> Rules<'_> {
    Rules::new(
        Format::ANY,
        |state| format!("maintenance end {}", state.names_of(nodes)),
        |change| change.end_maintenance(nodes),
    )
    .decides(reservations_of(nodes))
    .overtaken_if(|state, seen| {
        nodes
            .iter()
            .filter_map(|&node| state.member(node)?.maintenance)
            .any(|reservation| reservation.since > seen)
    })
}

pub fn set_grace(grace: Duration) -> Rules<'static> {
    Rules::new(
        Format::ANY,
        move |_| format!("recovery grace {}", span(grace)),
        move |change| {
            Settings::check_grace(grace, change.state.settings.lease)?;
            change.state.settings.grace = grace;
            Ok(())
        },
    )
    .sets(Topic::new("the grace period"))
}

pub fn pause_recovery(paused: bool) -> Rules<'static> {
    Rules::new(
        Format::ANY,
        move |_| format!("recovery {}", if paused { "pause" } else { "resume" }),
        move |change| {
            change.state.settings.recovery.paused = paused;
            Ok(())
        },
    )
    .sets(Topic::new("the pause of recovery"))
}

pub fn cap_recovery(cap: Option<u64>) -> Rules<'static> {
    Rules::new(
        Format::ANY,
        move |_| cap.map_or("recovery cap none".into(), |cap| format!("recovery cap {cap}")),
        move |change| {
            change.state.settings.recovery.cap_bytes_per_second = cap;
            Ok(())
        },
    )
    .sets(Topic::new("the cap on recovery"))
}

/// The acceptance of whole copies need not wait for the grace period.
const WHOLE_COPIES_DELAY: Feature = Feature::since(Format::FOURTH);
const TRUST_IN_WHOLE_COPIES: &str = "the trust in whole copies";

pub fn trust_whole_copies(trusts: bool) -> Rules<'static> {
    Rules::new(
        Format::ANY,
        move |_| format!("recovery whole-copies {}", if trusts { "accept" } else { "wait" }),
        move |change| {
            let recovery = &mut change.state.settings.recovery;
            (recovery.trusts_whole_copies, recovery.whole_copies_after) = (trusts, None);
            Ok(())
        },
    )
    .sets(Topic::new(TRUST_IN_WHOLE_COPIES))
}

pub fn trust_whole_copies_after(delay: Duration) -> Rules<'static> {
    Rules::new(
        WHOLE_COPIES_DELAY.format(),
        move |_| format!("recovery whole-copies accept --after {}", span(delay)),
        move |change| {
            let recovery = &mut change.state.settings.recovery;
            (recovery.trusts_whole_copies, recovery.whole_copies_after) = (true, Some(delay));
            Ok(())
        },
    )
    .sets(Topic::new(TRUST_IN_WHOLE_COPIES))
}

fn existence_of_pool(name: &str) -> Topic<'_> {
    Topic::new("the existence of a pool").named(name)
}

fn intent_of(node: NodeId) -> Topic<'static> {
    Topic::of("the intent for a node", node.0)
}

fn removal_of(drive: DriveId) -> Topic<'static> {
    Topic::of("the removal of a drive", drive.to_bits())
}

fn reservations_of(nodes: &[NodeId]) -> impl Iterator<Item = Topic<'_>> {
    nodes.iter().map(|node| Topic::of("the reservation of a node", node.0))
}
