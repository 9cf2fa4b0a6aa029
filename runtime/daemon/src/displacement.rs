//! Keeps a node from serving out of files that its next start would not find.
//!
//! The node freezes, and does not end. Ending would destroy a deleted file, which may be the last copy of its data, and a
//! service manager would then start the node on an empty store. Frozen, the node answers nothing, sends no heartbeats
//! and does not vote, as if it were paused. It goes on by itself once its paths lead to its files again.
//!
//! A store's file freezes only its own drive, which then counts as hung, unless no other drive is left.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use tracing::{error, info};

use crate::DaemonError;
use crate::data_folder::DataFolder;
use crate::drives::Drives;
use crate::event_log::EventLog;
use crate::shared::Shared;

pub(crate) const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// How often a frozen thread looks whether it may go on.
pub(crate) const THAW_INTERVAL: Duration = Duration::from_millis(100);
const CHECKS_BETWEEN_REMINDERS: usize = 60;

/// Returns once the data folder, the event log and some store are where the node opened them, and says whether it had to
/// wait. Only the log's thread calls this, so no event is acknowledged meanwhile.
pub(crate) fn wait_until_in_place(
    shared: &Shared,
    folder: &DataFolder,
    log: &EventLog,
) -> Result<bool, DaemonError> {
    let drives = shared.drives.as_ref().expect("only a node has files");
    let (mut checks, mut reported) = (0, Vec::new());
    loop {
        let displaced = find_displaced(drives, folder, log)?;
        drives.set_frozen(!displaced.is_empty());
        if displaced.is_empty() {
            if checks > 0 {
                info!("this node's files are back in their places, so it serves again");
            }
            return Ok(checks > 0);
        }
        if checks == 0 {
            // A voter that still answered the others would not be named if they had no quorum to report it gone.
            let drives = Arc::clone(drives);
            shared.plane.call(move |_, _| {
                while drives.is_frozen() {
                    thread::sleep(THAW_INTERVAL);
                }
            });
        }
        if displaced != reported || checks % CHECKS_BETWEEN_REMINDERS == 0 {
            for displaced in &displaced {
                error!("this node has stopped serving: {displaced}");
            }
        }
        (checks, reported) = (checks + 1, displaced);
        thread::sleep(CHECK_INTERVAL);
    }
}

fn find_displaced(drives: &Drives, folder: &DataFolder, log: &EventLog) -> Result<Vec<String>, DaemonError> {
    let files = [folder.displaced()?, log.displaced().map_err(DaemonError::file(log.path()))?];
    let stores = drives.are_all_displaced().then(|| "none of its stores is in its place".to_owned());
    Ok(files.iter().flatten().map(ToString::to_string).chain(stores).collect())
}
