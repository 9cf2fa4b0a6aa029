//! Keeps each disk's attachment, operations and background jobs in line with the view.

use std::sync::Arc;

use paddock_membership::Disk;
use paddock_types::{DiskId, Generation};
use paddock_wire::FencingToken;

use super::Gateway;
use crate::IoError;
use crate::attachment::Attached;
use crate::claimant::Demand;
use crate::operation::target::Subject;
use crate::quorum::rollbacks::Rollbacks;

impl Gateway {
    /// Brings one disk's attachment, operations and background jobs into line with the view.
    pub(super) fn tend(&mut self, id: DiskId) {
        let Some(mut attached) = self.disks.remove(&id) else { return };
        let view = Arc::clone(&self.cx.view);
        if attached.observe(&self.cx, view.disk(id)) {
            attached.background_jobs.end_consistency_check(&mut self.links, &mut self.operations);
            attached.deferred.splice(..0, self.operations.leave_generation(&mut self.links, id));
        }
        for owner in attached.take_fenced(self.cx.me, view.disk(id)) {
            let never_attached = FencingToken { disk: id, generation: Generation::default() };
            self.operations.fail(owner, Subject::Visit(never_attached), IoError::Fenced);
        }
        if let Some(disk) = view.disk(id) {
            self.start_deferred(&mut attached, disk);
            self.advance(&mut attached, disk);
        }
        if attached.is_draining() {
            self.watch_for_stalls();
        }
        let awaits_release = (attached.demand == Demand::None).then(|| attached.name.clone());
        // A client that has closed may have left reads, which would be refused for ever once their generation is over.
        if !attached.is_unused() || self.operations.has_any_under_a_generation(id) {
            self.disks.insert(id, attached);
        } else {
            Rollbacks::forget_given_back(&mut self.cx, self.disks.keys().copied());
        }
        if let Some(name) = awaits_release {
            self.propose_claim(&name);
        }
    }

    /// Stops at the first piece that must still wait, so that none overtakes another.
    fn start_deferred(&mut self, attached: &mut Attached, disk: &Disk) {
        let admitted =
            attached.deferred.iter().take_while(|(piece, _)| attached.admits(&self.cx, disk, piece)).count();
        let Some(subject) = attached.subject() else { return };
        for (piece, owner) in attached.deferred.drain(..admitted) {
            self.operations.start(&self.cx, subject, piece, owner);
        }
    }

    /// Lets the background jobs and the attachment each take a step, and notes when they want the next.
    fn advance(&mut self, attached: &mut Attached, disk: &Disk) {
        let background_jobs = attached.has_leisure(&self.cx, disk).then(|| {
            attached.background_jobs.advance(&mut self.cx, &mut self.links, &mut self.operations, disk)
        });
        let act = attached.act(&mut self.cx, disk, self.operations.has_drained(disk.id));
        self.timers.extend(background_jobs.flatten().into_iter().chain(act).map(|at| (at, disk.id)));
    }
}
