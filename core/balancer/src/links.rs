//! Logs which nodes have broken links, so that background work goes around them (culprit rule).

use std::collections::BTreeMap;
use std::mem;

use paddock_membership::{Event, Reach, Reports, State};
use paddock_types::{NodeId, Time};

#[derive(Clone, Debug, Default)]
pub(crate) struct LinkJudge {
    last: BTreeMap<NodeId, Reach>,
    not_before: Time,
}

impl LinkJudge {
    /// A fault must show twice, a lease apart, since the reports are out of date just after a partition has healed.
    /// This needs no deadline: it waits only for new reports, and those cause a poll.
    pub(crate) fn poll(&mut self, now: Time, state: &State, reports: &Reports) -> Option<Event> {
        if now < self.not_before {
            return None;
        }
        self.not_before = now + state.settings().lease;
        let earlier = mem::replace(&mut self.last, state.judge_reach(reports));
        let changes = Vec::from_iter(state.members().filter_map(|(node, member)| {
            let reach = earlier.get(&node).min(self.last.get(&node)).copied().unwrap_or_default();
            (reach != member.reach).then_some((node, reach))
        }));
        (!changes.is_empty()).then_some(Event::Reach(changes))
    }
}
