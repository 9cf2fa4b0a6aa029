//! What follows from the inputs so far, and from the passing of time.

use std::mem;

use paddock_membership::{Event, Outcome, Proposal};
use paddock_types::{Peer, Position, Time};

use super::Control;
use crate::chair::Table;
use crate::feed::Shelf;
use crate::follower::Needs;
use crate::keeper::Wish;
use crate::liveness::Standing;
use crate::message::{Request, Statement};
use crate::order::{LogWatermark, Tip};
use crate::proposer::Batch;
use crate::voters::VoterPlan;
use crate::{ControlUpdate, Output};

impl Control {
    pub(super) fn advance(&mut self, now: Time) {
        self.order.tick(now);
        self.release(now);
        if let Some(voter) = &mut self.voter {
            if self.presence.is_rolled_back(self.ledger.state()) {
                voter.restart.refute();
            }
            voter.restart.poll(now, self.ledger.state(), &mut self.order, &mut self.outbox);
        }
        self.follow(now);
        self.speak_up(now);
        if let Some(voter) = &mut self.voter {
            let mut table = Table {
                state: self.ledger.state(),
                roll: &self.roll,
                order: &mut self.order,
                ids: &mut self.ids,
            };
            voter.chair.poll(now, &mut table, &mut self.outbox);
            voter.recall.poll(now, self.ledger.state(), self.order.leads(), &mut self.outbox);
        }
        self.send_raft_messages();
        let whole = self.voter.as_ref().is_some_and(|voter| voter.restart.is_whole());
        let wish = Wish { whole, at_once: self.presence.is_leaving(), is_witnessed: self.announce(now) };
        self.keeper.poll(now, &mut self.order, &self.ledger, wish, &mut self.outbox);
        self.upload.poll(now);
        self.order.trim(self.upload.position());
        self.feed.poll(now, Shelf { log: self.order.log(), head: self.position() }, &mut self.outbox);
        self.censuses.poll(now, self.ledger.state(), &mut self.outbox);
        self.notify_liveness();
        self.consider_exit(now);
    }

    /// Acts on the last write, if it is durable and the attesters know.
    pub(super) fn release(&mut self, now: Time) {
        if self.announce(now) {
            self.keeper.release(&mut self.order, &mut self.outbox);
        }
        self.install(now);
    }

    /// Returns whether the attesters know of the durable watermark.
    fn announce(&mut self, now: Time) -> bool {
        // An unmet floor stands for what an earlier disk may have acknowledged.
        let floor = LogWatermark { term: 0, tip: self.order.unmet_floor().unwrap_or_default() };
        let watermark = self.order.votes().then(|| self.keeper.durable().join(floor));
        self.voter.as_mut().is_none_or(|voter| {
            voter.attester.announce(now, watermark, self.ledger.state(), &mut self.outbox)
        })
    }

    /// Installs what is committed. Others are told first, since this process may be paused at any moment,
    /// and I/O stalls while it alone has an epoch.
    pub(super) fn install(&mut self, now: Time) {
        self.send_raft_messages();
        if self.order.committed() == self.announced {
            return;
        }
        let before = self.ledger.state().clone();
        let mut applied = Vec::new();
        while self.position() < self.order.committed() {
            let position = self.position().next();
            let entry = self.order.log().get(position).expect("entries are kept until installed").clone();
            applied.push((self.ledger.apply(entry.clone()), entry));
            self.order.installed(now, self.ledger.state());
        }
        let state = self.ledger.state();
        let (new_epoch, new_voters) = (state.epoch() != before.epoch(), !state.voters().eq(before.voters()));
        self.voter.iter_mut().for_each(|voter| voter.chair.installed(now, new_epoch, new_voters));
        self.announced = state.position();
        let shelf = Shelf { log: self.order.log(), head: self.announced };
        self.feed.push(now, shelf, new_epoch || new_voters, &mut self.outbox);
        self.outbox.push(Output::Install(self.ledger.view().clone()));
        self.presence.installed(state, &mut self.outbox);
        for (outcomes, entry) in applied {
            for (proposal, (_, outcome)) in entry.proposals.iter().zip(outcomes) {
                self.ordered(now, proposal, entry.position, outcome);
            }
        }
    }

