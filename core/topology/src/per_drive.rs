//! What a node says of each of its drives.

use std::sync::Arc;

use paddock_types::{DriveId, Watermark};
use serde::{Deserialize, Serialize};

/// A value for some drives of one node. It is cheap to clone, since voters copy their tables of reports often.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PerDrive<T>(Arc<Vec<(u16, T)>>);

pub type Watermarks = PerDrive<Watermark>;

impl<T: Copy + Default> PerDrive<T> {
    pub fn get(&self, drive: DriveId) -> Option<T> {
        self.numbered(drive.number())
    }

    /// Adds the default value if the drive has none.
    pub fn entry(&mut self, drive: DriveId) -> &mut T {
        self.numbered_mut(drive.number())
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.0.iter().map(|(_, value)| value)
    }

    pub fn map<U>(&self, convert: impl Fn(&T) -> U) -> PerDrive<U> {
        PerDrive(Arc::new(self.0.iter().map(|(number, value)| (*number, convert(value))).collect()))
    }

    fn numbered(&self, number: u16) -> Option<T> {
        self.0.iter().find(|it| it.0 == number).map(|it| it.1)
    }

    fn numbered_mut(&mut self, number: u16) -> &mut T {
        let values = Arc::make_mut(&mut self.0);
        let at = values.binary_search_by_key(&number, |it| it.0).unwrap_or_else(|at| {
            values.insert(at, (number, T::default()));
            at
        });
        &mut values[at].1
    }
}

impl<T: Copy + Default> FromIterator<(DriveId, T)> for PerDrive<T> {
    fn from_iter<I: IntoIterator<Item = (DriveId, T)>>(values: I) -> Self {
        let mut all = Self::default();
        for (drive, value) in values {
            *all.entry(drive) = value;
        }
        all
    }
}

impl Watermarks {
    /// Keeps the higher watermark of each drive.
    pub fn raise_to(&mut self, other: &Self) {
        for &(number, watermark) in other.0.iter() {
            if self.numbered(number) < Some(watermark) {
                *self.numbered_mut(number) = watermark;
            }
        }
    }

    pub fn has_reached(&self, other: &Self) -> bool {
        other.0.iter().all(|&(number, watermark)| self.numbered(number) >= Some(watermark))
    }
}
