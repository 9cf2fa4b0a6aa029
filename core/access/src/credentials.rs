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

use imbl::OrdMap;
use paddock_state_base::{Feature, Format, Outcome, Refusal, TokenRefusal};
use paddock_topology::{GatewayMember, NodeCredentials};
use paddock_types::{GatewayId, NodeId, Position, Scope};
use serde::{Deserialize, Serialize};

use crate::node_revocations::NodeRevocations;
use crate::{AccessControl, ImportedCredentials, NODE_PREFIX};

/// An admin's credential gives no right to a host's disks, so a gateway's host may have one under its own name.
const ADMINS_SHARE_HOSTS_NAMES: Feature = Feature::since(Format::FOURTH);
/// A token for a known name keeps the limits of that name's latest credential.
const KEPT_LIMITS: Feature = Feature::since(Format::FIFTH);
/// A gateway's hello names its credential, and ends those of the host that it replaces.
pub const REPLACED_GATEWAYS: Feature = Feature::since(Format::FIFTH);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credentials {
    /// No token, and no credential that the log knows of, has a higher serial.
    highest_serial: u64,
    /// Each subject that has enrolled, run or used the admin API, with the serials and scopes that it had. There is none for one that
    /// only a token has named.
    subjects: OrdMap<String, OrdMap<u64, Scope>>,
    /// All tokens that were made, by serial.
    join_tokens: OrdMap<u64, JoinToken>,
    /// For each subject, the serial through which its credentials are revoked.
    revoked: OrdMap<String, u64>,
    /// For each subject, the last revocation of all its credentials.
    all_revoked: OrdMap<String, FullRevocation>,
    /// The entry that last added to `revoked`.
    last_revocation: Position,
    node_revocations: NodeRevocations,
    /// The serials of withdrawn tokens, as ranges from the key through the value.
    withdrawn: OrdMap<u64, u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct FullRevocation {
    position: Position,
    /// The highest serial just after it.
    min_basis: u64,
}

/// What a join token allows. The token itself is signed from this, and an enrolment goes by the token.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JoinToken {
    pub role: String,
    pub name: Option<String>,
    pub scope: Scope,
    /// The name of the admin who made it, and the serial of that credential.
    pub maker: (String, u64),
    /// In seconds since 1970.
    pub expires: u64,
}

impl JoinToken {
    /// The one subject that it admits, if it names one.
    pub(crate) fn subject(&self) -> Option<String> {
        self.name.as_ref().map(|name| format!("{}/{name}", self.role))
    }
}

/// A request for a credential, with a token whose signature and expiry the issuing node has checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enrolment {
    pub role: EnrolledAs,
    pub name: String,
    /// The role and the name, as a revocation names them.
    pub subject: String,
    /// The token's serial, which the credential gets too.
    pub serial: u64,
    /// The token was made for this very name, so its maker has accepted that the name may be in use.
    pub is_invited_by_name: bool,
    /// The serial of the credential that this one replaces, by its bearer's word. The log may never have seen it.
    pub replaces: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EnrolledAs {
    Node,
    Gateway,
    Admin,
}

impl Credentials {
    pub fn record_with(&mut self, subject: &str, serial: u64, scope: &Scope) {
        if self.subjects.get(subject).is_none_or(|known| !known.contains_key(&serial)) {
            self.subjects.entry(subject.to_owned()).or_default().insert(serial, scope.clone());
        }
        self.highest_serial = self.highest_serial.max(serial);
    }

    pub fn make_join_token(&mut self, token: JoinToken, clock: u64) {
        let serial = self.draw_serial(clock);
        if let Some(subject) = token.subject() {
            self.subjects.entry(subject).or_default();
        }
        self.join_tokens.insert(serial, token);
    }

    pub(crate) fn join_token(&self, serial: u64) -> Option<&JoinToken> {
        self.join_tokens.get(&serial)
    }

    /// Withdraws one token, or all that have been made.
    pub fn withdraw_join_tokens(&mut self, serial: Option<u64>) -> Outcome {
        let (from, through) = serial.map_or((0, self.highest_serial), |serial| (serial, serial));
        if serial.is_some_and(|serial| self.join_token(serial).is_none()) {
            return Err(Refusal::NoSuchJoinToken);
        }
        let last = self.withdrawn.entry(from).or_default();
        *last = through.max(*last);
        Ok(())
    }

    /// Leaves the subject only the credentials that are made from now on, whatever their serials.
    pub(crate) fn raise_basis(&mut self, subject: &str, position: Position) {
        self.all_revoked
            .insert(subject.to_owned(), FullRevocation { position, min_basis: self.highest_serial });
    }

    pub fn were_all_revoked_after(&self, subject: &str, position: Position) -> bool {
        self.all_revoked.get(subject).is_some_and(|last| last.position > position)
    }

    /// Only who is revoked, for an excerpt.
    pub fn revocations(&self) -> Self {
        let (highest_serial, subjects, join_tokens, withdrawn) = Default::default();
        Self { highest_serial, subjects, join_tokens, withdrawn, ..self.clone() }
    }

