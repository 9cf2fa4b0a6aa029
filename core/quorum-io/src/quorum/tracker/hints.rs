//! What the tracker sends of its own accord: hints of the writes that a replica has missed, and pings.

use std::collections::BTreeSet;
use std::slice;
use std::time::Duration;

use paddock_gateway_types::Context;
use paddock_membership::{GatewayReport, Missing};
use paddock_types::{DriveId, SlotId, Time};
use paddock_wire::{Class, RequestBody, RequestId};

use super::{ReplicaTracker, RequestPurpose, Sent};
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

    /// Roughly how many slots of present nodes may lack a write that those nodes have not been told of. A drive may
    /// come several times.
    fn debts(&self, cx: &Context, now: Time) -> impl Iterator<Item = (DriveId, usize)> {
        let hints = self.replicas.iter().map(|(&drive, it)| (drive, it.hints.len() + it.hints_in_flight));
        // Under load some write is always a little overdue, and that is no reason to call a slot degraded.
        let silent = self.stragglers(cx).take_while(move |sent| sent.at + cx.tuning.silence <= now);
        hints.filter(|&(_, count)| count > 0).chain(silent.map(|sent| (sent.drive, 1)))
    }

    /// The part of the heartbeat that accounts for third copies.
    pub fn report(&self, cx: &Context, now: Time) -> GatewayReport {
        // A node that has sent no report for two leases is reported gone.
        let accepted = || {
            let ages =
                self.replicas.iter().filter_map(|(&drive, it)| Some((drive, now - it.hint_accepted_at?)));
            ages.filter(|&(_, age)| age < 2 * cx.view.settings().lease)
        };
        let drives = || self.debts(cx, now).map(|(drive, _)| drive).chain(accepted().map(|(drive, _)| drive));
        GatewayReport {
            hints_owed: self
                .debts(cx, now)
                .map(|(_, count)| count)
                .sum::<usize>()
                .try_into()
                .unwrap_or(u32::MAX),
            // An older straggler is among the debts.
            lag: self
                .stragglers(cx)
                .next()
                .map_or(Duration::ZERO, |sent| cx.tuning.silence.min(now - sent.at)),
            last_hint_age: accepted().map(|(_, age)| age).min(),
            missing_in: drives().filter_map(|drive| Some(cx.view.member(drive.host())?.pool)).collect(),
            missing: drives().map(|drive| Missing::Only(drive.host())).fold(Missing::Nobody, Missing::plus),
            ..GatewayReport::default()
        }
    }

    /// Whether a present replica of one of these slots, which are in order, may lack a write and not know that.
    pub fn may_owe_hints(&self, cx: &Context, slots: &[SlotId]) -> bool {
        self.owed_hints().any(|(slot, drive)| slots.binary_search(&slot).is_ok() && cx.view.is_present(drive))
    }

    /// Each replica that may lack a write and not know that, with the slot.
    pub(crate) fn owed_hints(&self) -> impl Iterator<Item = (SlotId, DriveId)> {
        let under_way = self.sent.iter().flat_map(|(_, sent)| {
            let slots = match &sent.purpose {
                RequestPurpose::Straggler(slot) => slice::from_ref(slot),
                RequestPurpose::Hints(slots) => slots,
                RequestPurpose::Operation(_) | RequestPurpose::Ping => &[],
            };
            slots.iter().map(|&slot| (slot, sent.drive))
        });
        // Each disk that closes asks this, and the gateway may know thousands of drives.
        let hinted = self.needs_service.iter().filter_map(|drive| self.replicas.get_key_value(drive));
        let unsent = hinted.flat_map(|(&drive, it)| it.hints.iter().map(move |&slot| (slot, drive)));
        under_way.chain(unsent)
    }

    /// Whether the third answer to an acknowledged write is on its way, and not yet late.
    pub(crate) fn expects_stragglers(&self, cx: &Context) -> bool {
        self.sent.iter_from(self.prompt_from.0).any(|(_, sent)| {
            matches!(sent.purpose, RequestPurpose::Straggler(_)) && self.is_prompt(cx, sent.drive)
        })
    }

    /// The same, or a replica has had a hint so lately that it may still be fetching the writes.
    pub fn may_lack_writes(&self, cx: &Context, slots: &[SlotId]) -> bool {
        self.hint_accepted_at.is_some_and(|at| cx.now - at < cx.view.settings().lease)
            || self.may_owe_hints(cx, slots)
    }

    /// The acknowledged writes that a present replica has yet to answer, the oldest first.
    fn stragglers(&self, cx: &Context) -> impl Iterator<Item = &Sent> {
        self.sent.iter().map(|(_, sent)| sent).filter(|sent| {
            matches!(sent.purpose, RequestPurpose::Straggler(_)) && cx.view.is_present(sent.drive)
        })
    }

    /// Whether every responsive node has answered all its requests and been sent all its hints.
    pub fn is_quiet(&self) -> bool {
        self.replicas.values().all(|replica| {
            replica.health != Health::Responsive
                || (replica.unanswered_bytes == 0 && replica.hints.is_empty())
        })
    }

    /// Pings a drive that no quorum needs yet. When a zone returns, every worker has a link to make to each of its drives. The
    /// ping's class lets those handshakes give way to the guests.
    pub(crate) fn dial_in_turn(&mut self, cx: &mut Context, drive: DriveId) {
        if self.unanswered_bytes(drive) == 0 {
            self.dispatch_as(cx, drive, (Class::Background, RequestBody::Ping), RequestPurpose::Ping);
        }
    }

    /// Pings a host that owes no answer, now and then. If all the data went to replicas that hang, nothing else would show
    /// that the links are not [backed up](Self::are_links_backed_up).
    pub fn test_links(&mut self, cx: &mut Context) {
        if cx.now < self.next_link_test_at {
            return;
        }
        self.next_link_test_at = cx.now + cx.tuning.silence;
        let asked = BTreeSet::from_iter(self.sent.iter().map(|(_, sent)| sent.drive.host()));
        let idle = cx.view.drives().map(|(drive, _)| drive).find(|&drive| {
            cx.view.is_present(drive) && !asked.contains(&drive.host()) && !self.has_failed(cx, drive)
        });
        if let Some(drive) = idle {
            self.dispatch(cx, drive, RequestBody::Ping, RequestPurpose::Ping);
        }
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
