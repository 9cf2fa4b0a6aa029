//! Operators' commands about who may use a disk or give commands, and those that take a disk from its clients.

pub mod credentials;
pub mod disks;
pub mod hosts;
pub mod mirrors;

use paddock_state_base::Topic;
use paddock_types::{DiskId, Position};

use crate::AccessControl;

pub type Rules<'a> = paddock_state_base::Rules<'a, AccessControl>;

/// Which host may have the disk.
fn host_of(disk: DiskId) -> Topic<'static> {
    Topic::of("the host of a disk", disk.0)
}

/// Whether the disk has a client that the command's caller cannot have known of.
fn was_opened(state: &AccessControl, disk: DiskId, seen: Position) -> bool {
    state.disk(disk).is_some_and(|disk| disk.opened > seen)
}
