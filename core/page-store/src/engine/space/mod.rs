//! The one ledger of space. It decides whether a write fits, so that no single gateway can take the space that the
//! others need.
//!
//! A gateway says which of its writes may use the reserve, and a store cannot check that claim. So it counts what
//! each gateway has drawn from the reserve, and makes each leave a quarter of what it found there.

mod growth;
pub(super) mod limits;
mod reservations;

use std::collections::BTreeMap;

use paddock_store_api::{Action, Outcome, Requester};
use paddock_types::{BlockRange, Blocks, ObjectId, ReserveAccess, Time, Utilization};

use self::growth::Growth;
use self::limits::{Amount, Limits, capacity_for, pages_for};
use self::reservations::{Reservation, Reservations};
use super::Settings;
use super::state::{Cause, State};
use crate::format::PAGE;
use crate::index::Status;
use crate::index::change::Change;
use crate::index::group::MAX_PAGES;

/// The most that one gateway's space reservations count against other requesters. It is as much as a gateway
/// has in flight to one node.
const MAX_HELD_BYTES: u64 = 32 << 20;
/// The bounds on one gateway are never below this, or a very small store could not admit even one write.
const MIN_SHARE_BYTES: u64 = 64 << 10;
/// A thin file keeps between one and two steps ahead of its data. A step is a tenth of that, or at most this.
/// So a file that cannot grow is over 80% full, and the operator is warned.
const MAX_STEP_BYTES: u64 = 1 << 30;
/// Once overwrites have broken up its free space, a thin file goes further ahead, so that writes can share requests: by
/// this many times its data, but by no more than this share of what its file system has to spare. It never gives space
/// back, so many files together must still leave most of that to those that need it.
const SLACK_FACTOR: u64 = 3;
const SLACK_DIVISOR: u64 = 64;
/// What a file system has left is measured against at least this much. Otherwise a store with next to no data would seem
/// nearly empty, however little it could still take.
const MIN_FILE_SYSTEM_BYTES: u64 = 256 << 20;

#[derive(Debug)]
pub(super) struct Space {
    /// As configured, or less if the device can never be large enough.
    limits: Limits,
    /// The capacity that the device is large enough for now. It may be more than is configured.
    granted_bytes: u64,
    /// The capacity that the file could have if it took all that its file system has to spare.
    obtainable_bytes: u64,
    is_thin: bool,
    growth_bytes: u64,
    growth: Growth,
    reservations: Reservations,
    /// The bytes that each requester has taken from the reserve, and may still have.
    reserve_used: BTreeMap<Requester, u64>,
}

/// A write, or the versions of one that is to come.
#[derive(Clone, Copy, Debug)]
pub(super) struct Claim<'a> {
    pub(super) requester: Requester,
    pub(super) reserve_access: ReserveAccess,
    pub(super) object: ObjectId,
    pub(super) blocks: &'a Blocks,
}

/// Where the space for a write comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Admission {
    Ordinary,
    Reserve {
        bytes: u64,
    },
    /// The file has yet to grow.
    Later,
    Refused,
}

impl Space {
    /// `max_pages` is the size that the device has, or that the file may grow to.
    pub(super) fn new(state: &State, settings: &Settings, max_pages: u64) -> Self {
        let most = capacity_for(max_pages - state.superblock.first_free_page());
        Self {
            limits: Limits { bytes: settings.capacity_bytes.min(most), objects: settings.max_objects },
            granted_bytes: granted_bytes(state),
            obtainable_bytes: u64::MAX,
            is_thin: settings.is_thin,
            growth_bytes: settings.growth_bytes,
            growth: Growth::default(),
            reservations: Reservations::default(),
            reserve_used: BTreeMap::new(),
        }
    }

    /// Ends the write's space reservation, and takes its space if it is admitted.
    pub(super) fn admit_write(&mut self, state: &State, claim: Claim, added: Amount) -> Admission {
        let Claim { requester, object, blocks, .. } = claim;
        self.release(requester, object, blocks);
        let admission = self.admit(state, claim, added);
        if let Admission::Reserve { bytes } = admission {
            *self.reserve_used.entry(requester).or_default() += bytes;
        }
        admission
    }

