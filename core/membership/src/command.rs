//! Operators' commands. Each goes through the log as an [`Event::Command`](crate::Event::Command).

use std::time::Duration;

use paddock_access::commands::{credentials, disks, hosts, mirrors};
use paddock_access::{Caller, Enrolment, JoinToken, NewToken};
use paddock_catalogue::{Access, Labels, Limits, NewDisk, Removal, Retention, commands as catalogue};
use paddock_state_base::{CopyId, Format, Rules, SnapshotId, Token};
use paddock_topology::{Era, Intent, commands as topology};
use paddock_types::{DiskId, DriveId, GatewayId, NodeId, Position};
use serde::{Deserialize, Serialize};

use crate::apply::{accept_loss as losses, for_whole_state, removals};
use crate::{BackupReport, State, backup_reports};

/// Who gave a command, and what they knew then (command rule).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provenance {
    /// The state that the caller saw. The command is refused if what it acts on has changed since.
    pub seen: Position,
    /// The era of that state, if the command may outlive it. A forced quorum gives positions a new meaning.
    pub era: Option<Era>,
    /// `None` for a node's own command. The command is refused if the caller is revoked before it is applied.
    pub caller: Option<Caller>,
    /// In seconds since 1970, by the clock of the node that took the command. No rule that protects data uses it.
    pub time: u64,
}

