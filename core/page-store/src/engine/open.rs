//! Recovers a store from its device, or formats the device for one.

use std::io;

use paddock_store_api::{Action, Device, OpenError};
use paddock_types::{Losses, StoreId};

use super::Settings;
use super::space::limits::pages_for;
use super::state::State;
use super::upkeep::Checkpoints;
use crate::allocator::Allocator;
use crate::format::{Encryption, HEAD_PAGES, PAGE, Superblock};
use crate::index::change::Change;
use crate::index::group::MAX_PAGES;
use crate::index::map::Map;
use crate::index::replay::Replayed;
use crate::index::sweep::Progress;
use crate::index::{Index, Status};
use crate::log::{self, Log};

/// A device that is too small for this much is refused, unless the settings ask for less.
const MIN_CAPACITY_BYTES: u64 = 16 << 20;
/// The ring takes this share of the capacity.
const RING_SHARE: u64 = 256;
const MIN_RING_PAGES: u64 = 64;
/// With page parity a lone write takes three pages of the ring, so a small one would bring on a checkpoint every few dozen.
const MIN_PARITY_RING_PAGES: u64 = 1024;
/// A host looks for the signatures of RAID, LUKS and file systems within this many pages of a device's start and end,
/// and may claim the device if it finds one. So no guest's data lies there: the ring has the start, and the end is unused.
const PROBED_PAGES: [u64; 2] = [1024, 512];
/// No drive is smaller. The devices of tests are, and spare less.
const MIN_DRIVE_PAGES: u64 = (256 << 20) / PAGE;
/// To look up all the leaves of a full drive in the bitmap would take as long as the rest of its start.
const CHECKED_LEAF_PAGES: usize = 1 << 18;

/// What is on a device.
pub(super) struct Found {
    pub(super) superblock: Superblock,
    pub(super) replayed: Replayed,
    pub(super) log: Log,
}

/// The size of a block device, or the most that a file may grow to.
pub(super) fn max_pages(device: &dyn Device) -> u64 {
    (device.fixed_bytes().unwrap_or(device.max_file_bytes()) / PAGE).min(MAX_PAGES)
}

/// How much of a block device a store takes, or of a file at most.
pub(super) fn usable_pages(device: &dyn Device) -> u64 {
    max_pages(device) - probed_pages(device)[1]
}

fn probed_pages(device: &dyn Device) -> [u64; 2] {
    let pages = (device.fixed_bytes().unwrap_or(0) / PAGE).min(MIN_DRIVE_PAGES);
    PROBED_PAGES.map(|probed| probed * pages / MIN_DRIVE_PAGES)
}

/// See [`BlockStore::open`](paddock_store_api::BlockStore::open).
pub(super) fn open(device: &mut dyn Device, settings: &Settings) -> Result<(State, Checkpoints), OpenError> {
    let Found { superblock, replayed, log } = find(device, settings)?;
    let cipher = superblock.cipher();
    let device = &mut cipher.over(device);
    let Replayed { index, sweep, taken, retired, .. } = replayed;
    let pages = size(device, settings, &superblock, index.status().pages)?;
    let mut allocator = Allocator::new(taken, superblock.first_free_page()..pages);
    let held = log.journal_pages().map(|page| page..page + 1).chain(retired.iter().cloned());
    for pages in held {
        allocator.is_free(pages.clone()).then(|| allocator.hold(pages)).ok_or(OpenError::Inconsistent)?;
    }
    let is_new = sweep.progress() == Progress::default();
    let mut state = State::new(superblock, log, allocator, Map::new(index, &superblock));
    let losses = if state.log.has_lost_commits() { Losses::All } else { state.status().losses.clone() };
    state.note(&[Change::Status(Status { pages, losses, ..state.status().clone() })]);
    if !is_consistent(&state, is_new) {
        return Err(OpenError::Inconsistent);
    }

    if device.fixed_bytes().is_none() {
        // This also fills the holes of a file that was copied. XFS refuses it when full, even if there are none.
        match device.perform(&Action::Grow { offset: 0, length: pages * PAGE }) {
            Err(error) if error.kind() == io::ErrorKind::StorageFull && !is_new => {}
            outcome => _ = outcome?,
        }
    }
    let mut checkpoints = Checkpoints::new(sweep, settings);
    checkpoints.start(&mut state, device, settings.fresh_id.0)?;
    retired.into_iter().for_each(|pages| state.allocator.release(pages));
    Ok((state, checkpoints))
}