    /// Sets the space for a write aside, if it is admitted.
    pub(super) fn reserve(
        &mut self,
        state: &State,
        claim @ Claim { requester, object, blocks, .. }: Claim,
        amount: Amount,
        until: Time,
    ) -> Admission {
        self.reservations.end_all(requester, object, blocks);
        if self.reservations.has_too_many(requester) {
            return Admission::Refused;
        }
        let admission = self.admit(state, claim, amount);
        if !matches!(admission, Admission::Later | Admission::Refused) {
            self.reservations.make(object, blocks, Reservation { requester, amount, until });
        }
        admission
    }

    /// Ends the space reservation for this write.
    pub(super) fn release(&mut self, requester: Requester, object: ObjectId, write: &Blocks) {
        self.reservations.end(requester, object, write);
    }

    /// See [`Limits::is_overdrawn`].
    pub(super) fn is_overdrawn(&self, state: &State) -> bool {
        self.granted().is_overdrawn(Amount::stored(state))
    }

    /// The most data that fits beside the metadata that the store has.
    pub(super) fn capacity_bytes(&self, state: &State) -> u64 {
        let limits = self.limits();
        limits.bytes.saturating_sub(limits.level(Amount { data_bytes: 0, ..Amount::stored(state) }))
    }

    pub(super) fn free_bytes(&self, state: &State, reserve_access: ReserveAccess) -> u64 {
        self.limits().free_bytes(self.taken(state, None), reserve_access)
    }

    pub(super) fn fill(&self, state: &State) -> Utilization {
        let stored = Amount::stored(state);
        let percent = |level: u64, ceiling: u64| (level * 100).div_ceil(ceiling.max(1)).min(100) as u8;
        let level = self.limits().level(stored);
        Utilization {
            capacity: percent(self.limits.level(stored), self.limits.bytes),
            file_system: if self.limits().bytes < self.limits.bytes {
                let whole = self.limits().bytes.max(self.limits.bytes.min(MIN_FILE_SYSTEM_BYTES));
                percent(whole - self.limits().bytes.saturating_sub(level), whole)
            } else {
                0
            },
            objects: percent(stored.objects, self.limits.objects),
        }
    }

    /// No gateway counts as having more of the reserve than is in use. One that takes some and gives it back again
    /// and again would otherwise soon have used up its share.
    pub(super) fn expire(&mut self, state: &State, now: Time) {
        self.reservations.expire(now);
        if !self.reserve_used.is_empty() {
            let in_use = self.limits().reserve_in_use(Amount::stored(state));
            self.reserve_used.retain(|_, used| {
                *used = in_use.min(*used);
                *used > 0
            });
        }
    }

    /// Takes note of how much the file may still grow. Says whether that has changed its capacity.
    pub(super) fn set_file_system_space(&mut self, state: &State, free_bytes: u64) -> bool {
        // What a growth under way has taken is neither free nor granted yet.
        if self.growth.is_running() {
            return false;
        }
        let (before, pages) = (self.limits(), state.allocator.pages() - state.superblock.first_free_page());
        self.obtainable_bytes = capacity_for((pages + free_bytes / PAGE).min(MAX_PAGES));
        self.limits() != before
    }

    /// Lets a file that was refused space ask again.
    pub(super) fn retry_growth(&mut self, state: &State) {
        self.growth.retry();
        if self.growth.is_refused() {
            self.grow(state, self.granted_bytes);
        }
    }

    /// The next operation that makes the file grow.
    pub(super) fn poll_growth(&mut self, state: &State) -> Option<Action> {
        if self.granted_bytes < self.limits.bytes {
            let level = self.granted().level(Amount::stored(state));
            if !self.is_thin || self.granted_bytes < level + self.step_bytes(level) {
                self.grow(state, level + self.step_bytes(level));
            } else if !state.allocator.has_plenty_of_long_runs()
                && self.granted_bytes + self.step_bytes(self.granted_bytes)
                    <= level + self.max_slack_bytes(level)
            {
                self.grow(state, self.granted_bytes);
            }
        }
        self.growth.poll()
    }

