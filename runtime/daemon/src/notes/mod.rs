//! A node's notes: how far its stores and its event log have come, in files in the host's memory.
//!
//! A note outlives the process but not the host, and no drive can take it back. So after a crash it shows whether
//! the drive is complete. A missing note is always safe, since it looks like a loss of power. A stale or forged one
//! is not. So a node keeps notes only in a private folder on a tmpfs, and leaves none behind that it cannot update.

mod clock;
mod folder;
pub mod founder;
mod heard;
#[cfg(test)]
mod tests;
mod trail;

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use paddock_consensus::{self as consensus, LogId, LogWatermark};
use paddock_credentials::Credential;
use paddock_membership::VoterBoot;
use paddock_types::{Epoch, NodeId, Position, StoreId, Watermark};
use tracing::warn;

pub(crate) use self::clock::ClockGuard;
use self::folder::Folder;
pub use self::folder::{give_to, is_in_memory, new_folder, path_for_drive, paths, remove};
pub(crate) use self::heard::HeardNotes;
pub(crate) use self::trail::TrailNote;
use crate::DaemonError;
use crate::host_clocks::{self, Clocks};

/// The first drive's watermark, and behind it the trail of the heartbeats.
const STORE: &str = "store.watermark";
const VOTER: &str = "log.voter";
const HEARD: &str = "nodes.heard";
const CLOCK: &str = "clock.lead";
/// Far more than there are voters.
const MAX_NEWCOMERS: usize = 32;
/// Follows the id of an absent node, in a place that no newcomer takes.
const ABSENT: u64 = 1;
const VOTER_WORDS: usize = 9 + 4 * MAX_NEWCOMERS;
const NO_NOTES: &str = "this node keeps no notes in memory, so a crash will count as a loss of power";

/// Each drive has a file of its own, so that their threads share no lock in the kernel either.
fn store_note(number: u16) -> String {
    if number == 1 { STORE.to_owned() } else { format!("store-{number}.watermark") }
}

fn is_drive_note(name: &str) -> bool {
    name.starts_with("store-") && name.ends_with(".watermark")
}

fn is_note(name: &str) -> bool {
    [STORE, VOTER, HEARD, CLOCK].contains(&name) || is_drive_note(name)
}

pub(crate) struct Notes {
    pub(crate) stores: StoreNotes,
    pub(crate) trail: TrailNote,
    pub(crate) voter: VoterNote,
    pub(crate) heard: HeardNotes,
    pub(crate) clock: ClockGuard,
}

impl Notes {
    /// The node runs without notes if it has no usable `folder`. Fails if that would leave older notes behind, or if
    /// another process of the node has them.
    pub(crate) fn open(folder: Option<&Path>, credential: &Credential) -> Result<Self, DaemonError> {
        Self::open_with(folder, credential, host_clocks::of_host(Path::new("/")))
    }

    fn open_with(
        folder: Option<&Path>,
        credential: &Credential,
        clocks: Clocks,
    ) -> Result<Self, DaemonError> {
        let folder = folder.map(Folder::lock).transpose()?.flatten().map(Arc::new);
        let open = |name| Note::open(folder.clone(), name);
        let identity = credential.identity();
        let cluster = u64::from_le_bytes(*credential.authority().0.first_chunk().expect("it has 32 bytes"));
        let owner = [cluster, NodeId::of(&identity.name).0.into(), identity.serial.0];
        let (store, voter) = (Arc::new(Note { has_trail: true, ..open(STORE)? }), open(VOTER)?);
        if store.read::<1>().is_none() {
            store.empty()?;
        }
        // What a voter has heard stays true.
        let clock = ClockGuard::open(open(CLOCK)?, clocks, || store.empty().and_then(|()| voter.empty()))?;
        Ok(Self {
            clock,
            trail: TrailNote::new(Arc::clone(&store)),
            stores: StoreNotes { first: store },
            voter: VoterNote { note: voter, owner },
            heard: HeardNotes::new(open(HEARD)?),
        })
    }
}

pub(crate) struct StoreNotes {
    first: Arc<Note>,
}

impl StoreNotes {
    pub(crate) fn open(&self, number: u16) -> Result<StoreNote, DaemonError> {
        let note = match number {
            1 => Arc::clone(&self.first),
            _ => Arc::new(Note::open(self.first.folder.clone(), &store_note(number))?),
        };
        Ok(StoreNote { note, last: None })
    }

    /// Lets the node's next process have all notes. This one must end at once.
    pub(crate) fn unlock(&self) {
        if let Some(folder) = &self.first.folder {
            folder.unlock();
        }
    }
}

/// The watermark of a store's last commit.
pub(crate) struct StoreNote {
    note: Arc<Note>,
    /// What this process last wrote.
    last: Option<Watermark>,
}

impl StoreNote {
    /// `None` also if the note is about another store.
    pub(crate) fn read(&self, store: StoreId) -> Option<Watermark> {
        let [boot, commits, noted] = self.note.read()?;
        (noted == store.0).then_some(Watermark { boot: Epoch(boot), commits, store })
    }

