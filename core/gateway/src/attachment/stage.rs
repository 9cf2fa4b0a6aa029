//! The states of one disk's attachment.
//!
//! ```text
//! Detached ─► Attaching ─► Serving ◄─► Quiescing ─► Sealing or Detaching
//!                             └─► Renewing ◄─┘
//! ```
//!
//! The gateway takes those steps itself. From any stage but the first, the end of the generation that the
//! stage names leads to `Serving` if the next generation is this gateway's, and otherwise to `Detached`.

use paddock_membership::{Disk, GatewayProcess};
use paddock_quorum_io::operation::target::IoTarget;
use paddock_types::Generation;
use paddock_wire::FencingToken;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    Detached(Role),
    /// The gateway has proposed to replace this generation. That event may be logged at any time until the
    /// view is past the generation.
    Attaching(Role, Generation),
    Serving(FencingToken),
    /// The gateway has proposed to attach the disk anew, so that it can fail a write (quorum-write rule).
    Renewing(FencingToken),
    /// New I/O is held back. The gateway will seal or detach the disk as soon as the last operation has
    /// ended.
    Quiescing(FencingToken),
    /// The gateway has reported this generation as quiesced, for a snapshot, and so must write nothing more
    /// in it.
    Sealing(FencingToken),
    /// The gateway has proposed to detach the disk, which also reports it as quiesced.
    Detaching(FencingToken),
}

/// What the gateway is to a disk that it has not attached.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    Outsider,
    /// The host owns the disk, but this process has not attached it. Its clients' I/O waits.
    Owner(FencingToken),
    /// The disk is migrating here, and may be read under its present generation.
    Destination(FencingToken),
}

impl Stage {
    /// What the clients' I/O is aimed at. `None` if this process has no client of the disk.
    pub(super) fn io_target(self) -> Option<IoTarget> {
        match self {
            Self::Detached(role) | Self::Attaching(role, _) => match role {
                Role::Outsider => None,
                Role::Owner(token) | Role::Destination(token) => Some(IoTarget::Unattached(token)),
            },
            Self::Serving(token)
            | Self::Renewing(token)
            | Self::Quiescing(token)
            | Self::Sealing(token)
            | Self::Detaching(token) => Some(IoTarget::Disk(token)),
        }
    }

    pub(super) fn role(self) -> Option<Role> {
        match self {
            Self::Detached(role) | Self::Attaching(role, _) => Some(role),
            _ => None,
        }
    }

    pub(super) fn may_write(self) -> bool {
        matches!(self, Self::Serving(_) | Self::Renewing(_) | Self::Quiescing(_))
    }

    /// The stage that follows from what the view says of the disk.
    pub(super) fn observe(self, me: GatewayProcess, disk: &Disk) -> Self {
        let token = FencingToken { disk: disk.id, generation: disk.generation };
        let is_mine = disk.attachment == Some(me);
        let role = if disk.ownership.is_owned_by(me) {
            Role::Owner(token)
        } else if disk.ownership.is_standby(me) {
            Role::Destination(token)
        } else {
            Role::Outsider
        };
        match self {
            Self::Detached(_) => Self::Detached(role),
            Self::Attaching(_, replaces) if replaces == disk.generation => Self::Attaching(role, replaces),
            _ if !is_mine => Self::Detached(role),
            _ if self.io_target() == Some(IoTarget::Disk(token)) => self,
            _ => Self::Serving(token),
        }
    }
}
