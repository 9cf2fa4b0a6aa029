//! Joins this layer's small machines into the one that a driver sees. This file holds what the
//! process itself can ask; `receive` holds what peers can say, and `advance` what follows from either.

mod advance;
mod fork;
mod receive;

use std::sync::Arc;

use paddock_membership::{Entry, EpochRecord, Event, Proposal, ProposalId, View};
use paddock_types::{Losses, NodeId, Peer, Position, Time, Watermark};

use crate::attester::Attester;
use crate::chair::Chair;
use crate::feed::Feed;
use crate::file::{self, Recovered};
use crate::follower::Follower;
use crate::keeper::Keeper;
use crate::ledger::Ledger;
use crate::liveness::{Grant, Roll, Standing, Tidings};
use crate::message::{Request, Statement};
use crate::order::Order;
use crate::output::Outbox;
use crate::presence::Presence;
use crate::proposer::{Ids, Proposer};
use crate::quorum_status::Censuses;
use crate::recall::Recall;
use crate::restart::Restart;
use crate::upload::{Encoded, Upload};
use crate::{Config, Exit, FormatError, LivenessUpdate, Output};

/// Follows the order and proposes events; on a voter, it takes part in ordering them too.
///
/// It installs every entry, in order and with no gap (in-order-log rule), or else a snapshot that stands for them.
pub struct Control {
    config: Config,
    me: Option<NodeId>,
    ledger: Ledger,
    order: Order,
    keeper: Keeper,
    follower: Follower,
    feed: Feed,
    upload: Upload,
    proposer: Proposer,
    ids: Ids,
    presence: Presence,
    censuses: Censuses,
    /// `None` on a gateway, which never has a voter.
    voter: Option<Voter>,
    /// The latest news from the liveness.
    grant: Grant,
    roll: Arc<Roll>,
    /// What the driver and the liveness have been told.
    announced: Position,
    noticed: Option<(Position, Standing)>,
    leader: Option<NodeId>,
    outbox: Outbox,
}

struct Voter {
    restart: Restart,
    attester: Attester,
    chair: Chair,
    recall: Recall,
    /// Proposed only to be seen ordered, which clears a restarted voter (voter-recovery rule).
    barrier: Option<ProposalId>,
}

impl Control {
    /// `file` is the whole of the node's file: empty if there is none, and on a gateway.
    /// A torn or damaged file is no error: it counts as an old disk.
    pub fn new(config: Config, file: &[u8], now: Time) -> Result<Self, FormatError> {
        let Recovered { snapshot, log, last, appended_bytes } = file::recover(file)?;
        let ledger = Ledger::replaying(snapshot, &log, last.committed, config.tuning.history_epochs);
        let order = Order::new(&config, log, last.ballot, ledger.state());
        let voter = config.node().map(|me| Voter {
            restart: Restart::new(me, &config, order.watermark(), last.whole, ledger.state(), now),
            attester: Attester::new(me, config.session, config.tuning.attestation_lease, now),
            chair: Chair::new(me, config.tuning),
            recall: Recall::new(&config),
            barrier: None,
        });
        Ok(Self {
            me: config.node(),
            keeper: Keeper::new(&config, &order, last.whole, appended_bytes),
            follower: Follower::new(&config, now),
            feed: Feed::new(config.tuning.batch_bytes),
            upload: Upload::new(config.tuning.batch_bytes),
            proposer: Proposer::new(config.tuning.batch_bytes),
            ids: Ids::new(config.session),
            presence: Presence::new(config.clone()),
            censuses: Censuses::default(),
            voter,
            grant: Grant::default(),
            roll: Arc::default(),
            announced: Position(0),
            noticed: None,
            leader: None,
            outbox: Outbox::default(),
            config,
            ledger,
            order,
        })
    }

    /// A link failed or a dial was refused. This only saves time.
    pub fn disconnected(&mut self, now: Time, peer: Peer) {
        if let Peer::Node(node) = peer {
            self.order.disconnected(now, node);
            self.follower.disconnected(now, node);
        }
    }

    /// The outstanding [`Write`](crate::Write) is durable.
    pub fn persisted(&mut self, now: Time) {
        self.keeper.persisted();
        self.release(now);
    }

    pub fn encoded(&mut self, now: Time, snapshot: Encoded) {
        self.upload.encoded(now, snapshot, &mut self.outbox);
    }

