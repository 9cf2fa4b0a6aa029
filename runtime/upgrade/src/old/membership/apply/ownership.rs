//! Applies the transitions of [`Ownership`] that open, close, hold and take a disk. Those of a migration are
//! in `migration.rs`, and `ownership.rs` in the parent folder explains the model.
//!
//! Two rules hold throughout. Every transition goes through [`Change::change_ownership`], which keeps the
//! holds and the index of claims right. And a claim that still has clients is ended only by the `end_*_claim`
//! functions, which bar those clients in the same event.

use std::collections::BTreeSet;
use std::mem;

use crate::old::types::{DiskId, GatewayId, Position};

use super::{Change, Outcome, require};
use crate::old::membership::export::SnapshotClaim;
use crate::old::membership::{
    Access, Attachment, Bar, Claim, ClientIdentity, ClientList, Disk, Hold, HoldElapsed, OwnerChange,
    Ownership, Refusal, SnapshotId,
};

/// Whom to bar when a claim is ended against its clients' will.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum BarScope {
    /// The whole host, because it is absent or an operator has given it up.
    Host,
    /// Only the claim's clients, if their gateway is running and so can report when they have closed.
    /// Otherwise the whole host.
    ClientsIfConnected,
}

impl Change<'_> {
    /// Applies a gateway's list of clients, which begins, changes or releases its host's claim.
    pub(super) fn list_clients(&mut self, list: &ClientList) -> Outcome {
        let (id, host, disk) = (list.disk, list.by.gateway, self.disk(list.disk)?);
        require(list.snapshot.is_none_or(|snapshot| disk.history.snapshot(snapshot).is_some()))?;
        let status = self.state.status_of(disk, list.snapshot, host);
        // The version is a position, so it cannot tell two changes in one entry apart. Only the first is
        // allowed.
        require(status.version == list.replaces && list.replaces != self.state.position)?;
        require(list.clients.len() <= Claim::MAX_CLIENTS && status.obstacle.is_none())?;
        let may_open = |&client: &ClientIdentity| {
            disk.unfinished_for(client).is_none()
                && disk.ownership.excluding_claim(host, client).is_none()
                && (!client.is_copy() || list.clients.len() == 1)
        };
        require(list.snapshot.is_some() || list.clients.iter().all(may_open))?;
        let export = match list.snapshot.and_then(|snapshot| disk.history.snapshot(snapshot)) {
            Some(snapshot) => format!("{}@{}", disk.name, snapshot.name),
            None => disk.name.clone(),
        };
        let mut named = list.clients.iter().filter(|client| client.is_named());
        require(named.all(|&it| self.state.barred_elsewhere(&export, host, it).is_none()))?;
        let is_claimed = |client| status.claim.is_some_and(|claim| claim.clients.contains(client));
        require(list.replaced.iter().all(is_claimed))?;
        let claim = (!list.clients.is_empty()).then(|| Claim {
            by: list.by,
            since: status.claim.map_or(self.state.position, |claim| claim.since),
            serial: list.serial,
            clients: list.clients.clone(),
            unreachable: list.unreachable,
            writer: list.writer,
            presence: list.presence,
            hold: status.claim.map_or(Hold::Unneeded, |claim| claim.hold),
            was_shared: status.claim.is_some_and(|claim| claim.was_shared),
        });
        if let Some(snapshot) = list.snapshot {
            if !list.replaced.is_empty() {
                self.add_to_bar(&export, list.by, &list.replaced, false);
            }
            let of_host = self.state.snapshot_claims.entry(host).or_default();
            if let Some(claim) = claim {
                of_host
                    .claims
                    .insert(snapshot, SnapshotClaim { export, claim, version: self.state.position });
            } else {
                of_host.claims.remove(&snapshot);
                of_host.last_release = self.state.position;
            }
            return Ok(());
        }
        if disk.ownership.is_destination(host) {
            self.change_migration(id, |migration| {
                if claim.is_none() {
                    migration.switch_over = None;
                }
                migration.destination = claim;
            });
            if self
                .disk(id)?
                .ownership
                .migration()
                .is_some_and(|it| it.is_abandoned && it.destination.is_none())
            {
                self.end_migration(id);
            }
        } else if disk.ownership.claim_of(host).is_some() {
            self.change_owner_claim(list, claim)?;
        } else if let Some(claim) = claim {
            self.become_owner(id, claim);
        }
        if !list.replaced.is_empty() {
            self.add_to_bar(&export, list.by, &list.replaced, false);
        }
        self.fence_former_source(id);
        // Even a list that changes nothing makes the gateway's earlier ones void, should they still arrive.
        self.disk_mut(id).ownership_changed = self.state.position;
        Ok(())
    }

    /// Applies a list of the host that is the owner already.
    fn change_owner_claim(&mut self, list: &ClientList, claim: Option<Claim>) -> Outcome {
        let (id, host, disk) = (list.disk, list.by.gateway, self.disk(list.disk)?);
        let writer = disk.ownership.owner().and_then(|owner| owner.writer);
        // A new writer at a migration's source conflicts with a guest that may already run at the
        // destination. So does any new client, unless it joins one that is connected.
        let has_new_writer =
            list.writer.is_some_and(|it| it != ClientIdentity::Proxied && writer != Some(it));
        let has_new_client = self.state.connected_owner(disk).is_none()
            && list.clients.iter().any(|&it| disk.ownership.conflicting_claim(host, it).is_some());
        if let Some(rival) = disk.ownership.destination().filter(|_| has_new_writer || has_new_client) {
            require(!rival.protects())?;
            self.end_destination_claim(id, BarScope::Host);
        }
        if has_new_writer && self.disk(id)?.ownership.migration().is_some() {
            // As for a new claim: this is not the guest that was meant to move.
            self.end_migration(id);
        }
        self.change_ownership(id, |ownership| _ = ownership.replace_owner(claim));
        Ok(())
    }

    /// A destination reads without a drain once the source has no claim. But a gateway that releases its predecessor's
    /// claim leaves that one's attachment, whose orphan writes nobody has checked for (unclean-disk rule).
    fn fence_former_source(&mut self, id: DiskId) {
        let Some(Disk { ownership, attachment: Some(attachment), unclean: false, .. }) = self.state.disk(id)
        else {
            return;
        };
        if ownership.owner().is_none() && ownership.destination().is_some_and(|it| it.by != *attachment) {
            self.fence_attachment(id);
        }
    }

    /// Gives the disk to a host that had no claim on it. The caller has checked that no claim protects the
    /// disk from this host. A claim whose hold has expired is ended now.
    fn become_owner(&mut self, id: DiskId, claim: Claim) {
        let host = claim.host();
        self.end_owner_claim(id, BarScope::Host);
        self.end_destination_claim(id, BarScope::ClientsIfConnected);
        let migration = self.disk_mut(id).ownership.migration();
        if migration.is_some_and(|it| it.is_abandoned || it.from.is_some()) {
            // Otherwise the destination could take the disk from a guest that was never meant to move.
            self.end_migration(id);
        }
        self.clear_taken(id);
        self.change_ownership(id, |ownership| {
            ownership.replace_owner(Some(claim));
            if let Ownership::Migrating(migration) = ownership {
                migration.from = Some(host);
            }
        });
    }

    /// The disk has a new rightful user, so it may be migrated again.
    fn clear_taken(&mut self, id: DiskId) {
        let disk = self.disk_mut(id);
        if disk.last_owner_change == OwnerChange::Taken {
            disk.last_owner_change = OwnerChange::Ordinary;
        }
    }

    /// Lifts the bar on one client, which has closed and so will not reconnect.
    pub(super) fn barred_client_closed(
        &mut self,
        name: &str,
        host: GatewayId,
        barred_since: Position,
        client: ClientIdentity,
    ) -> Outcome {
        let bar = self.state.bar(name, host).ok_or(Refusal::Stale)?;
        require(bar.since == barred_since && bar.clients.contains(&client))?;
        self.narrow_bar(name, host, bar.covers_host, |other| other != client);
        Ok(())
    }

    /// Records how long the holds that began at `since` have lasted, and lets them expire if their time is
    /// up. The claims themselves stay.
    pub(super) fn hold_elapsed(&mut self, HoldElapsed { since, elapsed }: HoldElapsed) -> Outcome {
        let logged = self.state.claims.hold_elapsed_mut(since).ok_or(Refusal::Stale)?;
        *logged = elapsed.max(*logged);
        if *logged < self.state.settings.hold {
            return Ok(());
        }
        for disk in Vec::from_iter(self.state.claims.held_since(since)) {
            self.change_ownership(disk, |ownership| {
                for claim in ownership.claims_mut().filter(|claim| claim.hold == Hold::Running(since)) {
                    claim.hold = Hold::Expired;
                }
            });
        }
        Ok(())
    }

    /// Starts or ends the holds on a host's disks. It must be called whenever the host's gateway comes or
    /// goes.
    pub(super) fn review_holds(&mut self, host: GatewayId) {
        for disk in Vec::from_iter(self.state.claims.of_host(host)) {
            self.change_ownership(disk, |_| {});
        }
    }

    /// Takes the disk from its owner, or if it has none, from a migration's destination. If the disk is taken
    /// from a migration's source, the destination's clients go on: the operator may be finishing the
    /// migration of a guest whose source has died.
    pub(super) fn take_over(&mut self, id: DiskId) -> Outcome {
        let ownership = &self.disk(id)?.ownership;
        if ownership.owner().is_some() {
            self.end_owner_claim(id, BarScope::Host);
            self.change_migration(id, |migration| {
                (migration.from, migration.is_abandoned) = (None, true);
            });
        } else if ownership.destination().is_some() {
            self.take_from_destination(id);
        }
        if self.disk_mut(id).attachment.is_some() {
            self.fence_attachment(id);
        }
        let access = self.disk_mut(id).access.detached();
        self.change_access(id, access);
        Ok(())
    }

    /// Takes every disk from the host, and ends every migration to it.
    pub(super) fn evict(&mut self, host: GatewayId) -> Outcome {
        let session = self.state.gateway(host).ok_or(Refusal::NoSuchGateway)?.session;
        let is_concerned = |disk: &&Disk| {
            disk.attached_to() == Some(host)
                || disk.ownership.is_destination(host)
                || disk.attachment.is_some_and(|attachment| attachment.gateway == host)
        };
        for id in Vec::from_iter(self.state.disks().filter(is_concerned).map(|disk| disk.id)) {
            if self.disk(id)?.ownership.is_destination(host) {
                self.take_from_destination(id);
            }
            let disk = self.disk(id)?;
            if disk.attached_to() == Some(host) {
                let (name, access) = (disk.name.clone(), disk.access.detached());
                self.add_to_bar(&name, Attachment { gateway: host, session }, &[], true);
                self.end_owner_claim(id, BarScope::Host);
                self.change_access(id, access);
            }
            self.fence_host(id, host);
        }
        Ok(())
    }

    /// Lets the host's new clients open one name, or all. The clients that lost the disk stay in the bar,
    /// unless the operator insists. That goes for an address too, although it keeps new clients from there out.
    pub(super) fn readmit(&mut self, host: GatewayId, name: Option<&str>, force: bool) -> Outcome {
        self.state.gateway(host).ok_or(Refusal::NoSuchGateway)?;
        let barred = self.state.bars.iter().filter(|(_, bars)| bars.contains_key(&host));
        let names = barred.map(|(barred, _)| barred).filter(|&barred| name.is_none_or(|name| name == barred));
        for name in Vec::from_iter(names.cloned()) {
            self.narrow_bar(&name, host, false, |_| !force);
            if let Some(bar) = self.state.bar(&name, host).cloned() {
                self.set_bar(&name, host, Some(Bar { is_readmitted: true, ..bar }));
            }
        }
        Ok(())
    }

    /// Changes which hosts may use the disk. It is refused if that would exclude a host whose claim protects
    /// the disk. An excluded claim whose hold has expired is ended.
    pub(super) fn set_access(&mut self, id: DiskId, access: Access) -> Outcome {
        let disk = self.disk(id)?;
        if let Access::Only(to) = access {
            self.state.gateway(to).ok_or(Refusal::NoSuchGateway)?;
            if let Access::Only(other) = disk.access
                && other != to
            {
                let (name, gateway) = (disk.name.clone(), self.state.host_name(other));
                return Err(Refusal::AttachedElsewhere { name, gateway });
            }
        }
        let source_stays = disk.attached_to().is_some_and(|source| access.allows(source));
        // If the source loses its access, so does the destination. A migration that was left behind could
        // otherwise take the disk from whichever host gets it next.
        let ends_migration =
            !source_stays && disk.ownership.migration().is_some_and(|it| !access.allows(it.to));
        let owner = disk.ownership.owner().filter(|owner| !access.allows(owner.host()));
        let is_abandoned = disk.ownership.migration().is_some_and(|migration| migration.is_abandoned);
        let destination = disk.ownership.destination().filter(|_| ends_migration && !is_abandoned);
        if let Some(claim) = owner.into_iter().chain(destination).find(|claim| claim.protects()) {
            return Err(self.state.refusal_for(disk, claim));
        }
        let (name, ends_ownership) = (disk.name.clone(), owner.is_some());
        // A standalone gateway can be attached without having a claim, and must not keep the right to write
        // either.
        let is_excluded = |&host: &GatewayId| !access.allows(host) && !self.state.is_of_node(host);
        if let Some(host) = disk.attachment.map(|attachment| attachment.gateway).filter(is_excluded) {
            self.fence_host(id, host);
        }
        if ends_ownership {
            self.end_owner_claim(id, BarScope::Host);
        }
        if ends_migration {
            self.end_migration(id);
        }
        if let Access::Only(to) = access {
            self.narrow_bar(&name, to, false, |_| true);
            self.clear_taken(id);
        }
        self.change_access(id, access);
        Ok(())
    }

    pub(super) fn change_access(&mut self, id: DiskId, access: Access) {
        let (position, disk) = (self.state.position, self.disk_mut(id));
        (disk.access, disk.ownership_changed) = (access, position);
    }

    /// Refuses while any client could notice that the disk's contents were replaced.
    pub(super) fn check_unclaimed(&self, disk: &Disk) -> Outcome {
        match disk.ownership.claims().find(|claim| claim.protects()) {
            Some(claim) => Err(self.state.refusal_for(disk, claim)),
            None => Ok(()),
        }
    }

    /// Ends every claim and any migration, because the disk's contents are about to be replaced or removed.
    pub(super) fn end_all_claims(&mut self, id: DiskId) {
        self.end_owner_claim(id, BarScope::ClientsIfConnected);
        self.end_migration(id);
    }

    /// Ends the owner's claim against its will, fences its host, and bars its clients.
    pub(super) fn end_owner_claim(&mut self, id: DiskId, scope: BarScope) {
        if let Some(owner) = self.change_ownership(id, |ownership| ownership.replace_owner(None)) {
            // A host that is thought to be gone may be only cut off, and still writing.
            self.fence_host(id, owner.host());
            self.bar(id, &owner, scope);
            self.disk_mut(id).last_owner_change = OwnerChange::Taken;
        }
    }

    /// Bars the readers of a snapshot that is being removed, or has lost data.
    pub(super) fn end_reader_claims(&mut self, name: &str, snapshot: SnapshotId) {
        let readers = self.state.snapshot_claims.iter().filter(|(_, it)| it.claims.contains_key(&snapshot));
        for host in Vec::from_iter(readers.map(|(&host, _)| host)) {
            if let Some(SnapshotClaim { claim, .. }) =
                self.state.snapshot_claims[&host].claims.remove(&snapshot)
            {
                // A list that the host proposed before its claim began must not bring the claim back.
                self.state.snapshot_claims[&host].last_release = self.state.position;
                self.add_to_bar(name, claim.by, &claim.clients, false);
            }
        }
    }

    pub(super) fn bar(&mut self, id: DiskId, claim: &Claim, scope: BarScope) {
        if claim.is_of_copy() {
            return;
        }
        let name = self.disk_mut(id).name.clone();
        // A client that has named itself is known again wherever it comes from, even if it is unreachable now.
        let is_running = self.state.gateway(claim.host()).is_some_and(|gateway| gateway.live);
        let is_watched = matches!(claim.hold, Hold::Unneeded | Hold::Suspended)
            || (is_running && claim.clients.iter().all(|client| client.is_named()));
        self.add_to_bar(&name, claim.by, &claim.clients, scope == BarScope::Host || !is_watched);
    }

    /// Bars these clients too, and perhaps their whole host. A host with too many barred clients is barred in
    /// any case, so that it cannot add more.
    fn add_to_bar(
        &mut self,
        name: &str,
        listed_by: Attachment,
        clients: &[ClientIdentity],
        covers_host: bool,
    ) {
        let earlier = self.state.bar(name, listed_by.gateway);
        let all = BTreeSet::from_iter(earlier.into_iter().flat_map(|bar| &bar.clients).chain(clients));
        let bar = Bar {
            covers_host: covers_host
                || earlier.is_some_and(|bar| bar.covers_host)
                || all.len() > Claim::MAX_CLIENTS,
            clients: all.into_iter().copied().collect(),
            is_readmitted: false,
            since: self.state.position,
            session: listed_by.session,
        };
        self.set_bar(name, listed_by.gateway, Some(bar));
    }

    /// Keeps only some clients in a bar, and lifts it if it then refuses nobody.
    fn narrow_bar(
        &mut self,
        name: &str,
        host: GatewayId,
        covers_host: bool,
        keeps: impl Fn(ClientIdentity) -> bool,
    ) {
        let Some(bar) = self.state.bar(name, host) else { return };
        let clients: Box<[_]> = bar.clients.iter().copied().filter(|&client| keeps(client)).collect();
        let rest = (covers_host || !clients.is_empty()).then_some(Bar { clients, covers_host, ..*bar });
        self.set_bar(name, host, rest);
    }

    fn set_bar(&mut self, name: &str, host: GatewayId, bar: Option<Bar>) {
        let mut bars = self.state.bars.remove(name).unwrap_or_default();
        match bar {
            Some(bar) => bars.insert(host, bar),
            None => bars.remove(&host),
        };
        if !bars.is_empty() {
            self.state.bars.insert(name.to_owned(), bars);
        }
    }

    /// The one place where a disk's ownership changes. After `change` it starts or ends each claim's hold,
    /// marks a claim that is shared, and updates the index of claims and the export's version.
    pub(super) fn change_ownership<T>(&mut self, id: DiskId, change: impl FnOnce(&mut Ownership) -> T) -> T {
        let before = self.disk(id).expect("the event was checked to name a disk").ownership.clone();
        let (mut after, position) = (before.clone(), self.state.position);
        let result = change(&mut after);
        for claim in after.claims_mut() {
            claim.hold = self.state.next_hold(claim);
        }
        if let Ownership::Migrating(migration) = &mut after
            && let Some(source) = &mut migration.source
        {
            source.was_shared |= migration.destination.is_some();
        }
        if after != before {
            self.state.claims.replace(id, &before, &after);
            let disk = self.disk_mut(id);
            if after.has_new_user_since(&before) {
                disk.opened = position;
            }
            if after.has_lost_user_since(&before) {
                disk.closed = position;
            }
            (disk.ownership, disk.ownership_changed) = (after, position);
        }
        result
    }
}

