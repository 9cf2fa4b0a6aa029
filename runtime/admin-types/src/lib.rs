//! The JSON types of the admin API. `paddock --json` prints the same types.
//!
//! Scripts depend on these shapes, so fields are only ever added, and numbers are raw: bytes and seconds, never
//! text such as "50 GiB". The doc comments here are also the descriptions in the OpenAPI document.
//! A request's type refuses unknown fields, since a mistyped one would otherwise count as left out.

mod attachment;
mod audit;
mod backup;
mod catalogue;
mod connection;
mod credential;
mod disk;
mod drive;
mod loss;
mod maintenance;
mod mirror;
mod node;
mod pool;
mod problem;
mod project;
mod status;
mod top;

pub use attachment::{
    AttachmentRole, DEFAULT_PORTAL, DiskAttachment, IssuedAttachment, KeyKind, NIL_TOKEN, NewAttachment,
    REPLACED_VM_MAY_RUN, RemovedAttachment,
};
pub use audit::{AuditEntry, AuditFilter, AuditLog};
pub use backup::BackupReport;
pub use catalogue::{
    BatchProgress, DiskFilter, LabelChange, ListedSnapshot, RefusedGroup, Removal, RemovedDisk, Restoration,
    SnapshotBatch, SnapshotFilter, SnapshotsFate, TrashedDisk,
};
pub use connection::{Attachment, Connection, Gateway, nbd_uri};
pub use credential::{
    KnownCredentials, ListedCredential, ListedToken, NewToken, Revocation, Revoked, Role, Token,
};
pub use disk::{
    Disk, DiskSize, Limits, Location, MigrationTarget, Name, NewClone, NewDiff, NewDisk, NewImport,
    Recovered, Snapshot, SnapshotChecksum, Unfinished,
};
pub use drive::{Drive, DriveCounts, Growth, NewDrive};
pub use loss::{Loss, LossAcceptance};
pub use maintenance::{MaintenancePlan, MaintenanceReservation, StandIns, Wave};
pub use mirror::{MirrorMark, MirrorRecord, MirrorSide, MirroredLimits, NewMirrorMark, NewMirrorRecord};
pub use node::{
    Boot, Diagnostics, EpochRecord, Intent, JoinPreview, NewNode, Node, NodeAddress, NodeChange, NodeState,
    Preview, Scrub, VoterState, WebPageAddress,
};
use pool::default_pool;
pub use pool::{DEFAULT_POOL, NewPool, Pool};
pub use problem::{Kind, Problem};
pub use project::{PoolQuota, Project, Quota, Trust};
pub use status::{
    Exception, ForceQuorum, Health, NodeCounts, Settings, SettingsChange, SlotCounts, Status, VoterProcess,
    VoterStatus, ZoneSpace,
};
pub use top::{BusyDisk, DiskDetails, DrivePace, Top, TopOrder};

/// Where a gateway serves NBD unless it is configured otherwise.
pub const DEFAULT_SOCKET: &str = "/run/paddock/nbd.sock";

/// A request header. A change that is repeated with the same key, at the same node or another, takes effect
/// once and has the same outcome. It needs [`SEEN_HEADER`] too.
pub const IDEMPOTENCY_KEY_HEADER: &str = "idempotency-key";
/// A request header, with the position that the client saw before it asked for a change. The change is refused if
/// what it names has been opened or changed since.
pub const SEEN_HEADER: &str = "paddock-seen";
/// How many leases a command waits for the nodes to confirm a fence. A node that is cut off is reported gone after
/// about one, and a new leader may be needed first.
pub const FENCE_TIMEOUT_LEASES: u32 = 4;
/// A request header that shows that the client can read a node's credential. Without a quorum, a node cannot know
/// whether an admin was revoked, so it answers only requests that have this. It is valid for one request.
pub const NODE_SIGNATURE_HEADER: &str = "paddock-node-signature";
/// A header on every response, with the voters' addresses separated by spaces. It tells a client which other
/// nodes to try.
pub const NODES_HEADER: &str = "paddock-nodes";
/// A header on every response, which names the node's history. A client sends it to each node that is not in its
/// configuration, and a node of another history refuses the request with [`OTHER_HISTORY`].
pub const ANCHOR_HEADER: &str = "paddock-anchor";
/// The anchor that a client remembers, in a request to a node of its configuration. A node that has come to its address
/// since refuses the request.
pub const KNOWN_ANCHOR_HEADER: &str = "paddock-known-anchor";
pub const OTHER_HISTORY: &str = "other_history";
/// The most disks that one request may create.
pub const MAX_DISKS_PER_BATCH: usize = 1000;

/// Declares types that are both JSON and part of the OpenAPI description.
macro_rules! json {
    ($($item:item)*) => {$(
        #[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize, utoipa::ToSchema)]
        #[serde(rename_all = "snake_case")]
        $item
    )*};
}
use json;
