//! The first note of a founder that has no usable folder for notes.
//!
//! A founder's first log founds a cluster only together with a note, or a copy of it could found a second one. If the
//! configured folder cannot take that note, it waits in a folder of its own, which the node's first start removes.

use std::path::{Path, PathBuf};

use paddock_consensus::{GENESIS_NOTE, Note};
use paddock_credentials::Credential;
use tracing::warn;

use super::{Notes, remove};
use crate::DaemonError;

/// Where the note waits. No configuration names it, so that every start finds it.
pub fn folder(credential: &Credential) -> PathBuf {
    let (name, cluster) = (&credential.identity().name, credential.cluster().0);
    Path::new("/dev/shm").join(format!("paddock-founder-{name}-{cluster:016x}"))
}

pub(crate) fn write(credential: &Credential) -> Result<(), DaemonError> {
    let mut note = Notes::open(Some(&folder(credential)), credential)?.voter;
    note.write(Some(GENESIS_NOTE))?;
    if note.read().is_none() {
        warn!("this host has no memory for notes, so its first start will need `paddock force-quorum`");
    }
    Ok(())
}

/// Removes the note and returns it, if there is one. Every start must call this, or the note would go stale.
pub(crate) fn take(credential: &Credential) -> Result<Option<Note>, DaemonError> {
    let folder = folder(credential);
    if !folder.exists() {
        return Ok(None);
    }
    let mut voter = Notes::open(Some(&folder), credential)?.voter;
    let note = voter.read();
    voter.write(None)?;
    remove(&folder);
    Ok(note)
}
