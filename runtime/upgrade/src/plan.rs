//! Derives the one state with which every node goes on.

use std::collections::{BTreeMap, BTreeSet};

use paddock_consensus::{LogId, LogWatermark, Note};
use paddock_types::{NodeId, Position};
use serde::{Deserialize, Serialize};

use crate::old::membership::{MemberState, State};
use crate::{Error, Summary, clients, seats, state, weights};

/// The new state. It depends only on the summaries of the nodes that the cluster counts on, so it is the same on
/// every host.
pub struct Plan {
    /// By the node's name.
    pub changed_weights: BTreeMap<String, u32>,
    /// How many slots in use get another target all the same.
    pub moving_slots: usize,
    pub(crate) state: paddock_membership::State,
    term: u64,
    boot: u128,
    without: BTreeSet<String>,
}

#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct NewLog {
    pub(crate) bytes: Vec<u8>,
    /// Without some nodes, too few voters may be left to prove to each other that their logs are current. The operator
    /// has vouched for that, so each gets a note of this term, position and boot.
    vouched_end: Option<(u64, Position, u128)>,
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
    /// A summary counts only if it does without the same nodes as all others. A node never takes that back, so no two
    /// that count on each other derive different plans.
    pub fn new(all: &[Summary]) -> Result<Self, Error> {
        let (mut summaries, without) = (Summaries::new(), Summary::left_out(all));
        for summary in all {
            if summaries.insert(NodeId::of(&summary.name), summary).is_some_and(|other| other != summary) {
                return Err(Error::StaleSummary(summary.name.clone()));
            }
        }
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
        Ok(Self { changed_weights: changed.collect(), moving_slots, state, term, boot, without })
    }

    /// The event log for the node of this name, whose last boot had this number.
    pub(crate) fn log(&self, name: &str, own_boot: u128) -> NewLog {
        let (term, boot) = (self.term, self.boot.max(own_boot));
        let is_vouched_for = !self.without.is_empty() && !self.without.contains(name);
        NewLog {
            bytes: paddock_consensus::imported(self.state.clone(), term, boot),
            vouched_end: is_vouched_for.then_some((term, self.state.position(), boot)),
        }
    }
}

impl NewLog {
    pub(crate) fn note(&self) -> Option<Note> {
        let (term, position, boot) = self.vouched_end?;
        let watermark = LogWatermark { term, last: LogId { term, position } };
        Some(Note { watermark, boot, newcomers: Default::default() })
    }
}

/// Refuses what cannot be converted. It hopes for the best of a node that has no summary yet.
pub(crate) fn check(state: &State, summaries: &Summaries, without: &BTreeSet<String>) -> Result<(), Error> {
    if let Some(unknown) = without.iter().find(|name| state.member_named(name).is_none()) {
        return Err(Error::UnknownNode(unknown.clone()));
    }
    let has_log = |&node: &NodeId| {
        !without.contains(&state.name_of(node))
            && summaries.get(&node).is_none_or(|it| it.log_end().is_some())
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
