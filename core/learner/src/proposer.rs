//! A process's own proposals, sent again and again until it sees them ordered.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use paddock_membership::{Event, Outcome, Proposal, ProposalId, Session, State};
use paddock_types::Time;
use xxhash_rust::xxh3::xxh3_128;

use crate::codec::{budget, size_of};

/// So many are sent ahead of their outcomes. The state remembers the outcomes of more commands than this.
pub(crate) const WINDOW: usize = 1024;
const FIRST_RETRY: Duration = Duration::from_millis(150);
const LONGEST_RETRY: Duration = Duration::from_millis(600);

pub(crate) struct Proposer {
    batch_bytes: usize,
    unsent: VecDeque<Proposal>,
    sent: BTreeMap<ProposalId, (Time, Event)>,
    /// The checksums of the events in those two.
    open: BTreeSet<u128>,
    patience: Duration,
    retry_at: Time,
    retries: usize,
}

/// Proposals for one voter.
pub(crate) struct Batch {
    pub(crate) proposals: Vec<Proposal>,
    /// Zero at first. Each retry should try another voter.
    pub(crate) attempt: usize,
}

impl Proposer {
    pub(crate) fn new(batch_bytes: usize) -> Self {
        let (unsent, sent, open) = Default::default();
        Self { batch_bytes, unsent, sent, open, patience: FIRST_RETRY, retry_at: Time::NEVER, retries: 0 }
    }

    pub(crate) fn propose(&mut self, proposal: Proposal) {
        self.open.insert(checksum(&proposal.event));
        self.unsent.push_back(proposal);
    }

    pub(crate) fn is_open(&self, event: &Event) -> bool {
        self.open.contains(&checksum(event))
    }

    /// Returns whether the proposal was one of this process's. Its id alone could be a gateway's forgery.
    pub(crate) fn ordered(&mut self, Proposal { id, event }: &Proposal) -> bool {
        let was_open = self.sent.get(id).is_some_and(|(_, sent)| sent == event);
        if was_open {
            self.sent.remove(id);
            self.open.remove(&checksum(event));
            self.patience = FIRST_RETRY;
        }
        if self.sent.is_empty() {
            (self.retry_at, self.retries) = (Time::NEVER, 0);
        }
        was_open
    }

    /// Gives up the commands whose outcomes a snapshot remembers. Sent again, they would push the log on, and
    /// enough of them would call for the next snapshot, for ever.
    pub(crate) fn settle(&mut self, state: &State) -> Vec<(ProposalId, Outcome)> {
        self.hurry();
        let mut settled = Vec::new();
        self.unsent.retain(|&Proposal { id, ref event }| {
            let outcome = state.outcome_of(id).filter(|_| matches!(event, Event::Command(_)));
            settled.extend(outcome.map(|outcome| (id, outcome.clone())));
            outcome.is_none()
        });
        settled
    }

    /// Gives up the late proposals that no voter would accept any more. They would be sent again for ever, and
    /// enough of them would fill the window.
    pub(crate) fn abandon(&mut self, now: Time, is_void: impl Fn(&Event) -> bool) {
        if now >= self.retry_at {
            for (_, (_, event)) in self.sent.extract_if(.., |_, (_, event)| is_void(event)) {
                self.open.remove(&checksum(&event));
            }
        }
    }

    /// Whatever was sent is probably lost, since the voter that it went to is.
    pub(crate) fn hurry(&mut self) {
        for (id, (_, event)) in std::mem::take(&mut self.sent).into_iter().rev() {
            self.unsent.push_front(Proposal { id, event });
        }
        self.retry_at = Time::NEVER;
    }

    pub(crate) fn poll(&mut self, now: Time) -> Vec<Batch> {
        let mut late = Vec::new();
        if now >= self.retry_at {
            for (&id, (at, event)) in self.sent.iter_mut().filter(|(_, (at, _))| now - *at >= self.patience) {
                *at = now;
                late.push(Proposal { id, event: event.clone() });
            }
            if !late.is_empty() {
                (self.patience, self.retries) = (LONGEST_RETRY.min(self.patience * 2), self.retries + 1);
            }
            self.retry_at =
                self.sent.values().map(|(at, _)| *at + self.patience).min().unwrap_or(Time::NEVER);
        }
        let room = WINDOW.saturating_sub(self.sent.len()).min(self.unsent.len());
        let new: Vec<_> = self.unsent.drain(..room).collect();
        for Proposal { id, event } in &new {
            self.sent.insert(*id, (now, event.clone()));
            self.retry_at = self.retry_at.min(now + self.patience);
        }
        self.batches(late, self.retries).chain(self.batches(new, 0)).collect()
    }

    pub(crate) fn deadline(&self) -> Time {
        self.retry_at
    }

    fn batches(&self, mut rest: Vec<Proposal>, attempt: usize) -> impl Iterator<Item = Batch> {
        std::iter::from_fn(move || {
            let mut fits = budget(self.batch_bytes);
            let count = rest.iter().take_while(|proposal| fits(size_of(proposal))).count();
            (count > 0).then(|| Batch { proposals: rest.drain(..count).collect(), attempt })
        })
    }
}

fn checksum(event: &Event) -> u128 {
    xxh3_128(&postcard::to_stdvec(event).expect("writing to memory cannot fail"))
}

/// Draws ids that no other process, and no earlier start of this one, has used.
pub(crate) struct Ids {
    session: Session,
    drawn: u64,
}

impl Ids {
    pub(crate) fn new(session: Session) -> Self {
        Self { session, drawn: 0 }
    }

    pub(crate) fn draw(&mut self) -> ProposalId {
        self.drawn += 1;
        ProposalId(u128::from(self.session.0) << 64 | u128::from(self.drawn))
    }

    pub(crate) fn drew(&self, id: ProposalId) -> bool {
        id.0 >> 64 == u128::from(self.session.0)
    }
}
