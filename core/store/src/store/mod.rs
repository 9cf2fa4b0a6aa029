//! The [`Store`] type. An operation goes through the `queue`, then to `read` and `read_data`, or to `write`
//! and `admission`. `io` exchanges device operations with the driver.

mod admission;
mod failed_loads;
mod interface;
mod io;
mod loans;
mod open;
mod prune;
mod queue;
mod read;
mod read_data;
mod read_queue;
mod reservations;
mod write;

use std::collections::{BTreeMap, VecDeque};

use bytes::BytesMut;
use paddock_store_api::{Done, OpError, Requester};
use paddock_types::{Epoch, SlotId};
use slab::Slab;

use self::failed_loads::FailedLoads;
use self::io::Ios;
use self::loans::Loans;
use self::queue::Queue;
use self::read_data::DataRead;
use self::reservations::Reservations;
use crate::Settings;
use crate::chain_cache::ChainCache;
use crate::checkpoint::Checkpoint;
use crate::contents::Contents;
use crate::space::Space;
use crate::superblock::Superblock;
use crate::uncommitted::Uncommitted;
use crate::wal::WriteAheadLog;

/// A finished operation and its token.
pub(crate) type Reply = (u64, Result<Done, OpError>);

/// The extent engine: a write-ahead log in front of 4 MiB extents that are updated in place.
///
/// Use it through [`BlockStore`](paddock_store_api::BlockStore). Everything that is submitted between two
/// polls for I/O goes into one commit, and checkpoints advance as background I/O.
#[derive(Debug)]
pub struct Store {
    superblock: Superblock,
    settings: Settings,
    contents: Contents,
    uncommitted: Uncommitted,
    wal: WriteAheadLog,
    checkpoint: Option<Checkpoint>,
    /// The next checkpoint is to start without waiting for more writes.
    is_checkpoint_requested: bool,
    /// The copies of the superblock that have not been written since the last scrub began.
    superblocks_to_rewrite: &'static [u64],
    space: Space,
    reservations: Reservations,
    loans: Loans,
    /// The bytes that each requester has taken from the reserve, and may still have.
    reserve_used: BTreeMap<Requester, u64>,
    /// As of the operations submitted, which may still be in the queue.
    assignments: BTreeMap<SlotId, Epoch>,
    queue: Queue,
    chains: ChainCache,
    data_reads: Slab<DataRead>,
    ios: Ios,
    failed_loads: FailedLoads,
    done: VecDeque<Reply>,
    /// The buffer into which the next write of a single block is copied.
    single_block_buffer: BytesMut,
}

impl Store {
    fn reply_after(&mut self, sequence: u64, token: u64, result: Result<Done, OpError>) {
        self.wal.reply_after(sequence, (token, result), &mut self.done);
    }
}

/// Whether a job is over, or must be tried again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
enum Attempt {
    Over,
    Later,
}
