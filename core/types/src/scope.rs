//! What an admin's credential is limited to.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The default has no limits, and is the scope of every node and gateway.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scope {
    /// The credential may give no command.
    pub read_only: bool,
    /// The credential sees and changes only this project's disks.
    pub project: Option<String>,
}

impl Scope {
    pub fn is_limited(&self) -> bool {
        *self != Self::default()
    }

    /// Adds each limit of an `earlier` credential that this does not name, so that a new key gives no more rights.
    #[must_use]
    pub fn keeping(self, earlier: &Self) -> Self {
        let project = self.project.or_else(|| earlier.project.clone());
        Self { read_only: self.read_only || earlier.read_only, project }
    }
}

impl fmt::Display for Scope {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (&self.project, self.read_only) {
            (None, false) => f.write_str("none"),
            (None, true) => f.write_str("read-only"),
            (Some(project), false) => write!(f, "project {project}"),
            (Some(project), true) => write!(f, "project {project}, read-only"),
        }
    }
}
