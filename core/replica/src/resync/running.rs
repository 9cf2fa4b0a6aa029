//! The resync tasks that have begun, with the sums that every turn of the drive's thread asks for.

use std::collections::{BTreeMap, BTreeSet};

use super::goal::{Priority, Scope};
use super::task::Task;

#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct Running {
    /// Whether each waits for a late source.
    tasks: BTreeMap<(Priority, Scope), bool>,
    loads: [Load; Priority::COUNT],
    /// Those that have a query to send.
    asking: BTreeSet<(Priority, Scope)>,
}

/// The running tasks of one priority.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Load {
    pub all: usize,
    /// Those whose sources are not late.
    pub prompt: usize,
}

impl Running {
    /// Call this whenever a task has begun, advanced or sent its queries.
    pub(super) fn update(&mut self, task: &Task) {
        let (key, is_late) = ((task.goal.priority, task.goal.scope), task.is_late());
        let was_late = self.tasks.insert(key, is_late);
        let load = &mut self.loads[key.0 as usize];
        load.all += usize::from(was_late.is_none());
        load.prompt = load.prompt + usize::from(!is_late) - usize::from(was_late == Some(false));
        if task.has_unsent_queries() {
            self.asking.insert(key);
        } else {
            self.asking.remove(&key);
        }
    }

    /// Returns whether the task was running.
    pub(super) fn remove(&mut self, priority: Priority, scope: Scope) -> bool {
        let Some(was_late) = self.tasks.remove(&(priority, scope)) else { return false };
        let load = &mut self.loads[priority as usize];
        (load.all, load.prompt) = (load.all - 1, load.prompt - usize::from(!was_late));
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
