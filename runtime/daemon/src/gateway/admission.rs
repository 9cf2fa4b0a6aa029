//! Back-pressure: which requests a worker takes now, and which wait in their sockets.
//!
//! A request is admitted while its client, its disk and the worker are each under their bound, so a
//! bound is passed by one request at most and a large request never starves. Every disk also has a
//! small reserve of its own, so that no number of stalled neighbours can hold it up.

use paddock_nbd::Demand;

const CLIENT_BYTES: usize = 16 << 20;
/// More than one client can hold, so that one which stalls does not stop its siblings.
const DISK_BYTES: usize = 64 << 20;
const WORKER_BYTES: usize = 256 << 20;
/// Fits the largest request that guests send by default.
const RESERVE_BYTES: usize = 2 << 20;

/// What one worker has lent out.
#[derive(Debug, Default)]
pub(super) struct Pool {
    held_bytes: usize,
}

/// What one disk has borrowed.
#[derive(Debug, Default)]
pub(super) struct Share {
    held_bytes: usize,
    /// Finished in the open window.
    pub(super) operations: u64,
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
    pub(super) fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    pub(super) fn is_exhausted(&self) -> bool {
        self.held_bytes >= WORKER_BYTES
    }
}

impl Account<'_> {
    pub(super) fn admit(&mut self, demand: Demand) -> bool {
        let in_reserve = self.share.held_bytes + demand.memory_bytes <= RESERVE_BYTES;
        let has_room = self.loan.held_bytes < CLIENT_BYTES
            && self.share.held_bytes < DISK_BYTES
            && (in_reserve || !self.pool.is_exhausted());
        if has_room {
            self.balances().into_iter().for_each(|held| *held += demand.memory_bytes);
        }
        has_room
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
