//! Lets a new store be written beside an old one, and then puts it in the old one's place.
//!
//! Both stores begin with a head of 32 pages, which has two superblocks. The old program goes by the first superblock,
//! and today's refuses a drive while either is old. So the drive is the old store until the first is replaced, and the
//! new store once the second is. In between, neither program touches it.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use bytes::{Bytes, BytesMut};
use paddock_page_store::format::{HEAD_PAGES, PAGE, Page, SUPERBLOCKS};
use paddock_store_api::{Action, Device, Outcome, PAGE_BYTES};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

const HEAD: Range<u64> = 0..HEAD_PAGES * PAGE;

/// A new store that lacks only its head.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Staged {
    head: BTreeMap<Page, Bytes>,
    /// The bytes that were written elsewhere, with their checksums.
    written: Vec<(Range<u64>, u64)>,
}

/// A device whose head is in memory.
pub(crate) struct Staging<'a> {
    pub(crate) device: &'a mut dyn Device,
    pub(crate) staged: &'a mut Staged,
}

impl Staged {
    /// Whether the device still has what was written. The old program takes those pages for free ones.
    pub(crate) fn is_intact(&self, device: &mut dyn Device) -> io::Result<bool> {
        for (range, expected) in &self.written {
            if checksum(device, range)? != Some(*expected) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether [`Self::switch`] has come so far that the old store is gone.
    pub(crate) fn has_begun(&self, device: &mut dyn Device) -> io::Result<bool> {
        self.is_written(device, SUPERBLOCKS[0])
    }

    fn is_written(&self, device: &mut dyn Device, page: Page) -> io::Result<bool> {
        Ok(checksum(device, &(page * PAGE..(page + 1) * PAGE))? == Some(xxh3_64(&self.head[&page])))
    }

    /// Writes the head, unless that is done. The new store may then have run, and have later roots.
    pub(crate) fn switch(&self, device: &mut dyn Device) -> io::Result<()> {
        if self.is_written(device, SUPERBLOCKS[1])? {
            return device.perform(&Action::Sync).map(drop);
        }
        let others = self.head.keys().copied().filter(|page| !SUPERBLOCKS.contains(page));
        for page in [SUPERBLOCKS[0]].into_iter().chain(others).chain([SUPERBLOCKS[1]]) {
            device.perform(&Action::write(page * PAGE, self.head[&page].clone()))?;
            device.perform(&Action::Sync)?;
        }
        Ok(())
    }
}

/// Changes with each start of the old store, which writes a checkpoint.
pub(crate) fn head_checksums(device: &mut dyn Device) -> io::Result<Vec<Option<u64>>> {
    HEAD.step_by(PAGE_BYTES).map(|offset| checksum(device, &(offset..offset + PAGE))).collect()
}

fn checksum(device: &mut dyn Device, range: &Range<u64>) -> io::Result<Option<u64>> {
    Ok(match device.perform(&Action::read(range))? {
        Outcome::Read(bytes) => Some(xxh3_64(&bytes)),
        _ => None,
    })
}

impl Device for Staging<'_> {
    fn perform(&mut self, action: &Action) -> io::Result<Outcome> {
        match *action {
            Action::Read { offset, length } if HEAD.contains(&offset) => {
                let mut bytes = BytesMut::zeroed(length);
                for (page, bytes) in (offset / PAGE..).zip(bytes.chunks_mut(PAGE_BYTES)) {
                    self.staged.head.get(&page).into_iter().for_each(|staged| bytes.copy_from_slice(staged));
                }
                Ok(Outcome::Read(bytes.freeze()))
            }
            Action::Write { offset, ref parts, .. } if HEAD.contains(&offset) => {
                let pages =
                    parts.iter().flat_map(|part| part.chunks(PAGE_BYTES).map(|it| part.slice_ref(it)));
                self.staged.head.extend((offset / PAGE..).zip(pages));
                Ok(Outcome::Done)
            }
            Action::Write { offset, ref parts, .. } => {
                let bytes = parts.concat();
                self.staged.written.push((offset..offset + bytes.len() as u64, xxh3_64(&bytes)));
                self.device.perform(action)
            }
            _ => self.device.perform(action),
        }
    }

    fn fixed_bytes(&self) -> Option<u64> {
        self.device.fixed_bytes()
    }

    fn max_file_bytes(&self) -> u64 {
        self.device.max_file_bytes()
    }
}