    pub fn revokes_the_same_as(&self, other: &Self) -> bool {
        self.last_revocation == other.last_revocation && self.all_revoked == other.all_revoked
    }

    pub(crate) fn node_revocations(&self) -> &NodeRevocations {
        &self.node_revocations
    }

    pub fn check_invariants(&self) {
        let mut serials = self
            .subjects
            .values()
            .flat_map(OrdMap::keys)
            .chain(self.join_tokens.keys())
            .chain(self.revoked.values());
        assert!(serials.all(|&serial| serial <= self.highest_serial), "a serial could be given out again");
        assert!(
            self.all_revoked.keys().all(|subject| self.revoked.contains_key(subject)),
            "a subject has a basis, but no revocation"
        );
    }
}

impl From<ImportedCredentials> for Credentials {
    fn from(import: ImportedCredentials) -> Self {
        let unlimited = |serials: Vec<u64>| -> OrdMap<u64, Scope> {
            serials.into_iter().map(|serial| (serial, Scope::default())).collect()
        };
        let full = |(subject, position, min_basis)| (subject, FullRevocation { position, min_basis });
        Self {
            highest_serial: import.highest_serial,
            subjects: import.subjects.into_iter().map(|(subject, all)| (subject, unlimited(all))).collect(),
            join_tokens: import.tokens.into_iter().collect(),
            revoked: import.revoked.into_iter().collect(),
            all_revoked: import.all_revoked.into_iter().map(full).collect(),
            last_revocation: import.last_revocation,
            node_revocations: NodeRevocations::imported(import.node_revocations),
            withdrawn: import.withdrawn.into_iter().collect(),
        }
    }
}

impl AccessControl {
    pub fn highest_serial(&self) -> u64 {
        self.credentials.highest_serial
    }

    /// The highest serial that the subject is known to have had, if the log knows the subject at all.
    pub fn serial_of(&self, subject: &str) -> Option<u64> {
        self.credentials.serial_of(subject)
    }

    /// The subject, serial and scope of each credential that the log knows of.
    pub fn known_credentials(&self) -> impl Iterator<Item = (&str, u64, &Scope)> {
        let subjects = self.credentials.subjects.iter();
        subjects.flat_map(|(subject, all)| {
            all.iter().map(move |(&serial, scope)| (subject.as_str(), serial, scope))
        })
    }

    /// Every token that was ever made, with its serial.
    pub fn join_tokens(&self) -> impl Iterator<Item = (u64, &JoinToken)> {
        self.credentials.join_tokens.iter().map(|(&serial, token)| (serial, token))
    }

    pub fn join_token(&self, serial: u64) -> Option<&JoinToken> {
        self.credentials.join_token(serial)
    }

    /// The token that is made if this one is asked for.
    pub(crate) fn with_kept_limits(&self, token: &JoinToken) -> JoinToken {
        let known = token.subject().and_then(|subject| self.credentials.subjects.get(&subject));
        let mut token = token.clone();
        if let Some((_, latest)) = known.and_then(OrdMap::get_max).filter(|_| self.has(KEPT_LIMITS)) {
            token.scope = token.scope.keeping(latest);
        }
        token
    }

    /// Whether the subject is known to have had exactly this serial.
    pub fn has_had_serial(&self, subject: &str, serial: u64) -> bool {
        self.credentials.subjects.get(subject).is_some_and(|serials| serials.contains_key(&serial))
    }

    /// The subject's credentials with a lower basis are revoked, whatever their serials.
    pub fn min_basis(&self, subject: &str) -> u64 {
        self.credentials.all_revoked.get(subject).map_or(0, |revocation| revocation.min_basis)
    }

    /// Enough for a serial that the log has given or recorded. Any other needs [`Self::check_caller`].
    pub fn is_revoked(&self, subject: &str, serial: u64) -> bool {
        self.credentials.revoked.get(subject).is_some_and(|&through| serial <= through)
    }

    /// Each subject that has revoked credentials, with the highest serial among them.
    pub fn revoked(&self) -> impl Iterator<Item = (&str, u64)> {
        self.credentials.revoked.iter().map(|(subject, &through)| (subject.as_str(), through))
    }

    /// A process that has not applied this entry may still be listening to somebody who is revoked.
    pub fn last_revocation(&self) -> Position {
        self.credentials.last_revocation
    }

    /// Refuses a caller whose credential was revoked.
    pub fn check_caller(&self, caller: Option<&Caller>) -> Outcome {
        match caller {
            Some(&Caller { ref subject, serial, basis, .. })
                if self.is_revoked(subject, serial) || basis < self.min_basis(subject) =>
            {
                Err(Refusal::Revoked { subject: subject.replace('/', " ") })
            }
            _ => Ok(()),
        }
    }

    pub fn is_join_token_withdrawn(&self, serial: u64) -> bool {
        self.credentials.withdrawn.range(..=serial).any(|(_, &through)| serial <= through)
    }

