//! Back-pressure: which requests a worker takes now, and which wait in their sockets.
//!
//! A request is admitted while its client, its disk and the worker are each under their bound, so a
//! bound is passed by one request at most and a large request never starves. Every disk also has a
//! small reserve of its own, so that no number of stalled neighbours can hold it up.
//!
//! What a disk gets in one turn of the worker's loop is bounded too, however many clients it has, since
//! its neighbours wait for that turn to end.

use paddock_nbd::Demand;

const CLIENT_BYTES: usize = 16 << 20;
/// More than one client can hold, so that one which stalls does not stop its siblings.
const DISK_BYTES: usize = 64 << 20;
const WORKER_BYTES: usize = 256 << 20;
/// Fits the largest request that guests send by default.
const RESERVE_BYTES: usize = 2 << 20;
/// A disk's quota for one turn.
const TURN_REQUESTS: usize = 256;
const TURN_BYTES: usize = 4 << 20;

/// What one worker has lent out.
#[derive(Debug, Default)]
pub(super) struct Pool {
    held_bytes: usize,
    turn: u64,
    /// In this turn, a request was deferred only because its disk had used up its quota.
    has_hit_quota: bool,
}

/// What one disk has borrowed.
#[derive(Debug, Default)]
pub(super) struct Share {
    held_bytes: usize,
    /// Finished in the open window.
    pub(super) operations: u64,
    admitted: Admitted,
}

/// What one disk was admitted in one turn.
#[derive(Debug, Default)]
struct Admitted {
    turn: u64,
    requests: usize,
    bytes: usize,
}

/// What one client has borrowed.
#[derive(Debug, Default)]
pub(super) struct Loan {
    held_bytes: usize,
}

/// One client's view of all three.
pub(super) struct Account<'a> {
    pub(super) pool: &'a mut Pool,
    pub(super) share: &'a mut Share,
    pub(super) loan: &'a mut Loan,
}

impl Pool {
    pub(super) fn begin_turn(&mut self) {
        (self.turn, self.has_hit_quota) = (self.turn + 1, false);
    }

    /// If so, the next turn must come without waiting for an event.
    pub(super) fn has_hit_quota(&self) -> bool {
        self.has_hit_quota
    }

    pub(super) fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    pub(super) fn is_exhausted(&self) -> bool {
        self.held_bytes >= WORKER_BYTES
    }
}

impl Account<'_> {
    pub(super) fn has_room(&mut self, demand: Demand) -> bool {
        let in_reserve = self.share.held_bytes + demand.memory_bytes <= RESERVE_BYTES;
        let has_memory = self.loan.held_bytes < CLIENT_BYTES
            && self.share.held_bytes < DISK_BYTES
            && (in_reserve || !self.pool.is_exhausted());
        let admitted = &mut self.share.admitted;
        if admitted.turn != self.pool.turn {
            *admitted = Admitted { turn: self.pool.turn, ..Admitted::default() };
        }
        let has_quota = admitted.requests < TURN_REQUESTS && admitted.bytes < TURN_BYTES;
        self.pool.has_hit_quota |= has_memory && !has_quota;
        has_memory && has_quota
    }

    /// Only after [`has_room`](Self::has_room) has said so.
    pub(super) fn admit(&mut self, demand: Demand) {
        self.balances().into_iter().for_each(|held| *held += demand.memory_bytes);
        self.share.admitted.requests += 1;
        self.share.admitted.bytes += demand.memory_bytes;
    }

    pub(super) fn release(&mut self, memory_bytes: usize) {
        self.balances().into_iter().for_each(|held| *held -= memory_bytes);
    }

    pub(super) fn settle(&mut self) {
        self.release(self.loan.held_bytes);
    }

    fn balances(&mut self) -> [&mut usize; 3] {
        [&mut self.pool.held_bytes, &mut self.share.held_bytes, &mut self.loan.held_bytes]
    }
}
