//! Finds the nodes whose port is slow or loses packets (culprit rule). A quorum hides such a node until it is needed.
//!
//! One probe cannot show that, since a token bucket lets it pass and a busy host delays it. So a node sends a *burst* of
//! probes, and measures the *span* from the first echo to the last. A wait for the processor mostly delays both alike.
//!
//! Each node sends one burst in a round, to one of the next few nodes by id. So each also gets one, however large the
//! cluster is, and a slow port is not swamped by those who suspect it.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use paddock_gateway_types::{Context, Output};
use paddock_membership::Probed;
use paddock_types::{DriveId, Epoch, NodeId, Time};
use paddock_wire::{Request, RequestBody, RequestId};

/// Far from the ids of single probes. An id's highest bits do not come back, since the runtime adds the worker's number.
const FIRST_ID: u64 = 1 << 32;
const REMEMBERED_SPANS: usize = 8;
/// A port is slow if so many spans in a row are long.
const SLOW_SPANS: usize = 4;
/// A burst takes 26 ms at 100 Mbit/s.
const LONG_SPAN: Duration = Duration::from_millis(15);
/// A long span is also this many times a sound node's, and as many round trips: TCP needs several to open its window.
const FACTOR: u32 = 8;
/// A port loses packets if so many of the remembered spans include one of TCP's timeouts, which last at least 200 ms.
const TIMEOUTS: usize = 2;
const TIMEOUT: Duration = Duration::from_millis(190);

#[derive(Debug, Default)]
pub(crate) struct Bursts {
    watched: BTreeMap<NodeId, Watch>,
    last_turn: Option<NodeId>,
    sent: u64,
}

#[derive(Debug)]
struct Watch {
    drive: DriveId,
    since: Epoch,
    is_in_own_zone: bool,
    round_trip: Duration,
    /// The latest comes first.
    spans: VecDeque<Duration>,
    burst: Option<Burst>,
}

#[derive(Debug)]
struct Burst {
    ids: Range<u64>,
    sent_at: Time,
    first_echo_at: Option<Time>,
    missing: u64,
}

impl Bursts {
    pub(crate) fn round(&mut self, cx: &mut Context, me: NodeId) {
        self.choose(cx, me);
        let next =
            self.watched.keys().find(|&&node| Some(node) > self.last_turn).or(self.watched.keys().next());
        self.last_turn = next.copied();
        let Some(watch) = self.last_turn.and_then(|node| self.watched.get_mut(&node)) else { return };
        // A link that is still delivering the last burst gets no further one. One that has delivered nothing may be
        // broken, which single probes find out.
        if let Some(first_echo_at) = watch.burst.take().and_then(|it| it.first_echo_at) {
            return watch.note(cx.now - first_echo_at);
        }
        let (first, count) = (FIRST_ID + self.sent, cx.tuning.probes_per_burst);
        self.sent += count;
        watch.burst =
            Some(Burst { ids: first..first + count, sent_at: cx.now, first_echo_at: None, missing: count });
        for id in first..first + count {
            let request = Request::of_gateway(RequestId(id), &cx.view, RequestBody::Probe);
            cx.out.push_back(Output::Request { to: watch.drive, request });
        }
    }

    pub(crate) fn hear_echo(&mut self, now: Time, from: DriveId, id: RequestId) {
        let Some(watch) = self.watched.get_mut(&from.host()) else { return };
        let Some(burst) = watch.burst.as_mut().filter(|it| it.ids.contains(&id.0)) else { return };
        let first_echo_at = *burst.first_echo_at.get_or_insert(now);
        watch.round_trip = watch.round_trip.min(first_echo_at - burst.sent_at);
        burst.missing -= 1;
        if burst.missing == 0 {
            watch.burst = None;
            watch.note(now - first_echo_at);
        }
    }

