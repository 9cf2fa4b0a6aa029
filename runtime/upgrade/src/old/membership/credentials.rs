//! Which credentials and join tokens count. Keys and certificates never enter the state: it knows only subjects and
//! serials.
//!
//! The log gives each token a serial above all that it knows, and a credential has its token's serial. So "every
//! serial until now" is a fact of the log, and no wrong clock can let a credential escape a revocation, or make a
//! revocation cover tokens that are made later. Serials also keep up with the clock, because a credential can be made
//! from the authority's file without the log, and has nothing else to go by.
//!
//! Such a credential can have any serial, and the log may never see it. So each credential also has a *basis*: the
//! highest serial that its maker knew the log to have reached. A revocation of all a subject's credentials raises
//! that serial, and leaves only those whose basis shows that they were made afterwards.

use crate::old::types::{GatewayId, NodeId, Position};
use imbl::{OrdMap, OrdSet};
use serde::Deserialize;

use crate::old::membership::node_revocations::NodeRevocations;
use crate::old::membership::{Caller, Outcome, Refusal, State};

#[derive(Clone, Default, PartialEq, Eq, Deserialize)]
pub(crate) struct Credentials {
    /// No token, and no credential that the log knows of, has a higher serial.
    pub(crate) highest_serial: u64,
    /// Each subject that has enrolled, run or used the admin API, with the serials that it had. There is none for one that
    /// only a token has named.
    pub(crate) subjects: OrdMap<String, OrdSet<u64>>,
    /// The serials of all tokens that were made.
    pub(crate) tokens: OrdSet<u64>,
    /// For each subject, the serial through which its credentials are revoked.
    pub(crate) revoked: OrdMap<String, u64>,
    /// For each subject, the last revocation of all its credentials.
    pub(crate) all_revoked: OrdMap<String, FullRevocation>,
    /// The entry that last added to `revoked`.
    pub(crate) last_revocation: Position,
    pub(crate) node_revocations: NodeRevocations,
    /// The serials of withdrawn tokens, as ranges from the key through the value.
    pub(crate) withdrawn: OrdMap<u64, u64>,
}

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
pub(crate) struct FullRevocation {
    pub(crate) position: Position,
    /// The highest serial just after it.
    pub(crate) min_basis: u64,
}

/// A request for a credential, with a token whose signature and expiry the issuing node has checked.
#[derive(Clone, PartialEq, Eq, Deserialize)]
pub(crate) struct Enrolment {
    pub(crate) role: EnrolledAs,
    pub(crate) name: String,
    /// The role and the name, as a revocation names them.
    pub(crate) subject: String,
    /// The token's serial, which the credential gets too.
    pub(crate) serial: u64,
    /// The token was made for this very name, so its maker has accepted that the name may be in use.
    pub(crate) is_invited_by_name: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
pub(crate) enum EnrolledAs {
    Node,
    Gateway,
    Admin,
}

/// Why a token does not admit its bearer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
pub(crate) enum TokenRefusal {
    Withdrawn,
    NameTaken,
    NameOfNode,
    Revoked,
    Used,
}

impl Credentials {
    /// Records that the subject has a credential with this serial.
    pub(crate) fn record(&mut self, subject: &str, serial: u64) {
        if self.subjects.get(subject).is_none_or(|known| !known.contains(&serial)) {
            self.subjects.entry(subject.to_owned()).or_default().insert(serial);
        }
        self.highest_serial = self.highest_serial.max(serial);
    }
}

impl State {
    pub(crate) fn highest_serial(&self) -> u64 {
        self.credentials.highest_serial
    }

    /// The highest serial that the subject is known to have had, if the log knows the subject at all.
    pub(crate) fn serial_of(&self, subject: &str) -> Option<u64> {
        self.credentials.subjects.get(subject).map(|serials| serials.get_max().copied().unwrap_or(0))
    }

    /// Whether a member with another name has the id that this name hashes to.
    pub(crate) fn collides_with_member(&self, name: &str) -> bool {
        self.member(NodeId::of(name)).is_some_and(|member| member.name != name)
    }

    /// The subject's credentials with a lower basis are revoked, whatever their serials.
    pub(crate) fn min_basis(&self, subject: &str) -> u64 {
        self.credentials.all_revoked.get(subject).map_or(0, |revocation| revocation.min_basis)
    }

    /// Enough for a serial that the log has given or recorded. Any other needs [`Self::check_caller`].
    pub(crate) fn is_revoked(&self, subject: &str, serial: u64) -> bool {
        self.credentials.revoked.get(subject).is_some_and(|&through| serial <= through)
    }

    /// Each subject that has revoked credentials, with the highest serial among them.
    pub(crate) fn revoked(&self) -> impl Iterator<Item = (&str, u64)> {
        self.credentials.revoked.iter().map(|(subject, &through)| (subject.as_str(), through))
    }

    /// Refuses a caller whose credential was revoked.
    pub(crate) fn check_caller(&self, caller: Option<&Caller>) -> Outcome {
        match caller {
            Some(&Caller { ref subject, serial, basis })
                if self.is_revoked(subject, serial) || basis < self.min_basis(subject) =>
            {
                Err(Refusal::Revoked { subject: subject.replace('/', " ") })
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn is_token_withdrawn(&self, serial: u64) -> bool {
        self.credentials.withdrawn.range(..=serial).any(|(_, &through)| serial <= through)
    }

    /// Whether the token's bearer may have a credential.
    ///
    /// A name is an identity. So a token that names nobody must not admit its bearer under the name of a known
    /// process, whose disks it could then use. And no token admits a gateway under a node's name, which the gateway
    /// inside that node has.
    pub(crate) fn check_enrolment(&self, enrolment: &Enrolment) -> Result<(), TokenRefusal> {
        let &Enrolment { role, ref name, ref subject, serial, is_invited_by_name } = enrolment;
        let is_known = self.member(NodeId::of(name)).is_some()
            || self.gateway(GatewayId::of(name)).is_some()
            || (role == EnrolledAs::Admin && self.serial_of(subject) > Some(0));
        if self.is_token_withdrawn(serial) {
            Err(TokenRefusal::Withdrawn)
        } else if (is_known && !is_invited_by_name)
            || (role == EnrolledAs::Node && self.collides_with_member(name))
        {
            Err(TokenRefusal::NameTaken)
        } else if role == EnrolledAs::Gateway && self.member_named(name).is_some() {
            Err(TokenRefusal::NameOfNode)
        } else if self.is_revoked(subject, serial) {
            Err(TokenRefusal::Revoked)
        } else if role == EnrolledAs::Node && self.serial_of(subject).is_some_and(|last| serial <= last) {
            // A new host shuts its predecessors out by their lower serials (voter-recovery rule).
            Err(TokenRefusal::Used)
        } else {
            Ok(())
        }
    }
}
