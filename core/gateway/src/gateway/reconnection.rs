//! A write of a connection that its client has given up never lands on newer data.
//!
//! A client that gives a connection up sends its unanswered writes again on another, and then newer data.
//! Meanwhile the old connection may still have writes in its socket, in the network or in a proxy. If one of
//! those were started now, it would get a higher stamp than the newer data. Nothing tells the gateway which
//! connection was given up: a close can be lost, and a proxy answers in its client's place.
//!
//! But hanging up is always safe, since a client that is still there reconnects and sends its writes again.
//! And a connection's writes were all sent after it was opened. So one rule is enough: **a connection may not
//! write bytes that another has written, or a newer one has read, since it was opened.** One that tries is
//! *superseded*. Requests that it submitted before are safe, because overlapping requests take effect in the
//! order of their submission.
//!
//! Reads count because a guest that has crashed repeats nothing, and the next one must not see a block change. A block
//! status counts as a read, because a client that is told of a hole does not read it.
//!
//! A snapshot, a migration's other side and a reader's token make *outside reads*, which are no part of that
//! connection's client. Holding their bytes against it would hang up on sound writers. So they have a rule of their
//! own: **after an outside read, an earlier connection writes nothing once it may have been given up.** Each write asks
//! that anew, since the gateway may learn only later that the client has closed or reconnected.
//!
//! Anybody may be given a reader's token, and a newer connection may be just another of fio's jobs. So a reader costs a
//! connection that has not ended only the bytes that it has read.

use std::collections::BTreeSet;
use std::ops::Range;

use paddock_gateway_types::{ClientId, Io, IoError};
use paddock_membership::{Disk, Key, Program};
use paddock_types::Time;

use super::byte_ranges::ByteRanges;
use super::opening::Client;
use super::{Gateway, Output};
use crate::attachment::Seal;

/// What is known of one connection that may write, for the rule above.
#[derive(Debug, Default)]
pub(super) struct ReconnectGuard {
    /// The disk's other connections that may write, by whether they were opened before this one.
    older: Vec<ClientId>,
    newer: Vec<ClientId>,
    /// A newer connection has been opened, although it may have ended since.
    pub(super) has_had_newer: bool,
    /// What this connection may no longer write.
    pub(super) forbidden: ByteRanges,
    pub(super) is_superseded: bool,
}

impl Gateway {
    /// Says that a client no longer waits for the requests with these tags, and submits again any that it still wants.
    /// Like the writes of a connection that has ended, they then do not outlast a snapshot or a destination's read.
    pub fn give_up(&mut self, now: Time, client: ClientId, has_given_up: impl Fn(u64) -> bool) {
        self.cx.now = now;
        self.withdraw_held(
            client,
            |client, tag| Output::Done { client, tag, result: Err(IoError::Fenced) },
            &has_given_up,
        );
        let given_up = (self.requests.iter())
            .filter(|(_, request)| request.client == client && has_given_up(request.tag))
            .map(|(number, _)| number);
        let given_up = BTreeSet::from_iter(given_up);
        for &number in &given_up {
            self.requests.get_mut(number).expect("it was just listed").is_given_up = true;
        }
        self.withdraw_given_up(&given_up);
        if let Some((disk, None)) = self.clients.get(&client).and_then(|client| client.target) {
            self.timers.insert((now, disk));
        }
    }

    /// Makes the rule above hold between a connection that has just been admitted and the others.
    pub(super) fn begin_guarding(&mut self, client: ClientId) {
        let admissions = &self.admissions[&self.clients[&client].export];
        let mut older = Vec::new();
        // The two sides of a migration on this host never write at the same time.
        let is_same_side =
            |other: &ClientId| self.clients[other].held.is_some() == self.clients[&client].held.is_some();
        for other in Vec::from_iter(admissions.open_connections().filter(is_same_side)) {
            if let Some(guard) = self.guard(other) {
                guard.newer.push(client);
                guard.has_had_newer = true;
                older.push(other);
            }
        }
        let record = self.clients.get_mut(&client).expect("it has just been admitted");
        record.guard = Some(ReconnectGuard { older, ..ReconnectGuard::default() });
    }

