//! Applies the events in a drive's life: arriving (rejoin rule), leaving, failing, growing and being removed.

use std::sync::Arc;
use std::time::Duration;

use paddock_state_base::{Feature, Format, Outcome, Refusal, require};
use paddock_types::{DriveId, Epoch, NodeId, Watermark};

use super::Change;
use crate::{
    Absence, Arrival, BlockId, CONVERSION_STAGES, Contents, Conversion, Drive, DriveArrival, DriveDeparture,
    DriveInfo, DriveRemoval, EMPTIED_STORES, MemberState, Outage, Trouble,
};

/// A draining drive is only `Away` while its node is, and so keeps its stand-ins.
const DRAINS_OUTLAST_REBOOTS: Feature = Feature::since(Format::FIFTH);

impl Change<'_> {
    /// Refuses the whole arrival unless every drive in it may arrive.
    pub(super) fn check_drives(&self, arrival: &Arrival) -> Outcome {
        require(arrival.drives.is_sorted_by(|a, b| a.number < b.number))?;
        for listed in &arrival.drives {
            if !(1..=DriveId::MAX_NUMBER).contains(&listed.number) {
                return Err(Refusal::NoSuchDrive);
            }
            if self.state.may_be_outranked_by(listed.proof.relies_on) {
                return Err(Refusal::OtherHistory { name: arrival.name.clone() });
            }
        }
        let is_fresh = |(drive, listed): (_, &DriveArrival)| {
            listed.previous_rejoin == self.state.drive(drive).map(|record| record.rejoin_epoch)
                && self.state.given_up_store(drive, listed.watermark).is_none()
        };
        require(arrival.listed().all(is_fresh))
    }

    /// Takes in the drives that a node has come with, and misses its others. Returns whether any has lost data.
    pub(super) fn follow_arrival_of_node(&mut self, node: NodeId, arrival: &Arrival) -> bool {
        for drive in self.drives_of(node) {
            let record = self.state.expect_drive(drive);
            if arrival.listed().all(|(it, _)| it != drive) && record.outage.is_none() && !record.is_removed()
            {
                self.begin_outage(drive, Trouble::Missing, "");
            }
        }
        arrival
            .listed()
            .fold(false, |has_lost_data, (drive, listed)| self.take_in(drive, listed) | has_lost_data)
    }

    /// A drive arrives while its node is running.
    pub(super) fn drive_arrives(&mut self, drive: DriveId, arrival: &DriveArrival) {
        let is_new = self.state.drive(drive).is_none_or(Drive::is_removed);
        let action = match self.take_in(drive, arrival) {
            _ if is_new => "was added",
            true => "rejoined with data missing",
            false => "rejoined",
        };
        self.drive_cause(drive, action);
    }

    /// Returns whether the drive has lost data.
    ///
    /// A removed drive's number is free for another store. Its own store drains and retires again.
    fn take_in(&mut self, drive: DriveId, arrival: &DriveArrival) -> bool {
        self.state.lost_entries.set_aside.remove(&drive);
        let is_free =
            |record: &Drive| record.is_removed() && record.watermark.store != arrival.watermark.store;
        if self.state.drive(drive).is_none_or(is_free) {
            self.add_drive(drive, arrival);
            return false;
        }
        let has_lost_data = self.review_seats(drive, arrival);
        let after_erasing = self.state.has(CONVERSION_STAGES).then_some(Conversion::Refilling);
        self.scratch.changed_drives.insert(drive);
        self.state.members.update_drive(drive, |record| {
            if has_lost_data {
                // What the drive has lost, it acknowledged before it left.
                record.lost_at = if record.state.is_present() { self.epoch } else { record.left_at };
            }
            (record.state, record.outage) = (MemberState::CatchingUp, None);
            record.removal = record.removal.map(|_| DriveRemoval::Draining);
            record.contents = Contents::default();
            record.end_erasing_by(arrival, after_erasing);
            record.count_rejoin();
            record.rejoins = record.rejoins.wrapping_add(1);
            let previous_rejoin = std::mem::replace(&mut record.rejoin_epoch, self.epoch);
            (record.opening, record.info) = (arrival.opening, Arc::new(arrival.info.clone()));
            // Take the drive's watermark even if it is lower. What the drive has lost now shows in its
            // seats. An epoch of a history that was given up must not outrank the rejoins to come.
            let boot = arrival.watermark.boot.min(previous_rejoin);
            record.watermark = Watermark { boot, ..arrival.watermark };
        });
        self.call_off_moves_into(drive);
        for slot in Vec::from_iter(self.state.unheld_slots(drive)) {
            self.open_home_fill(slot);
        }
        has_lost_data
    }

    pub(super) fn add_drive(&mut self, drive: DriveId, arrival: &DriveArrival) {
        let record = Drive {
            info: Arc::new(arrival.info.clone()),
            state: MemberState::Up,
            rejoin_epoch: self.epoch,
            watermark: arrival.watermark,
            opening: arrival.opening,
            outage: None,
            removal: None,
            rejoins: 0,
            rejoins_while_behind: 0,
            left_at: Epoch::default(),
            lost_at: Epoch::default(),
            last_report: arrival.watermark,
            is_earlier_state: false,
            unproven_rejoins: Vec::new(),
            conversion: None,
            contents: Contents::default(),
            owes_offers_since: None,
        };
        self.state.members.insert_drive(drive, record);
    }

    pub fn drive_leaves(&mut self, departure: &DriveDeparture) -> Outcome {
        let DriveDeparture { drive, rejoin_epoch, trouble, ref problem, watermark } = *departure;
        let record = self.current_drive(drive, rejoin_epoch)?;
        require(record.is_news(trouble, problem) && !record.is_removed())?;
        if let Some(watermark) = watermark {
            _ = self.watermark(drive, watermark);
        }
        if self.state.is_present(drive) {
            let action = match trouble {
                Trouble::Missing => "went missing",
                Trouble::Hung => "hung",
                Trouble::Errors => "failed",
                Trouble::Erasing => "closed to be erased",
            };
            self.scratch.causes.name(self.state.drive_label(drive), action);
        }
        self.begin_outage(drive, trouble, problem);
        Ok(())
    }

    fn begin_outage(&mut self, drive: DriveId, trouble: Trouble, problem: &str) {
        let fresh = Absence { since: self.epoch, elapsed: Duration::ZERO };
        self.state.members.update_drive(drive, |record| {
            let absence = record.outage.as_ref().map_or(fresh, |known| known.absence);
            record.outage = Some(Outage { trouble, problem: problem.into(), absence });
        });
        self.take_out(drive, MemberState::Away);
        self.recall_unsteady_nodes();
    }

    /// Makes the drive `Away` or `Out`, unless it is `Out` already. One that is draining gets no grace period of its own.
    pub(super) fn take_out(&mut self, drive: DriveId, state: MemberState) {
        let record = self.state.expect_drive(drive);
        let shares_grace = self.state.has(DRAINS_OUTLAST_REBOOTS) && record.outage.is_none();
        let state = if record.removal.is_some() && !shares_grace { MemberState::Out } else { state };
        if record.state >= state {
            return;
        }
        self.state.members.update_drive(drive, |record| {
            if record.state.is_present() {
                record.left_at = self.epoch;
            }
            record.state = state;
        });
        if state == MemberState::Out {
            self.scratch.changed_drives.insert(drive);
        }
        self.call_off_moves_into(drive);
    }

    pub fn outage_elapsed(&mut self, drive: DriveId, Absence { since, elapsed }: Absence) -> Outcome {
        let record = self.drive(drive)?;
        let mut outage =
            record.outage.clone().filter(|it| it.absence.since == since).ok_or(Refusal::Stale)?;
        let expires = record.state == MemberState::Away && elapsed >= self.state.grace_of_drive(drive);
        outage.absence.elapsed = outage.absence.elapsed.max(elapsed);
        self.state.members.update_drive(drive, |record| record.outage = Some(outage));
        if expires {
            self.take_out(drive, MemberState::Out);
            self.scratch.causes.name(self.state.drive_label(drive), "ran out of grace");
        }
        Ok(())
    }

    pub fn describe_drive(&mut self, drive: DriveId, rejoin_epoch: Epoch, info: &DriveInfo) -> Outcome {
        let known = &self.current_drive(drive, rejoin_epoch)?.info;
        require(**known != *info)?;
        if known.size_bytes != info.size_bytes {
            self.drive_cause(drive, "changed size");
        }
        self.state.members.update_drive(drive, |record| record.info = Arc::new(info.clone()));
        Ok(())
    }

    pub fn caught_up(&mut self, drive: DriveId, rejoin_epoch: Epoch) -> Outcome {
        require(self.current_drive(drive, rejoin_epoch)?.state == MemberState::CatchingUp)?;
        self.state.members.update_drive(drive, |record| {
            (record.state, record.rejoins_while_behind) = (MemberState::Up, 0);
            record.log_boot();
        });
        self.drive_cause(drive, "caught up");
        Ok(())
    }

    pub fn too_full_to_catch_up(&mut self, drive: DriveId, rejoin_epoch: Epoch) -> Outcome {
        let record = self.current_drive(drive, rejoin_epoch)?;
        require(record.state.is_present() && !record.is_flapping())?;
        self.state.members.update_drive(drive, |record| {
            (record.state, record.rejoins_while_behind) = (MemberState::CatchingUp, Drive::FLAPPING_REJOINS);
        });
        self.drive_cause(drive, "proved too full to catch up");
        Ok(())
    }

    pub fn watermark(&mut self, drive: DriveId, watermark: Watermark) -> Outcome {
        require(self.drive(drive)?.is_newer_watermark(watermark))?;
        self.state.members.update_drive(drive, |record| record.watermark = watermark);
        Ok(())
    }

    /// A list that is committed late does no harm: the drive sees that the state is wrong, and sends another.
    pub fn damaged(&mut self, drive: DriveId, blocks: &[BlockId]) -> Outcome {
        require(self.drive(drive)?.state.is_present() && blocks.len() <= BlockId::MAX_LISTED)?;
        self.state.list_damage(drive, blocks);
        Ok(())
    }

    /// A drive that runs offers its copies even under `force`.
    pub(super) fn remove_drive(&mut self, drive: DriveId, force: bool) -> Outcome {
        self.drain_drive(drive)?;
        if force && self.state.has(EMPTIED_STORES) && !self.state.is_present(drive) {
            self.state.members.update_drive(drive, |record| record.contents = Contents::Abandoned);
        }
        Ok(())
    }

    fn drain_drive(&mut self, drive: DriveId) -> Outcome {
        let record = self.drive(drive)?;
        if record.removal.is_some() && record.conversion.is_none() && record.state != MemberState::Away {
            return Ok(());
        }
        let stays = |other: &Drive| {
            if record.is_in_service() { other.is_in_service() } else { other.removal.is_none() }
        };
        if !self.state.drives_of(drive.host()).any(|(id, other)| id != drive && stays(other)) {
            return Err(Refusal::LastDrive { node: self.state.name_of(drive.host()) });
        }
        self.state.members.update_drive(drive, |record| {
            (record.removal, record.conversion) = (Some(DriveRemoval::Draining), None)
        });
        if !self.state.is_present(drive) {
            self.take_out(drive, MemberState::Out);
        }
        self.drive_cause(drive, "began to drain");
        Ok(())
    }

    pub(super) fn keep_drive(&mut self, drive: DriveId) -> Outcome {
        match self.drive(drive)?.removal {
            Some(DriveRemoval::Done) => return Err(Refusal::NoSuchDrive),
            Some(DriveRemoval::Draining) => self.drive_cause(drive, "went back in service"),
            None => {}
        }
        self.state.members.update_drive(drive, |record| (record.removal, record.conversion) = (None, None));
        self.review_contents(drive);
        Ok(())
    }

    pub fn retire_drive(&mut self, drive: DriveId, rejoin_epoch: Epoch, may_retire: bool) -> Outcome {
        self.current_drive(drive, rejoin_epoch)?;
        require(may_retire)?;
        self.forget_drive(drive);
        self.drive_cause(drive, "left for good");
        Ok(())
    }

    pub(super) fn forget_drive(&mut self, drive: DriveId) {
        self.state.members.update_drive(drive, |record| {
            (record.removal, record.conversion) = (Some(DriveRemoval::Done), None)
        });
        self.take_out(drive, MemberState::Out);
        self.state.list_damage(drive, &[]);
    }

    pub(super) fn drives_of(&self, node: NodeId) -> Vec<DriveId> {
        self.state.drives_of(node).map(|(drive, _)| drive).collect()
    }

    /// The drive, unless it has rejoined since the event was proposed.
    pub(super) fn current_drive(&self, drive: DriveId, rejoin_epoch: Epoch) -> Result<&Drive, Refusal> {
        let record = self.drive(drive)?;
        require(record.rejoin_epoch == rejoin_epoch)?;
        Ok(record)
    }

    fn drive(&self, drive: DriveId) -> Result<&Drive, Refusal> {
        self.state.drive(drive).ok_or(Refusal::NoSuchDrive)
    }

    pub(super) fn drive_cause(&mut self, drive: DriveId, action: &'static str) {
        self.scratch.causes.name(self.state.drive_name(drive), action);
    }
}
