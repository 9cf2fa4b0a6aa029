//! The tables of [`AccessControl`]. Other modules add the queries of their own subject.

use std::ops::Deref;

use imbl::{OrdMap, OrdSet};
use paddock_catalogue::{Catalogue, Limits};
use paddock_types::{DiskId, GatewayId, Position};
use serde::{Deserialize, Serialize};

use crate::{Credentials, LossesByDisk, LossesByName, Owners, StateDigests};

/// Who may use the disks of a [`Catalogue`], and who may give commands. Cloning it is cheap, and shares memory.
///
/// The fields' order is part of format 4. A new table goes last, as an [added field](paddock_types::added).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessControl {
    pub catalogue: Catalogue,
    pub owners: Owners,
    pub credentials: Credentials,
    /// See [`AccessControl::quota`].
    pub quotas: OrdMap<String, u64>,
    /// The limits that operators have set, which a disk's project cannot raise.
    pub ceilings: OrdMap<DiskId, Limits>,
    /// When a project's credential asked for snapshots of each disk. Those count against its quota.
    pub project_snapshots: OrdMap<DiskId, Vec<Position>>,
    /// The projects that trust each gateway with their private disks. No set is empty.
    pub trust: OrdMap<GatewayId, OrdSet<String>>,
    pub lost_tokens: LossesByDisk,
    /// Unlike a revocation, this outlasts the guest's process, a renaming and a plain readmission.
    pub lost_guests: LossesByDisk,
    /// The hosts at which a guest has lost an earlier disk or snapshot of each name. A guest comes back by name.
    pub lost_names: LossesByName,
    pub state_digests: StateDigests,
    /// By the names of the project and of the pool.
    #[serde(default, with = "paddock_types::added::in_format_4")]
    pub pool_quotas: OrdMap<(String, String), u64>,
}

impl AccessControl {
    /// No keys, credentials or projects.
    pub fn empty(catalogue: Catalogue) -> Self {
        Self {
            catalogue,
            owners: Owners::default(),
            credentials: Credentials::default(),
            quotas: OrdMap::new(),
            ceilings: OrdMap::new(),
            project_snapshots: OrdMap::new(),
            trust: OrdMap::new(),
            lost_tokens: None,
            lost_guests: None,
            lost_names: None,
            state_digests: StateDigests::new(),
            pool_quotas: OrdMap::new(),
        }
    }
}

impl Deref for AccessControl {
    type Target = Catalogue;

    fn deref(&self) -> &Catalogue {
        &self.catalogue
    }
}
