//! Tells a worker's clients what a new view says of their disks.

use paddock_gateway::Gateway;
use paddock_membership::Excerpt;

use super::{Clients, LAST_REPLIES_TIMEOUT, Stage};
use crate::{Export, Time};

impl Clients {
    /// Tells the clients of every disk that a snapshot, or the other side of a migration, has read.
    pub(crate) fn announce_outside_reads(&mut self, state: &Excerpt) {
        for (_, client) in self.clients.iter_mut().filter(|(_, it)| it.shown.may_be_remote()) {
            let Some(disk) = state.disk_named(&self.disks.by_key[client.usage.disk].name) else { continue };
            let latest = (state.oldest_writable_generation(disk), disk.drain.as_ref().map(|it| it.since));
            if let Some((sealed, _)) = client.outside_reads.replace(latest).filter(|&it| it != latest)
                && let Stage::Open(frontend) = &mut client.stage
            {
                frontend.announce_outside_read(sealed != latest.0);
            }
        }
    }

    /// Tells the clients of every disk that has grown.
    pub(crate) fn announce_growth(&mut self, now: Time, core: &mut Gateway, state: &Excerpt) {
        let mut to_reconnect = Vec::new();
        for (key, client) in &mut self.clients {
            let export = Export::of(state, &self.disks.by_key[client.usage.disk].name);
            if let (Stage::Open(frontend), Some(export)) = (&mut client.stage, export)
                && export.size > client.size
            {
                client.size = export.size;
                let was_told = frontend.announce_growth(export);
                // A copy never reconnects, and would fail.
                if !was_told && self.reconnect_on_growth && !client.shown.is_copy() {
                    to_reconnect.push(key);
                }
            }
        }
        for key in to_reconnect {
            // A request that waits for its slot would otherwise keep the client from all other slots.
            self.to_hang_up.insert((now + LAST_REPLIES_TIMEOUT, self.clients[key].usage.id));
            self.dismiss(now, core, key);
        }
    }
}
