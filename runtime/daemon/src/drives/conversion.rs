//! The node's part in `paddock drive encrypt`: it closes the drive, gives its store up, and overwrites it.
//!
//! | A crash | leaves | and the next start |
//! |---|---|---|
//! | before the label has changed | the old store, whole | serves it, and tries again |
//! | while the drive is overwritten | a label that says so | overwrites all of it again |
//! | after that | a blank drive | formats it |

use std::io;
use std::time::Duration;

use paddock_device::{Eraser, FileError, StoreFile};
use paddock_membership::BEING_ERASED;
use paddock_page_store::format::{Label, PAGE, SUPERBLOCKS};
use paddock_store_api::OpenError;
use paddock_types::{Epoch, StoreId};
use tracing::info;

use super::Drives;
use super::drive::{Drive, Phase};
use crate::DaemonError;

/// How long a closed drive waits for the log to record that. Then it serves again.
const DEPARTURE_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A store that was closed in order to be erased, with the rejoin under which it served.
#[derive(Clone, Copy)]
pub(super) struct Closed {
    store: StoreId,
    rejoin_epoch: Epoch,
}

impl Drives {
    /// Closes the drive if its turn has come. A view from before this process joined may be long out of date.
    pub(super) fn close_for_conversion(&self, drive: &Drive) -> Option<Closed> {
        let (view, open) = (self.view(), drive.open()?);
        let (record, report) = (view.drive(drive.id)?, open.report().store()?);
        let is_due = view.may_close_for_erasing(drive.id, &report)
            && view.host_of(drive.id).session == self.handle.wait().0.plane.session
            && self.lease() > self.host.clock.now()
            && self.host.key.get().is_some();
        is_due.then(|| {
            open.stop();
            drive.set_phase(Phase::Erasing, BEING_ERASED.into());
            self.handle.wait().0.plane.tell_liveness(paddock_process::ToLiveness::DrivesChanged);
            Closed { store: report.watermark.store, rejoin_epoch: record.rejoin_epoch }
        })
    }

    /// Gives the closed store up, if the cluster can still do without it once the log has recorded its departure. Only
    /// that view is sure to know of every copy that the store has taken, and of every other drive that left before it.
    pub(super) fn give_up(
        &self,
        drive: &Drive,
        closed: Closed,
        file: &mut StoreFile,
    ) -> Result<(), DaemonError> {
        let deadline = self.host.clock.now() + DEPARTURE_TIMEOUT;
        while self.view().is_present(drive.id) {
            if self.host.clock.now() > deadline || drive.wait_until(POLL_INTERVAL, |state| state.is_retired) {
                return Ok(());
            }
        }
        let view = self.view();
        if view.drive(drive.id).is_none_or(|it| it.rejoin_epoch != closed.rejoin_epoch)
            || !view.may_erase_drive(drive.id)
        {
            return Ok(());
        }
        let begun = Label::find(file).and_then(|label| {
            label.check(self.host.identity(drive.id.number()))?;
            if label.store == closed.store { label.begin_erasing(file) } else { Ok(()) }
        });
        begun.map_err(|cause| FileError::Refused { path: drive.state().path.clone(), cause }.into())
    }

    /// The label of this drive's store, if that has been given up.
    pub(super) fn given_up(&self, drive: &Drive, file: &mut StoreFile) -> Option<Label> {
        let label = Label::find(file).ok().filter(Label::is_being_erased)?;
        label.check(self.host.identity(drive.id.number())).is_ok().then_some(label)
    }

    pub(super) fn erase(&self, drive: &Drive, label: Label, mut file: StoreFile) -> Result<(), DaemonError> {
        info!("{} is being erased, to be encrypted", self.describe(drive));
        drive.set_phase(Phase::Erasing, BEING_ERASED.into());
        let overwrite = || -> Result<(), OpenError> {
            // A crash may have left one copy of the old label.
            label.begin_erasing(&mut file)?;
            let labels = SUPERBLOCKS.map(|page| page * PAGE);
            let mut eraser = Eraser::new(file, &labels)?;
            while self.timed(drive, || eraser.step())? {
                if drive.state().is_retired {
                    return Err(io::Error::from(io::ErrorKind::Interrupted).into());
                }
            }
            Ok(())
        };
        overwrite().map_err(|cause| FileError::Refused { path: drive.state().path.clone(), cause }.into())
    }
}
