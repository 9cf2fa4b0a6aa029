//! Runs the transfers that fall to a node, a few at a time.
//!
//! A night of snapshots brings a reconciliation for every disk. Those for which somebody waits have a [lane](crate::lane) of
//! their own, with its own pacer, and so never meet the night's.
//!
//! ```text
//! Deferred ─► Queued ◄─► Running
//! ```
//!
//! Nothing here visits all the transfers at once, since guests share the thread. A view costs what has changed in it, and
//! what is under way or awaited. The other disks are reviewed in batches.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use imbl::OrdSet;
use paddock_gateway_types::{Context, Tuning};
use paddock_membership::{Excerpt, Transfer};
use paddock_quorum_io::quorum::state::QuorumIo;
use paddock_quorum_io::quorum::tracker::OperationId;
use paddock_types::{DiskId, DriveId, LayerId, Time};
use paddock_wire::{Class, Reply};

use crate::lane::{Cause, Lane, Ticket};
use crate::routing::{Operations, TransferKey, TransferKind};
use crate::transfer::{Copier, Role, sources};

/// So many disks are reviewed at once, and then the thread is left to its guests for so long.
const BATCH: usize = 128;
const BATCH_GAP: Duration = Duration::from_millis(1);

/// The other parts of the gateway that transfers work with.
pub struct Parts<'a> {
    pub cx: &'a mut Context,
    pub io: &'a mut QuorumIo,
    pub operations: &'a mut Operations,
}

#[derive(Debug)]
pub struct Transfers {
    /// The disks with transfers that are this node's, or may become so in another epoch.
    disks: OrdSet<DiskId>,
    /// Those of them whose jobs may be out of date. They are reviewed in a circle, so that frequent epochs leave none out.
    unreviewed: OrdSet<DiskId>,
    last_reviewed: DiskId,
    next_batch_at: Time,
    /// The unreconciled layers for which somebody waits.
    awaited: BTreeSet<(DiskId, LayerId)>,
    /// A base that is being reconciled, and a clone whose flattening waits for that.
    blocked: BTreeSet<(DiskId, DiskId)>,
    jobs: BTreeMap<TransferKey, Job>,
    deferred: BTreeSet<(Time, TransferKey)>,
    /// By [`Urgency`].
    lanes: [Lane; 2],
    /// The jobs that may have steps under way, each with the time at which it gives them up unless it has a turn.
    active: BTreeMap<TransferKey, Time>,
    /// When an active job can go on. An entry may be out of date.
    timers: BTreeSet<(Time, TransferKey)>,
    deadline: Time,
}

#[derive(Debug)]
struct Job {
    transfer: Transfer,
    role: Role,
    urgency: Urgency,
    stage: Stage,
    /// From its first turn on.
    copier: Option<Box<Copier>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Urgency {
    Awaited,
    Background,
}

#[derive(Clone, Copy, Debug)]
enum Stage {
    /// A helper leaves the job to its owner until this time.
    Deferred(Time),
    /// It begins no steps. Those of its last turn go on for a while, since a step may take longer than a turn.
    Queued(Ticket),
    /// It has a turn, until this time at least.
    Running(Time),
}

impl Transfers {
    pub fn new(tuning: &Tuning) -> Self {
        Self {
            disks: OrdSet::new(),
            unreviewed: OrdSet::new(),
            last_reviewed: DiskId(0),
            next_batch_at: Time::ZERO,
            awaited: BTreeSet::new(),
            blocked: BTreeSet::new(),
            jobs: BTreeMap::new(),
            deferred: BTreeSet::new(),
            lanes: [(); 2].map(|()| Lane::new(tuning.transfer_bytes_per_second)),
            active: BTreeMap::new(),
            timers: BTreeSet::new(),
            deadline: Time::NEVER,
        }
    }

