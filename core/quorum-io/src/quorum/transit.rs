//! Which requests may still be on the link to one replica, or their answers on the way back.
//!
//! A link keeps its order, so a request has been delivered once a later one is answered. Until then a repeat would
//! only queue behind it.
//!
//! A new epoch makes all that is in transit useless. If the whole load followed it again, a slow link's queue could
//! stay longer than any gap between epochs. So the gateway lets a long queue drain, begins again with one request, and
//! doubles that with each round trip (a *slow start*, as in TCP). It then has no more in transit than the link has
//! carried in this epoch. Requests that the replica holds do not count, so a stalled disk keeps no other waiting.

use std::collections::VecDeque;

use paddock_wire::RequestId;

#[derive(Debug, Default)]
pub(super) struct Transit {
    /// No request before this one is in transit.
    pub(super) delivered_before: RequestId,
    /// Just after the latest request.
    sent_before: RequestId,
    slow_start: Option<SlowStart>,
}

#[derive(Debug, Default)]
struct SlowStart {
    /// Nothing is sent while a request before this one may be in transit.
    first: RequestId,
    /// The requests in transit, oldest first, with their bytes.
    requests: VecDeque<(RequestId, usize)>,
    bytes: usize,
    delivered_bytes: usize,
}

impl Transit {
    pub(super) fn may_hold(&self, id: RequestId) -> bool {
        id >= self.delivered_before
    }

    pub(super) fn note_sent(&mut self, id: RequestId, bytes: usize) {
        self.sent_before = RequestId(id.0 + 1);
        if let Some(slow_start) = &mut self.slow_start {
            slow_start.requests.push_back((id, bytes));
            slow_start.bytes += bytes;
        }
    }

    /// Notes that every request before `end` has been delivered, or lost with its link.
    pub(super) fn note_delivered_before(&mut self, end: RequestId) {
        self.delivered_before = self.delivered_before.max(end);
        let Some(slow_start) = &mut self.slow_start else { return };
        while let Some(&(id, bytes)) = slow_start.requests.front()
            && id < end
        {
            slow_start.requests.pop_front();
            slow_start.bytes -= bytes;
            slow_start.delivered_bytes = slow_start.delivered_bytes.saturating_add(bytes);
        }
    }

    pub(super) fn begin_slow_start(&mut self) {
        self.slow_start = Some(SlowStart { first: self.sent_before, ..SlowStart::default() });
    }

    pub(super) fn end_slow_start(&mut self) {
        self.slow_start = None;
    }

    pub(super) fn has_room(&self) -> bool {
        self.has_room_for(1)
    }

    /// Whether there is so much room that those who wait for it are worth waking.
    pub(super) fn is_half_empty(&self) -> bool {
        self.has_room_for(2)
    }

    fn has_room_for(&self, times_as_much: usize) -> bool {
        self.slow_start.as_ref().is_none_or(|it| {
            it.first <= self.delivered_before && it.bytes * times_as_much <= it.delivered_bytes
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_that_a_replica_holds_take_no_room_once_it_has_answered_a_later_ping() {
        let (mut transit, [useless, held, ping]) = (Transit::default(), [0, 1, 2].map(RequestId));
        transit.note_sent(useless, 4096);
        transit.begin_slow_start();
        assert!(transit.may_hold(useless) && !transit.has_room());
        transit.note_delivered_before(held);
        assert!(transit.has_room());
        transit.note_sent(held, 4096);
        assert!(!transit.has_room());

        transit.note_delivered_before(RequestId(ping.0 + 1));
        assert!(!transit.may_hold(held) && transit.is_half_empty());
    }
}
