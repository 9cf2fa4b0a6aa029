//! Decides whether a command may take effect: at most once, only for a caller that is not revoked, and only on
//! the state that its caller saw (command rule).
//!
//! A command can be held up for any time, in a paused node or behind a partition, and its caller may have
//! repeated it elsewhere or given up. So it names the position that its caller saw, and is refused if what it
//! acts on has changed since in a way that the caller would have cared about.

use paddock_catalogue::{Access, Disk, Label, NewDisk, Removal};
use paddock_state_base::{Outcome, Refusal};
use paddock_types::{DiskId, Position};

use super::Change;
use crate::outcomes::{Product, Record};
use crate::{Command, ProposalId, Provenance, State};

impl Change<'_> {
    pub(super) fn audited_command(
        &mut self,
        id: ProposalId,
        command: &Command,
        from: &Provenance,
        carry_out: fn(&mut Self, &Command, &Provenance) -> Outcome,
    ) -> Outcome {
        let words =
            if self.state.outcome_of(id).is_none() { self.state.records_for(command) } else { Vec::new() };
        let outcome = self.command_once(id, command, from, carry_out);
        let in_part = self.state.partial_refusal(&std::mem::take(&mut self.of_access.passed_over));
        let refusal = outcome.as_ref().err().map(ToString::to_string).or(in_part);
        self.audited.extend(words.into_iter().map(|words| self.state.audit(words, from, refusal.clone())));
        outcome
    }

    fn command_once(
        &mut self,
        id: ProposalId,
        command: &Command,
        from: &Provenance,
        carry_out: fn(&mut Self, &Command, &Provenance) -> Outcome,
    ) -> Outcome {
        self.state.check_caller(from.caller.as_ref())?;
        if let Some(earlier) = self.state.outcome_of(id) {
            return earlier.clone();
        }
        self.state.check_remembers(command, from)?;
        if let Some(caller) = &from.caller {
            self.state.access.credentials.record_with(&caller.subject, caller.serial, &caller.scope);
        }
        self.of_access.time = from.time;
        let subject = match *command {
            Command::RemoveToken(token) => self.state.owners.token(token).map(|it| it.disk),
            _ => command.disk(),
        };
        let before = subject.and_then(|disk| self.state.disks.share(disk));
        let outcome = if self.state.has_overtaken(command, from.seen) {
            Err(Refusal::Overtaken)
        } else {
            carry_out(self, command, from)
        };
        let (command, product) = match outcome {
            Ok(()) => (
                command.can_void_others().then(|| command.clone()),
                self.state.product_of(command, before.as_deref()),
            ),
            Err(_) => (None, Product::None),
        };
        let record = Record {
            position: self.state.position,
            time: from.time,
            outcome: outcome.clone(),
            command,
            product,
        };
        self.state.outcomes.remember(id, record);
        outcome
    }
}

impl State {
    /// How a recent command ended.
    pub fn outcome_of(&self, command: ProposalId) -> Option<&Outcome> {
        self.outcomes.get(command).map(|record| &record.outcome)
    }

    /// Where a recent command was first applied.
    pub fn position_of_command(&self, command: ProposalId) -> Option<Position> {
        self.outcomes.get(command).map(|record| record.position)
    }

    /// The disk that a recent command made or changed: as it is now, or as it was when it was removed.
    pub fn disk_of_command(&self, command: ProposalId) -> Option<&Disk> {
        let id = match &self.outcomes.get(command)?.product {
            &Product::Disk(id) => id,
            Product::RemovedDisk(disk) => return Some(disk),
            Product::None | Product::Serial(_) => return None,
        };
        self.disk(id).or_else(|| {
            self.outcomes.after(Position(0)).find_map(|record| match &record.product {
                Product::RemovedDisk(disk) if disk.id == id => Some(&**disk),
                _ => None,
            })
        })
    }

    /// The serial of the token that a recent command made.
    pub fn serial_of_command(&self, command: ProposalId) -> Option<u64> {
        let Product::Serial(serial) = self.outcomes.get(command)?.product else { return None };
        Some(serial)
    }

    /// Refuses a command that is so old that it may have been applied, and forgotten since.
    fn check_remembers(&self, command: &Command, from: &Provenance) -> Outcome {
        let is_of_this_era = from.era.is_none_or(|era| era == self.era());
        let is_safe = match command {
            // These name their serials or tokens, so they are harmless however late or often they come.
            Command::RemoveToken(_)
            | Command::Revoke { .. }
            | Command::WithdrawTokens { serial: Some(_) }
            | Command::Introduce => true,
            // This has a record of its own. An admin could otherwise keep its revocation out with a flood of commands.
            Command::RevokeAll { .. } => is_of_this_era,
            _ => is_of_this_era && self.outcomes.is_complete_after(from.seen),
        };
        if is_safe { Ok(()) } else { Err(Refusal::Forgotten) }
    }

