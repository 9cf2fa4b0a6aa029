//! Merges the objects of aliases into their layers, one at a time and behind guests (coalescing rule).
//!
//! That frees the versions which a removed snapshot alone has shown. No answer depends on it, so a drive tells nobody how
//! far it has come.

use std::collections::BTreeSet;
use std::time::Duration;

use paddock_store_api::{BlockStore, Op};
use paddock_types::{LayerId, ObjectId, SlotId, Time, whole_layer};

use crate::context::{Context, StoreResult, after};
use crate::job::Job;

#[derive(Debug, Default)]
pub(crate) struct Merger {
    aliases: BTreeSet<(SlotId, LayerId)>,
    /// Where the alias goes on that has been taken from those.
    next: Option<ObjectId>,
    is_merging: bool,
    rest_until: Time,
    /// The aliases of which the drive could not read some stamps, and when they are tried again.
    failed: BTreeSet<(SlotId, LayerId)>,
    retry_at: Option<Time>,
}

impl Merger {
    pub(crate) fn add(&mut self, slot: SlotId, alias: LayerId) {
        self.aliases.insert((slot, alias));
    }

    pub(crate) fn deadline(&self) -> Time {
        match self.is_merging {
            true => Time::NEVER,
            false if self.next.is_some() || !self.aliases.is_empty() => self.rest_until,
            false => self.retry_at.unwrap_or(Time::NEVER),
        }
    }

    pub(crate) fn tick(&mut self, cx: &mut Context<impl BlockStore>) {
        if cx.now < self.deadline() {
            return;
        }
        if self.retry_at.take_if(|at| *at <= cx.now).is_some() {
            self.aliases.append(&mut self.failed);
        }
        let first_of = |(slot, alias)| *whole_layer(slot, alias).start();
        while let Some(from) = self.next.take().or_else(|| self.aliases.pop_first().map(first_of)) {
            let found = cx.store.objects(from..=*whole_layer(from.slot, from.layer).end()).next();
            // An old copy stands still, or its offer could miss an object.
            if let Some((object, _)) = found
                && let Some(into) = cx.view.resolve_layer(object.layer)
                && cx.assignment(object.slot).is_some()
            {
                self.is_merging = true;
                return cx.submit(Job::Merge(object), Op::Merge { object, into });
            }
        }
    }

    pub(crate) fn store_done(
        &mut self,
        cx: &Context<impl BlockStore>,
        object: ObjectId,
        result: &StoreResult,
    ) {
        if result.is_err() {
            self.failed.insert((object.slot, object.layer));
            self.retry_at.get_or_insert(cx.now + cx.tuning.resend_interval);
        }
        let yields = cx.has_guests() && !cx.is_low_on_space();
        self.rest_until = cx.now + if yields { cx.tuning.merge_gap } else { Duration::ZERO };
        (self.is_merging, self.next) = (false, after(object).filter(|next| next.layer == object.layer));
    }
}
