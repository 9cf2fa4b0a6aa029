//! Decides whether a write fits, so that no single gateway can take the space that the others need.
//!
//! A gateway says which of its writes may use the reserve, and a store cannot check that claim. So it counts
//! what each gateway has drawn from the reserve, and makes each leave a quarter of what it found there.

use paddock_store_api::Requester;
use paddock_types::{LayerId, ReserveAccess};

use super::Store;
use crate::limits::Amount;

/// The most that one gateway's space reservations count against other requesters. It is as much as a gateway
/// has in flight to one node.
const MAX_HELD_BYTES: u64 = 32 << 20;
/// The bounds on one gateway are never below this, or a very small store could not admit even one write.
const MIN_SHARE_BYTES: u64 = 64 << 10;

/// Where the space for a write comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Admission {
    Ordinary,
    Reserve {
        bytes: u64,
    },
    /// See [`loans`](super::loans).
    Loan {
        source: LayerId,
    },
    Refused,
}

impl Store {
    /// `copied_from` is the source, if the write is a coalesce's copy of data that this store has there.
    pub(super) fn admission(
        &mut self,
        requester: Requester,
        added: Amount,
        reserve_access: ReserveAccess,
        copied_from: Option<LayerId>,
    ) -> Admission {
        if added == Amount::default() {
            return Admission::Ordinary;
        }
        let (limits, taken) = (&self.space.limits, self.taken(Some(requester)));
        if reserve_access == ReserveAccess::Backfill && !limits.admits(taken, added, reserve_access) {
            return Admission::Refused;
        }
        if limits.admits(taken, added, ReserveAccess::Ordinary) {
            return Admission::Ordinary;
        }
        let left = |taken| limits.free_bytes(taken, ReserveAccess::WholeReserve);
        let bytes = left(taken) - left(taken + added);
        let reserve_used = self.reserve_used.get(&requester).copied().unwrap_or(0) + bytes;
        let min = MIN_SHARE_BYTES.max(limits.amount(0, (1, 1), (0, 0)).data_bytes);
        let is_within_share =
            requester == Requester::Local || bytes == 0 || reserve_used <= min.max(3 * left(taken + added));
        if is_within_share && limits.admits(taken, added, reserve_access) {
            Admission::Reserve { bytes }
        } else if let Some(source) = copied_from
            && limits.admits_loan(taken, added)
            && self.loans.may_lend(&self.contents.index, source)
        {
            Admission::Loan { source }
        } else {
            Admission::Refused
        }
    }

    /// No gateway counts as having more of the reserve than is in use. A coalesce takes some and gives it back again
    /// and again, and would otherwise soon have used up its share.
    pub(super) fn forget_reserve_use(&mut self) {
        if !self.reserve_used.is_empty() {
            let in_use = self.space.limits.reserve_in_use(self.stored());
            self.reserve_used.retain(|_, used| {
                *used = in_use.min(*used);
                *used > 0
            });
        }
    }

    pub(super) fn stored(&self) -> Amount {
        self.space.limits.stored(&self.contents.index)
    }

    /// What is stored, and the space reservations that this requester must respect.
    pub(super) fn taken(&self, requester: Option<Requester>) -> Amount {
        let stored = self.stored();
        let bound_bytes = || {
            let free = self.space.limits.free_bytes(stored, ReserveAccess::Ordinary);
            (free / 4).clamp(MIN_SHARE_BYTES, MAX_HELD_BYTES)
        };
        stored + self.reservations.held_against(requester, bound_bytes)
    }
}
