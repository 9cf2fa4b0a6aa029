//! Derives the one state with which every node goes on.

use std::collections::BTreeMap;

use paddock_types::NodeId;

use crate::old::membership::{MemberState, State};
use crate::{Error, Summary, state, weights};

/// The new event log. It depends only on the summaries of the nodes that the cluster counts on, so it is the same on
/// every host.
pub struct Plan {
    /// By the node's name.
    pub changed_weights: BTreeMap<String, u32>,
    /// How many slots in use get another target all the same.
    pub moving_slots: usize,
    pub(crate) log: Vec<u8>,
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
    pub fn new(all: &[Summary]) -> Result<Self, Error> {
        let mut summaries = Summaries::new();
        for summary in all {
            if summaries.insert(NodeId::of(&summary.name), summary).is_some_and(|other| other != summary) {
                return Err(Error::StaleSummary(summary.name.clone()));
            }
        }
        let needed = needed_nodes(&End::of(&summaries)?.state, &summaries)?;
        summaries.retain(|node, _| needed.contains(node));
        let End { state: old, term, boot } = End::of(&summaries)?;
        needed_nodes(&old, &summaries)?;
        state::check(&old)?;
        for (&node, summary) in &summaries {
            let is_current = old.member(node).is_some_and(|member| {
                summary.watermark.covers(member.watermark) && summary.watermark.boot <= member.rejoin_epoch
            });
            if !is_current || !old.has_had(summary.proof.relies_on) {
                return Err(Error::StaleSummary(summary.name.clone()));
            }
        }

        let (weights, moving_slots) = weights::convert(&old, |node| summaries[&node].drive.size_bytes);
        let new = state::convert(&old, &summaries, &weights);
        new.check_invariants();
        let changed = old.members().filter_map(|(node, member)| {
            Some((member.name.clone(), *weights.get(&node).filter(|&&it| it != member.weight)?))
        });
        let log = paddock_consensus::imported(new, term, boot);
        Ok(Self { changed_weights: changed.collect(), moving_slots, log })
    }
}

impl End {
    /// The newest of all voters' logs has every committed entry. Its node could have been elected, and would then have
    /// committed the rest. So all its entries count.
    fn of(summaries: &Summaries) -> Result<Self, Error> {
        let mut logs = summaries.values().map(|summary| (summary, summary.parse_log()));
        let mut newest = logs.next().ok_or_else(|| Error::NotAtRest("no node had joined".into()))?.1?;
        let mut boot = newest.boot;
        for (summary, log) in logs {
            let log = log?;
            if log.cluster() != newest.cluster() {
                return Err(Error::StaleSummary(summary.name.clone()));
            }
            boot = boot.max(log.boot);
            if log.end() > newest.end() {
                newest = log;
            }
        }
        Ok(Self { term: newest.end().0, boot, state: newest.replay() })
    }
}

/// The voters, and the nodes that are not `Out`. Fails unless each has a summary.
fn needed_nodes(state: &State, summaries: &Summaries) -> Result<Vec<NodeId>, Error> {
    let needed = state.members().filter(|&(node, it)| it.state != MemberState::Out || state.is_voter(node));
    let needed = Vec::from_iter(needed.map(|(node, _)| node));
    let missing = needed.iter().filter(|node| !summaries.contains_key(node));
    let mut missing = Vec::from_iter(missing.map(|&node| state.name_of(node)));
    missing.sort();
    if missing.is_empty() { Ok(needed) } else { Err(Error::MissingNodes(missing)) }
}