    /// Follows the disk's transfers until it has none, and carries out those that fall to this node.
    pub fn add(&mut self, cx: &Context, disk: DiskId) {
        // A disk that is followed already was reviewed when it changed.
        if self.disks.insert(disk).is_none() {
            self.unreviewed.insert(disk);
            self.deadline = self.deadline.min(self.next_batch_at.max(cx.now));
        }
    }

    /// Puts the disk's reconciliations first, until this layer has had its own.
    pub fn hasten(&mut self, parts: &mut Parts, layer: LayerId) {
        if let Some(disk) = parts.cx.view.disk_of_layer(layer).map(|disk| disk.id)
            && self.awaited.insert((disk, layer))
        {
            self.disks.insert(disk);
            self.review(parts, disk);
            self.note_deadline(parts.cx);
        }
    }

    /// Brings the jobs into line with a new view.
    pub fn install(&mut self, parts: &mut Parts, earlier: &Excerpt) {
        if self.disks.is_empty() && self.blocked.is_empty() {
            return;
        }
        let view = parts.cx.view.clone();
        let is_new_epoch = earlier.epoch() != view.epoch();
        let mut concerned = BTreeSet::new();
        for disk in view.disks_changed_since(earlier) {
            for (_, clone) in self.blocked.extract_if((disk, DiskId(0))..=(disk, DiskId(u64::MAX)), |_| true)
            {
                self.unreviewed.extend(self.disks.contains(&clone).then_some(clone));
            }
            concerned.extend(self.disks.contains(&disk).then_some(disk));
        }
        if is_new_epoch {
            self.unreviewed = self.disks.clone();
            concerned.extend(self.awaited.iter().map(|&(disk, _)| disk));
        }
        // Within an epoch, only a flattening depends on anything but its own disk. Those come first in the table.
        let active =
            self.active.keys().take_while(|key| is_new_epoch || key.kind == TransferKind::Flattening);
        concerned.extend(active.map(|key| key.disk));

        for disk in concerned {
            self.review(parts, disk);
            if !is_new_epoch && !view.is_revised_after(disk, earlier.position()) {
                continue;
            }
            for key in TransferKey::all_of(disk) {
                if let Some(copier) = self.jobs.get_mut(&key).and_then(|job| job.copier.as_mut())
                    && (is_new_epoch || !copier.reads_alike([earlier, &view]))
                {
                    copier.enter_epoch(parts.cx, parts.io);
                }
                self.go_on(parts, key);
            }
        }
        self.note_deadline(parts.cx);
    }

    pub fn accept(
        &mut self,
        parts: &mut Parts,
        key: TransferKey,
        id: OperationId,
        from: DriveId,
        reply: Reply,
    ) {
        if let Some(copier) = self.jobs.get_mut(&key).and_then(|job| job.copier.as_mut()) {
            copier.accept(parts.cx, id, from, reply);
            self.wake(parts, key);
        }
    }

    pub fn wake(&mut self, parts: &mut Parts, key: TransferKey) {
        self.go_on(parts, key);
        self.note_deadline(parts.cx);
    }

    /// When to call [`Self::tick`].
    pub fn deadline(&self) -> Time {
        self.deadline
    }

    pub fn tick(&mut self, parts: &mut Parts) {
        let now = parts.cx.now;
        while let Some(&(at, key)) = self.timers.first()
            && at <= now
        {
            self.timers.pop_first();
            if self.active.get(&key).is_some_and(|&until| until <= now) {
                self.suspend(parts, key);
            }
            self.go_on(parts, key);
        }
        if self.next_batch_at <= now {
            self.review_a_batch(parts);
        }
        for urgency in [Urgency::Awaited, Urgency::Background] {
            self.pass_turns_on(parts, urgency);
        }
        self.note_deadline(parts.cx);
    }

