//! Schedules goals and their passes: a few at a time, the most urgent first, and never stuck behind a late source.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::ops::Bound;
use std::time::Duration;

use paddock_store_api::{BlockStore, OpError};
use paddock_types::{Epoch, NodeId, SlotId, Time};
use paddock_wire::Reply;

use super::pacer::Pace;
use super::reason::{Aim, Queue, Scope, Urgency};
use super::session::{Failure, Pass};
use super::sources::{Asked, Sources};
use super::task::{Goal, Next};
use crate::context::{Context, StoreResult};
use crate::job::{Local, PassId, Step};

/// Passes from late sources make room for others, up to this many times the usual number.
const LATE_PASS_FACTOR: usize = 8;

#[derive(Debug, Default)]
pub(super) struct Work {
    goals: BTreeMap<Scope, Goal>,
    /// Goals to look at now, which may start a pass without waiting for room: they have had their turn.
    stirred: BTreeSet<Scope>,
    /// Goals that wait for room.
    queued: BTreeMap<Queue, BTreeSet<Scope>>,
    /// Goals that wait for a source, or for space, and when they are all queued again.
    parked: BTreeSet<Scope>,
    unpark_at: Option<Time>,
    /// Where the anti-entropy began its last pass.
    patrolled: Option<Scope>,
    passes: BTreeMap<PassId, Pass>,
    sources: Sources,
    pace: Pace,
    /// Replies from sources that are ahead of this node. Their stamps may be of generations it has not installed (fencing rule).
    early: Vec<(Asked, Reply)>,
    ended: VecDeque<Ended>,
    /// For each slot and source, the latest complete pass over the whole slot.
    completed: BTreeMap<(SlotId, NodeId), Completed>,
}

