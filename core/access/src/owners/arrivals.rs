//! Whether a client may have had other contents under an export's name, although its key is on no record.
//!
//! There are two such clients, and an operator can vouch for either.
//!
//! - **A loaded guest** has run in another process, whose key is not this one's. It needs a prepared migration, or the
//!   issued token that it ran with. That token has ended if anybody has had the disk without it since, and
//!   counts only while the disk [fits every guest](Attachment::fits_saved_guests) that was saved with it.
//! - **A client from before a forced quorum** may have had another disk under this name, in the entries that were given
//!   up. So each gateway logs when it first saw the new era, and an older process gets only what it has on record.

use paddock_catalogue::{Attachment, Key, KeyState, Role};
use paddock_types::{GatewayId, Position};
use serde::{Deserialize, Serialize};

use crate::{AccessControl, ExportStatus, ONE_WRITER, Owners};

/// A moment on a host, as in [`Process`](paddock_catalogue::Process).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Uptime {
    pub boot: u64,
    pub ticks: u64,
}

/// What tells a host's clients from before a forced quorum from its later ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Watch {
    /// Where the latest era began that the host's gateway has seen.
    pub era: Position,
    pub first_seen: Uptime,
    /// Where an operator last said that the host's old guests have stopped.
    pub readmitted: Position,
}

/// Why a client may be from before a forced quorum.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Doubt {
    /// Its gateway has yet to log when it first saw the era.
    Undated,
    OlderProcess,
    /// It shows a name, and changes were lost.
    UnknownName,
}

impl Owners {
    pub(crate) fn watch_mut(&mut self, host: GatewayId) -> &mut Watch {
        self.watches.entry(host).or_default()
    }

    pub(crate) fn note_lost_changes(&mut self, now: Position) {
        self.changes_lost = now;
    }

    pub fn changes_lost(&self) -> Position {
        self.changes_lost
    }
}

impl AccessControl {
    /// Even a forced quorum that looked safe may have lost changes, if old drives passed for whole ones. So each counts.
    pub(crate) fn changes_lost(&self) -> Position {
        self.owners.changes_lost.max(self.eras.last().map_or(Position(0), |it| it.position))
    }

    /// Where the present era began, if the host's gateway has yet to log that it has seen it.
    pub fn unseen_era(&self, host: GatewayId) -> Option<Position> {
        let era = self.eras.last().filter(|_| self.has(ONE_WRITER))?.position;
        self.owners.watches.get(&host).is_none_or(|it| it.era != era).then_some(era)
    }
}

impl ExportStatus<'_> {
    /// Whether an operator vouches for the export's next client.
    pub fn is_vouched_for(&self) -> bool {
        match self.snapshot {
            Some(id) => self.disk.history.snapshot(id).is_some_and(|it| it.is_vouched_for),
            None => self.disk.ownership.is_vouched_for,
        }
    }

    /// The record of this token or name, if an unseen client may still write with it.
    pub fn unseen_writer(&self, key: Key) -> Option<&Attachment> {
        let has_client = |it: &&Attachment| it.state.is_attached() && it.state != KeyState::Idle;
        self.record(key).filter(|it| it.key.is_unseen() && it.role != Role::Reader).filter(has_client)
    }

    /// Whether a guest that has run in another process may get the export with this key.
    pub fn expects_loaded_guest(&self, key: Key) -> bool {
        // An admin has chosen what a token reads.
        let mut tokens = self.own_records().filter(|it| key.is_token() && it.key.is_alike(key));
        tokens.any(|it| it.fits_saved_guests() || it.role == Role::Reader)
            || self.admission(key) == Ok(Role::Standby)
            || self.is_vouched_for()
    }

    /// `started` is when the client's process began, if the gateway can see that.
    pub fn doubt_about(&self, key: Key, started: Option<Uptime>) -> Option<Doubt> {
        let (state, watch) =
            (self.state, self.state.owners.watches.get(&self.host).copied().unwrap_or_default());
        let doubt = match key {
            _ if !state.has(ONE_WRITER) || state.eras.is_empty() => return None,
            _ if self.record(key).is_some()
                || self.is_vouched_for()
                || key.is_token()
                || !key.may_reconnect() =>
            {
                return None;
            }
            Key::Token(..) if state.changes_lost() <= watch.readmitted => return None,
            Key::Token(..) => Doubt::UnknownName,
            _ => Doubt::OlderProcess,
        };
        let Some(Uptime { boot, ticks }) = started else { return Some(doubt) };
        if state.unseen_era(self.host).is_some() {
            return Some(Doubt::Undated);
        }
        (boot == watch.first_seen.boot && ticks <= watch.first_seen.ticks).then_some(doubt)
    }
}
