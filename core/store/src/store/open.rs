//! Opens a store, or formats the device for one.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use bytes::BytesMut;
use paddock_store_api::{BlockStore, Device, OpenError};
use paddock_types::StoreId;
use slab::Slab;

use super::reservations::Promises;
use super::{Ios, Queue, Store};
use crate::Settings;
use crate::chain_cache::ChainCache;
use crate::layout::{PAGE, Place};
use crate::limits::Limits;
use crate::pages;
use crate::recovery::Recovered;
use crate::space::Space;
use crate::superblock::Label;
use crate::uncommitted::Unsettled;
use crate::wal::Journal;

impl Store {
    /// Recovers or formats the device. See [`BlockStore::open`](paddock_store_api::BlockStore::open).
    pub(super) fn recover(device: &mut impl Device, settings: Settings) -> Result<Self, OpenError> {
        let (label, recovered) = find(device, &settings)?;
        let limits = Limits::new(&label, &settings)?;
        for (page, bytes) in &recovered.repairs {
            device.perform(&pages::write(*page, bytes.clone()))?;
        }
        // This syncs, so what a killed process left in the page cache is durable before it is relied on.
        label.write(device)?;
        let mut store = Self::new(label, settings, limits, recovered);
        store.first_checkpoint(device)?;
        Ok(store)
    }

    fn new(label: Label, settings: Settings, limits: Limits, recovered: Recovered) -> Self {
        let Recovered { mut contents, end, .. } = recovered;
        // Noted pages count as part of the cache, and leave the rest of it for reads.
        contents.tables.noted.most_pages =
            (settings.cache_bytes / PAGE * 3 / 4).min(u64::from(label.backlog_pages) / 2);
        let in_use = contents.index.objects.values().flat_map(|record| record.places());
        let catalogue = contents.catalogue.log.extents.iter().copied().map(Place::Extent);
        Self {
            label,
            settings,
            space: Space::new(limits, in_use.chain(catalogue).chain(contents.freed.iter().copied())),
            journal: Journal::new(label, end.round, end.sequence, contents.index.boot),
            assignments: contents.index.assignments.clone(),
            contents,
            unsettled: Unsettled::default(),
            checkpoint: None,
            is_hastened: false,
            promises: Promises::default(),
            drawn: BTreeMap::new(),
            queue: Queue::default(),
            chains: ChainCache::new((settings.cache_bytes / PAGE).try_into().unwrap_or(usize::MAX)),
            deliveries: Slab::new(),
            ios: Ios::default(),
            done: VecDeque::new(),
            singles: BytesMut::new(),
        }
    }

    /// Moves on to a round that the device has never seen, so that the remains of a torn commit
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

fn find(device: &mut dyn Device, settings: &Settings) -> Result<(Label, Recovered), OpenError> {
    let mut fresh = Label::new(settings, device.fixed_bytes());
    let label = match Label::find(device) {
        Err(OpenError::Blank) => return Ok((fresh, Recovered::empty(&fresh))),
        found => found?,
    };
    label.check(settings.identity, device.fixed_bytes())?;
    match Recovered::read(device, &label) {
        Err(OpenError::Unrecoverable) => {
            // Every checksum depends on the id, so a new one voids all that the old store wrote.
            if fresh.store == label.store {
                fresh.store = StoreId(label.store.0.wrapping_add(1));
            }
            Ok((fresh, Recovered::empty(&fresh)))
        }
        recovered => Ok((label, recovered?)),
    }
}
