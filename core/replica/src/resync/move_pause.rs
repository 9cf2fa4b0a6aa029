//! Keeps moves away from a node on which a slot did not fit.
//!
//! The balancer knows only the mean size of a slot, so it may open a move that is too large. The store then refuses
//! the fill, and the node names the slot in its heartbeats. The balancer calls that move off, which frees what
//! it had fetched, and opens no other into this node for as long as a slot is named.
//!
//! Fills that run side by side are refused together, although some of them might fit. So only one is named at a
//! time, and the next only if it is refused again after that one's space has been freed.
//!
//! The pause ends once the store has more room than the move had. It also ends by itself, because the slot may have
//! shrunk and others may be smaller, but each pause in a row lasts twice as long.

use std::time::Duration;

use paddock_store_api::BlockStore;
use paddock_types::{Epoch, ReserveAccess, SlotId, Time};

use crate::context::Context;
use crate::reclaim;

/// The longest pause, as a multiple of the first.
const MAX_PAUSE_FACTOR: u32 = 32;

#[derive(Debug, Default)]
pub(super) struct MovePause {
    /// The store's room for fills when the latest move was opened.
    room_at_opening: u64,
    latest: Option<Pause>,
}

#[derive(Clone, Copy, Debug)]
struct Pause {
    /// The slot that did not fit, and the epoch in which its move was opened.
    slot: SlotId,
    move_epoch: Epoch,
    /// The epoch in which the store refused it.
    epoch: Epoch,
    length: Duration,
    until: Time,
    /// The most room that has proved too little, in this row of pauses.
    room: u64,
}

impl MovePause {
    pub(super) fn move_opened(&mut self, cx: &Context<impl BlockStore>) {
        self.room_at_opening = room(cx);
    }

    /// The store has no room for the fill of the move that was opened in this epoch.
    pub(super) fn refuse(&mut self, cx: &Context<impl BlockStore>, slot: SlotId, move_epoch: Epoch) {
        if self.latest.is_some_and(|pause| pause.is_move_open(cx) || pause.awaits_reclaim(cx)) {
            return;
        }
        let first = cx.tuning.move_pause;
        let longest = first * MAX_PAUSE_FACTOR;
        let earlier = self.latest.filter(|pause| cx.now < pause.until + longest);
        let length = match earlier {
            Some(pause) if move_epoch > pause.epoch => longest.min(pause.length * 2),
            Some(pause) => pause.length,
            None => first,
        };
        let room = self.room_at_opening.max(earlier.map_or(0, |pause| pause.room));
        let (epoch, until) = (cx.view.epoch(), cx.now + length);
        self.latest = Some(Pause { slot, move_epoch, epoch, length, until, room });
    }

    /// A slot that did not fit, for as long as no move may be opened.
    pub(super) fn oversized_slot(&self, cx: &Context<impl BlockStore>) -> Option<SlotId> {
        let pause = self.latest?;
        let is_pausing = cx.now < pause.until && room(cx) <= pause.room + pause.room / 8;
        (is_pausing || pause.is_move_open(cx)).then_some(pause.slot)
    }
}

impl Pause {
    /// Whether the refused fill has neither been called off nor ended after all.
    fn is_move_open(self, cx: &Context<impl BlockStore>) -> bool {
        let moving = cx.view.slot(self.slot).and_then(|slot| slot.moving);
        moving.is_some_and(|moving| moving.epoch == self.move_epoch && !moving.is_reported())
    }

    /// Whether the move has been called off, and what it had fetched is about to be deleted.
    fn awaits_reclaim(self, cx: &Context<impl BlockStore>) -> bool {
        let assignment = Some(self.move_epoch);
        cx.store.assignment(self.slot) == assignment
            && reclaim::is_held_by_others_since(cx, self.slot).is_some()
    }
}

fn room(cx: &Context<impl BlockStore>) -> u64 {
    cx.store.free_bytes(ReserveAccess::Move)
}
