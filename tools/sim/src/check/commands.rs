//! Checks that a late command hits no guest that its caller did not know of (command rule), and that its caller
//! has not been revoked meanwhile.

use std::collections::BTreeMap;

use paddock_membership::{Command, Entry, Event, Removal, State, View};
use paddock_types::{DiskId, Position};

use super::Violation;
use super::catalogue::CatalogueCheck;

#[derive(Debug, Default)]
pub(super) struct CommandCheck {
    /// The latest state in which a guest had each disk.
    last_used: BTreeMap<DiskId, Position>,
    /// The latest serial of each subject that an accepted command has revoked.
    revoked: BTreeMap<String, u64>,
    /// This needs the same replay, entry by entry.
    catalogue: CatalogueCheck,
}

impl CommandCheck {
    pub(super) fn check(&mut self, earlier: &State, later: &View) -> Result<(), Violation> {
        let mut state = earlier.clone();
        for entry in later.entries_after(earlier.position()) {
            let before = state.clone();
            for disk in before.disks().filter(|disk| disk.ownership.protector().is_some()) {
                self.last_used.insert(disk.id, before.position());
            }
            let outcomes = state.apply(&entry).outcomes;
            let mut accepted = Vec::new();
            for (index, (proposal, (_, outcome))) in entry.proposals.iter().zip(outcomes).enumerate() {
                if outcome.is_err() || before.outcome_of(proposal.id).is_some() {
                    continue;
                }
                accepted.push(super::plain(&proposal.event));
                let Some(Event::Command(command, from)) = accepted.last() else { continue };
                if self.hits_unseen_guest(command, from.seen, &part_way(&before, &entry, index)) {
                    return Err(Violation::LateCommand { command: format!("{command:?}") });
                }
                if from.caller.as_ref().is_some_and(|it| self.revoked.get(&it.subject) >= Some(&it.serial)) {
                    return Err(Violation::RevokedCaller { command: format!("{command:?}") });
                }
                if let Command::Revoke { subject, through } = command {
                    let latest = self.revoked.entry(subject.clone()).or_default();
                    *latest = (*latest).max(*through);
                }
            }
            self.catalogue.check(&before, &accepted, &state)?;
        }
        Ok(())
    }

    fn hits_unseen_guest(&self, command: &Command, seen: Position, before: &State) -> bool {
        let mut attachments =
            before.disks().flat_map(|disk| disk.ownership.attachments().map(|it| (disk.id, it)));
        match *command {
            Command::RollBack { disk, .. }
            | Command::RemoveDisk { disk, how: Removal { force: false, .. } } => {
                self.last_used.get(&disk).is_some_and(|&used| used >= seen)
            }
            Command::TakeOver { disk }
            | Command::RemoveDisk { disk, .. }
            | Command::RenameDisk { disk, .. } => attachments.any(|(id, it)| id == disk && it.since > seen),
            Command::Evict { host, force: false } => {
                attachments.any(|(_, it)| it.host == host && it.since > seen)
            }
            _ => false,
        }
    }
}

/// The state after the entry's first `count` proposals, which may have begun or ended attachments.
fn part_way(before: &State, entry: &Entry, count: usize) -> State {
    let mut state = before.clone();
    state.apply(&Entry { proposals: entry.proposals[..count].to_vec(), ..entry.clone() });
    state
}
