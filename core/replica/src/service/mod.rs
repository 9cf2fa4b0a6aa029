//! Answers requests: admits each through the fence, has the store do it, and replies.
//!
//! The write-barrier rule rests on two things. The store makes a read, or a barrier, wait for every write before it. And
//! whatever says what the store holds passes the fence a second time, just before it is sent.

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
use self::respond::conclude;
use crate::Output;
use crate::context::{Context, StoreResult};
use crate::fair_shares::Shares;
use crate::fencing::Halt;
use crate::job::{Address, Admitted};
use crate::rejoin::Standing;
use crate::resync::Resync;

/// The most that a refusal brings. A gateway that is behind is refused by hundreds of nodes at once, so it
/// fetches anything larger from one of them.
const NEWS_BYTES: usize = 8 << 10;

/// Who sent a request, and over which link its reply returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Caller {
    pub link: u64,
    pub peer: Peer,
}

#[derive(Debug, Default)]
pub(crate) struct Service {
    /// Requests that wait for an event or a resync, oldest first.
    held: VecDeque<Held>,
    held_bytes: Shares,
    /// The position up to which each link has been sent entries, so that many refusals bring them once.
    informed: BTreeMap<u64, Position>,
}

#[derive(Debug)]
struct Held {
    caller: Caller,
    request: Request,
    until: Time,
}

/// The rest of the replica, as far as answering needs it.
pub(crate) struct Parts<'a, S> {
    pub cx: &'a mut Context<S>,
    pub standing: &'a Standing,
    /// `None` unless the node has returned.
    pub resync: Option<&'a mut Resync>,
}

impl Service {
    pub(crate) fn request(&mut self, parts: &mut Parts<impl BlockStore>, caller: Caller, request: Request) {
        let until = parts.cx.now + parts.cx.tuning.hold_timeout;
        self.try_request(parts, Held { caller, request, until });
    }

    /// Tries every held request again, after something that it may have waited for.
    pub(crate) fn release(&mut self, parts: &mut Parts<impl BlockStore>) {
        self.held_bytes = Shares::default();
        for held in mem::take(&mut self.held) {
            self.try_request(parts, held);
        }
    }

    pub(crate) fn forget_links(&mut self) {
        self.informed.clear();
    }

    pub(crate) fn expire(&mut self, cx: &mut Context<impl BlockStore>) {
        while let Some(Held { caller, request, .. }) = self.held.pop_front_if(|held| held.until <= cx.now) {
            self.held_bytes.remove(caller.peer, weight(&request));
            self.refuse(cx, Address::of(caller, &request), Halt::Wait);
        }
    }

    pub(crate) fn deadline(&self) -> Time {
        self.held.front().map_or(Time::NEVER, |held| held.until)
    }

    pub(crate) fn store_done(
        &mut self,
        parts: &mut Parts<impl BlockStore>,
        admitted: &Admitted,
        result: StoreResult,
    ) {
        match conclude(parts, admitted, result) {
            Ok(answer) => reply(parts.cx, admitted.to, admitted.epoch, answer),
            Err(halt) => self.refuse(parts.cx, admitted.to, halt),
        }
    }

    fn try_request(&mut self, parts: &mut Parts<impl BlockStore>, held: Held) {
        let Err(halt) = admit(parts, held.caller, &held.request) else { return };
        if let Halt::Behind = halt {
            parts.cx.fall_behind(held.request.position);
        }
        if matches!(halt, Halt::Behind | Halt::Wait)
            && self.held_bytes.has_room_for(held.caller.peer, parts.cx.tuning.max_held_bytes)
        {
            self.held_bytes.add(held.caller.peer, weight(&held.request));
            self.held.push_back(held);
        } else {
            parts.cx.counters.stale_epoch_refusals += u64::from(held.request.epoch < parts.cx.view.epoch());
            self.refuse(parts.cx, Address::of(held.caller, &held.request), halt);
        }
    }

    fn refuse(&mut self, cx: &mut Context<impl BlockStore>, to: Address, halt: Halt) {
        let refusal = match halt {
            Halt::Stale => Refusal::Stale(self.news_for(cx, to)),
            Halt::Behind | Halt::Wait => Refusal::NotReady,
            Halt::Refuse(refusal) => refusal,
        };
        reply(cx, to, cx.view.epoch(), ReplyBody::Refused(refusal));
    }

    fn news_for(&mut self, cx: &Context<impl BlockStore>, to: Address) -> Vec<Arc<Entry>> {
        let Some(position) = to.position else { return Vec::new() };
        if self.informed.insert(to.link, cx.view.position()) == Some(cx.view.position()) {
            return Vec::new();
        }
        let mut bytes = 0;
        let fits = |entry: &Arc<Entry>| {
            bytes += entry.bytes();
            bytes <= NEWS_BYTES
        };
        cx.view.entries_after(position).into_iter().take_while(fits).collect()
    }
}

impl Address {
    fn of(caller: Caller, request: &Request) -> Self {
        let position = (!matches!(request.ask, RequestBody::Resync(_))).then_some(request.position);
        Self { link: caller.link, peer: caller.peer, id: request.id, position }
    }
}

fn reply(cx: &mut Context<impl BlockStore>, to: Address, epoch: Epoch, answer: ReplyBody) {
    let reply =
        Reply { id: to.id, epoch, position: cx.view.position(), answer, watermark: cx.store.watermark() };
    cx.out.push_back(Output::Reply { link: to.link, reply });
}

fn weight(request: &Request) -> usize {
    // A held request keeps the buffer that it arrived in, so even a small one weighs something.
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
