//! `paddock mirror rehearse`: clones of a standby's newest whole point, on which VMs can be tried while it goes on following.

use std::collections::BTreeMap;

use paddock_admin_types::{Disk, DiskFilter, Kind, MirrorSide, NewClone, Problem, Removal, SnapshotsFate};
use paddock_membership::MirrorPoint;

use super::survey::{Group, group_of, is_of_mirror};
use super::{Choice, Mirrors};
use crate::Result;

/// A clone has this label, with the name of its snapshot.
const LABEL: &str = "rehearsal";
/// An operator keeps a clone by giving it another name.
const SUFFIX: &str = "-rehearsal";

/// The id of the group from which a rehearsal has cloned the disk, unless the disk has been renamed since.
fn rehearsed_group(disk: &Disk) -> Option<u64> {
    let snapshot = disk.labels.get(LABEL).filter(|_| disk.name.ends_with(SUFFIX))?;
    Some(MirrorPoint::of_snapshot(snapshot)?.0)
}

/// Whether this is a rehearsal's clone to which nobody has given a label since.
pub(super) fn is_as_cloned(disk: &Disk) -> bool {
    rehearsed_group(disk).is_some() && disk.labels.keys().all(|key| key == LABEL || key == "project")
}

impl Mirrors<'_> {
    /// Returns the clones. A group that has some already keeps them, and gets no new ones.
    pub fn rehearse(&self, choice: Choice) -> Result<Vec<Disk>> {
        let mut groups = self.chosen(choice)?.groups;
        groups.retain(|group| group.side() == MirrorSide::Standby);
        if groups.is_empty() {
            return Err(Problem::new(Kind::Conflict, "no_standby", "this site is not the standby")
                .next("run this at the other site"));
        }
        self.for_each("rehearse", groups, |group| {
            self.again_on_conflict(group, |group| self.clone_group(group))
        })?;
        self.rehearsal(choice)
    }

    /// Deletes the clones, and returns them.
    pub fn end_rehearsal(&self, choice: Choice) -> Result<Vec<Disk>> {
        self.check_has(choice)?;
        let clones = self.rehearsal(choice)?;
        clones.iter().try_for_each(|clone| self.purge(clone)).map(|()| clones)
    }

    fn rehearsal(&self, choice: Choice) -> Result<Vec<Disk>> {
        let mut clones = self
            .cluster
            .admin()
            .find_disks(&DiskFilter { label: Some(LABEL.into()), ..DiskFilter::default() })?;
        let is_chosen = |id| choice.mirror.is_some_and(|it| is_of_mirror(id, it) && choice.includes(it, id));
        clones.retain(|clone| rehearsed_group(clone).is_some_and(is_chosen));
        // A clone that is mirrored is in service, at this site or at the other.
        for (mirror, policy) in &self.backups.config.mirrors {
            for disk in policy.disks(self.cluster)?.iter().filter(|it| group_of(mirror, policy, it).is_some())
            {
                clones.retain(|clone| clone.id != disk.id);
            }
        }
        Ok(clones)
    }

    fn clone_group(&self, group: &Group) -> Result<()> {
        let (admin, members) = (self.cluster.admin(), group.members());
        let snapshot = group.point().ok_or_else(super::promote::no_point)?.snapshot(group.id);
        let name_of = |disk: &Disk| format!("{}{SUFFIX}", disk.name);
        // Any project may give a disk of its own such a name and label.
        let clone_of = |disk: &Disk| {
            let clone = admin.disk(&name_of(disk)).ok()?;
            let is_own = clone.labels.get("project") == disk.labels.get("project");
            (is_own && rehearsed_group(&clone) == Some(group.id)).then_some(clone)
        };
        let earlier = Vec::from_iter(members.iter().filter_map(clone_of));
        if earlier.len() == members.len()
            && earlier.iter().all(|it| it.labels[LABEL] == earlier[0].labels[LABEL])
        {
            if let Some(clone) = earlier.first().filter(|it| it.labels[LABEL] != snapshot) {
                self.remark(format!(
                    "{} keeps the clones of an earlier point, made at {}; for new ones, run this with --end first",
                    group.name(),
                    crate::restore::date(clone.created)
                ));
            }
            return Ok(());
        }
        if let Some(clone) = earlier.first() {
            let (mirror, name) = (group.mirror, group.name());
            let message = format!("{} is left from an earlier rehearsal", clone.name);
            return Err(Problem::new(Kind::Conflict, "rehearsal_exists", message)
                .because("the group's other disks have no clone of the same point")
                .next(format!(
                    "rename the clones that you want to keep, and delete the others with \
                     paddock mirror rehearse {mirror} --end --group={}",
                    shell_words::quote(&name)
                )));
        }
        let mut made = Vec::new();
        for disk in &members {
            let mut labels = BTreeMap::from([(LABEL.to_owned(), snapshot.clone())]);
            labels.extend(disk.labels.clone().remove_entry("project"));
            let new = NewClone { labels, ..NewClone::named(name_of(disk)) };
            match admin.create_clone(&disk.exact_name(), Some(&snapshot), &new) {
                Ok(clone) => made.push(clone),
                // The runner may have replaced the point before the set was whole.
                Err(problem) => return made.iter().try_for_each(|it| self.purge(it)).and(Err(problem)),
            }
        }
        Ok(())
    }

    fn purge(&self, clone: &Disk) -> Result<()> {
        let how = Removal { force: false, purge: true, snapshots: Some(SnapshotsFate::Remove) };
        self.cluster.admin().remove_disk_with(&clone.exact_name(), how).map(drop)
    }
}
