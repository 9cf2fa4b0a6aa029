//! Sends a process's own proposals again and again, until the process sees them in the log.
//!
//! No voter acknowledges a proposal. So a proposal can be committed twice, and every event must be harmless
//! the second time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use paddock_membership::{Event, Outcome, OwnerEvent, Proposal, ProposalId, Session, State};
use paddock_types::Time;
use xxhash_rust::xxh3::xxh3_128;

use crate::codec::{budget, size_of};

/// How many proposals a process sends ahead of their outcomes.
pub const MAX_IN_FLIGHT: usize = 1024;
/// The same for those that the leader may hold back. The other places are kept for what it may be waiting for.
const MAX_HELD_BACK: usize = MAX_IN_FLIGHT - 16;
/// How many it sends ahead after a snapshot that finds more open. It doubles with each proposal that the process sees in the log, or
/// abandons. Those that the leader may hold back do not count.
const IN_FLIGHT_AFTER_SNAPSHOT: usize = 8;
/// A retry repeats this many overdue proposals, and one more for each that the log has shown since the last retry. When
/// all gateways close their disks at once, the voters would otherwise spend their time on repeats of what waits there.
const REPEATS_PER_RETRY: usize = 64;
/// All processes together send about this many [opens and closes](opens_or_closes) ahead, which the leader's queue has room
/// for. When every guest boots at once, the rest wait at their hosts, where they cost the voters nothing.
const OPENS_IN_FLIGHT_IN_ALL: usize = 16_384;
const MIN_OPENS_IN_FLIGHT: usize = 8;
/// A retry repeats this fraction of a process's share of those.
const OPENS_PER_REPEAT: usize = 4;
const MIN_RETRY_TIMEOUT: Duration = Duration::from_millis(150);
const MAX_RETRY_TIMEOUT: Duration = Duration::from_millis(600);

pub(crate) struct Proposer {
    batch_bytes: usize,
    unsent: VecDeque<Proposal>,
    /// Each with the time when it was last sent.
    sent: BTreeMap<ProposalId, (Time, Event)>,
    /// The checksums of the events in `unsent` and `sent`.
    open: BTreeSet<u128>,
    max_in_flight: usize,
    /// This process's part of [`OPENS_IN_FLIGHT_IN_ALL`]. While the log is prompt, each outcome adds a place.
    share: usize,
    retry_timeout: Duration,
    retry_at: Time,
    retries: usize,
    /// When the last retry left overdue proposals out, if it did.
    cut_short_at: Option<Time>,
    ordered_since_retry: usize,
}

/// Proposals for one voter.
pub struct Batch {
    pub proposals: Vec<Proposal>,
    /// Zero for new proposals. Each retry should go to another voter.
    pub attempt: usize,
}

impl Proposer {
    pub(crate) fn new(batch_bytes: usize) -> Self {
        let (unsent, sent, open) = Default::default();
        Self {
            batch_bytes,
            unsent,
            sent,
            open,
            max_in_flight: MAX_IN_FLIGHT,
            share: OPENS_IN_FLIGHT_IN_ALL,
            retry_timeout: MIN_RETRY_TIMEOUT,
            retry_at: Time::NEVER,
            retries: 0,
            cut_short_at: None,
            ordered_since_retry: 0,
        }
    }

    pub(crate) fn share_with(&mut self, processes: usize) {
        self.share = (OPENS_IN_FLIGHT_IN_ALL / processes.max(1)).max(MIN_OPENS_IN_FLIGHT);
    }

    pub(crate) fn propose(&mut self, proposal: Proposal) {
        self.open.insert(checksum(&proposal.event));
        self.unsent.push_back(proposal);
    }

    /// Stops sending the proposal. A copy that is under way may still be committed.
    pub(crate) fn withdraw(&mut self, id: ProposalId) {
        let unsent = self.unsent.iter().position(|it| it.id == id).and_then(|at| self.unsent.remove(at));
        for event in
            unsent.map(|it| it.event).into_iter().chain(self.sent.remove(&id).map(|(_, event)| event))
        {
            self.open.remove(&checksum(&event));
        }
    }

    pub(crate) fn is_open(&self, event: &Event) -> bool {
        self.open.contains(&checksum(event))
    }

    /// A proposal has been applied. Returns whether it was one of this process's. The event is compared too,
    /// because a gateway can guess an id and propose something else under it.
    pub(crate) fn ordered(&mut self, Proposal { id, event }: &Proposal) -> bool {
        self.max_in_flight = MAX_IN_FLIGHT.min(self.max_in_flight * 2);
        let was_open = self.sent.get(id).is_some_and(|(_, sent)| sent == event);
        if was_open {
            self.sent.remove(id);
            self.ordered_since_retry += 1;
            self.open.remove(&checksum(event));
            if std::mem::replace(&mut self.retry_timeout, MIN_RETRY_TIMEOUT) != MIN_RETRY_TIMEOUT {
                self.plan_retry();
            }
        }
        if self.sent.is_empty() {
            (self.retry_at, self.retries) = (Time::NEVER, 0);
            self.cut_short_at = None;
            if self.unsent.is_empty() {
                self.ordered_since_retry = 0;
            }
        }
        was_open
    }

