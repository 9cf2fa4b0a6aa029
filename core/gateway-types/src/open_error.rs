//! Why a client does not get the disk that it has asked for.

use paddock_membership::Unfinished;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OpenError {
    #[error("there is no disk named {name}; `paddock disk list` shows the disks")]
    NotFound { name: String },
    #[error("disk {name} is in use on gateway {owner}; close it there first, or see `paddock disk migrate`")]
    InUse { name: String, owner: String },
    #[error("disk {name} is not attached to this gateway; see `paddock disk attach`")]
    NotAttachedHere { name: String },
    #[error(
        "{name} is private, and is in no project that trusts gateway {host}; \
         use a token, or see `paddock project trust {host}` and `paddock disk attach`"
    )]
    NotTrusted { name: String, host: String },
    #[error(
        "disk {name} is in use on gateway {owner}, which holds it for a client that may reconnect; \
         if that VM will never run again, see `paddock disk take-over {name}`"
    )]
    Held { name: String, owner: String },
    #[error(
        "disk {name} was taken from gateway {host}, which is barred from it; once the old VM there has been \
         stopped, an admin lets it back in with `paddock gateway readmit {host} --disk {name}`"
    )]
    HostBarred { name: String, host: String },
    #[error(
        "node {host} is being removed, and its gateway will end with it, so it does not open {name} for a new client; \
         start the VM on another host, or give this one a gateway of its own"
    )]
    NodeIsLeaving { name: String, host: String },
    #[error(
        "{name} was opened by another client, changed, taken or removed since this client had it on {host}, so it may \
         not reconnect; start a new client, or ask for `{name}/NEW-CLIENT-NAME`"
    )]
    Revoked { name: String, host: String },
    #[error(
        "another process on gateway {owner} uses this token of {name}; give each VM a token of its own, or see \
         `paddock disk migrate`"
    )]
    TokenInUse { name: String, owner: String },
    #[error(
        "a client from elsewhere has lost its connection to {name} with this token or name, and may return; give each \
         VM its own, or if that client has stopped or is this one, have an admin run `paddock disk admit {name}`"
    )]
    UsedFromElsewhere { name: String },
    #[error(
        "{name} has a connection with this token or name already, and a writer that the gateway cannot see may have only \
         one; give each VM its own, or if that connection is dead, have an admin run `paddock disk admit {name}`"
    )]
    AlreadyConnected { name: String },
    #[error(
        "a client that the gateway cannot see has lost {name} on {host} with this token or name, and may still run; \
         give the destination a new name, or a token from `paddock attachment create --standby`"
    )]
    LostHereBefore { name: String, host: String },
    #[error(
        "disk {name} is in use on gateway {owner} by another client; close that first, read a snapshot, or see \
         `paddock attachment create --read-only`"
    )]
    InUseHere { name: String, owner: String },
    #[error(
        "disk {name} is in use on gateway {owner}, and admits only its tokens; open `{name}~TOKEN`, and see \
         `paddock attachment list {name}`"
    )]
    HasToken { name: String, owner: String },
    #[error(
        "disk {name} is in use on gateway {owner}, and a read-only token works only there; read a snapshot instead"
    )]
    ReadElsewhere { name: String, owner: String },
    #[error(
        "{name} has no such token for gateway {host}; it was removed or is for another host, as \
         `paddock attachment list` shows"
    )]
    UnknownToken { name: String, host: String },
    #[error(
        "{name} has too many former clients on gateway {host} that may still run; use a token, or once they have \
         stopped, have an admin run `paddock gateway readmit {host} --disk {name}`"
    )]
    TooManyKeys { name: String, host: String },
    #[error(
        "this process is older than a forced quorum, and may have had another disk as {name}; start it again, or if \
         it has not, have an admin run `paddock disk admit {name}`"
    )]
    OlderThanForcedQuorum { name: String },
    #[error(
        "this client may have had another disk as {name}, in changes that the cluster has lost; use a token, or once \
         every client from before the loss has stopped, have an admin run `paddock gateway readmit {host}`"
    )]
    UnknownName { name: String, host: String },
    #[error(
        "this hypervisor loads a guest whose memory may not fit {name}, since it has neither a prepared migration nor \
         the token that the guest ran with, or the disk may have changed since a guest was first saved with that token; if \
         the disk is as that guest left it, have an admin run \
         `paddock disk admit {name}`, and name the VM's other disks there too"
    )]
    LoadedGuest { name: String },
    /// Only in a cluster of format 3.
    #[error(
        "this hypervisor receives a running guest, which may be one that has lost {name} on {host}; \
         if it is not, have an admin run `paddock gateway readmit {host} --disk {name} --force`"
    )]
    MayBeReplaced { name: String, host: String },
    #[error("this gateway has too many clients to open {name}; close some")]
    TooManyClients { name: String },
    #[error(
        "disk {name} is unfinished, because its {} is still running or has died; wait for it, or else run `{}`",
        unfinished.command(),
        unfinished.remedy(name)
    )]
    Unfinished { name: String, unfinished: Unfinished },
    #[error(
        "disk {name} is in use on gateway {owner}, and an import, export or apply shares a disk with nobody"
    )]
    Exclusive { name: String, owner: String },
    #[error("{name} does not descend from a snapshot named {since}, or that has lost data")]
    NoAncestor { name: String, since: String },
    #[error(
        "this client may have had the dirty bitmap of {name} for an earlier snapshot named {since}, or has lost as \
         many bitmaps as can be remembered for it; start a new client, with a new name or token if it has one"
    )]
    NewerBase { name: String, since: String },
    #[error(
        "disk {name} is a mirror's standby, and admits no guest; see `paddock mirror promote` and `rehearse`"
    )]
    Standby { name: String },
    #[error(
        "{name} may have lost data, and admits no new client until an admin runs \
         `paddock disk acknowledge-loss {disk}`; to check it first, export it or clone it"
    )]
    MayHaveLostData { name: String, disk: String },
}

impl OpenError {
    /// Whether the gateway gives this refusal without having made sure that its view is current.
    pub fn may_come_of_an_old_view(&self) -> bool {
        match self {
            Self::NotFound { .. } | Self::NotAttachedHere { .. } | Self::NotTrusted { .. } => true,
            Self::Revoked { name, .. }
            | Self::TooManyKeys { name, .. }
            | Self::MayHaveLostData { name, .. } => name.contains('@'),
            _ => false,
        }
    }
}
