//! How long `paddock wait` believes a gateway that says that a replica has missed its writes.
//!
//! At first only the gateway can know of a missed write. But a gateway may lie, and must not hold up
//! maintenance for ever. Anti-entropy repairs missed writes without any hint, so once every node has
//! completed a cycle of it, all writes from before that cycle are on three replicas, whatever the gateway
//! says.

use std::collections::BTreeSet;
use std::time::Duration;

use paddock_membership::{
    GatewayMember, KeyState, PoolSet, ReceivedReport, Reports, State, StoreReport, store_of,
};
use paddock_types::{GatewayId, Peer};

/// The gateways that say that they owe a hint, or have just sent one to a present node that is behind or may be.
pub(crate) fn senders(state: &State, reports: &Reports) -> BTreeSet<GatewayId> {
    let owes = |peer| reports.get(&peer).is_some_and(|it| it.report.gateway.hints_owed > 0);
    let present = state.drives().filter(|(_, record)| record.state.is_present());
    let behind = present.filter_map(|(drive, _)| store_of(reports, drive)).filter(|it| it.slots_behind > 0);
    let hinting = BTreeSet::from_iter(behind.filter_map(|store| store.hinted_by));
    let senders = state
        .gateways()
        .filter(|&(id, it)| (it.live && owes(process_of(state, id, it))) || hinting.contains(&id));
    senders.map(|(id, _)| id).chain(unreported(state, reports)).collect()
}

/// The gateways whose hints, delivered or lost, are newer than the report of a present node. That node may be behind
/// without having said so yet.
pub(crate) fn unreported(state: &State, reports: &Reports) -> BTreeSet<GatewayId> {
    let present = state.members().filter(|(_, member)| member.state.is_present());
    let of_nodes =
        Vec::from_iter(present.filter_map(|(node, _)| Some((node, reports.get(&Peer::Node(node))?))));
    let stores = || of_nodes.iter().flat_map(|&(node, it)| state.running_stores(node, &it.report));
    let installed = stores().map(|store| store.installed).min();
    let lost = installed.into_iter().flat_map(|position| state.lost_hints_after(position));

    let oldest = of_nodes.iter().map(|(_, it)| it.greatest_age()).max().unwrap_or_default();
    let has_just_hinted = |peer| {
        let Some(ReceivedReport { age, report, .. }) = reports.get(&peer) else { return false };
        report.gateway.last_hint_age.is_some_and(|it| it.saturating_add(*age) < oldest)
    };
    let delivered = state.gateways().filter(|&(id, gateway)| has_just_hinted(process_of(state, id, gateway)));

    // A node makes up for what a rejoined one knew of gone gateways, but only once it has heard of the rejoin.
    let last_rejoin = state.last_rejoin();
    let is_rejoin_unheard = stores().any(|it| it.epoch < last_rejoin);
    let gone = state.gateways().filter(|(_, gateway)| is_rejoin_unheard && !gateway.live).map(|(id, _)| id);
    let gone = gone.filter(|&id| state.disks_attached_to(id).next().is_some());
    lost.map(|(_, gateway)| gateway).chain(delivered.map(|(id, _)| id)).chain(gone).collect()
}

/// The gateways that have disks and are running, but that the leader does not hear, or only long afterwards. Such
/// a gateway cannot reach at least the leader's node, so that node may be missing writes, and no report says so.
pub(crate) fn unheard(state: &State, reports: &Reports) -> BTreeSet<GatewayId> {
    let longest = longest_silence(state);
    let is_unheard = |&id: &GatewayId| {
        reports.get(&Peer::Gateway(id)).is_none_or(|it| it.age >= longest || it.transit > longest)
    };
    let silent = state.standalone_gateways().map(|(id, _)| id).filter(is_unheard);
    silent.filter(|&id| has_disks(state, id)).collect()
}

