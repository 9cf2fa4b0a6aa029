//! Derives the one state with which every node goes on.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use paddock_consensus::{LogId, LogWatermark, Note};
use paddock_types::{ClusterId, Epoch, NodeId};
use serde::{Deserialize, Serialize};

use crate::old::membership::{MemberState, State};
use crate::{Error, Summary, clients, record, seats, state, weights};

const EXTENSION: &str = "plan";

/// The new state. It depends only on the summaries of the nodes that the cluster counts on, so it is the same on
/// every host.
#[derive(Serialize, Deserialize)]
pub struct Plan {
    /// By the node's name.
    pub changed_weights: BTreeMap<String, u32>,
    /// How many slots in use get another target all the same.
    pub moving_slots: usize,
    pub(crate) state: paddock_membership::State,
    term: u64,
    boot: u128,
    /// The last that any of the summaries' stores has recorded.
    last_rejoin: Epoch,
    without: BTreeSet<String>,
}

pub(crate) type Summaries<'a> = BTreeMap<NodeId, &'a Summary>;

/// Where the newest of some logs ends.
struct End {
    state: State,
    term: u64,
    /// The highest number of any node's boot.
    boot: u128,
}

impl Plan {
    /// The plan by which another node has switched, or else the one that the summaries lead to.
    ///
    /// A node that has switched can agree to no other plan. So to follow it is safe, unless these nodes have agreed to do
    /// without it.
    pub fn find(own: &[Summary], cluster: ClusterId, folder: &Path) -> Result<Self, Error> {
        let (summaries, left_out) = (Summary::gather(own, folder)?, Summary::left_out(own));
        let mut taken = Self::taken(cluster, folder)?;
        taken.retain(|(node, _)| !left_out.contains(node));
        Self::latest(taken, &summaries).map_or_else(|| Self::new(&summaries), Ok)
    }

    /// Each node that has switched, with its plan.
    pub(crate) fn taken(cluster: ClusterId, folder: &Path) -> Result<Vec<(String, Self)>, Error> {
        let mut all = record::shared::<(String, Self)>(folder, EXTENSION)?;
        all.retain(|(_, plan)| plan.state.settings().cluster == cluster);
        Ok(all)
    }

    /// A plan is void if a store has rejoined in a later epoch, since the old program has then gone on.
    pub(crate) fn latest(taken: Vec<(String, Self)>, summaries: &[Summary]) -> Option<Self> {
        let planned = taken.iter().map(|(_, plan)| plan.last_rejoin);
        let last_rejoin = planned.chain(summaries.iter().map(|it| it.watermark.boot)).max()?;
        let plans = taken.into_iter().map(|(_, plan)| plan);
        plans
            .filter(|plan| plan.state.epoch() >= last_rejoin)
            .max_by_key(|plan| (plan.without.len(), plan.state.position()))
    }

    /// Call this only once the node's store is switched.
    pub(crate) fn save_in(&self, folder: &Path, node: &str) -> Result<(), Error> {
        record::share(folder, node, EXTENSION, &(node, self))
    }

    /// A summary counts only if it does without the same nodes as all others. A node never takes that back, so no two
    /// that count on each other derive different plans.
    pub(crate) fn new(all: &[Summary]) -> Result<Self, Error> {
        let mut summaries = Summaries::from_iter(all.iter().map(|it| (NodeId::of(&it.name), it)));
        let without = Summary::left_out(all);
        let newest = End::of(&summaries)?.state;
        summaries.retain(|_, summary| summary.without == without && !without.contains(&summary.name));
        check(&newest, &summaries, &without)?;
        let needed = needed_nodes(&newest, &summaries, &without)?;
        summaries.retain(|node, _| needed.contains(node));

        let End { state: old, term, boot } = End::of(&summaries)?;
        needed_nodes(&old, &summaries, &without)?;
        for (&node, summary) in &summaries {
            let is_current = old.member(node).is_some_and(|member| {
                summary.watermark.covers(member.watermark) && summary.watermark.boot <= member.rejoin_epoch
            });
            if !is_current || !old.has_had(summary.proof.relies_on) {
                return Err(Error::StaleSummary(summary.name.clone()));
            }
        }
        check(&old, &summaries, &without)?;

        let (weights, moving_slots) = weights::convert(&old, |node| state::capacity_bytes(&summaries, node));
        let state = state::convert(&old, &summaries, &weights);
        state.check_invariants();
        let changed = old.members().filter_map(|(node, member)| {
            Some((member.name.clone(), *weights.get(&node).filter(|&&it| it != member.weight)?))
        });
        // A node that was left out may have switched with another plan. The terms then show that the logs differ.
        let term = term + without.len() as u64;
        let last_rejoin = summaries.values().map(|it| it.watermark.boot).max().unwrap_or_default();
        Ok(Self { changed_weights: changed.collect(), moving_slots, state, term, boot, last_rejoin, without })
    }

