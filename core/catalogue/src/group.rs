//! Snapshots of several disks at one moment, and the removal of old snapshots.
//!
//! The gateway of each member of a *group* quiesces its disk, and stays paused until all have. One entry then seals them
//! all. No write to any member is under way at that entry, so the snapshots never have a write without another that
//! the guest had waited for.
//!
//! One member must not hold the others up for long. So none pauses until all are clean, and the leader withdraws a
//! group that has kept a member paused for [`Catalogue::GROUP_PATIENCE`].

use std::time::Duration;

use paddock_types::{DiskId, Generation};
use serde::{Deserialize, Serialize};

use crate::Catalogue;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct GroupId(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    pub(crate) members: Vec<DiskId>,
    /// The members whose gateways wait for the next generation after this one.
    pub(crate) paused: Vec<(DiskId, Generation)>,
}

/// What a disk's record says of the group of its pending snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupMember {
    pub group: GroupId,
    /// All the members have been clean, so their gateways are to quiesce them.
    pub is_due: bool,
}

/// Which snapshots to remove once a new one has been taken: the oldest of its *series*.
///
/// Stored logs and older nodes have this. The admin API now removes each snapshot by a command of its own, since the
/// default series here can take in a platform's snapshots.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// How many stay. The new one is among them, and always stays.
    pub keep: u32,
    /// The series is the snapshots whose names begin with this. With `None`, it is those whose names agree with the new
    /// one's up to their first digit.
    pub prefix: Option<String>,
}

impl Retention {
    pub fn is_of_series(&self, name: &str, newest: &str) -> bool {
        fn stem(name: &str) -> Option<&str> {
            name.split_once(|c: char| c.is_ascii_digit()).map(|(stem, _)| stem)
        }
        match &self.prefix {
            Some(prefix) => name.starts_with(prefix),
            None => stem(name).is_some_and(|it| stem(newest) == Some(it)),
        }
    }
}

impl Catalogue {
    pub const MAX_GROUP: usize = 64;
    pub const GROUP_PATIENCE: Duration = Duration::from_secs(1);

    /// The groups that keep a member paused.
    pub fn pausing_groups(&self) -> impl Iterator<Item = GroupId> {
        self.groups.iter().filter(|(_, group)| !group.paused.is_empty()).map(|(&id, _)| id)
    }

    pub(crate) fn check_groups(&self) {
        let mut members = 0;
        for disk in self.disks() {
            let Some(GroupMember { group, .. }) = disk.history.group else { continue };
            assert!(disk.history.pending.is_some(), "{} is in a group for no snapshot", disk.name);
            assert!(self.groups[&group].members.contains(&disk.id), "the group of {} lacks it", disk.name);
            members += 1;
        }
        let listed: usize = self.groups.values().map(|group| group.members.len()).sum();
        assert_eq!(listed, members, "a group has lost a member");
    }
}
