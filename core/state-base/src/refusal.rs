//! Why an event or a command was refused, with the words that the operator sees.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use thiserror::Error;

use crate::words::span;
use crate::{Format, Token, Unfinished};

/// Why an event changed nothing. Every process that applies the event finds the same reason.
#[derive(Clone, Debug, PartialEq, Eq, Error, Serialize, Deserialize)]
pub enum Refusal {
    #[error("the cluster has changed since this was asked\n  next:  try again")]
    Stale,
    #[error(
        "nothing was changed, because the request is out of date\n  \
         cause: what it names was opened or changed after the request was made\n  \
         next:  look at it again, and repeat the command if you still mean it; \
         if a host keeps opening its disks, paddock gateway evict HOST --force"
    )]
    Overtaken,
    #[error(
        "the request is too old to be carried out, and it is unknown whether it was carried out before\n  \
         cause: thousands of other commands have been given since it was made, or a quorum was forced\n  \
         next:  look whether it took effect, and if not, repeat the command"
    )]
    Forgotten,
    #[error("the credential of {subject} was revoked")]
    Revoked { subject: String },
    #[error("no token has that serial\n  next:  paddock token withdraw --all")]
    NoSuchJoinToken,
    #[error("this credential may not do that; its limit is: {limit}")]
    Forbidden { limit: paddock_types::Scope },
    #[error(
        "the disks of project {project} would have {needed} bytes, and its quota is {quota}\n  next:  paddock project list"
    )]
    OverQuota { project: String, quota: u64, needed: u64 },
    /// See `Command::Refuse`.
    #[error("{0}")]
    ByNode(String),
    #[error(transparent)]
    Join(#[from] TokenRefusal),
    #[error("no such node\n  next:  paddock node list")]
    NoSuchNode,
    #[error("there is no such drive")]
    NoSuchDrive,
    #[error("{node} has no other drive in service\n  next:  add one first, or paddock node remove {node}")]
    LastDrive { node: String },
    #[error("no such disk\n  next:  paddock disk list")]
    NoSuchDisk,
    #[error(
        "{name:?} is not a valid name\n  \
         next:  use 1 to 128 letters, digits, '.', '_' or '-', starting with a letter or digit"
    )]
    BadName { name: String },
    #[error(
        "a disk cannot have {size} bytes\n  next:  give a size such as 50G: a multiple of 512 bytes, up to 64 TiB"
    )]
    BadSize { size: u64 },
    #[error("a weight must be at least 1\n  next:  to empty a node, drain it")]
    BadWeight,
    #[error("{name} cannot join: its name has the same hash as {other}\n  next:  give it another name")]
    NameCollides { name: String, other: String },
    #[error(
        "{name} has a drive from another history of the cluster, whose writes could undo later ones\n  \
         next:  keep a copy of its data folder, and run `paddock node replace-drive` on its host"
    )]
    OtherHistory { name: String },
    #[error(
        "{name} was removed from the cluster\n  next:  to use its host again, empty its folders, and join with a new token and, for devices, --erase"
    )]
    Removed { name: String },
    #[error("a disk named {name} already exists\n  next:  choose another name")]
    DiskExists { name: String },
    #[error("{name} is in use by {owner}\n  next:  stop the client there first")]
    InUse { name: String, owner: String },
    #[error("{name} has {size} bytes, and a disk cannot shrink\n  next:  give a larger size")]
    Shrinks { name: String, size: u64 },
    #[error(
        "3 copies need nodes in 3 zones, and there would be {zones}\n  next:  add a node in another zone"
    )]
    TooFewZones { zones: usize },
    #[error(
        "no data has been lost\n  next:  wait for absent nodes, or name those that will never return with --node"
    )]
    NothingLost,
    #[error(
        "the loss is no longer the one that was shown, so nothing was given up\n  next:  paddock accept-loss"
    )]
    LossChanged,
    #[error(
        "the lost slots have too few nodes to go on, so nothing was given up\n  \
         cause: the nodes that are to take the place of their replicas that are out are away, or there are none\n  \
         next:  start or remove the nodes that are away, or add nodes until 3 zones have some; then paddock accept-loss"
    )]
    NoReplacements,
    #[error("no slot with two whole copies waits for its third\n  next:  paddock status")]
    NoWholeCopies,
    #[error(
        "giving up only those nodes ends no loss, so nothing was given up\n  \
         cause: the lost slots do not wait for them, or have a replica on another node that is out\n  \
         next:  paddock status; name each node that will never return, or leave out --node"
    )]
    LossNotCovered,
    #[error(transparent)]
    Unsafe(#[from] UnsafeToStop),
    #[error(
        "that needs {needed}, and the cluster uses {current}\n  \
         cause: some process is not upgraded yet, is away, or has `hold_format` set\n  \
         next:  paddock status"
    )]
    NeedsFormat { needed: Format, current: Format },
    #[error("no such snapshot\n  next:  paddock disk snapshots {disk}")]
    NoSuchSnapshot { disk: String },
    #[error("{name} already exists\n  next:  choose another name")]
    SnapshotExists { name: String },
    #[error(
        "{name} is still being taken\n  next:  wait for it, or withdraw it with paddock disk remove {name}"
    )]
    SnapshotPending { name: String },
    #[error(
        "{name} has {max} snapshots and other states that clones need, which is the limit\n  \
         next:  remove a snapshot, flatten a clone, or purge a removed one; paddock trash list shows those"
    )]
    TooManySnapshots { name: String, max: usize },
    #[error(
        "{name} is still being cloned\n  next:  wait for that, or give up with paddock disk remove {clone}"
    )]
    ClonePending { name: String, clone: String },
    #[error(
        "{name} has snapshots\n  next:  paddock disk remove {name} --with-snapshots, or else --keep-snapshots"
    )]
    HasSnapshots { name: String },
    #[error("those disks cannot be taken at one moment\n  next:  name up to {max} disks, each once")]
    BadGroup { max: usize },
    #[error(
        "{label:?} is not a valid label\n  \
         next:  use KEY=VALUE, with a key of up to 128 letters, digits, '.', '_', '-' or '/', \
         and a value of one line, up to 255 bytes and no comma"
    )]
    BadDiskLabel { label: String },
    #[error("a disk has at most {max} labels\n  next:  remove one")]
    TooManyLabels { max: usize },
    #[error("no such gateway is running\n  next:  paddock gateway list")]
    NoSuchGateway,
    #[error(
        "{name} is attached to {gateway}\n  \
         next:  paddock disk detach {name}, or for a running VM, paddock disk migrate {name}"
    )]
    AttachedElsewhere { name: String, gateway: String },
    #[error(
        "the grace period cannot be shorter than the lease, which is {min:?}\n  \
         cause: every restart of a node would then have its data copied elsewhere\n  \
         next:  to give up on an absent node at once, paddock node remove"
    )]
    GraceTooShort { min: Duration },
    #[error("the name {name} is another host's\n  next:  join again under another name")]
    NameTaken { name: String },
    #[error(
        "{name} is in use by {host}, and is held for it for about {} more\n  \
         cause: a client there lost its connection, and may reconnect\n  \
         next:  wait, or if that VM will never run again, paddock disk take-over {name}",
        span(*.left)
    )]
    Held { name: String, host: String, left: Duration },
    #[error(
        "{host} is barred from {name}\n  \
         cause: the disk was taken from that host, where its old VM may still be running\n  \
         next:  stop that VM, then paddock gateway readmit {host} --disk {name}"
    )]
    Barred { name: String, host: String },
    #[error(
        "the migration of {name} cannot be cancelled\n  \
         cause: the disk has already moved to the destination\n  \
         next:  to move it back, paddock disk migrate {name} --to GATEWAY"
    )]
    AlreadyMigrated { name: String },
    #[error("{name} is not migrating\n  next:  paddock disk info {name}")]
    NotMigrating { name: String },
    #[error(
        "{name} has no VM that could be migrated\n  \
         cause: it was taken from its last VM, whose memory no longer matches it\n  \
         next:  stop that VM, and start it afresh on the other host"
    )]
    NothingToMigrate { name: String },
    #[error(
        "{name} is unfinished\n  \
         cause: its {} is still running, or has died\n  \
         next:  wait for it, or else {}",
        unfinished.command(),
        unfinished.remedy(name)
    )]
    Unfinished { name: String, unfinished: Unfinished },
    #[error(
        "{name} was taken over, rolled back or replaced during the copy\n  next:  paddock disk info {name}"
    )]
    CopyLostDisk { name: String },
    #[error(
        "{name} is still migrating to {host}\n  \
         cause: both hosts have it open, so its VM may run on either\n  \
         next:  if the VM has moved, end its old QEMU and paddock disk migrate {name} --finish, \
         or else paddock disk migrate {name} --cancel"
    )]
    StillMigrating { name: String, host: String },
    #[error(
        "{name} is in use by {host}, which has a token for it\n  next:  paddock attachment remove {token}"
    )]
    HasToken { name: String, host: String, token: Token },
    #[error("{name} is detached, so no gateway may open it\n  next:  paddock disk attach {name} --to {host}")]
    Detached { name: String, host: String },
    #[error("that is not a valid label\n  next:  use one line of at most {max} bytes")]
    BadLabel { max: usize },
    #[error(
        "{name} has a token for that host and label, with other rights\n  \
         next:  choose another --label, or paddock attachment remove {token}"
    )]
    LabelTaken { name: String, token: Token },
    #[error("{name} has {max} tokens, which is the limit\n  next:  paddock attachment list {name}")]
    TooManyTokens { name: String, max: usize },
    #[error(
        "the disks, snapshots and trash of project {project} would count for {needed} bytes, and its quota is {quota}\n  \
         cause: each snapshot that the project took counts at its disk's size\n  \
         next:  paddock trash purge NAME, or remove snapshots"
    )]
    FootprintOverQuota { project: String, quota: u64, needed: u64 },
    #[error(
        "{host} cannot be given a disk, because its credential was revoked\n  \
         next:  give it a new credential, and start its gateway"
    )]
    HostRevoked { host: String },
    #[error(
        "the report names no plain disk or runner, or {max} other runners have reported\n  next:  paddock backup forget --runner NAME"
    )]
    BadBackupReport { max: usize },
    #[error("cannot encrypt {drive}\n  cause: {cause}\n  next:  {next}")]
    CannotEncrypt { drive: String, cause: String, next: String },
    #[error(
        "there is no pool {name:?}\n  cause: the pools are {pools}\n  next:  name one of those, or paddock pool create NAME"
    )]
    NoSuchPool { name: String, pools: String },
    #[error("a pool named {name} already exists\n  next:  choose another name")]
    PoolExists { name: String },
    #[error("a pool is made for 1 to {max} drives\n  next:  give a number in that range")]
    BadPoolSize { max: u32 },
    #[error(
        "too few slots are left for another pool of that size\n  next:  give fewer --drives, or remove a pool"
    )]
    NoSlotsForPool,
    #[error("cannot remove the pool {name}\n  cause: {cause}\n  next:  {next}")]
    CannotRemovePool { name: String, cause: String, next: String },
    #[error(
        "{name} cannot change its pool while it has copies\n  next:  paddock node drain {name} --wait, and then repeat this"
    )]
    NodeHasSlots { name: String },
    #[error(
        "3 copies need nodes in 3 zones, and the pool {pool} would have {zones}\n  \
         next:  add or start a node of that pool in another zone"
    )]
    TooFewZonesInPool { pool: String, zones: usize },
    #[error(
        "project {project} would count for {needed} bytes in the pool {pool}, and its quota there is {quota}\n  \
         next:  paddock project list"
    )]
    OverQuotaInPool { project: String, pool: String, quota: u64, needed: u64 },
    #[error(
        "{name} is a mirror's standby, and admits no guest\n  next:  paddock mirror promote, or rehearse"
    )]
    Standby { name: String },
    #[error(
        "{name} is not, or no longer, at the step of its mirror that this was meant for\n  next:  paddock mirror status"
    )]
    MirrorMovedOn { name: String },
    #[error(
        "{name} may have data that no snapshot keeps\n  next:  take a snapshot of it, and run paddock mirror rejoin"
    )]
    Diverged { name: String },
    #[error("cannot give up {what}\n  cause: {cause}\n  next:  {next}")]
    MayBeNeeded { what: String, cause: String, next: String },
    #[error(
        "cannot move {node} to {zone} now\n  \
         cause: a drive stands in for an absent one, and would then share a zone with another copy\n  \
         next:  start the absent node or end its maintenance, run paddock wait, and repeat this"
    )]
    StandInSharesZone { node: String, zone: String },
    #[error(
        "{name} has too many removed snapshots whose space is yet to be freed\n  \
         cause: the nodes must first compare each one's replicas, and a disk has at most {max} layers\n  \
         next:  wait and repeat this; paddock status shows whether a drive holds that up"
    )]
    TooManyLayers { name: String, max: usize },
}

