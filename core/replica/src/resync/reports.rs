//! Tells the cluster what the resyncs have achieved, in batches, until the view shows that it has heard.
//!
//! A notice names only what is new, and all the rest is repeated seldom. If each named everything unheard,
//! slow ordering would make them longer, and they would make it slower.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use paddock_membership::{Event, MemberState};
use paddock_store_api::BlockStore;
use paddock_types::{Epoch, SlotId, Time};

use crate::context::Context;

const SLOTS_PER_NOTICE: usize = 16_384;

#[derive(Debug, Default)]
pub(super) struct Notices {
    rebuilt: BTreeSet<SlotId>,
    rebuilt_stamps: BTreeSet<SlotId>,
    filled: BTreeMap<SlotId, Epoch>,
    /// Those of all three that no notice has named yet.
    unsaid: BTreeSet<SlotId>,
    caught_up: bool,
    due: Option<Time>,
    repeat_at: Option<Time>,
}

impl Notices {
    pub(super) fn rebuilt(&mut self, cx: &Context<impl BlockStore>, slot: SlotId) {
        self.rebuilt.insert(slot);
        self.unsaid.insert(slot);
        self.soon(cx);
    }

    pub(super) fn rebuilt_stamps(&mut self, cx: &Context<impl BlockStore>, slot: SlotId) {
        self.rebuilt_stamps.insert(slot);
        self.unsaid.insert(slot);
        self.soon(cx);
    }

    pub(super) fn filled(&mut self, cx: &Context<impl BlockStore>, slot: SlotId, move_epoch: Epoch) {
        self.filled.insert(slot, move_epoch);
        self.unsaid.insert(slot);
        self.soon(cx);
    }

    pub(super) fn caught_up(&mut self, cx: &Context<impl BlockStore>) {
        if !self.caught_up {
            self.caught_up = true;
            self.soon(cx);
        }
    }

    pub(super) fn has_rebuilt(&self, slot: SlotId) -> bool {
        self.rebuilt.contains(&slot)
    }

    pub(super) fn has_filled(&self, slot: SlotId, move_epoch: Epoch) -> bool {
        self.filled.get(&slot) == Some(&move_epoch)
    }

    /// Drops what the view shows, or has overtaken.
    pub(super) fn review(&mut self, cx: &Context<impl BlockStore>) {
        self.rebuilt.retain(|&slot| !(cx.view.trusts(cx.me, slot) && cx.view.is_verified(cx.me, slot)));
        self.rebuilt_stamps.retain(|&slot| !cx.view.trusts(cx.me, slot));
        self.filled.retain(|&slot, &mut epoch| {
            cx.view
                .slot(slot)
                .and_then(|slot| slot.moving)
                .is_some_and(|moving| moving.epoch == epoch && !moving.filled)
        });
    }

    pub(super) fn tick(&mut self, cx: &mut Context<impl BlockStore>, rejoin_epoch: Epoch) {
        if cx.now < self.deadline() {
            return;
        }
        self.review(cx);
        let repeats = self.repeat_at.take_if(|at| *at <= cx.now).is_some();
        let (unsaid, node, mut events) = (mem::take(&mut self.unsaid), cx.me, Vec::new());
        let is_due = |slot: &SlotId| repeats || unsaid.contains(slot);
        for slots in Vec::from_iter(self.rebuilt.iter().copied().filter(is_due)).chunks(SLOTS_PER_NOTICE) {
            events.push(Event::Rebuilt { node, rejoin_epoch, slots: slots.to_vec() });
        }
        for slots in
            Vec::from_iter(self.rebuilt_stamps.iter().copied().filter(is_due)).chunks(SLOTS_PER_NOTICE)
        {
            events.push(Event::RebuiltStamps { node, rejoin_epoch, slots: slots.to_vec() });
        }
        let moves = Vec::from_iter(self.filled.clone().into_iter().filter(|(slot, _)| is_due(slot)));
        if !moves.is_empty() {
            events.push(Event::Filled { node, rejoin_epoch, moves });
        }
        if self.caught_up
            && cx.view.member(node).is_some_and(|member| member.state == MemberState::CatchingUp)
        {
            events.push(Event::CaughtUp { node, rejoin_epoch });
        }
        if cx.view.needs_watermark_of(node) {
            events.push(Event::WatermarkAfterLoss {
                node,
                watermark: cx.store.watermark(),
                epoch: cx.oldest_open_epoch(),
            });
        }
        self.due = None;
        self.repeat_at = self.repeat_at.or((!events.is_empty()).then(|| cx.now + cx.tuning.resend_interval));
        events.into_iter().for_each(|event| cx.propose(event));
    }

    pub(super) fn deadline(&self) -> Time {
        self.due.into_iter().chain(self.repeat_at).min().unwrap_or(Time::NEVER)
    }

    pub(super) fn soon(&mut self, cx: &Context<impl BlockStore>) {
        self.due.get_or_insert(cx.now + cx.tuning.report_delay);
    }
}
