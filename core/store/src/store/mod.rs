//! The store as its users see it. The modules below take an operation through it.

mod admission;
mod interface;
mod io;
mod open;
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

use self::io::Ios;
use self::queue::Queue;
use self::read_data::Delivery;
use self::reservations::Promises;
use crate::Settings;
use crate::chain_cache::ChainCache;
use crate::checkpoint::Checkpoint;
use crate::contents::Contents;
use crate::space::Space;
use crate::superblock::Label;
use crate::uncommitted::Unsettled;
use crate::wal::Journal;

/// A finished operation and its token.
pub(crate) type Reply = (u64, Result<Done, OpError>);

/// The extent engine: a write-ahead log in front of 4 MiB extents that are updated in place.
///
/// Use it through [`BlockStore`]. Everything that is submitted between two polls for I/O goes into one
/// commit, and checkpoints advance as background I/O.
#[derive(Debug)]
pub struct Store {
    label: Label,
    settings: Settings,
    contents: Contents,
    unsettled: Unsettled,
    journal: Journal,
    checkpoint: Option<Checkpoint>,
    /// The next one is not to wait for more writes.
    is_hastened: bool,
    space: Space,
    promises: Promises,
    /// The bytes that each writer has taken from the reserve since that was last whole.
    drawn: BTreeMap<Requester, u64>,
    /// As of the operations submitted, which may still be in the queue.
    assignments: BTreeMap<SlotId, Epoch>,
    queue: Queue,
    chains: ChainCache,
    deliveries: Slab<Delivery>,
    ios: Ios,
    done: VecDeque<Reply>,
    /// Where the next single block is copied to.
    singles: BytesMut,
}

impl Store {
    fn reply_after(&mut self, sequence: u64, token: u64, result: Result<Done, OpError>) {
        self.journal.reply_after(sequence, (token, result), &mut self.done);
    }
}

/// Whether a job is over, or must be tried again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
enum Attempt {
    Over,
    Later,
}
