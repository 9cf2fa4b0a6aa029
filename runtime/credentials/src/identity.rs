//! What a certificate says about its subject.

use std::fmt;
use std::time::{Duration, SystemTime};

use paddock_types::{GatewayId, NodeId, Peer, Scope, is_plain_name};
use serde::{Deserialize, Serialize};
use x509_parser::der_parser::Oid;
use x509_parser::prelude::{FromDer, X509Certificate};

use crate::CredentialError;

/// X.520's `generationQualifier`, the part of a certificate's subject that holds [`Identity::basis`].
pub(crate) const BASIS_ATTRIBUTE: [u64; 4] = [2, 5, 4, 44];
/// X.520's `title`. A certificate that has it is [read-only](Scope::read_only). Its organization is its project.
pub(crate) const READ_ONLY_ATTRIBUTE: [u64; 4] = [2, 5, 4, 12];
const EXPIRY_WARNING: Duration = Duration::from_secs(31 * 24 * 60 * 60);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    pub role: Role,
    pub name: String,
    pub serial: Serial,
    /// The highest serial that the cluster's log was known to have reached when the credential was made. No clock
    /// enters into it, so it shows whether the credential is older than a revocation.
    pub basis: Serial,
    pub expires: SystemTime,
    pub scope: Scope,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Stores data, may be a voter, and is a gateway too.
    Node,
    /// Attaches disks, reads and writes them, and nothing else.
    Gateway,
    /// Uses the admin API, and nothing else.
    Admin,
}

/// Orders credentials and tokens by age. The cluster's log gives it, and it is at least the time in microseconds
/// since 1970.
///
/// A renewed credential keeps its serial. So revoking a subject's serials up to the present also covers every
/// renewal that a thief has made, and every join token that is still unused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Serial(pub u64);

impl Identity {
    /// Reads a certificate without verifying it.
    pub fn of(certificate: &[u8]) -> Result<Self, CredentialError> {
        let read = || {
            let (_, certificate) = X509Certificate::from_der(certificate).ok()?;
            let subject = certificate.subject();
            let expires = certificate.validity().not_after.timestamp().try_into().ok()?;
            let attribute = Oid::from(&BASIS_ATTRIBUTE).ok()?;
            let basis = subject.iter_by_oid(&attribute).next();
            let project = subject.iter_organization().next().map(|it| it.as_str().map(str::to_owned));
            let read_only = subject.iter_by_oid(&Oid::from(&READ_ONLY_ATTRIBUTE).ok()?).next().is_some();
            Some(Self {
                scope: Scope { read_only, project: project.transpose().ok()? },
                basis: Serial(basis.map_or(Some(0), |basis| basis.as_str().ok()?.parse().ok())?),
                role: Role::named(subject.iter_organizational_unit().next()?.as_str().ok()?)?,
                name: subject.iter_common_name().next()?.as_str().ok()?.to_owned(),
                serial: Serial(u64::from_be_bytes(*certificate.raw_serial().last_chunk()?)),
                expires: SystemTime::UNIX_EPOCH + Duration::from_secs(expires),
            })
        };
        read().ok_or(CredentialError::NoIdentity)
    }

    /// Whether it is time to warn that the credential will expire.
    pub fn expires_soon(&self) -> bool {
        self.expires < SystemTime::now() + EXPIRY_WARNING
    }

    /// The name under which the cluster's state records a revocation.
    pub fn subject(&self) -> String {
        self.role.subject(&self.name)
    }

    /// The process that this identity stands for. `None` for an admin, who does not follow the log.
    pub fn peer(&self) -> Option<Peer> {
        match self.role {
            Role::Node => Some(Peer::Node(NodeId::of(&self.name))),
            Role::Gateway => Some(Peer::Gateway(GatewayId::of(&self.name))),
            Role::Admin => None,
        }
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.role, self.name)
    }
}

impl Role {
    pub fn name(self) -> &'static str {
        match self {
            Self::Node => "node",
            Self::Gateway => "gateway",
            Self::Admin => "admin",
        }
    }

    pub fn check_scope(self, scope: &Scope) -> Result<(), CredentialError> {
        if scope.is_limited() && self != Self::Admin { Err(CredentialError::LimitedHost) } else { Ok(()) }
    }

    /// See [`Identity::subject`].
    pub fn subject(self, name: &str) -> String {
        format!("{self}/{name}")
    }

    /// Undoes [`Self::subject`].
    pub fn of_subject(subject: &str) -> Option<(Self, &str)> {
        let (role, name) = subject.split_once('/')?;
        Some((Self::named(role)?, name))
    }

    pub fn named(name: &str) -> Option<Self> {
        [Self::Node, Self::Gateway, Self::Admin].into_iter().find(|role| role.name() == name)
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl Serial {
    /// Of the credentials that a cluster is founded with. Every revocation covers it, whatever the clocks say.
    pub const FIRST: Self = Self(1);

    pub fn now() -> Self {
        Self(since_1970(SystemTime::now()).as_micros().try_into().unwrap_or(u64::MAX))
    }
}

pub(crate) fn since_1970(time: SystemTime) -> Duration {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
}

/// Checks that the cluster will accept the name, and that it fits into a certificate's common name.
pub fn check_name(name: &str) -> Result<(), CredentialError> {
    if is_plain_name(name) && name.len() <= 63 {
        Ok(())
    } else {
        Err(CredentialError::BadName(name.to_owned()))
    }
}
