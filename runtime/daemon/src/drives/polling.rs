//! When a drive's thread polls instead of sleeping, since waking it can take as long as the device does.
//!
//! A *spell* lasts from when the store gets a guest's request until it has none left. The thread polls through the start
//! of a spell, if spells have lately been short. It polls for the next request only if they come in a *chain*: over one
//! link, one at a time and in quick succession, as from a guest that waits for each answer.
//!
//! So it never polls while it is idle, for a slow device, or under a load that keeps the device busy, where latency is
//! queueing.

use std::time::Duration;

use paddock_net::LinkId;
use paddock_types::Time;

const SHORT_SPELL: Duration = Duration::from_micros(300);
/// The longest time from one request of a chain to the next.
const MAX_GAP: Duration = Duration::from_millis(1);
const MIN_CHAIN: u32 = 16;
/// Any other request shortens a chain by this much. An outlier does not end it, and random arrivals do not make one.
const PENALTY: u32 = 3;

#[derive(Default)]
pub(super) struct Polling {
    /// The operator's `poll_microseconds`.
    after_request: Duration,
    last_request: Option<(Time, LinkId)>,
    chain: u32,
    spell_began: Option<Time>,
    usual_spell: Duration,
}

impl Polling {
    pub(super) fn new(after_request: Duration) -> Self {
        Self { after_request, ..Self::default() }
    }

    /// Notes a guest's read or write.
    pub(super) fn note_request(&mut self, now: Time, link: LinkId) {
        let last = self.last_request.replace((now, link));
        let follows =
            self.spell_began.is_none() && last.is_some_and(|(at, on)| on == link && now - at <= MAX_GAP);
        self.chain =
            if follows { (self.chain + 1).min(2 * MIN_CHAIN) } else { self.chain.saturating_sub(PENALTY) };
        self.spell_began.get_or_insert(now);
    }

    /// Until when to poll. Call it at the end of each turn.
    pub(super) fn until(&mut self, now: Time, is_guest_waiting: bool) -> Time {
        if let Some(began) = self.spell_began.take_if(|_| !is_guest_waiting) {
            // The bound keeps one outlier from ending the polling.
            self.usual_spell = (7 * self.usual_spell + (now - began).min(2 * SHORT_SPELL)) / 8;
        }
        let Some((last_request, _)) = self.last_request else { return Time::ZERO };
        let worthwhile = match self.spell_began {
            _ if self.usual_spell >= SHORT_SPELL => Time::ZERO,
            Some(began) => began + SHORT_SPELL,
            None if self.chain >= MIN_CHAIN => last_request + MAX_GAP,
            None => Time::ZERO,
        };
        worthwhile.max(last_request + self.after_request)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Goes through requests that take turns on so many links. Each comes after a pause, and makes a spell, in
    /// microseconds. Returns for how many it would poll from the start of the last spell, and from its end.
    fn polled(after_request: u64, links: u64, requests: &[(u64, u64)]) -> (u128, u128) {
        let (mut polling, mut now) = (Polling::new(Duration::from_micros(after_request)), Time::ZERO);
        let mut last = (0, 0);
        for (&(pause, spell), link) in requests.iter().zip((0..links).cycle()) {
            now += Duration::from_micros(pause);
            polling.note_request(now, LinkId(link));
            last.0 = (polling.until(now, true) - now).as_micros();
            now += Duration::from_micros(spell);
            last.1 = (polling.until(now, false) - now).as_micros();
        }
        last
    }

    #[test]
    fn it_polls_for_a_quick_device_and_not_for_a_slow_one() {
        let quick = [(5000, 100); 50];
        assert_eq!(polled(0, 1, &quick), (300, 0));
        assert_eq!(polled(0, 1, &[&quick[..], &[(5000, 500_000), (5000, 100)]].concat()), (300, 0));
        assert_eq!(polled(0, 1, &[quick, [(50, 700); 50]].concat()), (0, 0));
    }

    #[test]
    fn it_polls_for_the_next_request_only_in_a_chain() {
        let chain = [(150, 100); 50];
        assert_eq!(polled(0, 1, &chain), (300, 900));
        assert_eq!(polled(0, 2, &chain), (300, 0));
        assert_eq!(polled(0, 1, &[&chain[..], &[(5000, 100); 6]].concat()), (300, 0));
        assert_eq!(polled(0, 1, &[(2000, 100), (150, 100), (150, 100)].repeat(100)), (300, 0));
    }

    #[test]
    fn the_operator_can_have_it_poll_after_every_request() {
        assert_eq!(polled(2000, 1, &[(5000, 700); 50]), (2000, 1300));
    }
}
