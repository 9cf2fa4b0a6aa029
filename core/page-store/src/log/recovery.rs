//! Finds the commits in the ring that a root does not cover, and tells the torn ones from the rotten ones.

use std::collections::BTreeMap;
use std::iter;

use bytes::Bytes;
use paddock_store_api::{OpenError, PAGE_BYTES};

use super::frame::{Commit, Frame, Ring};
use super::journal::Journal;
use super::root::{MAX_COUNT, Root};
use super::{Replay, records};
use crate::format::{PAGE, Page, Reader, Superblock, parity};

/// The ring is read in parts, since most of it is usually stale, and all drives of a host start at once.
const RING_PAGES_AT_ONCE: usize = 512;

/// What the whole frames in the ring say.
#[derive(Default)]
struct Found {
    commits: BTreeMap<u64, Commit>,
    /// The records that later frames have repeated.
    repeated: BTreeMap<u64, Bytes>,
    sealed: u64,
    /// The first page of the ring that could not be read.
    unreadable: Option<Page>,
    last_frame: LastFrame,
}

/// Where the last whole frame lies. Nothing else shows that the last commit was whole.
#[derive(Clone, Debug, Default)]
pub struct LastFrame {
    pub pages: Vec<Page>,
    pub only_seals: bool,
}

/// How far the replay of the ring has come.
pub(super) struct Replayed {
    pub(super) commit: u64,
    /// The last of those commits whose frame has carried data, or zero.
    pub(super) last_carrier: u64,
    /// A later commit is known to have been durable, and both its frames are gone.
    pub(super) has_lost_commits: bool,
    pub(super) last_frame: LastFrame,
}

/// Gives the records of each commit that counts to `replay` and to the journal. Those are all the sealed commits, and
/// the others up to the first that is torn.
pub(super) fn replay_ring(
    reader: &mut Reader,
    superblock: &Superblock,
    root: &Root,
    journal: &mut Journal,
    repairs: &mut Vec<(Page, Bytes)>,
    replay: &mut impl Replay,
) -> Result<Replayed, OpenError> {
    let ring = Ring::new(superblock, root.run);
    let found = Found::read(reader, ring, root)?;
    let (mut last, mut last_carrier, mut carried) = (root.commit, 0, Vec::new());
    while let Some(records) = found.records(last + 1) {
        let records = records::split(records)?;
        match (found.commits.get(&(last + 1)), found.unreadable) {
            (Some(commit), _) if !commit.carried.is_empty() => {
                carried.extend_from_slice(&commit.carried);
                last_carrier = commit.number;
            }
            (Some(commit), _) => {
                if commit.number > found.sealed
                    && !has_its_data(reader, ring, &records, &commit.parity, repairs, replay)?
                {
                    break;
                }
            }
            // Its own frame may have the only copy of its data, and may be read at the next start.
            (None, Some(page)) if ring.has_page_parity => {
                return Err(OpenError::Unreadable { offset: page * PAGE });
            }
            (None, _) => {}
        }
        for record in records {
            replay.apply(journal.push(record), record, true)?;
        }
        last += 1;
    }
    // Most of it has reached its pages. A start reads side by side, but writes one request at a time.
    let stored = reader.pages(carried.iter().map(|&(page, _)| page))?;
    let missing = iter::zip(carried, stored).filter(|((_, bytes), stored)| stored.as_ref() != Some(bytes));
    repairs.extend(missing.map(|(repair, _)| repair));
    let has_lost_commits = last < found.sealed;
    match found.unreadable {
        Some(page) if has_lost_commits => Err(OpenError::Unreadable { offset: page * PAGE }),
        _ => Ok(Replayed { commit: last, last_carrier, has_lost_commits, last_frame: found.last_frame }),
    }
}

impl Found {
    fn read(reader: &mut Reader, ring: Ring, root: &Root) -> Result<Self, OpenError> {
        let counts = Vec::from_iter(root.ring_start..root.ring_start + ring.pages);
        let (mut pieces, mut unreadable) = (Vec::new(), Vec::new());
        for counts in counts.chunks(RING_PAGES_AT_ONCE) {
            for (&count, page) in iter::zip(counts, reader.pages(counts.iter().map(|&it| ring.page(it)))?) {
                unreadable.push(page.is_none().then(|| ring.page(count)));
                pieces.push(page.and_then(|page| ring.decode(count, page)));
            }
        }
        let mut found = Self { unreadable: unreadable.iter().find_map(|&page| page), ..Self::default() };
        // The end of the last frame that a later commit cannot precede.
        let (mut end, mut last) = (0, root.commit);
        for start in 0..pieces.len() {
            let Some((frame, pages)) = ring.assemble(&pieces[start..])? else { continue };
            let newest = frame.commit.as_ref().map_or(frame.durable, |commit| commit.number);
            found.last_frame = LastFrame {
                pages: (start..start + pages).map(|at| ring.page(root.ring_start + at as u64)).collect(),
                only_seals: frame.commit.is_none(),
            };
            found.add(frame)?;
            while found.records(last + 1).is_some() {
                last += 1;
            }
            if newest <= last {
                end = start + pages;
            }
        }
        // One bad sector must not keep the store from starting. But two could hide a sealed commit and its seal.
        let doubtful = (end..pieces.len()).take_while(|&at| pieces[at].is_some() || unreadable[at].is_some());
        match doubtful.filter_map(|at| unreadable[at]).nth(1) {
            Some(page) => Err(OpenError::Unreadable { offset: page * PAGE }),
            None => Ok(found),
        }
    }

    fn records(&self, commit: u64) -> Option<&Bytes> {
        self.commits.get(&commit).map(|it| &it.records).or(self.repeated.get(&commit))
    }

    fn add(&mut self, Frame { durable, repeated, commit }: Frame) -> Result<(), OpenError> {
        if durable > MAX_COUNT || repeated.len() as u64 > durable {
            return Err(OpenError::Inconsistent);
        }
        self.sealed = self.sealed.max(durable);
        self.repeated.extend((1..=durable).rev().zip(repeated.into_iter().rev()));
        self.commits.extend(commit.map(|commit| (commit.number, commit)));
        Ok(())
    }
}

/// Whether a commit that may have been torn has all its data, if need be with one sector or page rebuilt. A page
/// that cannot be read is no sign of tearing. It costs its own block, and not the whole commit.
fn has_its_data<R: Replay>(
    reader: &mut Reader,
    ring: Ring,
    records: &[&[u8]],
    parity: &[u8],
    repairs: &mut Vec<(Page, Bytes)>,
    replay: &R,
) -> Result<bool, OpenError> {
    let mut data = Vec::new();
    for record in records {
        data.extend(replay.data(record)?);
    }
    let mut error = if ring.has_page_parity { vec![0; PAGE_BYTES] } else { ring.parity_mask().to_vec() };
    let mut bad = Vec::new();
    parity::add(&mut error, parity);
    for ((page, tag), bytes) in data.iter().zip(reader.pages(data.iter().map(|&(page, _)| page))?) {
        let Some(bytes) = bytes else { continue };
        parity::add(&mut error, &bytes);
        if !replay.matches(tag, &bytes) {
            bad.push((*page, tag, bytes));
        }
    }
    let [(page, tag, bytes)] = &bad[..] else { return Ok(bad.is_empty()) };
    let Some(repaired) = parity::repair(bytes, &error, |bytes| replay.matches(tag, bytes)) else {
        return Ok(false);
    };
    repairs.push((*page, repaired.into()));
    Ok(true)
}
