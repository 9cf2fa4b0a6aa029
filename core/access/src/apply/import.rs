//! Imports a key with the steps that events use, so that the same rules hold of it.

use paddock_catalogue::{Attachment, Hold, KeyState, Role};

use super::Change;
use super::keys::Export;
use crate::{ImportedKey, Revocation};

impl Change<'_> {
    pub fn import_key(&mut self, imported: &ImportedKey) {
        let (&ImportedKey { export: ref name, host, key, state, .. }, now) = (imported, self.state.position);
        let hold = if imported.has_expired_hold { Hold::Expired } else { Hold::Suspended };
        let record = |role| Attachment { state, hold, ..Attachment::new(key, host, role, now) };
        if state == KeyState::Revoked {
            return self.state.owners.revoke(name, Revocation::of(&record(Role::Writer), now));
        }
        let status = self.state.export_status(name, host).expect("a key that is not revoked has an export");
        let export = Export { disk: status.disk.id, snapshot: status.snapshot, name };
        let role = if export.snapshot.is_some() { Role::Reader } else { Role::Writer };
        self.change_records(export, host, |records| records.push(record(role)));
    }
}
