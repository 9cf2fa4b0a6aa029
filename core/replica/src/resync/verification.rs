//! Knows which of the drive's unverified seats have yet to be resynced, and reports the others (rejoin rule).
//!
//! After a blackout every seat of every drive is unverified, and every process applies every report. So a report lists
//! only the seats that are left. It is made when none is left, when the rest makes no progress, or after a growing pause.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use paddock_membership::Event;
use paddock_store_api::BlockStore;
use paddock_types::{DiskId, Epoch, SlotId, Time};

use crate::context::Context;

#[derive(Debug, Default)]
pub(super) struct Verification {
    /// Each with the epoch in which it was marked.
    pending: BTreeMap<SlotId, Epoch>,
    /// Every seat that was marked in this epoch or earlier is pending, or has been resynced.
    as_of: Epoch,
    /// When the first and the last thing happened that no report has told.
    news: Option<(Time, Time)>,
    reports: u32,
    /// For pending seats, the disks of which the drive is known to have lost no write.
    vouched: BTreeMap<SlotId, BTreeSet<DiskId>>,
    /// The report that has yet to take effect, and when to repeat it. Equal repeats are ordered only once.
    open: Option<(Event, Time)>,
}

impl Verification {
    /// Call this for each view. Returns the slots that have become unverified.
    pub(super) fn install(&mut self, cx: &Context<impl BlockStore>) -> Vec<SlotId> {
        self.open.take_if(|(event, _)| cx.view.is_spent(event));
        let Some(doubted_at) = cx.view.doubted_at(cx.me).filter(|&epoch| epoch > self.as_of) else {
            return Vec::new();
        };
        let marked =
            |slot| Some((slot, cx.view.unverified_since(cx.me, slot).filter(|&it| it > self.as_of)?));
        let marked = Vec::from_iter(cx.view.unverified_slots(cx.me).filter_map(marked));
        self.pending.extend(marked.iter().copied());
        self.as_of = doubted_at;
        if self.pending.is_empty() {
            self.note_news(cx);
        }
        marked.into_iter().map(|(slot, _)| slot).collect()
    }

    /// The epoch since which the seat has waited for its resync.
    pub(super) fn pending_since(&self, slot: SlotId) -> Option<Epoch> {
        self.pending.get(&slot).copied()
    }

    /// The seat has been resynced since this epoch, or needs that no longer.
    pub(super) fn end(&mut self, cx: &Context<impl BlockStore>, slot: SlotId, since: Epoch) {
        if self.pending_since(slot) == Some(since) {
            self.pending.remove(&slot);
            self.vouched.remove(&slot);
            self.note_news(cx);
        }
    }

    /// Returns whether the gateways of all the slot's disks have now vouched for the drive.
    pub(super) fn count_vouch(&mut self, cx: &Context<impl BlockStore>, slot: SlotId, disk: DiskId) -> bool {
        let disks = self.vouched.entry(slot).or_default();
        disks.insert(disk);
        disks.retain(|&it| cx.view.disk(it).is_some_and(|it| it.slots().contains(&slot)));
        disks.len() == cx.view.disks_in_slot(slot)
    }

    pub(super) fn tick(&mut self, cx: &mut Context<impl BlockStore>, rejoin_epoch: Epoch) {
        if self.new_report_at(cx) <= cx.now {
            let (drive, as_of, watermark) = (cx.me, self.as_of, cx.store.watermark());
            let except = self.pending.keys().copied().collect();
            let event = Event::Verified { drive, rejoin_epoch, as_of, except, watermark };
            self.open = (!cx.view.is_spent(&event)).then_some((event, cx.now));
            (self.news, self.reports) = (None, self.reports + 1);
        }
        if let Some((event, at)) = self.open.as_mut().filter(|(_, at)| *at <= cx.now) {
            *at = cx.now + cx.tuning.resend_interval;
            cx.propose(event.clone());
        }
    }

    pub(super) fn deadline(&self, cx: &Context<impl BlockStore>) -> Time {
        self.new_report_at(cx).min(self.open.as_ref().map_or(Time::NEVER, |&(_, at)| at))
    }

    fn new_report_at(&self, cx: &Context<impl BlockStore>) -> Time {
        match self.news {
            Some((_, last)) if self.pending.is_empty() => last + cx.tuning.report_delay,
            Some((first, last)) if self.open.is_none() => {
                let factor = 1 << self.reports.min(MAX_DOUBLINGS);
                let due =
                    (first + cx.tuning.resend_interval * factor).min(last + cx.tuning.retry_delay * factor);
                let listed = u32::try_from(self.pending.len() * cx.view.doubted_drives()).unwrap_or(u32::MAX);
                due.max(first + PAUSE_PER_LISTED_SEAT * listed)
            }
            _ => Time::NEVER,
        }
    }

    fn note_news(&mut self, cx: &Context<impl BlockStore>) {
        self.news = Some((self.news.map_or(cx.now, |(first, _)| first), cx.now));
    }
}

/// How often the pauses between partial reports double.
const MAX_DOUBLINGS: u32 = 4;
/// The least pause before a partial report, for each seat that would be listed if all unverified drives made one
/// like it. Listing a seat costs every node about a hundredth of this.
const PAUSE_PER_LISTED_SEAT: Duration = Duration::from_micros(100);
