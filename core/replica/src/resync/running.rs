//! The resync tasks that have begun, with the sums that every turn of the drive's thread asks for, and how many may.

use std::collections::{BTreeMap, BTreeSet};

use super::goal::{Priority, Scope};
use super::task::Task;
use crate::Tuning;

/// Each of a priority's places but the first may come to hold this many further small tasks.
const SMALL_TASKS_PER_PLACE: usize = 16;

#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct Running {
    /// What each adds to its priority's load.
    tasks: BTreeMap<(Priority, Scope), Load>,
    loads: [Load; Priority::COUNT],
    /// How many tasks may run beyond `max_tasks`, since those before them have been small.
    further: [usize; Priority::COUNT],
    /// Those that have a query to send.
    asking: BTreeSet<(Priority, Scope)>,
}

/// The running tasks of one priority.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Load {
    /// Those that wait for a late source.
    pub late: usize,
    prompt: usize,
    /// The prompt ones that have much to copy.
    large: usize,
}

impl Load {
    fn of(task: &Task) -> Self {
        let is_late = task.is_late();
        Self { late: is_late.into(), prompt: (!is_late).into(), large: (!is_late && task.is_large).into() }
    }

    pub(super) fn all(self) -> usize {
        self.late + self.prompt
    }

    fn replace(&mut self, old: Self, new: Self) {
        self.late = self.late + new.late - old.late;
        self.prompt = self.prompt + new.prompt - old.prompt;
        self.large = self.large + new.large - old.large;
    }
}

impl Running {
    /// Whether another task may begin.
    pub(super) fn has_room(&self, tuning: &Tuning, priority: Priority) -> bool {
        let Load { prompt, large, .. } = self.load(priority);
        large < tuning.max_tasks && prompt < tuning.max_tasks + self.further[priority as usize]
    }

    /// A task that finds next to nothing spends its time waiting for commits, which any number of them can share. So while
    /// they turn out small, their number doubles.
    pub(super) fn completed(&mut self, tuning: &Tuning, task: &Task) {
        let further = &mut self.further[task.goal.priority as usize];
        if task.is_large {
            *further /= 2;
        } else if task.goal.priority != Priority::Request && !task.goal.reason.is_anti_entropy() {
            *further = (*further + 1).min((tuning.max_tasks - 1) * SMALL_TASKS_PER_PLACE);
        }
    }

    /// No task waits for its turn. The next that do may be of another size.
    pub(super) fn narrow(&mut self) {
        self.further = Default::default();
    }

    /// Call this whenever a task has begun, advanced or sent its queries.
    pub(super) fn update(&mut self, task: &Task) {
        let (key, new) = ((task.goal.priority, task.goal.scope), Load::of(task));
        let old = self.tasks.insert(key, new).unwrap_or_default();
        self.loads[key.0 as usize].replace(old, new);
        if task.has_unsent_queries() {
            self.asking.insert(key);
        } else {
            self.asking.remove(&key);
        }
    }

    /// Returns whether the task was running.
    pub(super) fn remove(&mut self, priority: Priority, scope: Scope) -> bool {
        let Some(old) = self.tasks.remove(&(priority, scope)) else { return false };
        self.loads[priority as usize].replace(old, Load::default());
        self.asking.remove(&(priority, scope));
        true
    }

    pub(super) fn load(&self, priority: Priority) -> Load {
        self.loads[priority as usize]
    }

    /// The highest priority first.
    pub(super) fn iter(&self) -> impl Iterator<Item = (Priority, Scope)> {
        self.tasks.keys().copied()
    }

    /// The highest priority first. A task may be here although it has nothing left to send.
    pub(super) fn asking(&self) -> impl Iterator<Item = (Priority, Scope)> {
        self.asking.iter().copied()
    }

    /// `due` says which tasks have had news since their last update.
    pub(super) fn check_against<'a>(&self, tasks: impl Iterator<Item = &'a Task>, due: &BTreeSet<Scope>) {
        let mut expected = Self::default();
        tasks.filter(|task| !task.is_waiting()).for_each(|task| expected.update(task));
        assert!(self.iter().eq(expected.iter()), "the wrong tasks count as running");
        if due.is_empty() {
            assert_eq!((&self.tasks, self.loads), (&expected.tasks, expected.loads));
            assert!(expected.asking.is_subset(&self.asking), "a query would never be sent");
        }
    }
}
