//! Checks every change of a disk's owner.
//!
//! A host loses a disk only by releasing it, by an admin's command, by a migration, or after its hold has expired.
//! Unless the host released the disk it must then be barred, so that its guest cannot reconnect and write over a
//! successor's data. No host may be barred for any other reason.

use std::collections::BTreeMap;
use std::time::Duration;

use paddock_membership::{Access, Claim, Command, Disk, Event, Hold, State, View};
use paddock_types::{DiskId, GatewayId, Position, Time};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OwnershipError {
    #[error("lost the disk, although no admin took it and its hold had not ended")]
    Dispossessed,
    #[error("lost the disk, and its clients were not barred")]
    NotBarred,
    #[error("was barred, although the disk was not taken from it")]
    BarredWithoutCause,
    #[error("was let back in, although no admin had said so")]
    BarLifted,
    #[error("had its hold expire after only {0:?}")]
    HoldCutShort(Duration),
}

/// The name of a disk, a host, and what happened to that host.
pub(super) type Finding = (String, GatewayId, OwnershipError);

#[derive(Debug, Default)]
pub(super) struct OwnershipCheck {
    /// When each hold that has run was first seen, in true time, by the position at which it began.
    holds: BTreeMap<Position, Time>,
}

/// Two consecutive states, and the events between them. Some of those events may have been refused.
struct Step<'a> {
    earlier: &'a State,
    later: &'a State,
    events: Vec<&'a Event>,
}

impl OwnershipCheck {
    /// Checks the change from `earlier` to `later`. The length of a hold is checked only if `clocks_are_true`.
    pub(super) fn check(
        &mut self,
        now: Time,
        earlier: &State,
        later: &View,
        clocks_are_true: bool,
    ) -> Result<(), Finding> {
        for claim in later.held_disks().flat_map(|disk| disk.ownership.claims()) {
            if let Hold::Running(since) = claim.hold {
                self.holds.entry(since).or_insert(now);
            }
        }
        let entries = later.entries_after(earlier.position());
        if entries.is_empty() {
            // The later state came from a snapshot of the log, which does not say what happened.
            return Ok(());
        }
        let events =
            entries.iter().flat_map(|entry| &entry.proposals).map(|proposal| &proposal.event).collect();
        let step = Step { earlier, later, events };
        for disk in earlier.disks() {
            for claim in disk.ownership.claims() {
                let held = step.held_for(disk.id, claim, |since| now - self.holds[&since]);
                let verdict = match held.filter(|&held| clocks_are_true && held < earlier.settings().hold) {
                    Some(held) => Err(OwnershipError::HoldCutShort(held)),
                    None => step.check_claim(disk, claim),
                };
                verdict.map_err(|error| (disk.name.clone(), claim.host(), error))?;
            }
        }
        step.check_bars()?;
        Ok(())
    }
}

