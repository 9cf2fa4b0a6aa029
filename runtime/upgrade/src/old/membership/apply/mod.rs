//! Applies entries: the one path by which the state changes.
//!
//! Applying never plans and never fails. It checks each event against the state that the event meets, and an
//! event that does not fit is refused and changes nothing. So no proposal, however late, repeated or
//! mistaken, can break a rule.

mod accept_loss;
mod attachments;
mod commands;
mod copies;
mod credentials;
mod disks;
mod era;
mod layers;
mod loss;
mod maintenance;
mod members;
mod migration;
mod moves;
mod names;
mod ownership;
mod reconciliation;

use crate::old::types::{Epoch, is_plain_name};

use crate::old::membership::{Command, Entry, Event, Exclusion, ProposalId, Refusal, Settings, State};

pub(crate) type Outcome = Result<(), Refusal>;

impl State {
    /// Applies the next entry of the log.
    ///
    /// # Panics
    /// If the entry is not the next one. After a gap this process would derive another state than the others,
    /// and place objects where no other process looks for them (in-order-log rule).
    pub(crate) fn apply(&mut self, entry: &Entry) {
        assert_eq!(entry.position, self.position.next(), "entry applied out of order");
        self.position = entry.position;
        let epoch = self.epoch().next();
        let mut change = Change { state: self, epoch, makes_epoch: false };
        change.follow_era(entry);
        entry.proposals.iter().for_each(|each| _ = change.event(each.id, &each.event));
        if change.makes_epoch {
            self.epoch = epoch;
        }
    }

    /// The state right after the command, before the balancer has reacted to it.
    pub(crate) fn dry_run_alone(&self, command: &Command) -> Result<Self, Refusal> {
        self.dry_run(|change| change.command(command))
    }

    fn dry_run(&self, change: impl FnOnce(&mut Change<'_>) -> Outcome) -> Result<Self, Refusal> {
        let mut state = self.clone();
        change(&mut Change { state: &mut state, epoch: self.epoch().next(), makes_epoch: false })?;
        Ok(state)
    }
}

/// An entry being applied.
struct Change<'a> {
    state: &'a mut State,
    /// The number of the epoch that the entry makes, if it makes one.
    epoch: Epoch,
    makes_epoch: bool,
}