    /// The same, when a node has reported it with the [`checksum`] of its event.
    pub(crate) fn reported(&mut self, id: ProposalId, of_event: u128) -> bool {
        let sent = self.sent.get(&id).filter(|(_, event)| checksum(event) == of_event);
        sent.map(|(_, event)| Proposal { id, event: event.clone() }).is_some_and(|it| self.ordered(&it))
    }

    pub(crate) fn in_flight(&self) -> Vec<ProposalId> {
        self.sent.keys().copied().collect()
    }

    /// Takes out the commands whose outcomes a snapshot's state remembers, and returns those outcomes. If the
    /// commands were sent again they would move the log on, and enough of them would make this process need
    /// the next snapshot, for ever. Other events have no remembered outcomes, so only a few are sent until the process
    /// follows the log again.
    pub(crate) fn settle(&mut self, state: &State) -> Vec<(ProposalId, Outcome)> {
        self.resend_all();
        let mut settled = Vec::new();
        self.unsent.retain(|&Proposal { id, ref event }| {
            if let (Some(_), Some(outcome)) = (event.as_command(), state.outcome_of(id)) {
                settled.push((id, outcome.clone()));
                self.open.remove(&checksum(event));
                return false;
            }
            true
        });
        if self.unsent.len() > IN_FLIGHT_AFTER_SNAPSHOT {
            self.max_in_flight = IN_FLIGHT_AFTER_SNAPSHOT;
        }
        settled
    }

    /// Drops the overdue proposals that no voter would accept any more. Otherwise they would be sent for
    /// ever, and enough of them would leave no space in flight for new ones.
    pub(crate) fn abandon(&mut self, now: Time, is_void: impl Fn(&Event) -> bool) {
        if now >= self.retry_at {
            for (_, (_, event)) in self.sent.extract_if(.., |_, (_, event)| is_void(event)) {
                self.max_in_flight = MAX_IN_FLIGHT.min(self.max_in_flight * 2);
                self.open.remove(&checksum(&event));
            }
        }
    }

    /// Makes every open proposal due at once.
    pub(crate) fn resend_all(&mut self) {
        for (id, (_, event)) in std::mem::take(&mut self.sent).into_iter().rev() {
            self.unsent.push_front(Proposal { id, event });
        }
        self.retry_at = Time::NEVER;
    }

    /// Returns the overdue proposals, and then as many new ones as may be in flight.
    pub(crate) fn poll(&mut self, now: Time) -> Vec<Batch> {
        let mut late = Vec::new();
        if now >= self.retry_at {
            let mut overdue =
                Vec::from_iter(self.sent.iter_mut().filter(|(_, (at, _))| now - *at >= self.retry_timeout));
            let (count, earned) = (overdue.len(), std::mem::take(&mut self.ordered_since_retry));
            // Those that the leader holds back must not take every turn.
            overdue.sort_by_key(|(_, (at, _))| *at);
            let mut turns_of_opens = 0..self.share / OPENS_PER_REPEAT + earned;
            overdue.retain(|(_, (_, event))| !opens_or_closes(event) || turns_of_opens.next().is_some());
            overdue.truncate(REPEATS_PER_RETRY + earned);
            self.cut_short_at = (overdue.len() < count).then_some(now);
            overdue.sort_by_key(|&(&id, _)| id);
            for (&id, (at, event)) in overdue {
                *at = now;
                late.push(Proposal { id, event: event.clone() });
            }
            if !late.is_empty() {
                (self.retry_timeout, self.retries) =
                    (MAX_RETRY_TIMEOUT.min(self.retry_timeout * 2), self.retries + 1);
            }
            self.plan_retry();
        }
        let new = self.take_sendable();
        for Proposal { id, event } in &new {
            self.sent.insert(*id, (now, event.clone()));
            self.retry_at = self.retry_at.min(now + self.retry_timeout);
        }
        self.batches(late, self.retries).chain(self.batches(new, 0)).collect()
    }

    pub(crate) fn deadline(&self) -> Time {
        self.retry_at
    }

    pub(crate) fn check_invariants(&self) {
        assert!(self.sent.len() <= MAX_IN_FLIGHT, "too many proposals are in flight");
        assert!(self.open.len() <= self.unsent.len() + self.sent.len(), "a finished proposal counts as open");
        assert!(
            self.sent.is_empty() || self.retry_at != Time::NEVER,
            "a lost proposal would never be sent again"
        );
    }

