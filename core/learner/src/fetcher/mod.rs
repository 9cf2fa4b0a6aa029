//! Gets the committed entries that this process lacks, from whichever node has them (in-order-log rule). I/O
//! stalls while a process lacks an epoch, so nothing here waits for a node to be declared dead.
//!
//! - `subscription`: normally one voter, the *source*, pushes new entries.
//! - `urgent`: as soon as the process hears of a later position, it asks the other voters too, milliseconds
//!   apart.
//! - `backlog`: what does not fit in their short replies is pulled from one of them.
//! - `download`: a process that is behind the start of a node's log downloads a snapshot.
//! - [`Fetcher::look_up`]: a gateway whose excerpt lacks a subject asks its source, and then the other voters.
//! - [`Fetcher::search`]: a process without a lease may know of no voter that still runs, so it also asks its
//!   contacts and a few other members.

mod backlog;
mod download;
mod subscription;
mod urgent;

use std::time::Duration;

use paddock_membership::State;
use paddock_types::{NodeId, Position, Time};

use self::backlog::BacklogPull;
use self::download::Download;
use self::subscription::Subscription;
use self::urgent::UrgentFetch;
use crate::Outbox;
use crate::applied::Snapshot;
use crate::message::{Request, SnapshotChunk};
use crate::{Config, Output};

const MIN_SEARCH_INTERVAL: Duration = Duration::from_millis(50);
const MAX_SEARCH_INTERVAL: Duration = Duration::from_millis(800);
/// How many contacts, and how many members, one round of the search asks.
const SEARCH_WIDTH: usize = 2;
/// How long a node is given to add a subject to a gateway's excerpt, before the next is asked.
const LOOKUP_PATIENCE: Duration = Duration::from_millis(50);
/// When no guest's I/O waits, a node is given this long for each process. A busy voter is late for all of its subscribers
/// at once. If those then asked the other voters, each voter would do the work of all, and none would catch up.
const LEISURE_PER_PROCESS: Duration = Duration::from_micros(500);
/// Well within a lease, which is not renewed while the process lags.
const MAX_LEISURE: Duration = Duration::from_secs(1);
/// How long the voters are asked for entries that another node has trimmed, before that one's snapshot is downloaded.
const PATIENCE_BEFORE_DOWNLOAD: Duration = Duration::from_secs(1);

pub(crate) struct Fetcher {
    me: Option<NodeId>,
    contacts: Vec<String>,
    subscription: Subscription,
    urgent: Option<UrgentFetch>,
    /// How long an urgent fetch gives each node, if its answer takes a while to make.
    pub(crate) patience: Duration,
    /// How long it first waits for the source's push, if that takes far less work than another node's answer.
    pub(crate) head_start: Duration,
    /// See [`LEISURE_PER_PROCESS`]. Zero in a cluster so small that the usual timeouts are longer.
    leisure: Duration,
    lookup: Option<UrgentFetch>,
    backlog: BacklogPull,
    download: Option<Download>,
    /// What was installed when [`Self::tries_voters`] last began, and when it gives up.
    voters_tried: Option<(Position, Time)>,
    search_at: Time,
    search_interval: Duration,
    /// Where in the lists of members and contacts the next round of the search begins.
    searches: usize,
}

#[derive(Clone, Copy)]
pub(crate) struct Needs {
    /// False on a voter that hears its leader, and so gets its entries through Raft.
    pub(crate) subscription: bool,
    pub(crate) lease_until: Time,
}

impl Fetcher {
    pub(crate) fn new(config: &Config, now: Time) -> Self {
        // Each process starts at a random place, so that the load spreads over the voters.
        let spread = fastrand::Rng::with_seed(config.session.0).u16(..).into();
        Self {
            me: config.node(),
            contacts: config.contacts.clone(),
            subscription: Subscription::new(spread),
            urgent: None,
            patience: Duration::ZERO,
            head_start: Duration::ZERO,
            leisure: Duration::ZERO,
            lookup: None,
            backlog: BacklogPull::default(),
            download: None,
            voters_tried: None,
            search_at: now,
            search_interval: MIN_SEARCH_INTERVAL,
            searches: spread,
        }
    }

    pub(crate) fn share_with(&mut self, processes: usize) {
        let leisure = LEISURE_PER_PROCESS * u32::try_from(processes).unwrap_or(u32::MAX);
        self.leisure = if leisure > LOOKUP_PATIENCE { leisure.min(MAX_LEISURE) } else { Duration::ZERO };
    }

