//! Applies the events in a node's life: joining, leaving, rejoining (rejoin rule), and the operator's changes
//! to it.

use std::time::Duration;

use paddock_state_base::{Feature, Format, Outcome, Refusal, check_name, require};
use paddock_types::{DriveId, Epoch, GatewayId, NodeId, Position, SEATS};

use super::{Change, HostChange};
use crate::{
    Absence, Arrival, Departure, Drive, DriveArrival, EMPTIED_STORES, Elapsed, HeartbeatId, Intent, Member,
    MemberState, NAMED_ADDRESSES, Reach, Session, Stock, Suspicion, VoterBoot, Watermarks,
};

/// A node's record says after which change of an address it got its own.
const DATED_ADDRESSES: Feature = Feature::since(Format::FIFTH);

impl Change<'_> {
    /// `rescuers` are the listed drives that may bring a removed node back. `may_forget` says whether a new host may take
    /// the name of a removed one, which bars that for good.
    pub fn arrive(&mut self, arrival: &Arrival, rescuers: &[DriveId], may_forget: Outcome) -> Outcome {
        let node = NodeId::of(&arrival.name);
        let Some(member) = self.state.member(node) else {
            self.check_drives(arrival)?;
            require(arrival.previous_rejoin.is_none())?;
            return self.join(node, arrival);
        };
        if member.name != arrival.name {
            return Err(Refusal::NameCollides { name: arrival.name.clone(), other: member.name.clone() });
        }
        self.check_drives(arrival)?;
        require(arrival.previous_rejoin == Some(member.rejoin_epoch))?;
        if self.state.has_arrived(node, arrival.session) {
            for (drive, listed) in arrival.listed() {
                self.drive_arrives(drive, listed);
            }
            return require(!arrival.drives.is_empty());
        }
        // A removed node is refused, unless its host has been wiped and enrolled again. But one that may have
        // the only copies left is let back in.
        let is_its_own = |&(drive, listed): &(_, &DriveArrival)| {
            self.state.drive(drive).is_some_and(|record| record.watermark.store == listed.watermark.store)
        };
        let own_drives = Vec::from_iter(arrival.listed().filter(is_its_own).map(|(drive, _)| drive));
        let is_needed = self.state.host_slot_count(node) > 0
            || self.state.host_stand_in_count(node) > 0
            || own_drives.iter().any(|drive| rescuers.contains(drive));
        let is_rebuilt = own_drives.is_empty()
            && !arrival.drives.is_empty()
            && arrival.serial > member.serial.max(member.removed_serial);
        if member.intent == Intent::Remove && self.state.is_host_out(node) && !is_needed {
            if !is_rebuilt {
                return Err(Refusal::Removed { name: arrival.name.clone() });
            }
            may_forget?;
            return self.join(node, arrival);
        }
        // A new host that was forced to vote, and then restarted, has not revoked the former one.
        if arrival.serial > member.serial {
            _ = self.supersede(node, arrival.serial);
        }
        // The removal was meant for the former host. It may have waited for a node to take that one's slots.
        if is_rebuilt && self.state.expect_member(node).intent == Intent::Remove {
            self.state.members.update(node, |member| member.intent = Intent::Serve);
            for drive in self.drives_of(node) {
                self.review_contents(drive);
            }
        }
        self.rejoin(node, arrival);
        let has_lost_data = self.follow_arrival_of_node(node, arrival);
        self.cause(node, if has_lost_data { "rejoined with data missing" } else { "rejoined" });
        Ok(())
    }

    fn join(&mut self, node: NodeId, arrival: &Arrival) -> Outcome {
        let zone = match arrival.zone.as_str() {
            "" => self.state.zone_at(&arrival.address).unwrap_or(&arrival.name),
            _ => &arrival.zone,
        };
        check_name(&arrival.name)?;
        check_name(zone)?;
        check_weight(arrival.weight)?;
        let pool = self.state.find_pool(arrival.pool.as_deref())?;
        // Revocations are also recorded by id, so the others would not listen to this node.
        if let Some(other) = self.credentials.revoked_with_id_of(&arrival.name, arrival.serial) {
            return Err(Refusal::NameCollides { name: arrival.name.clone(), other: other.to_owned() });
        }
        let member = Member {
            name: arrival.name.clone(),
            zone: zone.clone(),
            weight: arrival.weight,
            stock: Stock::default(),
            address: arrival.address.clone(),
            state: MemberState::Up,
            rejoin_epoch: self.epoch,

            session: arrival.session,
            serial: arrival.serial,
            removed_serial: 0,
            // The node may have revoked its former host before this join, and proposes that only once.
            first_serial: self.state.member(node).map_or(0, |removed| removed.first_serial),
            voter_boot: self.state.member(node).map(|removed| removed.voter_boot).unwrap_or_default(),
            intent: Intent::Serve,
            is_given_up: false,
            absence: None,

            maintenance: None,
            reach: Reach::Whole,

            heartbeat: None,
            suspicion: Suspicion::Clear,
            pool,
            placed_after: self.placed_after(),
        };
        self.credentials.record(&subject_of(&member), arrival.serial);
        self.state.members.insert(node, member);
        for former in self.drives_of(node) {
            self.forget_drive(former);
        }
        for (drive, listed) in arrival.listed() {
            self.add_drive(drive, listed);
        }
        self.set_live(&arrival.name, arrival.session);
        self.cause(node, "joined");
        Ok(())
    }

    fn rejoin(&mut self, node: NodeId, arrival: &Arrival) {
        let member = self.state.expect_member(node);
        if member.absence.is_some_and(|absence| absence.elapsed >= self.state.grace_of(member) / 2) {
            for (drive, _) in arrival.listed() {
                if self.state.drive(drive).is_some() {
                    self.state.members.update_drive(drive, Drive::count_rejoin);
                }
            }
        }
        let placed_after = self.placed_after();
        self.state.members.update(node, |member| {
            if member.address != arrival.address {
                member.placed_after = placed_after;
            }
            (member.state, member.absence) = (MemberState::Up, None);
            (member.is_given_up, member.suspicion) = (false, Suspicion::Clear);
            member.rejoin_epoch = self.epoch;
            member.address.clone_from(&arrival.address);
            (member.session, member.serial) = (arrival.session, arrival.serial.max(member.serial));
        });
        self.credentials.record(&subject_of(self.state.expect_member(node)), arrival.serial);

        self.set_live(&arrival.name, arrival.session);
    }

    pub fn supersede(&mut self, node: NodeId, serial: u64) -> Outcome {
        let member = self.member(node)?;
        require(serial > member.first_serial)?;
        let subject = subject_of(member);
        // A node whose drive was merely replaced has kept its credential.
        if serial == member.serial {
            self.credentials.revoke(&subject, serial - 1, None, self.state.position);
        } else {
            self.credentials.revoke(
                &subject,
                serial - 1,
                Some(&self.state.name_of(node)),
                self.state.position,
            );
        }
        self.state.members.update(node, |member| member.first_serial = serial);
        Ok(())
    }

    pub fn boot(&mut self, node: NodeId, boot: VoterBoot) -> Outcome {
        require(boot > self.member(node)?.voter_boot.0)?;
        let position = self.state.position;
        self.state.members.update(node, |member| member.voter_boot = (boot, position));
        Ok(())
    }

    pub fn runs_in(&mut self, node: NodeId, session: Session, boot_id: &str) -> Outcome {
        require(self.member(node)?.session == session)?;
        self.state.boot_ids.insert(node, (session, boot_id.to_owned()));
        Ok(())
    }

    pub fn change_address(&mut self, node: NodeId, rejoin_epoch: Epoch, address: &str) -> Outcome {
        require(self.current(node, rejoin_epoch)?.address != address)?;
        if self.state.has(NAMED_ADDRESSES) {
            self.state.last_change_of_address = self.state.position;
        }
        let placed_after = self.placed_after();
        self.state.members.update(node, |it| (it.address, it.placed_after) = (address.into(), placed_after));
        self.cause(node, "changed address");
        Ok(())
    }

    fn placed_after(&self) -> Position {
        if self.state.has(DATED_ADDRESSES) { self.state.last_change_of_address } else { Position(0) }
    }

    pub fn leave(
        &mut self,
        node: NodeId,
        rejoin_epoch: Epoch,
        cause: Departure,
        watermarks: &Watermarks,
    ) -> Outcome {
        require(self.current(node, rejoin_epoch)?.may_have_lease())?;
        let absence = Some(Absence { since: self.epoch, elapsed: Duration::ZERO });
        if self.state.is_host_out(node) {
            // The node has retired. All that is new is the end of its lease, which needs no epoch.
            self.state.members.update(node, |member| member.absence = absence);
            return Ok(());
        }
        self.state
            .members
            .update(node, |member| (member.state, member.absence) = (MemberState::Away, absence));
        for drive in self.drives_of(node) {
            if let Some(watermark) = watermarks.get(drive) {
                _ = self.watermark(drive, watermark);
            }
        }
        // Removing a node that has only just died must end its grace, as removing it a lease later would.
        if self.member(node)?.intent == Intent::Remove {
            self.put_out(node, "left for good");
        } else {
            self.depart(node, if cause == Departure::Goodbye { "said goodbye" } else { "fell silent" });
        }
        Ok(())
    }

    pub fn heartbeat(&mut self, (node, session, id): (NodeId, Session, HeartbeatId)) -> Outcome {
        require(self.member(node)?.session == session)?;
        require(self.state.logged_heartbeat(node, session).is_none_or(|logged| logged.number < id.number))?;
        self.state.members.update(node, |member| member.heartbeat = Some((session, id)));
        Ok(())
    }

    pub fn grace_elapsed(&mut self, Elapsed { node, since, elapsed }: Elapsed<Epoch>) -> Outcome {
        let member = self.member(node)?;
        let absence = member.absence.filter(|absence| absence.since == since).ok_or(Refusal::Stale)?;
        let expires = member.state == MemberState::Away && elapsed >= self.state.grace_of(member);
        let absence = Absence { since, elapsed: elapsed.max(absence.elapsed) };
        self.state.members.update(node, |member| member.absence = Some(absence));
        if expires {
            self.put_out(node, "ran out of grace");
        }
        Ok(())
    }

    /// `may_go` is whether each of its drives may. One that is absent can still bring the node back.
    pub fn retire(&mut self, node: NodeId, may_go: bool) -> Outcome {
        self.member(node)?;
        require(self.state.may_retire(node) && may_go)?;
        let is_given_up = !self.state.has(EMPTIED_STORES)
            || self.state.drives_of(node).all(|(drive, _)| self.state.is_given_up(drive));
        self.state.members.update(node, |member| member.is_given_up = is_given_up);
        self.put_out(node, "left for good");
        Ok(())
    }

    pub(super) fn set_intent(&mut self, node: NodeId, intent: Intent) -> Outcome {
        let member = self.member(node)?;
        // Its key may have been replaced since it last started, and that credential must stay out too.
        let serial = self.credentials.serial_of(&subject_of(member)).unwrap_or_default();
        if intent == Intent::Remove && !member.state.is_present() {
            // Allowed whatever zones remain, since the node is no use to its zone anyway.
            self.state.members.update(node, |member| member.intent = intent);
            self.put_out(node, "left for good");
        } else {
            let action = if intent == Intent::Serve { "went back in service" } else { "began to drain" };
            self.reconfigure(&[node], action, |member| member.intent = intent)?;
        }
        self.state.members.update(node, |member| match intent {
            Intent::Remove => member.removed_serial = member.removed_serial.max(serial),
            Intent::Serve | Intent::Drain => member.is_given_up = false,
        });
        for drive in self.drives_of(node) {
            self.review_contents(drive);
        }
        Ok(())
    }

    pub fn remove_node(&mut self, node: NodeId, force: bool, clock: u64) -> Outcome {
        self.set_intent(node, Intent::Remove)?;
        // A credential from the authority's file has the clock as its serial, or the log's next one.
        let serial = self.credentials.draw_serial(clock);
        self.state.members.update(node, |member| {
            member.removed_serial = serial;
            member.is_given_up |= force;
        });
        Ok(())
    }

    pub(super) fn set_weight(&mut self, node: NodeId, weight: u32) -> Outcome {
        check_weight(weight)?;
        self.reconfigure(&[node], "changed weight", |member| member.weight = weight)
    }

    pub(super) fn set_zone(&mut self, node: NodeId, zone: &str) -> Outcome {
        check_name(zone)?;
        self.member(node)?;
        let nodes = self.state.rezoned_with(node);
        if let Some(&node) = nodes.iter().find(|&&it| self.state.would_share_zone_with_stand_in(it, zone)) {
            return Err(Refusal::StandInSharesZone { node: self.state.name_of(node), zone: zone.into() });
        }
        self.reconfigure(&nodes, "changed zone", |member| zone.clone_into(&mut member.zone))?;
        self.state.find_zone_conflicts();
        Ok(())
    }

    /// Changes all the nodes, or none.
    pub(super) fn reconfigure(
        &mut self,
        nodes: &[NodeId],
        action: &'static str,
        change: impl Fn(&mut Member),
    ) -> Outcome {
        let mut members = self.state.members.clone();
        for &node in nodes {
            self.member(node)?;
            members.update(node, &change);
        }
        for &node in nodes {
            let pool = self.member(node)?.pool;
            let zones = members.placement().zones(pool);
            if zones < self.state.zones_in(pool).min(SEATS) && self.state.slots_in(pool).next().is_some() {
                return Err(self.state.too_few_zones(pool, zones));
            }
        }
        let changed = Vec::from_iter(nodes.iter().filter(|&&it| members.get(it) != self.state.member(it)));
        if !changed.is_empty() {
            self.state.members = members;
        }
        for &node in changed {
            self.cause(node, action);
        }
        Ok(())
    }

    fn put_out(&mut self, node: NodeId, action: &'static str) {
        self.state
            .members
            .update(node, |member| (member.state, member.maintenance) = (MemberState::Out, None));
        if self.state.expect_member(node).intent == Intent::Remove {
            for drive in self.drives_of(node) {
                self.state.list_damage(drive, &[]);
            }
        }
        self.depart(node, action);
    }

    fn depart(&mut self, node: NodeId, action: &'static str) {
        let host = GatewayId::of(&self.state.name_of(node));
        if let Some(gateway) = self.state.gateways.get_mut(&host) {
            gateway.live = false;
            self.scratch.changed_hosts.push(HostChange { host, has_ended: true });
        }
        for drive in self.drives_of(node) {
            self.take_out(drive, self.state.expect_member(node).state);
        }
        self.state.members.update(node, |member| member.suspicion = Suspicion::Clear);
        self.recall_unsteady_nodes();
        self.cause(node, action);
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

    pub(super) fn cause(&mut self, node: NodeId, action: &'static str) {
        self.scratch.causes.name(self.state.name_of(node), action);
    }
}

/// What revocations call the node.
fn subject_of(member: &Member) -> String {
    format!("node/{}", member.name)
}

fn check_weight(weight: u32) -> Outcome {
    if weight > 0 { Ok(()) } else { Err(Refusal::BadWeight) }
}
