//! What becomes of a client that has stalled, has been dismissed, or has gone.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::time::Duration;

use paddock_gateway::{Fate, Gateway};

use super::{Client, Clients, Stage, key_of};
use crate::budget::DiskBudget;
use crate::{Disconnect, Ending, Key, Time, keys};

/// Applies only while the worker is out of memory, or stalled clients keep all of a disk's from another. Otherwise
/// a client may stall for as long as it likes, since a paused VM looks just the same.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);

impl Clients {
    /// Hangs up on a client, but answers its requests in flight first.
    pub(super) fn dismiss(&mut self, now: Time, core: &mut Gateway, key: usize) {
        let client = &mut self.clients[key];
        client.is_dismissed = true;
        core.hurry(now, client.usage.id);
        match client.stage {
            Stage::Opening(_) => self.disconnect(now, core, key, &Disconnect::Left),
            Stage::Open(_) => self.to_send.push(key),
            Stage::Disconnected(_) => {}
        }
    }

    pub(super) fn disconnect_overdue_clients(&mut self, now: Time, core: &mut Gateway) {
        while let Some(&(_, id)) = self.to_hang_up.first().filter(|&&(due, _)| due <= now) {
            self.to_hang_up.pop_first();
            let client = self.clients.get(key_of(id)).filter(|client| client.usage.id == id);
            if client.is_some_and(|client| matches!(client.stage, Stage::Open(_))) {
                self.disconnect(now, core, key_of(id), &Disconnect::Left);
            }
        }
    }

    /// The clients that may have a request, and whose disk has no memory for it.
    pub(super) fn short_of_memory(&self) -> impl Iterator<Item = &Client> {
        let waiting = self.to_receive.iter().map(|key| &self.clients[key]);
        waiting.filter(|client| self.disks.by_key[client.usage.disk].budget.is_exhausted())
    }

    /// The stalled clients that hold memory which others need.
    pub(super) fn stalled_in_the_way(&self, now: Time) -> Vec<usize> {
        let has_stalled = |key: &usize| self.clients[*key].has_stalled(now);
        if self.resources.budget.is_exhausted() {
            return self.clients.iter().map(|(key, _)| key).filter(has_stalled).collect();
        }
        if self.short_of_memory().next().is_none() {
            return Vec::new();
        }
        let waiting = self.short_of_memory().filter(|client| client.stalled_since().is_none());
        BTreeSet::from_iter(waiting.map(|client| client.usage.disk))
            .into_iter()
            .map(|disk| self.disks.clients_of(&self.disks.by_key[disk].name))
            .map(|keys| Vec::from_iter(keys.iter().copied().filter(has_stalled)))
            .filter(|keys| {
                DiskBudget::is_exhausted_by(keys.iter().map(|&key| &self.clients[key].usage.budget))
            })
            .flatten()
            .collect()
    }

    /// A process that shuts only its own half of the socket still waits for its answers. Anything else may be a proxy that
    /// passes a close on in that way, unless a goodbye comes last.
    pub(super) fn note_end_of_input(&mut self, core: &mut Gateway, key: usize, is_closed: bool) {
        let Client { stage: Stage::Open(frontend), shown, usage, .. } = &mut self.clients[key] else {
            return;
        };
        if !is_closed && shown.is_unseen() && frontend.ends_with_goodbye() {
            core.note_last_request(usage.id);
        } else if is_closed || shown.process().is_none() {
            core.note_hang_up(usage.id);
        }
    }

    /// A new connection may be that of a client whose earlier one has died unseen, and would keep it out.
    ///
    /// If the new one gets through from an address that leaves the earlier one unanswered, that is dead. TCP would find
    /// out only at its next attempt, which after an outage is up to two minutes away.
    pub(super) fn test_earlier_connections(
        &mut self,
        now: Time,
        core: &mut Gateway,
        name: &str,
        shown: Key,
        address: Option<IpAddr>,
    ) {
        for key in self.disks.clients_of(name).to_vec() {
            let client = &self.clients[key];
            let Stage::Open(frontend) = &client.stage else { continue };
            let is_in_the_way = client.arrival.address == address && core.is_sole_connection(client.usage.id);
            if client.shown == shown && is_in_the_way && frontend.is_unreachable() {
                self.disconnect(now, core, key, &Disconnect::Unreachable);
            } else if client.shown.is_alike(shown) {
                frontend.test_connection();
            }
        }
    }

