//! Puts one query to as many of a slot's holders as its task needs, and collects their answers.
//!
//! Answers count together only if they are of one epoch, and that is the current one. An older answer could show an
//! orphan write that the present replicas have ruled out, or come from a drive that has lost data since (fencing rule).

use paddock_membership::{MemberState, Slot};
use paddock_store_api::BlockStore;
use paddock_types::{Blocks, DriveId, Epoch};
use paddock_wire::{Query, ReplyBody};
use smallvec::SmallVec;

use super::goal::{Goal, Priority, Reason};
use super::sources::Sources;
use crate::context::Context;

/// A query that this many epochs have overtaken is not merely unlucky.
const STARVING_EPOCHS: u32 = 4;

pub(super) type Nodes = SmallVec<[DriveId; 3]>;

/// Whom a query must hear.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Audience {
    /// Whoever is [enough](Goal::is_enough) for the task.
    Enough,
    /// These were enough in this epoch, and had equal copies. A holder's versions only rise, so each of them still has
    /// all that the others showed, and can answer alone.
    Alike(Nodes, Epoch),
    /// As `Enough`, and every other holder too, since a block seems to have no good copy.
    Everyone,
    /// Any one holder, and these first. Data is checked against the versions that were asked for.
    Anyone(Nodes),
    Only(DriveId),
}

#[derive(Debug)]
pub(super) struct Hearing {
    pub query: Query,
    audience: Audience,
    pub epoch: Epoch,
    /// How often an epoch has made it begin again.
    restarts: u32,
    /// The sources to ask as soon as the pacer and their windows allow.
    pub unsent: Nodes,
    /// The sources that have been asked, and have yet to answer.
    pub asked: Nodes,
    refused: Nodes,
    pub answers: Vec<(DriveId, ReplyBody)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Progress {
    Heard,
    Waiting {
        is_late: bool,
    },
    /// A source that is needed is absent, or has refused.
    Impossible,
}

/// The order in which sources are chosen, lowest first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    is_given_up: bool,
    is_unasked: bool,
    is_second_choice: bool,
    /// Its copy differs from every other, so it costs a comparison of all that it has.
    is_stand_in: bool,
    is_late: bool,
    unanswered_queries: usize,
    /// Depends on the slot, so that the data does not all come from one node.
    tie_break: u32,
}

impl Hearing {
    pub(super) fn new(query: Query, audience: Audience, epoch: Epoch) -> Self {
        let (unsent, asked, refused, answers) = Default::default();
        Self { query, audience, epoch, restarts: 0, unsent, asked, refused, answers }
    }

    /// Takes a source's answer of the current epoch.
    pub(super) fn answered(&mut self, epoch: Epoch, source: DriveId, answer: ReplyBody) {
        self.enter(epoch);
        self.ask_again(source);
        self.answers.push((source, answer));
    }

    pub(super) fn refused(&mut self, source: DriveId) {
        self.ask_again(source);
        self.refused.push(source);
    }

    /// The source's answer is of no use, but its next may be.
    pub(super) fn ask_again(&mut self, source: DriveId) {
        self.asked.retain(|it| *it != source);
    }

    /// Whether epochs keep coming before all of its sources have answered.
    pub(super) fn is_starved(&self) -> bool {
        self.restarts >= STARVING_EPOCHS
    }

    /// Chooses the sources that are still to be heard.
    pub(super) fn review(
        &mut self,
        cx: &Context<impl BlockStore>,
        sources: &Sources,
        goal: Goal,
        slot: Slot,
    ) -> Progress {
        self.enter(cx.view.epoch());
        let mut chosen = self.heard();
        let is_candidate = |&drive: &DriveId| {
            drive != cx.me
                && cx.view.is_present(drive)
                && !chosen.contains(&drive)
                && !self.refused.contains(&drive)
                && self.includes(goal, slot, drive)
        };
        let mut candidates = Nodes::from_iter(slot.holders().filter(is_candidate));
        candidates.sort_by_key(|&drive| self.rank(cx, sources, goal, drive));
        let mut awaited = Nodes::new();
        for drive in candidates {
            if !self.is_enough(cx, goal, slot, &chosen) || self.welcomes(goal, sources.is_late(cx, drive)) {
                chosen.push(drive);
                awaited.push(drive);
            }
        }
        self.unsent = awaited.iter().copied().filter(|drive| !self.asked.contains(drive)).collect();
        // A request must not wait for a hung source, while the one that has refused may be ready by now.
        let should_start_over = goal.priority == Priority::Request
            && !self.refused.is_empty()
            && !self.is_enough(cx, goal, slot, &self.heard())
            && awaited.iter().any(|&drive| sources.is_late(cx, drive));
        if should_start_over || !self.is_enough(cx, goal, slot, &chosen) {
            Progress::Impossible
        } else if awaited.is_empty() {
            Progress::Heard
        } else {
            Progress::Waiting { is_late: awaited.iter().any(|&drive| sources.is_late(cx, drive)) }
        }
    }

