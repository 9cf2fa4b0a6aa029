//! The background work that falls to whoever has a disk: its sweep, and its transfers.

use paddock_membership::{Disk, Event};
use paddock_types::Time;
use paddock_wire::Fence;

use crate::IoError;
use crate::context::Context;
use crate::links::Links;
use crate::operations::{Operations, Owner};
use crate::piece::Yield;
use crate::subject::Subject;
use crate::sweep::{Sweep, SweepProgress};
use crate::transfer::Copier;

#[derive(Debug, Default)]
pub(crate) struct Upkeep {
    pub sweep: Option<Sweep>,
    copier: Option<Copier>,
    /// Counts copiers, so that one never takes a predecessor's result for its own.
    copiers: u64,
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
        let subject = Subject::Disk(Fence { disk: disk.id, generation: disk.generation });
        if self.copier.as_ref().map(|copier| copier.transfer) != disk.history.transfer {
            self.copier = disk.history.transfer.map(Copier::new);
            self.copiers += 1;
        }
        while let Some((page, piece)) = self.copier.as_mut().and_then(|copier| copier.next(cx, disk)) {
            operations.start(cx, subject, piece, Owner::Copier { copier: self.copiers, page });
        }
        let mut wake_at = self.copier.as_ref().and_then(|copier| copier.wake_at(cx.now));
        if disk.unswept {
            match self
                .sweep
                .get_or_insert_with(|| Sweep::new(operations.new_sweep(disk.id), disk))
                .advance(cx, links)
            {
                SweepProgress::Pending(at) => wake_at = wake_at.into_iter().chain(at).min(),
                SweepProgress::Rewrite(piece) => operations.start(cx, subject, piece, Owner::Sweep),
            }
        } else {
            self.end_sweep(links, operations);
        }
        wake_at
    }

    pub(crate) fn ended(
        &mut self,
        cx: &Context,
        owner: Owner,
        subject: Subject,
        result: &Result<Yield, IoError>,
    ) {
        match (owner, &mut self.sweep, &mut self.copier) {
            (Owner::Sweep, Some(sweep), _) if subject.fence() == Some(sweep.fence) => {
                sweep.rewritten(cx, result.is_ok())
            }
            (Owner::Copier { copier: number, page }, _, Some(copier)) if number == self.copiers => {
                copier.ended(cx, page, result);
            }
            _ => {}
        }
    }

    /// The notice of whatever is finished and not yet recorded.
    pub(crate) fn notice(&self, cx: &Context, disk: &Disk) -> Option<Event> {
        if disk.unswept && self.sweep.as_ref().is_some_and(Sweep::is_done) {
            return Some(Event::Swept { disk: disk.id, generation: disk.generation });
        }
        let copier = self.copier.as_ref().filter(|copier| Some(copier.transfer) == disk.history.transfer)?;
        let (generation, transfer) = (disk.generation, copier.transfer);
        copier.is_done(&cx.view, disk).then_some(Event::Transferred { disk: disk.id, generation, transfer })
    }

    /// A sweep is good for one generation. A transfer keeps its progress.
    pub(crate) fn end_sweep(&mut self, links: &mut Links, operations: &mut Operations) {
        if let Some(mut sweep) = self.sweep.take() {
            sweep.end_round(links);
            operations.end_sweep(sweep.id);
        }
    }
}
