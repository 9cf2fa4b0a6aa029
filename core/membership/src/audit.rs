//! The audit log's record of each command.
//!
//! Applying a command yields its record, so every node derives the same one. The state keeps only their number. Nodes
//! keep the records in files, and can tell by the numbers which of them they lack.

use paddock_state_base::Refusal;
use paddock_state_base::words::list;
use paddock_topology::Era;
use paddock_types::{DiskId, Generation};
use serde::{Deserialize, Serialize};

use crate::{Provenance, State};

/// Bounds a record, and so the files. A longer text is cut.
const MAX_TEXT_BYTES: usize = 8 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditRecord {
    /// Consecutive, from 1.
    pub number: u64,
    /// The entry that had the command, and its era.
    pub logged: Generation,
    /// In seconds since 1970, by the clock of the node that took the command.
    pub time: u64,
    pub who: String,
    pub command: String,
    pub refusal: Option<String>,
}

impl State {
    /// The number of the last record.
    pub fn audited(&self) -> u64 {
        self.audited
    }

    /// False for the record of a command that a forced quorum gave up. Another has its number now.
    pub fn has_audited(&self, record: &AuditRecord) -> bool {
        let (era, position) = Era::and_position(record.logged);
        position <= self.position && self.era_at(position) == era
    }

    pub(crate) fn audit(
        &mut self,
        mut command: String,
        from: &Provenance,
        refusal: Option<String>,
    ) -> AuditRecord {
        self.audited += 1;
        command.truncate(command.floor_char_boundary(MAX_TEXT_BYTES));
        AuditRecord {
            number: self.audited,
            logged: self.latest_generation(),
            time: from.time,
            who: from.caller.as_ref().map_or("the cluster".to_owned(), |it| it.subject.replace('/', " ")),
            command,
            refusal,
        }
    }

    /// Names the disks that a batch has passed over, with the first reason.
    pub(crate) fn partial_refusal(&self, groups: &[(Vec<DiskId>, Refusal)]) -> Option<String> {
        let (_, reason) = groups.first()?;
        let names = groups.iter().flat_map(|(disks, _)| disks).map(|&disk| self.disk_name(disk));
        Some(format!("for {}: {reason}", list(&Vec::from_iter(names))))
    }
}
