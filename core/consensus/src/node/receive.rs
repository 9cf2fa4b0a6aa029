//! What peers can say.

use std::sync::Arc;

use paddock_membership::{Entry, Event, Proposal};
use paddock_types::{NodeId, Peer, Time};

use super::Control;
use crate::attester::sightings::LastWords;
use crate::codec::{fits_an_entry, size_of};
use crate::feed::Shelf;
use crate::ledger::{Ledger, Snapshot};
use crate::message::{Body, Inquiry, Request, Statement, Testimony};
use crate::proposer::WINDOW;
use crate::queue::Origin;
use crate::quorum_status::Count;
use crate::restart::Account;
use crate::{Exit, Message, Output};

/// More than any event of an honest gateway takes. Quotas count events, so their size needs a bound too.
const GATEWAY_EVENT_BYTES: usize = 1024;

impl Control {
    /// `from` is whom the link has authenticated.
    pub fn receive(&mut self, now: Time, from: Peer, message: Message) {
        // A contact may be this node itself.
        if from != self.config.peer()
            && message.installed.is_none_or(|theirs| self.compare_histories(from, theirs, &message.body))
        {
            self.heed(now, from, message);
        }
    }

    pub(super) fn tell_voters(&mut self, now: Time, message: &Message) {
        for voter in self.ledger.view().clone().voters() {
            if Some(voter) == self.me {
                self.heed(now, Peer::Node(voter), message.clone());
            } else {
                self.outbox.tell(voter, message.clone());
            }
        }
    }

    fn heed(&mut self, now: Time, from: Peer, Message { body, .. }: Message) {
        match (body, from, self.me) {
            (Body::Request(request), _, Some(me)) => self.serve(now, me, from, request),
            (Body::Statement(statement), Peer::Node(node), _) => self.believe(now, node, statement),
            _ => {}
        }
    }

    fn serve(&mut self, now: Time, me: NodeId, from: Peer, request: Request) {
        match request {
            Request::Fetch { after, follow } => {
                let shelf = Shelf { log: self.order.log(), head: self.position() };
                self.feed.fetch(now, from, after, follow, shelf, &mut self.outbox);
                // So news spreads both ways, which finds a wiped node whose contacts are all gone.
                if let Peer::Node(node) = from {
                    self.behind(now, after, Some(node));
                }
            }
            Request::Pull { after } => {
                let shelf = Shelf { log: self.order.log(), head: self.position() };
                self.feed.pull(from, after, shelf, &mut self.outbox);
            }
            Request::Piece { position, offset } => {
                self.upload.serve(
                    now,
                    from,
                    (position, offset),
                    &self.ledger,
                    self.order.log(),
                    &mut self.outbox,
                );
            }
            Request::Propose(proposals) => self.take_proposals(now, from, proposals),
            // A gateway could otherwise propose in another's name.
            Request::Forward(_) if matches!(from, Peer::Gateway(_)) => {}
            Request::Forward(proposals) => {
                for (gateway, proposal) in proposals {
                    self.admit(now, Peer::Gateway(gateway), proposal);
                }
            }
            Request::QuorumStatus { asked } => {
                let count = Count::take(now, me, self.ledger.state(), &self.order, &self.roll);
                if from == Peer::Node(me) {
                    self.censuses.add(me, asked, &count);
                } else {
                    self.outbox.send(from, Statement::QuorumStatus { asked, count });
                }
            }
        }
    }

    pub(super) fn take_proposals(&mut self, now: Time, from: Peer, proposals: Vec<Proposal>) {
        if self.order.is_voter() {
            self.feed.proposed(now, from);
        }
        let most = if let Peer::Gateway(_) = from { WINDOW } else { usize::MAX };
        for proposal in proposals.into_iter().take(most) {
            self.admit(now, from, proposal);
        }
    }

