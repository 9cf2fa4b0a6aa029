//! A process passes its connections to the host's next, its *successor* (succession rule).
//!
//! The cluster sees no restart. The successor has the same session, and goes on in the same generations, so guests wait for
//! no event. That is safe because the old process first *settles*: no request of its own is unacknowledged, and no event that
//! could end a generation or a key is on its way. From then on it emits nothing, and its [`Legacy`] has all else that it knew.
//!
//! The clients have not reconnected, and so have dropped nothing that was under way. Each connection keeps its [`Standing`].

use std::collections::BTreeMap;
use std::ops::Range;

use paddock_admission::{Admissions, Admitted};
use paddock_gateway_types::{ClientId, Ending, Fate};
use paddock_membership::{Disk, Key};
use paddock_quorum_io::quorum::succession::SavedWrites;
use paddock_types::{Generation, Position, Time};
use paddock_wire::{Class, FencingToken};
use serde::{Deserialize, Serialize};

use super::Gateway;
use super::opening::admissions_of;
use crate::attachment::Seal;

/// All that decides what a connection may do. A later release reads this, so a new field goes last, with a default.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Standing {
    pub key: Key,
    admitted: Admitted,
    /// The disk's latest seal that the connection has been judged for.
    sealed: Generation,
    has_written: bool,
    is_overtaken: bool,
    was_read_outside: bool,
    has_had_newer: bool,
    forbidden: Vec<Range<u64>>,
    #[serde(default)]
    read_beside: Vec<Range<u64>>,
}

/// What the workers of a process leave to those of its successor. A later release reads this too.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Legacy {
    /// Of the newest view.
    position: Position,
    /// The highest numbers so far: of stamps, of connections, and of requests. The drives or the state have them.
    sequence: u64,
    serial: u64,
    submitted: u64,
    /// The attached disks, by name.
    disks: BTreeMap<String, SavedDisk>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct SavedDisk {
    served: (FencingToken, Position),
    writes: SavedWrites,
}

/// How far this process has come in passing its disks on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Passing {
    No,
    /// Background jobs start nothing.
    Settling,
    /// A successor may act for this process, so every output is held back.
    Saved,
}

impl Legacy {
    /// Adds another worker's.
    pub fn merge(&mut self, other: Self) {
        self.position = self.position.max(other.position);
        self.sequence = self.sequence.max(other.sequence);
        self.serial = self.serial.max(other.serial);
        self.submitted = self.submitted.max(other.submitted);
        self.disks.extend(other.disks);
    }

