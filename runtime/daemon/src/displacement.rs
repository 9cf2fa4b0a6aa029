//! Keeps a node from serving out of files that its next start would not find.
//!
//! The node freezes, and does not end. Ending would destroy a deleted file, which may be the last copy of its data, and a
//! service manager would then start the node on an empty store. Frozen, the node answers nothing, sends no heartbeats
//! and does not vote, as if it were paused. It goes on by itself once its paths lead to its files again.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use paddock_durable::Displaced;
use tracing::{error, info};

use crate::DaemonError;
use crate::data_folder::DataFolder;
use crate::event_log::EventLog;
use crate::shared::{DataPath, Shared};

pub(crate) const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const CHECKS_BETWEEN_REMINDERS: usize = 60;

/// Returns once the data folder, the event log and the store are where the node opened them, and says whether it had to
/// wait. Only the log's thread calls this, so no event is acknowledged meanwhile, and the wait counts as a hanging drive.
pub(crate) fn wait_until_in_place(
    shared: &Shared,
    folder: &DataFolder,
    log: &EventLog,
) -> Result<bool, DaemonError> {
    let data = shared.data.as_ref().expect("only a node has files");
    let (mut checks, mut reported) = (0, Vec::new());
    loop {
        let displaced = find_displaced(data, folder, log)?;
        data.set_frozen(!displaced.is_empty());
        if displaced.is_empty() {
            if checks > 0 {
                info!("this node's files are back in their places, so it serves again");
            }
            return Ok(checks > 0);
        }
        if checks == 0 {
            // A voter that still answered the others would not be named if they had no quorum to report it gone.
            let data = Arc::clone(data);
            shared.plane.call(move |_, _| data.wait_while_frozen());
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

fn find_displaced(
    data: &DataPath,
    folder: &DataFolder,
    log: &EventLog,
) -> Result<Vec<Displaced>, DaemonError> {
    let mut found = Vec::from_iter(folder.displaced()?);
    found.extend(log.displaced().map_err(DaemonError::file(log.path()))?);
    found.extend(data.file.displaced().map_err(DaemonError::Device)?);
    Ok(found)
}
