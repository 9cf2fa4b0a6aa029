//! Applies `paddock attachment create` and `remove`.

use paddock_catalogue::{Access, Attachment, Key, Role, Step};
use paddock_state_base::{Outcome, Refusal, Token};
use paddock_types::{DiskId, GatewayId};

use super::Change;
use super::keys::Export;
use crate::{IssuedToken, NewToken};

const MAX_LABEL_BYTES: usize = 256;
/// For one disk, or for one snapshot at one host. Each change of an attachment copies the others.
const MAX_TOKENS: usize = 64;

impl Change<'_> {
    /// Changes nothing if the export has a token for this host and label already.
    pub(super) fn create_token(&mut self, id: DiskId, wanted: &NewToken) -> Outcome {
        let &NewToken { host, ref label, random, .. } = wanted;
        if label.len() > MAX_LABEL_BYTES || label.contains(char::is_control) {
            return Err(Refusal::BadLabel { max: MAX_LABEL_BYTES });
        }
        self.state.gateway(host).ok_or(Refusal::NoSuchGateway)?;
        let snapshot =
            wanted.snapshot.as_ref().map(|name| self.state.named_snapshot(id, name)).transpose()?;
        let snapshot = snapshot.map(|snapshot| snapshot.id);
        let name = &self.state.export_name(id, snapshot).ok_or(Refusal::NoSuchDisk)?;
        let role = if snapshot.is_some() { Role::Reader } else { wanted.role };
        if let Some((token, earlier)) = self.state.token_for(name, host, label) {
            // A standby may have been promoted. But a new VM must not get one, and take the disk from a running VM.
            let is_alike = earlier.role == role || (earlier.role, role) == (Role::Writer, Role::Standby);
            return if is_alike { Ok(()) } else { Err(Refusal::LabelTaken { name: name.clone(), token }) };
        }
        let token = Token { issued: self.state.position, random };
        let (key, role) = (Key::issued(token), self.role_of_new_token(name, wanted, role)?);
        if self.state.owners.token(token).is_some() {
            return Err(Refusal::Stale);
        }
        if role == Role::Standby {
            self.open_place(id, host, None);
        }
        if role != Role::Reader {
            self.make_way(id, host, key, role);
        }
        self.state.owners.issue(token, IssuedToken { disk: id, snapshot, host, label: label.clone() });
        let attachment = Attachment::new(key, host, role, token.issued);
        self.change_records(Export { disk: id, snapshot, name }, host, |records| records.push(attachment));
        Ok(())
    }

    /// A standby of a disk that has no writer is its writer.
    fn role_of_new_token(
        &self,
        name: &str,
        &NewToken { host, .. }: &NewToken,
        role: Role,
    ) -> Result<Role, Refusal> {
        let status = self.state.export_status(name, host).expect("the caller has found it");
        let (disk, ownership) = (status.disk, &status.disk.ownership);
        if status.snapshot.is_none() {
            disk.check_finished()?;
            disk.check_admits_guests()?;
        }
        if status.records.iter().filter(|it| it.key.is_token()).count() >= MAX_TOKENS {
            return Err(Refusal::TooManyTokens { name: name.into(), max: MAX_TOKENS });
        }
        let source =
            ownership.writer().filter(|it| role == Role::Standby && it.host != host && !it.key.is_copy());
        let rivals = ownership.standby().into_iter().chain(ownership.writer().filter(|_| source.is_none()));
        if let Some(rival) = rivals.filter(|_| role != Role::Reader).find(|it| it.protects()) {
            return Err(self.state.refusal_for(disk, rival));
        }
        match disk.access {
            _ if source.is_some() => Ok(Role::Standby),
            _ if status.is_open() => Ok(if role == Role::Reader { role } else { Role::Writer }),
            Access::Only(other) => Err(Refusal::AttachedElsewhere {
                name: disk.name.clone(),
                gateway: self.state.host_name(other),
            }),
            _ => Err(Refusal::Detached { name: disk.name.clone(), host: self.state.host_name(host) }),
        }
    }

    /// Removing a writer finishes its migration, and removing a standby cancels that. An unknown token is gone already.
    pub(super) fn remove_token(&mut self, token: Token) {
        let Some(&IssuedToken { disk, snapshot, host, .. }) = self.state.owners.token(token) else { return };
        let is_meant = |it: &Attachment| it.key.token() == Some(token);
        if let Some(id) = snapshot {
            let name = self.state.export_name(disk, snapshot).expect("a token ends with its snapshot");
            self.step_readers((id, &name), host, Step::Revoke, is_meant);
        } else {
            if self.disk_mut(disk).ownership.standby().is_some_and(is_meant) {
                self.end_migration(disk);
            }
            if self.state.owners.token(token).is_some() {
                self.revoke_keys(disk, is_meant);
            }
        }
        self.fence_if_keyless(disk, host);
    }

    /// A host that has kept a private disk attached after its client's end must not outstay its last token.
    fn fence_if_keyless(&mut self, id: DiskId, host: GatewayId) {
        let Some(disk) = self.state.disk(id) else { return };
        if !self.state.is_trusted_with(host, disk)
            && disk.ownership.records().iter().all(|it| it.host != host)
        {
            self.catalogue().fence_host(id, host);
        }
    }
}
