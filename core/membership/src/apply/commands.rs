//! Decides whether a command may take effect: at most once, only for a caller that is not revoked, and only on
//! the state that its caller saw (command rule).
//!
//! A command can be held up for any time, in a paused node or behind a partition, and its caller may have
//! repeated it elsewhere or given up. So it names the position that its caller saw, and is refused if what it
//! acts on has changed since in a way that the caller would have cared about.

use std::collections::BTreeSet;

use paddock_catalogue::Disk;
use paddock_state_base::{Answer, Lifetime, Outcome, Refusal, Rules, Target};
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
        let is_new = self.state.outcome_of(id).is_none();
        let words = if is_new { (command.rules().words)(self.state) } else { Vec::new() };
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
        let terms = command.rules().terms;
        self.state.check_remembers(terms.lasts, from)?;
        if let Some(caller) = &from.caller {
            self.state.access.credentials.record_with(&caller.subject, caller.serial, &caller.scope);
        }
        self.of_access.time = from.time;
        let before = self.state.disk_of_target(terms.target).and_then(|disk| self.state.disks.share(disk));
        let outcome = if self.state.has_overtaken(command, from.seen) {
            Err(Refusal::Overtaken)
        } else {
            carry_out(self, command, from)
        };
        let (command, product) = match outcome {
            Ok(()) => (
                (!terms.is_dropped).then(|| command.clone()),
                self.state.product_of(terms.answer, before.as_deref()),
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

    /// Has the command's part carry it out, with none of the checks of its caller.
    pub(super) fn command(&mut self, command: &Command) -> Outcome {
        let rules = command.rules();
        self.state.check_disk_is_there(rules.terms.target)?;
        (rules.apply)(self)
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

    /// Whether anything has happened after `seen` that voids the command.
    pub fn has_overtaken(&self, command: &Command, seen: Position) -> bool {
        let Rules { terms, is_overtaken, .. } = command.rules();
        let mut disks = terms.target.disks().filter_map(|disk| self.disk(disk));
        let mut later = self.outcomes.after(seen).filter_map(|record| record.command.as_ref());
        let depends_on = BTreeSet::from_iter(&terms.depends_on);
        let voids_it = |later: &Command| later.rules().terms.decides.iter().any(|it| depends_on.contains(it));
        // Commands that come in thousands depend on nothing. Each would otherwise be compared with all the others.
        disks.any(|disk| named_at(terms.target, disk) > seen)
            || is_overtaken.is_some_and(|check| check(self, seen))
            || (!terms.depends_on.is_empty() && later.any(voids_it))
    }

    /// The one disk that a command acts on, if there is one.
    pub(crate) fn disk_of_target(&self, target: Target) -> Option<DiskId> {
        match target {
            Target::Token(token) => self.owners.token(token).map(|it| it.disk),
            _ => target.disk(),
        }
    }

    /// Refuses a command that is so old that it may have been applied, and forgotten since.
    fn check_remembers(&self, lasts: Lifetime, from: &Provenance) -> Outcome {
        let is_of_this_era = from.era.is_none_or(|era| era == self.era());
        let is_safe = match lasts {
            Lifetime::Forever => true,
            Lifetime::ForItsEra => is_of_this_era,
            Lifetime::WhileRemembered => is_of_this_era && self.outcomes.is_complete_after(from.seen),
        };
        if is_safe { Ok(()) } else { Err(Refusal::Forgotten) }
    }

    /// To most commands, a removed disk is gone although its record stays.
    fn check_disk_is_there(&self, target: Target) -> Outcome {
        let is_there = |disk: &Disk| match target {
            Target::InTrash(_) => disk.is_in_trash(),
            Target::Snapshot(..) => disk.shows_snapshots(),
            _ => !disk.is_removed(),
        };
        let is_there = target.disk().is_none_or(|disk| self.disk(disk).is_some_and(is_there));
        if is_there { Ok(()) } else { Err(Refusal::NoSuchDisk) }
    }

    fn product_of(&self, answer: Answer, before: Option<&Disk>) -> Product {
        match (answer, before) {
            (Answer::NewDisk(name), _) => {
                self.disk_named(name).map_or(Product::None, |disk| Product::Disk(disk.id))
            }
            (Answer::Serial, _) => Product::Serial(self.highest_serial()),
            (Answer::Target, Some(disk)) if self.disk(disk.id).is_some() => Product::Disk(disk.id),
            (Answer::Target | Answer::FormerTarget, Some(disk)) => {
                Product::RemovedDisk(Box::new(disk.clone()))
            }
            (Answer::Target | Answer::FormerTarget, None) => Product::None,
        }
    }
}

/// Since when the names in a request have meant what its command acts on: this disk, and perhaps its snapshot.
fn named_at(target: Target, disk: &Disk) -> Position {
    match target {
        Target::Snapshot(_, name) | Target::DiskAndSnapshot(_, name) => {
            let pending = (disk.history.pending.as_deref() == Some(name)).then_some(disk.history.requested);
            let requested = disk.history.snapshot_named(name).map(|it| it.requested).or(pending);
            disk.named.max(requested.unwrap_or_default().position)
        }
        Target::InTrash(_) => disk.removed.map_or(disk.named, |it| it.at.position),
        _ => disk.named,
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
        let terms = Vec::from_iter(all.iter().map(|it| it.rules().terms));
        assert!(terms.iter().any(|it| it.depends_on.is_empty()) && terms.iter().any(|it| it.is_dropped));
        for (command, own) in all.iter().zip(&terms) {
            assert!(!own.is_dropped || own.decides.is_empty(), "{command:?} is not kept for the comparison");
            for topic in &own.depends_on {
                assert!(terms.iter().any(|it| it.decides.contains(topic)), "nothing decides {topic:?}");
            }
            for topic in &own.decides {
                assert!(terms.iter().any(|it| it.depends_on.contains(topic)), "nothing depends on {topic:?}");
            }
        }
    }
}
