//! Says which disks and exports a gateway must look at when it gets a new state.

use std::collections::BTreeSet;

use imbl::ordset::DiffItem;
use paddock_types::{DiskId, GatewayId};

use super::Subject;
use crate::State;

#[derive(Debug, PartialEq, Eq)]
pub struct Changes {
    /// Those that were created, changed or removed, or that only one of the two states covers.
    pub disks: Vec<DiskId>,
    /// An export has the same status and revocations in both states, unless this has its name or its disk's.
    pub names: BTreeSet<String>,
}

impl Changes {
    /// `None` if anything may have changed for the host, or if more than `most` disks or names have.
    pub(super) fn between([earlier, state]: [&State; 2], host: GatewayId, most: usize) -> Option<Self> {
        if earlier.format() != state.format() || state.owners.has_other_readers_than(&earlier.owners, host) {
            return None;
        }
        let disks = state.few_disks_changed_since(earlier, most)?;
        let subjects = match (&earlier.coverage, &state.coverage) {
            (Some(earlier), Some(now)) => Some(earlier.subjects.diff(&now.subjects)),
            (None, None) => None,
            _ => return None,
        };
        let covered = subjects.into_iter().flatten().filter_map(|it| match it {
            DiffItem::Add(Subject::Name(name)) | DiffItem::Remove(Subject::Name(name)) => Some(name.clone()),
            _ => None,
        });
        let others = covered.chain(state.owners.revocations_changed_since(&earlier.owners));
        let others = Some(Vec::from_iter(others.take(most + 1))).filter(|it| it.len() <= most)?;
        let records = disks.iter().flat_map(|&id| [earlier.disk(id), state.disk(id)]).flatten();
        Some(Self { names: records.map(|disk| disk.name.clone()).chain(others).collect(), disks })
    }
}