    /// Whether the token's bearer may have a credential.
    ///
    /// A name is an identity. So a token that names nobody must not admit its bearer under the name of a known
    /// process, whose disks it could then use. And no token admits a gateway under a node's name, which the gateway
    /// inside that node has.
    pub fn check_enrolment(&self, enrolment: &Enrolment) -> Result<(), TokenRefusal> {
        let &Enrolment { role, ref name, ref subject, serial, is_invited_by_name, .. } = enrolment;
        let is_host = self.member(NodeId::of(name)).is_some() || self.gateway(GatewayId::of(name)).is_some();
        let is_known = (is_host && !(role == EnrolledAs::Admin && self.has(ADMINS_SHARE_HOSTS_NAMES)))
            || (role == EnrolledAs::Admin && self.serial_of(subject) > Some(0));
        if self.is_join_token_withdrawn(serial) {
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

    /// The highest term that a node with this state takes from a message. A revoked node could otherwise use up all
    /// terms, by way of a voter that has not heard of the revocation.
    ///
    /// It can still bring that voter to this very term, and the others then follow. So the limit rises with each
    /// revocation, which leaves them room to elect a leader. That leader's first entry begins a later era.
    pub fn highest_credible_term(&self) -> u64 {
        let room = self.last_revocation().0.saturating_mul(TERMS_PER_POSITION);
        self.era().plus(MAX_UNSEEN_ERAS).next_term().saturating_add(room)
    }

    /// The log may not know a credential that was made from the authority's file. So a host that has started since its
    /// revocation counts as having a new one.
    pub fn check_host_is_not_revoked(&self, host: GatewayId) -> Outcome {
        self.check_host_has_credential(host, |subject, it| {
            self.credentials.were_all_revoked_after(subject, it.since)
        })
    }

    /// The check before a token is proposed. It also refuses an absent host whose credentials were revoked by their serials.
    pub fn check_host_can_return(&self, host: GatewayId) -> Outcome {
        self.check_host_has_credential(host, |_, gateway| !gateway.live)
    }

    /// Whether the host still counts as running, although every credential of it that the log knows is revoked.
    pub fn runs_without_known_credential(&self, host: GatewayId) -> bool {
        matches!(
            self.check_host_has_credential(host, |_, gateway| gateway.live),
            Err(Refusal::HostRevoked { .. })
        )
    }

    /// Refuses a host that `is_suspect`, if every credential of it that the log knows is revoked.
    fn check_host_has_credential(
        &self,
        host: GatewayId,
        is_suspect: impl Fn(&str, &GatewayMember) -> bool,
    ) -> Outcome {
        let gateway = self.gateway(host).ok_or(Refusal::NoSuchGateway)?;
        let subject = format!("{}/{}", if self.is_of_node(host) { "node" } else { "gateway" }, gateway.name);
        let is_revoked =
            is_suspect(&subject, gateway) && self.is_revoked(&subject, self.serial_of(&subject).unwrap_or(0));
        if is_revoked { Err(Refusal::HostRevoked { host: gateway.name.clone() }) } else { Ok(()) }
    }
}

/// More quorums than this are never forced without a node's hearing of any.
const MAX_UNSEEN_ERAS: u64 = 1 << 8;

/// Room for the elections that one may take, for each entry up to the last revocation.
const TERMS_PER_POSITION: u64 = 1 << 8;

impl NodeCredentials for Credentials {
    fn serial_of(&self, subject: &str) -> Option<u64> {
        self.subjects.get(subject).map(|serials| serials.get_max().map_or(0, |(serial, _)| *serial))
    }

    /// Another name that hashes to the same id, and is revoked through this serial.
    fn revoked_with_id_of(&self, name: &str, serial: u64) -> Option<&str> {
        let covering = self.revoked.iter().filter(|&(_, &through)| serial <= through);
        let mut names = covering.filter_map(|(subject, _)| subject.strip_prefix(NODE_PREFIX));
        names.find(|&other| other != name && NodeId::of(other) == NodeId::of(name))
    }

    /// Records that the subject has a credential with this serial.
    fn record(&mut self, subject: &str, serial: u64) {
        self.record_with(subject, serial, &Scope::default());
    }

    /// A serial above all that the log knows, and below those of all later tokens.
    fn draw_serial(&mut self, clock: u64) -> u64 {
        self.highest_serial = clock.max(self.highest_serial.saturating_add(1));
        self.highest_serial
    }

    /// `node` is the subject's name, if two histories must be compared for this revocation.
    fn revoke(&mut self, subject: &str, through: u64, node: Option<&str>, position: Position) {
        if self.revoked.get(subject).is_some_and(|&earlier| through <= earlier) {
            return;
        }
        if let Some(name) = node {
            self.node_revocations.record(position, name, through);
        }
        self.revoked.insert(subject.to_owned(), through);
        self.last_revocation = position;
        // A node that revokes its predecessors has the next serial itself.
        self.highest_serial = self.highest_serial.max(through.saturating_add(1));
    }
}

/// The credential under which a command was given.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caller {
    pub subject: String,
    pub serial: u64,
    /// The highest serial that the log was known to have reached when the credential was made.
    pub basis: u64,
    pub scope: Scope,
}
