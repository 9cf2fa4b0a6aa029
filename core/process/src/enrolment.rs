//! Which nodes a new host is told to contact.

use std::collections::BTreeMap;
use std::iter;

use paddock_membership::State;
use paddock_types::NodeId;

const MAX_CONTACTS: usize = 7;

/// The node that enrols the host, and then other running nodes from as many zones as there are, so that the host
/// still finds the cluster while a zone is down.
pub fn contacts_for_new_host(me: NodeId, state: &State) -> Vec<NodeId> {
    let mut seen_in_zone = BTreeMap::<&str, usize>::new();
    let mut present: Vec<_> = state.members().filter(|(_, member)| member.state.is_present()).collect();
    // The first node of each zone sorts before the second of any zone, and so on.
    present.sort_by_cached_key(|(_, member)| {
        *seen_in_zone.entry(&member.zone).and_modify(|seen| *seen += 1).or_default()
    });
    let others = present.iter().map(|&(node, _)| node).filter(|&node| node != me);
    iter::once(me).chain(others).take(MAX_CONTACTS).collect()
}
