//! What a front end asks of the gateway, and what it gets back.

use bytes::Bytes;
use paddock_membership::Excerpt;
use paddock_types::{BLOCK_BYTES, Generation};
use paddock_wire::{read_work, write_work};
use smallvec::SmallVec;

/// A status locks the blocks that it looks at, so one request looks at no more than this, whatever its horizon.
const MAX_STATUS_BYTES: u32 = 256 << 20;

/// One connection to a disk. The front end picks these, and never reuses one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientId(pub u64);

/// What was seen of a connection's end. Only `paddock-admission` concludes from that whether its client is done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// The client has said its protocol's goodbye, or its process has ended.
    Closed,
    /// The gateway hung up. The client may reconnect, so its host keeps the disk for it.
    Lost,
    /// The other side has ended it without a goodbye. The host keeps the disk for a name until its hold ends, and for a
    /// process until that ends.
    Broken,
}

/// What a gateway's host can tell of a client that has no connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Fate {
    /// It runs, or may run.
    #[default]
    Unknown,
    /// Its process has ended.
    Ended,
    /// Its process is of another boot. This machine has rebooted, or has been given another's name.
    OfAnotherBoot,
}

/// A disk or snapshot, as a client sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Export {
    pub size: u64,
    pub read_only: bool,
}

impl Export {
    /// What opening `name` would give, without attaching it.
    pub fn of(state: &Excerpt, name: &str) -> Option<Self> {
        let (disk, export) = match state.snapshot_named(name) {
            Some((disk, snapshot)) => (disk, Self { size: snapshot.size, read_only: true }),
            None => state.disk_named(name).map(|disk| (disk, Self { size: disk.size, read_only: false }))?,
        };
        (!disk.is_removed()).then_some(export)
    }
}

/// Guest I/O, of any alignment. Requests that overlap take effect in the order of their submission.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Io {
    Read {
        offset: u64,
        length: u32,
    },
    Write {
        offset: u64,
        data: Bytes,
    },
    Zero {
        offset: u64,
        length: u32,
    },
    /// Which parts read as zeroes. The answer may cover only the start of the range: it ends once the gateway has looked
    /// at `horizon` bytes of objects that may exist.
    Status {
        offset: u64,
        length: u32,
        horizon: u32,
    },
    /// Which parts are unchanged since the snapshot with this
    /// [`sealed`](paddock_membership::Snapshot::sealed) generation, which must be one that the export
    /// descends from. Answered like a status.
    Changes {
        offset: u64,
        length: u32,
        horizon: u32,
        since: Generation,
    },
}

impl Io {
    /// The bytes that the request reads or writes, which count towards a disk's limit on bytes.
    pub fn data_bytes(&self) -> u32 {
        match self {
            Self::Read { .. } | Self::Write { .. } => self.length(),
            Self::Zero { .. } | Self::Status { .. } | Self::Changes { .. } => 0,
        }
    }

    pub fn writes(&self) -> bool {
        matches!(self, Self::Write { .. } | Self::Zero { .. })
    }

    pub fn offset(&self) -> u64 {
        let (Self::Read { offset, .. }
        | Self::Write { offset, .. }
        | Self::Zero { offset, .. }
        | Self::Status { offset, .. }
        | Self::Changes { offset, .. }) = *self;
        offset
    }

    pub fn length(&self) -> u32 {
        match *self {
            Self::Write { ref data, .. } => data.len().try_into().expect("front ends bound a payload"),
            Self::Read { length, .. }
            | Self::Zero { length, .. }
            | Self::Status { length, .. }
            | Self::Changes { length, .. } => length,
        }
    }

    /// The most bytes that the request makes the nodes work on.
    pub fn horizon(&self) -> u32 {
        match *self {
            Self::Status { horizon, length, .. } | Self::Changes { horizon, length, .. } => {
                horizon.min(length).min(MAX_STATUS_BYTES)
            }
            _ => self.length(),
        }
    }

    /// The cost to the nodes of `bytes` of this request, in units of one small read. The factors come from
    /// measured peak rates.
    pub fn weight(&self, bytes: u32) -> u64 {
        let blocks = u64::from(bytes) / BLOCK_BYTES as u64;
        match self {
            Self::Read { .. } => read_work(blocks),
            Self::Write { .. } => write_work(blocks),
            Self::Zero { .. } => 2 + blocks / 64,
            Self::Status { .. } | Self::Changes { .. } => 1 + blocks / 128,
        }
    }
}

/// Bytes that were read, end to end.
pub type Data = SmallVec<[Bytes; 1]>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The write is durable on a write quorum, or all of the read's data has gone out in [pieces](crate::Output::Piece).
    Done,
    Data(Data),
    Extents(Vec<Extent>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    pub length: u32,
    /// For a status, a read would return zeroes. For changes, the extent is unchanged. `false` means only
    /// that the gateway cannot be sure of that.
    pub zero: bool,
}

/// A write that fails may still have taken effect, but reads of it will agree with each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum IoError {
    #[error("the request reaches past the end of the disk")]
    OutOfRange,
    #[error("the cluster is full")]
    NoSpace,
    #[error("this is a snapshot, or the token is read-only")]
    ReadOnly,
    #[error("every copy of a block is damaged")]
    Damaged,
    #[error("the disk was taken over by another gateway, or removed")]
    Fenced,
}
