//! Keeps clients and disks in line with the view: who has opened what, and what each disk does next.

use std::mem;
use std::sync::Arc;

use paddock_membership::Disk;
use paddock_types::DiskId;

use super::{Gateway, Output};
use crate::attachment::{Attached, Opener};
use crate::subject::Subject;
use crate::{Export, IoError, OpenError};

impl Gateway {
    /// Takes each client to the disk or snapshot that it named, if the view has one by now that this
    /// gateway may use. A refusal waits a little, since a client may follow on the heels of the event.
    pub(super) fn greet_strangers(&mut self) {
        let (view, me) = (Arc::clone(&self.cx.view), self.cx.me.gateway);
        for (name, opener @ Opener { client, .. }) in mem::take(&mut self.strangers) {
            let (disk, snapshot) = (view.disk_named(&name), view.snapshot_named(&name));
            if let Some(disk) = disk.filter(|disk| disk.is_open_to(me)).map(|disk| disk.id) {
                self.clients.insert(client, (disk, None));
                self.disks.entry(disk).or_insert_with(|| Attached::new(name)).openers.push(opener);
                self.tend(disk);
            } else if let Some((disk, snapshot)) = snapshot.filter(|(disk, _)| view.may_read(me, disk)) {
                self.clients.insert(client, (disk.id, Some(snapshot.id)));
                let result = Ok(Export { size: snapshot.size, read_only: true });
                self.cx.out.push_back(Output::Opened { client, result });
            } else if self.cx.now - opener.since >= self.cx.tuning.patience {
                let error = match disk.or(snapshot.map(|(disk, _)| disk)) {
                    Some(disk) => OpenError::NotAttachedHere { name: disk.name.clone() },
                    None => OpenError::NotFound { name },
                };
                self.cx.out.push_back(Output::Opened { client, result: Err(error) });
            } else {
                self.strangers.push((name, opener));
            }
        }
    }

    /// Brings one disk's attachment, operations and upkeep into line with the view.
    pub(super) fn tend(&mut self, id: DiskId) {
        let Some(mut attached) = self.disks.remove(&id) else { return };
        let (view, earlier) = (Arc::clone(&self.cx.view), attached.subject());
        if attached.observe(self.cx.me, view.disk(id)) {
            attached.upkeep.end_sweep(&mut self.links, &mut self.operations);
            attached.deferred.splice(..0, self.operations.leave_generation(&mut self.links, id));
            if let (Some(earlier), None) = (earlier, attached.subject()) {
                self.fence_clients(&mut attached, earlier);
            }
        }
        if !view.disk(id).is_some_and(|disk| disk.is_open_to(self.cx.me.gateway)) {
            self.estrange_openers(&mut attached);
        }
        if let Some(disk) = view.disk(id) {
            self.start_deferred(&mut attached, disk);
            self.advance(&mut attached, disk);
        }
        if !attached.is_unused() {
            self.disks.insert(id, attached);
        }
    }

    fn fence_clients(&mut self, attached: &mut Attached, lost: Subject) {
        for client in attached.clients.drain(..) {
            self.clients.remove(&client);
        }
        for (_, owner) in attached.deferred.drain(..) {
            self.operations.fail(owner, lost, IoError::Fenced);
        }
    }

    /// Stops at the first piece that must still wait, so that none overtakes another.
    fn start_deferred(&mut self, attached: &mut Attached, disk: &Disk) {
        let admitted =
            attached.deferred.iter().take_while(|(piece, _)| attached.admits(&self.cx, disk, piece)).count();
        let Some(subject) = attached.subject() else { return };
        for (piece, owner) in attached.deferred.drain(..admitted) {
            self.operations.start(&self.cx, subject, piece, owner);
        }
    }

    /// Lets the upkeep and the attachment each take a step, and notes when they want the next.
    fn advance(&mut self, attached: &mut Attached, disk: &Disk) {
        let upkeep = attached
            .has_leisure(&self.cx, disk)
            .then(|| attached.upkeep.advance(&mut self.cx, &mut self.links, &mut self.operations, disk));
        let act = attached.act(&mut self.cx, disk, self.operations.has_drained(disk.id));
        self.timers.extend(upkeep.flatten().into_iter().chain(act).map(|at| (at, disk.id)));
    }

    /// The disk is gone or is not for this gateway, but either may be about to change.
    fn estrange_openers(&mut self, attached: &mut Attached) {
        for opener in attached.openers.drain(..) {
            self.clients.remove(&opener.client);
            self.strangers.push((attached.name.clone(), opener));
        }
    }
}
