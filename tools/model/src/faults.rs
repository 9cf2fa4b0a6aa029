//! What goes wrong, and what an operator does about it.
//!
//! The fault model allows anything but this: a drive goes back by less than the log can show, while another has done so
//! or while the operator vouches for the drives.

use paddock_membership::{Standing, Suspicion};
use paddock_types::{DriveId, Tag, Version};

use crate::checks::{Checked, Violation, ensure};
use crate::cluster::{Event, NODES};
use crate::drive::Image;
use crate::gateway::Purpose;
use crate::switch::Switch;
use crate::world::World;

/// Why a drive may lack writes, for as long as the rules have not made up for that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Harm {
    /// It is behind its logged watermark.
    Noticeable,
    Silent,
    /// The operator has given up a seat that this one may have needed.
    Vouched,
}

impl World {
    /// A clean stop, or a crash that leaves the note.
    pub(crate) fn stop(&mut self, node: DriveId) {
        self.note(|| format!("{node:?} stops"));
        self.drives[node].process = None;
    }

    pub(crate) fn lose_power(&mut self, node: DriveId) {
        self.stop(node);
        self.drives[node].is_proven = false;
        self.faults += 1;
    }

    /// The drive goes back to some image that it has had, mostly a recent one.
    pub(crate) fn roll_back(&mut self, node: DriveId) {
        let past = &self.drives[node].past;
        let reach = if self.rng.bool() { past.len().min(2) } else { past.len() };
        if let Some(&image) = self.rng.choice(&past[past.len() - reach..]) {
            self.replace_image(node, image);
        }
    }

    pub(crate) fn replace_image(&mut self, node: DriveId, image: Image) {
        let is_silent = image.watermark >= self.latest().watermarks[node];
        let forbids = |other| match self.harm[other] {
            Some(Harm::Silent) => other != node,
            harm => harm == Some(Harm::Vouched),
        };
        if is_silent && NODES.into_iter().any(forbids) {
            return;
        }
        self.lose_power(node);
        self.note(|| format!("{node:?} goes back to {image:?}"));
        self.reached.silent_rollbacks += u64::from(is_silent);
        (self.harm[node], self.kept) = (Some(if is_silent { Harm::Silent } else { Harm::Noticeable }), None);
        let drive = &mut self.drives[node];
        drive.past.push(std::mem::replace(&mut drive.image, image));
    }

    pub(crate) fn rot(&mut self, node: DriveId) {
        let version = &mut self.drives[node].image.block.version;
        if version.has_data() {
            *version = version.damaged();
            (self.faults, self.kept) = (self.faults + 1, None);
            self.note(|| format!("{node:?} gets a bad sector"));
        }
    }

    /// A bit flips in a write that is on its way. The store refuses data that does not match its tag.
    pub(crate) fn flip_bit(&mut self) {
        let Some(mut request) = self.in_flight.pop() else { return };
        if let Some(version) = request.write.as_mut().filter(|_| self.rules.breaks(Switch::CopyIsTaggedAnew))
        {
            version.tag = Tag(u64::MAX);
            self.deliver(request);
        }
    }

    /// The gateway's write reaches only this node, and both then die.
    pub(crate) fn leave_orphan(&mut self, node: DriveId) {
        let id = self.gateways.len() - 1;
        self.follow_log(id, self.latest().position);
        self.begin(id, Purpose::Write);
        if let Some(request) = self.request(id, node) {
            self.deliver(request);
            self.stop(node);
            self.order(Event::Leave(node));
        }
        if !self.latest().is_sealed {
            self.attach(false, false);
        }
    }

    /// A gateway that has heard every replica is paused before it can act on that, and the holder of the highest
    /// version leaves.
    pub(crate) fn leave_ahead(&mut self, id: usize) -> Checked {
        self.follow_log(id, self.latest().position);
        self.begin(id, Purpose::Check);
        NODES.into_iter().for_each(|node| self.ask(id, node));
        self.decide(id)?;
        self.paused = Some(id);
        let holders = self.latest().slot.holders();
        if let Some(node) = holders.max_by_key(|&node| self.drives[node].image.block.version) {
            self.order(Event::Leave(node));
        }
        Ok(())
    }

    /// The gateway turns hostile, and hides a write on this node just before a snapshot.
    pub(crate) fn forge_snapshot(&mut self, node: DriveId) -> Checked {
        if self.latest().is_sealed || self.latest().is_unclean {
            return Ok(());
        }
        let id = self.gateways.len() - 1;
        self.follow_log(id, self.latest().position);
        (self.gateways[id].is_hostile, self.gateways[id].call) = (true, None);
        self.ask(id, node);
        self.change_layers();
        self.leave_ahead(self.gateways.len() - 1)
    }