    pub(super) fn end_guarding(&mut self, client: ClientId) {
        let Some(ended) = self.clients.get_mut(&client).and_then(|record| record.guard.take()) else {
            return;
        };
        for other in [ended.older, ended.newer].concat() {
            if let Some(guard) = self.guard(other) {
                guard.older.retain(|&it| it != client);
                guard.newer.retain(|&it| it != client);
            }
        }
    }

    /// Whether the request may start. If so, it is held against the disk's other connections.
    pub(super) fn passes_guard(&mut self, client: ClientId, io: &Io) -> bool {
        let is_leftover = io.writes() && self.has_made_way(client);
        let bytes = io.offset()..io.offset().saturating_add(io.length().into());
        if !io.writes() {
            self.note_read(client, &bytes);
        }
        let Some(record) = self.clients.get_mut(&client).filter(|it| it.target.is_some()) else {
            return true;
        };
        record.is_overtaken |= record.was_read_outside && record.may_be_given_up(Seal::Ordinary);
        record.is_overtaken |= io.writes() && record.may_surprise_reader(&bytes);
        // Jobs have no guard. One that has gone with writes unread was killed, and another may have taken its bytes on.
        record.is_overtaken |=
            record.has_left && matches!(record.key, Key::Process(_, Program::Jobs) | Key::Shared);
        let is_overtaken = io.writes() && record.is_overtaken;
        let Some(guard) = &mut record.guard else { return !is_overtaken };
        guard.is_superseded |=
            is_overtaken || is_leftover || (io.writes() && guard.forbidden.overlaps(&bytes));
        if guard.is_superseded {
            return false;
        }
        let (older, newer) = match io {
            Io::Write { .. } | Io::Zero { .. } => (guard.older.clone(), guard.newer.clone()),
            Io::Read { .. } | Io::Status { .. } | Io::Changes { .. } => (guard.older.clone(), Vec::new()),
        };
        for &other in older.iter().chain(&newer) {
            if let Some(guard) = self.guard(other) {
                guard.forbidden.insert(bytes.clone());
            }
        }
        true
    }

    /// A read is an outside read for each writer that the reader's guard does not cover.
    fn note_read(&mut self, id: ClientId, bytes: &Range<u64>) {
        let is_outside = |it: &&Client| !it.may_write || it.held.is_some();
        let Some(reader) = self.clients.get(&id).filter(is_outside) else { return };
        let Some((_, None)) = reader.target else { return };
        let connections = self.admissions[&reader.export].open_connections();
        let is_standby = reader.held.is_some();
        for other in connections {
            if let Some(other) = self.clients.get_mut(&other).filter(|it| !(is_standby && it.held.is_some()))
            {
                if is_standby {
                    other.note_outside_read();
                } else if other.may_write {
                    other.read_beside.insert(bytes.clone());
                }
            }
        }
    }

    /// Whether the connection has ended, and a newer one has yet to write. What it has left unread is then dropped, as
    /// it would have been had its end arrived first. Otherwise those writes would cost its successor the connection.
    fn has_made_way(&self, client: ClientId) -> bool {
        let is_successor = |newer| self.clients.get(newer).is_some_and(|it| !it.has_written);
        let left = self.clients.get(&client).filter(|record| record.has_left);
        left.and_then(|record| record.guard.as_ref())
            .is_some_and(|guard| guard.newer.iter().any(is_successor))
    }

