//! A dead connection's writes never land after its client has reconnected.
//!
//! A client that reconnects sends its unanswered writes again, and then newer data. Meanwhile the old
//! connection may still have writes in its socket, and the gateway may not have seen it close. If one of
//! those were started now, it would get a higher stamp than the newer data.
//!
//! So the first request of each new connection puts every other connection to that disk in doubt. The writes
//! of a connection in doubt are withheld until the front end shows that its client was still there *after*
//! that moment, which means that the new connection was not its successor. Requests that were submitted
//! before that moment are safe: they take effect before the new connection's.

use std::mem;

use paddock_types::Time;

use super::{Gateway, Output};
use crate::{ClientId, Io, IoError, Wait, WaitReason};

/// What is known of one connection, for the rule above.
#[derive(Debug, Default)]
pub(super) struct ReconnectGuard {
    usage: Usage,
    doubt: Option<Doubt>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Usage {
    #[default]
    Unused,
    HasRead,
    HasWritten,
}

/// The connection may be dead, and `raised_by` its successor.
#[derive(Debug)]
struct Doubt {
    raised_by: ClientId,
    withheld: Vec<WithheldWrite>,
}

#[derive(Debug)]
struct WithheldWrite {
    tag: u64,
    io: Io,
    since: Time,
}

impl Gateway {
    /// Answers an [`Output::Doubt`]: the client has shown a sign of life since then. Its withheld writes
    /// start.
    pub fn confirm_alive(&mut self, now: Time, client: ClientId, raised_by: ClientId) {
        let Some(record) = self.clients.get_mut(&client) else { return };
        if let Some(doubt) = record.guard.doubt.take_if(|doubt| doubt.raised_by == raised_by) {
            for WithheldWrite { tag, io, .. } in doubt.withheld {
                self.submit(now, client, tag, io);
            }
        }
    }

    /// How many of the client's writes wait for [`Self::confirm_alive`].
    pub fn withheld(&self, client: ClientId) -> usize {
        let doubt = self.clients.get(&client).and_then(|client| client.guard.doubt.as_ref());
        doubt.map_or(0, |doubt| doubt.withheld.len())
    }

    /// Fails the withheld writes of a connection that is over. Closing it does so too.
    pub fn abandon_withheld(&mut self, client: ClientId) {
        let Some(doubt) = self.clients.get_mut(&client).and_then(|it| it.guard.doubt.as_mut()) else {
            return;
        };
        for WithheldWrite { tag, .. } in mem::take(&mut doubt.withheld) {
            self.cx.out.push_back(Output::Done { client, tag, result: Err(IoError::Fenced) });
        }
    }

    /// Notes the connection's first request and its first write. Returns the request, unless it is a write
    /// that must be withheld.
    pub(super) fn withhold_if_in_doubt(&mut self, client: ClientId, tag: u64, io: Io) -> Option<Io> {
        let Some(record) = self.clients.get_mut(&client).filter(|it| matches!(it.target, Some((_, None))))
        else {
            return Some(io);
        };
        let (before, writes) = (record.guard.usage, io.writes());
        let is_first_write = writes && before != Usage::HasWritten;
        if is_first_write {
            record.guard.usage = Usage::HasWritten;
            self.claimants.get_mut(&record.export).expect("an open disk is claimed").note_first_write(client);
        } else if before == Usage::Unused {
            record.guard.usage = Usage::HasRead;
        }
        let io = match &mut record.guard.doubt {
            Some(doubt) if writes => {
                doubt.withheld.push(WithheldWrite { tag, io, since: self.cx.now });
                None
            }
            _ => Some(io),
        };
        if is_first_write {
            let export = record.export.clone();
            self.review_claim(&export);
        }
        if before == Usage::Unused {
            self.doubt_others(client);
        }
        io
    }

    pub(super) fn withheld_waits(&self) -> Vec<Wait> {
        let mut waits = Vec::new();
        for (&client, record) in &self.clients {
            for &WithheldWrite { tag, since, .. } in
                record.guard.doubt.iter().flat_map(|doubt| &doubt.withheld)
            {
                waits.push(Wait {
                    client,
                    tag,
                    export: record.export.clone(),
                    since,
                    reason: WaitReason::ClientProbe,
                });
            }
        }
        waits
    }

    fn doubt_others(&mut self, raised_by: ClientId) {
        let claimant = &self.claimants[&self.clients[&raised_by].export];
        for client in claimant.open_connections().filter(|&other| other != raised_by) {
            let doubt = &mut self.clients.get_mut(&client).expect("a connection is a client").guard.doubt;
            let withheld = doubt.take().map_or_else(Vec::new, |earlier| earlier.withheld);
            *doubt = Some(Doubt { raised_by, withheld });
            self.cx.out.push_back(Output::Doubt { client, raised_by });
        }
    }
}
