//! Remembers the latest commands, so that a repeat is recognised and a late one is judged by those that overtook it.

use std::sync::Arc;

use imbl::{OrdMap, Vector};
use paddock_catalogue::Disk;
use paddock_state_base::{Outcome, visits};
use paddock_types::{DiskId, Position};
use serde::{Deserialize, Serialize};

use crate::{Command, ProposalId};

/// So many commands are remembered, however old they are. A command from before those that are remembered is refused.
const MIN_REMEMBERED: usize = 4096;
/// Younger commands are remembered too, so that a burst does not push out those whose callers still wait. A client
/// gives up after 20 s. A wrong clock can only make the memory shorter or longer, within its bounds.
const YOUNG_SECONDS: u64 = 60;
/// Bounds the state.
const MAX_REMEMBERED: usize = 65_536;

/// How the latest commands ended, so that a repeat changes nothing and ends the same way.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Encoded", into = "Encoded")]
pub(crate) struct Outcomes {
    by_id: OrdMap<ProposalId, Arc<Record>>,
    oldest_first: Vector<ProposalId>,
    /// Every command of a later entry is remembered.
    complete_after: Position,
}

/// Has each id once, since the ids are most of a record.
type Encoded = (Vec<(ProposalId, Arc<Record>)>, Position);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Record {
    pub(crate) position: Position,
    pub(crate) time: u64,
    pub(crate) outcome: Outcome,
    /// The command, if it took effect and [can void others](Command::can_void_others).
    pub(crate) command: Option<Command>,
    pub(crate) product: Product,
}

/// What the answer to a command is about.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
        visits::note();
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

    /// All of this, except why commands were refused.
    pub(crate) fn without_reasons(&self) -> impl Serialize {
        let records = self.oldest_first.iter().map(|id| {
            let Record { position, time, outcome, command, product } = &*self.by_id[id];
            (id, position, time, outcome.is_ok(), command, product)
        });
        (Vec::from_iter(records), self.complete_after)
    }

    pub(crate) fn remember(&mut self, id: ProposalId, record: Record) {
        let young_since = record.time.saturating_sub(YOUNG_SECONDS);
        let is_old = |record: &Record| record.time <= young_since;
        self.by_id.insert(id, Arc::new(record));
        self.oldest_first.push_back(id);
        while self.oldest_first.len() > MIN_REMEMBERED
            && (self.oldest_first.len() > MAX_REMEMBERED || is_old(&self.by_id[&self.oldest_first[0]]))
            && let Some(oldest) = self.oldest_first.pop_front()
            && let Some(forgotten) = self.by_id.remove(&oldest)
        {
            self.complete_after = forgotten.position;
        }
    }
}

impl From<Encoded> for Outcomes {
    fn from((records, complete_after): Encoded) -> Self {
        let oldest_first = records.iter().map(|&(id, _)| id).collect();
        Self { by_id: records.into_iter().collect(), oldest_first, complete_after }
    }
}

impl From<Outcomes> for Encoded {
    fn from(Outcomes { by_id, oldest_first, complete_after }: Outcomes) -> Self {
        (oldest_first.iter().map(|id| (*id, Arc::clone(&by_id[id]))).collect(), complete_after)
    }
}