    /// The answers to a query for blocks.
    pub(super) fn blocks(&self) -> impl Iterator<Item = (DriveId, &Blocks)> {
        self.answers.iter().filter_map(|(drive, answer)| match answer {
            ReplyBody::Blocks(blocks) => Some((*drive, blocks)),
            _ => None,
        })
    }

    /// The sources for which the answers speak.
    pub(super) fn represented(&self) -> Nodes {
        match &self.audience {
            Audience::Alike(drives, _) if self.answers.iter().all(|(drive, _)| drives.contains(drive)) => {
                drives.clone()
            }
            _ => self.heard(),
        }
    }

    /// Whom to ask about a part of what this query covered, given each answer's digest of that part.
    pub(super) fn audience_for<T: PartialEq>(&self, goal: Goal, digests: &[T]) -> Audience {
        let are_alike = digests.len() == self.answers.len() && digests.iter().all(|it| *it == digests[0]);
        if are_alike && !goal.reason.is_offer() {
            Audience::Alike(self.represented(), self.epoch)
        } else {
            Audience::Enough
        }
    }

    /// Whether no further holder could be heard.
    pub(super) fn is_exhaustive(&self, me: DriveId, slot: Slot) -> bool {
        let heard = self.heard();
        self.audience == Audience::Everyone || slot.holders().all(|it| it == me || heard.contains(&it))
    }

    fn heard(&self) -> Nodes {
        self.answers.iter().map(|&(drive, _)| drive).collect()
    }

    fn enter(&mut self, epoch: Epoch) {
        if self.epoch != epoch {
            (self.epoch, self.restarts) = (epoch, self.restarts.saturating_add(1));
            self.answers.clear();
            self.refused.clear();
        }
        if matches!(self.audience, Audience::Alike(_, since) if since != epoch) {
            self.audience = Audience::Enough;
        }
    }

    fn includes(&self, goal: Goal, slot: Slot, holder: DriveId) -> bool {
        match self.audience {
            Audience::Enough | Audience::Alike(..) => goal.counts(slot, holder),
            Audience::Everyone | Audience::Anyone(_) => true,
            Audience::Only(drive) => holder == drive,
        }
    }

    fn is_enough(&self, cx: &Context<impl BlockStore>, goal: Goal, slot: Slot, heard: &[DriveId]) -> bool {
        let is_out = |drive| cx.view.drive(drive).is_none_or(|record| record.state == MemberState::Out);
        match &self.audience {
            // What a stand-in lacks counts as no difference, so it cannot show that only this drive has a block.
            Audience::Alike(drives, _)
                if heard.iter().any(|&it| drives.contains(&it) && slot.stand_in() != Some(it)) =>
            {
                true
            }
            // A fill gives up the old copy's versions, so it waits even for a holder that is away.
            Audience::Everyone if goal.reason.is_fill() => {
                goal.is_enough(cx.me, slot, heard)
                    && slot.holders().all(|it| heard.contains(&it) || is_out(it))
            }
            Audience::Enough | Audience::Alike(..) | Audience::Everyone => goal.is_enough(cx.me, slot, heard),
            Audience::Anyone(_) | Audience::Only(_) => !heard.is_empty(),
        }
    }

    /// Whether to hear a source beyond those that are enough.
    fn welcomes(&self, goal: Goal, is_late: bool) -> bool {
        match self.audience {
            Audience::Enough => goal.welcomes_more() && !is_late,
            // Nothing waits for a repair, and nothing else would find the good copy.
            Audience::Everyone => goal.reason == Reason::Repair || !is_late,
            Audience::Alike(..) | Audience::Anyone(_) | Audience::Only(_) => false,
        }
    }

    fn rank(&self, cx: &Context<impl BlockStore>, sources: &Sources, goal: Goal, drive: DriveId) -> Rank {
        let is_late = sources.is_late(cx, drive);
        // Behind a slow link every source is late, and a second one would send everything over that link again.
        let has_failed =
            sources.has_stalled(cx, drive) || sources.is_backing_off(cx, drive) || sources.seems_down(drive);
        let is_first_choice = match &self.audience {
            Audience::Alike(drives, _) | Audience::Anyone(drives) => drives.contains(&drive),
            Audience::Enough | Audience::Everyone | Audience::Only(_) => true,
        };
        Rank {
            is_given_up: has_failed
                || !cx.view.is_heard(drive)
                || (is_late && goal.priority == Priority::Request),
            is_unasked: !self.asked.contains(&drive),
            is_second_choice: !is_first_choice,
            is_stand_in: cx.view.stand_in_of(goal.scope.slot()) == Some(drive),
            is_late,
            unanswered_queries: sources.load(drive),
            tie_break: (drive.host().0 ^ goal.scope.slot().0).reverse_bits(),
        }
    }
}
