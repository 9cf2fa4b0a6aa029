//! Gets the committed entries that this process lacks (in-order-log rule), from whichever node has them.
//!
//! Normally one voter pushes them: the **source**. Nothing waits for it to be found dead: word of a later
//! position starts a **chase** among the other voters within milliseconds. What is too large for their brief
//! answers is **pulled** from one of them. A process without a lease may
//! know of no voter that still runs, so it also asks its contacts and a few other members.

mod chase;
mod download;
mod pull;
mod source;

use std::time::Duration;

use paddock_membership::State;
use paddock_types::{NodeId, Position, Time};

use self::chase::Chase;
use self::download::Download;
use self::pull::Pull;
use self::source::Source;
use crate::ledger::Snapshot;
use crate::message::{Piece, Request};
use crate::output::Outbox;
use crate::{Config, Output};

const FIRST_SEARCH_GAP: Duration = Duration::from_millis(50);
const LONGEST_SEARCH_GAP: Duration = Duration::from_millis(800);
/// How many contacts, and how many members, one round of the search asks.
const SEARCH_WIDTH: usize = 2;

pub(crate) struct Follower {
    me: Option<NodeId>,
    contacts: Vec<String>,
    source: Source,
    chase: Option<Chase>,
    pull: Pull,
    download: Option<Download>,
    search_at: Time,
    search_gap: Duration,
    searches: usize,
}

#[derive(Clone, Copy)]
pub(crate) struct Needs {
    /// False on a voter that hears its leader.
    pub(crate) feed: bool,
    pub(crate) lease_until: Time,
}

impl Follower {
    pub(crate) fn new(config: &Config, now: Time) -> Self {
        let spread = fastrand::Rng::with_seed(config.session.0).u16(..).into();
        Self {
            me: config.node(),
            contacts: config.contacts.clone(),
            source: Source::new(spread),
            chase: None,
            pull: Pull::default(),
            download: None,
            search_at: now,
            search_gap: FIRST_SEARCH_GAP,
            searches: spread,
        }
    }

    /// The other voters, beginning with the source and going round for ever.
    pub(crate) fn voter(&self, state: &State, nth: usize) -> Option<NodeId> {
        self.source.voter(state, self.me, nth)
    }

    /// A proposal is late. It may have been ordered all the same, if the source has fallen silent.
    pub(crate) fn doubt_source(&mut self, now: Time) {
        self.source.renew(now);
    }

    pub(crate) fn behind(&mut self, now: Time, installed: Position, wanted: Position, hint: Option<NodeId>) {
        if wanted > installed && !self.chase.as_ref().is_some_and(|chase| chase.covers(now, wanted)) {
            self.chase = Some(Chase::new(now, wanted, hint.filter(|&hint| Some(hint) != self.me)));
        }
    }

    /// As [`behind`](Self::behind), when nothing waits: the source is probably about to push it.
    pub(crate) fn lags(&mut self, now: Time, installed: Position, wanted: Position, hint: NodeId) {
        if wanted > installed && self.chase.is_none() {
            self.chase = Some(Chase::new(now, wanted, Some(hint)).postponed());
        }
    }

    /// A node answered or pushed, and this process has installed whatever entries came with that.
    pub(crate) fn answered(
        &mut self,
        now: Time,
        from: NodeId,
        head: Position,
        (had_entries, installed): (bool, Position),
    ) {
        self.source.answered(now, from, head);
        if had_entries || head <= installed {
            self.pull.end(from);
        }
        if head > installed {
            self.pull.offered(now, from);
            self.lags(now, installed, head, from);
        }
    }

    pub(crate) fn compacted(&mut self, now: Time, from: NodeId, head: Position, installed: Position) {
        self.source.answered(now, from, head);
        self.pull.end(from);
        if self.download.is_none() && head > installed {
            self.download = Some(Download::new(now, from, installed));
        }
    }

    pub(crate) fn piece(&mut self, now: Time, from: NodeId, piece: &Piece) -> Option<Snapshot> {
        let bytes = self.download.as_mut()?.add(now, from, piece)?;
        self.download = None;
        // Only that node has kept the entries that follow.
        self.pull.offered(now, from);
        self.source.renew(now);
        postcard::from_bytes(&bytes).ok()
    }

    pub(crate) fn disconnected(&mut self, now: Time, node: NodeId) {
        self.source.disconnected(now, node);
        self.pull.end(node);
        self.download.take_if(|download| download.is_from(node));
    }

    /// Returns whether the source has changed.
    pub(crate) fn poll(&mut self, now: Time, state: &State, needs: Needs, outbox: &mut Outbox) -> bool {
        self.download.take_if(|download| !download.poll(now, state.position(), outbox));
        self.chase.take_if(|chase| chase.is_over(now, state.position()));
        if self.download.is_some() {
            return false;
        }
        self.pull.poll(state.position(), outbox);
        // In a young cluster the one or two voters that this process knows of may all be paused.
        if state.voters().len() < 3 && self.chase.as_ref().is_some_and(|chase| chase.is_repeating(now)) {
            self.search(now, state, outbox);
        }
        if let Some(chase) = &mut self.chase {
            let late =
                chase.poll(now, state.position(), |nth| self.source.voter(state, self.me, nth), outbox);
            if late {
                self.source.renew(now);
            }
        }
        if now < needs.lease_until {
            (self.search_at, self.search_gap) = (needs.lease_until, FIRST_SEARCH_GAP);
        } else if now >= self.search_at {
            self.search(now, state, outbox);
        }
        self.source.poll(now, state, self.me, needs.feed, outbox)
    }

    pub(crate) fn is_downloading(&self) -> bool {
        self.download.is_some()
    }

    pub(crate) fn deadline(&self) -> Time {
        let chase = self.chase.as_ref().map_or(Time::NEVER, Chase::deadline);
        self.download
            .as_ref()
            .map_or(chase.min(self.search_at).min(self.source.deadline()), Download::deadline)
    }

    /// Members are asked at distances 1, 2, 4, ... round the list, so that news reaches all in a few rounds
    /// and each node needs only a few links.
    fn search(&mut self, now: Time, state: &State, outbox: &mut Outbox) {
        (self.search_at, self.search_gap) =
            (now + self.search_gap, LONGEST_SEARCH_GAP.min(self.search_gap * 2));
        let fetch = Request::Fetch { after: state.position(), follow: false };
        let mut members: Vec<_> =
            state.members().map(|(node, _)| node).filter(|&node| Some(node) != self.me).collect();
        let earlier = members.partition_point(|&node| Some(node) < self.me);
        members.rotate_left(earlier);
        let distances =
            if members.len() < 16 { (1..=members.len()).collect() } else { powers_of_two(members.len()) };
        for distance in window(&distances, self.searches) {
            outbox.tell(members[distance - 1], fetch.clone());
        }
        for address in window(&self.contacts, self.searches) {
            outbox.push(Output::Contact { address: address.clone(), message: fetch.clone().into() });
        }
        self.searches += SEARCH_WIDTH;
    }
}

fn powers_of_two(up_to: usize) -> Vec<usize> {
    (0..=up_to.ilog2()).map(|power| 1 << power).collect()
}

fn window<T>(ring: &[T], start: usize) -> impl Iterator<Item = &T> {
    (start..start + SEARCH_WIDTH.min(ring.len())).map(|nth| &ring[nth % ring.len()])
}
