//! Opens a store, or formats the device for one.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use bytes::BytesMut;
use paddock_store_api::{BlockStore, Device, OpenError};
use paddock_types::StoreId;
use slab::Slab;

use super::failed_loads::FailedLoads;
use super::reservations::Reservations;
use super::{Ios, Queue, Store};
use crate::Settings;
use crate::chain_cache::ChainCache;
use crate::layout::{PAGE, Place};
use crate::limits::Limits;
use crate::pages;
use crate::recovery::Recovered;
use crate::space::Space;
use crate::superblock::Superblock;
use crate::uncommitted::Uncommitted;
use crate::wal::WriteAheadLog;

impl Store {
    /// Recovers or formats the device. See [`BlockStore::open`].
    pub(super) fn recover(device: &mut impl Device, settings: Settings) -> Result<Self, OpenError> {
        let (superblock, mut recovered) = find(device, &settings)?;
        let limits = Limits::new(&superblock, &settings, device.max_file_bytes())?;
        let repairs = recovered.take_repairs();
        let mut store = Self::new(superblock, settings, limits, recovered)?;
        for repair in repairs {
            device.perform(&repair)?;
        }
        // This syncs, so what a killed process left in the page cache is durable before it is relied on.
        superblock.write(device)?;
        store.first_checkpoint(device)?;
        Ok(store)
    }

    fn new(
        superblock: Superblock,
        settings: Settings,
        limits: Limits,
        recovered: Recovered,
    ) -> Result<Self, OpenError> {
        let Recovered { mut contents, end, .. } = recovered;
        // Pages with deltas count as part of the cache, and leave the rest of it for reads.
        contents.tables.delta_pages.max_pages =
            (settings.cache_bytes / PAGE * 3 / 4).min(u64::from(superblock.backlog_pages) / 2);
        let in_use = contents.index.objects.values().flat_map(|record| record.places());
        let kept = contents.strays.kept_extent(&superblock);
        let others = contents.manifest.location.extents.iter().copied().chain(kept).map(Place::Extent);
        let remap = contents.strays.remap(&superblock);
        Ok(Self {
            superblock,
            settings,
            space: Space::new(limits, in_use.chain(others).chain(contents.freed.iter().copied()))?,
            wal: WriteAheadLog::new(superblock, remap, end.segment, end.sequence, contents.index.boot),
            assignments: contents.index.assignments.clone(),
            contents,
            uncommitted: Uncommitted::default(),
            checkpoint: None,
            is_checkpoint_requested: false,
            superblocks_to_rewrite: &[],
            reservations: Reservations::default(),
            loans: Default::default(),
            reserve_used: BTreeMap::new(),
            queue: Queue::default(),
            chains: ChainCache::new((settings.cache_bytes / PAGE).try_into().unwrap_or(usize::MAX)),
            data_reads: Slab::new(),
            ios: Ios::default(),
            failed_loads: FailedLoads::default(),
            done: VecDeque::new(),
            single_block_buffer: BytesMut::new(),
        })
    }

    /// Moves on to a segment that the device has never seen, so that the remains of a torn commit
    /// can never pass for a new one.
    fn first_checkpoint(&mut self, device: &mut dyn Device) -> io::Result<()> {
        self.begin_checkpoint();
        while self.checkpoint.is_some() {
            let io = self.poll_background_io().expect("a checkpoint with nothing in flight can go on");
            self.complete(io.id, device.perform(&io.action)?);
        }
        self.contents.tables.trim(0);
        if self.space.limits.sparse {
            // The last process may have died before it gave these back.
            for run in self.space.free_runs() {
                device.perform(&pages::discard(run))?;
            }
        }
        Ok(())
    }
}

fn find(device: &mut dyn Device, settings: &Settings) -> Result<(Superblock, Recovered), OpenError> {
    let mut fresh = Superblock::new(settings, device.fixed_bytes());
    let superblock = match Superblock::find(device) {
        Err(OpenError::Blank) if !device.may_be_formatted()? => return Err(OpenError::Foreign),
        Err(OpenError::Blank) => return Ok((fresh, Recovered::empty(&fresh))),
        found => found?,
    };
    superblock.check(settings, device.fixed_bytes())?;
    match Recovered::read(device, &superblock) {
        Err(OpenError::Unrecoverable) => {
            tracing::warn!(
                "the store's metadata is corrupt beyond repair, so it is formatted and will be rebuilt"
            );
            // Every checksum depends on the id, so a new one voids all that the old store wrote.
            if fresh.store == superblock.store {
                fresh.store = StoreId(superblock.store.0.wrapping_add(1));
            }
            Ok((fresh, Recovered::empty(&fresh)))
        }
        recovered => Ok((superblock, recovered?)),
    }
}