    /// A successor with an older view must attach each disk anew, as after a crash.
    pub fn position(&self) -> Position {
        self.position
    }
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
            was_read_outside: client.was_read_outside,
            has_had_newer: client.guard.as_ref().is_some_and(|it| it.has_had_newer),
            forbidden: client.guard.iter().flat_map(|it| it.forbidden.iter()).collect(),
            read_beside: client.read_beside.iter().collect(),
        })
    }

    /// Logs what a successor then need not be told. Guests are served meanwhile. See those events ordered before
    /// [saving](Self::save).
    pub fn prepare_to_save(&mut self, now: Time) {
        self.cx.now = now;
        self.io.prepare_to_save(&mut self.cx, self.disks.keys().copied());
    }

    /// Stops the background jobs. Submit no more requests, and close each connection that is not to be passed on.
    pub fn begin_settling(&mut self) {
        self.passing = Passing::Settling;
        let checked = self.disks.iter().filter(|(_, it)| !it.background_jobs.floor_check.is_done());
        self.timers.extend(checked.map(|(&id, _)| (self.cx.now, id)));
        for (name, admissions) in &mut self.admissions {
            if admissions.stop_awaiting_replacements() {
                self.admission_timers.insert((self.cx.now, name.clone()));
            }
        }
    }

    pub fn is_settled(&self) -> bool {
        let is_settled = |(&id, disk): (_, &crate::attachment::DiskAttachment)| {
            disk.is_settled()
                && self.operations.is_quiesced(id)
                && !self.io.floors.has_unchecked(&self.cx.view, id)
        };
        self.requests.is_empty()
            && self.cx.out.is_empty()
            && self.operations.events.is_empty()
            && self.io.may_save(&self.cx)
            && self.admissions.values().all(Admissions::is_steady)
            && self.disks.iter().all(is_settled)
    }

    /// Call this once the gateway [is settled](Self::is_settled). It then has no output, unless it [goes on](Self::go_on).
    pub fn save(&mut self, now: Time) -> Legacy {
        assert!(self.is_settled(), "a successor would miss what is under way");
        (self.cx.now, self.passing) = (now, Passing::Saved);
        let served = self.disks.iter().filter_map(|(&id, it)| Some((self.cx.view.disk(id)?, it.served()?)));
        let (disks, served): (Vec<_>, Vec<_>) = served.unzip();
        let saved = served.into_iter().zip(self.io.save(&self.cx, &disks));
        let saved = saved.map(|(served, writes)| SavedDisk { served, writes });
        Legacy {
            position: self.cx.view.position(),
            sequence: self.io.sequence(),
            serial: self.latest_serial,
            submitted: self.submitted,
            disks: disks.iter().map(|it| it.name.clone()).zip(saved).collect(),
        }
    }

    /// Calls the succession off. The successor must have ended without acting.
    pub fn go_on(&mut self, now: Time) {
        self.passing = Passing::No;
        self.timers.extend(self.disks.keys().map(|&id| (now, id)));
    }

    /// Call this on every worker of a successor before it gets any client, also on those that inherit none.
    pub fn continue_numbers(&mut self, legacy: &Legacy) {
        self.io.skip_stamps_through(legacy.sequence);
        self.latest_serial = self.latest_serial.max(legacy.serial);
        self.submitted = self.submitted.max(legacy.submitted);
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

    /// How many of those drives have yet to answer.
    pub fn undialled(&self) -> usize {
        self.undialled.len()
    }

    /// Like [`open`](Self::open), for all of an export's inherited connections. Call it before anything else is said of
    /// that export, even if none of its connections has arrived.
    ///
    /// They are admitted at one moment, in their old order. Otherwise one could write before another is guarded against it.
    pub fn inherit(
        &mut self,
        now: Time,
        export: &str,
        legacy: &Legacy,
        mut connections: Vec<(ClientId, Standing)>,
    ) {
        self.cx.now = now;
        connections.sort_by_key(|(_, standing)| standing.admitted.serial);
        for (id, standing) in &connections {
            let Admitted { base, arrival, .. } = &standing.admitted;
            self.add_client(now, *id, export, standing.key, base.as_deref(), *arrival);
            self.clients.get_mut(id).expect("it was just added").inherited = Some(Box::new(standing.clone()));
        }
        let disk = legacy.disks.get(export);
        if let Some(SavedDisk { served: (token, _), writes }) = disk {
            self.io.inherit(&self.cx, token.disk, writes);
            self.timers.insert((now, token.disk));
        }
        if self.cx.view.position() >= legacy.position && self.cx.view.covers_export(export) {
            let admissions = admissions_of(&mut self.admissions, &mut self.cx, export);
            // A key whose connections have not come along has lost them, and nothing else would report that.
            admissions.note_fates(&self.cx, |_| Fate::Unknown);
            admissions.take_in_newcomers(&self.cx, &mut self.latest_serial);
            for (id, standing) in &connections {
                admissions.keep_report(*id, &standing.admitted);
            }
            if let Some(&SavedDisk { served, .. }) = disk {
                self.attachment_under(export, served.0.disk).inherit(served);
            }
        }
        self.review_admissions(export);
    }

    /// Whether a snapshot or a migration's other side may have read the disk since the connection was admitted.
    pub fn was_read_outside(&self, id: ClientId) -> bool {
        self.clients.get(&id).is_some_and(|it| it.was_read_outside)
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
        for bytes in standing.read_beside {
            client.read_beside.insert(bytes);
        }
        client.has_written = standing.has_written;
        // If the gateway was reported gone in between, a snapshot or a migration's destination could read without asking.
        let has_missed_seal = self.cx.view.oldest_writable_generation(disk) > standing.sealed;
        client.is_overtaken =
            standing.is_overtaken || (has_missed_seal && client.may_be_given_up(Seal::Missed));
        client.was_read_outside = standing.was_read_outside
            || has_missed_seal
            || disk.ownership.writer().is_some_and(|it| it.was_shared);
        true
    }
}
