//! Sends the running tasks' queries, and takes each reply to the hearing that waits for it.

use std::collections::BTreeMap;
use std::mem;

use paddock_store_api::BlockStore;
use paddock_types::DriveId;
use paddock_wire::{Query, Refusal, Reply, ReplyBody};

use super::Scheduler;
use crate::context::Context;
use crate::resync::goal::{FillKind, Reason, Scope};
use crate::resync::hearing::Hearing;
use crate::resync::pacer;
use crate::resync::sources::{SentQuery, Sources};
use crate::resync::step;
use crate::resync::task::Task;

impl Scheduler {
    pub(in crate::resync) fn reply(
        &mut self,
        cx: &mut Context<impl BlockStore>,
        from: DriveId,
        reply: Reply,
    ) {
        let Some(sent) = self.sources.answered(cx, from, &reply) else { return };
        let received = &mut cx.counters.resync_received_bytes;
        let counter = match sent.goal.reason {
            Reason::CatchUp | Reason::Verify { .. } | Reason::Fill { kind: FillKind::Return, .. } => {
                &mut received.catch_up
            }
            Reason::Fill { kind: FillKind::AfterLoss, .. }
            | Reason::Level { .. }
            | Reason::Repair
            | Reason::Offer { .. }
            | Reason::AntiEntropy(_) => &mut received.repair,
            Reason::Fill { kind: FillKind::Move, .. } => &mut received.moves,
        };
        *counter += reply.frame_bytes() as u64;
        if let Reason::Fill { kind: FillKind::Move | FillKind::AfterLoss, .. } = sent.goal.reason {
            cx.fill_meter.add(&cx.view, sent.goal.scope.slot(), reply.frame_bytes() as u64);
        }
        self.pacer.answered(cx, &sent, &reply);
        self.take_reply(cx, sent, reply);
    }

    /// Retries the replies that were waiting for a newer view.
    pub(in crate::resync) fn release_replies(&mut self, cx: &mut Context<impl BlockStore>) {
        for (sent, reply) in mem::take(&mut self.replies_ahead_of_view) {
            self.take_reply(cx, sent, reply);
        }
    }

    pub(in crate::resync) fn disconnected(&mut self, cx: &Context<impl BlockStore>, drive: DriveId) {
        for sent in self.sources.disconnect(cx, drive) {
            if let Some(hearing) = hearing(&mut self.tasks, &sent) {
                hearing.refused(drive);
                self.sources.back_off(cx, drive);
                self.runnable.insert(sent.goal.scope);
            }
        }
    }

    fn take_reply(&mut self, cx: &mut Context<impl BlockStore>, sent: SentQuery, reply: Reply) {
        let Some(hearing) = hearing(&mut self.tasks, &sent) else { return };
        if reply.position > cx.view.position() {
            cx.request_log_fetch(reply.position);
            return self.replies_ahead_of_view.push((sent, reply));
        }
        if reply.epoch != cx.view.epoch() || matches!(reply.body, ReplyBody::Refused(Refusal::Stale(_))) {
            hearing.ask_again(sent.source);
            if hearing.is_starved() {
                self.sources.window.starved(cx, sent.at);
            }
        } else if step::fits(cx, &sent.query, &reply.body) {
            hearing.answered(reply.epoch, sent.source, reply.body);
        } else {
            hearing.refused(sent.source);
            self.sources.back_off(cx, sent.source);
        }
        self.runnable.insert(sent.goal.scope);
    }

    /// Sends as many queries as the pacer and the windows allow, the highest priority first.
    pub(super) fn send_queries(&mut self, cx: &mut Context<impl BlockStore>) {
        let mut under_way = self.blocks_under_way(cx);
        for (priority, scope) in Vec::from_iter(self.running.asking()) {
            let task = self.tasks.get_mut(&scope).expect("a running task exists");
            let goal = task.goal;
            for (id, hearing) in task.walk_mut().into_iter().flat_map(|walk| walk.hearings_mut()) {
                let may_ask = |cx: &_, sources: &Sources, query: &Query, drive| {
                    sources.may_ask(cx, drive, priority, query)
                };
                while let Some(nth) =
                    hearing.unsent.iter().position(|&it| may_ask(cx, &self.sources, &hearing.query, it))
                    && self.pacer.ready_at(cx, priority, &hearing.query, under_way) <= cx.now
                {
                    let source = hearing.unsent.remove(nth);
                    hearing.asked.push(source);
                    under_way += if priority.is_paced() { pacer::blocks(&hearing.query) } else { 0 };
                    self.pacer.charge(cx, priority, &hearing.query, under_way);
                    self.sources.send(cx, source, (goal, id), hearing.query.clone());
                }
            }
            self.running.update(task);
        }
    }

    /// The paced tasks' blocks that a source or the store has. A late source must not keep the window from the others.
    /// They are counted only if such a task has a query to send.
    pub(super) fn blocks_under_way(&self, cx: &Context<impl BlockStore>) -> u64 {
        if !self.running.asking().any(|(priority, _)| priority.is_paced()) {
            return 0;
        }
        let paced = self.running.iter().filter(|(priority, _)| priority.is_paced());
        let walks = paced.filter_map(|(_, scope)| self.tasks[&scope].walk());
        self.sources.paced_blocks(cx) + walks.map(|walk| walk.blocks_in_store).sum::<u64>()
    }
}

/// The hearing that the query belongs to, if that is not over.
pub(super) fn hearing<'a>(tasks: &'a mut BTreeMap<Scope, Task>, sent: &SentQuery) -> Option<&'a mut Hearing> {
    tasks.get_mut(&sent.goal.scope)?.walk_mut()?.hearing(sent.step)
}
