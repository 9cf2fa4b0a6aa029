//! Bounds the dials that one thread has under way, and decides whose turn is next.
//!
//! A TLS handshake costs each end a fraction of a millisecond, and one epoch can give every drive work with every other. If
//! they all dialed at once, the handshakes would outlast their timeouts, and each would be repeated. So a dial takes a
//! *place*, and the next begins when that is free. The pace then follows the processor time that both ends can spare.
//!
//! That would still use all of it, and guests' requests would queue behind handshakes. So once handshakes themselves begin
//! to queue, the dials that can wait are spaced.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use super::LinkId;

/// A dial to a dead host must not keep its place. Until the peer's kernel has answered, it has cost nothing.
const CONNECT_HOLD: Duration = Duration::from_millis(2);
/// Nor must one to a hung process. A handshake keeps its place for this many times as long as the latest have taken.
const HANDSHAKE_HOLD_FACTOR: u32 = 4;
const MIN_HANDSHAKE_HOLD: Duration = Duration::from_millis(20);
const MAX_HANDSHAKE_HOLD: Duration = Duration::from_secs(2);

/// A handshake that takes longer has queued somewhere.
const PROMPT_HANDSHAKE: Duration = Duration::from_millis(4);
/// The gap between two dials that can wait is this many times as long as handshakes have queued.
const GAP_FACTOR: u32 = 8;
const MAX_GAP: Duration = Duration::from_millis(64);

/// Who waits for a link, the most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// A guest, a lease or the log.
    Now,
    /// Work that restores a slot's slack.
    Soon,
    Background,
}

#[derive(Debug, Default)]
pub(super) struct Turns {
    waiting: BTreeSet<(Urgency, LinkId)>,
    under_way: BTreeMap<LinkId, Dial>,
    /// The dials that have places, by when they lose those.
    places: BTreeSet<(Instant, LinkId)>,
    /// A moving average.
    handshake_time: Duration,
    last_handshake_time: Duration,
    /// When the latest dial that could wait began.
    last_spaced: Option<Instant>,
}

#[derive(Clone, Copy, Debug)]
struct Dial {
    urgency: Urgency,
    since: Instant,
    place_until: Instant,
}

impl Urgency {
    /// A dial begins only while fewer places than this are taken, by dials of any urgency.
    fn places(self) -> usize {
        match self {
            Self::Now => 32,
            Self::Soon => 4,
            Self::Background => 2,
        }
    }
}

impl Turns {
    pub(super) fn wait(&mut self, id: LinkId, urgency: Urgency) {
        self.waiting.insert((urgency, id));
    }

    /// Does nothing unless the link waits for its turn.
    pub(super) fn raise(&mut self, id: LinkId, from: Urgency, to: Urgency) {
        if self.waiting.remove(&(from, id)) {
            self.wait(id, to);
        }
    }

    /// The next link that may be dialed now. It is given a place.
    pub(super) fn next(&mut self, now: Instant) -> Option<LinkId> {
        let &(urgency, id) = self.waiting.first()?;
        while self.places.first().is_some_and(|&(until, _)| until <= now) {
            self.places.pop_first();
        }
        if self.places.len() >= urgency.places() || self.gap_ends(urgency).is_some_and(|at| now < at) {
            return None;
        }
        if urgency != Urgency::Now {
            self.last_spaced = Some(now);
        }
        self.waiting.pop_first();
        self.hold(id, Dial { urgency, since: now, place_until: now + CONNECT_HOLD });
        Some(id)
    }

    /// The handshake begins. An urgent dial gets no longer hold, since no guest may wait behind dials to hung processes. Its
    /// place only keeps the thread from beginning thousands before it has finished any.
    pub(super) fn connected(&mut self, now: Instant, id: LinkId) {
        if let Some(dial) = self.release(id).filter(|dial| dial.urgency != Urgency::Now) {
            self.hold(id, Dial { since: now, place_until: now + self.handshake_hold(), ..dial });
        }
    }

    pub(super) fn opened(&mut self, now: Instant, id: LinkId) {
        if let Some(dial) = self.release(id) {
            self.last_handshake_time = now - dial.since;
            // One process that was paused must not lengthen the hold by much.
            let took = (now - dial.since).min(self.handshake_hold());
            self.handshake_time = (self.handshake_time * 3 + took) / 4;
        }
    }

