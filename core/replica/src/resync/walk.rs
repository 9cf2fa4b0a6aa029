//! One pass of a task over its scope: runs some [steps](super::step) at a time, depth first. Small steps take as long as
//! large ones on a slow drive, so many more of them run at once.
//!
//! When it ends without a failure, this drive durably has everything that its sources had when it began. It does not
//! wait for the digests to become equal, because under live writes they never would.
//!
//! A coalesce changes what a layer's id means. So if a disk is revised, the walk drops the steps for its objects, and looks
//! at each of those anew.
//!
//! Once the store is full, the walk fetches nothing more. It goes on with the discards, which may make room for the next.

use std::collections::BTreeMap;
use std::mem;

use paddock_store_api::{BlockStore, OpError};
use paddock_types::{DriveId, Position, Time, whole_slot};
use paddock_wire::{Group, WholeObject};

use super::goal::Scope;
use super::hearing::{Hearing, Nodes, Progress};
use super::step::{Failure, Next, Opening, Scene, Step};
use crate::context::StoreResult;
use crate::job::{Job, StepId};

#[derive(Debug, Default)]
pub(super) struct Walk {
    /// The steps that have not begun, the next one last.
    todo: Vec<Todo>,
    active: BTreeMap<StepId, (Todo, Stage)>,
    /// The objects that those steps are for.
    open: BTreeMap<WholeObject, OpenObject>,
    /// The sources that every comparison has heard. `None` before the first.
    pub heard: Option<Nodes>,
    pub failure: Option<Failure>,
    /// A step waits for a late source.
    pub is_late: bool,
    /// It has had more steps to do at once than a task may have pages.
    pub is_large: bool,
    /// The sum of [`Self::in_store`], as of the last advance.
    pub blocks_in_store: u64,
    /// How many blocks the latest comparison of versions has found to copy. `None` before the first.
    last_found: Option<usize>,
}

#[derive(Debug)]
struct Todo {
    step: Step,
    whole: Option<WholeObject>,
}

#[derive(Debug)]
enum Stage {
    Asking(Hearing),
    /// The sources have answered, and the store has been reading this drive's versions since then.
    Reading(Hearing, Time),
    /// The store has been working on the step since then.
    Submitted(Time),
}

#[derive(Debug)]
struct OpenObject {
    steps: usize,
    /// That of its disk, when the first of those steps was planned.
    revision: Option<Position>,
}

fn revision(scene: &Scene<impl BlockStore>, whole: WholeObject) -> Option<Position> {
    scene.cx.view.disk_of(whole.lineage).map(|disk| disk.history.revision)
}

fn in_store((todo, stage): &(Todo, Stage)) -> Option<(u64, Time)> {
    match *stage {
        Stage::Asking(_) => None,
        Stage::Reading(_, since) => Some((1, since)),
        Stage::Submitted(since) => Some((todo.step.blocks()? as u64, since)),
    }
}

impl Walk {
    pub(super) fn new(scene: &Scene<impl BlockStore>) -> Self {
        let first = match scene.goal.scope {
            Scope::Slot(slot) if scene.goal.reason.is_offer() => {
                Step::inspect_from(scene.cx, Some(*whole_slot(slot).start()))
            }
            Scope::Slot(_) => Step::Summary { group: Group::ALL },
            Scope::Object(_, whole) => Step::Summary { group: Group::Object(whole) },
        };
        let mut walk = Self::default();
        walk.follow(scene, None, first.into());
        walk
    }

    /// Whether there is nothing more to do, in this pass.
    pub(super) fn is_over(&self) -> bool {
        (self.todo.is_empty() && self.active.is_empty())
            || self.failure.is_some_and(|it| it != Failure::Unfinished && !self.is_full())
    }

    fn is_full(&self) -> bool {
        self.failure == Some(Failure::Store(OpError::Full))
    }

    fn is_outdated(&self, scene: &Scene<impl BlockStore>, todo: &Todo) -> bool {
        todo.whole.is_some_and(|whole| self.open[&whole].revision != revision(scene, whole))
    }

    /// Ends the steps that have heard enough, and begins others.
    pub(super) fn advance(&mut self, scene: &mut Scene<impl BlockStore>) {
        self.is_late = false;
        for (id, (todo, stage)) in mem::take(&mut self.active) {
            match stage {
                Stage::Asking(_) if self.is_outdated(scene, &todo) => {
                    self.follow(scene, todo.whole, Next::default())
                }
                Stage::Asking(hearing) => self.review(scene, id, todo, hearing),
                stage => _ = self.active.insert(id, (todo, stage)),
            }
        }
        let mut weight: usize = self.active.values().map(|(todo, _)| self.weight(scene, &todo.step)).sum();
        while self.active.len() < scene.cx.tuning.max_steps_per_task
            && weight < scene.cx.tuning.max_blocks_per_task()
            && !self.is_over()
            && let Some(todo) = self.todo.pop()
        {
            if self.is_outdated(scene, &todo) || (self.is_full() && !todo.step.may_free_space(scene.cx)) {
                self.follow(scene, todo.whole, Next::default());
                continue;
            }
            let (id, own_weight) = (scene.cx.new_step_id(), self.weight(scene, &todo.step));
            match todo.step.open(scene) {
                Opening::Ask(query, audience) => {
                    self.review(scene, id, todo, Hearing::new(query, audience, scene.cx.view.epoch()))
                }
                Opening::Submit(op) => {
                    scene.cx.submit(Job::Resync(scene.goal.scope, id), op);
                    self.active.insert(id, (todo, Stage::Submitted(scene.cx.now)));
                }
                Opening::Instead(next) => self.follow(scene, todo.whole, next),
            }
            if self.active.contains_key(&id) {
                weight += own_weight;
            }
        }
        self.is_large |= self.active.len() + self.todo.len() > scene.cx.tuning.max_pages_per_task;
        self.blocks_in_store = self.active.values().filter_map(in_store).map(|(blocks, _)| blocks).sum();
    }

