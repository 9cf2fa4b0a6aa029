//! Mirrors: groups of disks that follow at a second cluster, through a store that both reach.
//!
//! A group's *point* is a snapshot of each of its disks, taken at one moment. The source [sends](send) its points in
//! order, as diffs. The standby [applies](follow) them, records each whole one in its disks' marks, and then acknowledges
//! it. One runner does both, each for the groups whose records say so. It keeps no state, and may be paused at any step:
//!
//! - The source keeps the snapshots of the acknowledged point and of all later ones. So it can send any of those again,
//!   and it has whichever the standby is promoted at.
//! - Only the cluster changes a standby's side or rolls it back, by a command that refuses a step back.
//! - A diff that does not fit is never forced. The standby asks for a full copy instead.
//!
//! [`paddock_mirror::next`] decides which site is a group's source. [`survey`] and [`notes`] look its facts up, and [`steps`]
//! carries its steps out. [`layout`] names the objects, and [`switch`] and [`promote`] have the operators' commands.

mod follow;
mod layout;
mod notes;
mod policy;
mod promote;
mod rehearse;
mod runner;
mod send;
mod status;
mod steps;
mod survey;
mod switch;
mod verify;

use std::path::Path;

use paddock_admin_types::{Kind, Problem};

pub use self::policy::{Mirror, enable, follow};
pub use self::status::{GroupState, GroupStatus};
use crate::{Backups, Cluster, Result, Watcher};

/// How many groups are worked on at once. Each waits for about ten round trips to the store and to the log.
const WORKERS: usize = 24;

/// One site's side of its mirrors.
pub struct Mirrors<'a> {
    backups: Backups<'a>,
    cluster: &'a dyn Cluster,
    /// The cluster's id.
    site: u64,
}

/// Which groups a command means.
#[derive(Clone, Copy, Default)]
pub struct Choice<'a> {
    pub mirror: Option<&'a str>,
    pub group: Option<&'a str>,
}

impl<'a> Mirrors<'a> {
    /// Reads a `mirror.toml` and its keys. The store is not asked anything yet.
    pub fn open(config: &Path, cluster: &'a dyn Cluster, watcher: &'a dyn Watcher) -> Result<Self> {
        if !config.try_exists().unwrap_or(true) {
            return Err(Problem::new(
                Kind::Invalid,
                "bad_config",
                format!("there is no {}", config.display()),
            )
            .next("paddock mirror enable or follow, or name another file with --mirror-config"));
        }
        Self::new(Backups::open(config, watcher)?, cluster)
    }

    fn new(backups: Backups<'a>, cluster: &'a dyn Cluster) -> Result<Self> {
        check_credential(cluster)?;
        Ok(Self { backups, cluster, site: cluster.admin().cluster().0 })
    }

    /// The same, with this limit on each call to the store.
    fn within(&self, limit: std::time::Duration) -> Self {
        Self { backups: self.backups.within(limit), cluster: self.cluster, site: self.site }
    }

    fn remark(&self, text: impl std::fmt::Display) {
        self.backups.watcher.remark(&text.to_string());
    }
}

fn check_credential(cluster: &dyn Cluster) -> Result<()> {
    match cluster.admin().project() {
        Some(_) => Err(Problem::new(Kind::Failed, "forbidden", "a project's credential cannot run mirrors")
            .next("use an admin's credential without limits")),
        None => Ok(()),
    }
}

fn now_ms() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis().try_into().unwrap_or(u64::MAX)
}
