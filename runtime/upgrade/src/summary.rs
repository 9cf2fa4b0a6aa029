//! What each node tells all others before any of them switches.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use paddock_membership::DriveInfo;
use paddock_types::{DriveProof, Losses, Position, Watermark};
use serde::{Deserialize, Serialize};

use crate::old::log::Log;
use crate::{Error, record};

const EXTENSION: &str = "summary";

/// A node's old event log, and how far its store has come. It holds no secret, and none of the guests' data.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub(crate) name: String,
    pub(crate) drive: DriveInfo,
    pub(crate) watermark: Watermark,
    pub(crate) proof: DriveProof,
    pub(crate) losses: Losses,
    /// When the log was last written, in seconds since 1970.
    pub(crate) stopped_at: u64,
    pub(crate) log: Vec<u8>,
    /// See [`Options::without`](crate::Options::without).
    pub(crate) without: BTreeSet<String>,
}

impl Summary {
    pub fn name(&self) -> &str {
        &self.name
    }

    /// The nodes that any of these does without.
    pub fn left_out(all: &[Self]) -> BTreeSet<String> {
        all.iter().flat_map(|summary| summary.without.clone()).collect()
    }

    /// Call this only once the node is prepared, since it lets the others switch.
    pub fn save_in(&self, folder: &Path) -> Result<(), Error> {
        record::share(folder, &self.name, EXTENSION, self)
    }

    /// These summaries, and the latest in the folder of each other node that they count on. One from before the cluster
    /// last ran is passed over, as far as the logs in `own` show that.
    pub fn gather(own: &[Self], folder: &Path) -> Result<Vec<Self>, Error> {
        let state = own.iter().filter_map(Self::parse_log).max_by_key(Log::end).map(Log::replay);
        let has_run_since = |saved: &Self| {
            let member = state.as_ref().and_then(|state| state.member_named(&saved.name));
            member.is_some_and(|(_, member)| member.watermark.boot > saved.watermark.boot)
        };
        let (mut all, left_out) = (record::shared::<Self>(folder, EXTENSION)?, Self::left_out(own));
        all.retain(|saved| !left_out.contains(&saved.name) && !has_run_since(saved));
        all.sort_by_cached_key(|saved| (saved.watermark.boot, saved.log_end(), saved.without.len()));
        all.extend_from_slice(own);
        Ok(BTreeMap::from_iter(all.into_iter().map(|it| (it.name.clone(), it))).into_values().collect())
    }

    /// `None` if the log is damaged.
    pub(crate) fn parse_log(&self) -> Option<Log> {
        Log::parse(&self.log)
    }

    pub(crate) fn log_end(&self) -> Option<(u64, Position)> {
        self.parse_log().map(|log| log.end())
    }
}
