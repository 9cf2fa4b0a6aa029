//! Whether this node may answer at all (lease and rejoin rules).
//!
//! Every start, every absence and every loss of stamps makes a return epoch, before which the node
//! answers nothing and writes nothing. The watermark that it reports is thus the watermark that it found.

use paddock_store_api::{BlockStore, Op};
use paddock_types::{Epoch, Losses, SlotId, Time};

use crate::Output;
use crate::context::Context;
use crate::job::Job;

#[derive(Debug)]
pub(crate) struct Standing {
    stage: Stage,
    pub lease_until: Time,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Stage {
    /// Waiting for the store to finish what it has, or a heartbeat could carry a higher watermark than the
    /// return does, and make an intact store look rolled back.
    Quiescing,
    Rejoining(Losses),
    Booting(Epoch),
    Admitted(Epoch),
}

impl Standing {
    pub(crate) fn new(cx: &mut Context<impl BlockStore>) -> Self {
        Self { stage: Self::quiesce(cx), lease_until: Time::ZERO }
    }

    /// The epoch of this process's return, while that is its latest and the store is whole.
    pub(crate) fn rejoin_epoch(&self, cx: &Context<impl BlockStore>) -> Option<Epoch> {
        let Stage::Admitted(epoch) = self.stage else { return None };
        let member = cx.view.member(cx.me)?;
        (member.state.is_present() && member.rejoin_epoch == epoch && cx.store.lost() == Losses::None)
            .then_some(epoch)
    }

    pub(crate) fn has_lease(&self, cx: &Context<impl BlockStore>) -> bool {
        cx.now < self.lease_until
    }

    /// Starts a new return if the last one no longer holds.
    pub(crate) fn review(&mut self, cx: &mut Context<impl BlockStore>) {
        if matches!(self.stage, Stage::Admitted(epoch) if epoch <= cx.view.epoch())
            && self.rejoin_epoch(cx).is_none()
        {
            self.stage = Self::quiesce(cx);
        }
    }

    pub(crate) fn rejoined(&mut self, cx: &mut Context<impl BlockStore>, epoch: Epoch, forfeited: &[SlotId]) {
        let Stage::Rejoining(reported) = &self.stage else { return };
        // Booting forgets losses, so it must not forget one that the cluster was never told of.
        self.stage = if *reported == cx.store.lost() {
            // The boot is durable no sooner than these, so after a crash they are asked for again.
            for &slot in forfeited {
                if let Some(assignment) = cx.store.assignment(slot) {
                    cx.submit(Job::Nobody, Op::DropSlot { slot, assignment });
                }
            }
            cx.submit(Job::Standing, Op::Boot { epoch });
            Stage::Booting(epoch)
        } else {
            Self::quiesce(cx)
        };
    }

    pub(crate) fn store_done(&mut self, cx: &mut Context<impl BlockStore>) {
        self.stage = match self.stage {
            Stage::Quiescing => {
                cx.out.push_back(Output::Rejoin { found: cx.store.watermark(), lost: cx.store.lost() });
                Stage::Rejoining(cx.store.lost())
            }
            Stage::Booting(epoch) => Stage::Admitted(epoch),
            Stage::Rejoining(_) | Stage::Admitted(_) => {
                unreachable!("the store had nothing of ours to finish")
            }
        };
    }

    fn quiesce(cx: &mut Context<impl BlockStore>) -> Stage {
        cx.submit(Job::Standing, Op::Barrier);
        Stage::Quiescing
    }
}
