//! The faults that hit one drive of a running node.

use paddock_membership::{Command, Conversion, ENCRYPTED_DRIVES};
use paddock_process::Condition;
use paddock_store_api::MemoryDevice;
use paddock_types::{DriveId, Time};

use super::nemesis::{Action, Nemesis};
use crate::host::{HostId, Strand};
use crate::setup::AMPLE_BYTES;
use crate::totals::Fault;
use crate::trace::trace;
use crate::world::World;

const MAX_DRIVES: usize = 6;

impl Nemesis {
    pub(super) fn inject_into_one_drive(&mut self, fault: Fault, world: &mut World) -> Option<()> {
        let (host, until) = (self.node(world)?, self.later(world));
        let drive = self.drive_of(world, host)?;
        match fault {
            Fault::BrokenDrive => {
                let is_first = world.drives().into_iter().all(|it| world.bay(it).defect.is_none());
                world.break_drive(
                    drive,
                    self.rng.pick(&[Condition::Stopped, Condition::Stopped, Condition::Missing]),
                );
                if self.rng.one_in(3) {
                    world.lose_note_of(drive);
                }
                self.actions.at(
                    if is_first && self.rng.one_in(3) { Time::NEVER } else { until },
                    Action::MendDrive(drive),
                );
            }
            Fault::StuckDrive => {
                trace!(world, Events, "{drive:?} is stuck for {:?}", until - world.now());
                // Its node may take long to notice.
                if !self.rng.one_in(3) {
                    world.hang_drive(drive, until);
                }
                world.suspend_strand(host, Strand::Drive(drive), until);
            }
            Fault::ExchangedDrive => {
                let mut device = if self.rng.one_in(2) {
                    world.setup.blank_device(&mut self.rng)
                } else {
                    world.device(drive).clone()
                };
                device.lose_power();
                self.actions.at(until, Action::Exchange(drive, Box::new(device)));
                // It is counted when it happens.
                return None;
            }
            _ => {
                let size_bytes = AMPLE_BYTES / 2 * self.rng.pick(&[1, 2, 2, 8]);
                match self.rng.below(6) {
                    0 | 1 if world.host(host).bays.len() < MAX_DRIVES => {
                        _ = world.add_drive(host, size_bytes)
                    }
                    2 => world.resize_drive(drive, size_bytes),
                    3 => world.command(host, Command::KeepDrive { drive }),
                    4 if world.head().has(ENCRYPTED_DRIVES) => {
                        world.command(host, Command::EncryptDrive { drive, how: Conversion::AfterDraining })
                    }
                    _ => world.command(host, Command::RemoveDrive { drive, force: false }),
                }
            }
        }
        Some(())
    }

    pub(super) fn exchange(&mut self, world: &mut World, drive: DriveId, device: MemoryDevice) {
        if self.may_lose(world, world.host_with(drive)).is_some()
            && world.exchange_drive(drive, device, self.rng.one_in(2))
        {
            world.totals.add_fault(Fault::ExchangedDrive);
        }
    }

    /// `None` for a gateway's host.
    pub(super) fn drive_of(&mut self, world: &World, host: HostId) -> Option<DriveId> {
        let mut drives = world.host(host).drives();
        if world.host(host).bays.len() > 1 { self.rng.any(drives) } else { drives.next() }
    }
}