impl Ownership {
    /// Whether a client has come or reconnected, or another host has become the owner.
    fn has_new_user_since(&self, before: &Self) -> bool {
        let is_new = |claim: &Claim| {
            before.claim_of(claim.host()).is_none_or(|was| {
                claim.clients.iter().any(|client| !was.clients.contains(client))
                    || (claim.hold == Hold::Unneeded && was.hold != Hold::Unneeded)
            })
        };
        self.claims().any(is_new)
            || self.owner().is_some_and(|owner| before.owner().map(Claim::host) != Some(owner.host()))
    }

    /// Whether a claim that protected the disk no longer does.
    fn has_lost_user_since(&self, before: &Self) -> bool {
        before.claims().any(|was| was.protects() && !self.claim_of(was.host()).is_some_and(Claim::protects))
    }

    /// Replaces the owner's claim, and returns the former one. A migration goes on.
    fn replace_owner(&mut self, owner: Option<Claim>) -> Option<Claim> {
        if let Self::Migrating(migration) = self {
            return mem::replace(&mut migration.source, owner);
        }
        match mem::replace(self, Self::from(owner)) {
            Self::Owned(former) => Some(former),
            _ => None,
        }
    }

    fn claims_mut(&mut self) -> impl Iterator<Item = &mut Claim> {
        let claims = match self {
            Self::Free => [None, None],
            Self::Owned(claim) => [Some(claim), None],
            Self::Migrating(migration) => [migration.source.as_mut(), migration.destination.as_mut()],
        };
        claims.into_iter().flatten()
    }
}

impl From<Option<Claim>> for Ownership {
    fn from(owner: Option<Claim>) -> Self {
        owner.map_or(Self::Free, Self::Owned)
    }
}
