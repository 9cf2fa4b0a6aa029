//! The event log's file: a header, a frame with a snapshot, and then one frame for each append.
//!
//! ```text
//! header  magic (8) | version (1) | checksum of both (8) | cluster (8) | checksum of the cluster (8)
//! frame   length (8) | checksum of the length (8) | checksum of the body (8) | body
//! ```

use std::collections::BTreeMap;

use serde::Deserialize;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::membership::{Entry, State, VoterBoot};
use super::types::{ClusterId, NodeId, Position};

pub(crate) const FILE: &str = "events";
pub(crate) const VERSION: u8 = 7;
const PREAMBLE_BYTES: usize = 17;
const HEADER_BYTES: usize = PREAMBLE_BYTES + 16;
const FRAME_HEAD_BYTES: usize = 24;

pub(crate) struct Log {
    snapshot: State,
    snapshot_term: u64,
    entries: Vec<Entry>,
    /// The last entry that the node may have acknowledged, if it knows.
    claim: Option<(u64, Position)>,
    /// The number of the node's last boot.
    pub(crate) boot: u128,
}

#[derive(Deserialize)]
struct Change {
    _term_and_vote: (u64, u64),
    claim: Option<(u64, Position)>,
    boot: u128,
    _newcomers: BTreeMap<NodeId, VoterBoot>,
    entries: Vec<Entry>,
}

impl Log {
    /// `None` if a frame is bad that is not the last, and so cannot be a torn append.
    pub(crate) fn parse(file: &[u8]) -> Option<Self> {
        if file.ends_with(paddock_consensus::UNREADABLE_MARK) {
            return None;
        }
        let cluster = u64::from_le_bytes(*file.get(PREAMBLE_BYTES..)?.first_chunk()?);
        let mut rest = file.get(HEADER_BYTES..)?;
        let (snapshot, snapshot_term) = postcard::from_bytes(take_frame(&mut rest, cluster)?).ok()?;
        let mut log = Self { snapshot, snapshot_term, entries: Vec::new(), claim: None, boot: 0 };
        while let Some(body) = take_frame(&mut rest, cluster) {
            let change: Change = postcard::from_bytes(body).ok()?;
            for entry in change.entries {
                let kept =
                    usize::try_from(entry.position.0.checked_sub(log.snapshot.position.0 + 1)?).ok()?;
                (kept <= log.entries.len()).then(|| log.entries.truncate(kept))?;
                log.entries.push(entry);
            }
            (log.claim, log.boot) = (change.claim, change.boot);
        }
        (!rest.windows(FRAME_HEAD_BYTES).skip(1).any(begins_frame)).then_some(log)
    }

    pub(crate) fn cluster(&self) -> ClusterId {
        self.snapshot.settings.cluster
    }

    /// The term and position of the last entry.
    pub(crate) fn end(&self) -> (u64, Position) {
        self.entries.last().map_or((self.snapshot_term, self.snapshot.position), |it| (it.term, it.position))
    }

    /// Whether it has all that the node has acknowledged. One that was lost, and is being fetched again, may not.
    pub(crate) fn is_whole(&self) -> bool {
        self.claim.is_some_and(|claim| claim <= self.end())
    }

    /// The state after all entries, committed or not.
    pub(crate) fn replay(mut self) -> State {
        self.entries.iter().for_each(|entry| self.snapshot.apply(entry));
        self.snapshot
    }
}

fn begins_frame(head: &[u8]) -> bool {
    xxh3_64(&head[..8]).to_le_bytes() == head[8..16]
}

fn take_frame<'a>(file: &mut &'a [u8], cluster: u64) -> Option<&'a [u8]> {
    let (head, rest) = file.split_at_checked(FRAME_HEAD_BYTES).filter(|(head, _)| begins_frame(head))?;
    let (body, rest) = rest.split_at_checked(u64::from_le_bytes(*head.first_chunk()?).try_into().ok()?)?;
    (xxh3_64_with_seed(body, cluster).to_le_bytes() == head[16..]).then(|| *file = rest)?;
    Some(body)
}
