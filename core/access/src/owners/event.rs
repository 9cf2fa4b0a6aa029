//! What a gateway tells the cluster about its clients.

use std::time::Duration;

use crate::{ONE_WRITER, ORIGINS, SAVED_GUESTS, Uptime};
use paddock_catalogue::{BitmapBase, Disk, Key, Origin, Parting, Program, Role, Step};
use paddock_state_base::{Format, SnapshotId};
use paddock_topology::GatewayProcess;
use paddock_types::{DiskId, GatewayId, Position, is_plain_name};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OwnerEvent {
    Report(KeyReport),
    /// The client whose key was revoked at `since` is certainly done.
    RevokedEnded {
        export: String,
        host: GatewayId,
        key: Key,
        since: Position,
    },
    /// When the host's gateway first saw the era that began at this position.
    EraSeen {
        host: GatewayId,
        era: Position,
        at: Uptime,
    },
}

/// What has become of some of a host's clients of one export.
///
/// Applying it is a compare-and-swap on the export's version. A report that is committed late or twice therefore
/// cannot bring back an attachment that has ended, and one without steps makes the earlier ones void.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyReport {
    pub disk: DiskId,
    /// The clients read this snapshot, and not the disk itself.
    pub snapshot: Option<SnapshotId>,
    pub by: GatewayProcess,
    /// The [version](crate::ExportStatus::version) under which the report was made.
    pub replaces: Position,
    /// Grows with each connection. When the gateway sees this number in an attachment, it knows that its view is from
    /// after that connection arrived. So it cannot have missed a take-over that ended before the client connected.
    pub serial: u64,
    /// Applied in order. A step that may not happen is skipped.
    pub steps: Vec<KeyStep>,
    /// Only release 0.3.0 and earlier set this: the process has had the disk's writer connected throughout its present use, and that has never written.
    pub is_unwritten: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyStep {
    pub key: Key,
    pub step: Step,
    /// The attachment's new [`bases`](paddock_catalogue::Attachment::bases).
    pub bases: Vec<BitmapBase>,
    /// A token connects in the hands of a hypervisor.
    #[serde(default, with = "paddock_types::added::in_format_4")]
    pub runs_guest: bool,
    #[serde(default, with = "paddock_types::added")]
    pub origin: Origin,
    /// Set when a token's client has just lost or closed its last connection.
    #[serde(default, with = "paddock_types::added")]
    pub parting: Option<Parting>,
}

impl KeyStep {
    pub fn new(key: Key, step: Step, bases: Vec<BitmapBase>) -> Self {
        Self { key, step, bases, runs_guest: false, origin: Origin::Unknown, parting: None }
    }
}

impl KeyReport {
    pub const MAX_STEPS: usize = 64;

    /// The event that reports one step of one key, under the disk's present version.
    pub fn of_one(disk: &Disk, by: GatewayProcess, key: Key, step: Step) -> OwnerEvent {
        let (replaces, steps) = (disk.ownership_changed, vec![KeyStep::new(key, step, Vec::new())]);
        OwnerEvent::Report(Self {
            disk: disk.id,
            snapshot: None,
            by,
            replaces,
            serial: 1,
            steps,
            is_unwritten: false,
        })
    }
}

impl OwnerEvent {
    pub fn format(&self) -> Format {
        let of_key = |key| match key {
            Key::Token(_, Some(_)) => ONE_WRITER.format(),
            Key::Process(_, Program::Jobs) => Format::THIRD,
            _ => Format::ANY,
        };
        let of_step = |it: &KeyStep| match it.step {
            _ if it.origin != Origin::Unknown => ORIGINS.format(),
            _ if it.parting.is_some() => SAVED_GUESTS.format(),
            Step::Write => ONE_WRITER.format(),
            _ => of_key(it.key),
        };
        match *self {
            Self::Report(ref report) => report.steps.iter().map(of_step).max().unwrap_or_default(),
            Self::RevokedEnded { key, .. } => of_key(key),
            Self::EraSeen { .. } => ONE_WRITER.format(),
        }
    }

    /// The one gateway that may say this. `None` if it goes beyond what any gateway may say.
    pub fn gateway(&self) -> Option<GatewayId> {
        match self {
            Self::Report(KeyReport { by, steps, .. }) => {
                let is_sound =
                    |it: &KeyStep| it.step.is_seen_by_gateway() && it.bases.len() <= BitmapBase::MAX;
                (steps.len() <= KeyReport::MAX_STEPS && steps.iter().all(is_sound)).then_some(by.gateway)
            }
            Self::RevokedEnded { export, host, .. } => {
                export.splitn(2, '@').all(is_plain_name).then_some(*host)
            }
            Self::EraSeen { host, .. } => Some(*host),
        }
    }
}

/// How long the holds that began at `since` have lasted, by the leader's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldElapsed {
    pub since: Position,
    pub elapsed: Duration,
}

/// What an admin asks of a token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewToken {
    /// The token reads this snapshot, whatever its role.
    pub snapshot: Option<String>,
    pub host: GatewayId,
    pub role: Role,
    pub label: String,
    pub random: [u8; 12],
}