/// The running gateways that have disks, and whose reports do not cover every write that they had acknowledged `ago`.
/// A replica may have missed such a write, and nobody else would know.
pub fn unaccounted_gateways(state: &State, reports: &Reports, ago: Duration) -> BTreeSet<GatewayId> {
    let is_unaccounted = |&id: &GatewayId| {
        let covers = |it: &ReceivedReport| it.greatest_age().saturating_add(it.report.gateway.lag) <= ago;
        let running = state.gateway(id).filter(|gateway| gateway.live);
        running.is_some_and(|gateway| !reports.get(&process_of(state, id, gateway)).is_some_and(covers))
    };
    state.gateways().map(|(id, _)| id).filter(is_unaccounted).filter(|&id| has_disks(state, id)).collect()
}

/// The reports without the writes that only nodes of other pools have missed.
pub(crate) fn only_within(pools: PoolSet, state: &State, reports: &Reports) -> Reports {
    let mut reports = reports.clone();
    for (&peer, ReceivedReport { report, .. }) in &mut reports {
        if !report.gateway.missing_in.is_empty() && !report.gateway.missing_in.meets(pools) {
            (report.gateway.hints_owed, report.gateway.last_hint_age) = (0, None);
        }
        if matches!(peer, Peer::Node(node) if state.member(node).is_some_and(|it| !pools.contains(it.pool))) {
            report.stores = report.stores.map(|&store| StoreReport { slots_behind: 0, ..store });
        }
    }
    reports
}

/// A node's own gateway reports in the node's heartbeats.
fn process_of(state: &State, id: GatewayId, gateway: &GatewayMember) -> Peer {
    state.member_named(&gateway.name).map_or(Peer::Gateway(id), |(node, _)| Peer::Node(node))
}

/// The longest silence of a gateway that counts. An honest gateway that no voter hears for this long is
/// reported gone. One that keeps saying hello without heartbeats could otherwise hold up `paddock wait` for
/// ever.
pub(crate) fn longest_silence(state: &State) -> Duration {
    2 * state.settings().lease
}

/// A heartbeat that cannot be dated counts as having been on its way for the longest silence, but may be older still.
/// So once a wait nears that length, such a report counts as older than any wait. Status makes do with it until then,
/// since each process's first one is of that kind.
pub(crate) fn dated_for_a_wait(state: &State, reports: &Reports, waited: Duration) -> Reports {
    let (longest, mut reports) = (longest_silence(state), reports.clone());
    if waited > longest / 2 {
        reports.values_mut().filter(|it| it.transit >= longest).for_each(|it| it.transit = Duration::MAX);
    }
    reports
}

pub(crate) fn has_disks(state: &State, host: GatewayId) -> bool {
    let mut attachments = state.disks_with_keys_of(host).flat_map(|disk| disk.ownership.attachments());
    attachments.any(|it| it.host == host && it.state != KeyState::Idle)
}

/// Whether a wait that has lasted this long may disregard what those gateways say, and the `unaccounted` ones.
///
/// A gateway that has disks may really be cut off from a node, and its guests would then stall when another
/// zone stops. So its operator gets the `grace` to repair that.
pub(crate) fn are_overruled(
    state: &State,
    reports: &Reports,
    unaccounted: &BTreeSet<GatewayId>,
    waited: Duration,
    grace: Duration,
) -> bool {
    // A report is a little older than the heartbeat that carries it.
    let margin = state.settings().lease;
    let confirms = |node, received: &ReceivedReport| {
        let (age, report) = (received.greatest_age(), &received.report);
        let has_compared = |(drive, _)| {
            let compared_within = report.stores.get(drive).and_then(|store| store.compared_within);
            compared_within.is_some_and(|within| within.saturating_add(age).saturating_add(margin) <= waited)
        };
        // A node's own gateway is trusted like the node.
        report.gateway.hints_owed == 0
            && state.drives_of(node).filter(|(_, it)| it.state.is_present()).all(has_compared)
    };
    let mut nodes = state.members().filter(|(_, member)| member.state.is_present());
    if !nodes.all(|(node, _)| reports.get(&Peer::Node(node)).is_some_and(|it| confirms(node, it))) {
        return false;
    }
    let senders = &(&senders(state, reports) | &unheard(state, reports)) | unaccounted;
    !senders.is_empty() && (waited >= grace || !senders.iter().any(|&host| has_disks(state, host)))
}
