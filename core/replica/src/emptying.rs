//! Tells the cluster when the store of a drive that is being removed or converted has no copy left (emptying rule).

use paddock_membership::Event;
use paddock_store_api::BlockStore;
use paddock_types::Time;

use crate::context::Context;

#[derive(Debug, Default)]
pub(crate) struct Emptying {
    /// Set while the log lacks the word that was proposed.
    repeat_at: Option<Time>,
}

impl Emptying {
    pub(crate) fn deadline(&self) -> Time {
        self.repeat_at.unwrap_or(Time::NEVER)
    }

    /// Call this only while the drive's latest rejoin is this replica's.
    pub(crate) fn tick(&mut self, cx: &mut Context<impl BlockStore>) {
        if cx.store.slots().next().is_some() || !cx.view.awaits_emptying(cx.me) {
            self.repeat_at = None;
        } else if self.repeat_at.is_none_or(|at| at <= cx.now) {
            let (drive, as_of) = (cx.me, cx.view.epoch());
            cx.propose(Event::Emptied {
                drive,
                rejoin_epoch: cx.view.expect_drive(drive).rejoin_epoch,
                as_of,
            });
            self.repeat_at = Some(cx.now + cx.tuning.resend_interval);
        }
    }
}
