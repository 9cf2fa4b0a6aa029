//! A node's resyncs. Each hears its sources one at a time, under one epoch, and then stores what it has found.

use paddock_membership::{MoveKind, Standing};
use paddock_types::{DriveId, Epoch, Shown, Version};

use crate::block::Block;
use crate::checks::Checked;
use crate::cluster::{Cluster, Event, PerNode, Report};
use crate::switch::Switch;
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Reason {
    Fill,
    Level,
    Verify,
    Repair,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Resync {
    reason: Reason,
    epoch: Epoch,
    heard: PerNode<Option<Block>>,
    /// For the checks alone: what had been acknowledged when it began.
    acknowledged: Version,
}

impl World {
    /// Has the node hear one more source, for whatever resync its view asks of it.
    pub(crate) fn hear(&mut self, node: DriveId, source: DriveId) -> Option<()> {
        let view = self.view_of(node, 0)?;
        let mut resync = self.resync_of(node, &view)?;
        let theirs = self
            .view_of(source, view.position)
            .filter(|it| it.epoch == view.epoch && it.is_present[source])?;
        let is_eligible = match resync.reason {
            Reason::Level => view.slot.outgoing() != Some(source),
            // No stand-in is ever verified again, and it may have the only good copy.
            Reason::Fill if view.slot.stands_in(source) => true,
            Reason::Fill => !view.is_unverified(source) || self.rules.breaks(Switch::FillFromUnverified),
            Reason::Verify | Reason::Repair => true,
        };
        if source == node || !is_eligible || !view.slot.is_holder(source) || resync.heard[source].is_some() {
            return None;
        }
        if resync.reason == Reason::Fill && self.log[self.drives[source].image.recorded].epoch < view.epoch {
            self.drives[source].record(theirs.position);
        }
        self.empty_stand_in(source, &theirs);
        resync.heard[source] = Some(self.drives[source].image.block);
        self.drives[node].process.as_mut()?.resync = Some(resync);
        // A node stores no stamp of a generation that it has not installed.
        self.view_of(node, theirs.position).map(drop)
    }

    /// Has the node store and report what it has heard, if that is enough.
    pub(crate) fn finish(&mut self, node: DriveId) -> Checked {
        let Some(view) = self.view_of(node, 0) else { return Ok(()) };
        let Some(resync) = self.resync_of(node, &view).filter(|it| self.has_heard_enough(node, &view, it))
        else {
            return Ok(());
        };
        let (own, rules) = (self.drives[node].image.block, self.rules);
        let found = self.found(node, &view, &resync);
        let is_uncopyable = found.version.is_damaged() && rules.rank(found.version) > rules.rank(own.version);
        // Only every holder can show that a block has no good copy.
        let has_heard_all = view.slot.holders().all(|it| it == node || resync.heard[it].is_some());
        let process = self.drives[node].process.as_mut().expect("the node has a view");
        let assignment = view.slot.assignment(node);
        let may_lower = process.has_old_copy(&view) || rules.breaks(Switch::LowerTwice);
        let block = match resync.reason {
            Reason::Level if is_uncopyable => own,
            Reason::Fill | Reason::Repair if found.version.is_damaged() && !has_heard_all => return Ok(()),
            Reason::Fill if may_lower && !rules.breaks(Switch::FillMerges) => own.made_equal(found, rules),
            _ => own.merged(found, rules),
        };
        process.resync = None;
        match resync.reason {
            Reason::Fill => process.compared = assignment,
            Reason::Verify => process.verified = Some(view.doubted_at[node]),
            Reason::Level | Reason::Repair => {}
        }
        self.note(|| format!("{node:?} ends {resync:?} with {block:?}"));
        self.drives[node].store(block);
        let watermark = self.drives[node].image.watermark;
        match (resync.reason, view.slot.moving) {
            (Reason::Level, _) if is_uncopyable && !rules.breaks(Switch::LevelOverDamage) => {
                self.proposals.push(Event::CallOff)
            }
            (Reason::Fill | Reason::Level, Some(moving)) => {
                self.proposals.push(Event::Resynced(Report { node, watermark, since: moving.epoch }))
            }
            (Reason::Verify, _) => {
                self.proposals.push(Event::Verified(Report { node, watermark, since: view.doubted_at[node] }))
            }
            _ => {}
        }
        // Two seats have acknowledged such a write since the fill began, so this copy was only a stray one.
        let is_stray = resync.reason == Reason::Fill && may_lower && own.version > resync.acknowledged;
        if is_stray && own.version <= self.acknowledged { Ok(()) } else { self.check_last_copy(own) }
    }

    /// The resync that is under way, or a new one if the epoch or the reason has changed.
    fn resync_of(&self, node: DriveId, view: &Cluster) -> Option<Resync> {
        view.slot.assignment(node).filter(|_| view.is_present[node] && !view.slot.stands_in(node))?;
        let seat = view.slot.seat_of(node);
        let reason = match view.slot.moving.map(|moving| (moving.kind, moving.seat)) {
            Some((MoveKind::Fill { is_reported, .. }, _)) if view.slot.incoming() == Some(node) => {
                if is_reported {
                    Reason::Repair
                } else {
                    Reason::Fill
                }
            }
            Some((MoveKind::Levelling { reported, .. }, freed))
                if seat.is_some_and(|it| it != freed && !reported[it]) =>
            {
                Reason::Level
            }
            _ if view.is_unverified(node) => Reason::Verify,
            _ => Reason::Repair,
        };
        let running =
            self.drives[node].process?.resync.filter(|it| (it.reason, it.epoch) == (reason, view.epoch));
        let (epoch, acknowledged) = (view.epoch, self.acknowledged);
        Some(running.unwrap_or(Resync { reason, epoch, heard: PerNode::default(), acknowledged }))
    }

    fn has_heard_enough(&self, node: DriveId, view: &Cluster, resync: &Resync) -> bool {
        let (replicas, is_heard) = (view.slot.replica_set(), |source| resync.heard[source].is_some());
        let count = resync.heard.0.iter().flatten().count();
        match resync.reason {
            Reason::Fill if self.rules.breaks(Switch::FillFromOne) => count > 0,
            Reason::Fill => {
                replicas.can_fill_from(is_heard)
                    || (count >= 2 && self.rules.breaks(Switch::FillFromUnverified))
            }
            Reason::Verify if !self.rules.breaks(Switch::VerifyFromOne) => {
                replicas.can_verify_from(node, is_heard)
            }
            Reason::Verify | Reason::Level | Reason::Repair => count > 0,
        }
    }

    /// The copy that the resync's answers call for.
    fn found(&self, node: DriveId, view: &Cluster, resync: &Resync) -> Block {
        let own = self.drives[node].image.block;
        let shown = view.slot.seats.map(|seat| {
            let host = seat.occupant();
            let block = if host == node { Some(own) } else { resync.heard[host] };
            match (seat.standing, block) {
                (Standing::Vacant, _) => Shown::Vacant,
                (Standing::Verified, Some(block)) => Shown::Verified(block.version),
                (Standing::Unverified, Some(block)) => Shown::Unverified(block.version),
                _ => Shown::Unknown,
            }
        });
        let version = self.rules.pick(shown, None, view.is_sealed).version;
        let sources = resync.heard.0.iter().flatten();
        Block { version, beneath: sources.filter_map(|it| it.data()).max().filter(|_| version.is_damaged()) }
    }
}
