//! What a front end asks of the gateway, and what it gets back.

use bytes::Bytes;
use paddock_membership::{State, Unfinished};
use paddock_types::{BLOCK_BYTES, Generation};
use paddock_wire::{read_work, write_work};
use smallvec::SmallVec;

/// A status locks the blocks that it looks at, so one request looks at no more than this, whatever its horizon.
const MAX_STATUS_BYTES: u32 = 256 << 20;

/// One connection to a disk. The front end picks these, and never reuses one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientId(pub u64);

/// Why a connection is over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// The client closed it.
    Closed,
    /// The gateway hung up. The client may reconnect, so its host keeps the disk for it.
    Lost,
    /// The network or a relay ended the connection, or a client that may reconnect all the same. The host keeps the
    /// disk for a name until its hold ends, and for a process until that ends.
    Broken,
    /// The client's process ended without a word, and may have been a relay. The host keeps the disk until its hold ends.
    Vanished,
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
    pub fn of(state: &State, name: &str) -> Option<Self> {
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

    pub(crate) fn offset(&self) -> u64 {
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
    pub(crate) fn horizon(&self) -> u32 {
        match *self {
            Self::Status { horizon, length, .. } | Self::Changes { horizon, length, .. } => {
                horizon.min(length).min(MAX_STATUS_BYTES)
            }
            _ => self.length(),
        }
    }

    /// The cost to the nodes of `bytes` of this request, in units of one small read. The factors come from
    /// measured peak rates.
    pub(crate) fn weight(&self, bytes: u32) -> u64 {
        let blocks = u64::from(bytes) / BLOCK_BYTES as u64;
        match self {
            Self::Read { .. } => read_work(blocks),
            Self::Write { .. } => write_work(blocks),
            Self::Zero { .. } => 2 + blocks / 64,
            Self::Status { .. } | Self::Changes { .. } => 1 + blocks / 128,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The write is durable on a write quorum.
    Done,
    /// The bytes read, end to end.
    Data(SmallVec<[Bytes; 1]>),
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

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OpenError {
    #[error("there is no disk named {name}; `paddock disk list` shows the disks")]
    NotFound { name: String },
    #[error("disk {name} is in use on gateway {owner}; close it there first, or see `paddock disk migrate`")]
    InUse { name: String, owner: String },
    #[error("disk {name} is not attached to this gateway; see `paddock disk attach`")]
    NotAttachedHere { name: String },
    #[error(
        "{name} is private, and is in no project that trusts gateway {host}; \
         use a token, or see `paddock project trust {host}` and `paddock disk attach`"
    )]
    NotTrusted { name: String, host: String },
    #[error(
        "disk {name} is in use on gateway {owner}, which holds it for a client that may reconnect; \
         if that VM will never run again, see `paddock disk take-over {name}`"
    )]
    Held { name: String, owner: String },
    #[error(
        "disk {name} was taken from gateway {host}, which is barred from it; once the old VM there has been \
         stopped, an admin lets it back in with `paddock gateway readmit {host} --disk {name}`"
    )]
    HostBarred { name: String, host: String },
    #[error(
        "{name} was changed, taken or removed since this client had it, so it may not reconnect; start a new client \
         or ask for `{name}/NEW-CLIENT-NAME`, or if this one is no hypervisor and has no name, have an admin let it back in \
         with `paddock gateway readmit {host} --disk {name} --force`"
    )]
    Revoked { name: String, host: String },
    #[error(
        "disk {name} is in use on gateway {owner} by another client; close that first, read a snapshot, or see \
         `paddock attachment create --read-only`"
    )]
    InUseHere { name: String, owner: String },
    #[error(
        "disk {name} is in use on gateway {owner}, and admits only its tokens; open `{name}~TOKEN`, and see \
         `paddock attachment list {name}`"
    )]
    HasToken { name: String, owner: String },
    #[error(
        "disk {name} is in use on gateway {owner}, and a read-only token works only there; read a snapshot instead"
    )]
    ReadElsewhere { name: String, owner: String },
    #[error(
        "{name} has no such token for gateway {host}; it was removed or is for another host, as \
         `paddock attachment list` shows"
    )]
    UnknownToken { name: String, host: String },
    #[error(
        "{name} has too many former clients on gateway {host} that may still run; use a token, or once they have \
         stopped, have an admin run `paddock gateway readmit {host} --disk {name}`"
    )]
    TooManyKeys { name: String, host: String },
    #[error(
        "this client has had another disk or snapshot as {name}, before a forced quorum undid some changes; \
         give that its name back, or start a new client"
    )]
    AnotherDisk { name: String },
    #[error(
        "this VM may have had another disk as {name}, before a forced quorum undid some changes; \
         start it again, or open that disk once with another client"
    )]
    MayHaveHadAnother { name: String },
    #[error(
        "this hypervisor receives a running guest, which may be one that has lost {name} on {host}; \
         if it is not, have an admin run `paddock gateway readmit {host} --disk {name}{}",
        if *.needs_force { " --force`" } else { "`, and finish the upgrade if that is not enough" }
    )]
    MayBeReplaced { name: String, host: String, needs_force: bool },
    #[error("this gateway has too many clients to open {name}; close some")]
    TooManyClients { name: String },
    #[error(
        "disk {name} is unfinished, because its {} is still running or has died; wait for it, or else run `{}`",
        unfinished.command(),
        unfinished.remedy(name)
    )]
    Unfinished { name: String, unfinished: Unfinished },
    #[error(
        "disk {name} is in use on gateway {owner}, and an import, export or apply shares a disk with nobody"
    )]
    Exclusive { name: String, owner: String },
    #[error("{name} does not descend from a snapshot named {since}, or that has lost data")]
    NoAncestor { name: String, since: String },
    #[error(
        "this client may have had the dirty bitmap of {name} for an earlier snapshot named {since}, or has lost as \
         many bitmaps as can be remembered for it; start a new client, with a new name or token if it has one"
    )]
    NewerBase { name: String, since: String },
}
