//! The background work that falls to whoever has a disk: its sweep.

use paddock_membership::{Disk, Event};
use paddock_types::Time;
use paddock_wire::Fence;

use crate::context::Context;
use crate::links::Links;
use crate::operations::{Operations, Owner};
use crate::subject::Subject;
use crate::sweep::{Sweep, SweepProgress};

#[derive(Debug, Default)]
pub(crate) struct Upkeep {
    pub sweep: Option<Sweep>,
}

impl Upkeep {
    /// Starts what can be started. Returns when to go on, short of any other news.
    pub(crate) fn advance(
        &mut self,
        cx: &mut Context,
        links: &mut Links,
        operations: &mut Operations,
        disk: &Disk,
    ) -> Option<Time> {
        if !disk.unswept {
            self.end_sweep(links, operations);
            return None;
        }
        let sweep = self.sweep.get_or_insert_with(|| Sweep::new(operations.new_sweep(disk.id), disk));
        match sweep.advance(cx, links) {
            SweepProgress::Pending(at) => at,
            SweepProgress::Rewrite(piece) => {
                let subject = Subject::Disk(Fence { disk: disk.id, generation: disk.generation });
                operations.start(cx, subject, piece, Owner::Sweep);
                None
            }
        }
    }

    pub(crate) fn rewrite_ended(&mut self, cx: &Context, subject: Subject, succeeded: bool) {
        if let Some(sweep) = &mut self.sweep
            && subject.fence() == Some(sweep.fence)
        {
            sweep.rewritten(cx, succeeded);
        }
    }

    /// The notice of a sweep that is finished and not yet recorded.
    pub(crate) fn notice(&self, disk: &Disk) -> Option<Event> {
        let is_due = disk.unswept && self.sweep.as_ref().is_some_and(Sweep::is_done);
        is_due.then_some(Event::Swept { disk: disk.id, generation: disk.generation })
    }

    /// A sweep is good for one generation.
    pub(crate) fn end_sweep(&mut self, links: &mut Links, operations: &mut Operations) {
        if let Some(mut sweep) = self.sweep.take() {
            sweep.end_round(links);
            operations.end_sweep(sweep.id);
        }
    }
}
