//! Applies the watermarks that gateways log, deposit and withdraw (rejoin rule).

use paddock_types::{DiskId, DriveId, GatewayId, SlotId, Watermark};

use super::Change;
use crate::GatewayProcess;

/// A gateway's further watermarks count at once.
const MAX_DEPOSITED: usize = 4096;

impl Change<'_> {
    /// Takes in a watermark that a gateway has seen. Returns the slots that may then have lost a write unnoticed.
    pub fn watermark_seen(&mut self, drive: DriveId, watermark: Watermark) -> Vec<SlotId> {
        if self.state.drive(drive).is_none() || self.watermark(drive, watermark).is_ok() {
            return Vec::new();
        }
        let mut refuted = None;
        self.state.members.update_drive(drive, |record| refuted = record.refute_rejoin(watermark));
        refuted.map_or(Vec::new(), |rejoin| self.state.slots_without_a_second_copy(drive, rejoin))
    }

    /// Returns whether there was room, and the process has not ended.
    pub fn deposit(&mut self, by: GatewayProcess, disk: DiskId, seen: &[(DriveId, Watermark)]) -> bool {
        let held: usize =
            self.state.deposits.get(&by.gateway).map_or(0, |it| it.values().map(Vec::len).sum());
        let is_taken = self.is_live(by) && held + seen.len() <= MAX_DEPOSITED;
        if is_taken && !seen.is_empty() {
            self.state.deposits.entry(by.gateway).or_default().entry(disk).or_default().extend(seen);
        }
        is_taken
    }

    pub fn withdraw_deposit(&mut self, by: GatewayProcess, disk: DiskId) {
        if self.is_live(by)
            && let Some(deposits) = self.state.deposits.get_mut(&by.gateway)
        {
            deposits.remove(&disk);
            if deposits.is_empty() {
                self.state.deposits.remove(&by.gateway);
            }
        }
    }

    /// All that the gateway has deposited.
    pub fn take_deposits(&mut self, gateway: GatewayId) -> Vec<(DriveId, Watermark)> {
        self.state.deposits.remove(&gateway).into_iter().flatten().flat_map(|(_, seen)| seen).collect()
    }

    fn is_live(&self, process: GatewayProcess) -> bool {
        self.state.gateways.get(&process.gateway).is_some_and(|it| it.live && it.session == process.session)
    }
}
