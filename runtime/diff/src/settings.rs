//! What a backup keeps of its disk besides the data.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// The default is what a backup without settings is restored with.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// The label `project` names the disk's project.
    pub labels: BTreeMap<String, String>,
    pub privacy: Privacy,
    pub operations_per_second: Option<u64>,
    pub bytes_per_second: Option<u64>,
    pub burst_seconds: u64,
    /// `None` stands for the default pool.
    pub pool: Option<String>,
}

/// Which gateways may open the disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Privacy {
    Open,
    /// Those that have a token, or that the disk's project trusts.
    #[default]
    Private,
    /// The one that an operator attaches it to. A restored disk is attached to none.
    Restricted,
}
