//! Requests that get no answer in time: when they are overdue, when they are lost, and what follows.

use std::mem;

use paddock_gateway_types::Context;
use paddock_types::{DriveId, Time};
use paddock_wire::{Refusal, Reply, ReplyBody, RequestId};

use super::{Lost, MAX_LOST_REQUESTS, ReplicaTracker, RequestPurpose, Sent, has_rejoined};
use crate::quorum::health::Health;
use crate::quorum::tracker::OperationId;

impl ReplicaTracker {
    pub fn tick(&mut self, cx: &mut Context) {
        let hedge = self.latency.hedge_delay(cx);
        for (id, sent) in
            self.sent.iter_from(self.prompt_from.0).take_while(|(_, sent)| sent.at + hedge <= cx.now)
        {
            self.prompt_from = RequestId(id + 1);
            let replica = self.replicas.entry(sent.drive).or_default();
            replica.health.mark_overdue(matches!(sent.purpose, RequestPurpose::Ping));
            if let RequestPurpose::Operation(operation) = sent.purpose {
                self.woken.push_back(operation);
            }
        }
        while let Some((id, sent)) = self.sent.first()
            && sent.at + cx.tuning.forget <= cx.now
        {
            // Otherwise a node that never answers would be sent a whole new window each time that its
            // requests time out.
            let replica = self.replicas.entry(sent.drive).or_default();
            if replica.health != Health::Responsive {
                replica.health.mark_down();
            }
            self.lose(cx, RequestId(id));
        }
        if self.service_at.is_some_and(|at| at <= cx.now) {
            self.service_at = None;
            for drive in mem::take(&mut self.needs_service) {
                self.service(cx, drive);
            }
        }
    }

    pub fn deadline(&self, cx: &Context) -> Time {
        let service_at = self.service_at.unwrap_or(Time::NEVER);
        let Some((_, oldest)) = self.sent.first() else { return service_at };
        let prompt = self.sent.first_from(self.prompt_from.0);
        let overdue_at = prompt.map_or(Time::NEVER, |(_, sent)| sent.at + self.latency.hedge_delay(cx));
        overdue_at.min(oldest.at + cx.tuning.forget).min(service_at)
    }

    pub fn disconnect(&mut self, cx: &Context, drive: DriveId) {
        let Some(replica) = self.replicas.get_mut(&drive) else { return };
        replica.backlog = None;
        replica.transit.note_delivered_before(self.next_id);
        // A connection that was closed for being idle says nothing about its node.
        if replica.unanswered_bytes > 0 {
            replica.health.mark_down();
            self.schedule_service(cx, drive);
            self.lose_before(cx, drive, self.next_id);
        }
    }

    pub(super) fn receive_late(
        &mut self,
        cx: &Context,
        drive: DriveId,
        reply: &Reply,
        is_under_way: impl Fn(OperationId) -> bool,
    ) -> Option<OperationId> {
        // Behind a link so slow that every ping is taken for lost, nothing else shows that the replica is up.
        if let Some(replica) = self.replicas.get_mut(&drive)
            && replica.health.is_down()
            && (reply.body.is_done() || matches!(reply.body, ReplyBody::Refused(Refusal::NotReady)))
        {
            (replica.health, replica.heard_at) = (Health::Overdue, cx.now);
            self.woken.extend(replica.take_waiting());
        }
        if self.lost.get(&reply.id)?.drive != drive {
            return None;
        }
        let Lost { at, epoch, operation, .. } = self.lost.remove(&reply.id)?;
        if operation.is_some_and(is_under_way) && epoch < cx.view.epoch() {
            self.overtaken.observe(cx.now, cx.view.epoch(), cx.now - at);
        }
        self.replicas.entry(drive).or_default().hear(cx, at, reply);
        // A late refusal is ignored: it would only delay the request that has been sent in this one's place.
        operation.filter(|_| !reply.body.is_refusal())
    }

    pub(super) fn lose_before(&mut self, cx: &Context, drive: DriveId, end: RequestId) {
        let earlier = self.sent.iter().take_while(|&(id, _)| id < end.0);
        let own = earlier.filter(|(_, sent)| sent.drive == drive).map(|(id, _)| RequestId(id));
        for id in Vec::from_iter(own) {
            self.lose(cx, id);
        }
    }

    pub(super) fn lose(&mut self, cx: &Context, id: RequestId) {
        if let Some(sent) = self.take(id) {
            let replica = self.replicas.entry(sent.drive).or_default();
            // The window may have opened with no reply to say so.
            self.woken.extend(replica.take_waiting());
            let lost = |operation| Lost { drive: sent.drive, at: sent.at, epoch: sent.epoch, operation };
            match sent.purpose {
                RequestPurpose::Operation(operation) => _ = self.lost.insert(id, lost(Some(operation))),
                RequestPurpose::Straggler(_) => _ = self.lost.insert(id, lost(None)),
                RequestPurpose::Ping if replica.health.is_down() => replica.health = Health::Failed,
                RequestPurpose::Ping | RequestPurpose::Hints(_) => {}
            }
            if self.lost.len() > MAX_LOST_REQUESTS {
                self.lost.pop_first();
            }
            self.fail(cx, sent);
        }
    }

    /// Follows up a request that was refused or lost.
    pub(super) fn fail(&mut self, cx: &Context, Sent { drive, epoch, purpose, .. }: Sent) {
        match purpose {
            RequestPurpose::Operation(operation) => self.woken.push_back(operation),
            // The node's catch-up covers every write that was acknowledged before it rejoined.
            RequestPurpose::Straggler(_) | RequestPurpose::Hints(_) if has_rejoined(cx, drive, epoch) => {}
            RequestPurpose::Straggler(slot) => self.hint(cx, drive, [slot]),
            RequestPurpose::Hints(slots) => self.hint(cx, drive, slots),
            RequestPurpose::Ping => {}
        }
    }
}