    /// The other voters, beginning with the subscription and going round for ever.
    pub(crate) fn voter(&self, state: &State, nth: usize) -> Option<NodeId> {
        self.subscription.voter(state, self.me, nth)
    }

    /// Finds out soon whether the source still answers.
    pub(crate) fn renew_subscription(&mut self, now: Time) {
        self.subscription.renew(now);
    }

    /// The requests so far may all be lost, so none is waited for.
    pub(crate) fn reconnected(&mut self, now: Time) {
        self.backlog = BacklogPull::default();
        self.subscription.start_over(now);
    }

    /// Some process has `wanted`, and I/O may be waiting for it.
    pub(crate) fn behind(&mut self, now: Time, installed: Position, wanted: Position, hint: Option<NodeId>) {
        if wanted > installed && !self.urgent.as_ref().is_some_and(|urgent| urgent.covers(now, wanted)) {
            let hint = hint.filter(|&hint| Some(hint) != self.me);
            let due =
                self.urgent.as_ref().map_or(Time::NEVER, UrgentFetch::first_due).min(now + self.head_start);
            self.urgent =
                Some(UrgentFetch::new(now, wanted, hint).with_patience(self.patience).not_before(due));
        }
    }

    /// Like [`Self::behind`], when nothing waits. The source will probably push the entries, so it is given
    /// time to.
    pub(crate) fn lags(&mut self, now: Time, installed: Position, wanted: Position, hint: NodeId) {
        if wanted > installed && self.urgent.is_none() {
            let fetch = UrgentFetch::new(now, wanted, Some(hint)).with_patience(self.patience);
            self.urgent = Some(fetch.with_leisure(self.leisure).postponed());
        }
    }

    /// A node has replied or pushed, and this process has installed whatever entries came with that.
    pub(crate) fn entries_received(
        &mut self,
        now: Time,
        from: NodeId,
        head: Position,
        had_entries: bool,
        installed: Position,
    ) {
        self.subscription.answered(now, from, head);
        if had_entries || head <= installed {
            self.backlog.end(from);
        }
        if head > installed {
            self.backlog.offered(now, from);
            self.lags(now, installed, head, from);
        }
    }

    /// Asks at once, and goes on asking until [`Self::end_lookup`]. A node that has yet to answer for earlier subjects is
    /// given no more time, or a stream of new ones would keep the lookup at a node that hangs.
    pub(crate) fn look_up(&mut self, now: Time, state: &State) {
        if self.lookup.is_none() {
            self.lookup = Some(self.lookup_at(now, self.voter(state, 0)));
        }
    }

    /// The node has supplied some subjects, and is asked at once for those that were added meanwhile.
    pub(crate) fn continue_lookup(&mut self, now: Time, node: NodeId) {
        self.lookup = Some(self.lookup_at(now, Some(node)));
    }

    pub(crate) fn end_lookup(&mut self) {
        self.lookup = None;
    }

    /// A node has sent an excerpt of the position `head`. It `has_more` if asking it again would get this gateway further.
    pub(crate) fn excerpt_received(
        &mut self,
        now: Time,
        from: NodeId,
        head: Position,
        has_more: bool,
        installed: Position,
    ) {
        self.subscription.answered(now, from, head);
        self.backlog.end(from);
        if has_more {
            self.backlog.offered(now, from);
            self.lags(now, installed, head, from);
        }
    }

    /// A node that is no voter lacks the next entries. Returns false once the voters have been asked for them in vain.
    pub(crate) fn tries_voters(
        &mut self,
        now: Time,
        from: NodeId,
        head: Position,
        installed: Position,
    ) -> bool {
        self.voters_tried.take_if(|&mut (position, _)| position != installed);
        let &mut (_, until) = self.voters_tried.get_or_insert((installed, now + PATIENCE_BEFORE_DOWNLOAD));
        self.backlog.end(from);
        self.behind(now, installed, head, None);
        now < until
    }

    pub(crate) fn compacted_received(
        &mut self,
        now: Time,
        from: NodeId,
        head: Position,
        installed: Position,
    ) {
        self.subscription.answered(now, from, head);
        self.backlog.end(from);
        if self.download.is_none() && head > installed {
            self.download = Some(Download::new(now, from, installed));
        }
    }

    /// Returns the snapshot with its last chunk.
    pub(crate) fn chunk_received(
        &mut self,
        now: Time,
        from: NodeId,
        chunk: &SnapshotChunk,
    ) -> Option<Snapshot> {
        let bytes = self.download.as_mut()?.add(now, from, chunk)?;
        self.download = None;
        // Only that node is sure to have kept the entries that follow its snapshot.
        self.backlog.offered(now, from);
        self.subscription.renew(now);
        Snapshot::from_wire(&bytes)
    }

