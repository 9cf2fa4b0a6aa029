//! What an operator gives up with `accept-loss`, and whose data that changes (no-silent-loss rule).
//!
//! A slot that [is lost](paddock_topology::Topology::is_lost) waits for the operator. Accepting that leaves an ordinary state, in which the
//! remaining seats are unverified.
//!
//! - If two holders are left that are no stand-ins, nothing is known to be lost. The operator vouches for their drives, the third seat
//!   becomes vacant, and the clients go on.
//! - Otherwise the slot's data [counts as lost](paddock_topology::Topology::has_lost_data), and its clients must get an error. The seats go
//!   to their home drives with whatever those have, or else to running drives. So it is, too, if the slot has not been
//!   verified since such an acceptance, or since a forced quorum, which may have given one up without a trace.
//!
//! With `--whole-copies`, only slots of the first kind are covered, and the third drive need only be absent.

use std::collections::BTreeSet;

use paddock_catalogue::Snapshot;
use paddock_state_base::{Refusal, SnapshotId};
use paddock_topology::{Intent, Standing};
use paddock_types::{DiskId, DriveId, NodeId, Seats, SlotId};
use rustc_hash::FxHashSet;
use xxhash_rust::xxh3::Xxh3;

use crate::{Command, State};

/// All that accepting a loss would do. It is shown to the operator, and carried out only if it still holds.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LossPlan {
    /// The nodes that the operator has named. Those that are absent are removed.
    pub named: Vec<NodeId>,
    /// Whether this is [the plan for whole copies](State::plan_whole_copies).
    pub whole_copies: bool,
    /// The drives that are no longer waited for, because they are out, or have lost their seats.
    pub given_up: BTreeSet<DriveId>,
    /// The slots in which nothing is known to be lost.
    pub unverified_slots: Vec<SlotId>,
    /// The exceptions among those: a remaining copy may have damaged blocks. The copy that is given up may have had
    /// their last data.
    pub damaged_slots: Vec<SlotId>,
    /// The slots whose blocks may go back to older data or to zeroes.
    pub lost_slots: Vec<SlotId>,
    /// The lost slots that have too few nodes to go on. Nothing is given up there. Their copies may yet return, and
    /// must then meet every wait that they left.
    pub kept_slots: Vec<SlotId>,
    /// The disks that show data of `lost_slots`, in order of name.
    pub disks: Vec<DiskId>,
    /// The snapshots that do.
    pub snapshots: Vec<(DiskId, SnapshotId)>,
    /// Differs after any further loss in these slots, and if other disks or snapshots would change.
    pub fingerprint: u64,
}