    pub(super) fn forget(&mut self, id: LinkId, urgency: Urgency) {
        self.waiting.remove(&(urgency, id));
        self.release(id);
    }

    /// When [`Self::next`] may next return a link, unless a dial ends before.
    pub(super) fn deadline(&self) -> Option<Instant> {
        let &(urgency, _) = self.waiting.first()?;
        let last_in_the_way = self.places.iter().nth_back(urgency.places() - 1);
        Some(
            last_in_the_way.map(|&(until, _)| until).max(self.gap_ends(urgency)).unwrap_or_else(Instant::now),
        )
    }

    fn gap_ends(&self, urgency: Urgency) -> Option<Instant> {
        let gap =
            self.handshake_time.max(self.last_handshake_time).saturating_sub(PROMPT_HANDSHAKE) * GAP_FACTOR;
        Some(self.last_spaced.filter(|_| urgency != Urgency::Now)? + gap.min(MAX_GAP))
    }

    fn handshake_hold(&self) -> Duration {
        (self.handshake_time * HANDSHAKE_HOLD_FACTOR).clamp(MIN_HANDSHAKE_HOLD, MAX_HANDSHAKE_HOLD)
    }

    fn hold(&mut self, id: LinkId, dial: Dial) {
        self.places.insert((dial.place_until, id));
        self.under_way.insert(id, dial);
    }

    fn release(&mut self, id: LinkId) -> Option<Dial> {
        let dial = self.under_way.remove(&id)?;
        self.places.remove(&(dial.place_until, id));
        Some(dial)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Begins every dial that may begin, and has its peer's kernel answer.
    fn begin(turns: &mut Turns, now: Instant) -> Vec<u64> {
        let begun = Vec::from_iter(std::iter::from_fn(|| turns.next(now)));
        begun.iter().for_each(|&id| turns.connected(now, id));
        begun.into_iter().map(|id| id.0).collect()
    }

    fn with_background_dials(count: u64) -> Turns {
        let mut turns = Turns::default();
        (0..count).for_each(|id| turns.wait(LinkId(id), Urgency::Background));
        turns
    }

    #[test]
    fn a_guest_s_link_passes_the_background_and_so_does_a_levelling_s() {
        let (mut turns, now) = (with_background_dials(100), Instant::now());
        assert_eq!(begin(&mut turns, now), [0, 1]);

        turns.wait(LinkId(100), Urgency::Soon);
        turns.raise(LinkId(99), Urgency::Background, Urgency::Now);
        assert_eq!(begin(&mut turns, now), [99, 100]);
    }

    #[test]
    fn a_dial_to_a_dead_host_or_a_hung_process_soon_loses_its_place() {
        let (mut turns, now) = (with_background_dials(6), Instant::now());
        assert_eq!([(); 3].map(|()| turns.next(now).is_some()), [true, true, false]);

        assert_eq!(turns.deadline(), Some(now + CONNECT_HOLD));
        assert_eq!(begin(&mut turns, now + CONNECT_HOLD), [2, 3]);
        assert_eq!(begin(&mut turns, now + CONNECT_HOLD + MIN_HANDSHAKE_HOLD), [4, 5]);
    }

    #[test]
    fn after_a_handshake_has_queued_only_a_guest_s_dial_begins_at_once() {
        let (mut turns, began) = (with_background_dials(10), Instant::now());
        let (opened, gap) = (began + PROMPT_HANDSHAKE * 2, PROMPT_HANDSHAKE * GAP_FACTOR);
        for id in begin(&mut turns, began) {
            turns.opened(opened, LinkId(id));
        }
        turns.wait(LinkId(10), Urgency::Now);

        assert_eq!(begin(&mut turns, opened), [10]);
        assert_eq!(turns.deadline(), Some(began + gap));
        assert_eq!(begin(&mut turns, began + gap), [2]);
    }

    #[test]
    fn the_slower_the_handshakes_the_fewer_begin() {
        let (mut turns, began) = (with_background_dials(1000), Instant::now());
        let mut open = std::collections::VecDeque::new();
        for now in (0..20_000).map(|millis| began + Duration::from_millis(millis)) {
            while let Some((_, id)) = open.pop_front_if(|(at, _)| *at <= now) {
                turns.opened(now, LinkId(id));
            }
            open.extend(begin(&mut turns, now).into_iter().map(|id| (now + Duration::from_millis(500), id)));
        }
        assert_eq!(open.len(), Urgency::Background.places());
    }
}