    pub fn check_invariants(&self, cx: &Context, operations: &Operations) {
        let placed = self.deferred.len() + self.lanes.iter().map(Lane::len).sum::<usize>();
        assert_eq!(placed, self.jobs.len(), "a transfer would never get a turn, or would get two");
        assert!(self.active.keys().all(|key| self.jobs.contains_key(key)), "an ended transfer is active");
        for (key, job) in &self.jobs {
            assert!(self.disks.contains(&key.disk), "a transfer would never be reviewed");
            if let Some(copier) = &job.copier {
                copier.check_invariants(cx, operations);
                assert!(
                    self.active.contains_key(key) || !copier.has_running_steps(),
                    "a step would miss an epoch"
                );
            }
        }
    }

    fn note_deadline(&mut self, cx: &Context) {
        let first = |times: &BTreeSet<(Time, TransferKey)>| times.first().map_or(Time::NEVER, |&(at, _)| at);
        let batch = if self.unreviewed.is_empty() { first(&self.deferred) } else { cx.now };
        let lanes = self.lanes.iter().map(|lane| lane.deadline(cx));
        self.deadline = lanes.fold(first(&self.timers).min(batch.max(self.next_batch_at)), Time::min);
    }

    fn review_a_batch(&mut self, parts: &mut Parts) {
        for _ in 0..BATCH {
            let next = self.unreviewed.get_next(&self.last_reviewed).or(self.unreviewed.get_min());
            if let Some(&(at, key)) = self.deferred.first()
                && at <= parts.cx.now
            {
                self.requeue(parts.cx, key, None);
            } else if let Some(&disk) = next {
                self.last_reviewed = disk;
                self.review(parts, disk);
            } else {
                return;
            }
        }
        self.next_batch_at = parts.cx.now + BATCH_GAP;
    }

    /// Ends the disk's jobs that the view no longer gives this node, and adds its new ones.
    fn review(&mut self, parts: &mut Parts, id: DiskId) {
        self.unreviewed.remove(&id);
        let view = parts.cx.view.clone();
        let disk = view.disk(id).filter(|disk| disk.history.transfers().next().is_some());
        if disk.is_none() {
            self.disks.remove(&id);
        }
        let layers = (id, LayerId(0))..=(id, LayerId(u64::MAX));
        let is_settled = |layer| view.layer(layer).is_none_or(|it| it.unreconciled_since.is_none());
        self.awaited.extract_if(layers.clone(), |&(_, layer)| is_settled(layer)).for_each(drop);
        let is_awaited = self.awaited.range(layers).next().is_some();

        let role = disk.and_then(|disk| Role::of(parts.cx, disk));
        let flattening = disk.and_then(|disk| disk.history.transfer).filter(|_| role == Some(Role::Owner));
        let is_ready = disk.is_some_and(|disk| view.ready_transfers(disk).any(|it| Some(it) == flattening));
        if let Some(transfer) = flattening.filter(|_| !is_ready) {
            let bases = sources(&view, transfer).filter_map(|(lineage, _)| view.disk_of(lineage));
            self.blocked.extend(bases.filter(|it| it.history.reconciliation.is_some()).map(|it| (it.id, id)));
        }
        let [of_flattening, of_reconciliation] = TransferKey::all_of(id);
        self.set_job(parts, of_flattening, flattening.filter(|_| is_ready).zip(role), Urgency::Background);
        let urgency = if is_awaited { Urgency::Awaited } else { Urgency::Background };
        self.set_job(
            parts,
            of_reconciliation,
            disk.and_then(|it| it.history.reconciliation).zip(role),
            urgency,
        );
    }

    fn set_job(
        &mut self,
        parts: &mut Parts,
        key: TransferKey,
        wanted: Option<(Transfer, Role)>,
        urgency: Urgency,
    ) {
        if let Some(job) = self.jobs.get_mut(&key) {
            if Some((job.transfer, job.role)) == wanted {
                match job.stage {
                    Stage::Deferred(_) => job.urgency = urgency,
                    _ if job.urgency != urgency => self.requeue(parts.cx, key, Some(urgency)),
                    _ => {}
                }
                return;
            }
            self.suspend(parts, key);
            self.leave_stage(key);
            self.jobs.remove(&key);
        }
        let Some((transfer, role)) = wanted else { return };
        let stage = if role == Role::Helper {
            let until = parts.cx.now + parts.cx.tuning.reconciliation_help_delay;
            self.deferred.insert((until, key));
            Stage::Deferred(until)
        } else {
            Stage::Queued(self.lanes[urgency as usize].enqueue(parts.cx, key, first_cause(key, role)))
        };
        self.jobs.insert(key, Job { transfer, role, urgency, stage, copier: None });
    }

