//! What travels over the API, and what `--json` prints. Fields are only ever added, and numbers are raw.

mod connection;
mod credential;
mod disk;
mod maintenance;
mod node;
mod problem;
mod rescue;
mod status;

pub use connection::{Attachment, Connection, Gateway, nbd_uri};
pub use credential::{NewToken, Revocation, Role, Token};
pub use disk::{Destination, Disk, DiskSize, Limits, Location, Name, NewDisk, Snapshot};
pub use maintenance::{Plan, Reservation, Wave};
pub use node::{EpochRecord, Intent, NewNode, Node, NodeChange, NodeState, Page, Preview, Scrub, Voter};
pub use problem::{Kind, Problem};
pub use rescue::Loss;
pub use status::{Exception, Health, NodeCounts, Settings, SettingsChange, SlotCounts, Status, VoterStatus};

/// Declares types that are both JSON and part of the OpenAPI description.
macro_rules! json {
    ($($item:item)*) => {$(
        #[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize, utoipa::ToSchema)]
        #[serde(rename_all = "snake_case")]
        $item
    )*};
}
use json;
