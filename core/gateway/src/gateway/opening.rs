//! Opening and closing disks and snapshots.

use std::mem;
use std::sync::Arc;

use paddock_membership::{ClientIdentity, SnapshotId};
use paddock_types::{DiskId, Time};

use super::reconnection::Liveness;
use super::{Gateway, Output, limits_of};
use crate::attachment::Attached;
use crate::claimant::{Claimant, Demand};
use crate::{ClientId, Ending, Export, OpenError};

#[derive(Debug)]
pub(super) struct Client {
    pub(super) export: String,
    /// The disk, or snapshot of it, that the client's requests go to. `None` before it is admitted, and once it is fenced.
    pub(super) target: Option<(DiskId, Option<SnapshotId>)>,
    pub(super) liveness: Liveness,
}

impl Gateway {
    /// Opens `DISK` or, read-only, `DISK@SNAPSHOT`, and answers with [`Output::Opened`]. Opening a disk claims it
    /// for this host. A client must have the same `identity` whenever it reconnects.
    pub fn open(&mut self, now: Time, client: ClientId, export: &str, identity: ClientIdentity) {
        self.cx.now = now;
        self.scheduler.join(now, client, export, limits_of(&self.cx.view, export));
        self.clients.insert(
            client,
            Client { export: export.to_owned(), target: None, liveness: Liveness::default() },
        );
        if export.contains('@') {
            self.snapshot_openings.push((client, now));
            self.open_snapshots();
        } else {
            let claimant = self.claimants.entry(export.to_owned());
            let claimant = claimant.or_insert_with_key(|name| Claimant::new(&self.cx, name.clone()));
            claimant.connect(&mut self.cx, client, identity);
            self.review_claim(export);
        }
    }

    /// Also withdraws an open that has not been answered.
    pub fn close(&mut self, now: Time, client: ClientId, ending: Ending) {
        self.abandon_withheld(client);
        self.start_leftovers(now, client);
        self.scheduler.leave(client);
        self.snapshot_openings.retain(|&(other, _)| other != client);
        if let Some(Client { export, .. }) = self.clients.remove(&client)
            && let Some(claimant) = self.claimants.get_mut(&export)
        {
            claimant.disconnect(client, ending);
            self.review_claim(&export);
        }
    }

    /// Stops waiting for those clients of this connection's disk that `has_exited` says can never reconnect.
    /// Otherwise a guest that died with its gateway would keep the disk from ever being released on this host.
    pub fn forget_exited(
        &mut self,
        now: Time,
        client: ClientId,
        has_exited: impl Fn(ClientIdentity) -> bool,
    ) {
        self.cx.now = now;
        // An open that is refused or withdrawn must change nothing.
        let Some(Client { export, .. }) = self.clients.get(&client).filter(|it| it.target.is_some()) else {
            return;
        };
        let Some(claimant) = self.claimants.get_mut(export) else { return };
        let exited = Vec::from_iter(claimant.awaited().filter(|&identity| has_exited(identity)));
        for &identity in &exited {
            claimant.note_exit(identity);
        }
        if !exited.is_empty() {
            self.review_claim(&export.clone());
        }
    }

    /// Brings the connections to one disk, the host's claim on it and its attachment into line with the view.
    pub(super) fn review_claim(&mut self, name: &str) {
        let Some(claimant) = self.claimants.get_mut(name) else { return };
        for (client, disk) in claimant.observe(&self.cx) {
            self.clients.get_mut(&client).expect("a connection is a client").target = None;
            if let Some(attached) = self.disks.get_mut(&disk) {
                attached.fence_requests_through(self.submitted);
                attached.demand = Demand::None;
            }
        }
        let answers = claimant.answer_openings(&self.cx);
        let demand = claimant.demand(&self.cx);
        self.claim_timers.extend(answers.deadline.map(|at| (at, name.to_owned())));
        for (client, disk) in answers.opened {
            self.answer_open(client, disk.map(|disk| (disk, None)));
        }
        let disk = self.cx.view.disk_named(name).map(|disk| disk.id);
        if let Some(disk) = disk.filter(|disk| demand != Demand::None || self.disks.contains_key(disk)) {
            self.disks.entry(disk).or_insert_with(|| Attached::new(name.to_owned())).demand = demand;
        }
        // The list of clients goes first, so that the attachment that depends on it can be ordered in the same entry.
        self.propose_claim(name);
        if let Some(disk) = disk {
            self.tend(disk);
        }
    }

    pub(super) fn propose_claim(&mut self, name: &str) {
        let Some(claimant) = self.claimants.get_mut(name) else { return };
        let attached = self.cx.view.disk_named(name).and_then(|disk| self.disks.get(&disk.id));
        let again_at = claimant.propose(&mut self.cx, attached.is_none_or(Attached::has_drained_for_clients));
        self.claim_timers.extend(again_at.map(|at| (at, name.to_owned())));
        if claimant.is_unused(&self.cx) {
            self.claimants.remove(name);
        }
    }

    /// A snapshot never changes, so reading one claims nothing. A refusal waits a little, because a client may
    /// follow on the heels of the event that lets it in.
    pub(super) fn open_snapshots(&mut self) {
        let view = Arc::clone(&self.cx.view);
        for (client, arrived) in mem::take(&mut self.snapshot_openings) {
            let name = &self.clients[&client].export;
            let target = match view.snapshot_named(name) {
                Some((disk, snapshot)) if view.may_read(self.cx.me.gateway, disk) => {
                    Ok((disk.id, Some(snapshot.id)))
                }
                Some((disk, _)) => Err(OpenError::NotAttachedHere { name: disk.name.clone() }),
                None => Err(OpenError::NotFound { name: name.clone() }),
            };
            if target.is_ok() || self.cx.now - arrived >= self.cx.tuning.patience {
                self.answer_open(client, target);
            } else {
                self.snapshot_openings.push((client, arrived));
            }
        }
    }

    fn answer_open(&mut self, client: ClientId, target: Result<(DiskId, Option<SnapshotId>), OpenError>) {
        let record = self.clients.get_mut(&client).expect("only clients open");
        let result = target.map(|target| {
            record.target = Some(target);
            Export::of(&self.cx.view, &record.export).expect("the export was just found in this view")
        });
        self.cx.out.push_back(Output::Opened { client, result });
    }
}
