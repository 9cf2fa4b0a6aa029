//! One disk's attachments, the holds on them, and the disk's migration.
//!
//! A disk has at most one *writer*. During a migration it may also have a *standby*, which reads, and
//! which is promoted by its first write or by the writer's end. *Readers* are read-only tokens, and work only at the
//! host that serves the disk, since no other knows which writes were acknowledged.

use std::net::IpAddr;

use paddock_state_base::Token;
use paddock_topology::{GatewayProcess, Session};
use paddock_types::{GatewayId, Generation, Position};
use serde::{Deserialize, Serialize};

use crate::{Disk, GuestHistory, Key, KeyState};

/// One key's right to use one export through one host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attachment {
    pub key: Key,
    pub host: GatewayId,
    pub role: Role,
    pub state: KeyState,
    /// When the client's present use began. A connection that was admitted during an earlier use must get no more
    /// I/O, because the disk may have changed in between.
    pub since: Position,
    /// The gateway process that last had the client connected, unless a later one of its host has had another.
    pub session: Option<Session>,
    /// The serial of the report that said so.
    pub serial: u64,
    pub hold: Hold,
    /// The snapshots whose dirty bitmaps the client has used, and may ask for again when it reconnects.
    pub bases: Vec<BitmapBase>,
    /// A standby has been attached beside this writer, and so may have read the disk. A gateway that was cut off
    /// meanwhile has no other trace of a migration that has ended.
    pub was_shared: bool,
    #[serde(default, with = "paddock_types::added::in_format_4")]
    pub latest_client: LatestClient,
    #[serde(default, with = "paddock_types::added")]
    pub origin: Origin,
    /// Only a token that may write has one.
    #[serde(default, with = "paddock_types::added")]
    pub guests: GuestHistory,
}

/// Where a writer with a token or a name has last connected from. Nothing else is known of one whose process is unseen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    /// Nothing has connected since the format rose to 5.
    #[default]
    Unknown,
    UnixSocket,
    Address(IpAddr),
    /// The kernel of the gateway's machine, in the boot that has this [number](crate::Process::machine_boot).
    Kernel(u16),
    /// An NBD client with a token has since closed its socket between requests. That is all that fio says when it ends.
    HasClosed,
}

impl Origin {
    /// Whether a connection from `new` may be the same client's. A device is mapped again after a reboot.
    pub fn may_return_from(self, new: Self) -> bool {
        self == new
            || matches!(
                (self, new),
                (Self::Unknown | Self::HasClosed, _) | (Self::Kernel(_), Self::Kernel(_))
            )
    }

    /// The boot of the gateway's machine that a client from here with this key cannot outlive, if that is known.
    pub fn boot_of(self, key: Key) -> Option<u16> {
        match (key.process(), self) {
            (Some(process), _) => Some(process.machine_boot()),
            (None, Self::Kernel(boot)) => Some(boot),
            (None, _) => None,
        }
    }
}

/// What has last connected with a key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum LatestClient {
    /// Nothing has since the format rose to 4.
    #[default]
    Unknown,
    /// A hypervisor that showed an issued token.
    Hypervisor,
    /// It may have changed the disk under a saved guest.
    Other,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    Writer,
    Standby,
    Reader,
}

/// Which snapshot a name meant when a client asked for its dirty bitmap. If the client got a later snapshot of that
/// name after reconnecting, blocks that it has yet to copy would turn clean.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BitmapBase {
    pub name_hash: u32,
    pub sealed: Generation,
}

/// Whether an attachment keeps others out while it has no connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hold {
    /// A running gateway has the client connected.
    Unneeded,
    /// A running gateway awaits the client, or the key is a token. No time runs.
    Suspended,
    /// The hold began at this position, and the disk is still protected.
    Running(Position),
    /// The disk may be taken. Until it is, the client can come back as if nothing had happened.
    Expired,
}

/// The place of a standby.
///
/// The cluster cannot see when a guest moves. Hypervisors open and read the disk at the destination beforehand, so
/// that alone takes the disk from no writer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Migration {
    pub to: GatewayId,
    /// The writer whose guest is to move, once there has been one. Any other writer ends the migration.
    pub of: Option<Key>,
    /// The destination's process that has a write waiting.
    pub switch_over: Option<Session>,
    /// How often the destination has withdrawn that request, because the write's connection had ended.
    pub withdrawals: u64,
    /// The writer's token, if that moves with its guest.
    #[serde(default, with = "paddock_types::added::in_format_4")]
    pub token: Option<Token>,
    /// The guest moves to a new process on its own host. One gateway then serves both sides, under one attachment.
    #[serde(default, with = "paddock_types::added::in_format_4")]
    pub is_local: bool,
}

/// How the disk last changed hands, as far as a later command depends on that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum OwnerChange {
    #[default]
    Ordinary,
    /// The latest migration has moved the disk, so it can no longer be cancelled.
    Migrated,
    /// The disk was taken from its guest, and nobody has had it since. That guest must not be migrated: its
    /// memory no longer matches the disk, and its destination would have a new key.
    Taken,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ownership {
    /// The attached keys, and those that have lapsed.
    records: Vec<Attachment>,
    /// Before format 4, the lapsed keys that were revoked for the present writer. They lapse again if it ends without having written.
    displaced: Vec<Attachment>,
    migration: Option<Box<Migration>>,
    /// An operator vouches for the next writer.
    #[serde(default, with = "paddock_types::added::in_format_4")]
    pub is_vouched_for: bool,
    /// When a token was last taken from a client that could write. That client is served until the replicas have heard.
    #[serde(default, with = "paddock_types::added")]
    pub token_taken: Position,
}

