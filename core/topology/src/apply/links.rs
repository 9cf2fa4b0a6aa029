//! Applies the nodes' verdict on each other's links (culprit rule).

use paddock_state_base::{Outcome, require};
use paddock_types::NodeId;

use super::Change;
use crate::Reach;

impl Change<'_> {
    pub fn set_reach(&mut self, node: NodeId, reach: Reach) -> Outcome {
        let earlier = self.member(node)?.reach;
        require(earlier != reach)?;
        self.state.members.update(node, |member| member.reach = reach);
        if earlier == Reach::CutOff {
            let unheld = self.state.drives_of(node).flat_map(|(drive, _)| self.state.unheld_slots(drive));
            for slot in Vec::from_iter(unheld) {
                self.open_home_fill(slot);
            }
        }
        let cause = match reach {
            Reach::Whole => "back in touch",
            Reach::Partial => "behind a broken link",
            Reach::CutOff => "cut off",
        };
        self.scratch.causes.name(self.state.name_of(node), cause);
        Ok(())
    }
}