#[derive(Clone, Copy, Debug)]
struct Completed {
    began: Epoch,
    began_at: Time,
    /// The source's assignment of the slot when the pass ended. `None` if it had left the slot by then.
    source_assignment: Option<Epoch>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Ended {
    pub scope: Scope,
    pub aim: Aim,
    pub assignment: Epoch,
    pub outcome: Outcome,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Outcome {
    Reached,
    /// A rebuild has every version, but had no room for all of their data. It goes on, to fetch that.
    StampsOnly,
    /// Only a read gives up for that. Any other goal waits for space.
    NoRoom,
    AssignmentOver,
}

impl Work {
    /// Makes `aim` the scope's goal, unless it already is.
    pub(super) fn set(&mut self, cx: &Context<impl BlockStore>, scope: Scope, aim: Aim) {
        let Some(assignment) = cx.assignment(scope.slot()) else { return };
        if self.goals.get(&scope).is_none_or(|goal| (goal.aim, goal.assignment) != (aim, assignment)) {
            let earlier = self.remove(scope);
            // A goal that gives way to another of the same assignment is part of it. One of an earlier assignment is over.
            self.ended.extend(
                earlier
                    .filter(|goal| goal.assignment != assignment)
                    .map(|goal| Ended::of(scope, &goal, Outcome::AssignmentOver)),
            );
            self.goals.insert(scope, Goal::new(aim, assignment));
            self.queued.entry(aim.queue()).or_default().insert(scope);
        }
    }

    pub(super) fn repair(&mut self, cx: &Context<impl BlockStore>, slot: SlotId) {
        match self.goals.get_mut(&Scope::Slot(slot)).filter(|goal| !matches!(goal.aim, Aim::AntiEntropy(_))) {
            Some(goal) => goal.repair_after |= !goal.resynced.is_empty() || !goal.running.is_empty(),
            None => self.set(cx, Scope::Slot(slot), Aim::Repair),
        }
    }

    pub(super) fn note_waiting_read(&mut self, slot: SlotId) {
        if let Some(goal) = self.goals.get_mut(&Scope::Slot(slot)) {
            goal.has_waiting_read = true;
        }
    }

    pub(super) fn anti_entropy(&mut self, cx: &Context<impl BlockStore>, slot: SlotId, peer: NodeId) {
        match self.goals.get_mut(&Scope::Slot(slot)) {
            Some(goal) if goal.aim == Aim::AntiEntropy(peer) => {}
            Some(goal) => goal.anti_entropy_after = Some(peer),
            None => self.set(cx, Scope::Slot(slot), Aim::AntiEntropy(peer)),
        }
    }

    pub(super) fn has_resynced(
        &self,
        cx: &Context<impl BlockStore>,
        slot: SlotId,
        source: NodeId,
        since: Epoch,
    ) -> bool {
        let (Some(pass), Some(assignment)) = (self.completed.get(&(slot, source)), cx.assignment(slot))
        else {
            return false;
        };
        pass.began >= since.max(assignment)
    }

    /// Whether the latest complete pass read the copy that the source had in the epoch `held_at`. A source that left
    /// the slot and was filled anew has lost every write of which it had the last copy (rejoin rule).
    pub(super) fn was_source_filled_by(&self, slot: SlotId, source: NodeId, held_at: Epoch) -> bool {
        let assignment = self.completed.get(&(slot, source)).and_then(|pass| pass.source_assignment);
        assignment.is_some_and(|assignment| assignment <= held_at)
    }

    /// Since when this node has resynced every one of its slots from both other replicas. It goes through all of them.
    pub(super) fn all_resynced_since(&self, cx: &Context<impl BlockStore>) -> Option<Time> {
        let mut since = cx.now;
        for slot in cx.view.slots_of(cx.me) {
            for source in cx.view.slot(slot)?.old_replicas().into_iter().filter(|&node| node != cx.me) {
                let pass = self.completed.get(&(slot, source))?;
                if pass.began < cx.assignment(slot)? {
                    return None;
                }
                since = since.min(pass.began_at);
            }
        }
        Some(since)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.goals.is_empty()
    }

    pub(super) fn has_queued_anti_entropy(&self) -> bool {
        self.queued.iter().any(|(queue, scopes)| queue.is_anti_entropy && !scopes.is_empty())
    }

    pub(super) fn enter_epoch(&mut self, cx: &Context<impl BlockStore>) {
        let void: Vec<_> =
            self.passes.iter().filter(|(_, pass)| pass.check(cx).is_err()).map(|(&id, _)| id).collect();
        void.into_iter().for_each(|id| self.settle(cx, id, Err(Failure::Void)));
        self.unpark();
    }

    pub(super) fn reply(&mut self, cx: &mut Context<impl BlockStore>, from: NodeId, reply: Reply) {
        let Some(asked) = self.sources.answered(cx, from, reply.id) else { return };
        let received = &mut cx.counters.resync_received_bytes;
        *match asked.aim {
            Aim::Read | Aim::CatchUp => &mut received.catch_up,
            Aim::Rebuild | Aim::Repair | Aim::AntiEntropy(_) => &mut received.repair,
            Aim::Fill => &mut received.moves,
        } += reply.frame_bytes() as u64;
        self.pace.answered(cx, asked.aim.urgency(), from, cx.now - asked.at);
        self.take_reply(cx, asked, reply);
    }

    pub(super) fn release_replies(&mut self, cx: &mut Context<impl BlockStore>) {
        for (asked, reply) in mem::take(&mut self.early) {
            self.take_reply(cx, asked, reply);
        }
    }

    pub(super) fn disconnected(&mut self, cx: &Context<impl BlockStore>, node: NodeId) {
        for asked in self.sources.disconnect(cx, node) {
            self.settle(cx, asked.pass, Err(Failure::Source));
        }
    }

    pub(super) fn store_done(
        &mut self,
        cx: &mut Context<impl BlockStore>,
        local: Local,
        result: StoreResult,
    ) {
        let id = local.pass;
        if let (Step::Store { since }, Some(pass)) = (&local.step, self.passes.get(&id)) {
            self.pace.stored(cx, pass.aim.urgency(), cx.now - *since);
        }
        if let Some(result) = self.passes.get_mut(&id).map(|pass| pass.store_done(cx, local, result)) {
            self.settle(cx, id, result);
        }
    }

    /// Does what is due, until a goal ends or nothing is.
    pub(super) fn run(&mut self, cx: &mut Context<impl BlockStore>) -> Option<Ended> {
        while let Some(Asked { pass, query, .. }) = self.sources.expire_one(cx) {
            self.passes.get_mut(&pass).into_iter().for_each(|pass| pass.ask_again(query));
        }
        if self.sources.newly_late(cx) {
            self.stirred.extend(self.passes.values().map(|pass| pass.scope));
        }
        if self.unpark_at.is_some_and(|at| at <= cx.now) {
            self.unpark();
        }
        while self.ended.is_empty()
            && let Some(scope) = self.stirred.pop_first().or_else(|| self.dequeue(cx))
        {
            self.pursue(cx, scope);
        }
        self.ended.pop_front().or_else(|| {
            self.ask(cx);
            None
        })
    }

    pub(super) fn deadline(&self, cx: &Context<impl BlockStore>) -> Time {
        let asking = self.passes.values().filter(|pass| pass.wants_to_ask(cx));
        let paced = asking.map(|pass| self.pace.ready_at(cx, pass.aim.urgency()));
        paced.chain(self.unpark_at).fold(self.sources.deadline(cx), Time::min)
    }

    pub(super) fn slots_short_of_a_copy(&self) -> usize {
        self.goals
            .values()
            .filter(|goal| matches!(goal.aim, Aim::CatchUp | Aim::Rebuild | Aim::Repair))
            .count()
    }

    fn take_reply(&mut self, cx: &mut Context<impl BlockStore>, asked: Asked, reply: Reply) {
        let Some(pass) = self.passes.get_mut(&asked.pass) else { return };
        if reply.position > cx.view.position() {
            cx.fall_behind(reply.position);
            self.early.push((asked, reply));
        } else {
            let result = pass.answered(cx, asked.query, reply);
            self.settle(cx, asked.pass, result);
        }
    }

    /// Ends a pass if it has failed or is complete, and tells its goal.
    fn settle(&mut self, cx: &Context<impl BlockStore>, id: PassId, result: Result<(), Failure>) {
        if result.is_ok() && self.passes.get(&id).is_some_and(|pass| !pass.is_complete()) {
            return;
        }
        let Some(pass) = self.passes.remove(&id) else { return };
        let goal = self.goals.get_mut(&pass.scope).expect("a goal's passes end with it");
        goal.running.retain(|&mut (_, running)| running != id);
        goal.saw_acknowledged_damage |= pass.saw_acknowledged_damage;
        if pass.saw_damage && !goal.damaged.contains(&pass.source) {
            goal.damaged.push(pass.source);
            // Only a look at both other replicas can tell what to do about it.
            goal.repair_after |= matches!(goal.aim, Aim::AntiEntropy(_));
        }
        if let (Ok(()), Scope::Slot(slot)) = (result, pass.scope) {
            let source_assignment = cx.view.slot(slot).and_then(|slot| slot.assignment(pass.source));
            let completed = Completed { began: pass.began, began_at: pass.began_at, source_assignment };
            self.completed.insert((slot, pass.source), completed);
        }
        match result {
            Ok(()) => goal.resynced.push(pass.source),
            Err(Failure::Source) => self.sources.shun(cx, pass.source),
            Err(Failure::Store(OpError::Full)) if goal.aim == Aim::Read => {
                self.ended.push_back(Ended::of(pass.scope, goal, Outcome::NoRoom));
                return drop(self.remove(pass.scope));
            }
            Err(Failure::Store(OpError::Full)) if goal.may_leave_data(cx, pass.scope.slot()) => {
                // The data is fetched once there is room, and until then status shows that it is missing.
                (goal.leaves_data, goal.repair_after) = (true, true);
            }
            Err(Failure::Store(_)) => return self.park(cx, pass.scope, cx.tuning.resend_interval),
            Err(Failure::Void) => {}
        }
        self.stirred.insert(pass.scope);
    }

    fn dequeue(&mut self, cx: &Context<impl BlockStore>) -> Option<Scope> {
        let has_room = |urgency: Urgency| {
            let running = || self.passes.values().filter(|pass| pass.aim.urgency() == urgency);
            running().filter(|pass| !self.sources.is_late(cx, pass.source)).count() < cx.tuning.max_sessions
                && running().count() < cx.tuning.max_sessions * LATE_PASS_FACTOR
        };
        let (queue, scopes) =
            self.queued.iter_mut().find(|(queue, scopes)| !scopes.is_empty() && has_room(queue.urgency))?;
        // The anti-entropy goes on from where it was. Otherwise each visit's low slots could overtake the high ones
        // that a late peer has held up, for ever.
        let last = self.patrolled.filter(|_| queue.is_anti_entropy);
        let next = last.and_then(|last| scopes.range((Bound::Excluded(last), Bound::Unbounded)).next());
        let scope = *next.or(scopes.first())?;
        scopes.take(&scope)
    }

    fn pursue(&mut self, cx: &mut Context<impl BlockStore>, scope: Scope) {
        let Some(goal) = self.goals.get_mut(&scope) else { return };
        let slot = cx.view.slot(scope.slot()).filter(|slot| slot.assignment(cx.me) == Some(goal.assignment));
        match slot.map(|slot| goal.next(cx, scope.slot(), slot, &self.sources)) {
            Some(Next::Pass(source)) => {
                let id = PassId(cx.new_request_id().0);
                goal.running.push((source, id));
                if let Aim::AntiEntropy(_) = goal.aim {
                    self.patrolled = Some(scope);
                }
                let mut pass = Pass::begin(cx, id, scope, goal.aim, source, goal.assignment);
                (pass.copies_damage, pass.leaves_data) = (goal.copies_damage, goal.leaves_data);
                self.passes.insert(id, pass);
                // Nothing else will say so if this source is already late, and another is not.
                self.stirred.extend(self.sources.is_late(cx, source).then_some(scope));
            }
            Some(Next::Reached) if goal.damage_to_copy(cx, scope.slot()) > goal.copies_damage => {
                goal.copies_damage = goal.damage_to_copy(cx, scope.slot());
                goal.running.drain(..).for_each(|(_, pass)| drop(self.passes.remove(&pass)));
                goal.resynced.clear();
                self.stirred.insert(scope);
            }
            // After an accepted loss there may be no source left to fetch the data from, so the rebuild ends.
            Some(Next::Reached) if goal.leaves_data && slot.is_some_and(|slot| !slot.loss_accepted) => {
                self.ended.push_back(Ended::of(scope, goal, Outcome::StampsOnly));
                goal.running.drain(..).for_each(|(_, pass)| drop(self.passes.remove(&pass)));
                *goal = Goal { has_all_stamps: true, ..Goal::new(goal.aim, goal.assignment) };
                self.park(cx, scope, cx.tuning.resend_interval);
            }
            Some(Next::AwaitPass) => {}
            Some(Next::AwaitSource) => self.park(cx, scope, cx.tuning.retry_delay),
            next @ (Some(Next::Reached) | None) => {
                let goal = self.remove(scope).expect("the goal was just looked at");
                let outcome = if next.is_some() { Outcome::Reached } else { Outcome::AssignmentOver };
                self.ended.push_back(Ended::of(scope, &goal, outcome));
                if goal.repair_after {
                    self.set(cx, scope, Aim::Repair);
                }
                goal.anti_entropy_after
                    .into_iter()
                    .for_each(|peer| self.anti_entropy(cx, scope.slot(), peer));
            }
        }
    }

    fn ask(&mut self, cx: &mut Context<impl BlockStore>) {
        for urgency in [Urgency::Read, Urgency::Copy, Urgency::Move] {
            for (&id, pass) in self.passes.iter_mut().filter(|(_, pass)| pass.aim.urgency() == urgency) {
                while pass.wants_to_ask(cx) && self.pace.ready_at(cx, urgency) <= cx.now {
                    let query = pass.next_query();
                    self.pace.charge(cx, urgency, query);
                    self.sources.ask(cx, pass.source, id, pass.aim, query);
                }
            }
        }
    }

    fn park(&mut self, cx: &Context<impl BlockStore>, scope: Scope, wait: Duration) {
        self.parked.insert(scope);
        self.unpark_at = Some(self.unpark_at.unwrap_or(Time::NEVER).min(cx.now + wait));
    }

    fn unpark(&mut self) {
        self.unpark_at = None;
        for scope in mem::take(&mut self.parked) {
            match self.goals.get(&scope) {
                Some(goal) if goal.running.is_empty() => {
                    self.queued.entry(goal.aim.queue()).or_default().insert(scope)
                }
                _ => self.stirred.insert(scope),
            };
        }
    }

    fn remove(&mut self, scope: Scope) -> Option<Goal> {
        let goal = self.goals.remove(&scope)?;
        for (_, pass) in &goal.running {
            self.passes.remove(pass);
        }
        Some(goal)
    }
}

impl Ended {
    fn of(scope: Scope, goal: &Goal, outcome: Outcome) -> Self {
        Self { scope, aim: goal.aim, assignment: goal.assignment, outcome }
    }
}
