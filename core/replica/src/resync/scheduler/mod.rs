//! Runs resync tasks: a few at a time, the highest priority first, and never stuck behind a late source.
//!
//! Every task is either `running`, or in one of two sets that will wake it: `queued` or `parked`. Those two may also
//! name tasks that have ended, which are skipped when their turn comes.

mod invariants;
mod line;
mod queries;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::time::Duration;

use paddock_membership::Slot;
use paddock_store_api::{BlockStore, OpError};
use paddock_types::{DriveId, Epoch, SlotId, Time};
use paddock_wire::{Class, Reply};
use tracing::debug;

use self::line::{Line, Turn};
use self::queries::hearing;
use super::anti_entropy::SLOTS_PER_VISIT;
use super::goal::{FillKind, Goal, Priority, Queue, Reason, Scope};
use super::hearing::{Hearing, Nodes};
use super::move_pause::MovePause;
use super::old_copies::OldCopies;
use super::pacer::Pacer;
use super::running::Running;
use super::sources::{SentQuery, Sources};
use super::starts::Starts;
use super::step::{Failure, Scene};
use super::task::Task;
use super::walk::Walk;
use crate::context::{Context, StoreResult};
use crate::job::StepId;

/// Tasks that wait for late sources do not count against `max_tasks`. No more of them begin once this many times as many run.
const LATE_TASK_FACTOR: usize = 8;
/// The objects of background requests take only this fraction of the places, so that a guest's finds one.
const BACKGROUND_DIVISOR: usize = 4;
/// A levelling that keeps failing is called off after this many walks, since its quorum leaves no choice of seats. So is
/// a fill for which another drive's waits.
const MAX_FAILED_WALKS: u32 = 5;
/// After a blackout, nearly all slots may wait for another seat. So the pause between two tries grows with their number.
/// An epoch ends it, and it holds up no request.
const REST_PER_PARKED_SLOT: Duration = Duration::from_millis(2);
const MAX_REST: Duration = Duration::from_secs(4);

#[derive(Debug, Default)]
pub(super) struct Scheduler {
    tasks: BTreeMap<Scope, Task>,
    counts: TaskCounts,
    running: Running,
    /// Those of them for which something has happened.
    runnable: BTreeSet<Scope>,
    /// The tasks that make up for a missing copy, and have found no space at their last try.
    without_space: BTreeSet<Scope>,
    /// When those with late sources next look for others.
    review_at: Option<Time>,
    /// Tasks that wait for their turn.
    queued: BTreeMap<Queue, Line>,
    /// Tasks that wait for a source or for space. They are woken at `unpark_at`.
    parked: BTreeSet<Scope>,
    unpark_at: Option<Time>,
    /// Until then, the parked tasks of whole slots are not woken.
    rest_until: Time,
    /// No bulk task has its turn before this. See [`Self::count_fruitless`].
    next_slice_at: Time,
    /// The scope for which anti-entropy last began a walk.
    anti_entropy_cursor: Option<Scope>,
    sources: Sources,
    pacer: Pacer,
    starts: Starts,
    move_pause: MovePause,
    pub old_copies: OldCopies,
    /// Replies from sources that are ahead of this node in the log. They wait, because their stamps may be of
    /// generations that this node has not installed (fencing rule).
    replies_ahead_of_view: Vec<(SentQuery, Reply)>,
    /// Tasks that have ended, until [`Scheduler::run`] returns them.
    ended: VecDeque<(Goal, Outcome)>,
    /// For each slot and source, the assignment and the start of the last walk that compared all of it with that source.
    completed: BTreeMap<(SlotId, DriveId), (Epoch, Time)>,
}

/// How many tasks there are of the kinds that every poll asks about. A node can have a task for each of a
/// hundred thousand slots, so it must not count them each time.
#[derive(Debug, Default, PartialEq, Eq)]
struct TaskCounts {
    degraded_slots: usize,
    anti_entropy: usize,
    /// Fills and levellings at a catch-up's pace.
    urgent_moves: usize,
}