    fn admit(&mut self, now: Time, from: Peer, proposal: Proposal) {
        let Some(voter) = self.voter.as_mut().filter(|_| self.order.is_voter()) else { return };
        let (state, event) = (self.ledger.state(), &proposal.event);
        let (origin, fits) = match from {
            Peer::Node(_) => (Origin::Nodes, fits_an_entry(event)),
            Peer::Gateway(gateway) => (Origin::Gateway(gateway), size_of(event) <= GATEWAY_EVENT_BYTES),
        };
        // The refusal of its hello tells an honest gateway why it must stop.
        let is_void = state.poses_as_node(from) && !matches!(event, Event::GatewayHello { .. });
        if fits
            && !is_void
            && event.is_allowed_from(from)
            && !event.speaks_for_another(from, state)
            && state.admits(event).is_ok()
        {
            voter.chair.submit(now, origin, proposal);
        }
    }

    fn believe(&mut self, now: Time, from: NodeId, statement: Statement) {
        match statement {
            Statement::Entries { entries, head } => {
                self.learn(now, &entries);
                self.follower.answered(now, from, head, (!entries.is_empty(), self.position()));
            }
            Statement::Compacted { head } => self.follower.compacted(now, from, head, self.position()),
            Statement::Piece(piece) => {
                if let Some(snapshot) = self.follower.piece(now, from, &piece) {
                    self.skip_to(now, snapshot);
                }
            }
            Statement::Raft(message) => {
                self.order.step(now, from, &message);
                self.install(now);
                self.behind(now, message.committed(), Some(from));
            }
            Statement::Note(note) => {
                if let Some(voter) = &mut self.voter {
                    voter.attester.hear(now, from, &note, self.ledger.state(), &mut self.outbox);
                }
            }
            Statement::Inquiry(inquiry) => self.testify(now, from, inquiry),
            Statement::Testimony { testimony, coming_voters, last_words } => {
                self.hear(now, from, testimony, coming_voters, last_words);
            }
            Statement::Forked => {}
            Statement::ForceQuorum => self.voter.iter_mut().for_each(|voter| voter.restart.force_quorum(now)),
            Statement::QuorumStatus { asked, count } => {
                self.censuses.add(from, asked, &count);
                self.behind(now, count.position, Some(from));
            }
        }
    }

    fn testify(&mut self, now: Time, asker: NodeId, inquiry: Inquiry) {
        if let Some(voter) = &mut self.voter {
            let (sighting, last_words) = voter.attester.testify(now, asker);
            let testimony = voter.restart.testify(now, inquiry, &mut self.order, sighting);
            let coming_voters = self.order.coming_voters();
            let statement = Statement::Testimony { testimony, coming_voters, last_words };
            self.keeper.hold(asker, statement);
        }
        self.behind(now, inquiry.position, Some(asker));
    }

    fn hear(
        &mut self,
        now: Time,
        from: NodeId,
        testimony: Testimony,
        coming_voters: Option<Vec<NodeId>>,
        last_words: LastWords,
    ) {
        if let Some(voter) = &mut self.voter {
            voter.restart.hear(from, Account { at: now, testimony, coming_voters, last_words });
        }
        self.behind(now, testimony.position, Some(from));
    }

    pub(super) fn learn(&mut self, now: Time, entries: &[Arc<Entry>]) {
        // The first entry of all is in no log: the settings come with it, so it needs a snapshot.
        if !self.ledger.is_blank() {
            entries.iter().for_each(|entry| self.order.learn(entry));
            self.install(now);
        }
    }

    fn skip_to(&mut self, now: Time, snapshot: Snapshot) {
        if snapshot.state.position() > self.position()
            && !self.ledger.is_blank()
            && self.is_contradicted_by(&snapshot)
        {
            return self.outbox.push(Output::Exit(Exit::Forked));
        }
        let mut settled = Vec::new();
        if snapshot.state.position() > self.position() && self.order.skip_to(snapshot.tip(), &snapshot.state)
        {
            self.ledger = Ledger::new(snapshot, self.config.tuning.history_epochs);
            self.keeper.start_over();
            settled = self.proposer.settle(self.ledger.state());
        }
        self.install(now);
        for (id, outcome) in settled {
            self.outbox.push(Output::Ordered { id, position: self.position(), outcome });
        }
    }
}
