//! Takes in gateways' watermarks, and reports the disks that those show to have been at risk (rejoin rule).

use paddock_types::{DiskId, DriveId, GatewayId, SignedWatermark, Watermark};

use super::Change;
use crate::{GatewayProcess, Outcome};

impl Change<'_> {
    pub(super) fn watermarks_seen(&mut self, seen: &[SignedWatermark]) -> Outcome {
        self.count_watermarks(&unsigned(seen));
        Ok(())
    }

    /// The disk's slots may have other drives by now, so the slots that the watermarks lead to are not enough.
    pub(super) fn late_watermarks(&mut self, by: GatewayId, id: DiskId, seen: &[SignedWatermark]) -> Outcome {
        self.count_watermarks(&unsigned(seen));
        let state = &self.state;
        let is_exposed = state.disk(id).is_some_and(|disk| {
            // A gateway could otherwise mark any disk with the watermarks of its own.
            let may_have_had_it =
                disk.ousted_hosts.contains(&by) || disk.attachment.is_some_and(|it| it.gateway == by);
            let slots = disk.slots();
            may_have_had_it
                && seen.iter().any(|it| state.may_have_lost_last_copy(it.drive, it.watermark, &slots))
        });
        if is_exposed {
            self.access().catalogue().suspect_loss_on_word_of(id, by);
        }
        Ok(())
    }

    pub(super) fn deposit_watermarks(
        &mut self,
        by: GatewayProcess,
        disk: DiskId,
        seen: &[SignedWatermark],
    ) -> Outcome {
        let seen = unsigned(seen);
        if !self.topology(|it| it.deposit(by, disk, &seen)) {
            self.count_watermarks(&seen);
        }
        Ok(())
    }

    pub(super) fn withdraw_watermarks(&mut self, by: GatewayProcess, disk: DiskId) -> Outcome {
        self.topology(|it| it.withdraw_deposit(by, disk));
        Ok(())
    }

    /// Follows the end of the gateway's process.
    pub(super) fn count_deposits(&mut self, gateway: GatewayId) {
        let seen = self.topology(|it| it.take_deposits(gateway));
        self.count_watermarks(&seen);
    }

    fn count_watermarks(&mut self, seen: &[(DriveId, Watermark)]) {
        let mut exposed = Vec::new();
        for &(drive, watermark) in seen {
            exposed.extend(self.topology(|it| it.watermark_seen(drive, watermark)));
        }
        for disk in Vec::from_iter(self.state.disks_using(&exposed).into_iter().map(|disk| disk.id)) {
            self.access().catalogue().suspect_loss(disk);
        }
    }
}

fn unsigned(seen: &[SignedWatermark]) -> Vec<(DriveId, Watermark)> {
    seen.iter().map(|it| (it.drive, it.watermark)).collect()
}