    /// What the step takes of the task's blocks. A comparison counts for what it is likely to find, or the plans for
    /// many full objects would pile up in memory.
    fn weight(&self, scene: &Scene<impl BlockStore>, step: &Step) -> usize {
        let page = scene.cx.tuning.page_blocks.into();
        let blocks = if step.own_read().is_some() { self.last_found } else { step.blocks() };
        blocks.map_or(page, |blocks| blocks.clamp(1, page))
    }

    pub(super) fn hearings(&self) -> impl Iterator<Item = (StepId, &Hearing)> {
        self.active.iter().filter_map(|(&id, (_, stage))| match stage {
            Stage::Asking(hearing) => Some((id, hearing)),
            Stage::Reading(..) | Stage::Submitted(_) => None,
        })
    }

    pub(super) fn hearings_mut(&mut self) -> impl Iterator<Item = (StepId, &mut Hearing)> {
        self.active.iter_mut().filter_map(|(&id, (_, stage))| match stage {
            Stage::Asking(hearing) => Some((id, hearing)),
            Stage::Reading(..) | Stage::Submitted(_) => None,
        })
    }

    /// The step's hearing, if that is not over.
    pub(super) fn hearing(&mut self, id: StepId) -> Option<&mut Hearing> {
        if let (_, Stage::Asking(hearing)) = self.active.get_mut(&id)? { Some(hearing) } else { None }
    }

    /// The steps that wait for the store.
    pub(super) fn submitted(&self) -> impl Iterator<Item = StepId> {
        self.active.iter().filter(|(_, (_, stage))| !matches!(stage, Stage::Asking(_))).map(|(&id, _)| id)
    }

    /// What the step takes of the pacer's windows while the store has it, and since when.
    pub(super) fn in_store(&self, id: StepId) -> Option<(u64, Time)> {
        self.active.get(&id).and_then(in_store)
    }

    pub(super) fn store_done(&mut self, scene: &Scene<impl BlockStore>, id: StepId, result: StoreResult) {
        let Some((Todo { step, whole }, stage)) = self.active.remove(&id) else { return };
        let next = match stage {
            Stage::Reading(hearing, _) => {
                let is_of_versions = matches!(step, Step::Versions { .. });
                let next = step.compared(scene, &hearing, result);
                if is_of_versions {
                    self.last_found = Some(next.steps.iter().filter_map(Step::blocks).sum());
                }
                next
            }
            Stage::Submitted(_) => step.stored(scene, result),
            Stage::Asking(_) => unreachable!("{step:?} has asked the store nothing"),
        };
        self.follow(scene, whole, next);
    }

    fn review(&mut self, scene: &mut Scene<impl BlockStore>, id: StepId, todo: Todo, mut hearing: Hearing) {
        match hearing.review(scene.cx, scene.sources, scene.goal, scene.slot) {
            Progress::Waiting { is_late } => {
                self.is_late |= is_late;
                self.active.insert(id, (todo, Stage::Asking(hearing)));
            }
            Progress::Impossible => self.follow(scene, todo.whole, Failure::Unfinished.into()),
            Progress::Heard => {
                if !matches!(todo.step, Step::Fetch { .. }) {
                    let heard = hearing.represented();
                    self.heard
                        .get_or_insert_with(|| heard.clone())
                        .retain(|it: &mut DriveId| heard.contains(it));
                }
                if let Some(read) = todo.step.own_read() {
                    scene.cx.submit(Job::Resync(scene.goal.scope, id), read);
                    self.active.insert(id, (todo, Stage::Reading(hearing, scene.cx.now)));
                } else {
                    let next = todo.step.heard(scene, hearing);
                    self.follow(scene, todo.whole, next);
                }
            }
        }
    }

    /// Ends a step, which was for the object `parent`, and queues those that follow from it.
    fn follow(&mut self, scene: &Scene<impl BlockStore>, parent: Option<WholeObject>, next: Next) {
        if self.failure.is_none_or(|it| it == Failure::Unfinished) {
            self.failure = next.failure.or(self.failure);
        }
        for step in next.steps {
            let whole = step.object().and_then(|object| parent.or(scene.cx.whole_object(object)));
            if let Some(whole) = whole {
                self.open
                    .entry(whole)
                    .or_insert(OpenObject { steps: 0, revision: revision(scene, whole) })
                    .steps += 1;
            }
            self.todo.push(Todo { step, whole });
        }
        let Some(whole) = parent else { return };
        let open = self.open.get_mut(&whole).expect("an object is open while it has steps");
        open.steps -= 1;
        if open.steps > 0 {
            return;
        }
        if self.open.remove(&whole).is_some_and(|open| open.revision != revision(scene, whole)) {
            self.todo.push(Todo { step: Step::Summary { group: Group::Object(whole) }, whole: None });
        }
    }
}
