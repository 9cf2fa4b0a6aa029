//! Finishes an [`Import`](crate::Import) with the steps that events use, so that the same rules hold of it.

use super::Change;
use super::keys::Export;
use crate::{Attachment, Hold, ImportedKey, KeyState, Role, State};

impl State {
    pub(crate) fn finish_import(&mut self, keys: Vec<ImportedKey>) {
        let disks = Vec::from_iter(self.disks().map(|disk| disk.id));
        let slots = Vec::from_iter(self.slots().map(|(slot, _)| slot));
        let mut change = Change { epoch: self.epoch(), ..Change::new(self) };
        keys.into_iter().for_each(|key| change.import_key(&key));
        disks.into_iter().for_each(|disk| change.review_layers(disk));
        slots.into_iter().for_each(|slot| change.open_home_fill(slot));
    }
}

impl Change<'_> {
    fn import_key(&mut self, imported: &ImportedKey) {
        let (&ImportedKey { export: ref name, host, key, state, .. }, now) = (imported, self.state.position);
        let hold = if imported.has_expired_hold { Hold::Expired } else { Hold::Suspended };
        let record = |role| Attachment { state, hold, ..Attachment::new(key, host, role, now) };
        if state == KeyState::Revoked {
            return self.state.owners.note_end(name, &record(Role::Writer), now);
        }
        let status = self.state.export_status(name, host).expect("a key that is not revoked has an export");
        let export = Export { disk: status.disk.id, snapshot: status.snapshot, name };
        let role = if export.snapshot.is_some() { Role::Reader } else { Role::Writer };
        self.change_records(export, host, |records| records.push(record(role)));
    }
}
