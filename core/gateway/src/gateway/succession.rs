//! A process passes its connections to the host's next, its *successor* (succession rule).
//!
//! The cluster sees an ordinary restart. The old process detaches its disks, and the successor has each key admitted and
//! each disk attached anew, so a generation has one writer whichever of them dies when. But the clients have not
//! reconnected, and so have dropped nothing that was under way. Each connection therefore keeps its [`Standing`].

use std::ops::Range;

use paddock_admission::Admitted;
use paddock_gateway_types::{ClientId, Ending};
use paddock_membership::{Disk, Key};
use paddock_types::{Generation, Time};
use paddock_wire::Class;
use serde::{Deserialize, Serialize};

use super::Gateway;
use crate::attachment::{DiskAttachment, Seal};

/// All that decides what a connection may do. A later release reads this, so a new field goes last, with a default.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Standing {
    pub key: Key,
    admitted: Admitted,
    /// The disk's latest seal that the connection has been judged for.
    sealed: Generation,
    has_written: bool,
    is_overtaken: bool,
    was_drained: bool,
    has_had_newer: bool,
    forbidden: Vec<Range<u64>>,
}

impl Gateway {
    /// `None` for a connection that must end with this process. Ask only while the client has no request here, and
    /// submit none afterwards.
    pub fn standing(&self, id: ClientId) -> Option<Standing> {
        let client =
            self.clients.get(&id).filter(|it| !it.guard.as_ref().is_some_and(|it| it.is_superseded))?;
        Some(Standing {
            key: client.key,
            admitted: self.admissions.get(&client.export)?.admitted(id)?,
            sealed: self.cx.view.oldest_writable_generation(self.cx.view.disk(client.target?.0)?),
            has_written: client.has_written,
            is_overtaken: client.is_overtaken,
            was_drained: client.was_drained,
            has_had_newer: client.guard.as_ref().is_some_and(|it| it.has_had_newer),
            forbidden: client.guard.iter().flat_map(|it| it.forbidden.iter()).collect(),
        })
    }

    /// Detaches every disk, and leaves the keys of the remaining connections attached for the successor.
    pub fn let_go(&mut self, now: Time) {
        (self.cx.now, self.is_letting_go) = (now, true);
        self.prepare_to_stop();
        for name in Vec::from_iter(self.admissions.keys().cloned()) {
            self.review_admissions(&name);
        }
    }

    /// Whether the successor will find every disk clean.
    pub fn has_let_go(&self) -> bool {
        self.disks.values().all(DiskAttachment::is_dispensable) && self.io.tracker.is_quiet()
    }

    /// Opens the links that these exports will need, while the predecessor still serves them. A drive serves a new link
    /// only after its next heartbeat, so this asks for that, and hastens none.
    pub fn dial_replicas(&mut self, now: Time, exports: &[String]) {
        self.cx.now = now;
        let view = &self.cx.view;
        let disks =
            exports.iter().filter_map(|name| Some(view.export_status(name, self.cx.me.gateway)?.disk));
        let slots = disks.flat_map(Disk::slots).filter_map(|id| view.slot(id));
        self.undialled = slots.flat_map(|slot| slot.occupants()).filter(|&it| view.is_present(it)).collect();
        self.io.heartbeats.ask(&mut self.cx, &self.undialled, Class::Background);
    }

    pub fn has_dialled(&self) -> bool {
        self.undialled.is_empty()
    }

    /// Like [`open`](Self::open), for all of an export's inherited connections. Call it before anything else is said of
    /// that export.
    ///
    /// They are admitted at one moment, in their old order. Otherwise one could write before another is guarded against it.
    pub fn inherit(&mut self, now: Time, export: &str, mut connections: Vec<(ClientId, Standing)>) {
        connections.sort_by_key(|(_, standing)| standing.admitted.serial);
        for (id, standing) in connections {
            let Admitted { base, arrival, .. } = &standing.admitted;
            self.add_client(now, id, export, standing.key, base.as_deref(), *arrival);
            self.clients.get_mut(&id).expect("it was just added").inherited = Some(Box::new(standing));
        }
        self.review_admissions(export);
    }

    /// Whether the other side of a migration may have read the disk since the client last wrote.
    pub fn was_drained(&self, id: ClientId) -> bool {
        self.clients.get(&id).is_some_and(|it| it.was_drained)
    }

    /// Gives a connection that has just been admitted its standing, if it is inherited. Returns false, and ends its
    /// admission, if it may not go on.
    pub(super) fn restore_standing(&mut self, id: ClientId) -> bool {
        let Some(standing) = self.clients[&id].inherited.clone() else { return true };
        let admissions =
            self.admissions.get_mut(&self.clients[&id].export).expect("it has admitted the client");
        let may_go_on =
            admissions.continue_use(id, &standing.admitted, |it| self.clients[&it].inherited.is_some());
        let client = self.clients.get_mut(&id).expect("it was just found");
        let Some((disk, _)) = client.target.filter(|_| may_go_on) else {
            admissions.disconnect(id, Ending::Lost);
            client.target = None;
            return false;
        };
        let disk = self.cx.view.disk(disk).expect("it was admitted in this view");
        if let Some(guard) = &mut client.guard {
            guard.has_had_newer |= standing.has_had_newer;
            for bytes in standing.forbidden {
                guard.forbidden.insert(bytes);
            }
        }
        client.has_written = standing.has_written;
        // While neither process had the disk, a snapshot or a migration's destination could read it without asking.
        let has_missed_seal = self.cx.view.oldest_writable_generation(disk) > standing.sealed;
        client.is_overtaken =
            standing.is_overtaken || (has_missed_seal && client.may_be_given_up(Seal::Missed));
        client.was_drained = standing.was_drained || disk.ownership.writer().is_some_and(|it| it.was_shared);
        true
    }
}
