//! The members, with the placement that is derived from them.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use crate::old::placement::{Candidate, Placement};
use crate::old::types::NodeId;
use imbl::OrdMap;
use serde::Deserialize;

use crate::old::membership::{Member, ReplicaSet};

type ById = OrdMap<NodeId, Arc<Member>>;

#[derive(Clone, Default, Deserialize)]
#[serde(from = "ById")]
pub(crate) struct Members {
    by_id: ById,
    /// Computed when it is first needed, and so only once for a whole storm of joins.
    placement: Arc<OnceLock<Arc<Placement>>>,
}

impl Members {
    pub(crate) fn get(&self, node: NodeId) -> Option<&Member> {
        self.by_id.get(&node).map(Arc::as_ref)
    }

    pub(crate) fn iter(&self) -> impl ExactSizeIterator<Item = (NodeId, &Member)> {
        self.by_id.iter().map(|(&node, member)| (node, member.as_ref()))
    }

    pub(crate) fn placement(&self) -> &Arc<Placement> {
        self.placement.get_or_init(|| placement_of(&self.by_id))
    }

    /// The placement among the nodes that are running. If those are in too few zones, absent nodes stand for the
    /// zones in which none is.
    pub(crate) fn placement_around_absences(&self) -> Placement {
        let targets = || self.iter().filter(|(_, member)| member.is_target());
        let running = targets().filter(|(_, member)| member.state.is_present());
        let zones = BTreeSet::from_iter(running.map(|(_, member)| &member.zone));
        let is_needed = |member: &Member| zones.len() < ReplicaSet::COPIES && !zones.contains(&member.zone);
        let candidates = targets().filter(|(_, member)| member.state.is_present() || is_needed(member));
        Placement::new(candidates.map(|(node, it)| Candidate { node, zone: &it.zone, weight: it.weight }))
    }

    pub(crate) fn insert(&mut self, node: NodeId, member: Member) {
        let member = Arc::new(member);
        let before = self.by_id.insert(node, Arc::clone(&member));
        if before.is_none_or(|before| placed_by(&before) != placed_by(&member)) {
            self.placement = Arc::default();
        }
    }

    pub(crate) fn update(&mut self, node: NodeId, change: impl FnOnce(&mut Member)) {
        let mut member = self.get(node).expect("the event was checked to name a member").clone();
        change(&mut member);
        self.insert(node, member);
    }
}

/// All that placement depends on in a member.
fn placed_by(member: &Member) -> Option<(&str, u32)> {
    member.is_target().then_some((&member.zone, member.weight))
}

fn placement_of(members: &ById) -> Arc<Placement> {
    Arc::new(Placement::new(members.iter().filter_map(|(&node, member)| {
        placed_by(member).map(|(zone, weight)| Candidate { node, zone, weight })
    })))
}

impl From<ById> for Members {
    fn from(by_id: ById) -> Self {
        Self { placement: Arc::default(), by_id }
    }
}
