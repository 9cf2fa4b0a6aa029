//! What the tracker sends of its own accord: hints of the writes that a replica has missed, and pings.

use std::slice;
use std::time::Duration;

use paddock_types::{DriveId, SlotId, Time};
use paddock_wire::{RequestBody, RequestId};

use super::{ReplicaTracker, RequestPurpose, Sent};
use crate::context::Context;
use crate::quorum::health::Health;

const HINTS_PER_REQUEST: usize = 4096;

impl ReplicaTracker {
    /// Takes over a write to `slot` that was acknowledged without `node`. Unless the node still stores
    /// `request`, it gets a hint.
    pub(crate) fn hand_off(
        &mut self,
        cx: &Context,
        drive: DriveId,
        slot: SlotId,
        request: Option<RequestId>,
    ) {
        match request.and_then(|id| self.sent.get_mut(id.0)) {
            Some(sent) => sent.purpose = RequestPurpose::Straggler(slot),
            None => self.hint(cx, drive, [slot]),
        }
    }

    pub(super) fn hint(&mut self, cx: &Context, drive: DriveId, slots: impl IntoIterator<Item = SlotId>) {
        if cx.view.is_present(drive) {
            let replica = self.replicas.entry(drive).or_default();
            if replica.hints.is_empty() {
                replica.hinted_at = cx.now;
            }
            replica.hinted_under = cx.view.epoch();
            replica.hints.extend(slots);
            self.schedule_service(cx, drive);
        }
    }

    /// Roughly how many slots of present nodes may lack a write that those nodes have not been told of.
    pub(crate) fn hints_owed(&self, cx: &Context, now: Time) -> usize {
        let told = self
            .replicas
            .values()
            .map(|replica| replica.hints.len() + replica.hints_in_flight)
            .sum::<usize>();
        // Under load some write is always a little overdue, and that is no reason to call a slot degraded.
        let silent =
            self.sent.iter().map(|(_, sent)| sent).take_while(|sent| sent.at + cx.tuning.silence <= now);
        let is_owed = |sent: &&Sent| {
            matches!(sent.purpose, RequestPurpose::Straggler(_)) && cx.view.is_present(sent.drive)
        };
        told + silent.filter(is_owed).count()
    }

    /// Whether a present replica of one of these slots, which are in order, may lack a write and not know that.
    pub(crate) fn may_owe_hints(&self, cx: &Context, slots: &[SlotId]) -> bool {
        let unanswered = self.sent.iter().filter(|(_, sent)| cx.view.is_present(sent.drive));
        let under_way = unanswered.flat_map(|(_, sent)| match &sent.purpose {
            RequestPurpose::Straggler(slot) => slice::from_ref(slot),
            RequestPurpose::Hints(slots) => slots,
            RequestPurpose::Operation(_) | RequestPurpose::Ping => &[],
        });
        let unsent = self.replicas.values().flat_map(|replica| &replica.hints);
        under_way.chain(unsent).any(|slot| slots.binary_search(slot).is_ok())
    }

    /// When the oldest acknowledged write was sent that a present replica has yet to answer.
    pub(crate) fn oldest_straggler(&self, cx: &Context) -> Option<Time> {
        let is_straggler = |sent: &&Sent| {
            matches!(sent.purpose, RequestPurpose::Straggler(_)) && cx.view.is_present(sent.drive)
        };
        self.sent.iter().map(|(_, sent)| sent).find(is_straggler).map(|sent| sent.at)
    }

    /// See [`GatewayReport::last_hint_age`](paddock_membership::GatewayReport::last_hint_age). A node that has sent no
    /// report for two leases is reported gone.
    pub(crate) fn last_hint_age(&self, cx: &Context, now: Time) -> Option<Duration> {
        self.hint_accepted_at.map(|at| now - at).filter(|&age| age < 2 * cx.view.settings().lease)
    }

    /// Whether every responsive node has answered all its requests and been sent all its hints.
    pub(crate) fn is_quiet(&self) -> bool {
        self.replicas.values().all(|replica| {
            replica.health != Health::Responsive
                || (replica.unanswered_bytes == 0 && replica.hints.is_empty())
        })
    }

    /// Pings a replica that operations wait for, or sends a replica its hints when they are due.
    pub(super) fn service(&mut self, cx: &mut Context, drive: DriveId) {
        let replica = self.replicas.entry(drive).or_default();
        // Operations that have just been woken may be about to wait again.
        if replica.waiting.is_empty() && self.woken.is_empty() {
            replica.transit.end_slow_start();
        }
        let closed = replica.health.is_down() || !replica.waiting.is_empty();
        if !cx.view.is_present(drive) || (!closed && replica.hints.is_empty()) {
            return;
        }
        let gathered = cx.now - replica.hinted_at;
        // Hints wait while the node is slow. It would only fall behind again, and resync the same hot blocks
        // each time.
        let settled = (replica.health == Health::Responsive && replica.hints_after <= cx.now)
            || gathered >= cx.tuning.hint_max;
        if closed {
            self.dispatch(cx, drive, RequestBody::Ping, RequestPurpose::Ping);
        } else if replica.hints_in_flight == 0 && gathered >= cx.tuning.hint_min && settled {
            let slots: Vec<_> = (0..HINTS_PER_REQUEST).map_while(|_| replica.hints.pop_first()).collect();
            replica.hints_in_flight = slots.len();
            self.dispatch(
                cx,
                drive,
                RequestBody::Hint { slots: slots.clone() },
                RequestPurpose::Hints(slots),
            );
        } else if replica.health != Health::Responsive && replica.unanswered_bytes == 0 {
            self.dispatch(cx, drive, RequestBody::Ping, RequestPurpose::Ping);
        }
        self.schedule_service(cx, drive);
    }

    pub(super) fn schedule_service(&mut self, cx: &Context, drive: DriveId) {
        self.needs_service.insert(drive);
        self.service_at.get_or_insert(cx.now + cx.tuning.retry);
    }
}
