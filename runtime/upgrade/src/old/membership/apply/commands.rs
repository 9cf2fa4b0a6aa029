//! Decides whether a command may take effect: at most once, only for a caller that is not revoked, and only on
//! the state that its caller saw (command rule).
//!
//! A command can be held up for any time, in a paused node or behind a partition, and its caller may have
//! repeated it elsewhere or given up. So it names the position that its caller saw, and is refused if what it
//! acts on has changed since in a way that the caller would have cared about.

use crate::old::types::{DiskId, GatewayId, Position};

use super::{Change, Outcome};
use crate::old::membership::tables::{Product, Record};
use crate::old::membership::{Access, Command, Disk, ProposalId, Provenance, Refusal, State};

impl Change<'_> {
    pub(super) fn command_once(&mut self, id: ProposalId, command: &Command, from: &Provenance) -> Outcome {
        self.state.check_caller(from.caller.as_ref())?;
        if let Some(earlier) = self.state.outcome_of(id) {
            return earlier.clone();
        }
        self.state.check_remembers(command, from)?;
        if let Some(caller) = &from.caller {
            self.state.credentials.record(&caller.subject, caller.serial);
        }
        let before = command.disk().and_then(|disk| self.state.disks.share(disk));
        let outcome = if self.state.has_overtaken(command, from.seen) {
            Err(Refusal::Overtaken)
        } else {
            self.command(command)
        };
        let (command, product) = match outcome {
            Ok(()) => (
                command.can_void_others().then(|| command.clone()),
                self.state.product_of(command, before.as_deref()),
            ),
            Err(_) => (None, Product::None),
        };
        let record = Record { position: self.state.position, outcome: outcome.clone(), command, product };
        self.state.outcomes.remember(id, record);
        outcome
    }
}

impl State {
    /// How a recent command ended.
    pub(crate) fn outcome_of(&self, command: ProposalId) -> Option<&Outcome> {
        self.outcomes.get(command).map(|record| &record.outcome)
    }

    /// Refuses a command that is so old that it may have been applied, and forgotten since.
    fn check_remembers(&self, command: &Command, from: &Provenance) -> Outcome {
        let is_of_this_era = from.era.is_none_or(|era| era == self.era());
        let is_safe = match command {
            // These name their serials, so they are harmless however late or often they come.
            Command::Revoke { .. } | Command::WithdrawTokens { serial: Some(_) } | Command::Introduce => true,
            // This has a record of its own. An admin could otherwise keep its revocation out with a flood of commands.
            Command::RevokeAll { .. } => is_of_this_era,
            _ => is_of_this_era && self.outcomes.is_complete_after(from.seen),
        };
        if is_safe { Ok(()) } else { Err(Refusal::Forgotten) }
    }

    fn product_of(&self, command: &Command, before: Option<&Disk>) -> Product {
        match (command, before) {
            (
                Command::CreateDisk { name, .. }
                | Command::Clone { name, .. }
                | Command::BeginImport { name, .. },
                _,
            ) => self.disk_named(name).map_or(Product::None, |disk| Product::Disk(disk.id)),
            (Command::MakeToken { .. }, _) => Product::Serial(self.highest_serial()),
            (_, Some(disk)) if self.disk(disk.id).is_some() => Product::Disk(disk.id),
            (_, Some(disk)) => Product::RemovedDisk(Box::new(disk.clone())),
            (_, None) => Product::None,
        }
    }

    /// Whether anything has happened after `seen` that voids the command.
    pub(crate) fn has_overtaken(&self, command: &Command, seen: Position) -> bool {
        if let Command::RevokeAll { subject, .. } = command {
            return self.credentials.all_revoked.get(subject).is_some_and(|last| last.position > seen);
        }
        let mut later = self.outcomes.after(seen).filter_map(|record| record.command.as_ref());
        command.disk().and_then(|disk| self.disk(disk)).is_some_and(|disk| disk.created > seen)
            || self.has_new_users(command, seen)
            || (command.can_be_voided() && later.any(|later| later.voids(command)))
    }