/// Why nodes may not stop now.
#[derive(Clone, Debug, PartialEq, Eq, Error, Serialize, Deserialize)]
pub enum UnsafeToStop {
    #[error(
        "cannot stop {node} and {peer} together\n  \
         cause: they are in different zones, so a slot can have 2 of its 3 copies on them\n  \
         next:  paddock maintenance plan"
    )]
    SpansZones { node: String, peer: String },
    #[error(
        "cannot stop {node}\n  \
         cause: {peer} is reserved for maintenance\n  \
         next:  when that is done, paddock maintenance end {peer}"
    )]
    Reserved { node: String, peer: String },
    #[error(
        "cannot stop {node}\n  \
         cause: {peer}, in another zone, is away\n  \
         next:  start {peer} or remove it, then paddock wait"
    )]
    PeerAway { node: String, peer: String },
    #[error("cannot stop {node}\n  cause: {peer} is still catching up\n  next:  paddock wait")]
    PeerCatchingUp { node: String, peer: String },
    #[error(
        "cannot stop {node}: {slots} slots would be left with fewer than 2 of their 3 copies\n  \
         cause: the copies on {peer} are not usable, and have not been replaced yet\n  \
         next:  paddock wait"
    )]
    LosesQuorum { node: String, peer: String, slots: usize },
}

/// Why a token does not admit its bearer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Error, Serialize, Deserialize)]
pub enum TokenRefusal {
    #[error("the token was withdrawn")]
    Withdrawn,
    #[error("the name is taken")]
    NameTaken,
    #[error("the name is a node's")]
    NameOfNode,
    #[error("the name was revoked after the token was made")]
    Revoked,
    #[error("this token or a later one has admitted a node of that name")]
    Used,
}
