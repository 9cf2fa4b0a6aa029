//! The keys and credentials of a cluster whose log this program has not applied.

use paddock_catalogue::{Key, KeyState};
use paddock_types::{GatewayId, NodeId, Position};

use crate::JoinToken;

/// A client that may still run, and that had an export or has lost it.
pub struct ImportedKey {
    /// `DISK` or `DISK@SNAPSHOT`. It exists, unless the key is revoked.
    pub export: String,
    pub host: GatewayId,
    pub key: Key,
    /// At most one key of a disk is attached.
    pub state: KeyState,
    pub has_expired_hold: bool,
}

/// Which credentials and join tokens count. None has a limited scope.
pub struct ImportedCredentials {
    pub highest_serial: u64,
    /// Each subject with the serials that it has had.
    pub subjects: Vec<(String, Vec<u64>)>,
    pub tokens: Vec<(u64, JoinToken)>,
    /// The first and last serial of each range of withdrawn tokens.
    pub withdrawn: Vec<(u64, u64)>,
    /// Each subject with the serial through which it is revoked.
    pub revoked: Vec<(String, u64)>,
    /// When all of a subject's credentials were last revoked, and its [lowest basis](crate::AccessControl::min_basis) since.
    pub all_revoked: Vec<(String, Position, u64)>,
    pub last_revocation: Position,
    /// In the order of the log, each with the serial through which it goes.
    pub node_revocations: Vec<(Position, NodeId, u64)>,
}
