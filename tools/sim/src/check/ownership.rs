//! Checks every change of a disk's attachments.
//!
//! A key loses a disk only by its own gateway's word, by an admin's command, by a migration, or after its hold has
//! expired. Unless its gateway has said that its client is done, the key must then stay on record, so that the client
//! cannot reconnect and write over a successor's data. No host may be barred unless it has lost a disk.

use std::collections::BTreeMap;
use std::time::Duration;

use paddock_membership::{
    Access, Attachment, Command, Disk, EraCause, Event, Hold, Key, KeyState, ONE_WRITER, OwnerEvent, Removal,
    Role, State, Step as KeyStep, View,
};
use paddock_types::{DiskId, GatewayId, Position, Time};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OwnershipError {
    #[error("lost the disk, although no admin took it and its hold had not ended")]
    Dispossessed,
    #[error("had a key forgotten, whose client may still run")]
    Forgotten,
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
    events: Vec<Event>,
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
        for attachment in later.held_disks().flat_map(|disk| disk.ownership.attachments()) {
            if let Hold::Running(since) = attachment.hold {
                self.holds.entry(since).or_insert(now);
            }
        }
        let entries = later.entries_after(earlier.position());
        if entries.is_empty() {
            // The later state came from a snapshot of the log, which does not say what happened.
            return Ok(());
        }
        let events =
            entries.iter().flat_map(|entry| &entry.proposals).map(|it| super::plain(&it.event)).collect();
        let step = Step { earlier, later, events };
        for disk in earlier.disks() {
            // A copy never reconnects, so no disk is held for it.
            for attachment in disk.ownership.attachments().filter(|it| !it.key.is_copy()) {
                let held = step.held_for(disk.id, attachment, |since| now - self.holds[&since]);
                let verdict = match held.filter(|&held| clocks_are_true && held < earlier.settings().hold) {
                    Some(held) => Err(OwnershipError::HoldCutShort(held)),
                    None => step.check_attachment(disk, attachment),
                };
                verdict.map_err(|error| (disk.name.clone(), attachment.host, error))?;
            }
        }
        step.check_former_keys()?;
        step.check_bars()?;
        Ok(())
    }
}

fn is_moving(disk: &Disk, attachment: &Attachment) -> bool {
    disk.ownership.migration().is_some_and(|it| it.token.is_some() && it.token == attachment.key.token())
}