    /// Hangs up on a client at once. The I/O that it has submitted runs to its end, unless it gives that up.
    pub(super) fn disconnect(&mut self, now: Time, core: &mut Gateway, key: usize, reason: &Disconnect) {
        let client = &mut self.clients[key];
        reason.log(&self.disks.by_key[client.usage.disk].name);
        let has_ended = client.has_ended();
        let gives_up = matches!(&client.stage, Stage::Open(frontend) if frontend.gives_up_at_end());
        if matches!(&client.stage, Stage::Open(frontend) if frontend.has_closed_socket()) {
            core.note_closed_socket(client.usage.id);
        }
        let ending = match &mut client.stage {
            Stage::Open(frontend) => {
                let seen = frontend.ending();
                if seen == Ending::Closed || frontend.has_left_stopped() {
                    core.note_orderly_end(client.usage.id);
                }
                match seen {
                    Ending::Lost if has_ended => Ending::Closed,
                    Ending::Broken if client.shown.process().is_some_and(keys::is_ending) => Ending::Closed,
                    ending => ending,
                }
            }
            Stage::Opening(_) => Ending::Lost,
            Stage::Disconnected(ending) => *ending,
        };
        client.stage = Stage::Disconnected(ending);
        core.note_hang_up(client.usage.id);
        if ending == Ending::Closed && !client.usage.is_idle() {
            core.begin_closing(now, client.usage.id);
        }
        if gives_up {
            self.context(now, core, key).1.give_up(|_| true);
        }
        self.remove_if_finished(now, core, key);
    }

    /// The key's client has said goodbye on another connection than the one with its requests, which it has ended first.
    pub(crate) fn note_goodbye(&mut self, now: Time, core: &mut Gateway, name: &str, shown: Key) {
        self.disconnect_dead_clients(now, core, name);
        for &key in self.disks.clients_of(name) {
            let client = &mut self.clients[key];
            if client.shown == shown && matches!(client.stage, Stage::Disconnected(_)) {
                client.stage = Stage::Disconnected(Ending::Closed);
                core.begin_closing(now, client.usage.id);
            }
        }
        core.note_goodbye(now, name, shown);
    }

    /// Closes and forgets a client that is disconnected and has no I/O in flight.
    pub(super) fn remove_if_finished(&mut self, now: Time, core: &mut Gateway, key: usize) {
        let (&mut Stage::Disconnected(ending), mut context) = self.context(now, core, key) else { return };
        context.release_unused();
        if !context.usage.is_idle() {
            self.may_receive = true;
            return;
        }
        context.core.close(now, context.usage.id, ending);
        context.core.note_fates(now, &context.disk.name, keys::fate_of);
        self.disks.remove_client(self.clients.remove(key).usage.disk, key);
        self.to_receive.remove(key);
        self.ending.remove(key);
        self.to_send.remove(key);
        self.may_receive = true;
    }
}

impl Client {
    /// Whether the client was a process that has ended, and so has closed, whatever its socket shows.
    pub(super) fn has_ended(&self) -> bool {
        keys::fate_of(self.shown) == Fate::Ended
    }

    /// Whether the client has tied up memory for too long.
    fn has_stalled(&self, now: Time) -> bool {
        self.stalled_since().is_some_and(|since| now - since >= STALL_TIMEOUT)
    }

    fn stalled_since(&self) -> Option<Time> {
        let Stage::Open(frontend) = &self.stage else { return None };
        frontend.stalled_since()
    }
}