    /// Ends the turns that have had their time, and begins as many as there is room for.
    fn pass_turns_on(&mut self, parts: &mut Parts, urgency: Urgency) {
        while let Some(key) = self.lanes[urgency as usize].overdue(parts.cx.now) {
            self.requeue(parts.cx, key, None);
        }
        while let Some((until, key)) = self.lanes[urgency as usize].begin_turn(parts.cx) {
            let job = self.jobs.get_mut(&key).expect("a job that ends leaves its lane");
            job.stage = Stage::Running(until);
            job.copier.get_or_insert_with(|| Box::new(Copier::new(parts.cx, key, job.transfer)));
            self.active.insert(key, Time::NEVER);
            if self.unreviewed.contains(&key.disk) {
                self.review(parts, key.disk);
            }
            self.go_on(parts, key);
        }
    }

    /// Puts the job at the end of its lane's queue, or of another lane's.
    fn requeue(&mut self, cx: &Context, key: TransferKey, new_urgency: Option<Urgency>) {
        self.leave_stage(key);
        let job = self.jobs.get_mut(&key).expect("a job that ends leaves its lane");
        let mut cause = first_cause(key, job.role);
        if let Stage::Running(_) = job.stage {
            let given_up_at = cx.now + cx.tuning.forget;
            self.active.insert(key, given_up_at);
            self.timers.insert((given_up_at, key));
            if new_urgency.is_none() {
                cause = Cause::MoreTime;
            }
        }
        job.urgency = new_urgency.unwrap_or(job.urgency);
        job.stage = Stage::Queued(self.lanes[job.urgency as usize].enqueue(cx, key, cause));
    }

    fn leave_stage(&mut self, key: TransferKey) {
        let job = &self.jobs[&key];
        let lane = &mut self.lanes[job.urgency as usize];
        match job.stage {
            Stage::Deferred(until) => _ = self.deferred.remove(&(until, key)),
            Stage::Queued(ticket) => lane.withdraw(ticket),
            Stage::Running(until) => lane.end_turn((until, key)),
        }
    }

    fn suspend(&mut self, parts: &mut Parts, key: TransferKey) {
        self.active.remove(&key);
        if let Some(copier) = self.jobs.get_mut(&key).and_then(|job| job.copier.as_mut()) {
            copier.suspend(parts.io, parts.operations);
        }
    }

    /// Lets an active job's steps go on, and begins further ones if it has a turn.
    fn go_on(&mut self, parts: &mut Parts, key: TransferKey) {
        let job = self.jobs.get_mut(&key).filter(|_| self.active.contains_key(&key));
        let Some(Job { urgency, stage, copier: Some(copier), .. }) = job else { return };
        // Work for which a guest waits must not give way to every other guest.
        let class = if *urgency == Urgency::Awaited { Class::Bulk } else { Class::Background };
        let new_steps = matches!(stage, Stage::Running(_)).then_some(class);
        if let Some(at) = copier.advance(parts, &mut self.lanes[*urgency as usize].pacer, new_steps) {
            self.timers.insert((at, key));
        }
    }
}

fn first_cause(key: TransferKey, role: Role) -> Cause {
    match (key.kind, role) {
        (TransferKind::Flattening, _) => Cause::Flattening,
        (TransferKind::Reconciliation, Role::Owner) => Cause::Reconciliation,
        (TransferKind::Reconciliation, Role::Helper) => Cause::Help,
    }
}
