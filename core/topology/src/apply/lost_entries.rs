//! Records the signs of lost entries, and their acceptance. `lost_entries.rs` in the parent folder explains them.

use paddock_state_base::{Outcome, apply_each, require};
use paddock_types::{DriveId, HistoryMark, NodeId, Peer, Position};

use super::Change;
use crate::SetAside;

impl Change<'_> {
    pub fn set_aside(&mut self, node_name: &str, drives: &[(DriveId, HistoryMark)]) -> Outcome {
        let since = self.state.position;
        apply_each(drives, |&(drive, relies_on)| {
            require(drive.host() == NodeId::of(node_name))?;
            require(!self.state.has_had(relies_on) && !self.state.is_set_aside(drive, relies_on))?;
            let lost = &mut self.state.lost_entries;
            let record = SetAside { node_name: node_name.into(), relies_on, since, is_accepted: false };
            lost.set_aside.insert(drive, record);
            lost.last_sign = since;
            Ok(())
        })
    }

    pub fn fork_seen(&mut self, peer: Peer) -> Outcome {
        let lost = &mut self.state.lost_entries;
        require(lost.forked.insert(peer).is_none())?;
        lost.last_sign = self.state.position;
        Ok(())
    }

    /// A drive that was set aside after `through` goes on waiting, since the operator has not seen it.
    pub fn accept_lost_entries(&mut self, through: Position) {
        let lost = &mut self.state.lost_entries;
        let accept = |(&drive, it): (_, &SetAside)| {
            (drive, SetAside { is_accepted: it.is_accepted || it.since <= through, ..it.clone() })
        };
        lost.set_aside = lost.set_aside.iter().map::<(DriveId, SetAside), _>(accept).collect();
        if lost.last_sign <= through {
            lost.forked.clear();
        }
    }
}
