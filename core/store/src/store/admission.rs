//! Decides whether a write fits, so that no single gateway can take the room that the others need.
//!
//! A gateway says which of its writes may use the reserve, and a store cannot check that claim. So it counts what
//! each gateway has drawn from the reserve, and makes each leave a quarter of what it found there.

use paddock_store_api::Requester;
use paddock_types::ReserveAccess;

use super::Store;
use crate::limits::Amount;

/// What one gateway's promises may hold against other writers, at most. It is what a gateway has in flight to a node.
const MOST_HELD_BYTES: u64 = 32 << 20;
/// The bounds on one gateway are never below this, or a very small store could not admit even one write.
const LEAST_SHARE_BYTES: u64 = 64 << 10;

/// Where the room for a write comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Admission {
    Ordinary,
    Reserve { bytes: u64 },
    Refused,
}

impl Store {
    pub(super) fn admission(
        &self,
        requester: Requester,
        added: Amount,
        reserve_access: ReserveAccess,
    ) -> Admission {
        if added == Amount::default() {
            return Admission::Ordinary;
        }
        let (limits, taken) = (&self.space.limits, self.taken(Some(requester)));
        if limits.admits(taken, added, ReserveAccess::Ordinary) {
            return Admission::Ordinary;
        }
        let left = |taken| limits.free_bytes(taken, ReserveAccess::WholeReserve);
        let bytes = left(taken) - left(taken + added);
        let drawn = self.drawn.get(&requester).copied().unwrap_or(0) + bytes;
        let least = LEAST_SHARE_BYTES.max(limits.amount(0, (1, 1), (0, 0)).data_bytes);
        let is_within_share =
            requester == Requester::Local || bytes == 0 || drawn <= least.max(3 * left(taken + added));
        if is_within_share && limits.admits(taken, added, reserve_access) {
            Admission::Reserve { bytes }
        } else {
            Admission::Refused
        }
    }

    /// Once the reserve is whole again, what each gateway drew from it no longer matters.
    pub(super) fn forget_drawings(&mut self) {
        if !self.drawn.is_empty() && self.space.limits.free_bytes(self.stored(), ReserveAccess::Ordinary) > 0
        {
            self.drawn.clear();
        }
    }

    pub(super) fn stored(&self) -> Amount {
        self.space.limits.stored(&self.contents.index)
    }

    /// What is stored, and the promises that this writer must respect.
    pub(super) fn taken(&self, requester: Option<Requester>) -> Amount {
        let stored = self.stored();
        let bound_bytes = || {
            let free = self.space.limits.free_bytes(stored, ReserveAccess::Ordinary);
            (free / 4).clamp(LEAST_SHARE_BYTES, MOST_HELD_BYTES)
        };
        stored + self.promises.held_against(requester, bound_bytes)
    }
}
