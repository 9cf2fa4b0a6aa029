//! What a gateway tells the cluster about its clients.

use std::time::Duration;

use paddock_catalogue::{BitmapBase, Disk, Key, Role, Step};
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
    /// The process has had the disk's writer connected throughout its present use, and that has never written.
    pub is_unwritten: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyStep {
    pub key: Key,
    pub step: Step,
    /// The attachment's new [`bases`](paddock_catalogue::Attachment::bases).
    pub bases: Vec<BitmapBase>,
}

impl KeyReport {
    pub const MAX_STEPS: usize = 64;

    /// The event that reports one step of one key, under the disk's present version.
    pub fn of_one(disk: &Disk, by: GatewayProcess, key: Key, step: Step) -> OwnerEvent {
        let (replaces, steps) = (disk.ownership_changed, vec![KeyStep { key, step, bases: Vec::new() }]);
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
        let is_new = |key: Key| key.in_format(Format::FIRST) != key;
        let has_new_key = match self {
            Self::Report(report) => report.steps.iter().any(|it| is_new(it.key)),
            &Self::RevokedEnded { key, .. } => is_new(key),
        };
        if has_new_key { Format::THIRD } else { Format::default() }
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

#[cfg(test)]
mod tests {
    use paddock_catalogue::Process;
    use paddock_topology::Session;

    use super::*;

    #[test]
    fn a_report_needs_the_format_of_its_keys() {
        for format in [Format::FIRST, Format::THIRD] {
            let key = Key::Jobs(Process { boot: 1, pid: 1, started: 1 }).in_format(format);
            let report = OwnerEvent::Report(KeyReport {
                disk: DiskId(1),
                snapshot: None,
                by: GatewayProcess { gateway: GatewayId::of("g1"), session: Session(1) },
                replaces: Position(1),
                serial: 1,
                steps: vec![KeyStep { key, step: Step::Connect, bases: Vec::new() }],
                is_unwritten: false,
            });
            assert_eq!(report.format() == Format::THIRD, format == Format::THIRD);
        }
    }
}
