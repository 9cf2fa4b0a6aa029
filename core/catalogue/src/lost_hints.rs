//! The disks whose gateway may have taken hints with it (quorum-write rule).
//!
//! Only a gateway knows which replica has missed one of its writes. When it can no longer be relied on to say so,
//! the state lists the disk, and each replica takes that as a hint for its slots of the disk. A node reports how far
//! it has installed the log together with the slots in which it is behind, so no event is needed to end the matter.

use imbl::OrdMap;
use paddock_types::{DiskId, GatewayId, Position};
use serde::{Deserialize, Serialize};

use crate::Catalogue;

/// Bounds the state. It is well above the disks of a wave of hosts, so a replica that runs sees every one.
const MAX_LISTED: usize = 4096;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostHints {
    latest: OrdMap<(Position, DiskId), GatewayId>,
    /// The position of the last one that is no longer listed.
    forgotten: Position,
}

impl LostHints {
    pub(crate) fn add(&mut self, position: Position, disk: DiskId, gateway: GatewayId) {
        self.latest.insert((position, disk), gateway);
        if self.latest.len() > MAX_LISTED
            && let Some(&(oldest, _)) = self.latest.get_min()
        {
            self.latest.remove(&oldest);
            self.forgotten = oldest.0;
        }
    }
}

impl Catalogue {
    /// The disks whose hints may have been lost after this position, each with the gateway that had them, the
    /// latest first. Some are left out if [`Self::has_forgotten_lost_hints_after`] that position.
    pub fn lost_hints_after(&self, position: Position) -> impl Iterator<Item = (DiskId, GatewayId)> {
        let later = self.lost_hints.latest.iter().rev().take_while(move |((at, _), _)| *at > position);
        later.map(|(&(_, disk), &gateway)| (disk, gateway))
    }

    /// Whether a replica that has come only as far as this position must compare all its slots.
    pub fn has_forgotten_lost_hints_after(&self, position: Position) -> bool {
        self.lost_hints.forgotten > position
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_that_drops_out_of_the_list_is_remembered_by_its_position() {
        let mut hints = LostHints::default();
        let mut add = |position, disk| hints.add(Position(position), DiskId(disk), GatewayId::of("g1"));
        add(5, 0);
        (0..MAX_LISTED as u64).for_each(|disk| add(7, disk));
        assert_eq!((hints.latest.len(), hints.forgotten), (MAX_LISTED, Position(5)));

        hints.add(Position(9), DiskId(0), GatewayId::of("g1"));
        assert_eq!((hints.latest.len(), hints.forgotten), (MAX_LISTED, Position(7)));
    }
}
