//! Applies the events in a node's life: joining, leaving, rejoining (rejoin rule), and the operator's changes
//! to it.

use std::time::Duration;

use crate::old::types::{Epoch, GatewayId, Losses, NodeId, Stamp, Watermark};

use super::{Change, Outcome, check_name, require};
use crate::old::membership::{
    Absence, Arrival, BlockId, Continuity, Elapsed, HeartbeatId, Intent, Member, MemberState, Refusal,
    ReplacedDrive, Session, SupersededDrive, VoterBoot,
};

impl Change<'_> {
    pub(super) fn arrive(&mut self, arrival: &Arrival) -> Outcome {
        let node = NodeId::of(&arrival.name);
        if self.state.may_be_outranked_by(arrival.proof.relies_on) {
            return Err(Refusal::OtherHistory { name: arrival.name.clone() });
        }
        let Some(member) = self.state.member(node) else {
            require(arrival.previous_rejoin.is_none())?;
            return self.join(node, arrival);
        };
        if member.name != arrival.name {
            return Err(Refusal::NameCollides { name: arrival.name.clone(), other: member.name.clone() });
        }
        require(arrival.previous_rejoin == Some(member.rejoin_epoch))?;
        // A removed node is refused, unless its host has been wiped and enrolled again. But one that still
        // has slots may have the only copies left, so it is let back in.
        if member.intent == Intent::Remove && self.state.is_out(node) && self.state.slot_count(node) == 0 {
            let is_enrolled_again = arrival.serial > member.serial.max(member.removed_serial);
            if arrival.drive_watermark.store == member.watermark.store || !is_enrolled_again {
                return Err(Refusal::Removed { name: arrival.name.clone() });
            }
            return self.join(node, arrival);
        }
        // Even if the process is the same, the drive is checked: the host may have been reverted together
        // with its memory.
        let lost = if is_intact(arrival, member, self.epoch) { &arrival.losses } else { &Losses::All };
        // The store may have served, or deleted data, under an entry that a forced quorum gave up.
        let is_abandoned = !self.state.has_had(arrival.proof.relies_on);
        let lost = if is_abandoned { &Losses::All } else { lost };
        // A forced quorum may have given up a later rejoin, of any drive or host, and uses the numbers of epochs
        // again. So neither a proof nor a record from before it says anything.
        let is_of_this_era = member.rejoin_epoch >= self.state.forced_at();
        // The process that made the last rejoin is this one, or its last watermark is known, or it never served. In
        // the last case the drive needs no more than it had at that rejoin, which is the logged watermark.
        let has_proof = arrival.session == member.session
            || arrival.proof.last.is_some_and(|last| last.boot == member.rejoin_epoch)
            || !member.is_boot_logged();
        let is_proven = has_proof && is_of_this_era;
        let complete_before = if is_of_this_era { arrival.proof.complete_before } else { Epoch::default() };
        // But a record that is missing still shows that the drive has gone back.
        let behind = self.state.slots_behind_exclusions(node, arrival.proof.complete_before);
        let behind = behind.into_iter().filter(|_| !has_proof);
        let lost = &behind.fold(lost.clone(), |lost, slot| lost.with(slot));
        // A new host that was forced to vote, and then restarted, has not revoked the former one.
        if arrival.serial > member.serial {
            _ = self.supersede(node, arrival.serial);
        }
        // These steps need the member as it was before this rejoin, so they come first.
        let replaced_drive = self.replaced_drive(node, arrival, is_proven && *lost == Losses::None);
        self.state.members.update(node, |member| {
            member.continuity.replaced_drive = replaced_drive;
            if arrival.drive_watermark.boot == Epoch::default() && member.is_boot_logged() {
                member.continuity.former_drive = Some((member.watermark, served_until(member, self.epoch)));
            }
            if is_abandoned {
                member.continuity.abandoned_at = self.epoch;
            }
        });
        self.distrust(node, lost);
        self.note_superseded_drive(node, arrival.drive_watermark.boot, lost);
        if !is_proven {
            self.require_verification(node, complete_before);
        }
        self.rejoin(node, arrival, lost);
        self.makes_epoch = true;
        Ok(())
    }

    /// A drive that has recorded no rejoin is empty.
    fn note_superseded_drive(&mut self, node: NodeId, boot: Epoch, lost: &Losses) {
        let state = &self.state;
        if boot > Epoch::default()
            && state.distrusted_slots(node).any(|it| state.is_superseded(node, it, boot))
        {
            let earlier = state.expect_member(node).continuity.superseded_drive;
            let first_returned_at = earlier.map_or(self.epoch, |it| it.first_returned_at);
            // Only a change of drives ends every acceptance. One that outlasts this rejoin must count as later than the
            // return, since the copy acknowledges writes under it.
            let returned_at = match lost {
                Losses::All => self.epoch,
                _ => earlier.map(|it| it.returned_at).unwrap_or_default(),
            };
            let drive = SupersededDrive { boot, returned_at, first_returned_at };
            self.state.members.update(node, |member| member.continuity.superseded_drive = Some(drive));
        }
    }

    /// What to remember of the node's last trusted drive after this arrival. `is_continuous` is whether the node has
    /// proven that it has all that it had.
    fn replaced_drive(&self, node: NodeId, arrival: &Arrival, is_continuous: bool) -> Option<ReplacedDrive> {
        let (state, member) = (&self.state, self.state.expect_member(node));
        let is_missed =
            |drive| state.distrusted_slots(node).any(|slot| state.was_last_trusted_with(node, slot, drive));
        match member.continuity.replaced_drive.as_ref().filter(|&drive| is_missed(drive)) {
            Some(&drive) if !drive.is_back => {
                let is_back = drive.is_proven_by(arrival) && state.has_had(arrival.proof.relies_on);
                Some(ReplacedDrive { is_back, ..drive })
            }
            Some(&drive) if is_continuous => Some(drive),
            // An unverified drive may itself lack writes, and a rebuild forgets which replicas have them.
            _ if state.has_unverified_copies(node) || is_intact(arrival, member, self.epoch) => None,
            _ => Some(ReplacedDrive {
                watermark: known_watermarks(arrival, member)
                    .filter(|it| it.store == member.watermark.store)
                    .max()?,
                rejoin_epoch: member.rejoin_epoch,
                left_at: served_until(member, self.epoch),
                replaced_at: self.epoch,
                is_back: false,
            }),
        }
    }

    fn join(&mut self, node: NodeId, arrival: &Arrival) -> Outcome {
        let zone = match arrival.zone.as_str() {
            "" => self.state.zone_at(&arrival.address).unwrap_or(&arrival.name),
            _ => &arrival.zone,
        };
        check_name(&arrival.name)?;
        check_name(zone)?;
        check_weight(arrival.weight)?;
        // Revocations are also recorded by id, so the others would not listen to this node.
        if let Some(other) = self.state.revoked_with_id_of(&arrival.name, arrival.serial) {
            return Err(Refusal::NameCollides { name: arrival.name.clone(), other: other.to_owned() });
        }
        let member = Member {
            name: arrival.name.clone(),
            zone: zone.clone(),
            weight: arrival.weight,
            address: arrival.address.clone(),
            state: MemberState::Up,
            rejoin_epoch: self.epoch,
            watermark: arrival.drive_watermark,
            session: arrival.session,
            serial: arrival.serial,
            removed_serial: 0,
            // The node may have revoked its former host before this join, and proposes that only once.
            first_serial: self.state.member(node).map_or(0, |removed| removed.first_serial),
            voter_boot: self.state.member(node).map(|removed| removed.voter_boot).unwrap_or_default(),
            intent: Intent::Serve,
            is_given_up: false,
            absence: None,
            rejoins_while_behind: 0,
            maintenance: None,
            continuity: Continuity::default(),
        };
        self.state.credentials.record(&subject_of(&member), arrival.serial);
        self.state.members.insert(node, member);
        self.set_live(&arrival.name, arrival.session);
        self.makes_epoch = true;
        Ok(())
    }

    fn rejoin(&mut self, node: NodeId, arrival: &Arrival, lost: &Losses) {
        self.state.members.update(node, |member| {
            if *lost != Losses::None {
                // What the node has lost, it acknowledged before it left.
                member.continuity.lost_at = served_until(member, self.epoch);
            }
            (member.state, member.absence) = (MemberState::CatchingUp, None);
            member.is_given_up = false;
            member.rejoins_while_behind = member.rejoins_while_behind.saturating_add(1);
            let previous_rejoin = std::mem::replace(&mut member.rejoin_epoch, self.epoch);
            member.address.clone_from(&arrival.address);
            (member.session, member.serial) = (arrival.session, arrival.serial.max(member.serial));
            // Take the drive's watermark even if it is lower. What the drive has lost is now recorded as
            // distrust. An epoch of a history that was given up must not outrank the rejoins to come.
            let boot = arrival.drive_watermark.boot.min(previous_rejoin);
            member.watermark = Watermark { boot, ..arrival.drive_watermark };
        });
        self.state.credentials.record(&subject_of(self.state.expect_member(node)), arrival.serial);
        self.call_off_moves_into(node);
        self.set_live(&arrival.name, arrival.session);
    }

    pub(super) fn supersede(&mut self, node: NodeId, serial: u64) -> Outcome {
        let member = self.member(node)?;
        require(serial > member.first_serial)?;
        let subject = subject_of(member);
        // A node whose drive was merely replaced has kept its credential.
        if serial == member.serial {
            self.revoke_unused(&subject, serial - 1);
        } else {
            self.revoke(&subject, serial - 1);
        }
        self.state.members.update(node, |member| member.first_serial = serial);
        Ok(())
    }

    pub(super) fn boot(&mut self, node: NodeId, boot: VoterBoot) -> Outcome {
        require(boot > self.member(node)?.voter_boot.0)?;
        let position = self.state.position;
        self.state.members.update(node, |member| member.voter_boot = (boot, position));
        Ok(())
    }

    pub(super) fn change_address(&mut self, node: NodeId, rejoin_epoch: Epoch, address: &str) -> Outcome {
        require(self.current(node, rejoin_epoch)?.address != address)?;
        self.state.members.update(node, |member| address.clone_into(&mut member.address));
        self.makes_epoch = true;
        Ok(())
    }

    pub(super) fn leave(
        &mut self,
        node: NodeId,
        rejoin_epoch: Epoch,
        watermark: Option<Watermark>,
    ) -> Outcome {
        require(self.current(node, rejoin_epoch)?.may_have_lease())?;
        let absence = Some(Absence { since: self.epoch, elapsed: Duration::ZERO });
        if self.state.is_out(node) {
            // The node has retired. All that is new is the end of its lease, which needs no epoch.
            self.state.members.update(node, |member| member.absence = absence);
            return Ok(());
        }
        self.state.members.update(node, |member| {
            member.continuity.left_at = self.epoch;
            (member.state, member.absence) = (MemberState::Away, absence);
            if let Some(watermark) = watermark
                && member.is_newer_watermark(watermark)
            {
                member.watermark = watermark;
            }
        });
        // Removing a node that has only just died must end its grace, as removing it a lease later would.
        if self.member(node)?.intent == Intent::Remove {
            self.mark_out(node);
        } else {
            self.depart(node);
        }
        Ok(())
    }

    pub(super) fn caught_up(&mut self, node: NodeId, rejoin_epoch: Epoch) -> Outcome {
        require(self.current(node, rejoin_epoch)?.state == MemberState::CatchingUp)?;
        self.state.members.update(node, |member| {
            (member.state, member.rejoins_while_behind) = (MemberState::Up, 0);
            member.log_boot();
        });
        self.makes_epoch = true;
        Ok(())
    }

    pub(super) fn watermark(&mut self, node: NodeId, watermark: Watermark) -> Outcome {
        require(self.member(node)?.is_newer_watermark(watermark))?;
        self.state.members.update(node, |member| member.watermark = watermark);
        Ok(())
    }

    pub(super) fn heartbeat(&mut self, (node, session, id): (NodeId, Session, HeartbeatId)) -> Outcome {
        require(self.member(node)?.session == session)?;
        require(self.state.logged_heartbeat(node, session).is_none_or(|logged| logged.number < id.number))?;
        self.state.members.update(node, |member| member.continuity.heartbeat = Some((session, id)));
        Ok(())
    }

    /// A list that is committed late does no harm: the node sees that the state is wrong, and sends another.
    pub(super) fn damaged(&mut self, node: NodeId, blocks: &[(BlockId, Stamp)]) -> Outcome {
        require(self.member(node)?.state.is_present() && blocks.len() <= BlockId::MAX_LISTED)?;
        self.state.list_damage(node, blocks);
        Ok(())
    }

    pub(super) fn grace_elapsed(&mut self, Elapsed { node, since, elapsed }: Elapsed<Epoch>) -> Outcome {
        let member = self.member(node)?;
        let absence = member.absence.filter(|absence| absence.since == since).ok_or(Refusal::Stale)?;
        let expires = member.state == MemberState::Away && elapsed >= self.state.grace_of(member);
        let absence = Absence { since, elapsed: elapsed.max(absence.elapsed) };
        self.state.members.update(node, |member| member.absence = Some(absence));
        if expires {
            self.mark_out(node);
        }
        Ok(())
    }

    pub(super) fn retire(&mut self, node: NodeId) -> Outcome {
        self.member(node)?;
        require(self.state.may_retire(node))?;
        self.mark_out(node);
        Ok(())
    }

    pub(super) fn set_intent(&mut self, node: NodeId, intent: Intent) -> Outcome {
        let member = self.member(node)?;
        // Its key may have been replaced since it last started, and that credential must stay out too.
        let serial = self.state.serial_of(&subject_of(member)).unwrap_or_default();
        if intent == Intent::Remove && !member.state.is_present() {
            // Allowed whatever zones remain, since the node is no use to its zone anyway.
            self.state.members.update(node, |member| member.intent = intent);
            self.mark_out(node);
        } else {
            self.reconfigure(node, |member| member.intent = intent)?;
        }
        self.state.members.update(node, |member| match intent {
            Intent::Remove => member.removed_serial = member.removed_serial.max(serial),
            Intent::Serve | Intent::Drain => member.is_given_up = false,
        });
        Ok(())
    }

    pub(super) fn remove_node(&mut self, node: NodeId, force: bool, clock: u64) -> Outcome {
        self.set_intent(node, Intent::Remove)?;
        // A credential from the authority's file has the clock as its serial, or the log's next one.
        let serial = self.draw_serial(clock);
        self.state.members.update(node, |member| {
            member.removed_serial = serial;
            member.is_given_up |= force;
        });
        Ok(())
    }

    pub(super) fn set_weight(&mut self, node: NodeId, weight: u32) -> Outcome {
        check_weight(weight)?;
        self.reconfigure(node, |member| member.weight = weight)
    }

    pub(super) fn set_zone(&mut self, node: NodeId, zone: &str) -> Outcome {
        check_name(zone)?;
        self.reconfigure(node, |member| zone.clone_into(&mut member.zone))?;
        self.state.find_zone_conflicts();
        Ok(())
    }

    fn reconfigure(&mut self, node: NodeId, change: impl FnOnce(&mut Member)) -> Outcome {
        self.member(node)?;
        let mut members = self.state.members.clone();
        members.update(node, change);
        let zones = members.placement().zones();
        if zones < self.state.placement().zones().min(3) && self.state.slots().next().is_some() {
            return Err(Refusal::TooFewZones { zones });
        }
        if members.get(node) != self.state.member(node) {
            self.state.members = members;
            self.makes_epoch = true;
        }
        Ok(())
    }

    fn mark_out(&mut self, node: NodeId) {
        if !self.state.is_out(node) {
            self.withdraw_acceptances(node);
        }
        self.state
            .members
            .update(node, |member| (member.state, member.maintenance) = (MemberState::Out, None));
        if self.state.expect_member(node).intent == Intent::Remove {
            self.state.list_damage(node, &[]);
        }
        self.depart(node);
    }

    fn depart(&mut self, node: NodeId) {
        let host = GatewayId::of(&self.state.name_of(node));
        if let Some(gateway) = self.state.gateways.get_mut(&host) {
            gateway.live = false;
            self.review_holds(host);
        }
        self.call_off_moves_into(node);
        self.makes_epoch = true;
    }

    pub(super) fn member(&self, node: NodeId) -> Result<&Member, Refusal> {
        self.state.member(node).ok_or(Refusal::NoSuchNode)
    }

    /// The member, unless it has rejoined since the event was proposed.
    pub(super) fn current(&self, node: NodeId, rejoin_epoch: Epoch) -> Result<&Member, Refusal> {
        let member = self.member(node)?;
        require(member.rejoin_epoch == rejoin_epoch)?;
        Ok(member)
    }
}

