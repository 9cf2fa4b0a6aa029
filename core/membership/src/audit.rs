//! The audit log's record of each command.
//!
//! Applying a command yields its record, so every node derives the same one. The state keeps only their number. Nodes
//! keep the records in files, and can tell by the numbers which of them they lack.

use std::fmt::Write;

use paddock_catalogue::{Access, Labels, NewDisk, Role, SnapshotsFate};
use paddock_state_base::Refusal;
use paddock_state_base::words::{list, span};
use paddock_topology::{Era, Intent};
use paddock_types::{DiskId, Generation, NodeId};
use serde::{Deserialize, Serialize};

use crate::{Command, Provenance, State};

/// Bounds a record, and so the files. A longer text is cut.
const MAX_TEXT_BYTES: usize = 8 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditRecord {
    /// Consecutive, from 1.
    pub number: u64,
    /// The entry that had the command, and its era.
    pub logged: Generation,
    /// In seconds since 1970, by the clock of the node that took the command.
    pub time: u64,
    pub who: String,
    pub command: String,
    pub refusal: Option<String>,
}

impl State {
    /// The number of the last record.
    pub fn audited(&self) -> u64 {
        self.audited
    }

    /// False for the record of a command that a forced quorum gave up. Another has its number now.
    pub fn has_audited(&self, record: &AuditRecord) -> bool {
        let (era, position) = Era::and_position(record.logged);
        position <= self.position && self.era_at(position) == era
    }

    pub(crate) fn audit(
        &mut self,
        mut command: String,
        from: &Provenance,
        refusal: Option<String>,
    ) -> AuditRecord {
        self.audited += 1;
        command.truncate(command.floor_char_boundary(MAX_TEXT_BYTES));
        AuditRecord {
            number: self.audited,
            logged: self.latest_generation(),
            time: from.time,
            who: from.caller.as_ref().map_or("the cluster".to_owned(), |it| it.subject.replace('/', " ")),
            command,
            refusal,
        }
    }

    /// Names the disks that a batch has passed over, with the first reason.
    pub(crate) fn partial_refusal(&self, groups: &[(Vec<DiskId>, Refusal)]) -> Option<String> {
        let (_, reason) = groups.first()?;
        let names = groups.iter().flat_map(|(disks, _)| disks).map(|&disk| self.words_for_disk(disk));
        Some(format!("for {}: {reason}", list(&Vec::from_iter(names))))
    }

    fn words_for_disk(&self, id: DiskId) -> String {
        self.disk(id).map_or_else(|| format!(":{}", id.0), |it| it.name.clone())
    }

    /// The text of each of the command's records. A batch has one for each new disk, so that no name is cut off.
    pub(crate) fn records_for(&self, command: &Command) -> Vec<String> {
        let Command::CreateDisks(disks) = command else { return Vec::from_iter(self.words_for(command)) };
        disks.iter().filter_map(|new| self.words_for(&Command::CreateDisk(new.clone()))).collect()
    }

