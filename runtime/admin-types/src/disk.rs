//! Disks, their snapshots and limits, and where their data is.

use std::collections::BTreeMap;

super::json! {
    pub struct Disk {
        pub name: String,
        /// No other disk ever has this id. Wherever a request names a disk, `NAME:ID` means this one only.
        pub id: u64,
        /// In bytes.
        pub size: u64,
        #[serde(default = "crate::default_pool")]
        pub pool: String,
        /// The other pools from which a clone reads until it is flattened.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub other_pools: Vec<String>,
        /// One copy of the data of the disk and its snapshots, without what a clone shares with its origin. It is given only
        /// with `usage=true`, and only if a current replica of each of the disk's slots answers.
        pub used_bytes: Option<u64>,
        /// In seconds since 1970.
        #[serde(default)]
        pub created: u64,
        #[serde(default)]
        pub labels: BTreeMap<String, String>,
        /// The gateway that may write the disk.
        pub attached_to: Option<String>,
        /// The disk is attached and detached only on an operator's request, and not when a client opens or
        /// closes it.
        #[serde(default)]
        pub restricted: bool,
        /// The disk needs a token, except at a gateway that its project trusts. A project's credential or a restore made it.
        #[serde(default)]
        pub private: bool,
        /// No client has ever opened the disk, and it never was a clone. So it is all zeroes, unless release 0.1.0 has
        /// flattened it, which only `used_bytes` shows.
        #[serde(default)]
        pub unwritten: bool,
        /// A client has the disk open, or the disk is held for one. It cannot be rolled back to a snapshot,
        /// removed, or opened on another host.
        #[serde(default)]
        pub in_use: bool,
        /// No client is connected, but one may reconnect, and the hold has not expired.
        pub held: bool,
        /// The disk's writer is a token, so neither a plain name nor `DISK/NAME` opens the disk.
        #[serde(default)]
        pub needs_token: bool,
        /// The hosts from which the disk was taken. They cannot open it until they are readmitted.
        pub barred_hosts: Vec<String>,
        /// The disk's fencing token. It grows with each attachment and each snapshot.
        pub generation: u64,
        pub limits: Limits,
        /// Oldest first.
        pub snapshots: Vec<Snapshot>,
        /// A snapshot that has been requested, and waits for the disk to be quiesced and clean.
        pub pending_snapshot: Option<String>,
        /// The snapshot that shows through where this disk is unwritten, as DISK@SNAPSHOT. It is just DISK if no
        /// snapshot has those contents, and DISK is NAME:ID once that disk has been removed.
        pub clone_of: Option<String>,
        /// The clone's base is being copied into it.
        pub flattening: bool,
        /// The space of a deleted snapshot is being freed.
        pub coalescing: bool,
        /// A gateway stopped without quiescing the disk, and the consistency check of its replicas has not
        /// finished.
        pub unclean: bool,
        /// The migration target: a second gateway that may open the disk, and takes it over with its first write.
        pub migrating_to: Option<String>,
        /// The disk has only part of an image or of a diff, or is a clone that waits for its origin to be quiesced and
        /// clean. No other client can open it, and it cannot be snapshotted.
        pub unfinished: Option<Unfinished>,
        /// Blocks of the disk or its snapshots may have gone back to older data or zeroes, and no operator has
        /// acknowledged that yet. Neither admits a new client meanwhile.
        #[serde(default)]
        pub may_have_lost_data: bool,
        /// Its lost blocks are being overwritten with older data.
        #[serde(default)]
        pub recovering: bool,
        /// What the last such recovery did, once it has ended.
        #[serde(default)]
        pub recovered: Option<Recovered>,
        /// Unless the disk has only ever been a mirror's source, or is in none.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub mirror: Option<crate::MirrorMark>,
        /// When the source took the snapshot that `mirror` names, in milliseconds since 1970, if that is known.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub mirror_taken_ms: Option<u64>,
        /// Stands for the disk that a mirror has made this one a copy of, if that is known.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub mirror_original: Option<String>,
        /// If the disk's project has set other limits than an operator's: the operator's, which the project cannot raise.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub ceiling: Option<Limits>,
    }

    /// What became of a disk's lost blocks.
    pub struct Recovered {
        /// They have older data again.
        pub restored_blocks: u64,
        /// They had no data before their lost write, as far as any replica knows.
        pub zeroed_blocks: u64,
        /// They are still lost, because no replica has older data.
        pub lost_blocks: u64,
    }

    /// A command that has begun to write a disk, and is still running or has died.
    pub struct Unfinished {
        /// `import`, `apply` or `clone`.
        pub command: String,
        /// The number that this run of the command drew, or 0 for a clone.
        pub copy: u32,
    }

    pub struct Snapshot {
        /// No other snapshot of this cluster ever has it.
        #[serde(default)]
        pub id: u64,
        pub name: String,
        /// In bytes.
        pub size: u64,
        /// Its part of the disk's `used_bytes`: what was written since the snapshot before.
        pub used_bytes: Option<u64>,
        /// When it was asked for, in seconds since 1970.
        #[serde(default)]
        pub created: u64,
        /// A node has compared all replicas of the snapshot. Until then, the only evidence that they agree is
        /// the word of the gateway that sealed it.
        pub reconciled: bool,
        /// Of its contents, once it has been exported or restored. Snapshots with the same bytes have the same
        /// checksum, in any cluster.
        #[serde(default)]
        pub checksum: Option<String>,
        /// An accepted loss may have changed its blocks. Its clones and exports get the mark `may_have_lost_data`, even
        /// after its own disk's loss has been acknowledged.
        #[serde(default)]
        pub may_have_lost_data: bool,
    }

    /// The checksum of a snapshot's contents.
    #[serde(deny_unknown_fields)]
    pub struct SnapshotChecksum {
        /// The snapshot's id.
        pub snapshot: u64,
        /// 32 hexadecimal digits.
        pub checksum: String,
    }

    /// A diff that is about to be written.
    #[serde(deny_unknown_fields)]
    pub struct NewDiff {
        /// In bytes.
        pub size: u64,
        /// The id of the snapshot to which the disk is rolled back if the diff is not finished.
        #[serde(default)]
        pub base: Option<u64>,
        /// It is a mirror's diff, which only a standby takes. A standby takes no other.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub for_standby: bool,
    }

    #[serde(deny_unknown_fields)]
    pub struct Name {
        pub name: String,
    }

    #[serde(deny_unknown_fields)]
    pub struct MigrationTarget {
        /// The gateway that may take the disk over. Leave it out to cancel a migration.
        pub gateway: Option<String>,
        /// The gateway of the host that the VM leaves. It is needed if a VM that has lost the disk may still run.
        #[serde(skip_serializing_if = "Option::is_none")]
        pub from: Option<String>,
    }

    /// A disk's rate limits. A rate that is absent or zero is unlimited.
    #[serde(deny_unknown_fields)]
    pub struct Limits {
        pub operations_per_second: Option<u64>,
        pub bytes_per_second: Option<u64>,
        /// Unused allowance accumulates, up to this many seconds' worth, and may be spent at full speed.
        #[serde(default)]
        pub burst_seconds: u64,
    }

    #[serde(deny_unknown_fields)]
    pub struct NewDisk {
        pub name: String,
        /// In bytes.
        pub size: u64,
        #[serde(default)]
        pub labels: BTreeMap<String, String>,
        /// By default, the pool `default`.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub pool: Option<String>,
    }

    #[serde(deny_unknown_fields)]
    pub struct NewClone {
        pub name: String,
        /// In bytes. By default, and at least, the size of what is cloned.
        pub size: Option<u64>,
        /// A clone inherits no labels.
        #[serde(default)]
        pub labels: BTreeMap<String, String>,
        /// By default, the pool of what is cloned. Until it is flattened, a clone needs that pool too.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub pool: Option<String>,
    }

    #[serde(deny_unknown_fields)]
    pub struct NewImport {
        /// In bytes.
        pub size: u64,
        #[serde(default)]
        pub labels: BTreeMap<String, String>,
        /// Make the disk private from its first moment, as a project's credential always does.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub private: bool,
        /// By default, the pool `default`.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub pool: Option<String>,
    }

    #[serde(deny_unknown_fields)]
    pub struct DiskSize {
        /// In bytes.
        pub size: u64,
    }

    /// Where one byte of a disk is kept.
    pub struct Location {
        pub epoch: u64,
        pub slot: u32,
        pub replicas: Vec<String>,
        /// While the slot is moving, the node that will replace one of the replicas.
        pub incoming_replica: Option<String>,
        /// The replica that takes only new writes, in place of a node under maintenance.
        pub stand_in: Option<String>,
        /// That node.
        pub stands_in_for: Option<String>,
    }
}

impl Disk {
    /// `NAME:ID`, which never means another disk.
    pub fn exact_name(&self) -> String {
        format!("{}:{}", self.name, self.id)
    }
}

impl NewDisk {
    pub fn new(name: impl Into<String>, size: u64) -> Self {
        Self { name: name.into(), size, labels: BTreeMap::new(), pool: None }
    }
}

impl NewClone {
    pub fn named(name: impl Into<String>) -> Self {
        Self { name: name.into(), size: None, labels: BTreeMap::new(), pool: None }
    }
}