impl BitmapBase {
    /// Bounds the state that one attachment can add.
    pub const MAX: usize = 16;

    pub fn new(name: &str, sealed: Generation) -> Self {
        Self { name_hash: (xxhash_rust::xxh3::xxh3_64(name.as_bytes()) >> 32) as u32, sealed }
    }
}

impl Attachment {
    /// An attachment whose client has yet to connect.
    pub fn new(key: Key, host: GatewayId, role: Role, since: Position) -> Self {
        let (state, hold) =
            (if key.is_token() { KeyState::Idle } else { KeyState::Unknown }, Hold::Suspended);
        Self {
            key,
            host,
            role,
            state,
            since,
            session: None,
            serial: 0,
            hold,
            bases: Vec::new(),
            was_shared: false,
            latest_client: LatestClient::Unknown,
            guests: GuestHistory::default(),
            origin: Origin::Unknown,
        }
    }

    /// The gateway process that has the client connected, or awaits it.
    pub fn process(&self) -> Option<GatewayProcess> {
        let is_used = self.state.is_attached() && self.state != KeyState::Idle;
        self.session.filter(|_| is_used).map(|session| GatewayProcess { gateway: self.host, session })
    }

    /// Whether it keeps other keys from the disk, and operators from rolling that back or removing it.
    pub fn protects(&self) -> bool {
        self.hold != Hold::Expired
    }

    /// Whether a running gateway will end it once it notices that the client has closed or ended.
    pub fn may_be_released(&self) -> bool {
        !self.key.is_token() && matches!(self.hold, Hold::Unneeded | Hold::Suspended)
    }
}

impl Disk {
    /// Whether the writer's host can change the disk without a further event.
    pub fn is_writable(&self) -> bool {
        let host = self.attachment.map(|process| process.gateway);
        self.ownership.active_writer().is_some_and(|writer| Some(writer.host) == host)
    }
}

impl Ownership {
    pub fn attachments(&self) -> impl Iterator<Item = &Attachment> {
        self.records.iter().filter(|it| it.state.is_attached())
    }

    /// The attachments, and the keys that have lapsed.
    pub fn records(&self) -> &[Attachment] {
        &self.records
    }

    pub fn writer(&self) -> Option<&Attachment> {
        self.attachments().find(|it| it.role == Role::Writer)
    }

    /// There is one only beside a writer.
    pub fn standby(&self) -> Option<&Attachment> {
        self.attachments().find(|it| it.role == Role::Standby)
    }

    /// The attachment for which a host serves the disk: the writer, or else a reader that has a client.
    pub fn owner(&self) -> Option<&Attachment> {
        self.writer().or_else(|| self.attachments().find(|it| it.state != KeyState::Idle))
    }

    pub fn migration(&self) -> Option<&Migration> {
        self.migration.as_deref()
    }

    pub fn is_free(&self) -> bool {
        self.attachments().next().is_none()
    }

    /// The first attachment that protects the disk.
    pub fn protector(&self) -> Option<&Attachment> {
        self.writer().into_iter().chain(self.attachments()).find(|it| it.protects())
    }

    /// The writer, unless that is a token without a client.
    pub fn active_writer(&self) -> Option<&Attachment> {
        self.writer().filter(|it| it.state != KeyState::Idle)
    }

    pub fn displaced(&self) -> &[Attachment] {
        &self.displaced
    }

    pub fn displaced_mut(&mut self) -> &mut Vec<Attachment> {
        &mut self.displaced
    }

    pub fn is_destination(&self, host: GatewayId) -> bool {
        self.migration().is_some_and(|migration| migration.to == host)
    }

    /// Whether the disk is to move to this host from another.
    pub fn is_moving_to(&self, host: GatewayId) -> bool {
        self.migration().is_some_and(|migration| migration.to == host && !migration.is_local)
    }

    /// Whether the attachment is a standby on another host than its writer, and so reads without having the disk.
    pub fn is_remote(&self, attachment: &Attachment) -> bool {
        attachment.role == Role::Standby && !self.migration().is_some_and(|it| it.is_local)
    }

    /// Whether the process serves the writer, or another client on the writer's host.
    pub fn is_owned_by(&self, process: GatewayProcess) -> bool {
        self.records.iter().any(|it| !self.is_remote(it) && it.process() == Some(process))
    }

    pub fn is_standby(&self, process: GatewayProcess) -> bool {
        self.standby().is_some_and(|it| self.is_remote(it) && it.process() == Some(process))
    }

    /// Whether the process serves any of the attachments.
    pub fn is_used_by(&self, process: GatewayProcess) -> bool {
        self.records.iter().any(|it| it.process() == Some(process))
    }

    pub fn records_mut(&mut self) -> &mut Vec<Attachment> {
        &mut self.records
    }

    pub fn migration_mut(&mut self) -> &mut Option<Box<Migration>> {
        &mut self.migration
    }

    /// Whether a client has come or reconnected, or has become the writer.
    pub fn has_new_user_since(&self, before: &Self) -> bool {
        self.attachments().any(|is| {
            let was = before
                .attachments()
                .find(|was| (was.host, was.role) == (is.host, is.role) && was.key.is_alike(is.key));
            was.is_none_or(|was| {
                is.since != was.since || (is.hold == Hold::Unneeded && was.hold != Hold::Unneeded)
            })
        })
    }

    /// Whether an attachment that protected the disk no longer does.
    pub fn has_lost_user_since(&self, before: &Self) -> bool {
        let remains = |was: &Attachment| {
            self.attachments().any(|is| was.host == is.host && was.key.is_alike(is.key) && is.protects())
        };
        before.attachments().any(|was| was.protects() && !remains(was))
    }
}
