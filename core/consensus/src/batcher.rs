//! What a voter does with proposals. The leader makes entries of them, and adds what nobody else
//! proposes: who is gone, who has the voters, and the balancer's plans. Any other voter passes them on.

use std::collections::BTreeSet;
use std::time::Duration;

use paddock_membership::{Balancer, Command, Departure, Event, Proposal, ProposalId, Reports, State};
use paddock_types::{GatewayId, NodeId, Time};

use crate::Tuning;
use crate::codec::{budget, size_of};
use crate::liveness::{Roll, Stay};
use crate::message::Request;
use crate::order::Order;
use crate::output::Outbox;
use crate::proposer::Ids;
use crate::queue::{Origin, ProposalQueue, Waiting};
use crate::voters::VoterPlan;

/// Events that make an epoch wait this long for others of the same cause, such as a zone that stops.
const GATHER: Duration = Duration::from_millis(5);
/// An operation ends only if its answers share an epoch. The more nodes, the longer an epoch takes to reach
/// the last, and the more events there are to make one, so the gaps between epochs grow with the cluster.
/// That before a return grows only up to the one before a join.
const REJOIN_GAP_PER_MEMBER: Duration = Duration::from_micros(250);
/// For events that no I/O waits for.
const LEISURELY_GAP_PER_MEMBER: Duration = Duration::from_micros(600);
/// Without a leader, proposals are kept this long. Their proposers retry anyway.
const KEEP: Duration = Duration::from_secs(2);
const REVIEW_GAP: Duration = Duration::from_millis(20);

pub(crate) struct Chair {
    me: NodeId,
    tuning: Tuning,
    queue: ProposalQueue,
    /// When paced events last went into an entry, or anything made an epoch.
    last_batch_at: Option<Time>,
    office: Option<Office>,
    wake_at: Time,
}

/// What lasts only while this voter leads.
struct Office {
    term: u64,
    balancer: Balancer,
    reports: Reports,
    /// The state or the roll has changed since the balancer, and the voters, were last looked at.
    balancer_due: bool,
    review_due: bool,
    review_not_before: Time,
    reported_gone: BTreeSet<Stay>,
}

/// What the chair works with.
pub(crate) struct Table<'a> {
    pub(crate) state: &'a State,
    pub(crate) roll: &'a Roll,
    pub(crate) order: &'a mut Order,
    pub(crate) ids: &'a mut Ids,
}

impl Chair {
    pub(crate) fn new(me: NodeId, tuning: Tuning) -> Self {
        let queue = ProposalQueue::new(tuning.gateway_events);
        Self { me, tuning, queue, last_batch_at: None, office: None, wake_at: Time::NEVER }
    }

    pub(crate) fn submit(&mut self, now: Time, origin: Origin, proposal: Proposal) {
        self.queue.submit(now, origin, proposal);
    }

    pub(crate) fn ordered(&mut self, id: ProposalId) {
        self.queue.ordered(id);
    }

    pub(crate) fn installed(&mut self, now: Time, new_epoch: bool, new_voters: bool) {
        if new_epoch {
            self.last_batch_at = Some(now);
        }
        if let Some(office) = &mut self.office {
            (office.balancer_due, office.review_due) = (true, true);
            if new_epoch || new_voters {
                office.review_not_before = now;
            }
        }
    }

    pub(crate) fn roll_changed(&mut self, now: Time, roll: &Roll) {
        if let Some(office) = &mut self.office {
            office.reports = roll.reports(now);
            (office.balancer_due, office.review_due) = (true, true);
        }
    }

    pub(crate) fn poll(&mut self, now: Time, table: &mut Table, outbox: &mut Outbox) {
        self.wake_at = Time::NEVER;
        let term = table.order.leads().then(|| table.order.ballot().term);
        if self.office.as_ref().map(|office| office.term) != term {
            self.office = term.map(|term| Office::new(term, &self.tuning, table.roll.reports(now)));
            self.queue.forget_taken();
        }
        if table.order.can_append() {
            self.preside(now, table);
        } else if !table.order.leads() {
            self.pass_on(now, table.order.leader(now), outbox);
        }
    }

    pub(crate) fn deadline(&self) -> Time {
        self.wake_at
    }

    fn pass_on(&mut self, now: Time, leader: Option<NodeId>, outbox: &mut Outbox) {
        let Some(leader) = leader else { return self.queue.expire(now, KEEP) };
        while !self.queue.is_empty() {
            let mut fits = budget(self.tuning.batch_bytes);
            let batch = self.queue.take(|waiting| fits(size_of(&(GatewayId(u64::MAX), &waiting.proposal))));
            let (mut of_nodes, mut of_gateways) = (Vec::new(), Vec::new());
            for Waiting { origin, proposal, .. } in batch {
                match origin {
                    Origin::Nodes => of_nodes.push(proposal),
                    Origin::Gateway(gateway) => of_gateways.push((gateway, proposal)),
                }
            }
            if !of_nodes.is_empty() {
                outbox.tell(leader, Request::Propose(of_nodes));
            }
            if !of_gateways.is_empty() {
                outbox.tell(leader, Request::Forward(of_gateways));
            }
        }
        self.queue.forget_taken();
    }