impl TaskCounts {
    fn count(&mut self, goal: Goal, change: isize) {
        if goal.priority == Priority::Repair
            && matches!(goal.reason, Reason::Fill { .. } | Reason::Level { .. })
        {
            self.urgent_moves = self.urgent_moves.checked_add_signed(change).expect("a task is counted once");
        }
        let count = match goal.scope {
            Scope::Slot(_) if goal.reason.is_degraded() => &mut self.degraded_slots,
            Scope::Slot(_) if goal.reason.is_anti_entropy() => &mut self.anti_entropy,
            Scope::Slot(_) | Scope::Object(..) => return,
        };
        *count = count.checked_add_signed(change).expect("a task is counted once");
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Outcome {
    Complete,
    /// An object does not fit, a levelling cannot copy something, a fill holds up another, or anti-entropy's peer does not
    /// answer. Any other task waits.
    GivenUp,
    Obsolete,
}

impl Scheduler {
    /// Gives the scope a task with this reason, in place of any other. If it has that task already, that goes on.
    pub(super) fn set(&mut self, cx: &Context<impl BlockStore>, scope: Scope, reason: Reason) {
        let Some(goal) = Goal::new(cx, &self.sources, scope, reason) else { return };
        if self.tasks.get(&scope).is_some_and(|task| goal == Goal { priority: goal.priority, ..task.goal }) {
            return self.set_priority(scope, goal.priority);
        }
        let mut task = Task::new(goal);
        if let Some(earlier) = self.remove(scope) {
            task.repair_after =
                reason != Reason::Repair && (earlier.repair_after || earlier.goal.reason == Reason::Repair);
            task.anti_entropy_after = earlier.anti_entropy_after;
        }
        if let (Scope::Slot(_), Reason::Fill { kind: FillKind::Move, .. }) = (scope, reason) {
            self.move_pause.move_opened(cx);
        }
        self.tasks.insert(scope, task);
        self.counts.count(goal, 1);
        if self.counts.urgent_moves != 0 {
            self.starts.hurry();
        }
        self.queued.entry(goal.queue()).or_default().insert(scope);
    }

    /// The same for an object, for which a request of this class waits.
    pub(super) fn request(
        &mut self,
        cx: &Context<impl BlockStore>,
        scope: Scope,
        reason: Reason,
        class: Class,
    ) {
        self.set(cx, scope, reason);
        if let Some(task) = self.tasks.get(&scope) {
            let turn = Turn { is_background: class == Class::Background, since: cx.now };
            self.queued.entry(task.goal.queue()).or_default().claim(scope, turn);
        }
    }

    fn set_priority(&mut self, scope: Scope, priority: Priority) {
        let Some(task) = self.tasks.get_mut(&scope).filter(|it| it.goal.priority != priority) else { return };
        let earlier = task.goal;
        task.goal.priority = priority;
        self.counts.count(earlier, -1);
        self.counts.count(task.goal, 1);
        if self.running.remove(earlier.priority, scope) {
            self.running.update(task);
            self.runnable.insert(scope);
        } else {
            self.queued.entry(earlier.queue()).or_default().remove(scope);
            self.queued.entry(task.goal.queue()).or_default().insert(scope);
        }
    }

    /// A fill's priority depends on which of its slot's holders seem down.
    fn review_fills(&mut self, cx: &Context<impl BlockStore>) {
        let fills = self.tasks.values().map(|task| task.goal).filter(|goal| goal.reason.is_fill());
        for goal in Vec::from_iter(fills.filter_map(|it| Goal::new(cx, &self.sources, it.scope, it.reason))) {
            self.set_priority(goal.scope, goal.priority);
        }
    }

    /// Makes sure that the slot is resynced by a walk that begins after now.
    pub(super) fn repair(&mut self, cx: &Context<impl BlockStore>, slot: SlotId) {
        match self.tasks.get_mut(&Scope::Slot(slot)).filter(|task| !task.goal.reason.is_anti_entropy()) {
            Some(task)
                if matches!(task.goal.reason, Reason::CatchUp | Reason::Repair) && task.is_waiting() => {}
            Some(task) => task.repair_after = true,
            None => self.set(cx, Scope::Slot(slot), Reason::Repair),
        }
    }

    pub(super) fn anti_entropy(&mut self, cx: &Context<impl BlockStore>, slot: SlotId, peer: DriveId) {
        match self.tasks.get_mut(&Scope::Slot(slot)) {
            Some(task) if task.goal.reason == Reason::AntiEntropy(peer) => {}
            Some(task) => task.anti_entropy_after = Some(peer),
            None => self.set(cx, Scope::Slot(slot), Reason::AntiEntropy(peer)),
        }
    }

    /// The time since which every slot of this node has been resynced from every other holder. The cost of
    /// this call is linear in the number of slots.
    pub(super) fn all_resynced_since(&self, cx: &Context<impl BlockStore>) -> Option<Time> {
        let mut since = cx.now;
        for slot in cx.view.slots_of(cx.me) {
            for source in cx.view.slot(slot)?.holders().filter(|&drive| drive != cx.me) {
                let &(assignment, began_at) = self.completed.get(&(slot, source))?;
                if Some(assignment) != cx.assignment(slot) {
                    return None;
                }
                since = since.min(began_at);
            }
        }
        Some(since)
    }

    /// Forgets the walks of slots that the drive has given up, or with sources that have. Stand-ins and moves leave many.
    pub(super) fn forget_old_walks(&mut self, cx: &Context<impl BlockStore>) {
        self.completed.retain(|&(slot, source), &mut (assignment, _)| {
            cx.view
                .slot(slot)
                .is_some_and(|it| it.assignment(cx.me) == Some(assignment) && it.is_holder(source))
        });
    }

    pub(super) fn is_empty(&self) -> bool {
        self.tasks.is_empty()
    }

    /// Whether the slot has a task whose end [`Self::run`] has yet to return.
    pub(super) fn has_task(&self, slot: SlotId) -> bool {
        let scope = Scope::Slot(slot);
        self.tasks.contains_key(&scope) || self.ended.iter().any(|(goal, _)| goal.scope == scope)
    }

    /// A slot of this drive's own, for which it has found no space at its last try.
    pub(super) fn slot_without_space(&self) -> Option<SlotId> {
        self.without_space.first().map(|scope| scope.slot())
    }

    pub(super) fn is_fill_stuck(&self, slot: SlotId) -> bool {
        self.tasks.get(&Scope::Slot(slot)).is_some_and(|task| task.goal.reason.is_fill() && task.lacks_space)
    }

    /// Whether the move is one of many at a catch-up's pace, of which others are under way or about to begin. No other
    /// task counts, since its end would send no report.
    pub(super) fn has_work_beside(&self, goal: Goal) -> bool {
        let is_like_it = |Task { goal: other, .. }: &Task| {
            other.queue() == goal.queue()
                && matches!(other.reason, Reason::Fill { .. } | Reason::Level { .. })
        };
        let queued = self.queued.get(&goal.queue()).into_iter().flat_map(Line::iter);
        let scopes = self.running.iter().map(|(_, scope)| scope).chain(queued);
        goal.priority == Priority::Repair
            && self.counts.urgent_moves > 0
            && scopes.filter_map(|it| self.tasks.get(&it)).any(is_like_it)
    }

    /// Whether anti-entropy should begin no further visit. A few tasks that wait for a late peer do not hold up the
    /// other peers' visits, but they must not pile up.
    pub(super) fn is_busy_with_anti_entropy(&self) -> bool {
        // Reads may wait for a verification, so anti-entropy leaves the links to it.
        let is_verifying = |(_, scope)| matches!(self.tasks[&scope].goal.reason, Reason::Verify { .. });
        self.running.iter().any(is_verifying)
            || self.counts.anti_entropy >= SLOTS_PER_VISIT
            || self.queued.iter().any(|(queue, scopes)| queue.is_anti_entropy && !scopes.is_empty())
    }

    /// Has every task look at the new epoch's seats.
    pub(super) fn enter_epoch(&mut self, cx: &Context<impl BlockStore>) {
        self.wake_running();
        self.rest_until = cx.now;
        self.unpark(cx);
    }

    pub(super) fn waited_for_core(&mut self, cx: &Context<impl BlockStore>, wait: Duration) {
        self.starts.observe(cx, wait, self.tasks.len(), self.counts.urgent_moves != 0);
    }

    pub(super) fn store_done(
        &mut self,
        cx: &mut Context<impl BlockStore>,
        (scope, id): (Scope, StepId),
        result: StoreResult,
    ) {
        let Some(task) = self.tasks.get_mut(&scope).filter(|task| !task.is_waiting()) else { return };
        let goal = task.goal;
        if let Some((blocks, since)) = task.walk().and_then(|it| it.in_store(id)).filter(|_| result.is_ok()) {
            self.pacer.stored(cx, blocks, cx.now - since);
        }
        let Some(slot) = goal.slot(cx) else { return self.end(cx, scope, Outcome::Obsolete) };
        let (sources, old_copies) = (&self.sources, &mut self.old_copies);
        task.store_done(&mut Scene { cx, sources, old_copies, goal, slot }, id, result);
        self.runnable.insert(scope);
    }

    /// Does what is due. Returns as soon as a task ends, so call it until it returns `None`.
    pub(super) fn run(&mut self, cx: &mut Context<impl BlockStore>) -> Option<(Goal, Outcome)> {
        self.sources.repeat_lost(cx, |sent| hearing(&mut self.tasks, sent).is_some());
        self.sources.report_idle_links(cx);
        if self.sources.newly_late(cx) | self.review_at.take_if(|at| *at <= cx.now).is_some() {
            self.wake_running();
        }
        if self.sources.review_down(cx) {
            self.review_fills(cx);
            self.wake_running();
        }
        if self.unpark_at.is_some_and(|at| at <= cx.now) {
            self.unpark(cx);
        }
        while self.ended.is_empty()
            && let Some(scope) = self.runnable.pop_first().or_else(|| self.dequeue(cx))
        {
            self.advance(cx, scope);
        }
        if self.ended.is_empty() {
            self.send_queries(cx);
            if self.queued.values().all(|scopes| scopes.is_empty()) {
                self.running.narrow();
            }
        }
        self.ended.pop_front()
    }

    pub(super) fn deadline(&self, cx: &Context<impl BlockStore>) -> Time {
        let under_way = self.blocks_under_way(cx);
        let paced = self.running.asking().flat_map(|(priority, scope)| {
            let may_ask = move |(_, it): &(StepId, &Hearing)| {
                it.unsent.iter().any(|&drive| self.sources.may_ask(cx, drive, priority, &it.query))
            };
            let hearings = self.tasks[&scope].walk().into_iter().flat_map(Walk::hearings).filter(may_ask);
            hearings.map(move |(_, it)| self.pacer.ready_at(cx, priority, &it.query, under_way))
        });
        let is_queued = self.queued.values().any(|scopes| !scopes.is_empty());
        let start =
            Some(self.starts.next_at().max(self.next_slice_at)).filter(|&at| is_queued && cx.now < at);
        paced
            .chain(start)
            .chain(self.unpark_at)
            .chain(self.review_at)
            .fold(self.sources.deadline(cx), Time::min)
    }

    pub(super) fn overtaken_round_trip(&self, now: Time) -> Duration {
        self.sources.window.overtaken_round_trip(now)
    }

    pub(super) fn oversized_slot(&self, cx: &Context<impl BlockStore>) -> Option<SlotId> {
        self.move_pause.oversized_slot(cx)
    }

    pub(super) fn is_idle(&self) -> bool {
        self.tasks.is_empty()
    }

    pub(super) fn degraded_slots(&self) -> usize {
        self.counts.degraded_slots
    }

    /// Takes the next task from the highest-priority queue that may start another.
    fn dequeue(&mut self, cx: &Context<impl BlockStore>) -> Option<Scope> {
        // Tasks that need a hung seat must not hold up those that have a prompt source. See `Self::can_begin`.
        let has_capacity = |priority: Priority| self.running.has_room(&cx.tuning, priority);
        let has_background_place = |line: &Line| {
            let objects = self.running.iter().take_while(|&(priority, _)| priority == Priority::Request);
            let taken = objects.filter(|&(_, it)| line.is_background(it) && !self.tasks[&it].is_late());
            taken.count() < cx.tuning.max_tasks.div_ceil(BACKGROUND_DIVISOR)
                && self.running.load(Priority::Request).all() < max_running(cx) / 2
        };
        let may_start = |queue: &Queue, line: &Line| {
            has_capacity(queue.priority)
                && (!line.is_background_next() || has_background_place(line))
                && (!queue.is_bulk || (self.next_slice_at <= cx.now && self.starts.may_begin(cx)))
        };
        let (&queue, _) =
            self.queued.iter().find(|(queue, line)| !line.is_empty() && may_start(queue, line))?;
        // Anti-entropy continues from where it was. If it always took the lowest slot, each visit's low slots
        // could keep overtaking the high slots that a late peer has held up.
        let last = self.anti_entropy_cursor.filter(|_| queue.is_anti_entropy);
        self.queued.get_mut(&queue)?.pop(last)
    }

    /// Whether the task has enough sources that are worth asking now. Anti-entropy must not use up the tasks on a peer
    /// that may be dead, and no tasks may pile up at one.
    fn can_begin(&self, cx: &Context<impl BlockStore>, goal: Goal, slot: Slot) -> bool {
        let avoids_late = goal.reason.is_anti_entropy()
            || self.running.load(goal.priority).late + cx.tuning.max_tasks >= max_running(cx);
        let is_usable = |&drive: &DriveId| {
            drive != cx.me
                && cx.view.is_present(drive)
                && !self.sources.is_backing_off(cx, drive)
                && !(avoids_late && self.sources.is_late(cx, drive))
        };
        goal.is_enough(cx.me, slot, &Nodes::from_iter(slot.holders().filter(is_usable)))
    }

    fn advance(&mut self, cx: &mut Context<impl BlockStore>, scope: Scope) {
        let Some(task) = self.tasks.get(&scope) else { return };
        let goal = task.goal;
        let Some(slot) = goal.slot(cx) else {
            self.count_fruitless(cx, goal);
            return self.end(cx, scope, Outcome::Obsolete);
        };
        if task.is_waiting() {
            cx.counters.resync_task_steps += 1;
            if !self.can_begin(cx, goal, slot) {
                self.count_fruitless(cx, goal);
                return self.await_source(cx, goal, slot);
            }
            if goal.queue().is_bulk {
                self.starts.begin(cx.now);
            }
            if goal.reason.is_anti_entropy() {
                self.anti_entropy_cursor = Some(scope);
            }
        }
        let task = self.tasks.get_mut(&scope).expect("the task was just looked at");
        let (sources, old_copies) = (&self.sources, &mut self.old_copies);
        let result = task.advance(&mut Scene { cx, sources, old_copies, goal, slot });
        self.running.update(task);
        match result {
            None if task.is_late() => _ = self.review_at.get_or_insert(cx.now + cx.tuning.retry_delay),
            None => {}
            Some(Ok(heard)) => {
                self.running.completed(&cx.tuning, task);
                if let (Scope::Slot(slot), false) = (scope, goal.reason.is_offer()) {
                    let walk = (goal.assignment, task.began_at);
                    self.completed.extend(heard.into_iter().map(|source| ((slot, source), walk)));
                }
                self.end(cx, scope, Outcome::Complete);
            }
            Some(Err(failure)) => {
                debug!(?goal, ?failure, "a resync could not be completed");
                task.failures += 1;
                task.lacks_space = failure == Failure::Store(OpError::Full);
                let failures = task.failures;
                if task.lacks_space && goal.reason.is_degraded() {
                    self.without_space.insert(scope);
                } else {
                    self.without_space.remove(&scope);
                }
                self.running.remove(goal.priority, scope);
                self.fail(cx, goal, failure, failures);
            }
        }
    }

    /// A task that does not begin takes no place, so nothing else would end a turn in which all slots have such tasks.
    fn count_fruitless(&mut self, cx: &mut Context<impl BlockStore>, goal: Goal) {
        if goal.queue().is_bulk {
            cx.counters.fruitless_turns += 1;
            if cx.counters.fruitless_turns.is_multiple_of(cx.tuning.slots_per_slice as u64) {
                self.next_slice_at = cx.now + cx.tuning.slice_interval;
            }
        }
    }

    fn await_source(&mut self, cx: &Context<impl BlockStore>, goal: Goal, slot: Slot) {
        // Anti-entropy waits for a peer that is merely slow, or it would never complete on a slow network.
        if let Reason::AntiEntropy(peer) = goal.reason
            && (!slot.is_holder(peer) || !cx.view.is_present(peer) || self.sources.is_backing_off(cx, peer))
        {
            return self.end(cx, goal.scope, Outcome::GivenUp);
        }
        if goal.priority == Priority::Request {
            debug!(?goal, "a held request has no source to resync from");
        }
        self.park(cx, goal.scope, cx.tuning.retry_delay);
    }

    fn fail(&mut self, cx: &Context<impl BlockStore>, goal: Goal, failure: Failure, failures: u32) {
        let is_full = failure == Failure::Store(OpError::Full);
        let gives_up = match (goal.scope, goal.reason) {
            (Scope::Object(..), _) => is_full,
            (_, Reason::Level { .. }) => {
                is_full || failure == Failure::Uncopyable || failures >= MAX_FAILED_WALKS
            }
            (Scope::Slot(slot), Reason::Fill { .. }) => {
                cx.view.holds_up_a_fill(slot) && failures >= MAX_FAILED_WALKS
            }
            (_, Reason::AntiEntropy(_)) => failure == Failure::Unfinished,
            _ => false,
        };
        if gives_up {
            return self.end(cx, goal.scope, Outcome::GivenUp);
        }
        if let (Reason::Fill { move_epoch, kind: FillKind::Move }, true) = (goal.reason, is_full) {
            self.move_pause.refuse(cx, goal.scope.slot(), move_epoch);
        }
        let longest = cx.tuning.resend_interval;
        let pause = if failure == Failure::Unfinished { cx.tuning.retry_delay * failures } else { longest };
        self.park(cx, goal.scope, pause.min(longest));
    }

    fn end(&mut self, cx: &Context<impl BlockStore>, scope: Scope, outcome: Outcome) {
        let task = self.remove(scope).expect("only a task that exists can end");
        self.ended.push_back((task.goal, outcome));
        if task.repair_after {
            self.set(cx, scope, Reason::Repair);
        }
        if let Some(peer) = task.anti_entropy_after {
            self.anti_entropy(cx, scope.slot(), peer);
        }
    }

    fn wake_running(&mut self) {
        self.runnable.extend(self.running.iter().map(|(_, scope)| scope));
    }

    fn park(&mut self, cx: &Context<impl BlockStore>, scope: Scope, wait: Duration) {
        self.parked.insert(scope);
        self.unpark_at = Some(self.unpark_at.unwrap_or(Time::NEVER).min(cx.now + wait));
    }

    fn unpark(&mut self, cx: &Context<impl BlockStore>) {
        let mut woken = mem::take(&mut self.parked);
        if cx.now < self.rest_until {
            self.parked = woken.split_off(&Scope::Slot(SlotId(0)));
        } else {
            // Anti-entropy has few tasks, and would miss the moments in which a late peer is prompt.
            let count =
                u32::try_from(woken.len().saturating_sub(self.counts.anti_entropy)).unwrap_or(u32::MAX);
            self.rest_until = cx.now + MAX_REST.min(REST_PER_PARKED_SLOT * count);
        }
        self.unpark_at = (!self.parked.is_empty()).then_some(self.rest_until);
        for scope in woken {
            if let Some(task) = self.tasks.get(&scope) {
                self.queued.entry(task.goal.queue()).or_default().insert(scope);
            }
        }
    }

    fn remove(&mut self, scope: Scope) -> Option<Task> {
        let task = self.tasks.remove(&scope)?;
        self.counts.count(task.goal, -1);
        self.running.remove(task.goal.priority, scope);
        self.without_space.remove(&scope);
        self.runnable.remove(&scope);
        if let Some(line) = self.queued.get_mut(&task.goal.queue()) {
            line.forget(scope);
        }
        Some(task)
    }
}

fn max_running(cx: &Context<impl BlockStore>) -> usize {
    cx.tuning.max_tasks * LATE_TASK_FACTOR
}