    pub(crate) fn disconnected(&mut self, now: Time, node: NodeId) {
        self.subscription.disconnected(now, node);
        self.backlog.end(node);
        if self.download.as_ref().is_some_and(|download| download.is_from(node)) {
            self.download = None;
        }
    }

    /// Returns whether the subscription has changed.
    pub(crate) fn poll(&mut self, now: Time, state: &State, needs: Needs, outbox: &mut Outbox) -> bool {
        if self.urgent.as_ref().is_some_and(|urgent| urgent.is_over(now, state.position())) {
            self.urgent = None;
        }
        if let Some(download) = &mut self.download {
            if !download.is_over(now, state.position()) {
                download.poll(now, outbox);
                return false;
            }
            self.download = None;
        }
        self.backlog.poll(state.position(), outbox);
        // In a young cluster, the one or two voters that this process knows of may all be paused. With more
        // voters it does not search, because hundreds of slow processes would all dial at once.
        if state.voters().len() < 3 && self.urgent.as_ref().is_some_and(|urgent| urgent.is_repeating(now)) {
            self.search(now, state, outbox);
        }
        if let Some(urgent) = &mut self.urgent {
            let late = urgent.poll(now, state, |nth| self.subscription.voter(state, self.me, nth), outbox);
            if late {
                self.subscription.renew(now);
            }
        }
        if self.lookup.take_if(|lookup| lookup.is_over(now, state.position())).is_some() {
            self.look_up(now, state);
        }
        if let Some(lookup) = &mut self.lookup
            && lookup.poll(now, state, |nth| self.subscription.voter(state, self.me, nth), outbox)
        {
            self.subscription.renew(now);
        }
        if now < needs.lease_until {
            (self.search_at, self.search_interval) = (needs.lease_until, MIN_SEARCH_INTERVAL);
        } else if now >= self.search_at {
            self.search(now, state, outbox);
        }
        self.subscription.poll(now, state, self.me, needs.subscription, outbox)
    }

    pub(crate) fn is_downloading(&self) -> bool {
        self.download.is_some()
    }

    pub(crate) fn deadline(&self) -> Time {
        let urgent =
            self.urgent.iter().chain(&self.lookup).map(UrgentFetch::deadline).fold(Time::NEVER, Time::min);
        self.download
            .as_ref()
            .map_or(urgent.min(self.search_at).min(self.subscription.deadline()), Download::deadline)
    }

    /// Asks a few members and contacts for new entries. In a large cluster it asks only the members at
    /// distances 1, 2, 4, ... from this node in the circular list of members. So new entries reach every node
    /// in a logarithmic number of rounds, and each node needs only a few links.
    fn search(&mut self, now: Time, state: &State, outbox: &mut Outbox) {
        (self.search_at, self.search_interval) =
            (now + self.search_interval, MAX_SEARCH_INTERVAL.min(self.search_interval * 2));
        let fetch = Request::Fetch { after: state.position(), subscribe: false };
        let mut members: Vec<_> =
            state.members().map(|(node, _)| node).filter(|&node| Some(node) != self.me).collect();
        let earlier = members.partition_point(|&node| Some(node) < self.me);
        members.rotate_left(earlier);
        let distances =
            if members.len() < 16 { (1..=members.len()).collect() } else { powers_of_two(members.len()) };
        for distance in window(&distances, self.searches) {
            outbox.send_to_node(members[distance - 1], fetch.clone());
        }
        for address in window(&self.contacts, self.searches) {
            outbox.push(Output::Contact { address: address.clone(), message: fetch.clone().into() });
        }
        self.searches += SEARCH_WIDTH;
    }

    fn lookup_at(&self, now: Time, first: Option<NodeId>) -> UrgentFetch {
        UrgentFetch::new(now, Position(u64::MAX), first)
            .with_patience(LOOKUP_PATIENCE)
            .with_leisure(self.leisure)
    }
}

fn powers_of_two(up_to: usize) -> Vec<usize> {
    (0..=up_to.ilog2()).map(|power| 1 << power).collect()
}

/// Up to [`SEARCH_WIDTH`] items of a circular list, from `start` on.
fn window<T>(ring: &[T], start: usize) -> impl Iterator<Item = &T> {
    (start..start + SEARCH_WIDTH.min(ring.len())).map(|nth| &ring[nth % ring.len()])
}
