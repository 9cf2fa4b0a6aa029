//! The *grantors*: the nodes whose majority grants a lease, and reports a process gone (lease rule).
//!
//! In a small cluster they are the voters. A larger one names more, so that running guests outlast the voters. Those need
//! not have every committed entry. So whatever relies on the end of a lease first waits until a majority of them has
//! *settled* the log that far: each has installed it, and no lease still runs that it granted to a node which has left by then.

use imbl::OrdSet;
use paddock_state_base::{Feature, Format, Outcome, require};
use paddock_types::{Epoch, NodeId, Peer, Position};
use serde::{Deserialize, Serialize};

use crate::{Member, Reports, Topology};

pub const NAMED_GRANTORS: Feature = Feature::since(Format::FOURTH);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grantors {
    /// Empty while the grantors are the voters.
    named: OrdSet<NodeId>,
    changed_at: Position,
}

/// How far a grantor has settled the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Settled {
    pub position: Position,
    pub epoch: Epoch,
}

impl Topology {
    /// Whether the grantors are other nodes than just the voters.
    pub fn names_grantors(&self) -> bool {
        !self.grantors.named.is_empty()
    }

    /// In order of id.
    pub fn grantors(&self) -> impl ExactSizeIterator<Item = NodeId> {
        self.grantor_set().iter().copied()
    }

    pub fn is_grantor(&self, node: NodeId) -> bool {
        self.grantor_set().contains(&node)
    }

    /// The nodes to which every process sends its heartbeats: the voters, and then the other grantors.
    pub fn listeners(&self) -> impl Iterator<Item = NodeId> {
        self.voters().chain(self.grantors().filter(|&node| !self.is_voter(node)))
    }

    pub fn is_listener(&self, node: NodeId) -> bool {
        self.is_voter(node) || self.is_grantor(node)
    }

    /// The entry that last added or removed a named grantor.
    pub fn grantors_changed_at(&self) -> Position {
        self.grantors.changed_at
    }

    /// The highest value that a majority of the grantors has reached. `None` if too few have any.
    pub fn by_most_grantors<T: Ord>(&self, value_of: impl Fn(NodeId) -> Option<T>) -> Option<T> {
        let mut values = Vec::from_iter(self.grantors().filter_map(value_of));
        values.sort_unstable();
        values.into_iter().nth_back(self.grantors().len() / 2)
    }

    /// All of this state.
    pub fn as_settled(&self) -> Settled {
        Settled { position: self.position, epoch: self.epoch() }
    }

    /// How far a majority of the grantors has settled the log. Voters commit nothing that a majority of them lacks.
    pub fn settled(&self, reports: &Reports) -> Settled {
        if !self.names_grantors() {
            return self.as_settled();
        }
        self.by_most_grantors(|node| Some(reports.get(&Peer::Node(node))?.report.settled)).unwrap_or_default()
    }

    /// The named grantors that do not grant, if they are so many that no node gets a lease.
    pub fn grantors_withholding_leases(&self, reports: &Reports) -> Option<Vec<NodeId>> {
        let grants = |node| {
            let heard = reports.get(&Peer::Node(node)).filter(|it| it.age < self.settings.lease);
            heard.is_some_and(|it| it.report.settled != Settled::default())
        };
        let silent = Vec::from_iter(self.grantors().filter(|&node| !grants(node)));
        (self.names_grantors() && 2 * silent.len() >= self.grantors().len()).then_some(silent)
    }

    /// The members that may still serve: those that have not left, and those whose departure is not settled.
    pub fn members_that_may_serve(&self, reports: &Reports) -> impl Iterator<Item = (NodeId, &Member)> {
        let settled = self.settled(reports).epoch;
        // A retired node's departure names the next epoch, and does not begin it.
        self.members().filter(move |(_, it)| it.absence.is_none_or(|it| settled < it.since.min(self.epoch())))
    }

    /// Adds or removes one grantor. A majority from before that meets every majority from after it.
    pub fn set_grantor(&mut self, node: NodeId, grants: bool) -> Outcome {
        require(self.is_grantor(node) != grants && (grants || self.grantors().len() > 1))?;
        let set = self.grantor_set();
        let named = if grants { set.update(node) } else { set.without(&node) };
        self.grantors = Grantors { named, changed_at: self.position };
        self.unname_grantors_if_voters();
        Ok(())
    }

    pub fn set_voter(&mut self, node: NodeId, votes: bool) -> Outcome {
        require(self.is_voter(node) != votes && (votes || self.voters.len() > 1))?;
        self.voters = if votes { self.voters.update(node) } else { self.voters.without(&node) };
        self.unname_grantors_if_voters();
        Ok(())
    }

    fn unname_grantors_if_voters(&mut self) {
        if self.grantors.named == self.voters {
            self.grantors.named.clear();
        }
    }

    fn grantor_set(&self) -> &OrdSet<NodeId> {
        if self.names_grantors() { &self.grantors.named } else { &self.voters }
    }
}