    /// Gives up the writes of the connections that may have been given up before a snapshot, which lacks them. That
    /// goes both for those that are unanswered, and for those that have yet to arrive.
    ///
    /// If the seal was missed, such a write may be an orphan on one replica. But the disk became unclean when this
    /// gateway lost it, and was checked before the snapshot, so the disk and the snapshot agree on whether it happened.
    pub(super) fn abandon_overtaken_writes(&mut self, disk: &Disk, seal: Seal) {
        let sealed = self.cx.view.oldest_writable_generation(disk);
        self.note_outside_read(&disk.name, |client| client.admitted_in < sealed);
        self.abandon_writes(&disk.name, |client| client.admitted_in < sealed && client.may_be_given_up(seal));
    }

    /// Does the same at a migration's source whose destination may have read without waiting for it.
    pub(super) fn abandon_bypassed_writes(&mut self, disk: &Disk) {
        let is_suspect = |client: &Client| client.key.may_be_remote();
        self.abandon_writes(&disk.name, |client| client.admitted_in < disk.generation && is_suspect(client));
        self.abandon_left_writes(disk);
    }

    /// Gives up the writes of the connections that have ended. At a migration's destination, one of those would
    /// otherwise take the disk from a source that has gone on with it.
    pub(super) fn abandon_left_writes(&mut self, disk: &Disk) {
        self.abandon_writes(&disk.name, |client| client.has_left);
    }

    /// A seal or a drain waits only for the writes that have been submitted. Others may still be in a socket or in the
    /// network.
    pub(super) fn note_outside_read(&mut self, export: &str, is_earlier: impl Fn(&Client) -> bool) {
        for client in self.clients.values_mut().filter(|it| it.export == export && is_earlier(it)) {
            client.note_outside_read();
        }
    }

    fn abandon_writes(&mut self, export: &str, is_overtaken: impl Fn(&Client) -> bool) {
        for client in self.clients.values_mut().filter(|client| client.export == export && client.may_write) {
            client.is_overtaken |= is_overtaken(client);
        }
        let writes = (self.requests.iter())
            .filter(|(_, request)| request.writes && self.scheduler.export_of(request.flow) == export)
            .map(|(number, request)| (number, request.client));
        for (number, client) in Vec::from_iter(writes) {
            let request = self.requests.get_mut(number).expect("it was just listed");
            request.is_abandoned |= request.is_given_up;
            if self.clients.get(&client).is_none_or(|client| client.is_overtaken) {
                request.is_abandoned = true;
                if let Some(guard) = self.guard(client) {
                    guard.is_superseded = true;
                }
            }
        }
    }

    pub(super) fn is_abandoned(&self, request: u64) -> bool {
        self.requests.get(request).is_some_and(|request| request.is_abandoned)
    }

    fn guard(&mut self, client: ClientId) -> Option<&mut ReconnectGuard> {
        self.clients.get_mut(&client)?.guard.as_mut()
    }
}

impl Client {
    pub(super) fn note_outside_read(&mut self) {
        self.was_read_outside |= self.may_write;
    }

    /// Whether a write of these bytes may have been given up before a reader's read. The close of a process that the
    /// gateway sees would have arrived.
    fn may_surprise_reader(&self, bytes: &Range<u64>) -> bool {
        if self.has_gone() {
            !self.read_beside.is_empty()
        } else {
            self.key.is_unseen() && self.may_be_given_up(Seal::Ordinary) && self.read_beside.overlaps(bytes)
        }
    }

    fn has_gone(&self) -> bool {
        self.has_left && !self.awaits_answers
    }

    /// A remote client can give its connection up unseen. It is taken to have done so if it may have reconnected, or
    /// if this gateway was gone for long enough to miss a snapshot. Either alone is too little against any other
    /// client, whose close would have arrived.
    pub(super) fn may_be_given_up(&self, seal: Seal) -> bool {
        let has_had_newer = self.guard.as_ref().is_some_and(|guard| guard.has_had_newer);
        let is_missed = seal == Seal::Missed;
        let is_suspect =
            if self.key.may_be_remote() { has_had_newer || is_missed } else { has_had_newer && is_missed };
        self.has_gone() || is_suspect
    }
}