    fn ordered(&mut self, now: Time, proposal: &Proposal, position: Position, outcome: Outcome) {
        let id = proposal.id;
        let mut is_barrier = false;
        if let Some(voter) = &mut self.voter {
            voter.chair.ordered(id);
            is_barrier = voter.barrier == Some(id);
            if self.ids.drew(id) && !self.order.is_cleared() {
                self.order.clear(now, 0, Tip::default());
            }
        }
        if self.proposer.ordered(proposal) && !self.presence.ordered(id, &outcome) && !is_barrier {
            self.outbox.push(Output::Ordered { id, position, outcome });
        }
    }

    fn send_raft_messages(&mut self) {
        for (to, message) in self.order.take_outgoing() {
            if message.awaits_disk() {
                self.keeper.hold(to, Statement::Raft(message));
            } else {
                self.outbox.tell(to, Statement::Raft(message));
            }
        }
    }

    fn follow(&mut self, now: Time) {
        let leader = self.order.leader(now).filter(|_| self.order.votes());
        let needs = Needs { feed: leader.is_none(), lease_until: self.grant.until };
        let new_source = self.follower.poll(now, self.ledger.state(), needs, &mut self.outbox);
        if mem::replace(&mut self.leader, leader) != leader || new_source {
            self.proposer.hurry();
        }
    }

    /// Sends this process's own proposals.
    fn speak_up(&mut self, now: Time) {
        if self.ledger.is_blank() {
            return;
        }
        if let Some(event) = self.presence.wish(now, self.ledger.state(), self.grant) {
            let id = self.propose(now, event);
            self.presence.proposed(id);
        }
        if self.order.is_voter()
            && !self.order.is_cleared()
            && self.voter.as_ref().is_some_and(|voter| voter.barrier.is_none())
        {
            let id = self.propose(now, Event::Barrier);
            self.voter.iter_mut().for_each(|voter| voter.barrier = Some(id));
        }
        // Proposals sent now would not be seen ordered. They would only push the log on, and call for another snapshot.
        if self.follower.is_downloading() {
            return;
        }
        self.proposer.abandon(now, |event| event.speaks_for_another(self.config.peer(), self.ledger.state()));
        for Batch { proposals, attempt } in self.proposer.poll(now) {
            let through_own_voter = self.order.leads() || (self.order.votes() && attempt.is_multiple_of(2));
            // A voting voter takes every other turn itself, and must still get round all the others.
            let nth = if self.order.votes() { attempt / 2 } else { attempt };
            match self.follower.voter(self.ledger.state(), nth).filter(|_| !through_own_voter) {
                Some(voter) => {
                    self.outbox.send(Peer::Node(voter), Request::Propose(proposals));
                    if attempt > 0 {
                        self.follower.doubt_source(now);
                    }
                }
                None => self.take_proposals(now, self.config.peer(), proposals),
            }
        }
    }

    fn notify_liveness(&mut self) {
        let standing = Standing {
            // If new voters lost power before their files said so, they would look wiped.
            cleared: self.order.is_cleared() && (self.order.is_voter() || self.keeper.is_whole()),
            leaving: self.presence.is_leaving(),
            watermark: self.order.is_voter().then(|| self.keeper.durable()),
        };
        let current = (self.position(), standing);
        if !self.ledger.is_blank() && self.noticed.replace(current) != Some(current) {
            self.outbox.push(Output::Liveness(ControlUpdate {
                view: self.ledger.view().clone(),
                installed: self.ledger.tip(),
                standing,
            }));
        }
    }

    fn consider_exit(&mut self, now: Time) {
        let (state, order, roll) = (self.ledger.state(), &self.order, &self.roll);
        // A voter stays until it is replaced, if it can be, and until others who are leaving have left.
        let has_duties = || {
            let Some(me) = self.me.filter(|_| order.votes()) else { return false };
            let voter_plan = VoterPlan::plan(state, |node| roll.fitness(node));
            let has_successor =
                state.voters().any(|voter| voter_plan.is_staying(voter) && order.hears(now, voter));
            let lead_is_open = order.leader(now).is_none_or(|leader| leader == me && has_successor);
            !voter_plan.wants(me) || lead_is_open || roll.has_outgoing_replicas(state)
        };
        if let Some(exit) = self.presence.exit(now, state, has_duties, self.keeper.is_idle()) {
            self.outbox.push(Output::Exit(exit));
        }
    }
}
