//! A checkpoint writes the journal's new pages and the data that frames have carried, syncs, and then writes both roots.

use std::collections::VecDeque;

use bytes::Bytes;
use paddock_store_api::Action;

use super::commits::{Commits, Cut};
use super::root::Root;
use crate::format::{Page, ROOTS, Superblock, joined_writes};

#[derive(Debug)]
pub(super) struct Checkpoint {
    pub(super) root: Root,
    cut: Cut,
    stage: Stage,
    /// What the stage has yet to hand out, and how much of it has not finished.
    waiting: VecDeque<Action>,
    in_flight: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Journal,
    Sync,
    Roots,
}

impl Checkpoint {
    pub(super) fn new(root: Root, cut: Cut, writes: Vec<(Page, Bytes)>) -> Self {
        Self { root, cut, stage: Stage::Journal, waiting: joined_writes(writes, false).into(), in_flight: 0 }
    }

    pub(super) fn poll(&mut self, superblock: &Superblock, commits: &Commits) -> Option<Action> {
        if self.is_stage_over() {
            match self.stage {
                // The ring has the only durable copy of what its frames have carried.
                Stage::Journal if !commits.carried.has_written(self.cut.next_carried) => {}
                Stage::Journal => (self.stage, self.waiting) = (Stage::Sync, [Action::Sync].into()),
                // A root seals its commits, so none of their data may still be torn.
                Stage::Sync if commits.has_written(self.cut) => {
                    let copies = ROOTS.map(|page| (page, self.root.encode(superblock)));
                    (self.stage, self.waiting) = (Stage::Roots, joined_writes(copies.into(), true).into());
                }
                Stage::Sync | Stage::Roots => {}
            }
        }
        let action = self.waiting.pop_front()?;
        self.in_flight += 1;
        Some(action)
    }

    /// Says whether both roots are durable now.
    pub(super) fn complete(&mut self) -> bool {
        self.in_flight -= 1;
        self.stage == Stage::Roots && self.is_stage_over()
    }

    fn is_stage_over(&self) -> bool {
        self.waiting.is_empty() && self.in_flight == 0
    }
}
