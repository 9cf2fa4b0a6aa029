//! Takes the snapshots of many disks. `group.rs` in the parent folder explains the model.

use std::collections::BTreeSet;

use paddock_state_base::{Outcome, Refusal, require};
use paddock_types::{DiskId, Generation};

use super::Change;
use crate::{Catalogue, Disk, Group, GroupId, GroupMember};

impl Change<'_> {
    /// Requests the disks' snapshots, unless all have been taken or requested together already.
    pub fn ensure_snapshot(&mut self, members: &[DiskId], name: &str) -> Outcome {
        if members.len() > Catalogue::MAX_GROUP || BTreeSet::from_iter(members).len() < members.len() {
            return Err(Refusal::BadGroup { max: Catalogue::MAX_GROUP });
        }
        let listed = |&id| self.state.disk(id).filter(|disk| !disk.is_removed()).ok_or(Refusal::NoSuchDisk);
        let disks = members.iter().map(listed).collect::<Result<Vec<_>, _>>()?;
        let progress = |disk: &Disk| match disk.history.snapshot_named(name) {
            Some(snapshot) => Some((Some(snapshot.sealed), None)),
            None if disk.history.pending.as_deref() != Some(name) => None,
            None => {
                (disk.history.group.is_some() || members.len() == 1).then_some((None, disk.history.group))
            }
        };
        if disks.iter().all(|disk| progress(disk).is_some() && progress(disk) == progress(disks[0])) {
            return Ok(());
        }
        for disk in disks {
            disk.check_finished()?;
            self.check_new_snapshot(disk, name)?;
        }
        let group = (members.len() > 1).then(|| GroupId(self.state.disks.draw_id()));
        if let Some(group) = group {
            self.state.groups.insert(group, Group { members: members.to_vec(), paused: Vec::new() });
        }
        for &id in members {
            self.set_pending(id, name);
            self.disk_mut(id).history.group = group.map(|group| GroupMember { group, is_due: false });
        }
        for &id in members {
            self.review_layers(id);
        }
        Ok(())
    }

    /// Records that the disk's gateway has quiesced it. Returns false if the disk need not wait for any other.
    pub(super) fn pause_for_group(&mut self, id: DiskId) -> bool {
        let disk = self.disk_mut(id);
        let (member, paused) = (disk.history.group, (id, disk.generation));
        let Some(GroupMember { group, is_due }) = member else { return false };
        if !is_due {
            // The gateway has quiesced the disk for something earlier, and must not wait for another disk's check.
            self.disk_mut(id).generation = self.generation();
        } else {
            let all = &mut self.state.groups[&group].paused;
            all.retain(|&(disk, _)| disk != id);
            all.push(paused);
        }
        true
    }

    /// Takes the disk's group a step further, if it has one. This must follow whatever makes a member clean, paused or
    /// detached, or withdraws its snapshot.
    pub(super) fn review_group(&mut self, id: DiskId) {
        let Some(GroupMember { group, is_due }) = self.state.disk(id).and_then(|disk| disk.history.group)
        else {
            return;
        };
        let Group { members, paused } = self.state.groups[&group].clone();
        let disks =
            || members.iter().map(|&id| self.state.disk(id).expect("a group ends before its members"));
        if disks().any(|disk| disk.history.pending.is_none()) {
            _ = self.withdraw_group(group);
        } else if disks().all(|disk| is_paused(disk, &paused) || (disk.attachment.is_none() && !disk.unclean))
        {
            self.end_group(group);
        } else if !is_due && disks().all(|disk| !disk.unclean) {
            for id in members {
                self.disk_mut(id).history.group = Some(GroupMember { group, is_due: true });
            }
        }
    }

    pub fn withdraw_group(&mut self, group: GroupId) -> Outcome {
        require(self.state.groups.contains_key(&group))?;
        for id in self.state.groups[&group].members.clone() {
            self.disk_mut(id).history.pending = None;
        }
        self.end_group(group);
        Ok(())
    }

    /// Seals the members that still have their snapshots pending, and lets the paused ones go on.
    fn end_group(&mut self, group: GroupId) {
        let Group { members, paused } = self.state.groups.remove(&group).expect("the caller has found it");
        for id in members {
            self.disk_mut(id).history.group = None;
            if is_paused(self.disk_mut(id), &paused) {
                self.seal(id);
            }
            self.review_layers(id);
        }
    }
}

/// Whatever makes a disk unclean also gives it another generation.
fn is_paused(disk: &Disk, paused: &[(DiskId, Generation)]) -> bool {
    paused.contains(&(disk.id, disk.generation))
}
