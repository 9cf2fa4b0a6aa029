//! How long the leader holds back an epoch that can wait, so that slow requests complete between two epochs.
//!
//! Each epoch restarts all requests. So gateways and resyncs report the longest round trip that one has wasted lately,
//! and the leader leaves a longer gap than that.
//!
//! A resync's report is believed. A gateway may lie, so it gets a *long* gap, one of over two leases, only after it has
//! done without for as long. It can then at most halve the pace of recovery again, and never stop that.

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::mem;
use std::time::Duration;

use paddock_membership::{Command, Event, Move, Report, Reports, Standing, State};
use paddock_types::{DriveId, Epoch, NodeId, SlotId, Time};

const ROUND_TRIPS_PER_GAP: u32 = 2;
/// The longest ordinary gap before moves and rebuilds.
const ORDINARY_GAP_LEASES: u32 = 2;
/// The longest gap before an epoch for which an operator's command waits.
const MAX_COMMAND_GAP: Duration = Duration::from_secs(2);
/// The least gap before an epoch that only records verified slots, for each member of the cluster. After a blackout
/// such reports never stop coming, and each epoch wastes the answers of the very resyncs that they report.
const VERIFICATION_GAP_PER_MEMBER: Duration = Duration::from_millis(5);
/// An older report may be of a process that has ended.
const MAX_REPORT_AGE: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(crate) struct EpochGaps {
    for_resyncs: Duration,
    for_gateways: Duration,
    /// Since when gateways have asked for a long gap, and not had one.
    denied_since: Option<Time>,
    last_batch_at: Time,
    /// Those of this epoch, found when first needed. Each turn asks about every report that waits.
    stalls: OnceCell<Stalls>,
}

/// The slots that are stalled, the drives that are unverified in any of them, and the nodes that any of them lacks.
struct Stalls {
    slots: BTreeSet<SlotId>,
    unverified: BTreeSet<DriveId>,
    absent: BTreeSet<NodeId>,
}

impl EpochGaps {
    pub(crate) fn observe(&mut self, reports: &Reports) {
        let gap = |round_trip: fn(&Report) -> Duration| {
            let recent = reports.values().filter(|received| received.age < MAX_REPORT_AGE);
            let longest = recent.map(|received| round_trip(&received.report)).max();
            longest.unwrap_or_default().saturating_mul(ROUND_TRIPS_PER_GAP)
        };
        self.for_resyncs =
            gap(|report| report.stores.values().map(|it| it.overtaken_round_trip).max().unwrap_or_default());
        self.for_gateways = gap(|report| report.gateway.overtaken_round_trip);
    }

    /// Lets a long gap lapse once it has passed unused, or a gateway could keep it from one recovery for the next.
    pub(crate) fn expire(&mut self, now: Time, state: &State) {
        if self.long_gap(state).is_none_or(|gap| now > self.last_batch_at + gap + longest_ordinary(state))
            && now > self.last_batch_at + 2 * longest_ordinary(state)
        {
            self.denied_since = None;
        }
    }

    pub(crate) fn enter_epoch(&mut self) {
        self.stalls.take();
    }

    /// Whether the event is a step towards serving a slot that is stalled.
    pub(crate) fn ends_a_stall(&self, event: &Event, state: &State) -> bool {
        let stalls = || self.stalls.get_or_init(|| Stalls::of(state));
        let has_stalled =
            |moves: &[(SlotId, Epoch)]| moves.iter().any(|(slot, _)| stalls().slots.contains(slot));
        match event {
            // Only of a process that was cut off. Those that start together do better in few, large epochs.
            Event::Arrive(arrival) => {
                let node = NodeId::of(&arrival.name);
                state.member(node).is_some_and(|it| it.session == arrival.session)
                    && stalls().absent.contains(&node)
            }
            Event::Verified { drive, .. } => stalls().unverified.contains(drive),
            Event::MovesResynced { moves, .. } => !stalls().slots.is_empty() && has_stalled(moves),
            Event::HandOver => {
                stalls().slots.iter().any(|&it| state.move_in(it).is_some_and(Move::is_reported))
            }
            Event::Rebalance(steps) => has_stalled(&steps.hand_over),
            _ => false,
        }
    }

    /// The gap to leave before a paced event.
    pub(crate) fn before(&self, event: &Event, state: &State) -> Duration {
        let wanted = self.for_resyncs.max(self.for_gateways);
        let ordinary = wanted.min(longest_ordinary(state));
        match event {
            Event::Command(Command::SetWeight { .. }, _) => wanted.min(MAX_COMMAND_GAP),
            _ if !event.is_recovery() => Duration::ZERO,
            // Guests wait for these.
            _ if wanted > ordinary && self.ends_a_stall(event, state) => ordinary,
            _ => {
                let asked = ordinary.max(self.for_resyncs).max(self.long_gap(state).unwrap_or_default());
                asked.max(verification_gap(event, state))
            }
        }
    }

