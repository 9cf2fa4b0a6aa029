//! Whether this node may answer requests at all (lease and rejoin rules).
//!
//! After every start, every absence and every loss of stamps, the node must rejoin in a new epoch. Until then
//! it answers nothing and writes nothing. The watermark that it reports is therefore the one that it found on
//! its drive, and the cluster can tell from it whether the drive was wiped or restored from an old copy.

use paddock_store_api::{BlockStore, Op};
use paddock_types::{Epoch, Losses, SlotId, Time};

use crate::Output;
use crate::context::Context;
use crate::job::Job;

#[derive(Debug)]
pub(crate) struct Rejoin {
    stage: Stage,
    pub lease_until: Time,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Stage {
    /// Waiting for the store to finish its outstanding operations. Otherwise a heartbeat could report a
    /// higher watermark than the rejoin does, and an intact drive would look as if it had been rolled back.
    AwaitingBarrier,
    /// The rejoin has been proposed, with these losses.
    AwaitingEpoch(Losses),
    /// The cluster has accepted the rejoin, and the store is making its epoch durable.
    RecordingEpoch(Epoch),
    Rejoined(Epoch),
}

impl Rejoin {
    pub(crate) fn new(cx: &mut Context<impl BlockStore>) -> Self {
        Self { stage: Self::begin(cx), lease_until: Time::ZERO }
    }

    /// The epoch of this process's rejoin, as long as that is in effect: it is the node's latest, the node
    /// has not been reported gone, and the store has lost nothing since.
    pub(crate) fn rejoin_epoch(&self, cx: &Context<impl BlockStore>) -> Option<Epoch> {
        let Stage::Rejoined(epoch) = self.stage else { return None };
        let member = cx.view.member(cx.me)?;
        (member.state.is_present() && member.rejoin_epoch == epoch && cx.store.lost() == Losses::None)
            .then_some(epoch)
    }

    pub(crate) fn has_lease(&self, cx: &Context<impl BlockStore>) -> bool {
        cx.now < self.lease_until
    }

    /// Begins a new rejoin if the last one is no longer in effect.
    pub(crate) fn review(&mut self, cx: &mut Context<impl BlockStore>) {
        if matches!(self.stage, Stage::Rejoined(epoch) if epoch <= cx.view.epoch())
            && self.rejoin_epoch(cx).is_none()
        {
            self.stage = Self::begin(cx);
        }
    }

    pub(crate) fn rejoined(&mut self, cx: &mut Context<impl BlockStore>, epoch: Epoch, forfeited: &[SlotId]) {
        let Stage::AwaitingEpoch(reported) = &self.stage else { return };
        // `Op::Boot` clears the store's list of losses. If a loss has been found since the proposal, the
        // cluster has not been told of it, and the rejoin must begin again.
        self.stage = if *reported == cx.store.lost() {
            // `Op::Boot` becomes durable no earlier than these removals. If a crash loses them, it loses the
            // new epoch too, and the next rejoin asks for them again.
            for &slot in forfeited {
                if let Some(assignment) = cx.store.assignment(slot) {
                    cx.submit(Job::Ignored, Op::DropSlot { slot, assignment });
                }
            }
            cx.submit(Job::Rejoin, Op::Boot { epoch });
            Stage::RecordingEpoch(epoch)
        } else {
            Self::begin(cx)
        };
    }

    pub(crate) fn store_done(&mut self, cx: &mut Context<impl BlockStore>) {
        self.stage = match self.stage {
            Stage::AwaitingBarrier => {
                cx.out.push_back(Output::Rejoin { found: cx.store.watermark(), lost: cx.store.lost() });
                Stage::AwaitingEpoch(cx.store.lost())
            }
            Stage::RecordingEpoch(epoch) => Stage::Rejoined(epoch),
            Stage::AwaitingEpoch(_) | Stage::Rejoined(_) => {
                unreachable!("the store had nothing of ours to finish")
            }
        };
    }

    /// `resync_epoch` is the rejoin epoch of the running resync, if there is one.
    pub(crate) fn check_invariants(&self, cx: &Context<impl BlockStore>, resync_epoch: Option<Epoch>) {
        let awaits_store = matches!(self.stage, Stage::AwaitingBarrier | Stage::RecordingEpoch(_));
        let jobs = cx.jobs().filter(|job| matches!(job, Job::Rejoin)).count();
        assert_eq!(jobs, usize::from(awaits_store), "store operations of a rejoin in {:?}", self.stage);
        if let Some(epoch) = resync_epoch {
            assert_eq!(self.stage, Stage::Rejoined(epoch), "a resync has outlived its rejoin");
            assert_eq!(cx.store.watermark().boot, epoch, "serving before the rejoin is durable");
        }
    }

    fn begin(cx: &mut Context<impl BlockStore>) -> Stage {
        cx.submit(Job::Rejoin, Op::Barrier);
        Stage::AwaitingBarrier
    }
}
