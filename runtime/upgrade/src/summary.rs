//! What each node tells all others before any of them switches.

use std::collections::BTreeSet;
use std::path::Path;
use std::{fs, io};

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
        let path = folder.join(&self.name).with_added_extension(EXTENSION);
        fs::create_dir_all(folder)
            .and_then(|()| paddock_durable::sync_name(folder))
            .and_then(|()| paddock_durable::replace(&path, record::encode(self)))
            .map_err(Error::io(&path))
    }

    /// There are none in a folder that does not exist.
    fn all_in(folder: &Path) -> Result<Vec<Self>, Error> {
        let entries = match fs::read_dir(folder) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            entries => entries.and_then(Iterator::collect).map_err(Error::io(folder))?,
        };
        let paths = entries.iter().map(fs::DirEntry::path);
        paths
            .filter(|path| path.extension().is_some_and(|it| it == EXTENSION))
            .map(|path| {
                record::decode(&fs::read(&path).map_err(Error::io(&path))?)
                    .ok_or_else(|| Error::DamagedSummary(path.clone()))
            })
            .collect()
    }

    /// These summaries, and those of other nodes in the folder. One from before the cluster last ran is passed over, as
    /// far as the logs in `own` show that.
    pub fn gather(own: &[Self], folder: &Path) -> Result<Vec<Self>, Error> {
        let state = own.iter().filter_map(Self::parse_log).max_by_key(Log::end).map(Log::replay);
        let has_run_since = |saved: &Self| {
            let member = state.as_ref().and_then(|state| state.member_named(&saved.name));
            member.is_some_and(|(_, member)| member.watermark.boot > saved.watermark.boot)
        };
        let mut all = Self::all_in(folder)?;
        all.retain(|saved| own.iter().all(|it| it.name != saved.name) && !has_run_since(saved));
        all.extend_from_slice(own);
        Ok(all)
    }

    /// `None` if the log is damaged.
    pub(crate) fn parse_log(&self) -> Option<Log> {
        Log::parse(&self.log)
    }

    pub(crate) fn log_end(&self) -> Option<(u64, Position)> {
        self.parse_log().map(|log| log.end())
    }
}
