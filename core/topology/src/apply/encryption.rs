//! Begins and ends the [conversion](crate::Conversion) of a drive.

use paddock_state_base::{Outcome, Refusal, require};
use paddock_types::{DriveId, Epoch};

use super::Change;
use crate::{Conversion, Drive, DriveArrival, DriveRemoval, Protection};

impl Change<'_> {
    /// Repeating it changes nothing, except that a drive which is still draining may be converted in place after all.
    pub(super) fn encrypt_drive(&mut self, drive: DriveId, wanted: Conversion) -> Outcome {
        let record = self.state.drive(drive).filter(|it| !it.is_removed()).ok_or(Refusal::NoSuchDrive)?;
        let refuse = |cause: &str, next: &str| {
            let drive = self.state.drive_label(drive);
            Err(Refusal::CannotEncrypt { drive, cause: cause.into(), next: next.into() })
        };
        match (record.conversion, wanted) {
            (Some(Conversion::AfterDraining), Conversion::InPlace) if record.state.is_present() => {}
            (Some(_), _) => return Ok(()),
            (None, _) if record.removal.is_some() => {
                return refuse("it is being removed", "paddock drive keep");
            }
            (None, _) if !record.state.is_present() => return refuse("it is absent", "paddock status"),
            (None, _) if record.info.protection == Protection::Keyless => {
                let next = "start the node that keeps the authority, or run `paddock credential renew` on this drive's host";
                return refuse("its node has no key yet", next);
            }
            (None, _) => {}
        }
        let removal = match wanted {
            Conversion::AfterDraining if !self.state.has_somewhere_to_drain(drive) => {
                let next = "add a drive or a node in its zone, or do with two copies meanwhile, with --force";
                return refuse("no other drive can take its copies", next);
            }
            Conversion::AfterDraining => Some(DriveRemoval::Draining),
            Conversion::Refilling => return Err(Refusal::Stale),
            Conversion::InPlace => {
                if let Some(peer) = self.state.unreliable_peer_of(drive) {
                    let peer = self.state.drive_label(peer);
                    let cause =
                        format!("it shares data with {peer}, which is absent, incomplete, or about to stop");
                    return refuse(&cause, "paddock status, and repeat this once that drive is whole");
                }
                None
            }
        };
        self.state.members.update_drive(drive, |it| (it.removal, it.conversion) = (removal, Some(wanted)));
        self.review_contents(drive);
        self.drive_cause(drive, "began to be encrypted");
        Ok(())
    }

    pub fn refilled(&mut self, drive: DriveId, rejoin_epoch: Epoch) -> Outcome {
        require(self.current_drive(drive, rejoin_epoch)?.conversion == Some(Conversion::Refilling))?;
        self.state.members.update_drive(drive, |record| record.conversion = None);
        Ok(())
    }
}

impl Drive {
    /// Only another store ends the erasing. The old one rejoins after each restart until it is erased.
    pub(super) fn end_erasing_by(&mut self, arrival: &DriveArrival, next: Option<Conversion>) {
        let is_new = arrival.watermark.store != self.watermark.store;
        if self.conversion.is_some() && is_new && arrival.info.protection == Protection::Encrypted {
            (self.removal, self.conversion) = (None, next);
        }
    }
}
