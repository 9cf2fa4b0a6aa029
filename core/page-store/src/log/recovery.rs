//! Finds the commits in the ring that a root does not cover, and tells the torn ones from the rotten ones.

use std::collections::BTreeMap;

use bytes::Bytes;
use paddock_store_api::OpenError;

use super::frame::{Commit, Frame, Ring};
use super::journal::Journal;
use super::root::{MAX_COUNT, Root};
use super::{Replay, records};
use crate::format::{PAGE, Page, Reader, Superblock, parity};

/// What the whole frames in the ring say.
#[derive(Default)]
struct Found {
    commits: BTreeMap<u64, Commit>,
    sealed: u64,
    /// The first page of the ring that could not be read.
    unreadable: Option<Page>,
    last_seal: Vec<Page>,
}

/// How far the replay of the ring has come.
pub(super) struct Replayed {
    pub(super) commit: u64,
    /// A later commit is known to have been durable, and both its frames are gone.
    pub(super) has_lost_commits: bool,
    /// The pages of the last whole frame, if it only seals.
    pub(super) last_seal: Vec<Page>,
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
    let mut last = root.commit;
    while let Some(commit) = found.commits.get(&(last + 1)) {
        let records = records::split(&commit.records)?;
        if commit.number > found.sealed
            && !has_its_data(reader, ring, &records, &commit.parity, repairs, replay)?
        {
            break;
        }
        for record in records {
            replay.apply(journal.push(record), record, true)?;
        }
        last = commit.number;
    }
    let has_lost_commits = last < found.sealed;
    match found.unreadable {
        Some(page) if has_lost_commits => Err(OpenError::Unreadable { offset: page * PAGE }),
        _ => Ok(Replayed { commit: last, has_lost_commits, last_seal: found.last_seal }),
    }
}

impl Found {
    fn read(reader: &mut Reader, ring: Ring, root: &Root) -> Result<Self, OpenError> {
        let counts = root.ring_start..root.ring_start + ring.pages;
        let (mut pieces, mut unreadable) = (Vec::new(), Vec::new());
        for (count, page) in counts.clone().zip(reader.pages(counts.map(|count| ring.page(count)))?) {
            unreadable.push(page.is_none().then(|| ring.page(count)));
            pieces.push(page.and_then(|page| ring.decode(count, page)));
        }
        let mut found = Self { unreadable: unreadable.iter().find_map(|&page| page), ..Self::default() };
        // The end of the last frame that a later commit cannot precede.
        let (mut end, mut last) = (0, root.commit);
        for start in 0..pieces.len() {
            let Some((frame, pages)) = Frame::assemble(&pieces[start..])? else { continue };
            let newest = frame.commit.as_ref().map_or(frame.durable, |commit| commit.number);
            let pages_of_seal = if frame.commit.is_none() { pages } else { 0 };
            found.add(frame)?;
            found.last_seal =
                (start..start + pages_of_seal).map(|at| ring.page(root.ring_start + at as u64)).collect();
            while found.commits.contains_key(&(last + 1)) {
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

    fn add(&mut self, Frame { durable, repeated, commit }: Frame) -> Result<(), OpenError> {
        if durable > MAX_COUNT || repeated.len() as u64 > durable {
            return Err(OpenError::Inconsistent);
        }
        self.sealed = self.sealed.max(durable);
        let repeated = (1..=durable).rev().zip(repeated.into_iter().rev());
        let repeated = repeated.map(|(number, records)| Commit { number, records, parity: Bytes::new() });
        self.commits.extend(repeated.chain(commit).map(|commit| (commit.number, commit)));
        Ok(())
    }
}

/// Whether a commit that may have been torn has all its data, if need be with one sector repaired. A page that cannot
/// be read is no sign of tearing. It costs its own block, and not the whole commit.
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
    let (mut error, mut bad) = (ring.parity_mask(), Vec::new());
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
