//! When a drive's thread polls instead of sleeping, since waking it can take as long as the device does.
//!
//! A *spell* lasts from when the store gets a guest's request until it has none left. The thread polls through the start
//! of a spell, if spells have lately been short. So it never polls while it is idle, for a slow device, or under a load
//! that keeps the device busy, where latency is queueing.

use std::time::Duration;

use paddock_types::Time;

const SHORT_SPELL: Duration = Duration::from_micros(300);

pub(super) struct Polling {
    /// The operator's `poll_microseconds`.
    after_request: Duration,
    requests: u64,
    last_request: Option<Time>,
    spell_began: Option<Time>,
    usual_spell: Duration,
}

impl Polling {
    pub(super) fn new(after_request: Duration) -> Self {
        Self { after_request, requests: 0, last_request: None, spell_began: None, usual_spell: SHORT_SPELL }
    }

    /// Until when to poll, after the turn that `began` then. Guests have made so many `requests` in all.
    pub(super) fn until(&mut self, began: Time, requests: u64, is_guest_waiting: bool) -> Time {
        if requests != std::mem::replace(&mut self.requests, requests) {
            self.last_request = Some(began);
        }
        if is_guest_waiting {
            self.spell_began.get_or_insert(began);
        } else if let Some(spell_began) = self.spell_began.take() {
            // The bound keeps one outlier from ending the polling.
            self.usual_spell = (7 * self.usual_spell + (began - spell_began).min(2 * SHORT_SPELL)) / 8;
        }
        let for_device =
            self.spell_began.filter(|_| self.usual_spell < SHORT_SPELL).map(|at| at + SHORT_SPELL);
        for_device.max(self.last_request.map(|at| at + self.after_request)).unwrap_or(Time::ZERO)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Goes through spells of so many microseconds, a second apart. Returns for how many it would poll from the start of
    /// each, and from its end.
    fn polled(after_request_micros: u64, spells: &[u64]) -> Vec<(u128, u128)> {
        let mut polling = Polling::new(Duration::from_micros(after_request_micros));
        let spell = |(number, &micros)| {
            let began = Time::ZERO + Duration::from_secs(number);
            let ended = began + Duration::from_micros(micros);
            let from_start = polling.until(began, number, true) - began;
            (from_start.as_micros(), (polling.until(ended, number, false) - ended).as_micros())
        };
        (1..).zip(spells).map(spell).collect()
    }

    #[test]
    fn it_polls_for_a_quick_device_for_a_bounded_time_and_never_when_idle() {
        let spells = [&[100; 10][..], &[500_000, 100]].concat();
        assert_eq!(polled(0, &spells)[1..], [(300, 0); 11]);
    }

    #[test]
    fn it_stops_polling_when_spells_become_long() {
        let spells = [[100; 20], [1000; 20]].concat();
        assert_eq!(polled(0, &spells)[25..], [(0, 0); 15]);
    }

    #[test]
    fn the_operator_can_have_it_poll_for_the_next_request() {
        assert_eq!(polled(2000, &[100, 5000]), [(2000, 1900), (2000, 0)]);
    }
}
