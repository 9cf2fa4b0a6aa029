//! What the heartbeats say against stopping a wave of nodes.
//!
//! Every write needs both other replicas while the wave is down. The state knows which nodes are absent or catching
//! up, and [`State::check_wave`] refuses for those. Only the reports show a node that is up and yet cannot take writes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use paddock_membership::{MemberState, Missing, Reports, Spares, State, StoreReport, store_of};
use paddock_types::{DriveId, GatewayId, NodeId, Peer};

use crate::culprits::Culprits;
use crate::hints;

/// From here on a store has little but its reserve left, which guests' new writes may not use.
const FULL_PERCENT: u8 = 95;

pub(crate) fn is_full(store: &StoreReport) -> bool {
    store.utilization.limits().iter().any(|&(_, percent)| percent >= FULL_PERCENT)
}

/// Each node with a few words that say why it is one of them.
type ReliedOn = BTreeMap<NodeId, &'static str>;

/// The present nodes that must do without the wave.
pub fn relied_on_without(state: &State, wave: &[NodeId]) -> ReliedOn {
    // A node that is out is not reserved, and need not be in the zone of the others.
    let named = || wave.iter().filter_map(|&node| state.member(node));
    let is_all_out = named().all(|member| member.state == MemberState::Out);
    let stopping = named().filter(|member| is_all_out || member.state != MemberState::Out);
    let mut zones = BTreeMap::<_, BTreeSet<_>>::new();
    for member in stopping {
        zones.entry(member.pool).or_default().insert(&member.zone);
    }
    let zones =
        Vec::from_iter(zones.into_iter().map(|(pool, zones)| (state.pools_rebooting_with(pool), zones)));
    let elsewhere = state.members().filter(|(_, it)| {
        zones.iter().any(|(pools, zones)| pools.contains(it.pool) && !zones.contains(&it.zone))
    });
    // After a change of a node's zone, a slot has two replicas in one zone until it has moved.
    let conflicts = state.zone_conflicts().filter_map(|slot| state.replicas_of(slot));
    let sharing = conflicts
        .map(|replicas| replicas.map(DriveId::host))
        .filter(|replicas| replicas.iter().any(|node| wave.contains(node)))
        .flatten();
    sharing
        .map(|node| (node, "with copies of the same slots"))
        .chain(elsewhere.map(|(node, _)| (node, "in another zone")))
        .filter(|&(node, _)| state.is_host_present(node) && !wave.contains(&node))
        .collect()
}

/// Why guests would wait or get an error if the wave stopped now, if they would. The reports must cover every write from
/// before the request, which was `asked` this long ago. A caller that has `waited` long enough, over all its requests, no
/// longer believes a gateway without disks. One with disks is always believed, since its guests would stall.
pub fn reason_not_to_stop(
    state: &State,
    reports: &Reports,
    wave: &[NodeId],
    asked: Duration,
    waited: Duration,
) -> Option<String> {
    let (relied_on, culprits) = (relied_on_without(state, wave), Culprits::of(state, reports));
    let stores = stores_of(&relied_on, state, reports);
    lasting_trouble(state, wave, &relied_on, &stores, &culprits)
        .or_else(|| slowness(state, &relied_on, &culprits))
        .or_else(|| missed_writes(state, reports, wave, &relied_on, &stores, (asked, waited)))
}

/// The same for a wave that stops only once it has stand-ins. If every slot can have one, a replica that is slow or has
/// missed writes is no reason.
///
/// The third replica and the stand-in are a quorum without it, and the levelling brings it the writes that it has missed.
/// Among a thousand hosts some are nearly always slow, so no wave could begin otherwise.
pub fn reason_not_to_reserve(
    state: &State,
    reports: &Reports,
    wave: &[NodeId],
    asked: Duration,
    waited: Duration,
) -> Option<String> {
    // The reservation awaits no levelling in a slot in which the wave only stands in.
    let stands_in = wave.iter().any(|&node| state.host_stand_in_count(node) > 0);
    if stands_in || !has_zone_to_spare(state, reports, wave) {
        return reason_not_to_stop(state, reports, wave, asked, waited);
    }
    let (relied_on, culprits) = (relied_on_without(state, wave), Culprits::of(state, reports));
    lasting_trouble(state, wave, &relied_on, &stores_of(&relied_on, state, reports), &culprits)
        .or_else(|| hints::unheard(state, reports).first().map(|&gateway| misses_a_node(state, gateway)))
}

