//! Finds a drive by its superblock, wherever a reboot or a swap of bays has put it.
//!
//! Only the devices that the configuration names are ever opened, by their paths or their serial numbers. Any other
//! may be a guest's disk, which this very node serves.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use paddock_device::StoreFile;
use paddock_page_store::format::Label;
use paddock_store_api::{Identity, OpenError};
use tracing::warn;

use super::DriveConfig;

/// A device that has not answered by then is taken not to be the wanted drive.
const PEEK_TIMEOUT: Duration = Duration::from_secs(3);

/// What a device or file holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Contents {
    /// The store of this node's drive with that number.
    Drive(u16),
    Blank,
    /// Something else, or it is absent or cannot be read.
    Other,
}

/// `own` is the identity of any of this node's drives. This may hang.
pub(super) fn peek(path: &Path, own: Identity) -> Contents {
    match StoreFile::peek(path).map(|mut file| Label::find(&mut file)) {
        Ok(Ok(Label { identity: Identity { cluster, drive }, .. }))
            if cluster == own.cluster && drive.host() == own.drive.host() =>
        {
            Contents::Drive(drive.number())
        }
        Ok(Err(OpenError::Blank)) => Contents::Blank,
        _ => Contents::Other,
    }
}

pub(super) struct Search {
    wanted: Identity,
    /// The peeks that have not returned, so that a device that hangs costs one thread, however often it is tried.
    unanswered: BTreeMap<PathBuf, Receiver<Contents>>,
}

impl Search {
    pub(super) fn new(wanted: Identity) -> Self {
        Self { wanted, unanswered: BTreeMap::new() }
    }

    /// The path to open for the drive. If nothing better is found, that is its own, and opening it says what is wrong.
    pub(super) fn run(
        &mut self,
        own: &DriveConfig,
        last: PathBuf,
        all: &[DriveConfig],
    ) -> std::io::Result<PathBuf> {
        let (number, own_place) = (own.number.get(), own.place());
        if all.len() == 1 && last == own.path {
            return Ok(own_place);
        }
        let found = self.peek_all([own_place.clone(), last.clone()])?;
        if let Some(path) = [&own_place, &last].into_iter().find(|&it| found[it] == Contents::Drive(number)) {
            return Ok(path.clone());
        }
        let places = BTreeMap::from_iter(all.iter().map(|drive| (drive.number.get(), drive.place())));
        let found = self.peek_all(places.values().cloned())?;
        let contents = places.iter().map(|(&number, path)| (number, found[path])).collect();
        Ok(choose(number, &contents).map_or(own_place, |other| places[&other].clone()))
    }

    fn peek_all(
        &mut self,
        paths: impl IntoIterator<Item = PathBuf>,
    ) -> std::io::Result<BTreeMap<PathBuf, Contents>> {
        // A late answer may be about a device that is no longer there.
        self.unanswered.retain(|_, answer| answer.try_recv().is_err());
        let mut found = BTreeMap::from_iter(paths.into_iter().map(|path| (path, Contents::Other)));
        let mut answers = Vec::new();
        for path in found.keys().filter(|&path| !self.unanswered.contains_key(path)) {
            let ((answer, answered), device, own) = (mpsc::channel(), path.clone(), self.wanted);
            thread::Builder::new().name("peek".into()).spawn(move || answer.send(peek(&device, own)))?;
            answers.push((path.clone(), answered));
        }
        let deadline = Instant::now() + PEEK_TIMEOUT;
        for (path, answered) in answers {
            match answered.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
                Ok(contents) => _ = found.insert(path, contents),
                Err(RecvTimeoutError::Timeout) => {
                    warn!("{} does not answer", path.display());
                    self.unanswered.insert(path, answered);
                }
                Err(RecvTimeoutError::Disconnected) => panic!("a peek has panicked"),
            }
        }
        Ok(found)
    }
}

/// Which drive's place the wanted drive is to use, given what each place holds.
///
/// A blank device replaces the drive whose place it has taken. If other drives have moved up, the empty place is at the
/// end of their chain. No two missing drives reach the same one, unless one drive's store is in two places.
fn choose(wanted: u16, places: &BTreeMap<u16, Contents>) -> Option<u16> {
    if let Some((&place, _)) = places.iter().find(|&(_, &contents)| contents == Contents::Drive(wanted)) {
        return Some(place);
    }
    let mut place = wanted;
    for _ in 0..places.len() {
        match places.get(&place)? {
            Contents::Drive(other) => place = *other,
            Contents::Blank => return Some(place),
            Contents::Other => return None,
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::Contents::{Blank, Drive, Other};
    use super::*;

    #[test]
    fn a_drive_takes_a_blank_device_only_if_its_store_is_nowhere_and_no_other_drive_takes_that_device() {
        for (places, chosen) in [
            ([Drive(3), Drive(1), Drive(2)], [Some(2), Some(3), Some(1)]),
            ([Blank, Blank, Blank], [Some(1), Some(2), Some(3)]),
            ([Blank, Drive(1), Drive(2)], [Some(2), Some(3), Some(1)]),
            ([Drive(2), Drive(3), Other], [None, Some(1), Some(2)]),
            ([Other, Blank, Drive(3)], [None, Some(2), Some(3)]),
            ([Drive(2), Drive(2), Blank], [None, Some(1), Some(3)]),
        ] {
            assert_eq!([1, 2, 3].map(|it| choose(it, &(1..).zip(places).collect())), chosen, "{places:?}");
        }
    }
}