    /// The event log for a node whose last boot had this number.
    pub(crate) fn log(&self, own_boot: u128) -> Vec<u8> {
        paddock_consensus::imported(self.state.clone(), self.term, self.boot.max(own_boot))
    }

    /// Without the `absent` nodes, too few voters may be left to prove to each other that their logs are current. By naming
    /// them the operator vouches that they have no later entries. The plan alone does not: they may have followed since.
    pub(crate) fn note(&self, node: &str, absent: &BTreeSet<String>) -> Option<Note> {
        let goes_on = !absent.is_empty() && !absent.contains(node) && !self.without.contains(node);
        let absent = BTreeSet::from_iter(
            absent.union(&self.without).map(|it| NodeId::of(it)).filter(|&it| self.state.is_voter(it)),
        );
        let last = LogId { term: self.term, position: self.state.position() };
        let watermark = LogWatermark { term: self.term, last };
        (goes_on && !absent.is_empty()).then(|| Note {
            watermark,
            boot: self.boot,
            newcomers: Default::default(),
            absent,
        })
    }
}

/// Refuses what cannot be converted. It hopes for the best of a node that has no summary yet.
pub(crate) fn check(state: &State, summaries: &Summaries, without: &BTreeSet<String>) -> Result<(), Error> {
    if let Some(unknown) = without.iter().find(|name| state.member_named(name).is_none()) {
        return Err(Error::UnknownNode(unknown.clone()));
    }
    let has_log = |&node: &NodeId| {
        !without.contains(&state.name_of(node))
            && summaries.get(&node).is_none_or(|it| it.parse_log().is_some_and(|log| log.is_whole()))
    };
    let (with_log, others): (Vec<_>, Vec<_>) = state.voters().partition(has_log);
    if with_log.len() <= others.len() {
        let names = Vec::from_iter(others.into_iter().map(|node| state.name_of(node))).join(", ");
        return Err(Error::unsettled(format!(
            "the voters have no majority without the event logs of {names}"
        )));
    }
    seats::check(state, summaries, without)?;
    clients::check(state)
}

impl End {
    /// The newest log of a majority of the voters has every committed entry. Its node could have been elected, and would
    /// then have committed the rest. So all its entries count.
    fn of(summaries: &Summaries) -> Result<Self, Error> {
        let mut logs = summaries.values().filter_map(|summary| Some((summary, summary.parse_log()?)));
        let (_, mut newest) =
            logs.next().ok_or_else(|| Error::unsettled("the event log is damaged".into()))?;
        let mut boot = newest.boot;
        for (summary, log) in logs {
            if log.cluster() != newest.cluster() {
                return Err(Error::StaleSummary(summary.name.clone()));
            }
            boot = boot.max(log.boot);
            if log.end() > newest.end() {
                newest = log;
            }
        }
        let (term, state) = (newest.end().0, newest.replay());
        let logged = state.members().map(|(_, member)| member.voter_boot.0.number);
        Ok(Self { term, boot: logged.fold(boot, u128::max), state })
    }
}

/// The voters and the nodes that are not `Out`, unless they are left out. Fails unless each has a summary.
fn needed_nodes(
    state: &State,
    summaries: &Summaries,
    without: &BTreeSet<String>,
) -> Result<Vec<NodeId>, Error> {
    let counted = state.members().filter(|&(node, it)| it.state != MemberState::Out || state.is_voter(node));
    let needed = Vec::from_iter(counted.filter(|(_, it)| !without.contains(&it.name)).map(|(node, _)| node));
    let missing = needed.iter().filter(|node| !summaries.contains_key(node));
    let mut missing = Vec::from_iter(missing.map(|&node| state.name_of(node)));
    missing.sort();
    if missing.is_empty() { Ok(needed) } else { Err(Error::MissingNodes(missing)) }
}
