//! Tells a worker's clients what a new view says of their disks.

use paddock_gateway::Gateway;
use paddock_membership::Excerpt;
use paddock_types::{Generation, Position};

use super::{Clients, LAST_REPLIES_TIMEOUT, Stage};
use crate::{Export, Time};

impl Clients {
    /// Tells the export's clients if it has grown, or if a snapshot or the other side of a migration has read it.
    pub(crate) fn announce(&mut self, now: Time, core: &mut Gateway, name: &str) {
        for key in self.disks.clients_of(name).to_vec() {
            let client = &mut self.clients[key];
            if let Some(latest) = outside_reads(core.view(), name).filter(|_| client.shown.may_be_remote())
                && let Some((sealed, _)) = client.outside_reads.replace(latest).filter(|&it| it != latest)
                && let Stage::Open(frontend) = &mut client.stage
            {
                frontend.announce_outside_read(sealed != latest.0);
            }
            if let Some(export) = Export::of(core.view(), name) {
                let export = Export { read_only: client.is_read_only, ..export };
                self.tell_size(now, core, key, export);
            }
        }
    }

    pub(super) fn tell_size(&mut self, now: Time, core: &mut Gateway, key: usize, export: Export) {
        let client = &mut self.clients[key];
        if let Stage::Open(frontend) = &mut client.stage
            && export.size > client.size
        {
            client.size = export.size;
            // A copy never reconnects, and would fail.
            client.has_missed_growth = !frontend.announce_growth(export) && !client.shown.is_copy();
            if client.has_missed_growth && self.reconnect_on_growth {
                self.have_reconnect(now, core, key);
            }
        }
    }

    /// Hangs up on the export's clients that have not been told of its growth, and returns how many they are.
    pub(crate) fn reconnect_grown(&mut self, now: Time, core: &mut Gateway, name: &str) -> usize {
        let mut keys = self.disks.clients_of(name).to_vec();
        keys.retain(|&key| {
            self.clients[key].has_missed_growth && matches!(self.clients[key].stage, Stage::Open(_))
        });
        for &key in &keys {
            self.have_reconnect(now, core, key);
        }
        keys.len()
    }

    fn have_reconnect(&mut self, now: Time, core: &mut Gateway, key: usize) {
        // A request that waits for its slot would otherwise keep the client from all other slots.
        self.to_hang_up.insert((now + LAST_REPLIES_TIMEOUT, self.clients[key].usage.id));
        self.dismiss(now, core, key);
    }
}

/// Changes with each snapshot of the disk, and with each read for which a migration's destination asks its source.
pub(super) fn outside_reads(state: &Excerpt, name: &str) -> Option<(Generation, Option<Position>)> {
    let disk = state.disk_named(name)?;
    Some((state.oldest_writable_generation(disk), disk.drain.as_ref().map(|it| it.since)))
}