    /// The command much as an operator would type it, with the names that its ids have in this state. `None` for one
    /// that nobody has asked for.
    #[expect(clippy::too_many_lines, reason = "it is a table with a row for each command")]
    fn words_for(&self, command: &Command) -> Option<String> {
        let named = |id: &DiskId| self.words_for_disk(*id);
        let node_named = |node: &NodeId| self.name_of(*node);
        let all_named = |nodes: &[NodeId]| Vec::from_iter(nodes.iter().map(node_named)).join(" ");
        let forced = |force: &bool| if *force { " --force" } else { "" };
        Some(match command {
            Command::CreateDisk(new) => format!("disk create {}", new_disk(new)),
            Command::RemoveDisk { disk, how } => {
                let purged = if how.purge { " --purge" } else { "" };
                let snapshots = match how.snapshots {
                    None => "",
                    Some(SnapshotsFate::Removed) => " --with-snapshots",
                    Some(SnapshotsFate::Kept) => " --keep-snapshots",
                };
                format!("disk remove {}{}{purged}{snapshots}", named(disk), forced(&how.force))
            }
            Command::RenameDisk { disk, name } => format!("disk rename {} {name}", named(disk)),
            Command::LabelDisk { disk, set, unset } => {
                let set = set.iter().map(|label| format!(" {label}"));
                let unset = unset.iter().map(|key| format!(" --remove {key}"));
                format!("disk label {}{}", named(disk), String::from_iter(set.chain(unset)))
            }
            Command::RestoreDisk { disk, name } => format!("trash restore {} --as {name}", named(disk)),
            Command::PurgeDisk { disk } => format!("trash purge {}", named(disk)),
            Command::SetTrash(stay) => format!("trash keep {}", span(*stay)),
            Command::SnapshotDisks { groups, .. } if groups.is_empty() => return None,
            Command::SnapshotDisks { name, retention, .. } => {
                let text =
                    with(format!("disk snapshot {name}"), "--keep", retention.as_ref().map(|it| it.keep));
                let text = with(text, "--prefix", retention.as_ref().and_then(|it| it.prefix.as_ref()));
                format!("{text} of {}", Vec::from_iter(command.disks().map(|disk| named(&disk))).join(" "))
            }
            Command::GrowDisk { disk, size } => format!("disk grow {} {size}", named(disk)),
            Command::TakeOver { disk } => format!("disk take-over {}", named(disk)),
            Command::Snapshot { disk, name } => format!("disk snapshot {} {name}", named(disk)),
            Command::RemoveSnapshot { disk, name } => format!("disk remove {}@{name}", named(disk)),
            Command::RollBack { disk, snapshot } => format!("disk roll-back {}@{snapshot}", named(disk)),
            Command::Clone { disk, snapshot, name, size, labels } => {
                let snapshot = snapshot.as_ref().map(|it| format!("@{it}")).unwrap_or_default();
                labelled(
                    with(format!("disk clone {}{snapshot} {name}", named(disk)), "--size", *size),
                    labels,
                )
            }
            Command::Flatten { disk } => format!("disk flatten {}", named(disk)),
            Command::Recover { disk } => format!("disk recover {}", named(disk)),
            Command::Migrate { disk, to: Some(to) } => {
                format!("disk migrate {} --to {}", named(disk), self.host_name(*to))
            }
            Command::Migrate { disk, to: None } => format!("disk migrate {} --cancel", named(disk)),
            Command::FinishMigration { disk } => format!("disk migrate {} --finish", named(disk)),
            Command::LimitDisk { disk, limits } => {
                let text =
                    with(format!("disk limit {}", named(disk)), "--operations", limits.operations_per_second);
                with(text, "--bytes", limits.bytes_per_second)
            }
            Command::SetAccess { disk, access } => match access {
                Access::Only(host) => format!("disk attach {} --to {}", named(disk), self.host_name(*host)),
                Access::Nobody | Access::Private => format!("disk detach {}", named(disk)),
                Access::Anyone => format!("disk detach {} --to-anyone", named(disk)),
            },
            Command::BeginImport { new, .. } => format!("disk import {}: begin", new_disk(new)),
            Command::BeginApply { disk, .. } => format!("disk apply {}: begin", named(disk)),
            Command::FinishCopy { disk, snapshot, .. } => with(
                format!("disk import or apply {}: finish", named(disk)),
                "with snapshot",
                snapshot.as_ref(),
            ),
            Command::AbandonCopy { disk, .. } => format!("disk import or apply {}: abandon", named(disk)),
            Command::NoteChecksum { disk, .. } => format!("disk export {}: record a checksum", named(disk)),
            Command::CreateToken { disk, token } => {
                let snapshot = token.snapshot.as_ref().map(|it| format!("@{it}")).unwrap_or_default();
                let role = match token.role {
                    Role::Writer => "",
                    Role::Standby => " --standby",
                    Role::Reader => " --read-only",
                };
                format!(
                    "attachment create {}{snapshot} --host {}{role}",
                    named(disk),
                    self.host_name(token.host)
                )
            }
            Command::RemoveToken(token) => with(
                format!("attachment remove {token}"),
                "of",
                self.owners.token(*token).map(|it| named(&it.disk)),
            ),
            Command::Evict { host, force } => {
                format!("gateway evict {}{}", self.host_name(*host), forced(force))
            }
            Command::LiftBars { host, disk } => {
                with(format!("gateway readmit {}", self.host_name(*host)), "--disk", disk.as_ref())
            }
            Command::ReadmitPrograms { host, disk } => {
                with(format!("gateway readmit {} --force", self.host_name(*host)), "--disk", disk.as_ref())
            }
            Command::Readmit { host, disk, force } => with(
                format!("gateway readmit {}{}", self.host_name(*host), forced(force)),
                "--disk",
                disk.as_ref(),
            ),
            Command::SetIntent { node, intent } => match intent {
                Intent::Serve => format!("node undrain {}", node_named(node)),
                Intent::Drain => format!("node drain {}", node_named(node)),
                Intent::Remove => format!("node remove {}", node_named(node)),
            },
            Command::RemoveNode { node, force, .. } => {
                format!("node remove {}{}", node_named(node), forced(force))
            }
            Command::RemoveDrive { drive } => format!("drive remove {}", self.drive_label(*drive)),
            Command::KeepDrive { drive } => format!("drive keep {}", self.drive_label(*drive)),
            Command::SetWeight { node, weight } => format!("node weight {} {weight}", node_named(node)),
            Command::SetZone { node, zone } => format!("node zone {} {zone}", node_named(node)),
            Command::BeginMaintenance { nodes, .. } => format!("maintenance begin {}", all_named(nodes)),
            Command::EndMaintenance { nodes } => format!("maintenance end {}", all_named(nodes)),
            Command::TrustWholeCopies(true) => "recovery whole-copies accept".to_owned(),
            Command::TrustWholeCopies(false) => "recovery whole-copies wait".to_owned(),
            Command::AcceptLoss { whole_copies: true, .. } => "accept-loss --whole-copies".to_owned(),
            Command::AcceptLoss { nodes, .. } => format!("accept-loss {}", all_named(nodes)),
            Command::AcceptLostEntries { .. } => "accept-loss of the latest changes".to_owned(),
            Command::SetGrace(grace) => format!("recovery grace {}", span(*grace)),
            Command::SetHold(hold) => format!("gateway hold {}", span(*hold)),
            Command::PauseRecovery(true) => "recovery pause".to_owned(),
            Command::PauseRecovery(false) => "recovery resume".to_owned(),
            Command::CapRecovery(Some(cap)) => format!("recovery cap {cap}"),
            Command::CapRecovery(None) => "recovery cap none".to_owned(),
            Command::MakeToken { token, .. } => {
                let read_only = if token.scope.read_only { " --read-only" } else { "" };
                let text = with(
                    format!("token create --role {}{read_only}", token.role),
                    "--name",
                    token.name.as_ref(),
                );
                with(text, "--project", token.scope.project.as_ref())
            }
            Command::SetQuota { project, bytes: Some(bytes) } => format!("project quota {project} {bytes}"),
            Command::SetTrust { project, host, is_trusted } => {
                let verb = if *is_trusted { "trust" } else { "distrust" };
                format!("project {verb} {} --project {project}", self.host_name(*host))
            }
            Command::SetQuota { project, bytes: None } => format!("project quota {project} none"),
            Command::WithdrawTokens { serial: Some(serial) } => format!("token withdraw {serial}"),
            Command::WithdrawTokens { serial: None } => "token withdraw --all".to_owned(),
            Command::Enrol(it) => format!("join {} with token {}", it.subject.replace('/', " "), it.serial),
            Command::Revoke { subject, through } => {
                format!("credential revoke {} --through {through}", subject.replace('/', " "))
            }
            Command::RevokeAll { subject, .. } => format!("credential revoke {}", subject.replace('/', " ")),
            Command::Note(request) | Command::Refuse { request, .. } => request.clone(),
            Command::Introduce | Command::CreateDisks(_) => return None,
        })
    }
}

fn new_disk(new: &NewDisk) -> String {
    labelled(format!("{} {}", new.name, new.size), &new.labels)
}

fn labelled(text: String, labels: &Labels) -> String {
    labels.iter().fold(text, |text, label| with(text, "--label", Some(label)))
}

fn with(mut text: String, option: &str, value: Option<impl std::fmt::Display>) -> String {
    if let Some(value) = value {
        _ = write!(text, " {option} {value}");
    }
    text
}
