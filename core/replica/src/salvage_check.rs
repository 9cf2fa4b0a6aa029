//! Has the other replicas check what a replaced drive saves against their checksums (reconciliation rule).
//!
//! No reconciliation has seen that drive. A gateway may have given it other data under the stamp that is wanted.
//! The rejoin waits for trusted replicas that are not `Out`, and a block that none of them can check is kept.

use paddock_membership::{BlockId, MemberState};
use paddock_store_api::BlockStore;
use paddock_types::{Blocks, NodeId, ObjectId, Stamp, Time};
use paddock_wire::{Reply, ReplyBody, Request, RequestBody, RequestId};

use crate::Output;
use crate::context::Context;

#[derive(Debug, Default)]
pub(crate) struct SalvageCheck {
    open: Vec<Question>,
    refuted: Vec<(BlockId, Stamp)>,
    repeat_at: Time,
}

#[derive(Debug)]
struct Question {
    /// Repeats keep it, so that an answer counts however late it is.
    id: RequestId,
    to: NodeId,
    block: BlockId,
    copy: Blocks,
}

impl SalvageCheck {
    /// Asks about a block that has been saved. A top layer has yet to be reconciled, so it needs no check.
    pub(crate) fn begin(&mut self, cx: &mut Context<impl BlockStore>, block: BlockId, copy: &Blocks) {
        let ObjectId { slot, layer, .. } = block.object;
        if cx.view.disk_of_layer(layer).is_none_or(|disk| disk.top == layer) {
            return;
        }
        for to in cx.view.slot(slot).into_iter().flat_map(|slot| slot.holders()) {
            let question = Question { id: cx.new_request_id(), to, block, copy: copy.clone() };
            if question.may_be_answered(cx) {
                question.send(cx);
                self.open.push(question);
            }
        }
        tracing::info!(?block, "the rejoin waits for another replica to check a saved block");
        self.repeat_at = cx.now + cx.tuning.resend_interval;
    }

    /// One verdict is enough, since the replicas of a reconciled layer agree.
    pub(crate) fn reply(&mut self, from: NodeId, reply: &Reply) {
        let ReplyBody::Blocks(verdict) = &reply.body else { return };
        let Some(at) = self.open.iter().position(|it| (it.id, it.to) == (reply.id, from)) else { return };
        let Question { block, copy, .. } = self.open.remove(at);
        let version = (block, copy.highest_stamp());
        if verdict.highest_stamp() == copy.highest_stamp() {
            self.open.retain(|it| (it.block, it.copy.highest_stamp()) != version);
            self.refuted.extend(verdict.has_damage().then_some(version));
        }
    }

    pub(crate) fn repeat(&mut self, cx: &mut Context<impl BlockStore>) {
        self.open.retain(|question| question.may_be_answered(cx));
        self.open.iter().for_each(|question| question.send(cx));
        self.repeat_at = cx.now + cx.tuning.resend_interval;
    }

    pub(crate) fn deadline(&self) -> Time {
        if self.is_done() { Time::NEVER } else { self.repeat_at }
    }

    pub(crate) fn is_done(&self) -> bool {
        self.open.is_empty()
    }

    pub(crate) fn has_refuted(&self, version: (BlockId, Stamp)) -> bool {
        self.refuted.contains(&version)
    }
}

impl Question {
    /// A replica that is left out may have the same other data.
    fn may_be_answered(&self, cx: &Context<impl BlockStore>) -> bool {
        let ObjectId { slot, layer, .. } = self.block.object;
        self.to != cx.me
            && cx.view.layer(layer).is_some()
            && cx.view.slot(slot).is_some_and(|slot| slot.is_holder(self.to))
            && cx.view.member(self.to).is_some_and(|member| member.state != MemberState::Out)
            && cx.view.trusts(self.to, slot)
            && cx.view.left_out(layer, slot) != Some(self.to)
    }

    fn send(&self, cx: &mut Context<impl BlockStore>) {
        let ObjectId { slot, layer, index } = self.block.object;
        let body = RequestBody::Refute { layer, slot, index, blocks: self.copy.clone() };
        let request = Request { id: self.id, epoch: cx.view.epoch(), position: cx.view.position(), body };
        if cx.view.is_present(self.to) {
            cx.out.push_back(Output::Request { to: self.to, request });
        }
    }
}
