//! Logs which nodes have broken links, so that background work goes around them (culprit rule).

use std::collections::BTreeMap;
use std::mem;

use paddock_membership::{Event, Reach, Reports, State};
use paddock_types::{DriveId, NodeId, Peer, Time};

#[derive(Clone, Debug, Default)]
pub(crate) struct LinkJudge {
    last: BTreeMap<NodeId, Reach>,
    not_before: Time,
}

impl LinkJudge {
    /// A fault must show twice, a lease apart, since the reports are out of date just after a partition has healed.
    /// This needs no deadline: it waits only for new reports, and those cause a poll.
    pub(crate) fn poll(&mut self, now: Time, state: &State, reports: &Reports) -> Vec<Event> {
        if now < self.not_before {
            return Vec::new();
        }
        self.not_before = now + state.settings().lease;
        let earlier = mem::replace(&mut self.last, state.judge_reach(reports));
        let changes = Vec::from_iter(state.members().filter_map(|(node, member)| {
            let reach = earlier.get(&node).min(self.last.get(&node)).copied().unwrap_or_default();
            (reach != member.reach).then_some((node, reach))
        }));
        let changes = (!changes.is_empty()).then_some(Event::Reach(changes));
        changes.into_iter().chain(call_off_blocked_fills(state, reports)).collect()
    }
}

/// A fill behind a silent link neither ends nor fails. A slot has one move at a time, so such a fill must make way for
/// another drive that waits for its seat, and can be filled.
fn call_off_blocked_fills(state: &State, reports: &Reports) -> Option<Event> {
    let broken = Some(state.broken_links(reports)).filter(|links| !links.is_empty())?;
    let complains = |from: DriveId, to: DriveId| broken.contains(&(Peer::Node(from.host()), to.host()));
    let moves = Vec::from_iter(state.moves().filter_map(|(id, moving)| {
        let slot = state.slot(id).filter(|_| state.holds_up_a_fill(id))?;
        let is_blocked = |drive| slot.holders().any(|it| complains(drive, it) || complains(it, drive));
        let could_be_filled = |drive| !slot.is_holder(drive) && !is_blocked(drive);
        (is_blocked(moving.incoming()?) && slot.homes().into_iter().any(could_be_filled))
            .then_some((id, moving.epoch))
    }));
    (!moves.is_empty()).then_some(Event::MovesFailed { moves })
}
