//! Excerpts: the part of the state that one standalone gateway holds (excerpt rule).
//!
//! An excerpt is a [`State`] of one position, to which no entry is ever applied. It has every member and drive. Of the
//! disks it has those that it [covers](State::covers), and it answers a gateway's questions about them as the whole
//! state would. It covers:
//!
//! - every name under which the host has a key, has the disk attached, or has a process that was revoked;
//! - every [`Subject`] that the gateway has asked for;
//! - every disk that shows through a clone among those.
//!
//! An excerpt travels as a set of *parts*, each named by a hash of its bytes. So any node can tell which parts a
//! gateway lacks, without knowing where the others came from. A large part travels as pieces, which are parts too. Many
//! small ones travel as a bundle, and a changed bundle as a patch.
//!
//! | Module | What it does |
//! | --- | --- |
//! | `part` | Says what each kind of part holds. A table that gateways read needs a place there. |
//! | `cutter` | Cuts a node's state into parts, and keeps those that no entry has changed. |
//! | `common`, `names`, `slots` | Keep the cutter's three groups of parts up to date. |
//! | `bundle` | Encodes bundles and patches. |
//! | `assembly` | Puts a gateway's state together from them. |
//! | `questions` | Has the type [`Excerpt`], through which a gateway's code can ask only what an excerpt knows. |
//! | `changes` | Says which disks and exports differ between two states. |
//! | `check` | Compares an excerpt's answers with the whole state's. |

mod assembly;
mod bundle;
mod changes;
mod check;
mod common;
mod cutter;
mod names;
mod part;
mod questions;
mod slots;

use std::sync::Arc;

use imbl::OrdSet;
use paddock_state_base::Token;
use paddock_types::is_plain_name;
use serde::{Deserialize, Serialize};

use crate::State;

pub use self::assembly::Assembly;
pub use self::bundle::{Place, patch, unpatch};
pub use self::changes::Changes;
pub use self::cutter::{Cut, Cutter};
pub use self::part::{PartId, Parts};
pub use self::questions::Excerpt;

/// Something of which a gateway needs to know, although its host may have no key for it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    /// The disk of this name if there is one, its snapshots, and who has lost any of those.
    Name(String),
    Token(Token),
    /// The names of all disks.
    Catalogue,
}

/// What only an excerpt has.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Coverage {
    subjects: OrdSet<Subject>,
    /// Runs of consecutive names.
    catalogue: OrdSet<Arc<[Box<str>]>>,
    running_processes: usize,
}

impl Subject {
    /// What opening `DISK` or `DISK@SNAPSHOT` needs. `None` if no client can open a disk of that name.
    pub fn of_export(export: &str) -> Option<Self> {
        let name = disk_name_in(export);
        is_plain_name(name).then(|| Self::Name(name.to_owned()))
    }
}

impl State {
    /// Whether this state knows all that the whole one does of the subject. If not, its silence means nothing.
    pub fn covers(&self, subject: &Subject) -> bool {
        self.coverage.as_ref().is_none_or(|it| it.subjects.contains(subject))
    }

    /// The same for `DISK` or `DISK@SNAPSHOT`.
    pub fn covers_export(&self, export: &str) -> bool {
        !self.is_excerpt() || Subject::of_export(export).is_none_or(|it| self.covers(&it))
    }

    /// True only if both are excerpts, and one was made of the other without touching a subject. It looks at none.
    pub fn covers_the_same_as(&self, other: &Self) -> bool {
        self.coverage
            .as_ref()
            .zip(other.coverage.as_ref())
            .is_some_and(|(a, b)| a.subjects.ptr_eq(&b.subjects))
    }

    pub fn is_excerpt(&self) -> bool {
        self.coverage.is_some()
    }

    /// The names of the disks that are not removed, in order. An excerpt needs [`Subject::Catalogue`] for this.
    pub fn catalogue(&self) -> Vec<&str> {
        match &self.coverage {
            Some(coverage) => {
                coverage.catalogue.iter().flat_map(|run| run.iter().map(AsRef::as_ref)).collect()
            }
            None => self.disks.names().filter(|name| is_plain_name(name)).collect(),
        }
    }

    /// How many nodes and standalone gateways are thought to be running.
    pub fn running_processes(&self) -> usize {
        let count = || self.gateways.values().filter(|gateway| gateway.live).count();
        self.coverage.as_ref().map_or_else(count, |it| it.running_processes)
    }

    /// The same for an interval that depends on the cluster's size.
    pub fn paced_processes(&self) -> usize {
        self.running_processes().max(self.settings().paced_as.into())
    }
}

fn disk_name_in(export: &str) -> &str {
    export.split_once('@').map_or(export, |(disk, _)| disk)
}
