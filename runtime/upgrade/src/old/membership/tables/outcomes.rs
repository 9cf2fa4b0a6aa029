//! Remembers the latest commands, so that a repeat is recognised and a late one is judged by those that overtook it.

use std::sync::Arc;

use crate::old::types::{DiskId, Position};
use imbl::{OrdMap, Vector};
use serde::Deserialize;

use crate::old::membership::{Command, Disk, Outcome, ProposalId};

/// Bounds the state. A command that more than this many have overtaken is refused.
const REMEMBERED: usize = 4096;

/// How the latest commands ended, so that a repeat changes nothing and ends the same way.
#[derive(Clone, Default, PartialEq, Eq, Deserialize)]
pub(crate) struct Outcomes {
    by_id: OrdMap<ProposalId, Arc<Record>>,
    oldest_first: Vector<ProposalId>,
    /// Every command of a later entry is remembered.
    complete_after: Position,
}

#[derive(Clone, PartialEq, Eq, Deserialize)]
pub(crate) struct Record {
    pub(crate) position: Position,
    pub(crate) outcome: Outcome,
    /// The command, if it took effect and [can void others](Command::can_void_others).
    pub(crate) command: Option<Command>,
    pub(crate) product: Product,
}

/// What the answer to a command is about.
#[derive(Clone, PartialEq, Eq, Deserialize)]
pub(crate) enum Product {
    None,
    /// The disk that it made or changed.
    Disk(DiskId),
    /// The disk that it removed. Repeats of earlier commands are answered from this.
    RemovedDisk(Box<Disk>),
    /// The serial of the token that it made.
    Serial(u64),
}

impl Outcomes {
    pub(crate) fn get(&self, id: ProposalId) -> Option<&Record> {
        self.by_id.get(&id).map(Arc::as_ref)
    }

    pub(crate) fn is_complete_after(&self, position: Position) -> bool {
        position >= self.complete_after
    }

    /// The records of later entries, newest first.
    pub(crate) fn after(&self, position: Position) -> impl Iterator<Item = &Record> {
        let records = self.oldest_first.iter().rev().filter_map(|&id| self.get(id));
        records.take_while(move |record| record.position > position)
    }

    pub(crate) fn remember(&mut self, id: ProposalId, record: Record) {
        self.by_id.insert(id, Arc::new(record));
        self.oldest_first.push_back(id);
        if self.oldest_first.len() > REMEMBERED
            && let Some(oldest) = self.oldest_first.pop_front()
            && let Some(forgotten) = self.by_id.remove(&oldest)
        {
            self.complete_after = forgotten.position;
        }
    }
}
