//! What each node tells all others before any of them switches.

use std::path::Path;
use std::{fs, io};

use paddock_membership::DriveInfo;
use paddock_types::{DriveProof, Watermark};
use serde::{Deserialize, Serialize};

use crate::old::log::Log;
use crate::{Error, record, state};

const EXTENSION: &str = "summary";

/// A node's old event log, and how far its store has come. It holds no secret, and none of the guests' data.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub(crate) name: String,
    pub(crate) drive: DriveInfo,
    pub(crate) watermark: Watermark,
    pub(crate) proof: DriveProof,
    /// When the log was last written, in seconds since 1970.
    pub(crate) stopped_at: u64,
    pub(crate) log: Vec<u8>,
}

impl Summary {
    pub fn name(&self) -> &str {
        &self.name
    }

    /// Refuses early what the [`Plan`](crate::Plan) would refuse, as far as this node's log shows it.
    pub fn check_alone(&self) -> Result<(), Error> {
        state::check(&self.parse_log()?.replay())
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
    pub fn all_in(folder: &Path) -> Result<Vec<Self>, Error> {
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

    /// This summary and the others in the folder. Fails if the node has run since it saved one there, because
    /// other nodes may have copies of that.
    pub fn with_others_in(&self, folder: &Path) -> Result<Vec<Self>, Error> {
        let mut all = Self::all_in(folder)?;
        match all.iter().find(|saved| saved.name == self.name) {
            Some(saved) if saved != self => return Err(Error::StaleSummary(self.name.clone())),
            Some(_) => {}
            None => all.push(self.clone()),
        }
        Ok(all)
    }

    pub(crate) fn parse_log(&self) -> Result<Log, Error> {
        Log::parse(&self.log)
            .ok_or_else(|| Error::NotAtRest(format!("the event log of {} is damaged", self.name)))
    }
}