/// Whether the store still has everything that it is known to have had (rejoin rule).
fn is_intact(arrival: &Arrival, member: &Member, epoch: Epoch) -> bool {
    known_watermarks(arrival, member).all(|known| arrival.drive_watermark.covers(known))
        && !is_ahead_of_log(arrival, member, epoch)
        && !is_other_image(arrival, member)
}

/// Whether the store has recorded an earlier rejoin that the drive of the last rejoin had not. It is then another copy of
/// that drive.
fn is_other_image(arrival: &Arrival, member: &Member) -> bool {
    let boot = arrival.drive_watermark.boot;
    member.watermark.boot < boot && boot < member.rejoin_epoch
}

/// The watermarks that the node's store is known to have had: from the log, its own proof, and the voters.
fn known_watermarks(arrival: &Arrival, member: &Member) -> impl Iterator<Item = Watermark> + use<> {
    // A store serves only after its arrival is logged, so a watermark of any other store says nothing. A
    // watermark from before the latest rejoin was judged then, and must not count against the node twice.
    let heard = arrival
        .heard_watermark
        .filter(|heard| heard.store == member.watermark.store && heard.boot == member.rejoin_epoch);
    // A note may also be of a later rejoin, which a forced quorum has given up.
    let last = arrival.proof.last.filter(|last| last.boot >= member.rejoin_epoch);
    [Some(member.watermark), last, heard].into_iter().flatten()
}

/// Whether the store has recorded a rejoin or an epoch that this log has not had, by the time of `epoch`. It has then
/// served under entries that a forced quorum gave up, and may have dropped data that this log takes it to have.
fn is_ahead_of_log(arrival: &Arrival, member: &Member, epoch: Epoch) -> bool {
    arrival.drive_watermark.boot > member.rejoin_epoch
        || arrival.proof.complete_before > served_until(member, epoch)
}

/// The epoch with which the last run of a node has ended, if it rejoins in `epoch`.
fn served_until(member: &Member, epoch: Epoch) -> Epoch {
    if member.state.is_present() { epoch } else { member.continuity.left_at }
}

/// What revocations call the node.
fn subject_of(member: &Member) -> String {
    format!("node/{}", member.name)
}

fn check_weight(weight: u32) -> Outcome {
    if weight > 0 { Ok(()) } else { Err(Refusal::BadWeight) }
}