    /// To most commands, a removed disk is gone although its record stays.
    pub(super) fn check_disk_is_there(&self, command: &Command) -> Outcome {
        let is_there = |disk: &Disk| match command {
            Command::RestoreDisk { .. } | Command::PurgeDisk { .. } => disk.is_in_trash(),
            Command::RemoveSnapshot { .. } | Command::Clone { snapshot: Some(_), .. } => {
                disk.shows_snapshots()
            }
            _ => !disk.is_removed(),
        };
        let is_there = command.disk().is_none_or(|disk| self.disk(disk).is_some_and(is_there));
        if is_there { Ok(()) } else { Err(Refusal::NoSuchDisk) }
    }

    fn product_of(&self, command: &Command, before: Option<&Disk>) -> Product {
        match (command, before) {
            (
                Command::CreateDisk(NewDisk { name, .. })
                | Command::Clone { name, .. }
                | Command::BeginImport { new: NewDisk { name, .. }, .. },
                _,
            ) => self.disk_named(name).map_or(Product::None, |disk| Product::Disk(disk.id)),
            (Command::MakeToken { .. }, _) => Product::Serial(self.highest_serial()),
            // The trash may be emptied at any moment, by an event that leaves no record.
            (Command::RemoveDisk { .. }, Some(disk)) => Product::RemovedDisk(Box::new(disk.clone())),
            (_, Some(disk)) if self.disk(disk.id).is_some() => Product::Disk(disk.id),
            (_, Some(disk)) => Product::RemovedDisk(Box::new(disk.clone())),
            (_, None) => Product::None,
        }
    }

    /// Whether anything has happened after `seen` that voids the command.
    pub fn has_overtaken(&self, command: &Command, seen: Position) -> bool {
        if let Command::RevokeAll { subject, .. } = command {
            return self.credentials.were_all_revoked_after(subject, seen);
        }
        let mut later = self.outcomes.after(seen).filter_map(|record| record.command.as_ref());
        command.disks().filter_map(|disk| self.disk(disk)).any(|disk| command.named_at(disk) > seen)
            || self.has_new_users(command, seen)
            || (command.can_be_voided() && later.any(|later| later.voids(command)))
    }

    /// Whether the command would hit a client, a bar or a reservation that its caller cannot have known of.
    fn has_new_users(&self, command: &Command, seen: Position) -> bool {
        let was_opened = |disk: DiskId| self.disk(disk).is_some_and(|disk| disk.opened > seen);
        match *command {
            // A client that was there already counts too, if it has written and gone since.
            Command::RollBack { disk, .. }
            | Command::RemoveDisk { disk, how: Removal { force: false, .. } } => {
                self.disk(disk).is_some_and(|disk| disk.opened.max(disk.closed) > seen)
            }
            Command::SetAccess { disk, access: Access::Only(host) } => {
                was_opened(disk)
                    || self
                        .disk(disk)
                        .is_some_and(|disk| self.owners.has_lost_after(seen, host, Some(&disk.name)))
            }
            Command::RemoveDisk { disk, .. }
            | Command::RenameDisk { disk, .. }
            | Command::TakeOver { disk }
            | Command::SetAccess { disk, .. }
            | Command::Migrate { disk, .. }
            | Command::FinishMigration { disk } => was_opened(disk),
            Command::RemoveSnapshot { disk, ref name } => {
                let snapshot = self.disk(disk).and_then(|disk| disk.history.snapshot_named(name));
                snapshot.is_some_and(|it| self.owners.readers_of(it.id).any(|reader| reader.since > seen))
            }
            Command::Evict { host, force: false } => {
                let is_at_host = |disk: &Disk| disk.ownership.attachments().any(|it| it.host == host);
                self.owners
                    .index()
                    .of_host(host)
                    .any(|disk| was_opened(disk) && self.disk(disk).is_some_and(is_at_host))
            }
            Command::Readmit { host, ref disk, .. }
            | Command::LiftBars { host, ref disk }
            | Command::ReadmitPrograms { host, ref disk } => {
                self.owners.has_lost_after(seen, host, disk.as_deref())
            }
            Command::EndMaintenance { ref nodes } => nodes
                .iter()
                .filter_map(|&node| self.member(node)?.maintenance)
                .any(|reservation| reservation.since > seen),
            _ => false,
        }
    }
}

impl Command {
    /// Since when the names in the request have meant what the command acts on: this disk, and perhaps its snapshot.
    fn named_at(&self, disk: &Disk) -> Position {
        match self {
            Self::RemoveSnapshot { name, .. }
            | Self::RollBack { snapshot: name, .. }
            | Self::Clone { snapshot: Some(name), .. } => {
                let pending = (disk.history.pending.as_ref() == Some(name)).then_some(disk.history.requested);
                let requested = disk.history.snapshot_named(name).map(|it| it.requested).or(pending);
                disk.named.max(requested.unwrap_or_default().position)
            }
            Self::RestoreDisk { .. } | Self::PurgeDisk { .. } => {
                disk.removed.map_or(disk.named, |it| it.at.position)
            }
            _ => disk.named,
        }
    }

