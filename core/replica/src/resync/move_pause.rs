//! Keeps moves away from a node on which a slot did not fit.
//!
//! The balancer knows only the mean size of a slot, so it may open a move that is too large. The store then refuses
//! the backfill, and the node names the slot in its heartbeats. The balancer calls that move off, which frees what
//! it had fetched, and opens no other into this node for as long as a slot is named.
//!
//! The pause ends once the store has more room than the move had. It also ends by itself, because the slot may have
//! shrunk and others may be smaller, but each pause in a row lasts twice as long.

use std::collections::BTreeSet;
use std::time::Duration;

use paddock_store_api::BlockStore;
use paddock_types::{Epoch, ReserveAccess, SlotId, Time};

use crate::context::Context;

/// The longest pause, as a multiple of the first.
const MAX_PAUSE_FACTOR: u32 = 32;

#[derive(Debug, Default)]
pub(super) struct MovePause {
    /// The open moves whose backfills the store has refused, each with its epoch.
    refused: BTreeSet<(SlotId, Epoch)>,
    /// The store's room for backfills when the latest move was opened.
    room_at_opening: u64,
    latest: Option<Pause>,
}

#[derive(Clone, Copy, Debug)]
struct Pause {
    slot: SlotId,
    length: Duration,
    until: Time,
    /// The most room that has proved too little, in this row of pauses.
    room: u64,
}

impl MovePause {
    pub(super) fn move_opened(&mut self, cx: &Context<impl BlockStore>) {
        self.room_at_opening = room(cx);
    }

    /// The store has no room for the backfill of the move that was opened in this epoch.
    pub(super) fn refuse(&mut self, cx: &Context<impl BlockStore>, slot: SlotId, move_epoch: Epoch) {
        self.refused.retain(|&refused| is_backfilling(cx, refused));
        let (first, is_new) = (cx.tuning.move_pause, self.refused.is_empty());
        let longest = first * MAX_PAUSE_FACTOR;
        let earlier = self.latest.filter(|pause| cx.now < pause.until + longest);
        let length = match earlier {
            Some(pause) if is_new => longest.min(pause.length * 2),
            Some(pause) => pause.length,
            None => first,
        };
        let room = self.room_at_opening.max(earlier.map_or(0, |pause| pause.room));
        self.latest = Some(Pause { slot, length, until: cx.now + length, room });
        self.refused.insert((slot, move_epoch));
    }

    /// A slot that did not fit, for as long as no move may be opened. One whose move is still open comes first.
    pub(super) fn oversized_slot(&self, cx: &Context<impl BlockStore>) -> Option<SlotId> {
        let open = self.refused.iter().find(|&&refused| is_backfilling(cx, refused));
        let pause =
            self.latest.filter(|pause| cx.now < pause.until && room(cx) <= pause.room + pause.room / 8);
        open.map(|&(slot, _)| slot).or(pause.map(|pause| pause.slot))
    }
}

fn room(cx: &Context<impl BlockStore>) -> u64 {
    cx.store.free_bytes(ReserveAccess::Backfill)
}

fn is_backfilling(cx: &Context<impl BlockStore>, (slot, move_epoch): (SlotId, Epoch)) -> bool {
    let moving = cx.view.slot(slot).and_then(|slot| slot.moving);
    moving.is_some_and(|moving| moving.epoch == move_epoch && !moving.backfilled)
}
