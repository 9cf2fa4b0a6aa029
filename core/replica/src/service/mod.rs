//! Answers requests: `admit` checks each and submits it to the store, and `respond` builds the reply. A
//! request that will soon be admissible is held, and retried.
//!
//! The write-barrier rule rests on two things. First, the store makes a read or a barrier wait for the writes
//! submitted before it. Second, a reply that reveals the store's contents passes the epoch check again just
//! before it is sent.
//!
//! Debug-level trace events say why a request is held or refused.

mod admit;
mod respond;

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::sync::Arc;

use paddock_membership::Entry;
use paddock_store_api::BlockStore;
use paddock_types::{Epoch, Peer, Position, Time};
use paddock_wire::{Refusal, Reply, ReplyBody, Request, RequestBody};

use self::admit::admit;
use self::respond::build_reply;
use crate::Output;
use crate::context::{Context, StoreResult};
use crate::fair_shares::FairShares;
use crate::fencing::Blocked;
use crate::job::{AdmittedRequest, ReplyAddress};
use crate::rejoin::Rejoin;
use crate::resync::Resync;

/// The most log entries that a refusal carries. A gateway that is behind is refused by hundreds of nodes at
/// once, so it should fetch anything larger from only one of them.
const MAX_ENTRY_BYTES_PER_REFUSAL: usize = 8 << 10;

/// Who sent a request, and over which link its reply returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Caller {
    pub link: u64,
    pub peer: Peer,
}

#[derive(Debug, Default)]
pub(crate) struct Service {
    /// Requests that wait for a log entry, a rejoin or a resync, oldest first.
    held: VecDeque<Held>,
    held_bytes: FairShares,
    /// The position up to which each link has been sent log entries, so that a burst of refusals carries them
    /// once.
    entries_sent: BTreeMap<u64, Position>,
}

#[derive(Debug)]
struct Held {
    caller: Caller,
    request: Request,
    until: Time,
}

/// The rest of the replica, as far as answering needs it.
pub(crate) struct ServiceContext<'a, S> {
    pub cx: &'a mut Context<S>,
    pub rejoin: &'a Rejoin,
    /// `None` unless the node has rejoined.
    pub resync: Option<&'a mut Resync>,
}

impl Service {
    pub(crate) fn request(
        &mut self,
        parts: &mut ServiceContext<impl BlockStore>,
        caller: Caller,
        request: Request,
    ) {
        let until = parts.cx.now + parts.cx.tuning.hold_timeout;
        self.try_request(parts, Held { caller, request, until });
    }

    /// Tries every held request again. Call it after anything that a request may be waiting for.
    pub(crate) fn retry_held(&mut self, parts: &mut ServiceContext<impl BlockStore>) {
        self.held_bytes = FairShares::default();
        for held in mem::take(&mut self.held) {
            self.try_request(parts, held);
        }
    }

    pub(crate) fn forget_entries_sent(&mut self) {
        self.entries_sent.clear();
    }

    /// Refuses the requests that have been held for too long.
    pub(crate) fn expire(&mut self, cx: &mut Context<impl BlockStore>) {
        while let Some(Held { caller, request, .. }) = self.held.pop_front_if(|held| held.until <= cx.now) {
            self.held_bytes.remove(caller.peer, held_size(&request));
            self.refuse(cx, ReplyAddress::of(caller, &request), Blocked::Wait);
        }
    }

    pub(crate) fn deadline(&self) -> Time {
        self.held.front().map_or(Time::NEVER, |held| held.until)
    }

    pub(crate) fn store_done(
        &mut self,
        parts: &mut ServiceContext<impl BlockStore>,
        admitted: &AdmittedRequest,
        result: StoreResult,
    ) {
        match build_reply(parts, admitted, result) {
            Ok(answer) => reply(parts.cx, admitted.to, admitted.epoch, answer),
            Err(blocked) => self.refuse(parts.cx, admitted.to, blocked),
        }
    }

    fn try_request(&mut self, parts: &mut ServiceContext<impl BlockStore>, held: Held) {
        let Err(blocked) = admit(parts, held.caller, &held.request) else { return };
        if let Blocked::Behind = blocked {
            parts.cx.request_log_fetch(held.request.position);
        }
        if matches!(blocked, Blocked::Behind | Blocked::Wait)
            && self.held_bytes.admits(held.caller.peer, parts.cx.tuning.max_held_bytes)
        {
            self.held_bytes.add(held.caller.peer, held_size(&held.request));
            self.held.push_back(held);
        } else {
            parts.cx.counters.stale_epoch_refusals += u64::from(held.request.epoch < parts.cx.view.epoch());
            self.refuse(parts.cx, ReplyAddress::of(held.caller, &held.request), blocked);
        }
    }

    fn refuse(&mut self, cx: &mut Context<impl BlockStore>, to: ReplyAddress, blocked: Blocked) {
        let refusal = match blocked {
            Blocked::Stale => Refusal::Stale(self.missing_entries(cx, to)),
            Blocked::Behind | Blocked::Wait => Refusal::NotReady,
            Blocked::Refuse(refusal) => refusal,
        };
        reply(cx, to, cx.view.epoch(), ReplyBody::Refused(refusal));
    }

    /// The log entries that the sender of a stale request lacks, unless its link has already been sent them.
    fn missing_entries(&mut self, cx: &Context<impl BlockStore>, to: ReplyAddress) -> Vec<Arc<Entry>> {
        let Some(position) = to.position else { return Vec::new() };
        if self.entries_sent.insert(to.link, cx.view.position()) == Some(cx.view.position()) {
            return Vec::new();
        }
        let mut bytes = 0;
        let fits = |entry: &Arc<Entry>| {
            bytes += entry.bytes();
            bytes <= MAX_ENTRY_BYTES_PER_REFUSAL
        };
        cx.view.entries_after(position).into_iter().take_while(fits).collect()
    }
}

impl ReplyAddress {
    fn of(caller: Caller, request: &Request) -> Self {
        let position = (!matches!(request.ask, RequestBody::Resync(_))).then_some(request.position);
        Self { link: caller.link, peer: caller.peer, id: request.id, position }
    }
}

fn reply(cx: &mut Context<impl BlockStore>, to: ReplyAddress, epoch: Epoch, answer: ReplyBody) {
    let reply =
        Reply { id: to.id, epoch, position: cx.view.position(), answer, watermark: cx.store.watermark() };
    cx.out.push_back(Output::Reply { link: to.link, reply });
}

fn held_size(request: &Request) -> usize {
    // A held request keeps the buffer that it arrived in, so even a small request takes about a page.
    4096 + match &request.ask {
        RequestBody::Write { blocks, .. } | RequestBody::Room { versions: blocks, .. } => {
            blocks.data.len() + size_of_val(blocks.spans.as_slice())
        }
        RequestBody::Missed { slots } | RequestBody::ResyncedFrom { slots, .. } => {
            size_of_val(slots.as_slice())
        }
        _ => 0,
    }
}