impl Found {
    /// Writes nothing.
    pub(super) fn recover(
        device: &mut dyn Device,
        superblock: Superblock,
        settings: log::Settings,
    ) -> Result<Self, OpenError> {
        let mut replayed = Replayed::new(superblock.keys.digests, max_pages(device));
        let log = Log::recover(&mut superblock.cipher().over(device), &superblock, settings, &mut replayed)?;
        replayed.finish()?;
        Ok(Self { superblock, replayed, log })
    }

    pub(super) fn blank(
        device: &dyn Device,
        settings: &Settings,
        store: StoreId,
        encryption: Option<Encryption>,
    ) -> Self {
        let share = settings.capacity_bytes / PAGE;
        let least = if encryption.is_some() && share >= MIN_DRIVE_PAGES {
            MIN_PARITY_RING_PAGES
        } else {
            MIN_RING_PAGES
        };
        let ring_pages = (share.min(max_pages(device)) / RING_SHARE)
            .max(least.max(probed_pages(device)[0]))
            .min(settings.ring_bytes / PAGE);
        let superblock = Superblock::new(settings.identity, store, settings.keys, ring_pages, encryption);
        Self {
            superblock,
            replayed: Replayed::new(settings.keys.digests, 0),
            log: Log::blank(&superblock, settings.log),
        }
    }
}

fn find(device: &mut dyn Device, settings: &Settings) -> Result<Found, OpenError> {
    let Settings { identity, keys, fresh_id, encryption, .. } = *settings;
    let superblock = match Superblock::find_own(device, identity, keys.digests, encryption.map(|it| it.key)) {
        Err(OpenError::Blank) if !device.may_be_formatted()? => return Err(OpenError::Foreign),
        Err(OpenError::Blank) => return Ok(Found::blank(device, settings, fresh_id, encryption)),
        found => found?,
    };
    match Found::recover(device, superblock, settings.log) {
        Err(OpenError::Unrecoverable) => {
            tracing::warn!(
                "the store's metadata is corrupt beyond repair, so it is formatted and will be rebuilt"
            );
            // Every checksum depends on the id, so a new one voids all that the old store wrote.
            let store = StoreId(fresh_id.0.wrapping_add((fresh_id == superblock.store).into()));
            // The old data stays on the device, so a plain one must not pass for encrypted.
            Ok(Found::blank(device, settings, store, superblock.encryption.and(encryption)))
        }
        found => found,
    }
}

/// How many pages the store has from now on: nearly all of a block device, and of a file as many as it had.
fn size(
    device: &dyn Device,
    settings: &Settings,
    superblock: &Superblock,
    recorded: u64,
) -> Result<u64, OpenError> {
    let (max, with) = (max_pages(device), |bytes: u64| {
        superblock.first_free_page() + pages_for(bytes.min(settings.capacity_bytes).min(MAX_PAGES * PAGE))
    });
    let needed = if recorded > 0 { recorded } else { with(MIN_CAPACITY_BYTES) } + probed_pages(device)[1];
    match device.fixed_bytes() {
        _ if max < needed => Err(OpenError::TooSmall { found: max * PAGE, needed: needed * PAGE }),
        Some(_) => Ok(usable_pages(device)),
        None if recorded > 0 => Ok(recorded),
        None if settings.is_thin => Ok(with(2 * settings.growth_bytes)),
        None => Ok(with(u64::MAX).min(max)),
    }
}

/// What checksums cannot show. Whatever would need the leaves is left out.
fn is_consistent(state: &State, is_new: bool) -> bool {
    let index: &Index = &state.map.index;
    let is_taken = |page| page >= HEAD_PAGES && state.allocator.is_taken(page..page + 1);
    (is_new || index.leaf_pages().take(CHECKED_LEAF_PAGES).all(is_taken))
        && state.allocator.free_pages() >= state.log.checkpoint_pages()
}