    /// Call this before sending anything that vouches for the commits up to `watermark`.
    pub(crate) fn write(&mut self, watermark: Option<Watermark>) {
        if let Some(new) = watermark
            && self.last.replace(new) != watermark
        {
            let written = self.note.write([new.boot.0, new.commits, new.store.0]);
            written.expect("no reply may leave while the note is out of date");
        }
    }
}

/// A voter's term, the last entry that it may have acknowledged, and the boots that it knows of (voter-recovery rule).
pub(crate) struct VoterNote {
    note: Note,
    /// The cluster, the node and its credential's serial. Another host may have had the name since a note
    /// with another owner was written.
    owner: [u64; 3],
}

impl VoterNote {
    pub(crate) fn read(&self) -> Option<consensus::Note> {
        let [cluster, node, serial, term, last_term, position, high, low, count, rest @ ..] =
            self.note.read::<VOTER_WORDS>()?;
        let watermark = LogWatermark { term, last: LogId { term: last_term, position: Position(position) } };
        let newcomer = |&[node, serial, high, low]: &[u64; 4]| {
            Some((NodeId(node.try_into().ok()?), VoterBoot { serial, number: join(high, low) }))
        };
        let (newcomers, others) = rest.as_chunks().0.split_at_checked(count.try_into().ok()?)?;
        let absent = others.iter().filter(|words| words[1] == ABSENT).map(|words| Some(newcomer(words)?.0));
        let note = consensus::Note {
            watermark,
            boot: join(high, low),
            newcomers: newcomers.iter().map(newcomer).collect::<Option<_>>()?,
            absent: absent.collect::<Option<_>>()?,
        };
        ([cluster, node, serial] == self.owner).then_some(note)
    }

    /// `None` empties the note, and so does one that is too long. After an error the process must end.
    pub(crate) fn write(&mut self, note: Option<consensus::Note>) -> io::Result<()> {
        let Some(consensus::Note { watermark: LogWatermark { term, last }, boot, newcomers, absent }) =
            note.filter(|note| note.newcomers.len() + note.absent.len() <= MAX_NEWCOMERS)
        else {
            return self.note.empty();
        };
        let ([cluster, node, serial], [high, low], count) = (self.owner, split(boot), newcomers.len() as u64);
        let head = [cluster, node, serial, term, last.term, last.position.0, high, low, count];
        let mut words = head
            .into_iter()
            .chain(newcomers.into_iter().flat_map(|(node, boot)| {
                let [high, low] = split(boot.number);
                [node.0.into(), boot.serial, high, low]
            }))
            .chain(absent.into_iter().flat_map(|node| [node.0.into(), ABSENT, 0, 0]));
        self.note.write::<VOTER_WORDS>(std::array::from_fn(|_| words.next().unwrap_or_default()))
    }
}

fn split(number: u128) -> [u64; 2] {
    [number >> u64::BITS, number & u128::from(u64::MAX)].map(|half| half.try_into().expect("it is a half"))
}

fn join(high: u64, low: u64) -> u128 {
    u128::from(high) << u64::BITS | u128::from(low)
}

/// A few words in one page, so that a process that is killed has written either all of them or none.
struct Note {
    file: Option<(File, PathBuf)>,
    has_warned: AtomicBool,
    /// Keeps the folder locked.
    folder: Option<Arc<Folder>>,
    /// No drive's note may outlast the trail, which is what could show that the host was reverted.
    has_trail: bool,
}

impl Note {
    fn open(folder: Option<Arc<Folder>>, name: &str) -> Result<Self, DaemonError> {
        let file = folder.as_ref().map(|folder| folder.open(name)).transpose()?.flatten();
        Ok(Self { file, has_warned: AtomicBool::new(false), folder, has_trail: false })
    }

    fn read<const N: usize>(&self) -> Option<[u64; N]> {
        let mut words = [[0; 8]; N];
        self.file.as_ref()?.0.read_exact_at(words.as_flattened_mut(), 0).ok()?;
        Some(words.map(u64::from_le_bytes))
    }

    fn write<const N: usize>(&self, words: [u64; N]) -> io::Result<()> {
        self.write_at(words.map(u64::to_le_bytes).as_flattened(), 0)
    }

    /// Empties a note that cannot be written, as when the tmpfs is full.
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let Some((file, path)) = &self.file else { return self.empty() };
        let Err(error) = file.write_all_at(bytes, offset) else {
            return Ok(());
        };
        if !self.has_warned.swap(true, Ordering::Relaxed) {
            warn!("cannot write {}: {error}; a crash may count as a loss of power", path.display());
        }
        self.empty()
    }

    fn empty(&self) -> io::Result<()> {
        if let Some(folder) = self.folder.as_ref().filter(|_| self.has_trail) {
            folder.remove_drive_notes()?;
        }
        self.file.as_ref().map_or(Ok(()), |(file, _)| file.set_len(0))
    }
}