impl Step<'_> {
    /// The same attachment in the later state, if it has survived.
    fn successor(&self, disk: DiskId, attachment: &Attachment) -> Option<&Attachment> {
        let mut later = self.later.disk(disk)?.ownership.attachments();
        later.find(|it| {
            it.host == attachment.host
                && attachment.key.stands_for(it.key)
                && (it.since == attachment.since || it.key.is_token())
        })
    }

    /// For how long the attachment's hold had run, if it has just expired.
    fn held_for(
        &self,
        disk: DiskId,
        attachment: &Attachment,
        age: impl Fn(Position) -> Duration,
    ) -> Option<Duration> {
        let Hold::Running(since) = attachment.hold else { return None };
        (self.successor(disk, attachment)?.hold == Hold::Expired).then(|| age(since))
    }

    /// Checks that an attachment which has disappeared was released, or was taken for a valid reason.
    fn check_attachment(&self, disk: &Disk, attachment: &Attachment) -> Result<(), OwnershipError> {
        // A token's record ends with its process, and moves on with its guest.
        let may_end =
            !attachment.key.is_token() || attachment.key.process().is_some() || is_moving(disk, attachment);
        let is_released = may_end
            && [KeyStep::Lapse, KeyStep::End]
                .into_iter()
                .any(|step| self.reports(attachment.host, attachment.key, step));
        let is_sound =
            is_released || self.successor(disk.id, attachment).is_some() || self.may_take(disk, attachment);
        if is_sound { Ok(()) } else { Err(OwnershipError::Dispossessed) }
    }

    /// Checks that a key leaves the state only on proof or by force, and that a revoked one stays so unless it is
    /// a name that migrates back. A token counts while it names a process.
    fn check_former_keys(&self) -> Result<(), Finding> {
        for disk @ Disk { name, .. } in self.earlier.disks() {
            let recorded = disk.ownership.records().iter().map(|it| (it.host, it.key, it.state));
            let revoked =
                self.earlier.owners().revocations(name).iter().map(|it| (it.host, it.key, it.state));
            for (host, key, state) in recorded
                .chain(revoked)
                .filter(|&(_, key, _)| (!key.is_token() || key.process().is_some()) && !key.is_copy())
            {
                let mut later =
                    self.later.disk(disk.id).into_iter().flat_map(|disk| disk.ownership.records());
                let may_become = |it: &Attachment| {
                    !matches!(state, KeyState::Revoked | KeyState::Stopped | KeyState::Closed)
                        || (key.is_name() && it.state.is_attached())
                };
                let stays =
                    self.later.owners().revocations(name).iter().any(|it| (it.host, it.key) == (host, key))
                        || later.any(|it| it.host == host && key.stands_for(it.key) && may_become(it));
                let has_left = key.is_token()
                    && self.reports(host, key, KeyStep::Lapse)
                    && disk.ownership.is_destination(host);
                let has_ended = has_left
                    || self.reports(host, key, KeyStep::End)
                    || self
                        .owner_events()
                        .any(|it| matches!(*it, OwnerEvent::RevokedEnded { key: it, .. } if it == key));
                if !stays && !has_ended && (self.earlier.has(ONE_WRITER) || !self.readmits(name, host)) {
                    return Err((name.clone(), host, OwnershipError::Forgotten));
                }
            }
        }
        Ok(())
    }

    /// Whether the attachment no longer protected the disk, or some event of this step is entitled to end it.
    fn may_take(&self, disk: &Disk, attachment: &Attachment) -> bool {
        let is_destination = attachment.role == Role::Standby;
        let is_left = attachment.state == KeyState::Idle
            && (attachment.key.process().is_some() || is_moving(disk, attachment));
        let has_written =
            |it: &Attachment| it.host == attachment.host && self.reports(it.host, it.key, KeyStep::Write);
        !attachment.protects()
            || is_left
            || self.gives_changes_up()
            || disk.ownership.standby().is_some_and(has_written)
            || self.any(|event| match *event {
                Event::Command(
                    Command::TakeOver { disk: id }
                    | Command::RemoveDisk { disk: id, how: Removal { force: true, .. } },
                    _,
                ) => id == disk.id,
                Event::Command(Command::Evict { host, .. }, _) => host == attachment.host,
                Event::Command(Command::RemoveToken(token), _) => attachment.key.token() == Some(token),
                Event::Command(Command::AcceptLoss { .. }, _) => {
                    let mut slots = self.later.losses_accepted_since(self.earlier);
                    // No client is cut off where nothing is known to be lost.
                    slots.retain(|&slot| self.later.data_given_up_at(slot) > Some(self.earlier.epoch()));
                    self.earlier.disks_using(&slots).iter().any(|it| it.id == disk.id)
                }
                Event::HoldsElapsed(ref holds) => holds.iter().any(|reading| {
                    attachment.hold == Hold::Running(reading.since)
                        && reading.elapsed >= self.later.settings().hold
                }),
                Event::Command(Command::Migrate { disk: id, to: None }, _) => id == disk.id && is_destination,
                Event::Attach { disk: id, to, .. } => {
                    id == disk.id && disk.ownership.is_destination(to.gateway) && self.has_write_waiting(disk)
                }
                _ => false,
            })
    }

    /// Whether the operator has forced a quorum that was not safe, or has accepted the changes of a drive that was set aside.
    fn gives_changes_up(&self) -> bool {
        let Self { earlier, later, .. } = *self;
        let begins = later.era() > earlier.era() || later.format() > earlier.format();
        let accepts = self.any(|event| matches!(event, Event::Command(Command::AcceptLostEntries { .. }, _)));
        (begins && EraCause::of_term(later.era_term()) == EraCause::ForcedWithLoss)
            || (accepts && earlier.drives_set_aside().next().is_some())
    }

    fn has_write_waiting(&self, disk: &Disk) -> bool {
        disk.ownership.migration().is_some_and(|migration| migration.switch_over.is_some())
            || self.any(|event| matches!(event, Event::SwitchOver(request) if request.disk == disk.id))
    }

    /// Checks that only an admin lifts a host's bar, and that every new bar has a cause.
    fn check_bars(&self) -> Result<(), Finding> {
        for (name, host) in self.earlier.owners().bars() {
            if !self.later.owners().is_barred(name, host)
                && !self.readmits(name, host)
                && !self.lifts_bar(name, host)
            {
                return Err((name.into(), host, OwnershipError::BarLifted));
            }
        }
        for (name, host) in self.later.owners().bars() {
            let Some(disk) = self.earlier.disk_named(name) else { continue };
            let mut at_host = disk.ownership.attachments().filter(|it| it.host == host);
            let has_lost = at_host.any(|it| self.successor(disk.id, it).is_none());
            let is_taken = self.any(
                |event| matches!(*event, Event::Command(Command::TakeOver { disk: id }, _) if id == disk.id),
            );
            let has_cause = (has_lost && (is_taken || !self.earlier.has(ONE_WRITER)))
                || self.earlier.owners().is_barred(name, host)
                || (self.has_reported(disk.id, host) && self.any(|event| matches!(event, Event::Command(..))))
                || self.any(
                    |event| matches!(*event, Event::Command(Command::Evict { host: it, .. }, _) if it == host),
                );
            if !has_cause {
                return Err((name.into(), host, OwnershipError::BarredWithoutCause));
            }
        }
        Ok(())
    }

    fn owner_events(&self) -> impl Iterator<Item = &OwnerEvent> {
        self.events.iter().filter_map(|event| match event {
            Event::Owner(event) => Some(&**event),
            _ => None,
        })
    }

    /// Whether the host may have got the disk during this step.
    fn has_reported(&self, disk: DiskId, host: GatewayId) -> bool {
        self.owner_events().any(|it| matches!(it, OwnerEvent::Report(it) if (it.disk, it.by.gateway) == (disk, host)))
            || self.any(|it| matches!(it, Event::Command(Command::CreateToken { token, .. }, _) if token.host == host))
    }

    fn reports(&self, host: GatewayId, key: Key, step: KeyStep) -> bool {
        self.owner_events().any(|event| {
            matches!(event, OwnerEvent::Report(report)
                if report.by.gateway == host && report.steps.iter().any(|it| (it.key, it.step) == (key, step)))
        })
    }

    fn lifts_bar(&self, name: &str, host: GatewayId) -> bool {
        self.any(|event| {
            matches!(event, Event::Command(Command::LiftBars { host: it, disk } | Command::ReadmitPrograms { host: it, disk }, _)
                if *it == host && disk.as_deref().is_none_or(|disk| disk == name))
        })
    }

    fn readmits(&self, name: &str, host: GatewayId) -> bool {
        self.any(|event| match *event {
            Event::Command(Command::Readmit { host: readmitted, ref disk, .. }, _) => {
                readmitted == host && disk.as_deref().is_none_or(|disk| disk == name)
            }
            Event::Command(Command::SetAccess { disk, access }, _) => {
                // The same entry may rename the disk, before this command or after it.
                let mut records = self.earlier.disk(disk).into_iter().chain(self.later.disk(disk));
                access == Access::Only(host) && records.any(|disk| disk.name == name)
            }
            _ => false,
        })
    }

    fn any(&self, which: impl Fn(&Event) -> bool) -> bool {
        self.events.iter().any(which)
    }
}
