//! Shadow paging for sequential overwrites: the data is written once, to another extent, and not to the
//! write-ahead log and then again in place.
//!
//! That other extent is the *shadow* of the object's *base* extent. Each commit writes its part straight to
//! the shadow, and the commit with the object's last block makes the shadow the new base. Until then the
//! shadow only stands in for the write-ahead log: its data is also kept in memory, and recovery reads it
//! back. If the sequential writes stop, or anything else writes to the object, the shadow is *aborted*. A
//! checkpoint then writes its data to the base extent like any other data, and only the saving is lost.
//!
//! An abort needs no entry in the write-ahead log. Recovery aborts a shadow at the object's next write, or
//! else at the end of the replay.

use std::collections::BTreeMap;

use crate::old::types::Time;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::old::store::contents::Pending;
use crate::old::store::layout::{EXTENT_PAGES, Extent};

/// The open shadows, by the first page of their base extents.
#[derive(Debug, Default)]
pub(crate) struct Shadows(BTreeMap<u64, Shadow>);

#[derive(Debug)]
pub(crate) struct Shadow {
    pub(crate) base: Extent,
    pub(crate) extent: Extent,
    /// From the object's first block on.
    pub(crate) blocks: Vec<Pending>,
    /// Since when it is known not to have grown.
    idle_since: Option<Time>,
}

/// How far a shadow had come when a segment ended.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ShadowProgress {
    pub(crate) base: Extent,
    pub(crate) extent: Extent,
    pub(crate) blocks: u16,
}

impl Shadows {
    pub(crate) fn progress(&self, base: Extent) -> Option<ShadowProgress> {
        self.0.get(&base.page(0)).map(Shadow::progress)
    }

    /// What a page of a base extent would become if its shadow were aborted.
    pub(crate) fn pending(&self, page: u64) -> Option<&Pending> {
        let block = page % EXTENT_PAGES;
        self.0.get(&(page - block))?.blocks.get(usize::try_from(block).ok()?)
    }

    pub(crate) fn insert(&mut self, shadow: Shadow) {
        self.0.insert(shadow.base.page(0), shadow);
    }

    pub(crate) fn remove(&mut self, base: Extent) -> Option<Shadow> {
        self.0.remove(&base.page(0))
    }

    pub(crate) fn pop(&mut self) -> Option<Shadow> {
        self.0.pop_first().map(|(_, shadow)| shadow)
    }
}

impl Shadow {
    pub(crate) fn new(base: Extent, extent: Extent) -> Self {
        Self { base, extent, blocks: Vec::new(), idle_since: None }
    }

    pub(crate) fn grow(&mut self, blocks: impl IntoIterator<Item = Bytes>) {
        self.blocks.extend(blocks.into_iter().map(Pending::Data));
        self.idle_since = None;
    }

    pub(crate) fn progress(&self) -> ShadowProgress {
        let blocks = self.blocks.len().try_into().expect("an object has few blocks");
        ShadowProgress { base: self.base, extent: self.extent, blocks }
    }
}