impl Step<'_> {
    /// The same claim in the later state, if it has survived.
    fn successor(&self, disk: DiskId, claim: &Claim) -> Option<&Claim> {
        self.later.disk(disk)?.ownership.claim_of(claim.host()).filter(|later| later.since == claim.since)
    }

    /// For how long the claim's hold had run, if it has just expired.
    fn held_for(&self, disk: DiskId, claim: &Claim, age: impl Fn(Position) -> Duration) -> Option<Duration> {
        let Hold::Running(since) = claim.hold else { return None };
        (self.successor(disk, claim)?.hold == Hold::Expired).then(|| age(since))
    }

    /// Checks that a claim which has disappeared was released, or was taken for a valid reason and left a bar.
    fn check_claim(&self, disk: &Disk, claim: &Claim) -> Result<(), OwnershipError> {
        if self.successor(disk.id, claim).is_some() || self.has_released(disk.id, claim.host()) {
            return Ok(());
        }
        if !self.may_take(disk, claim) {
            return Err(OwnershipError::Dispossessed);
        }
        // The host may have dropped some of its clients from its list earlier in the same step.
        let is_barred = self.later.bar(&disk.name, claim.host()).is_some_and(|bar| {
            self.has_listed(disk.id, claim.host()) || claim.clients.iter().all(|it| bar.clients.contains(it))
        });
        if is_barred || self.readmits(&disk.name, claim.host()) || self.reports_closing(claim.host()) {
            Ok(())
        } else {
            Err(OwnershipError::NotBarred)
        }
    }

    /// Whether the claim no longer protected the disk, or some event of this step is entitled to end it.
    fn may_take(&self, disk: &Disk, claim: &Claim) -> bool {
        let is_destination = disk.ownership.is_destination(claim.host());
        // A migration that was cancelled, or whose source was taken over, no longer protects its destination.
        let is_abandoned = disk.ownership.migration().is_some_and(|migration| migration.is_abandoned);
        !claim.protects()
            || (is_destination && is_abandoned)
            || self.any(|event| match *event {
                Event::Command(
                    Command::TakeOver { disk: id } | Command::RemoveDisk { disk: id, force: true },
                    _,
                ) => id == disk.id,
                Event::Command(Command::Evict { host, .. }, _) => host == claim.host(),
                Event::Command(Command::AcceptLoss { .. }, _) => {
                    let mut slots = self.later.losses_accepted_since(self.earlier);
                    // No client is cut off where nothing is known to be lost.
                    slots.retain(|&slot| self.later.data_given_up_at(slot) > Some(self.earlier.epoch()));
                    self.earlier.disks_using(&slots).iter().any(|it| it.id == disk.id)
                }
                Event::HoldsElapsed(ref holds) => holds.iter().any(|reading| {
                    claim.hold == Hold::Running(reading.since)
                        && reading.elapsed >= self.later.settings().hold
                }),
                Event::Command(Command::Migrate { disk: id, to: None }, _) => id == disk.id && is_destination,
                Event::Attach { disk: id, to, .. } => {
                    id == disk.id && disk.ownership.is_destination(to.gateway) && self.has_write_waiting(disk)
                }
                _ => false,
            })
    }

    fn has_write_waiting(&self, disk: &Disk) -> bool {
        disk.ownership.migration().is_some_and(|migration| migration.switch_over.is_some())
            || self.any(|event| matches!(event, Event::SwitchOver(request) if request.disk == disk.id))
    }

    /// Checks that only an admin lifts a host's bar, and that every new bar has a cause.
    fn check_bars(&self) -> Result<(), Finding> {
        for (name, host) in self.earlier.host_bars() {
            if !self.later.is_barred(name, host) && !self.readmits(name, host) {
                return Err((name.into(), host, OwnershipError::BarLifted));
            }
        }
        for (name, host) in self.later.host_bars() {
            let Some(disk) = self.earlier.disk_named(name) else { continue };
            let has_lost =
                disk.ownership.claim_of(host).is_some_and(|it| self.successor(disk.id, it).is_none());
            let has_cause = has_lost
                || self.earlier.is_barred(name, host)
                || (self.has_listed(disk.id, host) && self.any(|event| matches!(event, Event::Command(..))))
                || self.any(
                    |event| matches!(*event, Event::Command(Command::Evict { host: it, .. }, _) if it == host),
                );
            if !has_cause {
                return Err((name.into(), host, OwnershipError::BarredWithoutCause));
            }
        }
        Ok(())
    }

    fn has_released(&self, disk: DiskId, host: GatewayId) -> bool {
        self.any(|event| {
            matches!(event, Event::Clients(list) if (list.disk, list.by.gateway) == (disk, host) && list.clients.is_empty())
        })
    }

    fn has_listed(&self, disk: DiskId, host: GatewayId) -> bool {
        self.any(
            |event| matches!(event, Event::Clients(list) if (list.disk, list.by.gateway) == (disk, host)),
        )
    }

    fn reports_closing(&self, host: GatewayId) -> bool {
        self.any(
            |event| matches!(*event, Event::BarredClientClosed { host: reporter, .. } if reporter == host),
        )
    }

    fn readmits(&self, name: &str, host: GatewayId) -> bool {
        self.any(|event| match *event {
            Event::Command(Command::Readmit { host: readmitted, ref disk, .. }, _) => {
                readmitted == host && disk.as_deref().is_none_or(|disk| disk == name)
            }
            Event::Command(Command::SetAccess { disk, access }, _) => {
                let disk = self.later.disk(disk).or(self.earlier.disk(disk));
                access == Access::Only(host) && disk.is_some_and(|disk| disk.name == name)
            }
            _ => false,
        })
    }

    fn any(&self, which: impl Fn(&Event) -> bool) -> bool {
        self.events.iter().any(|event| which(event))
    }
}