    /// Whether this command, once applied, voids one whose caller had not seen it.
    fn voids(&self, late: &Self) -> bool {
        use Command::*;
        match (self, late) {
            (
                RemoveDrive { drive } | KeepDrive { drive },
                RemoveDrive { drive: other } | KeepDrive { drive: other },
            ) => drive == other,
            (
                SetIntent { node, .. } | RemoveNode { node, .. },
                SetIntent { node: other, .. } | RemoveNode { node: other, .. },
            )
            | (SetWeight { node, .. }, SetWeight { node: other, .. })
            | (SetZone { node, .. }, SetZone { node: other, .. }) => node == other,
            (SetTrust { project, host, .. }, SetTrust { project: other_project, host: other, .. }) => {
                (project, host) == (other_project, other)
            }
            (SetGrace(_), SetGrace(_))
            | (SetHold(_), SetHold(_))
            | (SetTrash(_), SetTrash(_))
            | (TrustWholeCopies(_), TrustWholeCopies(_))
            | (WithdrawTokens { serial: None }, WithdrawTokens { serial: None })
            | (PauseRecovery(_), PauseRecovery(_))
            | (CapRecovery(_), CapRecovery(_)) => true,
            (EndMaintenance { nodes }, BeginMaintenance { nodes: others, .. }) => {
                nodes.iter().any(|node| others.contains(node))
            }
            (LimitDisk { disk, .. }, LimitDisk { disk: other, .. })
            | (RollBack { disk, .. }, RollBack { disk: other, .. }) => disk == other,
            (LabelDisk { disk, .. }, LabelDisk { disk: other, .. }) => {
                disk == other && self.label_keys().iter().any(|key| late.label_keys().contains(key))
            }
            (
                SetAccess { access: Access::Only(host), .. }
                | Migrate { to: Some(host), .. }
                | Readmit { host, .. }
                | LiftBars { host, .. }
                | ReadmitPrograms { host, .. },
                Evict { host: other, .. },
            )
            | (
                Evict { host, .. },
                Migrate { to: Some(other), .. } | SetAccess { access: Access::Only(other), .. },
            ) => host == other,
            (Evict { host, .. }, CreateToken { token, .. }) => *host == token.host,
            (TakeOver { disk }, CreateToken { disk: other, .. }) => disk == other,
            (_, RemoveDisk { disk, .. }) => self.assigned_disk() == Some(*disk),
            _ => self.assigned_disk().is_some_and(|disk| late.assigned_disk() == Some(disk)),
        }
    }

    /// Whether [`Self::voids`] can be true. Other commands need not be kept.
    pub(crate) fn can_void_others(&self) -> bool {
        self.can_be_voided()
            && !matches!(
                self,
                Self::RemoveDisk { .. }
                    | Self::CreateToken { .. }
                    | Self::AcceptLoss { .. }
                    | Self::BeginMaintenance { .. }
            )
    }

    /// False for the commands that come in thousands and that nothing [voids](Self::voids). Each would otherwise be
    /// compared with all the others, by every process, and again at its next start.
    fn can_be_voided(&self) -> bool {
        !matches!(
            self,
            Self::CreateDisk(_)
                | Self::CreateDisks(_)
                | Self::Clone { .. }
                | Self::Snapshot { .. }
                | Self::SnapshotDisks { .. }
                | Self::RemoveSnapshot { .. }
        )
    }

    /// The keys of the labels that the command sets or removes.
    fn label_keys(&self) -> Vec<&str> {
        let Self::LabelDisk { set, unset, .. } = self else { return Vec::new() };
        set.iter().map(Label::key).chain(unset.iter().map(String::as_str)).collect()
    }

    /// The disk for which the command decides which host may have it.
    fn assigned_disk(&self) -> Option<DiskId> {
        match *self {
            Self::TakeOver { disk }
            | Self::SetAccess { disk, .. }
            | Self::Migrate { disk, .. }
            | Self::FinishMigration { disk } => Some(disk),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every kind of command, with all numbers and names alike, so that any two are about the same thing.
    fn commands(field: u8) -> Vec<Command> {
        let decode = |kind| postcard::from_bytes(&[[kind].as_slice(), &[field; 255]].concat()).ok();
        (0..128).filter_map(decode).collect()
    }

    #[test]
    fn the_comparison_is_skipped_only_for_commands_that_it_could_never_concern() {
        let all = [commands(0), commands(1)].concat();
        assert!(all.iter().any(|it| !it.can_be_voided()) && all.iter().any(|it| !it.can_void_others()));
        for (later, late) in all.iter().flat_map(|later| all.iter().map(move |late| (later, late))) {
            let is_compared = later.can_void_others() && late.can_be_voided();
            assert!(is_compared || !later.voids(late), "{later:?} is not compared with {late:?}");
        }
    }
}
