//! An object that is overwritten from its start to its end is written once, to another extent.
//!
//! That extent is the *shadow* of the object's own, its *home*. Each commit puts its part straight
//! there, and the one with the last block makes the shadow the home. Until then the shadow only stands
//! in for the journal: its data is kept in memory too, and recovery reads it back. So if the writer
//! stops, or anything else writes to the object, the shadow is *folded*: a checkpoint takes the data
//! home like any other, and nothing is lost but the saving.
//!
//! A fold needs no record in the journal. Recovery folds at the object's next write, or at its own end.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use paddock_types::Time;
use serde::{Deserialize, Serialize};

use crate::contents::Pending;
use crate::layout::{EXTENT_PAGES, Extent};

/// By the first page of their homes.
#[derive(Debug, Default)]
pub(crate) struct Shadows(BTreeMap<u64, Shadow>);

#[derive(Debug)]
pub(crate) struct Shadow {
    pub(crate) home: Extent,
    pub(crate) extent: Extent,
    /// From the object's first block on.
    pub(crate) blocks: Vec<Pending>,
    /// Since when it is known not to have grown.
    idle_since: Option<Time>,
}

/// How far a shadow had come when a round ended.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Reach {
    pub(crate) home: Extent,
    pub(crate) extent: Extent,
    pub(crate) blocks: u16,
}

impl Shadows {
    pub(crate) fn reach(&self, home: Extent) -> Option<Reach> {
        self.0.get(&home.page(0)).map(Shadow::reach)
    }

    pub(crate) fn reaches(&self) -> Vec<Reach> {
        self.0.values().map(Shadow::reach).collect()
    }

    /// What a page of a home would become if its shadow were folded.
    pub(crate) fn pending(&self, page: u64) -> Option<&Pending> {
        let block = page % EXTENT_PAGES;
        self.0.get(&(page - block))?.blocks.get(usize::try_from(block).ok()?)
    }

    pub(crate) fn insert(&mut self, shadow: Shadow) {
        self.0.insert(shadow.home.page(0), shadow);
    }

    pub(crate) fn remove(&mut self, home: Extent) -> Option<Shadow> {
        self.0.remove(&home.page(0))
    }

    pub(crate) fn pop(&mut self) -> Option<Shadow> {
        self.0.pop_first().map(|(_, shadow)| shadow)
    }

    /// Takes out one that has not grown for so long.
    pub(crate) fn pop_idle(&mut self, now: Time, patience: Duration) -> Option<Shadow> {
        let is_idle = |_: &_, shadow: &mut Shadow| *shadow.idle_since.get_or_insert(now) + patience <= now;
        self.0.extract_if(.., is_idle).next().map(|(_, shadow)| shadow)
    }
}

impl Shadow {
    pub(crate) fn new(home: Extent, extent: Extent) -> Self {
        Self { home, extent, blocks: Vec::new(), idle_since: None }
    }

    pub(crate) fn grow(&mut self, blocks: impl IntoIterator<Item = Bytes>) {
        self.blocks.extend(blocks.into_iter().map(Pending::Data));
        self.idle_since = None;
    }

    pub(crate) fn reach(&self) -> Reach {
        let blocks = self.blocks.len().try_into().expect("an object has few blocks");
        Reach { home: self.home, extent: self.extent, blocks }
    }
}
