//! A node's part in `paddock drive encrypt`: it closes the drive, waits until the log has recorded that, and erases it.

use paddock_membership::{Conversion, View};
use paddock_process::Condition;
use paddock_types::{DriveId, Epoch, Time};

use super::{Scheduled, World};
use crate::check::Violation;
use crate::host::HostId;
use crate::totals::Work;
use crate::trace::trace;

/// How many leases a closed drive waits for the log to record that. Then it serves again.
const DEPARTURE_LEASES: u32 = 2;

/// A store that was closed in order to be erased.
#[derive(Clone, Copy, Debug)]
pub(super) struct Closed {
    rejoin_epoch: Epoch,
    /// The process's life, and how often the drive had been opened.
    opening: (usize, usize),
    until: Time,
}

impl World {
    /// Has the host look now and then at each of its drives that is to be erased.
    pub(super) fn watch_conversions(&mut self, host: HostId, view: &View) {
        for drive in self.host(host).drives().filter(|&drive| is_to_be_erased(view, drive)) {
            if !std::mem::replace(&mut self.bay_mut(drive).is_watched, true) {
                self.look_later(drive, None);
            }
        }
    }

    pub(super) fn convert(&mut self, drive: DriveId, closed: Option<Closed>) -> Result<(), Violation> {
        let host = self.host(self.host_with(drive));
        let opening = (host.life(), self.bay(drive).openings.len());
        let process = host.process.as_ref().filter(|it| !it.is_leaving);
        let Some((process, view)) = process.and_then(|it| Some((it, it.published_view.clone()?))) else {
            self.bay_mut(drive).is_watched = false;
            return Ok(());
        };
        let is_current = process.lease > process.clock.read(self.now())
            && view.has_arrived(drive.host(), *host.sessions.last().expect("the node runs"));
        let mut closed = closed.filter(|it| it.opening == opening && self.bay(drive).defect.is_none());
        if let Some(Closed { rejoin_epoch, until, .. }) = closed {
            if !view.is_present(drive) || self.now() > until {
                let has_left =
                    !view.is_present(drive) && view.expect_drive(drive).rejoin_epoch == rejoin_epoch;
                if has_left && view.may_erase_drive(drive) {
                    self.erase(drive, &view)?;
                }
                self.mend_drive(drive);
                closed = None;
            }
        } else if !is_to_be_erased(&view, drive) {
            self.bay_mut(drive).is_watched = false;
            return Ok(());
        } else if is_current
            && self.replica(drive).is_some_and(|it| view.may_close_for_erasing(drive, &it.report()))
        {
            trace!(self, Events, "{drive:?} is closed to be erased");
            self.stop_drive(drive, Condition::Erasing);
            let until = self.now() + self.lease() * DEPARTURE_LEASES;
            closed = Some(Closed { rejoin_epoch: view.expect_drive(drive).rejoin_epoch, opening, until });
        }
        self.look_later(drive, closed);
        Ok(())
    }

    fn look_later(&mut self, drive: DriveId, closed: Option<Closed>) {
        let delay = self.rng.up_to(self.lease() / 4);
        self.queue.after(delay, Scheduled::Convert(drive, closed));
    }

    /// Only a conversion in place counts as a harm, and so excuses anything.
    fn erase(&mut self, drive: DriveId, view: &View) -> Result<(), Violation> {
        trace!(self, Events, "{drive:?} is erased");
        self.totals.add_work(Work::Conversions, 1);
        let blank = self.setup.blank_device(&mut self.rng);
        if view.expect_drive(drive).conversion == Some(Conversion::InPlace) {
            self.exchange_drive(drive, blank, true);
        } else {
            self.check_dispensable(drive)?;
            *self.device_mut(drive) = blank;
        }
        Ok(())
    }
}

fn is_to_be_erased(view: &View, drive: DriveId) -> bool {
    view.drive(drive).and_then(|it| it.conversion).is_some_and(|it| it != Conversion::Refilling)
}