    fn plan_retry(&mut self) {
        let since = self.sent.values().map(|&(at, _)| at).min().map(|it| self.cut_short_at.unwrap_or(it));
        self.retry_at = since.map_or(Time::NEVER, |since| since + self.retry_timeout);
    }

    /// Takes the oldest of the unsent proposals that there is room for in flight. The others overtake opens, closes
    /// and those that may be held back, as they would at the leader.
    fn take_sendable(&mut self) -> Vec<Proposal> {
        let mut taken = Vec::new();
        if self.unsent.is_empty() {
            return taken;
        }
        let mut held_back = self.sent.values().filter(|(_, event)| may_be_held_back(event)).count();
        let (mut others, mut next) = (self.sent.len() - held_back, 0);
        let opens = self.sent.values().filter(|(_, event)| opens_or_closes(event)).count();
        let mut places_of_opens = opens..self.share + self.ordered_since_retry;
        while held_back + others < MAX_IN_FLIGHT
            && let Some(proposal) = self.unsent.get(next)
        {
            if opens_or_closes(&proposal.event) && places_of_opens.next().is_none() {
                next += 1;
                continue;
            }
            match may_be_held_back(&proposal.event) {
                true if held_back < MAX_HELD_BACK => held_back += 1,
                true => {
                    next += 1;
                    continue;
                }
                false if others < self.max_in_flight => others += 1,
                false => break,
            }
            taken.extend(self.unsent.remove(next));
        }
        taken
    }

    fn batches(&self, mut rest: Vec<Proposal>, attempt: usize) -> impl Iterator<Item = Batch> {
        std::iter::from_fn(move || {
            let mut fits = budget(self.batch_bytes);
            let count = rest.iter().take_while(|proposal| fits(size_of(proposal))).count();
            (count > 0).then(|| Batch { proposals: rest.drain(..count).collect(), attempt })
        })
    }
}

/// The leader paces the steps of recovery, and a founder puts off new disks until other nodes can vote. A rejoin must
/// not wait behind those, and nor must the barrier that lets this node vote.
fn may_be_held_back(event: &Event) -> bool {
    event.is_recovery() || event.creates_a_disk()
}

/// Whether each disk makes such an event as its guest starts or stops. There is no limit to how many guests do that at
/// once, so these are paced, and all others go ahead.
pub fn opens_or_closes(event: &Event) -> bool {
    match event {
        Event::Owner(event) => matches!(**event, OwnerEvent::Report(_)),
        Event::Attach { .. } | Event::Detach { .. } | Event::MarkedClean { .. } => true,
        _ => false,
    }
}

pub fn checksum(event: &Event) -> u128 {
    xxh3_128(&paddock_types::encoding::encode(event))
}

/// Draws ids that no other process, and no earlier start of this one, has used.
pub struct ProposalIds {
    session: Session,
    drawn: u64,
}

impl ProposalIds {
    pub(crate) fn new(session: Session) -> Self {
        Self { session, drawn: 0 }
    }

    /// A gateway's successor has its predecessor's session, and a clock that is further on. Nobody draws an id a microsecond.
    pub(crate) fn starting_at(self, now: Time) -> Self {
        Self { drawn: now.as_micros(), ..self }
    }

    pub fn draw(&mut self) -> ProposalId {
        self.drawn += 1;
        ProposalId(u128::from(self.session.0) << 64 | u128::from(self.drawn))
    }

    /// Whether this very process drew the id, and not an earlier start of it.
    pub fn is_own(&self, id: ProposalId) -> bool {
        id.0 >> 64 == u128::from(self.session.0)
    }
}

#[cfg(test)]
mod tests {
    use std::iter;

    use paddock_membership::{Command, Rebalance, Settings};
    use paddock_types::Position;

    use super::*;

    #[test]
    fn a_process_that_has_loaded_a_snapshot_does_not_move_the_log_on_faster_than_it_follows() {
        let (mut proposer, mut ids) = (Proposer::new(usize::MAX), ProposalIds::new(Session(1)));
        let poll = |proposer: &mut Proposer| {
            Vec::from_iter(proposer.poll(Time::ZERO).into_iter().flat_map(|batch| batch.proposals))
        };
        for _ in 0..300 {
            proposer.propose(Proposal { id: ids.draw(), event: Event::Barrier });
        }
        assert_eq!(poll(&mut proposer).len(), 300);

        assert_eq!(proposer.settle(&State::genesis(Settings::default())), []);
        let first = poll(&mut proposer);
        assert_eq!(first.len(), IN_FLIGHT_AFTER_SNAPSHOT);
        assert!(first.iter().all(|proposal| proposer.ordered(proposal)));
        assert_eq!(poll(&mut proposer).len(), 300 - first.len());
    }