impl Change<'_> {
    fn event(&mut self, id: ProposalId, event: &Event) -> Outcome {
        match *event {
            Event::Arrive(ref arrival) => self.arrive(arrival),
            Event::Leave { node, rejoin_epoch, watermark, .. } => self.leave(node, rejoin_epoch, watermark),
            Event::CaughtUp { node, rejoin_epoch } => self.caught_up(node, rejoin_epoch),
            Event::Watermarks(ref watermarks) => {
                apply_each(watermarks, |&(node, watermark)| self.watermark(node, watermark))
            }
            Event::Heartbeats(ref heartbeats) => apply_each(heartbeats, |&heard| self.heartbeat(heard)),
            Event::GraceElapsed(ref nodes) => apply_each(nodes, |&elapsed| self.grace_elapsed(elapsed)),
            Event::MaintenanceElapsed(ref nodes) => {
                apply_each(nodes, |&elapsed| self.maintenance_elapsed(elapsed))
            }
            Event::Retire { node } => self.retire(node),
            Event::RebuiltStamps { node, rejoin_epoch, as_of, ref slots } => {
                self.rebuilt_stamps(node, rejoin_epoch, as_of, slots)
            }
            Event::Rebuilt { node, rejoin_epoch, as_of, ref slots } => {
                self.rebuilt(node, rejoin_epoch, as_of, slots)
            }
            Event::Backfilled { node, rejoin_epoch, ref moves, watermark } => {
                // The replica that shares a backfilled write may have been absent for long, and so would be no
                // verifier. The log must therefore know a watermark that covers the backfill.
                self.backfilled(node, rejoin_epoch, moves).map(|()| _ = self.watermark(node, watermark))
            }
            Event::Rebalance(ref steps) => self.rebalance(steps),
            Event::GatewayHello { ref name, session } => {
                self.check_gateway_name(name)?;
                self.hello(name, session)
            }
            Event::GatewayGone { gateway, since } => self.gateway_gone(gateway, since),
            Event::Attach { disk, to, replaces } => self.attach(disk, to, replaces),
            Event::Detach { disk, generation, .. } => self.detach(disk, generation),
            Event::MarkedClean { disk, generation } => self.mark_clean(disk, generation),
            Event::Excluded { disk, generation, since, ref nodes } => {
                let logged_at = self.state.position;
                let left_at = self.state.last_departure_of(nodes, since);
                self.exclude(disk, Exclusion { nodes: nodes.to_vec(), since, left_at, generation, logged_at })
            }
            Event::ProbeOwner { disk, generation } => self.probe(disk, generation),
            Event::ConfirmOwner { disk, generation, probes } => {
                self.update_if_attached(disk, generation, |disk| {
                    disk.probes_answered = disk.probes_answered.max(probes.min(disk.probes))
                })
            }
            Event::AttachInBackground { disk, to, replaces } => self.attach_in_background(disk, to, replaces),
            Event::Quiesced { disk, generation } => self.quiesced(disk, generation),
            Event::Transferred { disk, transfer, ref left_out, ref watermarks } => {
                self.transferred(disk, transfer, left_out).map(|()| {
                    for &(node, watermark) in watermarks {
                        _ = self.watermark(node, watermark);
                    }
                })
            }
            Event::SwitchOver(request) => self.request_switch_over(request),
            Event::WithdrawSwitchOver(request) => self.withdraw_switch_over(request),
            Event::RequestDrain { disk, by, through } => self.request_drain(disk, by, through),
            Event::Drained { disk, generation, since } => self.drained(disk, generation, since),
            Event::Clients(ref list) => self.list_clients(list),
            Event::BarredClientClosed { ref name, host, since, client } => {
                self.barred_client_closed(name, host, since, client)
            }
            Event::HoldsElapsed(ref holds) => apply_each(holds, |&elapsed| self.hold_elapsed(elapsed)),
            Event::Supersede { node, serial } => self.supersede(node, serial),
            Event::Boot { node, boot } => self.boot(node, boot),
            Event::ChangeAddress { node, rejoin_epoch, ref address } => {
                self.change_address(node, rejoin_epoch, address)
            }
            Event::Damaged { node, ref blocks } => self.damaged(node, blocks),
            Event::Barrier => Ok(()),
            Event::RaiseFormat(format) => {
                require(format > self.state.format())?;
                self.state.settings.format = format;
                Ok(())
            }
            Event::AddVoter(node) => require(self.state.voters.insert(node).is_none()),
            Event::RemoveVoter(node) => {
                require(self.state.voters.len() > 1 && self.state.voters.remove(&node).is_some())
            }
            Event::Command(ref command, ref provenance) => self.command_once(id, command, provenance),
        }
    }

    fn command(&mut self, command: &Command) -> Outcome {
        match *command {
            Command::CreateDisk { ref name, size } => self.create_disk(name, size, None)?,
            Command::Snapshot { disk, ref name } => self.snapshot(disk, name)?,
            Command::RemoveSnapshot { disk, ref name } => self.remove_snapshot(disk, name)?,
            Command::RollBack { disk, ref snapshot } => self.roll_back(disk, snapshot)?,
            Command::Clone { disk, ref snapshot, ref name } => self.clone_snapshot(disk, snapshot, name)?,
            Command::BeginImport { ref name, size, copy } => self.begin_import(name, size, copy)?,
            Command::FinishImport { disk, copy } => self.finish_import(disk, copy)?,
            Command::AbandonImport { disk, copy } => self.abandon_import(disk, copy)?,
            Command::BeginApply { disk, size, copy } => self.begin_apply(disk, size, copy)?,
            Command::FinishApply { disk, copy, ref snapshot } => self.finish_apply(disk, copy, snapshot)?,
            Command::Flatten { disk } => self.flatten(disk)?,
            Command::Migrate { disk, to: Some(to) } => self.begin_migration(disk, to)?,
            Command::Migrate { disk, to: None } => self.cancel_migration(disk)?,
            Command::FinishMigration { disk } => self.finish_migration(disk)?,
            Command::Evict { host, .. } => self.evict(host)?,
            Command::Readmit { host, ref disk, force } => self.readmit(host, disk.as_deref(), force)?,
            Command::SetHold(hold) => self.state.settings.hold = hold,
            Command::RemoveDisk { disk, force } => self.remove_disk(disk, force)?,
            Command::LimitDisk { disk, limits } => self.limit_disk(disk, limits)?,
            Command::GrowDisk { disk, size } => self.grow_disk(disk, size)?,
            Command::TakeOver { disk } => self.take_over(disk)?,
            Command::SetAccess { disk, access } => self.set_access(disk, access)?,
            Command::SetIntent { node, intent } => self.set_intent(node, intent)?,
            Command::RemoveNode { node, force, clock } => self.remove_node(node, force, clock)?,
            Command::SetWeight { node, weight } => self.set_weight(node, weight)?,
            Command::SetZone { node, ref zone } => self.set_zone(node, zone)?,
            Command::SetGrace(grace) => {
                Settings::check_grace(grace, self.state.settings.lease)?;
                self.state.settings.grace = grace;
            }
            Command::PauseRecovery(paused) => self.state.settings.recovery.paused = paused,
            Command::CapRecovery(cap) => self.state.settings.recovery.cap_bytes_per_second = cap,
            Command::AcceptLoss { ref nodes, fingerprint, clock } => {
                self.accept_loss(nodes, fingerprint, clock)?
            }
            Command::MakeToken { ref invited, clock } => self.make_token(invited.as_deref(), clock),
            Command::WithdrawTokens { serial } => self.withdraw_tokens(serial)?,
            Command::Enrol(ref enrolment) => self.enrol(enrolment)?,
            Command::Introduce => {}
            Command::Refuse(ref reason) => return Err(Refusal::ByNode(reason.clone())),
            Command::Revoke { ref subject, through } => self.revoke(subject, through),
            Command::RevokeAll { ref subject, clock } => self.revoke_all(subject, clock),
            Command::BeginMaintenance { ref nodes, lasts, grace, renews } => {
                self.begin_maintenance(nodes, lasts, grace, renews)?
            }
            Command::EndMaintenance { ref nodes } => self.end_maintenance(nodes)?,
        }
        Ok(())
    }
}

/// Refuses the event as stale unless the condition holds.
fn require(still_holds: bool) -> Outcome {
    if still_holds { Ok(()) } else { Err(Refusal::Stale) }
}

/// Applies every item of a batch by itself. The batch is stale only if they all are.
fn apply_each<T>(items: &[T], mut apply: impl FnMut(&T) -> Outcome) -> Outcome {
    let mut has_applied = false;
    for item in items {
        has_applied |= apply(item).is_ok();
    }
    require(has_applied)
}

fn check_name(name: &str) -> Outcome {
    if is_plain_name(name) {
        Ok(())
    } else {
        Err(Refusal::BadName { name: name.chars().take(129).collect() })
    }
}
