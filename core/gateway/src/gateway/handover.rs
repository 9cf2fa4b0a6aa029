//! A migration to a new process on the same host. This gateway serves both sides, so the new one reads at once.
//!
//! Its first write waits until the log has moved the disk, which fences the old one. Otherwise that write could land
//! although the operator was told that the migration is cancelled.

use std::mem;

use super::{Gateway, Output};
use crate::{ClientId, Io};

impl Gateway {
    /// Returns the request unless it must wait. Those behind a write wait too, and so keep their order.
    pub(super) fn hold_for_handover(&mut self, id: ClientId, tag: u64, io: Io) -> Option<Io> {
        let Some(client) = self.clients.get_mut(&id) else { return Some(io) };
        let Some(held) = client.held.as_mut().filter(|held| io.writes() || !held.is_empty()) else {
            return Some(io);
        };
        if client.has_left {
            self.cx.out.push_back(Output::Superseded { client: id, tag });
        } else {
            held.push((tag, io));
            self.ask_for_handover(id);
        }
        None
    }

    /// The client has gone, and repeats its requests if it comes back.
    pub(super) fn drop_held(&mut self, id: ClientId) {
        self.withdraw_held(id, |client, tag| Output::Superseded { client, tag }, |_| true);
    }

    /// Drops the chosen requests that wait, so that they do not move the disk.
    pub(super) fn withdraw_held(
        &mut self,
        id: ClientId,
        answer: fn(ClientId, u64) -> Output,
        is_meant: impl Fn(u64) -> bool,
    ) {
        let held = self.clients.get_mut(&id).and_then(|client| client.held.as_mut());
        let Some(held) = held.filter(|held| !held.is_empty()) else { return };
        self.cx.out.extend(held.extract_if(.., |(tag, _)| is_meant(*tag)).map(|(tag, _)| answer(id, tag)));
        if !held.iter().any(|(_, io)| io.writes()) {
            for (tag, io) in mem::take(held) {
                self.submit(self.cx.now, id, tag, io);
            }
        }
        self.ask_for_handover(id);
    }

    /// Starts or fails the requests of the export's clients that are standbys no more.
    pub(super) fn release_held(&mut self, export: &str) {
        let Some(admissions) = self.admissions.get(export) else { return };
        let is_due =
            |&id: &ClientId| self.clients[&id].held.is_some() && !admissions.is_local_standby(&self.cx, id);
        for id in Vec::from_iter(admissions.connections().filter(is_due)) {
            let held = self.clients.get_mut(&id).and_then(|client| client.held.take());
            for (tag, io) in held.into_iter().flatten() {
                self.submit(self.cx.now, id, tag, io);
            }
        }
    }

    fn ask_for_handover(&mut self, id: ClientId) {
        let client = &self.clients[&id];
        let (export, has_write) =
            (client.export.clone(), client.held.as_ref().is_some_and(|it| !it.is_empty()));
        self.admissions.get_mut(&export).expect("an open disk has admissions").set_wants_disk(id, has_write);
        self.report_keys(&export);
    }
}