    #[test]
    fn a_slow_log_gets_no_more_repeats_of_ten_times_the_proposals_and_lost_ones_are_all_repeated() {
        for count in [100, 1000] {
            let (mut proposer, mut ids) = (Proposer::new(usize::MAX), ProposalIds::new(Session(1)));
            for _ in 0..count {
                proposer.propose(Proposal { id: ids.draw(), event: Event::Barrier });
            }
            proposer.poll(Time::ZERO);
            let retry = |proposer: &mut Proposer| proposer.poll(proposer.deadline()).remove(0).proposals;
            assert!((0..10).all(|_| retry(&mut proposer).len() <= REPEATS_PER_RETRY));

            for _ in 0..6 {
                if proposer.deadline() != Time::NEVER {
                    assert!(retry(&mut proposer).iter().all(|proposal| proposer.ordered(proposal)));
                }
            }
            assert_eq!(proposer.in_flight(), []);
        }
    }

    /// The case of seed 4016170: both went to a voter that was paused.
    #[test]
    fn a_proposal_does_not_inherit_the_longer_timeout_of_one_that_has_got_through() {
        let (mut proposer, mut ids) = (Proposer::new(usize::MAX), ProposalIds::new(Session(1)));
        let later = Time::ZERO + Duration::from_millis(20);
        for now in [Time::ZERO, later] {
            proposer.propose(Proposal { id: ids.draw(), event: Event::Barrier });
            proposer.poll(now);
        }
        let repeat = proposer.poll(proposer.deadline()).remove(0).proposals.remove(0);
        assert!(proposer.ordered(&repeat));
        assert_eq!(proposer.deadline(), later + MIN_RETRY_TIMEOUT);
    }

    #[test]
    fn no_event_waits_after_a_snapshot_behind_those_that_the_leader_holds_back() {
        let (mut proposer, mut ids) = (Proposer::new(usize::MAX), ProposalIds::new(Session(1)));
        let paced = iter::repeat_n(Event::Rebalance(Rebalance::default()), 2 * IN_FLIGHT_AFTER_SNAPSHOT);
        for event in paced.chain([Event::Barrier]) {
            proposer.propose(Proposal { id: ids.draw(), event });
        }
        assert_eq!(proposer.settle(&State::genesis(Settings::default())), []);
        let mut sent = proposer.poll(Time::ZERO).into_iter().flat_map(|batch| batch.proposals);
        assert!(sent.any(|proposal| proposal.event == Event::Barrier));
    }

    #[test]
    fn no_barrier_waits_after_a_snapshot_behind_new_disks_that_a_founder_puts_off() {
        assert_barrier_is_sent_behind(IN_FLIGHT_AFTER_SNAPSHOT + 1);
    }

    #[test]
    fn no_barrier_waits_behind_any_number_of_new_disks_that_a_founder_puts_off() {
        assert_barrier_is_sent_behind(MAX_IN_FLIGHT);
        assert_barrier_is_sent_behind(3 * MAX_IN_FLIGHT);
    }

    #[test]
    fn proposals_that_were_overtaken_are_all_sent_in_their_order() {
        let (mut proposer, mut ids) = (Proposer::new(usize::MAX), ProposalIds::new(Session(1)));
        let events = [Event::Rebalance(Rebalance::default()), Event::Barrier];
        let events = events.into_iter().flat_map(|event| iter::repeat_n(event, 2 * MAX_IN_FLIGHT));
        let proposed = Vec::from_iter(events.map(|event| Proposal { id: ids.draw(), event }));
        for proposal in &proposed {
            proposer.propose(proposal.clone());
        }
        let mut sent = Vec::new();
        while let Some(batch) = proposer.poll(Time::ZERO).pop() {
            proposer.check_invariants();
            assert!(batch.proposals.iter().all(|proposal| proposer.ordered(proposal)));
            sent.extend(batch.proposals);
        }
        sent.sort_by_key(|proposal| proposal.event == Event::Barrier);
        assert!(sent == proposed);
    }

    /// A founder puts off new disks until there are more voters, and a node becomes one only after its barrier.
    fn assert_barrier_is_sent_behind(new_disks: usize) {
        let (mut proposer, mut ids) = (Proposer::new(usize::MAX), ProposalIds::new(Session(1)));
        let creations = (0..new_disks).map(|number| {
            let creation = Command::create_disk(&format!("vm-{number}"), 1 << 20);
            Event::command(creation, Position(0))
        });
        for event in creations.chain([Event::Barrier]) {
            proposer.propose(Proposal { id: ids.draw(), event });
        }
        assert_eq!(proposer.settle(&State::genesis(Settings::default())), []);
        let mut sent = proposer.poll(Time::ZERO).into_iter().flat_map(|batch| batch.proposals);
        let is_sent = sent.any(|proposal| proposal.event == Event::Barrier);
        assert!(is_sent, "the barrier is not sent");
    }
}