/// Whether every slot of the wave can have a stand-in outside the wave's zones.
fn has_zone_to_spare(state: &State, reports: &Reports, wave: &[NodeId]) -> bool {
    let stopping = || wave.iter().filter_map(|&node| state.member(node));
    let zones = BTreeSet::from_iter(stopping().map(|member| &member.zone));
    let mut unfit = state.crowded_nodes(reports, Spares::CROWDED_PERCENT);
    unfit.extend(state.members().filter(|(_, it)| zones.contains(&it.zone)).map(|(node, _)| node));
    unfit.sort_unstable();
    let spares = Spares::of(state, &unfit);
    BTreeSet::from_iter(stopping().map(|member| member.pool))
        .into_iter()
        .all(|it| spares.suit_any_slot_of(it))
}

/// The reports of those nodes' drives that have slots.
fn stores_of(relied_on: &ReliedOn, state: &State, reports: &Reports) -> Vec<(DriveId, StoreReport)> {
    let drives = relied_on.keys().flat_map(|&node| state.drives_of(node)).map(|(drive, _)| drive);
    let drives = drives.filter(|&drive| state.slot_count(drive) > 0);
    drives.filter_map(|drive| Some((drive, store_of(reports, drive)?))).collect()
}

fn describe(state: &State, relied_on: &ReliedOn, drive: DriveId) -> String {
    format!("{}, {},", state.drive_name(drive), relied_on[&drive.host()])
}

/// A full drive or a broken link, which a levelling may not get past.
fn lasting_trouble(
    state: &State,
    wave: &[NodeId],
    relied_on: &ReliedOn,
    stores: &[(DriveId, StoreReport)],
    culprits: &Culprits,
) -> Option<String> {
    if let Some(&(drive, _)) = stores.iter().find(|(_, store)| is_full(store)) {
        return Some(format!("{} is full", describe(state, relied_on, drive)));
    }
    let needs_its_links = |peer| match peer {
        Peer::Node(node) if relied_on.contains_key(&node) => true,
        Peer::Node(node) => {
            !wave.contains(&node) && hints::has_disks(state, GatewayId::of(&state.name_of(node)))
        }
        Peer::Gateway(_) => true,
    };
    let (from, to) = culprits
        .links
        .iter()
        .copied()
        .find(|&(from, to)| relied_on.contains_key(&to) && needs_its_links(from))?;
    let (from, name) = (state.peer_name(from), state.name_of(to));
    Some(format!("no data passes between {from} and {name}, {}", relied_on[&to]))
}

fn slowness(state: &State, relied_on: &ReliedOn, culprits: &Culprits) -> Option<String> {
    if let Some(slow) = culprits.slow_ports.iter().find(|node| relied_on.contains_key(node)) {
        let (name, why) = (state.name_of(*slow), relied_on[slow]);
        return Some(format!(
            "the link of {name}, {why}, is slow or loses packets, and every write would wait for it"
        ));
    }
    let slow = culprits.slow_drives.iter().find(|it| relied_on.contains_key(&it.drive.host()))?;
    Some(format!("{} is slow, and every write would wait for it", describe(state, relied_on, slow.drive)))
}

fn missed_writes(
    state: &State,
    reports: &Reports,
    wave: &[NodeId],
    relied_on: &ReliedOn,
    stores: &[(DriveId, StoreReport)],
    (asked, waited): (Duration, Duration),
) -> Option<String> {
    let pools = relied_on.keys().chain(wave).filter_map(|&node| Some(state.member(node)?.pool)).collect();
    let reports = &without_writes_missed_by(wave, &hints::only_within(pools, state, reports));
    let unaccounted = hints::unaccounted_gateways(state, reports, asked);
    if hints::are_overruled(state, reports, &unaccounted, waited, Duration::MAX) {
        return None;
    }
    if let Some((drive, _)) = stores.iter().find(|(_, store)| store.slots_behind > 0) {
        return Some(format!("{} has missed writes", describe(state, relied_on, *drive)));
    }
    if let Some(gateway) =
        hints::senders(state, reports).into_iter().chain(hints::unheard(state, reports)).next()
    {
        return Some(misses_a_node(state, gateway));
    }
    let name = state.host_name(*unaccounted.first()?);
    Some(format!("the gateway {name} has not said whether its latest writes have reached every node"))
}

fn misses_a_node(state: &State, gateway: GatewayId) -> String {
    format!("the writes of the gateway {} do not reach every node", state.host_name(gateway))
}

/// A write that only the wave has missed is on both other replicas. So a node that is slow or cut off may itself stop.
fn without_writes_missed_by(wave: &[NodeId], reports: &Reports) -> Reports {
    let mut reports = reports.clone();
    for (peer, received) in &mut reports {
        let report = &mut received.report;
        if matches!(report.gateway.missing, Missing::Only(node) if wave.contains(&node)) {
            (report.gateway.hints_owed, report.gateway.last_hint_age) = (0, None);
        }
        if matches!(peer, Peer::Node(node) if wave.contains(node)) {
            report.stores = report.stores.map(|&store| StoreReport { slots_behind: 0, ..store });
        }
    }
    reports
}
