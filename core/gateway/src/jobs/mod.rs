//! The background work that falls to whoever has a disk: its consistency check.

pub(crate) mod consistency_check;
pub(crate) mod transfer;

use paddock_membership::{Disk, Event};
use paddock_types::Time;
use paddock_wire::FencingToken;

use crate::context::Context;
use crate::jobs::consistency_check::{ConsistencyCheck, ConsistencyCheckProgress};
use crate::operation::table::{Operations, Owner};
use crate::operation::target::Subject;
use crate::quorum::tracker::Links;

#[derive(Debug, Default)]
pub(crate) struct BackgroundJobs {
    pub consistency_check: Option<ConsistencyCheck>,
}

impl BackgroundJobs {
    /// Starts what can be started. Returns when to go on, short of any other news.
    pub(crate) fn advance(
        &mut self,
        cx: &mut Context,
        links: &mut Links,
        operations: &mut Operations,
        disk: &Disk,
    ) -> Option<Time> {
        if !disk.unclean {
            self.end_consistency_check(links, operations);
            return None;
        }
        let consistency_check = self
            .consistency_check
            .get_or_insert_with(|| ConsistencyCheck::new(operations.new_consistency_check(disk.id), disk));
        match consistency_check.advance(cx, links) {
            ConsistencyCheckProgress::Pending(at) => at,
            ConsistencyCheckProgress::Rewrite(piece) => {
                let subject = Subject::Disk(FencingToken { disk: disk.id, generation: disk.generation });
                operations.start(cx, subject, piece, Owner::ConsistencyCheck);
                None
            }
        }
    }

    pub(crate) fn rewrite_ended(&mut self, cx: &Context, subject: Subject, succeeded: bool) {
        if let Some(consistency_check) = &mut self.consistency_check
            && subject.fence() == Some(consistency_check.fence)
        {
            consistency_check.rewritten(cx, succeeded);
        }
    }

    /// The notice of a consistency check that is finished and not yet recorded.
    pub(crate) fn notice(&self, disk: &Disk) -> Option<Event> {
        let is_due = disk.unclean && self.consistency_check.as_ref().is_some_and(ConsistencyCheck::is_done);
        is_due.then_some(Event::MarkedClean { disk: disk.id, generation: disk.generation })
    }

    /// A consistency check is good for one generation.
    pub(crate) fn end_consistency_check(&mut self, links: &mut Links, operations: &mut Operations) {
        if let Some(mut consistency_check) = self.consistency_check.take() {
            consistency_check.end_round(links);
            operations.end_consistency_check(consistency_check.id);
        }
    }
}
