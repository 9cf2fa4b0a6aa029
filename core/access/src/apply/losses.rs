//! Keeps the record of who has lost a disk, and applies an operator's word for a client. `owners/` has the rules.

use paddock_catalogue::{Attachment, KeyState, Role};
use paddock_state_base::Outcome;
use paddock_types::DiskId;

use super::Change;
use crate::owners::ENDS_ON_EVIDENCE;
use crate::{ONE_WRITER, Revocation};

impl Change<'_> {
    /// Call it before these records lose the disk.
    pub(super) fn note_losses(&mut self, id: DiskId, losers: &[Attachment]) {
        if !self.state.has(ONE_WRITER) {
            return self.note_losses_in_format_3(id, losers);
        }
        let name = self.disk_mut(id).name.clone();
        for loser in losers.iter().filter(|it| it.key.may_reconnect()) {
            let state = match loser.state {
                _ if loser.key.is_token() && loser.role == Role::Reader => continue,
                KeyState::Idle if loser.key.process().is_none() => continue,
                KeyState::Idle | KeyState::Lapsed => KeyState::Closed,
                _ => KeyState::Revoked,
            };
            let loss = Revocation { state, disk: Some(id), ..Revocation::of(loser, self.state.position) };
            self.state.owners.revoke(&name, loss);
        }
    }

    /// A gateway says that a client which has lost the export is done.
    pub(super) fn note_end_of_loser(&mut self, name: &str, ended: &Revocation) {
        if !self.state.has(ONE_WRITER) {
            return self.note_end_in_format_3(name, ended);
        }
        let &Revocation { key, host, .. } = ended;
        let writer = self.state.disk_named(name).and_then(|disk| disk.ownership.writer());
        let in_use = writer.map(|it| it.key.used_by(None));
        let has_moved = in_use == Some(key.used_by(None));
        // In format 4, a later gateway process may have seen only that a token has no connection.
        let may_run = !self.state.has(ENDS_ON_EVIDENCE)
            && key.process().is_none()
            && self.state.gateway(host).map(|it| it.session) != ended.session;
        let remainder = match key {
            _ if key.is_name() && !has_moved => Some(KeyState::Closed),
            _ if key.is_token() && may_run => Some(KeyState::Stopped),
            _ => None,
        };
        // One such token says as much as many. The writer's must stay, to keep it from moving back.
        let is_repeated = |it: &Revocation| {
            key.is_token()
                && may_run
                && it.key.is_token()
                && (it.host, it.disk) == (host, ended.disk)
                && !it.awaits_end()
                && Some(it.key) != in_use
        };
        self.state.owners.retain_revoked(name, |it| it != ended && !is_repeated(it));
        if let Some(state) = remainder {
            self.state.owners.revoke(name, Revocation { key: key.used_by(None), state, ..ended.clone() });
        }
    }

    /// Lets the disk's next writer in, or every reader of its snapshot, whatever that has had under the name before.
    pub fn vouch(&mut self, id: DiskId, snapshot: Option<&str>) -> Outcome {
        let Some(name) = snapshot else {
            self.change_ownership(id, |ownership| ownership.is_vouched_for = true);
            return Ok(());
        };
        let meant = self.state.named_snapshot(id, name)?.id;
        for snapshot in self.disk_mut(id).history.snapshots.iter_mut().filter(|it| it.id == meant) {
            snapshot.is_vouched_for = true;
        }
        Ok(())
    }

    /// Ends every token, and takes every disk and snapshot from its clients, because changes of the log were lost. Any
    /// of them may have lost its export in those, or have had another under that name.
    pub fn end_every_attachment(&mut self) {
        self.state.owners.note_lost_changes(self.state.position);
        for id in Vec::from_iter(self.state.disks().map(|disk| disk.id)) {
            self.revoke_disk_and_snapshots(id);
        }
    }
}
