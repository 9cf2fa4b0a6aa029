//! Checks every change of a disk's attachments.
//!
//! A key loses a disk only by its own gateway's word, by an admin's command, by a migration, or after its hold has
//! expired. Unless its gateway has said that its client is done, the key must then stay on record, so that the client
//! cannot reconnect and write over a successor's data. No host may be barred unless it has lost a disk.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use paddock_gateway::{ClientId, Io};
use paddock_membership::{
    Access, Attachment, Command, Disk, Event, Hold, Key, KeyState, OwnerEvent, Removal, Role, State,
    Step as KeyStep, View,
};
use paddock_types::{DiskId, GatewayId, Position, Time};

use crate::host::ToGateway;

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
    /// The keys that have lapsed, and whose disks nobody has written since. Only these may resume.
    undisturbed: BTreeSet<HeldKey>,
    clients: BTreeMap<ClientId, HeldKey>,
    /// For each unanswered write, the keys that it will disturb.
    writes: BTreeMap<u64, Vec<HeldKey>>,
}

type HeldKey = (DiskId, GatewayId, Key);

/// Two consecutive states, and the events between them. Some of those events may have been refused.
struct Step<'a> {
    earlier: &'a State,
    later: &'a State,
    events: Vec<Event>,
}

impl OwnershipCheck {
    /// Takes note of what a client sends to a gateway.
    pub(super) fn watch(&mut self, head: &State, host: GatewayId, input: &ToGateway) {
        match *input {
            ToGateway::Open(client, ref export, key) => {
                self.clients.extend(head.disk_named(export).map(|disk| (client, (disk.id, host, key))));
            }
            ToGateway::Submit(client, tag, Io::Write { .. } | Io::Zero { .. }) => {
                let Some(writer) = self.clients.get(&client) else { return };
                let others = self.undisturbed.iter().filter(|&it| it.0 == writer.0 && it != writer);
                self.writes.insert(tag, others.copied().collect());
            }
            _ => {}
        }
    }

    pub(super) fn acknowledge(&mut self, tag: u64) {
        for key in self.writes.remove(&tag).unwrap_or_default() {
            self.undisturbed.remove(&key);
        }
    }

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
            let lapsed = disk.ownership.records().iter().filter(|it| step.may_have_lapsed(it));
            self.undisturbed.extend(lapsed.map(|it| (disk.id, it.host, it.key)));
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
        step.check_former_keys(&self.undisturbed)?;
        step.check_bars()?;
        Ok(())
    }
}

impl Step<'_> {
    /// The same attachment in the later state, if it has survived.
    fn successor(&self, disk: DiskId, attachment: &Attachment) -> Option<&Attachment> {
        let mut later = self.later.disk(disk)?.ownership.attachments();
        later.find(|it| {
            (it.host, it.key) == (attachment.host, attachment.key)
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
        let is_released = !attachment.key.is_token()
            && [KeyStep::Lapse, KeyStep::End]
                .into_iter()
                .any(|step| self.reports(attachment.host, attachment.key, step));
        let is_sound =
            is_released || self.successor(disk.id, attachment).is_some() || self.may_take(disk, attachment);
        if is_sound { Ok(()) } else { Err(OwnershipError::Dispossessed) }
    }

    /// Checks that a key leaves the state only on proof or by force, and that a revoked one stays so unless it is
    /// `undisturbed`, or migrates back.
    fn check_former_keys(&self, undisturbed: &BTreeSet<HeldKey>) -> Result<(), Finding> {
        for disk @ Disk { name, .. } in self.earlier.disks() {
            let recorded = disk.ownership.records().iter().map(|it| (it.host, it.key, it.state));
            let revoked =
                self.earlier.owners().revocations(name).iter().map(|it| (it.host, it.key, it.state));
            for (host, key, state) in
                recorded.chain(revoked).filter(|&(_, key, _)| !key.is_token() && !key.is_copy())
            {
                let mut later =
                    self.later.disk(disk.id).into_iter().flat_map(|disk| disk.ownership.records());
                let may_become = |it: &Attachment| {
                    !matches!(state, KeyState::Revoked | KeyState::Stopped | KeyState::Closed)
                        || (key.is_name() && it.state.is_attached())
                        || (self.is_unwritten(disk.id) && undisturbed.contains(&(disk.id, host, key)))
                };
                let stays =
                    self.later.owners().revocations(name).iter().any(|it| (it.host, it.key) == (host, key))
                        || later.any(|it| (it.host, it.key) == (host, key) && may_become(it));
                let has_ended = self.reports(host, key, KeyStep::End)
                    || self
                        .owner_events()
                        .any(|it| matches!(*it, OwnerEvent::RevokedEnded { key: it, .. } if it == key));
                if !stays && !has_ended && !self.readmits(name, host) {
                    return Err((name.clone(), host, OwnershipError::Forgotten));
                }
            }
        }
        Ok(())
    }

    /// Whether the attachment no longer protected the disk, or some event of this step is entitled to end it.
    fn may_take(&self, disk: &Disk, attachment: &Attachment) -> bool {
        let is_destination = attachment.role == Role::Standby;
        !attachment.protects()
            || self.any(|event| match *event {
                Event::Command(
                    Command::TakeOver { disk: id }
                    | Command::RemoveDisk { disk: id, how: Removal { force: true, .. } },
                    _,
                ) => id == disk.id,
                Event::Command(Command::Evict { host, .. }, _) => host == attachment.host,
                Event::Command(Command::RemoveToken(token), _) => attachment.key == Key::Token(token),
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
            let has_cause = has_lost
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

    /// Whether the key had lapsed, or may have done so during this step.
    fn may_have_lapsed(&self, record: &Attachment) -> bool {
        !record.protects() || self.reports(record.host, record.key, KeyStep::Lapse)
    }

    /// Whether a gateway says that a writer has ended which changed nothing.
    fn is_unwritten(&self, disk: DiskId) -> bool {
        self.owner_events()
            .any(|it| matches!(it, OwnerEvent::Report(it) if it.disk == disk && it.is_unwritten))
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