impl LossPlan {
    /// The command that carries this plan out. Its size does not depend on the size of the loss.
    pub fn command(&self) -> Command {
        Command::AcceptLoss {
            nodes: self.named.clone(),
            whole_copies: self.whole_copies,
            fingerprint: self.fingerprint,
            clock: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.unverified_slots.is_empty() && self.lost_slots.is_empty()
    }
}

impl State {
    /// What accepting a loss would do now. If no node is named, that covers every lost slot. Otherwise it covers
    /// the slots that miss a named node's copy, and can go on without giving up any other node that is out.
    pub fn plan_loss(&self, named: &[NodeId]) -> Result<LossPlan, Refusal> {
        let mut state = self.clone();
        for &node in named.iter().filter(|&&node| !self.is_host_present(node)) {
            state = state.dry_run_alone(&Command::SetIntent { node, intent: Intent::Remove })?;
        }
        let is_covered = |slot| {
            let replicas = state.slot(slot).expect("the slot is in use").occupants();
            named.is_empty()
                || (replicas
                    .iter()
                    .any(|&it| named.contains(&it.host()) && !state.has_copy_in_reach(it, slot))
                    && replicas.iter().all(|&it| named.contains(&it.host()) || !state.is_out(it)))
        };
        let mut plan = LossPlan { named: named.to_vec(), ..LossPlan::default() };
        let mut numbers = Vec::new();
        for (slot, replicas) in state.slots().filter(|&(slot, _)| state.is_lost(slot) && is_covered(slot)) {
            if !state.can_go_on_after_loss(slot, replicas) {
                plan.kept_slots.push(slot);
                continue;
            }
            let is_data_lost = state.has_lost_data(slot);
            if is_data_lost { &mut plan.lost_slots } else { &mut plan.unverified_slots }.push(slot);
            let is_damaged = |drive| state.has_copy_in_reach(drive, slot) && state.may_lack_data(drive, slot);
            if !is_data_lost && replicas.into_iter().any(is_damaged) {
                plan.damaged_slots.push(slot);
            }
            numbers.extend([u64::from(slot.0), is_data_lost.into()]);
            for seat in state.slot(slot).into_iter().flat_map(|it| it.seats) {
                let (drive, record) = (seat.occupant(), state.expect_drive(seat.occupant()));
                // These epochs tell this absence or loss from any later one.
                let left_at = if state.is_out(drive) { record.left_at.0 } else { 0 };
                numbers.extend([
                    drive.to_bits(),
                    seat.standing.is_held().into(),
                    seat.since.0,
                    left_at,
                    record.lost_at.0,
                ]);
                if state.is_out(drive) || seat.standing == Standing::Lost {
                    plan.given_up.insert(drive);
                }
            }
        }
        let lineages = state.lineages_in(&plan.lost_slots);
        for disk in state.disks().filter(|_| !lineages.is_empty()) {
            if state.shows_any_of(disk.top, &lineages) {
                plan.disks.push(disk.id);
            }
            let is_changed = |snapshot: &&Snapshot| state.shows_any_of(snapshot.layer, &lineages);
            plan.snapshots
                .extend(disk.history.snapshots.iter().filter(is_changed).map(|it| (disk.id, it.id)));
        }
        // A named node that was running when the plan was shown was not going to be removed.
        numbers.extend(named.iter().map(|&node| u64::from(self.is_host_present(node))));
        numbers.extend(plan.disks.iter().map(|disk| disk.0));
        numbers.extend(plan.snapshots.iter().map(|(_, snapshot)| snapshot.0));
        Ok(LossPlan { fingerprint: fingerprint_of(&numbers), ..plan })
    }

    /// The plan that frees every slot with two whole copies on running drives, which only the third drive could verify.
    /// It cuts no client off, and removes no node.
    pub fn plan_whole_copies(&self) -> LossPlan {
        let missed =
            self.drives().filter(|&(drive, it)| !it.state.is_present() || self.has_lost_data_on(drive));
        let missed = FxHashSet::from_iter(missed.map(|(drive, _)| drive));
        let misses_one = |&(slot, homes): &(_, Seats<DriveId>)| {
            homes.into_iter().chain(self.stand_in_of(slot)).any(|drive| missed.contains(&drive))
        };
        let (mut plan, mut numbers) = (LossPlan { whole_copies: true, ..LossPlan::default() }, Vec::new());
        for (slot, _) in self.slots().filter(misses_one) {
            let Some(third) = self.awaited_by_whole_copies(slot) else { continue };
            plan.unverified_slots.push(slot);
            plan.given_up.insert(third);
            // The operator vouches for the drives as they are, and not for what they may come back with later.
            let drives = self.slot(slot).into_iter().flat_map(|it| it.occupants());
            numbers.push(slot.0.into());
            numbers.extend(drives.flat_map(|it| [it.to_bits(), self.expect_drive(it).rejoin_epoch.0]));
        }
        LossPlan { fingerprint: fingerprint_of(&numbers), ..plan }
    }

    /// The command that accepts the loss of entries, as far as this state shows it.
    pub fn acceptance_of_lost_entries(&self) -> Command {
        Command::AcceptLostEntries { through: self.last_sign_of_lost_entries() }
    }
}

fn fingerprint_of(numbers: &[u64]) -> u64 {
    let mut hasher = Xxh3::new();
    for number in numbers {
        hasher.update(&number.to_le_bytes());
    }
    hasher.digest()
}