    /// A node is compared with a sound one in another zone than this node's. So a node whose own port is slow, or whose
    /// zone's is, blames nobody.
    pub(crate) fn slow_nodes(&self) -> impl Iterator<Item = NodeId> {
        let is_compared = |it: &&Watch| !it.is_in_own_zone && it.spans.len() >= SLOW_SPANS;
        let sound = self.watched.values().filter(is_compared).map(Watch::usual_and_worst_span).min();
        let slow =
            self.watched.iter().filter(move |(_, watch)| sound.is_some_and(|it| watch.is_slow_beside(it)));
        slow.map(|(&node, _)| node)
    }

    /// A node keeps its record until it rejoins.
    fn choose(&mut self, cx: &Context, me: NodeId) {
        let after = cx.view.members().filter(|&(node, _)| node > me);
        let ring = after.chain(cx.view.members().filter(|&(node, _)| node < me));
        // Another pool may have slower ports by design.
        let ring = ring.filter(|(_, member)| cx.view.member(me).is_none_or(|own| own.pool == member.pool));
        let present = ring.filter_map(|(node, member)| {
            let (drive, record) = cx.view.drives_of(node).find(|(_, record)| record.state.is_present())?;
            let kept =
                self.watched.remove(&node).filter(|it| it.drive == drive && record.rejoin_epoch <= it.since);
            let (since, (spans, burst)) = (cx.view.epoch(), Default::default());
            let is_in_own_zone = cx.view.member(me).is_some_and(|own| own.zone == member.zone);
            let new = Watch { drive, since, is_in_own_zone, round_trip: Duration::MAX, spans, burst };
            Some((node, Watch { is_in_own_zone, ..kept.unwrap_or(new) }))
        });
        self.watched = present.take(Probed::WATCHED_PORTS).collect();
    }
}

impl Watch {
    fn note(&mut self, span: Duration) {
        tracing::debug!(drive = %self.drive, ?span, round_trip = ?self.round_trip, "a burst of probes has come back");
        self.spans.push_front(span);
        self.spans.truncate(REMEMBERED_SPANS);
    }

    fn usual_and_worst_span(&self) -> (Duration, Duration) {
        let mut spans = Vec::from_iter(self.spans.iter().copied());
        spans.sort_unstable();
        (spans[spans.len() / 2], spans[spans.len() - 1])
    }

    /// The spans are those of another node, so a load that slows them all names none.
    fn is_slow_beside(&self, (usual, worst): (Duration, Duration)) -> bool {
        let long = |sound: Duration| sound.max(self.round_trip).saturating_mul(FACTOR);
        let in_a_row = self.spans.iter().take_while(|&&span| span > long(usual).max(LONG_SPAN)).count();
        let timeouts = self.spans.iter().filter(|&&span| span > long(worst).max(TIMEOUT)).count();
        in_a_row >= SLOW_SPANS || timeouts >= TIMEOUTS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn watch(millis: &[u64]) -> Watch {
        let spans = millis.iter().rev().map(|&it| Duration::from_millis(it)).collect();
        let (drive, round_trip) = (NodeId(1).drive(1), Duration::from_millis(1));
        Watch { drive, since: Epoch(0), is_in_own_zone: false, round_trip, spans, burst: None }
    }

    /// The spans were measured on an overloaded machine.
    #[test]
    fn a_slow_port_and_a_lossy_one_stand_out_from_a_busy_host_s_noise() {
        let sound = watch(&[13, 4, 0, 1, 1, 10, 0, 8]).usual_and_worst_span();
        let is_named = |millis: &[u64]| watch(millis).is_slow_beside(sound);

        assert!(is_named(&[39, 38, 35, 36]));
        assert!(is_named(&[53, 498, 0, 416, 14, 57]));
        assert!(!is_named(&[28, 18, 3, 7, 2, 18, 1, 11]));
        assert!(!is_named(&[17, 14, 0, 900, 1, 2, 55, 0]));
        assert!(!watch(&[53, 498, 0, 416]).is_slow_beside(watch(&[3, 300, 5, 1]).usual_and_worst_span()));
    }
}