    pub fn liveness_update(&mut self, now: Time, LivenessUpdate(tidings): LivenessUpdate) {
        match tidings {
            Tidings::Grant(grant) => self.grant = grant,
            Tidings::Ahead { voter, position } if now < self.grant.until => {
                self.follower.lags(now, self.position(), position, voter);
            }
            Tidings::Ahead { voter, position } => self.behind(now, position, Some(voter)),
            Tidings::Closed { node, at } => {
                self.voter.iter_mut().for_each(|voter| voter.attester.closed(at, node, self.ledger.state()));
            }
            Tidings::Reverted => self.outbox.push(Output::Exit(Exit::Reverted)),
            Tidings::Roll(roll) => {
                self.voter.iter_mut().for_each(|voter| voter.chair.roll_changed(now, &roll));
                self.roll = roll;
            }
        }
    }

    /// Retries until [`Output::Ordered`]. Proposals that are open together may be ordered either way round.
    pub fn propose(&mut self, now: Time, event: Event) -> ProposalId {
        let id = self.ids.draw();
        self.propose_as(now, id, event);
        id
    }

    /// Like `propose`, unless the very same event is still on its way. The cores say again whatever has had no
    /// effect yet, and without a quorum that must not pile up.
    pub fn propose_once(&mut self, now: Time, event: Event) {
        if !self.proposer.is_open(&event) {
            self.propose(now, event);
        }
    }

    /// Like `propose`. A command whose id was ordered lately changes nothing, and has the same outcome.
    pub fn propose_as(&mut self, _: Time, id: ProposalId, event: Event) {
        assert!(event.is_allowed_from(self.config.peer()), "no voter would accept {event:?}");
        self.proposer.propose(Proposal { id, event });
    }

    /// Joins or returns (rejoin rule), as soon as a majority of voters have said which watermark they heard last.
    pub fn request_rejoin(&mut self, _: Time, found: Watermark, lost: Losses) {
        self.presence.request_rejoin(self.ledger.state(), found, lost);
    }

    /// Entries that a node's refusal brought. Never pass on what a gateway sent.
    pub fn offer(&mut self, now: Time, entries: &[Arc<Entry>]) {
        self.learn(now, entries);
        if let Some(last) = entries.last() {
            self.behind(now, last.position, None);
        }
    }

    /// Somebody claims to have installed `position`: fetch it at once, first from `hint`.
    pub fn behind(&mut self, now: Time, position: Position, hint: Option<NodeId>) {
        self.follower.behind(now, self.position(), position, hint);
    }

    /// Leaves, and hands over what it can. Keep driving both machines until [`Output::Exit`], a second at most.
    pub fn goodbye(&mut self, now: Time, watermark: Option<Watermark>) {
        self.presence.goodbye(now, watermark);
    }

    /// Works on any process. [`Output::QuorumStatus`] follows within a second, with or without a quorum.
    pub fn request_quorum_status(&mut self, now: Time) {
        self.censuses.begin(now);
        self.tell_voters(now, &Request::QuorumStatus { asked: now }.into());
    }

    /// Lets the waiting voters vote without proof that their logs are current (voter-recovery rule). Any node will pass it on.
    pub fn force_quorum(&mut self, now: Time) {
        self.tell_voters(now, &Statement::ForceQuorum.into());
    }

    pub fn poll(&mut self, now: Time) -> Option<Output> {
        if self.outbox.is_empty() {
            self.advance(now);
        }
        self.outbox.pop(self.ledger.tip())
    }

    pub fn deadline(&self) -> Time {
        let voter = self.voter.iter().flat_map(|voter| {
            [
                voter.restart.deadline(),
                voter.attester.deadline(),
                voter.chair.deadline(),
                voter.recall.deadline(),
            ]
        });
        let deadlines = [
            self.order.deadline(),
            self.keeper.deadline(),
            self.follower.deadline(),
            self.feed.deadline(),
            self.upload.deadline(),
            if self.follower.is_downloading() { Time::NEVER } else { self.proposer.deadline() },
            self.presence.deadline(),
            self.censuses.deadline(),
        ];
        voter.chain(deadlines).fold(Time::NEVER, Time::min)
    }

    /// `None` until a process without a file has heard from the cluster.
    pub fn view(&self) -> Option<&Arc<View>> {
        (!self.ledger.is_blank()).then(|| self.ledger.view())
    }

    /// This process's own record of the latest epochs, consecutive.
    pub fn epochs(&self) -> Vec<EpochRecord> {
        self.ledger.history().cloned().collect()
    }

    pub fn address_of(&self, peer: Peer) -> Option<&str> {
        let Peer::Node(node) = peer else { return None };
        self.ledger.state().member(node).map(|member| member.address.as_str())
    }

    /// The voter that leads, as far as this one knows. `None` on any process without a voter.
    pub fn leader(&self) -> Option<NodeId> {
        self.leader
    }

    fn position(&self) -> Position {
        self.ledger.state().position()
    }
}
