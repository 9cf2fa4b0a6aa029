//! Tells the cluster when the old copies from the drive's absence are gone, so that it may stand in again (stand-in rule).

use paddock_membership::Event;
use paddock_store_api::BlockStore;
use paddock_types::{Epoch, SlotId, Time};

use crate::context::Context;

#[derive(Debug, Default)]
pub(crate) struct OwedOffers(Option<Debt>);

#[derive(Debug)]
struct Debt {
    since: Epoch,
    /// Those that the store had without a seat when this was made. A later fill leaves no such copy.
    slots: Vec<SlotId>,
    review_at: Time,
}

impl OwedOffers {
    pub(crate) fn deadline(&self) -> Time {
        self.0.as_ref().map_or(Time::NEVER, |it| it.review_at)
    }

    /// Call this only while the drive's latest rejoin is this replica's.
    pub(crate) fn tick(&mut self, cx: &mut Context<impl BlockStore>) {
        let (drive, record) = (cx.me, cx.view.expect_drive(cx.me));
        let (Some(since), rejoin_epoch) = (record.owes_offers_since, record.rejoin_epoch) else {
            return self.0 = None;
        };
        self.0.take_if(|it| it.since != since);
        let debt = self.0.get_or_insert_with(|| Debt {
            since,
            slots: cx.store.slots().map(|(slot, _)| slot).collect(),
            review_at: cx.now,
        });
        if debt.review_at <= cx.now {
            debt.slots.retain(|&slot| cx.store.assignment(slot).is_some() && !cx.view.is_holder(drive, slot));
            debt.review_at = cx.now + cx.tuning.resend_interval;
            if debt.slots.is_empty() {
                cx.propose(Event::Offered { drive, rejoin_epoch, since });
            }
        }
    }
}