    /// The gateway's write reaches every replica but this one.
    pub(crate) fn write_around(&mut self, missed: DriveId) -> Checked {
        // The worst moment for it is when every resync has heard its sources.
        for node in NODES {
            NODES.into_iter().for_each(|source| _ = self.hear(node, source));
        }
        let id = self.gateways.len() - 1;
        self.follow_log(id, self.latest().position);
        self.begin(id, Purpose::Write);
        for node in NODES.into_iter().filter(|&node| node != missed) {
            self.ask(id, node);
        }
        self.decide(id)
    }

    /// A node is reserved, and another is to stand in for it.
    pub(crate) fn reserve(&mut self, node: DriveId, stand_in: DriveId) {
        if let Some(seat) = self.latest().slot.seat_of(node) {
            self.order(Event::Reserve(node));
            self.order(Event::OpenLevelling { seat, stand_in: Some(stand_in) });
        }
    }

    /// The leader changes its mind about a node. Another is to stand in if that, or an absence, calls for one.
    pub(crate) fn suspect(&mut self, node: DriveId, stand_in: DriveId) {
        let suspicion = [Suspicion::Clear, Suspicion::Silent, Suspicion::Unsteady][self.rng.usize(..3)];
        self.order(Event::Suspect(node, suspicion));
        if let Some(seat) = self.latest().slot.seat_of(node) {
            self.order(Event::OpenLevelling { seat, stand_in: Some(stand_in) });
        }
    }

    /// The paused gateway gets one request through.
    pub(crate) fn stir(&mut self, node: DriveId) {
        if let Some(id) = self.paused {
            self.follow_log(id, self.latest().position);
            self.ask(id, node);
        }
    }

    /// The next gateway takes the disk, from one that closes it or from one that runs on.
    pub(crate) fn change_gateway(&mut self, is_hostile: bool) {
        let last = self.gateways.last_mut().expect("a run begins with a gateway");
        let is_believed = !last.is_hostile || self.rules.breaks(Switch::BelieveOtherHost);
        let is_quiesced = self.rng.bool() && last.call.is_none() && is_believed;
        last.is_running &= !is_quiesced;
        self.attach(is_quiesced, is_hostile);
    }

    /// Takes a snapshot of a quiesced disk, or removes it, which makes its layer the top one again.
    pub(crate) fn change_layers(&mut self) {
        let last = self.gateways.last().expect("a run begins with a gateway");
        let (is_quiesced, is_hostile) = (last.call.is_none(), last.is_hostile);
        if self.order(Event::Reopen) || (is_quiesced && self.order(Event::Seal)) {
            // No read can tell its damaged orphans from acknowledged writes.
            self.faults += usize::from(is_hostile);
            self.gateways.iter_mut().for_each(|gateway| gateway.is_running = false);
            self.attach(true, false);
            self.kept_if_forced = self.log.len();
        }
    }

    pub(crate) fn accept_loss(&mut self) -> Checked {
        let before = *self.latest();
        ensure(self.faults >= 2 || !before.awaits_operator(), Violation::OperatorAfterOneFault)?;
        let cuts_off = before.acceptance_cuts_off();
        if (!cuts_off && self.harm.0.contains(&Some(Harm::Silent))) || !self.order(Event::AcceptLoss) {
            return Ok(());
        }
        self.reached.accepted_losses += 1;
        let vacant =
            before.slot.seats.into_iter().find(|it| it.standing == Standing::Vacant || it.stand_in.is_some());
        let levelled = vacant.map(|seat| seat.drive).filter(|&node| self.harm[node].is_none());
        for node in self.latest().slot.holders() {
            self.harm[node] = self.harm[node].or(Some(Harm::Vouched));
        }
        if cuts_off {
            self.kept = levelled.map(|node| self.drives[node].image.block.version);
            self.gateways.iter_mut().for_each(|gateway| gateway.is_running = false);
            self.history.allow_any_write();
            self.acknowledged = Version::UNWRITTEN;
            self.attach(false, false);
        }
        self.kept_if_forced = self.log.len();
        Ok(())
    }

    /// Once in a run, and while no drive is harmed: every process ends, and the log loses some of its last entries.
    pub(crate) fn force_quorum(&mut self) {
        let most = self.log.len() - self.kept_if_forced;
        if most == 0 || self.latest().given_up.is_some() || self.harm.0.iter().any(Option::is_some) {
            return;
        }
        let last_kept = self.log.len() - 2 - self.rng.usize(..most.min(12));
        self.note(|| format!("a forced quorum goes back to position {last_kept}"));
        self.reached.forced_quorums += 1;
        self.log.push(self.log[last_kept].forced(self.latest()));
        self.proposals.clear();
        self.gateways.iter_mut().for_each(|gateway| gateway.is_running = false);
        NODES.into_iter().for_each(|node| self.lose_power(node));
        (self.harm.0, self.kept) = ([Some(Harm::Vouched); NODES.len()], None);
        self.attach(false, false);
    }
}
