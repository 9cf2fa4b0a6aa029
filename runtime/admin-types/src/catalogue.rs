//! Finding disks and snapshots, removing disks, and taking many snapshots at once.

use std::collections::BTreeMap;

use utoipa::IntoParams;

use super::{Problem, Snapshot};

super::json! {
    /// Which disks a list has. It is in order of name, and a page that is shorter than `limit` is the last.
    #[derive(Default, IntoParams)]
    #[into_params(parameter_in = Query)]
    pub struct DiskFilter {
        /// Only disks with all of these labels, separated by commas. Each is KEY=VALUE, or KEY for any value.
        pub label: Option<String>,
        /// Only disks whose names begin with this.
        pub prefix: Option<String>,
        /// Only disks in this pool.
        pub pool: Option<String>,
        /// The last name of the page before. In the trash, that is NAME:ID.
        pub after: Option<String>,
        pub limit: Option<usize>,
    }

    /// Which snapshots a list has. It is in order of their disks' names, and then of their own.
    #[derive(Default, IntoParams)]
    #[into_params(parameter_in = Query)]
    pub struct SnapshotFilter {
        /// Only snapshots of this name, which is the part after the @.
        pub name: Option<String>,
        /// Only those of this disk.
        pub disk: Option<String>,
        /// Only those of the disks with all of these labels, as for a list of disks.
        pub label: Option<String>,
        /// The last DISK@SNAPSHOT of the page before.
        pub after: Option<String>,
        pub limit: Option<usize>,
    }

    pub struct ListedSnapshot {
        /// The disk's name, or NAME:ID if the disk has been removed.
        pub disk: String,
        /// NAME:ID, by which the disk's snapshots are found both before and after its removal.
        pub exact_disk: String,
        #[serde(flatten)]
        pub snapshot: Snapshot,
    }

    #[serde(deny_unknown_fields)]
    pub struct LabelChange {
        #[serde(default)]
        pub set: BTreeMap<String, String>,
        /// Keys.
        #[serde(default)]
        pub remove: Vec<String>,
    }

    /// How to remove a disk. Its clones go on working in any case.
    #[derive(Copy, Default, IntoParams)]
    #[into_params(parameter_in = Query)]
    pub struct Removal {
        /// Even if a client has the disk or one of its snapshots open, or the disk is held for one.
        #[serde(default)]
        pub force: bool,
        /// Free its space at once, and not after a stay in the trash.
        #[serde(default)]
        pub purge: bool,
        /// Without this, a disk that has snapshots is not removed.
        #[param(inline)]
        pub snapshots: Option<SnapshotsFate>,
    }

    #[derive(Copy)]
    pub enum SnapshotsFate {
        /// They go with their disk, and come back if it is restored.
        Remove,
        /// They can still be listed, cloned and removed, as NAME:ID@SNAPSHOT.
        Keep,
    }

    pub struct RemovedDisk {
        pub name: String,
        pub id: u64,
        /// It can be restored.
        pub in_trash: bool,
    }

    pub struct TrashedDisk {
        /// The name that it had. Other disks may have that too, in the trash or not.
        pub name: String,
        pub id: u64,
        /// In bytes.
        pub size: u64,
        pub labels: BTreeMap<String, String>,
        /// How many it has.
        pub snapshots: usize,
        /// In seconds since 1970.
        pub removed: u64,
        /// Until it is purged. That comes sooner if its space is needed.
        pub seconds_left: u64,
    }

    #[serde(deny_unknown_fields)]
    pub struct Restoration {
        /// By default, the name that the disk had.
        pub name: Option<String>,
    }

    /// Asks that disks have a snapshot of one name. A disk that has it already keeps it.
    #[serde(deny_unknown_fields)]
    pub struct SnapshotBatch {
        pub name: String,
        /// Names of disks: up to 256 in all, and up to 64 in a group. The disks of a group are taken at one moment.
        pub groups: Vec<Vec<String>>,
        /// Once a disk has the snapshot, remove the oldest of its series until this many are left. A snapshot that a
        /// client is reading stays.
        pub keep: Option<u32>,
        /// The series is the snapshots whose names begin with this. By default, it is those whose names differ from
        /// `name` only in their numbers.
        pub prefix: Option<String>,
    }

    /// Each disk of a batch is in one of these lists, under the name by which it was asked for.
    #[derive(Default)]
    pub struct BatchProgress {
        pub taken: Vec<String>,
        /// Send the request again for these groups, with another idempotency key, until none is left.
        pub pending: Vec<Vec<String>>,
        pub refused: Vec<RefusedGroup>,
    }

    pub struct RefusedGroup {
        pub disks: Vec<String>,
        pub problem: Problem,
    }
}

impl SnapshotBatch {
    pub const MAX_DISKS: usize = 256;

    /// Whether two snapshots are of one series, if no prefix is given.
    pub fn differ_only_in_numbers(one: &str, other: &str) -> bool {
        let pattern = |name: &str| {
            let mut pattern =
                Vec::from_iter(name.bytes().map(|it| if it.is_ascii_digit() { b'0' } else { it }));
            pattern.dedup_by(|one, other| [*one, *other] == [b'0'; 2]);
            pattern
        };
        pattern(one) == pattern(other)
    }
}