    /// Whether the command would hit a client, a bar or a reservation that its caller cannot have known of.
    fn has_new_users(&self, command: &Command, seen: Position) -> bool {
        let was_opened = |disk: DiskId| self.disk(disk).is_some_and(|disk| disk.opened > seen);
        match *command {
            // A client that was there already counts too, if it has written and gone since.
            Command::RollBack { disk, .. } | Command::RemoveDisk { disk, force: false } => {
                self.disk(disk).is_some_and(|disk| disk.opened.max(disk.closed) > seen)
            }
            Command::SetAccess { disk, access: Access::Only(host) } => {
                was_opened(disk)
                    || self.disk(disk).is_some_and(|disk| self.was_barred_after(seen, host, Some(&disk.name)))
            }
            Command::RemoveDisk { disk, force: true }
            | Command::TakeOver { disk }
            | Command::SetAccess { disk, .. }
            | Command::Migrate { disk, .. }
            | Command::FinishMigration { disk } => was_opened(disk),
            Command::RemoveSnapshot { disk, ref name } => {
                let snapshot = self.disk(disk).and_then(|disk| disk.history.snapshot_named(name));
                snapshot.is_some_and(|snapshot| {
                    let mut readers =
                        self.snapshot_claims.values().filter_map(|it| it.claims.get(&snapshot.id));
                    readers.any(|reader| reader.claim.since > seen)
                })
            }
            Command::Evict { host, force: false } => self.claims.of_host(host).any(was_opened),
            Command::Readmit { host, ref disk, .. } => self.was_barred_after(seen, host, disk.as_deref()),
            Command::EndMaintenance { ref nodes } => nodes
                .iter()
                .filter_map(|&node| self.member(node)?.maintenance)
                .any(|reservation| reservation.since > seen),
            _ => false,
        }
    }

    /// Whether the host got a bar after `seen`, on this name or on any.
    fn was_barred_after(&self, seen: Position, host: GatewayId, name: Option<&str>) -> bool {
        let bars = self.bars.iter().filter(|&(barred, _)| name.is_none_or(|name| name == barred));
        bars.filter_map(|(_, bars)| bars.get(&host)).any(|bar| bar.since > seen)
    }
}

impl Command {
    /// Whether this command, once applied, voids one whose caller had not seen it.
    fn voids(&self, late: &Self) -> bool {
        use Command::*;
        match (self, late) {
            (
                SetIntent { node, .. } | RemoveNode { node, .. },
                SetIntent { node: other, .. } | RemoveNode { node: other, .. },
            )
            | (SetWeight { node, .. }, SetWeight { node: other, .. })
            | (SetZone { node, .. }, SetZone { node: other, .. }) => node == other,
            (SetGrace(_), SetGrace(_))
            | (SetHold(_), SetHold(_))
            | (WithdrawTokens { serial: None }, WithdrawTokens { serial: None })
            | (PauseRecovery(_), PauseRecovery(_))
            | (CapRecovery(_), CapRecovery(_)) => true,
            (EndMaintenance { nodes }, BeginMaintenance { nodes: others, .. }) => {
                nodes.iter().any(|node| others.contains(node))
            }
            (LimitDisk { disk, .. }, LimitDisk { disk: other, .. })
            | (RollBack { disk, .. }, RollBack { disk: other, .. }) => disk == other,
            // The name may now be another snapshot's.
            (
                Snapshot { disk, name } | FinishApply { disk, snapshot: name, .. },
                RemoveSnapshot { disk: other, name: meant }
                | RollBack { disk: other, snapshot: meant }
                | Clone { disk: other, snapshot: meant, .. },
            ) => disk == other && name == meant,
            (
                SetAccess { access: Access::Only(host), .. }
                | Migrate { to: Some(host), .. }
                | Readmit { host, .. },
                Evict { host: other, .. },
            )
            | (
                Evict { host, .. },
                Migrate { to: Some(other), .. } | SetAccess { access: Access::Only(other), .. },
            ) => host == other,
            (_, RemoveDisk { disk, .. }) => self.assigned_disk() == Some(*disk),
            _ => self.assigned_disk().is_some_and(|disk| late.assigned_disk() == Some(disk)),
        }
    }

    /// Whether [`Self::voids`] can be true. Other commands need not be kept.
    pub(crate) fn can_void_others(&self) -> bool {
        !matches!(self, Self::CreateDisk { .. } | Self::AcceptLoss { .. } | Self::BeginMaintenance { .. })
    }

    /// False for the commands that come in thousands and that nothing [voids](Self::voids). Each would otherwise be
    /// compared with all the others, by every process, and again at its next start.
    fn can_be_voided(&self) -> bool {
        !matches!(self, Self::CreateDisk { .. } | Self::Snapshot { .. })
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
