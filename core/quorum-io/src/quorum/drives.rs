//! Some of a slot's replicas. Every request looks at such sets many times, so they are plain arrays.

use std::iter::Take;
use std::ops::Deref;

use paddock_membership::{ReplicaSet, Slot};
use paddock_types::DriveId;

/// The holders, and a move's successor.
pub(crate) const MAX_REPLICAS: usize = ReplicaSet::COPIES + 1;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Drives {
    all: [DriveId; MAX_REPLICAS],
    len: u8,
}

impl Drives {
    /// In the order of [`Slot::all_replicas`].
    pub(crate) fn of(slot: &Slot) -> Self {
        let mut drives = Self::default();
        for seat in &slot.seats {
            if let Some(holder) = seat.holder() {
                drives.push(holder);
            }
        }
        if let Some(successor) = slot.successor() {
            drives.push(successor);
        }
        drives
    }

    pub(crate) fn filter(&self, is_kept: impl Fn(DriveId) -> bool) -> Self {
        let mut kept = Self::default();
        for &drive in self.iter() {
            if is_kept(drive) {
                kept.push(drive);
            }
        }
        kept
    }

    /// Puts the drive into the set, or takes it out.
    pub(crate) fn set(&mut self, drive: DriveId, is_in: bool) {
        match (self.contains(&drive), is_in) {
            (false, true) => self.push(drive),
            (true, false) => *self = self.filter(|other| other != drive),
            _ => {}
        }
    }

    fn push(&mut self, drive: DriveId) {
        self.all[usize::from(self.len)] = drive;
        self.len += 1;
    }
}

impl Deref for Drives {
    type Target = [DriveId];

    fn deref(&self) -> &[DriveId] {
        &self.all[..self.len.into()]
    }
}

impl IntoIterator for Drives {
    type Item = DriveId;
    type IntoIter = Take<std::array::IntoIter<DriveId, MAX_REPLICAS>>;

    fn into_iter(self) -> Self::IntoIter {
        self.all.into_iter().take(self.len.into())
    }
}
