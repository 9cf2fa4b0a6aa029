//! What must hold among the scheduler's tables.

use paddock_store_api::BlockStore;

use super::{Scheduler, TaskCounts};
use crate::context::Context;
use crate::job::Job;
use crate::resync::task::Task;

impl Scheduler {
    pub(in crate::resync) fn check_invariants(&self, cx: &Context<impl BlockStore>) {
        self.sources.check_invariants();
        assert_eq!(self.unpark_at.is_some(), !self.parked.is_empty(), "parked tasks need a timer");
        let mut counts = TaskCounts::default();
        for (&scope, task) in &self.tasks {
            counts.count(task.goal, 1);
            assert_eq!(
                self.without_space.contains(&scope),
                task.lacks_space && task.goal.reason.is_degraded()
            );
            let is_queued = self.queued.get(&task.goal.queue()).is_some_and(|queue| queue.contains(scope));
            assert!(
                !task.is_waiting() || is_queued || self.parked.contains(&scope),
                "nothing will wake {task:?}"
            );
        }
        assert_eq!(counts, self.counts);
        assert!(self.without_space.iter().all(|scope| self.tasks.contains_key(scope)));
        self.running.check_against(self.tasks.values(), &self.runnable);
        for (_, scope) in self.running.iter() {
            self.check_steps(cx, &self.tasks[&scope]);
        }
    }

    /// Whatever a running task waits for is really under way.
    fn check_steps(&self, cx: &Context<impl BlockStore>, task: &Task) {
        for id in task.submitted() {
            let is_its_job = |job: &Job| matches!(*job, Job::Resync(_, step) if step == id);
            assert!(cx.jobs().any(is_its_job), "{task:?} has lost track of an operation");
        }
        for (id, hearing) in task.walk().into_iter().flat_map(|walk| walk.hearings()) {
            for &drive in &hearing.asked {
                let held = self.replies_ahead_of_view.iter().map(|(sent, _)| sent);
                let is_sent =
                    self.sources.unanswered().chain(held).any(|it| (it.step, it.source) == (id, drive));
                assert!(is_sent, "{task:?} has lost track of a query");
            }
        }
    }
}
