//! A drive and its node's process: what it stores, answers and deletes.

use paddock_membership::Pass;
use paddock_types::{DriveId, Epoch, Version};

use crate::block::Block;
use crate::checks::Checked;
use crate::cluster::{Cluster, Event, Watermark};
use crate::gateway::Request;
use crate::resync::Resync;
use crate::switch::{Rules, Switch};
use crate::world::World;

/// All that is on a drive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Image {
    pub block: Block,
    /// The last entry that the drive has recorded.
    pub recorded: usize,
    /// The stand-in's assignment for which it was last emptied.
    pub emptied_for: Epoch,
    pub watermark: Watermark,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Drive {
    pub image: Image,
    /// Every image that it has had, also those that a rollback has abandoned.
    pub past: Vec<Image>,
    pub is_proven: bool,
    /// `None` while the node is down.
    pub process: Option<Process>,
}

/// What a node keeps only in memory.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Process {
    /// How much of the log it has installed.
    pub position: usize,
    pub resync: Option<Resync>,
    /// The fill that has compared the object.
    pub compared: Option<Epoch>,
    /// The doubt that a resync has removed, whether or not the log knows.
    pub verified: Option<Epoch>,
}

impl Process {
    /// Whether the fill that is open has yet to compare the object.
    pub(crate) fn has_old_copy(&self, view: &Cluster) -> bool {
        view.slot.pass() != Some(Pass::Second) && self.compared != view.slot.moving.map(|moving| moving.epoch)
    }
}

impl Image {
    /// The block, as the node would show it in this state.
    pub(crate) fn shown(&self, node: DriveId, view: &Cluster, rules: Rules) -> Block {
        let is_old = view.slot.stands_in(node) && view.slot.assignment(node) != Some(self.emptied_for);
        if is_old && !rules.breaks(Switch::StandInKeepsOldCopy) { Block::default() } else { self.block }
    }
}

impl Drive {
    pub(crate) fn store(&mut self, block: Block) {
        self.commit(Image { block, ..self.image });
    }

    pub(crate) fn record(&mut self, position: usize) {
        self.commit(Image { recorded: position, ..self.image });
    }

    fn commit(&mut self, image: Image) {
        if image != self.image {
            self.past.push(std::mem::replace(&mut self.image, image));
            self.image.watermark.1 += 1;
        }
    }
}

impl World {
    /// The node's view, once it has installed the log at least up to `position`. `None` if it is down.
    pub(crate) fn view_of(&mut self, node: DriveId, position: usize) -> Option<Cluster> {
        let process = self.drives[node].process.as_mut()?;
        process.position = process.position.max(position);
        Some(self.log[process.position])
    }

    /// Does nothing if the node is running and present.
    pub(crate) fn rejoin(&mut self, node: DriveId) {
        let Drive { image, is_proven, ref process, .. } = self.drives[node];
        if process.is_some() && self.latest().is_present[node] {
            return;
        }
        self.order(Event::Rejoin { node, watermark: image.watermark, recorded: image.recorded, is_proven });
        let Cluster { position, watermarks, .. } = *self.latest();
        let drive = &mut self.drives[node];
        drive.past.push(image);
        drive.image = Image { recorded: position, watermark: watermarks[node], ..image };
        (drive.is_proven, drive.process) = (true, Some(Process { position, ..Process::default() }));
    }

    /// The node's version of the block, after the request's write if it has one. A refusal is like no answer.
    pub(crate) fn serve(&mut self, request: Request) -> Option<Version> {
        let (node, rules) = (request.to, self.rules);
        let view = self.view_of(node, request.position)?;
        let assignment = view.slot.assignment(node).filter(|_| view.is_present[node])?;
        let is_fenced = (self.log[request.position].epoch != view.epoch
            && !rules.breaks(Switch::NoEpochFence))
            || (request.generation != view.generation && !rules.breaks(Switch::NoGenerationFence));
        // Nothing is written to a sealed layer once it has been reconciled.
        if is_fenced || (request.write.is_some() && view.is_sealed && !view.is_unclean) {
            return None;
        }
        self.empty_stand_in(node, &view);
        let drive = &mut self.drives[node];
        let process = drive.process.as_mut()?;
        if view.slot.incoming() == Some(node) && process.has_old_copy(&view) {
            // A write to an object that the drive lacks need not wait, since nothing is there to be lowered.
            if drive.image.block == Block::default() && request.write.is_some() {
                process.compared = Some(assignment);
            } else if !rules.breaks(Switch::AnswerBeforeComparing) {
                return None;
            }
        }
        if let Some(version) = request.write {
            drive.store(drive.image.block.merged(Block::of(version), rules));
            return Some(drive.image.block.version);
        }
        if view.is_unverified(node) && process.verified != Some(view.doubted_at[node]) {
            return None;
        }
        let recorded = self.log[drive.image.recorded].epoch;
        let is_unrecorded = view.handed_over_in > recorded
            || (view.levelled_in > recorded && !view.slot.seats.iter().all(|it| it.is_at_home()));
        if view.is_unclean && is_unrecorded && !rules.breaks(Switch::NoRecordOfVacancy) {
            drive.record(view.position);
        }
        Some(drive.image.block.version)
    }

    /// A stand-in discards its old copy before it first serves the slot.
    pub(crate) fn empty_stand_in(&mut self, node: DriveId, view: &Cluster) {
        let Some(emptied_for) = view.slot.assignment(node).filter(|_| view.slot.stands_in(node)) else {
            return;
        };
        let drive = &mut self.drives[node];
        if drive.image.emptied_for != emptied_for {
            let block = drive.image.shown(node, view, self.rules);
            drive.commit(Image { block, emptied_for, recorded: view.position, ..drive.image });
        }
    }

    /// Deletes an old copy once three others hold the slot. It first offers them its data.
    pub(crate) fn reclaim(&mut self, node: DriveId) -> Checked {
        let Some(view) = self.view_of(node, 0).filter(|view| view.slot.assignment(node).is_none()) else {
            return Ok(());
        };
        let (before, rules) = (self.drives[node].image.block, self.rules);
        let all_run = view.slot.holders().all(|holder| self.drives[holder].process.is_some());
        if before == Block::default()
            || !((view.is_at_rest() && all_run) || rules.breaks(Switch::DeleteEarly))
        {
            return Ok(());
        }
        for holder in view.slot.holders().filter(|_| !rules.breaks(Switch::DeleteUnasked)) {
            let drive = &mut self.drives[holder];
            let version = drive.image.block.version;
            if let Some(data) =
                before.data().filter(|data| data.is_same_write(version) && drive.process.is_some())
            {
                drive.store(Block::of(data));
            }
        }
        self.note(|| format!("{node:?} deletes {before:?}"));
        self.drives[node].record(view.position);
        self.drives[node].store(Block::default());
        // A later write has taken this one's place, even if that is damaged now.
        let is_later = |holder| self.drives[holder].image.block.version.stamp > before.version.stamp;
        if view.is_at_rest() && view.slot.holders().any(is_later) {
            Ok(())
        } else {
            self.check_last_copy(before)
        }
    }
}
