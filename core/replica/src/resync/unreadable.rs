//! Asks for a new fill of the slots in which the drive cannot read some stamps (fill rule).
//!
//! Until then the drive refuses those blocks, which is silence like any other. It keeps trying them, since they may come
//! back, and may be the last good copy.

use std::collections::BTreeMap;
use std::time::Duration;

use paddock_membership::Event;
use paddock_store_api::BlockStore;
use paddock_types::{Epoch, SlotId, Time};

use super::old_copies::OldCopies;
use crate::context::{Context, read_one_layer};
use crate::job::Job;

/// Each request makes epochs, and fails if another seat cannot read its stamps either. So the pause between two doubles,
/// up to this long.
const MAX_PAUSE: Duration = Duration::from_secs(300);

#[derive(Debug, Default)]
pub(super) struct Unreadable {
    due: Time,
    /// When each slot may next be asked for, and the pause before that.
    asked: BTreeMap<SlotId, (Time, Duration)>,
}

impl Unreadable {
    /// The store may have found unreadable stamps when it was opened.
    pub(super) fn new(cx: &mut Context<impl BlockStore>) -> Self {
        let slots = cx.store.slots().map(|(slot, _)| slot);
        cx.unreadable_slots = slots.filter(|&slot| cx.store.unreadable(slot).next().is_some()).collect();
        Self::default()
    }

    pub(super) fn deadline(&self, cx: &Context<impl BlockStore>) -> Time {
        if cx.unreadable_slots.is_empty() { Time::NEVER } else { self.due }
    }

    pub(super) fn tick(
        &mut self,
        cx: &mut Context<impl BlockStore>,
        old_copies: &OldCopies,
        rejoin_epoch: Epoch,
    ) {
        if cx.now < self.deadline(cx) {
            return;
        }
        self.due = cx.now + cx.tuning.resend_interval;
        let mut slots = Vec::new();
        for slot in cx.unreadable_slots.clone() {
            let pages = Vec::from_iter(cx.store.unreadable(slot));
            let (next, pause) = self.asked.get(&slot).copied().unwrap_or((cx.now, cx.tuning.resend_interval));
            let has_served =
                |object| cx.whole_object(object).is_some_and(|it| !old_copies.is_uncompared(slot, it));
            if pages.is_empty() {
                cx.unreadable_slots.remove(&slot);
                self.asked.remove(&slot);
            } else if next <= cx.now
                && pages.iter().any(|&(object, _)| has_served(object))
                && cx.view.may_fill_again(cx.me, slot)
            {
                self.asked.insert(slot, (cx.now + pause, MAX_PAUSE.min(2 * pause)));
                slots.push(slot);
            }
            for (object, range) in pages {
                cx.submit(Job::Ignored, read_one_layer(object, range, false));
            }
        }
        if !slots.is_empty() {
            cx.propose(Event::Unreadable { drive: cx.me, rejoin_epoch, slots });
        }
    }
}