    pub(super) fn complete_growth(&mut self, state: &mut State, outcome: &Outcome) {
        if let Some(pages) = self.growth.complete(outcome) {
            let status = Status { pages, ..state.status().clone() };
            state.allocator.grow(pages);
            state.commit(Cause::Upkeep, BlockRange::OBJECT, vec![Change::Status(status)]);
            self.granted_bytes = granted_bytes(state);
        }
    }

    pub(super) fn check_invariants(&self) {
        self.reservations.check_invariants();
    }

    fn admit(&mut self, state: &State, claim: Claim, added: Amount) -> Admission {
        let Claim { requester, reserve_access, .. } = claim;
        if added == Amount::default() {
            return Admission::Ordinary;
        }
        let (limits, taken) = (self.limits(), self.taken(state, Some(requester)));
        let left = |taken| limits.free_bytes(taken, ReserveAccess::WholeReserve);
        let is_ordinary = limits.admits(taken, added, ReserveAccess::Ordinary);
        let bytes = if is_ordinary { 0 } else { left(taken) - left(taken + added) };
        let reserve_used = self.reserve_used.get(&requester).copied().unwrap_or(0) + bytes;
        let is_within_share = requester == Requester::Local
            || bytes == 0
            || reserve_used <= MIN_SHARE_BYTES.max(3 * left(taken + added));
        // A catch-up must find space for the stamps that the other replicas had space for, however they lie here.
        let is_catching_up = reserve_access == ReserveAccess::HalfReserveForMetadata && added.data_bytes == 0;
        let is_lenient = is_catching_up && !self.granted().is_overdrawn(taken + added);
        let counted = if is_lenient { taken - Amount::loose(state) } else { taken };
        if !is_within_share || !limits.admits(counted, added, reserve_access) {
            return Admission::Refused;
        }
        if self.granted_bytes < limits.bytes && !self.granted().admits(taken, added, ReserveAccess::Ordinary)
        {
            self.grow(state, self.granted_bytes);
            return Admission::Later;
        }
        if bytes > 0 { Admission::Reserve { bytes } } else { Admission::Ordinary }
    }

    /// Asks for a step more than this capacity, or for all if the file is not thin.
    fn grow(&mut self, state: &State, bytes: u64) {
        let bytes = if self.is_thin { bytes + self.step_bytes(bytes) } else { u64::MAX };
        let bytes = bytes.min(self.limits.bytes).min(self.obtainable_bytes).next_multiple_of(PAGE);
        if bytes > self.granted_bytes {
            self.growth
                .request(state.allocator.pages(), state.superblock.first_free_page() + pages_for(bytes));
        }
    }

    fn step_bytes(&self, level: u64) -> u64 {
        (level / 10).min(MAX_STEP_BYTES).max(self.growth_bytes)
    }

    /// None if the file system does not say how much it has.
    fn max_slack_bytes(&self, level: u64) -> u64 {
        let is_known = self.obtainable_bytes < u64::MAX && !self.growth.is_refused();
        let spare_bytes = if is_known { self.obtainable_bytes.saturating_sub(level) } else { 0 };
        (level * SLACK_FACTOR).min(spare_bytes / SLACK_DIVISOR)
    }

    /// The limits in force.
    fn limits(&self) -> Limits {
        let obtainable_bytes = if self.growth.is_refused() { 0 } else { self.obtainable_bytes };
        Limits { bytes: self.limits.bytes.min(obtainable_bytes.max(self.granted_bytes)), ..self.limits }
    }

    fn granted(&self) -> Limits {
        Limits { bytes: self.granted_bytes, ..self.limits }
    }

    /// What is stored, and the space reservations that this requester must respect.
    fn taken(&self, state: &State, requester: Option<Requester>) -> Amount {
        let stored = Amount::stored(state);
        let bound_bytes = || {
            (self.limits().free_bytes(stored, ReserveAccess::Ordinary) / 4)
                .clamp(MIN_SHARE_BYTES, MAX_HELD_BYTES)
        };
        stored + self.reservations.held_against(requester, bound_bytes)
    }
}

fn granted_bytes(state: &State) -> u64 {
    capacity_for(state.allocator.pages() - state.superblock.first_free_page())
}