/// Makes the enum [`Command`] from a list of its variants, each with the call that gives its [`Rules`].
macro_rules! commands {
    ($(
        $(#[$doc:meta])* $name:ident
        $(($value:ident: $value_type:ty))?
        $({ $($(#[$field_doc:meta])* $field:ident: $field_type:ty),* $(,)? })?
        => $rules:expr,
    )*) => {
        /// What an operator can ask of the cluster.
        #[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
        pub enum Command {
            $($(#[$doc])* $name $(($value_type))? $({ $($(#[$field_doc])* $field: $field_type),* })?,)*
        }

        impl Command {
            pub(crate) fn rules(&self) -> Rules<'_, State> {
                match self {
                    $(Self::$name $(($value))? $({ $($field),* })? => for_whole_state($rules),)*
                }
            }
        }
    };
}

// A command is encoded by its place in this list, so a new one goes at the end.
commands! {
    CreateDisk(new: NewDisk) => catalogue::create_disk(new),
    /// Refused while a client uses the disk or one of its snapshots, unless forced. Its clones go on working.
    RemoveDisk { disk: DiskId, how: Removal } => disks::remove_disk(*disk, *how),
    GrowDisk { disk: DiskId, size: u64 } => catalogue::grow_disk(*disk, *size),
    /// Takes the disk from its owner, running or not, and bars that host from it. If an operator
    /// attached the disk, it is now detached.
    TakeOver { disk: DiskId } => hosts::take_over(*disk),
    /// Drains a node, removes it, or puts it back in service. A node that is being removed gets no grace
    /// period. An operator's removal is a [`Self::RemoveNode`], which says more.
    SetIntent { node: NodeId, intent: Intent } => topology::set_intent(*node, *intent),
    /// Moves the drive's seats to other drives, and then does without it. Only `force` gives up a last good copy that an
    /// absent drive may have.
    RemoveDrive { drive: DriveId, #[serde(default, with = "paddock_types::added")] force: bool }
        => removals::remove_drive(*drive, *force),
    /// Calls off a removal that has not ended.
    KeepDrive { drive: DriveId } => topology::keep_drive(*drive),
    SetWeight { node: NodeId, weight: u32 } => topology::set_weight(*node, *weight),
    SetZone { node: NodeId, zone: String } => topology::set_zone(*node, zone),
    SetGrace(grace: Duration) => topology::set_grace(*grace),
    PauseRecovery(paused: bool) => topology::pause_recovery(*paused),
    /// In bytes a second, for each receiving node.
    CapRecovery(cap: Option<u64>) => topology::cap_recovery(*cap),
    /// Carries out the [`LossPlan`](crate::LossPlan) for these nodes (no-silent-loss rule). Refused unless that
    /// still has this fingerprint. The absent ones are removed by force, as by [`Self::RemoveNode`].
    AcceptLoss {
        nodes: Vec<NodeId>,
        /// It is [the plan for whole copies](crate::State::plan_whole_copies) instead, which names no node.
        whole_copies: bool,
        fingerprint: u64,
        clock: u64,
    } => losses::accept_loss(nodes, *whole_copies, *fingerprint, *clock),
    /// Revokes the subject's credentials with serials up to this one.
    Revoke { subject: String, through: u64 } => credentials::revoke(subject, *through),
    /// Checks that the nodes are safe to stop and reserves them, in one step. See
    /// [`MaintenanceReservation`](crate::MaintenanceReservation).
    BeginMaintenance {
        nodes: Vec<NodeId>,
        lasts: Duration,
        grace: Option<Duration>,
        /// Replaces the reservations that these nodes have, where otherwise those would refuse the command. A longer
        /// grace period stays.
        renews: bool,
    } => topology::begin_maintenance(nodes, *lasts, *grace, *renews),
    EndMaintenance { nodes: Vec<NodeId> } => topology::end_maintenance(nodes),
    /// Takes a snapshot: at once if the disk is detached and clean, and otherwise once its gateway has
    /// quiesced it.
    Snapshot { disk: DiskId, name: String } => catalogue::snapshot(*disk, name),
    /// Removes a snapshot, or withdraws a pending one. Its clones go on working.
    RemoveSnapshot { disk: DiskId, name: String } => disks::remove_snapshot(*disk, name),
    /// Rolls the disk back to a snapshot, which discards what was written since. Later snapshots stay.
    /// Refused while an attachment protects the disk.
    RollBack { disk: DiskId, snapshot: String } => disks::roll_back(*disk, snapshot),
    /// Without a snapshot, it clones the disk as it is. The clone is then unfinished for as long as a snapshot
    /// would be pending.
    Clone {
        disk: DiskId,
        snapshot: Option<String>,
        name: String,
        /// By default, and at least, the size of what is cloned.
        size: Option<u64>,
        labels: Labels,
        /// By default, the pool of what is cloned.
        #[serde(default, with = "paddock_types::added::in_format_4")]
        pool: Option<String>,
    } => catalogue::clone(*disk, snapshot.as_deref(), name, *size, labels, pool.as_deref()),
    /// Copies the blocks that a clone reads from its base into the clone, in the background.
    Flatten { disk: DiskId } => catalogue::flatten(*disk),
    /// Has the disk's lost blocks overwritten with the older data that lies beneath their marks (damage rule).
    Recover { disk: DiskId } => catalogue::recover(*disk),
    /// Begins a migration, which lets `to` open the disk beside its owner. `None` cancels the migration.
    Migrate { disk: DiskId, to: Option<GatewayId> } => hosts::migrate(*disk, *to),
    LimitDisk { disk: DiskId, limits: Limits } => catalogue::limit_disk(*disk, *limits),
    /// Says who may open the disk. It ends no attachment that protects the disk: that needs `TakeOver`.
    /// Attaching the disk to a host readmits that host.
    SetAccess { disk: DiskId, access: Access } => hosts::set_access(*disk, *access),
    /// Draws the serial of a new token. `clock` is the least that it may be.
    MakeJoinToken { token: Box<JoinToken>, clock: u64 } => credentials::make_join_token(token, *clock),
    /// The token with this serial admits no more hosts, or with `None`, no token that was made until now.
    WithdrawJoinTokens { serial: Option<u64> } => credentials::withdraw_join_tokens(*serial),
    /// Admits a token's bearer. The caller is the admin who made the token.
    Enrol(enrolment: Enrolment) => credentials::enrol(enrolment),
    /// Revokes all credentials that the subject has, and all that an existing token could get it. `clock` covers
    /// those that the log does not know of.
    RevokeAll { subject: String, clock: u64 } => credentials::revoke_all(subject, *clock),
    /// Only makes the caller's credential known, so that a revocation is sure to cover it.
    Introduce => credentials::introduce(),
    /// Stands in for a request that a node refused before it became a command, so that no other copy of the request
    /// can take effect, and a repeat is refused alike. The texts are the node's, and mean nothing here.
    Refuse { request: String, problem: String } => credentials::refuse(request, problem),
    /// Only enters in the audit log what a node has done by itself at the caller's request.
    RecordRequest(request: String) => credentials::record_request(request),
    /// Takes every disk of the host from it, and bars the host from those disks. With `force` that includes
    /// the disks that it has opened since the command was given, so only a later command can void this one.
    Evict { host: GatewayId, force: bool } => hosts::evict(*host, *force),
    /// Lifts the host's bar on the disk of this name, or all its bars. The operator thereby says that the
    /// old guests have stopped. A key that lost one of those disks, and may be such a guest's, stays revoked
    /// until its client has closed or ended, unless `force` is set.
    Readmit { host: GatewayId, disk: Option<String>, force: bool }
        => hosts::readmit(*host, disk.as_deref(), *force),
    SetHold(hold: Duration) => hosts::set_hold(*hold),
    /// See [`State::quota`](paddock_access::AccessControl::quota).
    SetQuota { project: String, bytes: Option<u64> } => credentials::set_quota(project, *bytes),
    /// Gives the disk to its migration's destination. Refused while the writer protects the disk.
    FinishMigration { disk: DiskId } => hosts::finish_migration(*disk),
    /// Creates a disk that is [unfinished](crate::Unfinished), so that only this copy may open it. It replaces the disk
    /// of an import that is not connected.
    BeginImport { new: NewDisk, copy: CopyId } => disks::begin_import(new, *copy),
    /// Makes the disk [unfinished](crate::Unfinished), and grows it to `size` if it is smaller. Refused
    /// unless this copy has the disk open. The copy has found the disk equal to its snapshot `base`.
    BeginApply { disk: DiskId, size: u64, copy: CopyId, base: Option<SnapshotId> }
        => disks::begin_apply(*disk, *size, *copy, *base),
    /// Takes the snapshot, if one is named, and then lets other clients open the disk. Refused unless this copy has
    /// made the disk unfinished, and still has it open.
    FinishCopy { disk: DiskId, copy: CopyId, snapshot: Option<String> }
        => disks::finish_copy(*disk, *copy, snapshot.as_deref()),
    /// Undoes an import or a diff. Refused unless this copy has begun on the disk, and has not finished it.
    AbandonCopy { disk: DiskId, copy: CopyId } => disks::abandon_copy(*disk, *copy),
    /// Records the checksum of a snapshot's contents, which a copy has worked out.
    RecordChecksum { disk: DiskId, snapshot: SnapshotId, checksum: [u8; 16] }
        => catalogue::record_checksum(*disk, *snapshot, *checksum),
    /// Sets the intent to remove the node, and may be repeated. Only `force` gives up a last good copy that the node may
    /// have. `clock` covers those of its credentials that the log does not know of.
    RemoveNode { node: NodeId, force: bool, clock: u64 } => removals::remove_node(*node, *force, *clock),
    /// Attaches a new token, unless the export has one for that host and label.
    CreateToken { disk: DiskId, token: Box<NewToken> } => hosts::create_token(*disk, token),
    /// Ends the token's attachment, even under a running client. It may be repeated, and is never out of date.
    RemoveToken(token: Token) => hosts::remove_token(*token),
    /// Creates all of the disks, or none.
    CreateDisks(disks: Vec<NewDisk>) => catalogue::create_disks(disks),
    /// Refused while a client uses the disk or one of its snapshots.
    RenameDisk { disk: DiskId, name: String } => disks::rename_disk(*disk, name),
    /// Sets some labels, and removes those with the keys in `unset`. The others stay.
    LabelDisk { disk: DiskId, set: Labels, unset: Vec<String> } => catalogue::label_disk(*disk, set, unset),
    /// Takes a disk out of the trash, under this name.
    RestoreDisk { disk: DiskId, name: String } => catalogue::restore_disk(*disk, name),
    /// Ends a disk's stay in the trash.
    PurgeDisk { disk: DiskId } => catalogue::purge_disk(*disk),
    SetTrash(stay: Duration) => catalogue::set_trash(*stay),
    TrustWholeCopies(trusts: bool) => topology::trust_whole_copies(*trusts),
    /// Sees to it that each disk has a snapshot of this name, of one moment for the disks of one group. A group that
    /// cannot have one is [passed over](crate::State::check_group). The retention applies to the disks whose snapshot
    /// has been taken, so the command is to be repeated until none is pending.
    SnapshotDisks { groups: Vec<Vec<DiskId>>, name: String, retention: Option<Retention> }
        => disks::snapshot_disks(groups, name, retention.as_ref()),
    /// Accepts the loss of the entries whose signs were logged up to this position. The drives that were set aside
    /// then rejoin, and delete what the log does not know.
    AcceptLostEntries { through: Position } => losses::accept_lost_entries(*through),
    /// [`Self::Readmit`] without force, except that every revoked key stays out, and leaves room for new ones.
    LiftBars { host: GatewayId, disk: Option<String> } => hosts::lift_bars(*host, disk.as_deref()),
    /// Whether the host's clients may open the project's private disks without a token. Those that have one open keep it.
    SetTrust { project: String, host: GatewayId, is_trusted: bool }
        => credentials::set_trust(project, *host, *is_trusted),
    /// [`Self::LiftBars`], which also forgets the revoked processes that are no hypervisors.
    ReadmitPrograms { host: GatewayId, disk: Option<String> }
        => hosts::readmit_programs(*host, disk.as_deref()),
    /// Replaces what a runner of backups has said, or with `None`, expects no more from it.
    ReportBackups { runner: String, report: Option<BackupReport> }
        => backup_reports::report_backups(runner, report.as_ref()),
    /// Lets a drive that was given up, and has returned, rejoin. It then erases any last copies that it has.
    ReleaseDrive { drive: DriveId } => topology::release_drive(*drive),
    /// Takes the mark off a disk that may have lost data, or with `None` off every disk.
    AcknowledgeLoss { disk: Option<DiskId> } => catalogue::acknowledge_loss(*disk),
    /// Lets the disk's next writer in although it is a loaded guest, or from before a forced quorum. For a snapshot, that
    /// goes for all its readers.
    Admit { disk: DiskId, snapshot: Option<String> } => hosts::admit(*disk, snapshot.as_deref()),
    /// [`Self::Recover`], which also takes blocks that may have been written after their layer was sealed (bound rule).
    RecoverDoubtful { disk: DiskId } => catalogue::recover_doubtful(*disk),
    /// Has the drive's node erase it and format it with a new key, once the cluster can do without its copies.
    EncryptDrive { drive: DriveId, how: crate::Conversion } => topology::encrypt_drive(*drive, *how),
    /// [`Self::TrustWholeCopies`], with a delay of its own.
    TrustWholeCopiesAfter(delay: Duration) => topology::trust_whole_copies_after(*delay),
    /// The pool gets slots enough for this many drives.
    CreatePool { name: String, drives: u32 } => topology::create_pool(name, *drives),
    /// Refused while the pool has a disk or a node.
    RemovePool { name: String } => topology::remove_pool(name),
    /// Refused while the node has a part in any slot.
    SetPool { node: NodeId, pool: String } => topology::set_pool(*node, pool),
    /// [`Self::SetQuota`], for the project's disks in one pool.
    SetPoolQuota { project: String, pool: String, bytes: Option<u64> }
        => credentials::set_pool_quota(project, pool, *bytes),
    /// Takes a group of disks to the next step of its mirror: all of them, or none.
    SetMirrorMark { disks: Vec<DiskId>, mark: Box<crate::MirrorMark> }
        => mirrors::set_mirror_mark(disks, **mark),
    /// [`Self::BeginApply`], for a standby only.
    BeginMirrorDiff { disk: DiskId, size: u64, copy: CopyId, base: Option<SnapshotId> }
        => mirrors::begin_mirror_diff(*disk, *size, *copy, *base),
    /// A runner removes one of its own snapshots, unless that is in use.
    ExpireSnapshot { disk: DiskId, name: String } => mirrors::expire_snapshot(*disk, name),
    /// Takes a snapshot of an import's disk, which stays unfinished. Refused unless this copy has it open.
    SnapshotImport { disk: DiskId, copy: CopyId, snapshot: String }
        => disks::snapshot_import(*disk, *copy, snapshot),
    /// Marks the disk that this copy has yet to finish, since the copy's source may have lost data.
    MarkCopy { disk: DiskId, copy: CopyId } => disks::mark_copy(*disk, *copy),
    /// Replaces that version of a mirrored group's record, and gives these disks the mark: all of that, or nothing.
    SetMirrorRecord {
        replaces: u64,
        record: Box<crate::MirrorRecord>,
        disks: Vec<DiskId>,
        mark: Box<crate::MirrorMark>,
    } => mirrors::set_mirror_record(*replaces, **record, disks, **mark),
    /// Gives a standby's disk the limits that its project has set, beneath those of an operator.
    MirrorLimits { disk: DiskId, limits: Limits, ceiling: Limits } => mirrors::mirror_limits(*disk, *limits, *ceiling),
}

impl Command {
    pub fn create_disk(name: &str, size: u64) -> Self {
        Self::CreateDisk(NewDisk::new(name, size))
    }

    pub fn clone_snapshot(disk: DiskId, snapshot: &str, name: &str) -> Self {
        let (snapshot, labels) = (Some(snapshot.into()), Labels::default());
        Self::Clone { disk, snapshot, name: name.into(), size: None, labels, pool: None }
    }

    pub fn clone_disk(disk: DiskId, name: &str) -> Self {
        Self::Clone {
            disk,
            snapshot: None,
            name: name.into(),
            size: None,
            labels: Labels::default(),
            pool: None,
        }
    }

    /// Removes a disk that has no snapshots, without a stay in the trash.
    pub fn purge(disk: DiskId, force: bool) -> Self {
        Self::RemoveDisk { disk, how: Removal { force, purge: true, snapshots: None } }
    }

    /// The command for `paddock gateway readmit`. Only logs from before format 3 have [`Self::Readmit`].
    pub fn readmit(host: GatewayId, disk: Option<String>, force: bool) -> Self {
        if force { Self::ReadmitPrograms { host, disk } } else { Self::LiftBars { host, disk } }
    }

    /// Whether it makes a disk from nothing.
    pub(crate) fn creates_a_disk(&self) -> bool {
        let terms = self.rules().terms;
        !terms.new_disks.is_empty() && terms.target.disk().is_none()
    }

    pub(crate) fn names_of_new_disks(&self) -> Vec<&str> {
        self.rules().terms.new_disks
    }

    /// Every existing disk that the command names.
    pub fn disks(&self) -> impl Iterator<Item = DiskId> {
        self.rules().terms.target.disks()
    }

    /// The existing disk that the command names, if it is about one.
    pub fn disk(&self) -> Option<DiskId> {
        self.rules().terms.target.disk()
    }

    pub(crate) fn format(&self) -> Format {
        self.rules().terms.format
    }
}
