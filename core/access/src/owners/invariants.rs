//! What must hold of the attachments after every entry.

use std::collections::BTreeSet;

use paddock_catalogue::{Attachment, Disk, KeyState, Ownership, Role};

use super::index::Index;
use crate::AccessControl;

impl AccessControl {
    pub fn check_owners(&self) {
        let (mut index, mut tokens) = (Index::default(), BTreeSet::new());
        for disk in self.disks() {
            self.check_ownership(disk);
            index.replace(disk.id, &Ownership::default(), &disk.ownership);
        }
        assert!(self.owners.index.indexes_the_same_as(&index), "the index of attachments is wrong");

        let is_copy_of_token = |ownership: &Ownership, it: &Attachment| {
            it.role == Role::Standby && ownership.writer().is_some_and(|writer| writer.key.is_alike(it.key))
        };
        let of_disks = self.disks().map(|disk| &disk.ownership);
        let of_disks =
            of_disks.flat_map(|all| all.records().iter().filter(move |it| !is_copy_of_token(all, it)));
        let hosts = self.owners.readers.keys();
        for record in
            of_disks.chain(hosts.flat_map(|&it| self.owners.readers_at(it)).flat_map(|(.., all)| all))
        {
            let &Attachment { key, state, host, .. } = record;
            assert!(state.is_attached() || state == KeyState::Lapsed, "{record:?} has ended");
            if let Some(token) = key.token() {
                assert!(tokens.insert(token), "{token} is attached twice");
                assert_eq!(self.owners.token(token).map(|it| it.host), Some(host), "{token} was not issued");
            }
        }
        assert!(self.owners.tokens.keys().eq(&tokens), "a token has outlasted its attachment");
        for it in self.owners.revocations.values().flatten() {
            assert!(
                matches!(
                    it.state,
                    KeyState::Revoked | KeyState::Readmitted | KeyState::Stopped | KeyState::Closed
                ),
                "{it:?} is no revocation"
            );
        }
    }

    fn check_ownership(&self, disk @ Disk { name, ownership, access, .. }: &Disk) {
        let keys = BTreeSet::from_iter(ownership.records().iter().map(|it| (it.host, it.key)));
        assert_eq!(keys.len(), ownership.records().len(), "{name} has two records of one key");
        for role in [Role::Writer, Role::Standby] {
            assert!(
                ownership.attachments().filter(|it| it.role == role).count() <= 1,
                "{name} has two {role:?}s"
            );
        }
        let has_lapsed = ownership.records().iter().any(|it| it.state == KeyState::Lapsed);
        assert!(!(has_lapsed && disk.is_writable()), "{name} can change under a key that may resume");
        assert!(
            ownership.displaced().is_empty() || ownership.active_writer().is_some(),
            "{name} keeps the keys that a former writer displaced"
        );
        let owner = ownership.owner().map(|owner| owner.host);
        for record in ownership.records() {
            // Otherwise a dead host's disk would never come free, or a running guest's could be taken.
            assert_eq!(record.hold, self.next_hold(record), "{name} has the wrong hold");
            if record.role == Role::Reader && record.state != KeyState::Idle {
                assert_eq!(Some(record.host), owner, "{name} is read at a host that does not serve it");
            }
        }
        assert!(
            owner.is_none_or(|host| access.allows(host) || !disk.admits_guests()),
            "{name} is served by a host that may not use it"
        );
        if let Some(standby) = ownership.standby() {
            assert!(ownership.is_destination(standby.host), "{name} has a standby outside its place");
            assert!(ownership.writer().is_some(), "{name} has a standby and no writer");
        }
        if let Some((writer, migration)) = ownership.writer().zip(ownership.migration()) {
            assert_eq!(writer.host == migration.to, migration.is_local, "{name} migrates to the wrong host");
            assert_eq!(
                Some(writer.key.used_by(None)),
                migration.of,
                "the migration of {name} has outlasted its writer"
            );
        }
    }
}