    /// Notes a batch of paced events. Only recovery earns a long gap, or a gateway could save one up for the next
    /// failure.
    pub(crate) fn batch_taken<'a>(
        &mut self,
        now: Time,
        state: &State,
        mut events: impl Iterator<Item = &'a Event>,
    ) {
        if !events.any(Event::is_recovery) {
            return;
        }
        // This goes by what has happened, because a gateway can change its request at any moment.
        let has_had_long_gap = now > mem::replace(&mut self.last_batch_at, now) + 2 * longest_ordinary(state);
        if self.for_gateways <= longest_ordinary(state) {
            self.denied_since = None;
        } else if has_had_long_gap || self.denied_since.is_none() {
            self.denied_since = Some(now);
        }
    }

    /// The long gap that gateways have earned. No gateway may hold anything up beyond the grace period.
    fn long_gap(&self, state: &State) -> Option<Duration> {
        let gap = self.for_gateways.min(state.settings().grace);
        self.denied_since.is_some_and(|since| since + gap <= self.last_batch_at).then_some(gap)
    }
}

impl Stalls {
    fn of(state: &State) -> Self {
        let slots = BTreeSet::from_iter(state.slots_missing_a_drive().filter(|&slot| state.is_stalled(slot)));
        let seats = slots.iter().filter_map(|&slot| state.slot(slot)).flat_map(|slot| slot.seats);
        let (mut unverified, mut absent) = (BTreeSet::new(), BTreeSet::new());
        for seat in seats.filter(|it| it.is_at_home()) {
            if seat.standing == Standing::Unverified {
                unverified.insert(seat.drive);
            }
            if !state.is_present(seat.drive) {
                absent.insert(seat.drive.host());
            }
        }
        Self { slots, unverified, absent }
    }
}

fn verification_gap(event: &Event, state: &State) -> Duration {
    match *event {
        Event::Verified { .. } => {
            let members = state.paced_nodes();
            (VERIFICATION_GAP_PER_MEMBER * members).min(longest_ordinary(state))
        }
        _ => Duration::ZERO,
    }
}

fn longest_ordinary(state: &State) -> Duration {
    state.settings().lease * ORDINARY_GAP_LEASES
}

#[cfg(test)]
mod tests {
    use paddock_known_issue::expect_failure;
    use paddock_membership::{Rebalance, Settings};
    use paddock_types::{DiskId, Generation};

    use super::*;

    #[test]
    fn a_gateway_cannot_save_up_a_long_gap_while_nothing_is_being_recovered() {
        let state = State::genesis(Settings::default());
        let other = Event::Quiesced { disk: DiskId(1), generation: Generation(1) };
        let mut gaps = EpochGaps { for_gateways: Duration::MAX, ..EpochGaps::default() };
        for second in 0..2 * state.settings().grace.as_secs() {
            gaps.batch_taken(Time::ZERO + Duration::from_secs(second), &state, [&other].into_iter());
        }

        assert_eq!(gaps.before(&Event::Rebalance(Rebalance::default()), &state), longest_ordinary(&state));
    }

    #[test]
    fn a_gateway_cannot_keep_a_long_gap_from_one_recovery_for_the_next() {
        let state = State::genesis(Settings::default());
        let (moves, ordinary) = (Event::Rebalance(Rebalance::default()), longest_ordinary(&state));
        // The gateway asks for so little that it never counts as having had a long gap.
        let mut gaps = EpochGaps { for_gateways: ordinary * 3 / 2, ..EpochGaps::default() };
        let mut now = Time::ZERO;
        while now < Time::ZERO + 2 * state.settings().grace {
            now += gaps.before(&moves, &state);
            gaps.batch_taken(now, &state, [&moves].into_iter());
        }

        gaps.for_gateways = Duration::MAX;
        gaps.expire(now + 2 * state.settings().grace, &state);
        assert_eq!(gaps.before(&moves, &state), ordinary);
    }

    #[test]
    fn a_gateway_that_lies_about_its_round_trips_does_not_slow_recovery() {
        let (state, moves) = (State::genesis(Settings::default()), Event::Rebalance(Rebalance::default()));
        let [honest, lying] = [Duration::ZERO, Duration::MAX]
            .map(|for_gateways| EpochGaps { for_gateways, ..EpochGaps::default() }.before(&moves, &state));

        expect_failure("it is slower", || assert!(lying <= honest, "it is slower"));
    }

    #[test]
    fn a_gateway_that_lies_about_its_round_trips_cannot_stop_recovery() {
        let state = State::genesis(Settings::default());
        let (moves, ordinary) = (Event::Rebalance(Rebalance::default()), longest_ordinary(&state));
        for (asked, asks_for_more_at_last) in
            [(ordinary * 5, false), (ordinary * 5, true), (Duration::MAX, false)]
        {
            let (mut gaps, mut now, mut longest) = (EpochGaps::default(), Time::ZERO, Duration::ZERO);
            for _ in 0..1000 {
                gaps.for_gateways = asked;
                let gap = gaps.before(&moves, &state);
                (now, longest) = (now + gap, longest.max(gap));
                if asks_for_more_at_last {
                    gaps.for_gateways = Duration::MAX;
                }
                gaps.batch_taken(now, &state, [&moves].into_iter());
            }
            assert_eq!(longest, asked.min(state.settings().grace));
            assert!(now <= Time::ZERO + ordinary * 2000, "the batches took until {now:?}");
        }
    }
}
