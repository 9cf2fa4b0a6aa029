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
        "{name} was changed, taken or removed since this client had it, so it may not reconnect; start a new client \
         or ask for `{name}/NEW-CLIENT-NAME`, or if this one is no hypervisor and has no name, have an admin let it back in \
         with `paddock gateway readmit {host} --disk {name} --force`"
    )]
    Revoked { name: String, host: String },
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
        "this client has had another disk or snapshot as {name}, before a forced quorum undid some changes; \
         give that its name back, or start a new client"
    )]
    AnotherDisk { name: String },
    #[error(
        "this VM may have had another disk as {name}, before a forced quorum undid some changes; \
         start it again, or open that disk once with another client"
    )]
    MayHaveHadAnother { name: String },
    #[error(
        "this hypervisor receives a running guest, which may be one that has lost {name} on {host}; \
         if it is not, have an admin run `paddock gateway readmit {host} --disk {name}{}",
        if *.needs_force { " --force`" } else { "`, and finish the upgrade if that is not enough" }
    )]
    MayBeReplaced { name: String, host: String, needs_force: bool },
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
}

impl OpenError {
    /// Whether the gateway gives this refusal without having made sure that its view is current.
    pub fn may_come_of_an_old_view(&self) -> bool {
        match self {
            Self::NotFound { .. } | Self::NotAttachedHere { .. } | Self::NotTrusted { .. } => true,
            Self::Revoked { name, .. } | Self::TooManyKeys { name, .. } => name.contains('@'),
            _ => false,
        }
    }
}
