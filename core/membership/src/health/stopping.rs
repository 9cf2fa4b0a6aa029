//! What the heartbeats say against stopping a wave of nodes.
//!
//! Every write needs both other replicas while the wave is down. The state knows which nodes are absent or catching
//! up, and [`State::check_wave`] refuses for those. Only the reports show a node that is up and yet cannot take writes.
//! A replica that is left out of a layer takes writes, but the layer would be left with one copy that counts.

use std::collections::BTreeSet;
use std::time::Duration;

use paddock_types::NodeId;

use super::hints;
use crate::report::store_of;
use crate::{Reports, State};

/// From here on a store has little but its reserve left, which guests' new writes may not use.
const FULL_PERCENT: u8 = 95;

/// Why guests would wait or get an error if the wave stopped now, if they would. The reports must cover every write from
/// before the request, which was `asked` this long ago. A caller that has `waited` long enough, over all its requests, no
/// longer believes a gateway, as in [`Health::after_waiting`](super::Health::after_waiting).
pub fn reason_not_to_stop(
    state: &State,
    reports: &Reports,
    wave: &[NodeId],
    asked: Duration,
    waited: Duration,
) -> Option<String> {
    let zones = BTreeSet::from_iter(wave.iter().filter_map(|&node| Some(&state.member(node)?.zone)));
    let others = state.members().filter(|&(node, member)| {
        member.state.is_present() && !zones.contains(&member.zone) && state.slot_count(node) > 0
    });
    let stores = Vec::from_iter(others.filter_map(|(node, it)| Some((&it.name, store_of(reports, node)?))));
    for (name, store) in &stores {
        if store.utilization.limits().iter().any(|&(_, percent)| percent >= FULL_PERCENT) {
            return Some(format!("{name}, in another zone, is full"));
        }
    }
    let is_elsewhere =
        |&node: &NodeId| state.is_present(node) && !zones.contains(&state.expect_member(node).zone);
    if let Some(node) = state.left_out_copies().map(|(_, node)| node).find(is_elsewhere) {
        let name = state.name_of(node);
        return Some(format!("{name}, in another zone, has copies of snapshots that are yet to be compared"));
    }
    let unaccounted = hints::unaccounted_gateways(state, reports, asked);
    if hints::are_overruled(state, reports, &unaccounted, waited) {
        return None;
    }
    if let Some((name, _)) = stores.iter().find(|(_, store)| store.slots_behind > 0) {
        return Some(format!("{name}, in another zone, has missed writes"));
    }
    if let Some(gateway) =
        hints::senders(state, reports).into_iter().chain(hints::unheard(state, reports)).next()
    {
        return Some(format!(
            "the writes of the gateway {} do not reach every node",
            state.host_name(gateway)
        ));
    }
    let name = state.host_name(*unaccounted.first()?);
    Some(format!("the gateway {name} has not said whether its latest writes have reached every node"))
}
