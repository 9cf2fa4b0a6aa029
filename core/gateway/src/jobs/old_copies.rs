//! Decides when a flattening may take a block for lost. A drive that has lost its seat may still have the block, and
//! offers it only to the slot of the clone's base (fill rule). The state does not know which drives have such old copies.

use paddock_membership::{MemberState, State};
use paddock_types::{Epoch, Time};

/// An old copy is offered within seconds, once the slot's holders are running and verified.
const LEASES_FOR_OFFERS: u32 = 4;

#[derive(Debug, Default)]
pub(crate) struct OldCopies {
    /// The last epoch in which a drive left or rejoined, and since when all drives are known to be up after that.
    all_up: Option<(Epoch, Time)>,
}

impl OldCopies {
    /// Whether every drive that the operator has not given up has had the time to offer its old copies.
    pub(crate) fn are_offered(&mut self, view: &State, now: Time) -> bool {
        if view.drives().any(|(drive, it)| it.state != MemberState::Up && !view.is_given_up(drive)) {
            return false;
        }
        self.all_up.take_if(|&mut (epoch, _)| epoch != view.last_departure());
        let &mut (_, since) = self.all_up.get_or_insert((view.last_departure(), now));
        now >= since + view.settings().lease * LEASES_FOR_OFFERS
    }
}