    fn preside(&mut self, now: Time, table: &mut Table) {
        let office = self.office.as_mut().expect("this voter leads");
        let voter_change = office.review_voters(now, self.me, table);
        let events = office.initiatives(now, table);
        // It has begun to hand over, and the balancer's deadline is no longer its concern.
        if !table.order.can_append() {
            return;
        }
        self.wake_at = office.deadline();
        for event in events {
            self.queue.initiate(now, Proposal { id: table.ids.draw(), event });
        }
        let state = table.state;
        let dues = self.queue.iter().filter_map(|waiting| self.batch_due(waiting, state));
        let batch_due = dues.min().unwrap_or(Time::NEVER);
        if now >= batch_due {
            self.last_batch_at = Some(now);
        }
        // No guest's data may rest on events that only the founder's disk has. It is about to voter two more.
        let is_growing = || {
            let joins = self.queue.iter().any(|waiting| matches!(waiting.proposal.event, Event::Arrive(_)));
            joins || table.state.placement().zones() >= 3
        };
        let holds_disks = table.state.voters().len() == 1 && is_growing();
        let mut proposals = self.take_entry(state, |event| match event {
            Event::Command(Command::CreateDisk { .. }) => !holds_disks,
            _ => now >= batch_due || !is_paced(event, state),
        });
        proposals.extend(voter_change.into_iter().map(|event| Proposal { id: table.ids.draw(), event }));
        if proposals.is_empty() {
            self.wake_at = self.wake_at.min(batch_due);
        } else {
            table.order.append(proposals);
            self.wake_at = Time::NEVER;
        }
    }

    /// When a proposal may be ordered; `None` if it need not wait.
    fn batch_due(&self, Waiting { since, proposal, .. }: &Waiting, state: &State) -> Option<Time> {
        if !is_paced(&proposal.event, state) {
            return None;
        }
        let Tuning { epoch_gap, join_gap, .. } = self.tuning;
        let members = u32::try_from(state.members().len()).unwrap_or(u32::MAX);
        let gap = match &proposal.event {
            Event::Arrive(arrival) if arrival.previous_rejoin.is_none() => join_gap,
            Event::Arrive(_) => epoch_gap.max(join_gap.min(REJOIN_GAP_PER_MEMBER * members)),
            // A node that says goodbye waits only a second for it, and a drained disk's guest is paused.
            Event::Leave { .. } | Event::Quiesced { .. } => epoch_gap,
            _ => epoch_gap.max(LEISURELY_GAP_PER_MEMBER * members),
        };
        Some((*since + GATHER).max(self.last_batch_at.map_or(Time::ZERO, |last| last + gap)))
    }

    /// Takes as many of the proposals that are `ready` as one entry may hold. Those that take no work to
    /// apply pass the ones that must wait for a later entry.
    fn take_entry(&mut self, state: &State, ready: impl Fn(&Event) -> bool) -> Vec<Proposal> {
        let (mut fits, mut affords) = (budget(self.tuning.batch_bytes), budget(self.tuning.entry_work));
        let taken = self.queue.take(|Waiting { proposal, .. }| {
            let work = state.work_of(&proposal.event);
            ready(&proposal.event) && (work == 0 || affords(work)) && fits(size_of(proposal))
        });
        taken.into_iter().map(|waiting| waiting.proposal).collect()
    }
}

/// The events that come in crowds and make epochs, or only lead to them: each entry wakes every process.
/// An operator's rare commands about nodes need no pacing.
fn is_paced(event: &Event, state: &State) -> bool {
    let concerns_nodes = matches!(
        event,
        Event::Arrive(_)
            | Event::Leave { .. }
            | Event::CaughtUp { .. }
            | Event::Backfilled { .. }
            | Event::Rebalance(_)
            | Event::Retire { .. }
    );
    concerns_nodes || state.makes_epoch_for_a_disk(event)
}

impl Office {
    fn new(term: u64, tuning: &Tuning, reports: Reports) -> Self {
        Self {
            term,
            balancer: Balancer::new(tuning.balancer),
            reports,
            balancer_due: true,
            review_due: true,
            review_not_before: Time::ZERO,
            reported_gone: BTreeSet::new(),
        }
    }

    fn deadline(&self) -> Time {
        self.balancer.deadline().min(if self.review_due { self.review_not_before } else { Time::NEVER })
    }

    /// Hands over the lead if this voter should not keep it. Otherwise yields the next change of voters.
    fn review_voters(&mut self, now: Time, me: NodeId, table: &mut Table) -> Vec<Event> {
        if !self.review_due || now < self.review_not_before {
            return Vec::new();
        }
        let Table { state, roll, order, .. } = table;
        let voter_plan = VoterPlan::plan(state, |node| roll.fitness(node));
        // Which voters take part changes without notice, so a plan that is held up is looked at again.
        (self.review_due, self.review_not_before) = (!voter_plan.is_reached(state), now + REVIEW_GAP);
        if !voter_plan.is_staying(me)
            && let Some(successor) =
                state.voters().find(|&voter| voter_plan.is_staying(voter) && order.hears(now, voter))
        {
            self.review_due = true;
            order.hand_over(successor);
            return Vec::new();
        }
        voter_plan.next_step(state, me, |voter| order.hears(now, voter))
    }

    fn initiatives(&mut self, now: Time, table: &Table) -> Vec<Event> {
        if !table.order.can_append() {
            return Vec::new();
        }
        let mut events = Vec::new();
        if std::mem::take(&mut self.balancer_due) || now >= self.balancer.deadline() {
            events = self.balancer.poll(now, table.state, &self.reports);
        }
        self.reported_gone.retain(|stay| stay.lasts(table.state));
        for stay in table.roll.gone(now).filter(|stay| stay.lasts(table.state)) {
            if self.reported_gone.insert(stay) {
                events.push(stay.end(Departure::Gone, table.roll.watermark(stay.peer(), table.state)));
            }
        }
        events
    }
}
