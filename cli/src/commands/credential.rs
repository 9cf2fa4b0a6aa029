//! `paddock token` and `paddock credential`.
//!
//! A secret is never an argument, which other users could see in the list of processes. It comes from a file or
//! from standard input.

use std::io::{self, IsTerminal};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use humantime::{format_duration, format_rfc3339_seconds};
use paddock_admin_client::{AdminConfig, Client, KnownSerials};
use paddock_admin_types::{Kind, ListedCredential, ListedToken, NewToken, Problem, Revocation};
use paddock_credentials::{Authority, Credential, Role, Scope, Serial, Token, secret};
use paddock_membership::ENCRYPTED_DRIVES;
use paddock_net::enrolment::{self, Admission, EnrolError, Zones};
use paddock_types::ClusterId;
use serde_json::json;

use crate::context::{Confirmation, Context, Outcome, failed};
use crate::format::{parse_address, parse_time, table};

#[derive(clap::Subcommand)]
#[command(after_help = "\
Examples:
  paddock token create | ssh host2 paddock join node --name n2 --address 10.0.0.2:7400 --capacity 10T
  paddock token create --role gateway --expires 1d
  paddock token create --role admin --project shop")]
pub(crate) enum TokenCommand {
    /// Print a token with which hosts can join until it expires
    Create {
        /// What its bearers become: node, gateway or admin
        #[arg(long, default_value = "node", value_parser = parse_role)]
        role: Role,
        /// Let only this name join, even if it is in use [default: any number of unused names]
        #[arg(long)]
        name: Option<String>,
        /// How long the token lasts
        #[arg(long, default_value = "1h", value_name = "TIME", value_parser = parse_time)]
        expires: Duration,
        #[command(flatten)]
        limits: Limits,
    },
    /// List the tokens with which hosts can still join
    List,
    /// End a token before it expires. Hosts that have joined with it stay
    #[command(after_help = "Example:\n  paddock token withdraw --all")]
    Withdraw {
        /// As `token create` printed it
        #[arg(required_unless_present = "all")]
        serial: Option<u64>,
        /// Every token made until now
        #[arg(long, conflicts_with = "serial")]
        all: bool,
    },
}

#[derive(clap::Subcommand)]
#[command(after_help = "\
Examples:
  paddock credential renew /etc/paddock/node.pem --issuer 10.0.0.1:7400
  paddock credential revoke gateway hv-17")]
pub(crate) enum Command {
    /// List the credentials that have joined, run or used the API
    List,
    /// Show whose a credential is, its serial, and when it expires
    Show { file: PathBuf },
    /// Give a credential a new key and a new expiry. A process that uses it needs no restart
    Renew {
        file: PathBuf,
        /// A node that keeps the authority
        #[arg(long, value_name = "IP[:PORT]", value_parser = parse_address)]
        issuer: SocketAddr,
    },
    /// Like renew, but with a token and a new serial, so that the old credential can be revoked
    Replace {
        file: PathBuf,
        #[command(flatten)]
        token: TokenSource,
    },
    /// Shut out a subject: refuse its credentials and tokens, and cut its connections
    Revoke {
        /// node, gateway or admin
        #[arg(value_parser = parse_role)]
        role: Role,
        name: String,
        /// Only serials up to this one [default: all until now]
        #[arg(long, value_name = "SERIAL")]
        through: Option<u64>,
        // Off by default, because a revocation of a mistyped name would report success and revoke nobody. It revokes
        // a credential that the cluster has no record of. Use it once the name and the role are checked. The gain was
        // not measured. See journal/bugs/revocation-of-nobody-reports-success.md.
        /// Even if the cluster does not know the subject or the serial
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        confirmation: Confirmation,
    },
    /// List the subjects whose credentials were revoked
    Revoked,
    /// Make a credential from the authority's file. It needs no quorum
    Issue {
        /// node, gateway or admin
        #[arg(value_parser = parse_role)]
        role: Role,
        name: String,
        /// Where to write it
        file: PathBuf,
        /// The cluster's signing key
        #[arg(long, default_value = "/etc/paddock/authority.pem", value_name = "FILE")]
        authority: PathBuf,
        // Off by default, because a node that answers alone may be a revoked one that lies. It gains a credential
        // while no other node answers. Use it only if that node is known to be honest. The gain was not measured. See
        // journal/bugs/unused-credential-escapes-revocation.md.
        /// Believe a node that answers alone, for a subject that was once revoked
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        limits: Limits,
    },
}

#[derive(clap::Args)]
pub(crate) struct Limits {
    // Off by default, because the first admins must be able to run the cluster. It keeps a mistake or a leak from
    // changing anything. Use it for monitoring and billing. See journal/projects.md.
    /// For an admin: let it look, and change nothing
    #[arg(long)]
    read_only: bool,
    /// For an admin: let it see and change only this project's disks
    #[arg(long, value_name = "NAME")]
    project: Option<String>,
}

impl Limits {
    /// These limits, and the others of the latest among the subject's `earlier` credentials, which come with their serials.
    fn keeping(self, earlier: impl IntoIterator<Item = (u64, Scope)>) -> Scope {
        let given = Scope { read_only: self.read_only, project: self.project };
        let (_, latest) = earlier.into_iter().max_by_key(|&(serial, _)| serial).unwrap_or_default();
        let kept = given.clone().keeping(&latest);
        if kept != given {
            remark!("this admin keeps its limit: {kept}; for one without that limit, choose another name");
        }
        kept
    }
}

/// The serial and limit of each credential of this admin that the cluster has seen.
fn listed_limits(client: &Client, name: &str) -> Outcome<Vec<(u64, Scope)>> {
    let listed = client.credentials()?.into_iter();
    let own = listed.filter(|it| Role::from(it.role) == Role::Admin && it.name == name);
    Ok(own.map(|it| (it.serial, Scope { read_only: it.read_only, project: it.project })).collect())
}

#[derive(clap::Args)]
pub(crate) struct TokenSource {
    /// A file of mode 0600 that holds the token [default: standard input]
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
}

/// Lets a node join while the cluster has no quorum, and so admits no token.
#[derive(clap::Args)]
pub(crate) struct IssuedCredential {
    /// Use this file from `paddock credential issue` instead of a token
    #[arg(long, value_name = "FILE", requires = "contacts", conflicts_with = "token_file")]
    credential: Option<PathBuf>,
    /// A node to join through, with --credential. May be repeated
    #[arg(long = "contact", value_name = "IP[:PORT]", value_parser = parse_address, requires = "credential")]
    contacts: Vec<SocketAddr>,
}

impl IssuedCredential {
    /// The node's credential and its contacts, if the operator gave them.
    pub(super) fn load(&self, name: &str, address: SocketAddr) -> Outcome<Option<Admission>> {
        let Some(file) = &self.credential else { return Ok(None) };
        let credential = load(file)?;
        if credential.identity().subject() != Role::Node.subject(name) {
            let message = format!("{} is for {}, not node {name}", file.display(), credential.identity());
            return Err(Problem::new(Kind::Invalid, "credential", message)
                .next(format!("paddock credential issue node {name} FILE")));
        }
        check_reachable(address, &self.contacts)?;
        Ok(Some(Admission {
            credential,
            contacts: self.contacts.clone(),
            zones: Zones::new(),
            pools: Vec::new(),
        }))
    }
}

impl TokenCommand {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        match self {
            Self::Create { role, name, expires, limits } => {
                let client = context.client()?;
                // Before format 5, the nodes keep no limit by themselves.
                let earlier = match (role, &name) {
                    (Role::Admin, Some(name)) => listed_limits(&client, name)?,
                    _ => Vec::new(),
                };
                let Scope { read_only, project } = limits.keeping(earlier);
                let lasts_seconds = expires.as_secs().try_into().unwrap_or(u32::MAX);
                let token = client.create_token(&NewToken {
                    role: role.into(),
                    name,
                    lasts_seconds,
                    read_only,
                    project,
                })?;
                context.show(&token, &token.token);
                let (lasts, serial) = (format_duration(expires), token.serial);
                remark!(
                    "this token lets hosts in for {lasts}, or until `paddock token withdraw {serial}`\n  \
                     next:  paddock join {role} --help"
                );
            }
            Self::List => {
                let tokens = context.client()?.tokens()?;
                let row = |ListedToken { serial, role, name, read_only, project, made_by, expires }| {
                    let expires =
                        format_rfc3339_seconds(SystemTime::UNIX_EPOCH + Duration::from_secs(expires));
                    let (role, limit) =
                        (Role::from(role).to_string(), Scope { read_only, project }.to_string());
                    [
                        serial.to_string(),
                        role,
                        name.unwrap_or("any".to_owned()),
                        limit,
                        made_by,
                        expires.to_string(),
                    ]
                };
                let header = ["SERIAL", "ROLE", "NAME", "LIMIT", "MADE BY", "EXPIRES"];
                context.show(&tokens, table(header, tokens.iter().cloned().map(row)));
            }
            Self::Withdraw { serial, .. } => {
                context.client()?.withdraw_tokens(serial)?;
                let which = serial.map_or("every token".to_owned(), |serial| format!("token {serial}"));
                context.show(&json!({ "serial": serial }), format!("withdrew {which}"));
            }
        }
        Ok(())
    }
}

impl Command {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        match self {
            Self::List => list(context)?,
            Self::Show { file } => show(context, &load(&file)?),
            Self::Renew { file, issuer } => {
                let old = load(&file)?;
                let new = enrolment::renew(&old, issuer).map_err(not_enrolled)?;
                save(context, &new.or_node_key_of(&old), &file)?;
            }
            Self::Replace { file, token } => {
                let old = load(&file)?;
                let Admission { credential: new, .. } =
                    token.enrol(old.identity().role, &old.identity().name, Some(old.identity().serial.0))?;
                if new.authority() != old.authority() {
                    return Err(Problem::new(
                        Kind::Invalid,
                        "bad_token",
                        "the token is from another cluster",
                    ));
                }
                if new.identity().serial <= old.identity().serial {
                    return Err(Problem::new(
                        Kind::Invalid,
                        "bad_token",
                        "the token is no newer than the credential",
                    )
                    .because("revoking the old key would revoke the new one too")
                    .next("paddock token create"));
                }
                save(context, &new.or_node_key_of(&old), &file)?;
                let old = old.identity();
                remark!("  next:  paddock credential revoke {old} --through {}", old.serial.0);
            }
            Self::Revoke { role, name, through, force, confirmation } => {
                let risk = format!(
                    "If {role} {name} uses such a credential, it is cut off at once. This cannot be undone."
                );
                confirmation.ask(risk, &name)?;
                let revocation =
                    context.client()?.revoke(&Revocation { role: role.into(), name, through }, force)?;
                context.show(&revocation, format!("revoked {role} {}", revocation.name));
                if !revocation.unaware_nodes.is_empty() {
                    remark!(
                        "these nodes have not heard of that, so the revoked credential can still mislead them: {}\n  \
                         next:  keep its holder off the cluster's network until `paddock wait` has returned",
                        crate::format::list(&revocation.unaware_nodes)
                    );
                }
            }
            Self::Revoked => {
                let revocations = context.client()?.revocations()?;
                let line = |Revocation { role, name, through }: &Revocation| {
                    format!("{} {name}, through serial {}\n", Role::from(*role), through.unwrap_or_default())
                };
                let lines: String = revocations.iter().map(line).collect();
                context.show(&revocations, if lines.is_empty() { "nobody has been revoked" } else { &lines });
            }
            Self::Issue { role, name, file, authority, force, limits } => {
                let authority = Authority::load(&authority).map_err(failed("credential"))?;
                let client = client_of(context, &authority);
                let known = client.as_ref().and_then(|client| client.serials_for(&role.subject(&name)));
                let mut earlier = match (role, &client) {
                    (Role::Admin, Some(client)) if known.is_some() && has_quorum(client) => {
                        listed_limits(client, &name)?
                    }
                    _ => Vec::new(),
                };
                let replaced = Credential::load(&file).ok().filter(|_| role == Role::Admin);
                earlier.extend(replaced.map(|old| (old.identity().serial.0, old.identity().scope.clone())));
                let scope = limits.keeping(earlier);
                let basis = known.map_or(Ok(0), |known| basis_from(known, force))?;
                // A slow clock must not make the new credential look older than the subject's others.
                let serial = Serial::now().max(Serial(known.map_or(0, |it| it.highest.saturating_add(1))));
                let credential = authority.issue_after(role, &name, serial, Serial(basis), &scope);
                let credential = credential.map_err(failed("credential"))?;
                check_replaceable(&file, &credential)?;
                let had_key = Credential::load(&file).is_ok_and(|old| old.node_key().is_some());
                let is_too_early = role == Role::Node
                    && !had_key
                    && known.and(client.as_ref()).is_some_and(lacks_encryption);
                let credential = if is_too_early { credential.without_node_key() } else { credential };
                save(context, &credential, &file)?;
                if known.is_none() {
                    remark!(
                        "no node answered, so this credential does not work if {role} {name} was ever revoked\n  \
                         next:  in that case, issue it again with PADDOCK_CONFIG set, while a node runs"
                    );
                }
            }
        }
        Ok(())
    }
}

impl TokenSource {
    /// Trades the token for a credential, and for the addresses of some nodes. The cluster notes the serial that
    /// it `replaces`, so that a revocation through that is not taken for a mistyped one.
    pub(super) fn enrol(&self, role: Role, name: &str, replaces: Option<u64>) -> Outcome<Admission> {
        enrolment::enrol(&self.token(role)?, name, replaces).map_err(not_enrolled)
    }

    /// As [`enrol`](Self::enrol). The address and the cluster are checked first, since a token admits a node's name only
    /// once.
    pub(super) fn enrol_node(
        &self,
        name: &str,
        address: SocketAddr,
        check_cluster: &dyn Fn(ClusterId, Option<&str>) -> Outcome,
    ) -> Outcome<Admission> {
        let token = self.token(Role::Node)?;
        check_reachable(address, &[token.invitation.issuer])?;
        check_cluster(token.authority.cluster(), token.invitation.name.as_deref())?;
        enrolment::enrol(&token, name, None).map_err(not_enrolled)
    }

    fn token(&self, role: Role) -> Outcome<Token> {
        let token: Token =
            self.read()?.parse().map_err(|error| Problem::from_error(Kind::Invalid, "bad_token", &error))?;
        if token.invitation.role != role {
            let message = format!("the token is for the role {}, not {role}", token.invitation.role);
            return Err(Problem::new(Kind::Invalid, "bad_token", message)
                .next(format!("paddock token create --role {role}")));
        }
        Ok(token)
    }

    fn read(&self) -> Outcome<String> {
        match &self.token_file {
            Some(file) => secret::read(file).map_err(failed("bad_token")),
            None if io::stdin().is_terminal() => {
                _ = io::Write::write_all(&mut io::stderr(), b"Paste the token (it is not shown): ");
                console::Term::stderr().read_secure_line().map_err(failed("bad_token"))
            }
            None => io::read_to_string(io::stdin()).map_err(failed("bad_token")),
        }
    }
}

/// Debian gives a host's own name a loopback address, so a script that looks that name up passes one.
fn check_reachable(address: SocketAddr, nodes: &[SocketAddr]) -> Outcome {
    match nodes.iter().find(|node| address.ip().is_loopback() && !node.ip().is_loopback()) {
        None => Ok(()),
        Some(node) => {
            let message =
                format!("{} is a loopback address, which the node at {node} cannot reach", address.ip());
            Err(Problem::new(Kind::Invalid, "bad_address", message).next("ip -brief address"))
        }
    }
}

/// Too high a basis would let the credential outlive its revocation, and this host's clock is no sure bound. So a node
/// that answers alone supplies one only where it is needed, and only on the operator's word.
fn basis_from(known: KnownSerials, force: bool) -> Outcome<u64> {
    if !known.is_unconfirmed || (known.was_revoked && force) {
        Ok(known.highest)
    } else if known.was_revoked {
        Err(Problem::new(Kind::Unsafe, "lone_node", "no credential was issued")
            .because("the subject was once revoked, and no second node confirms the one that says so")
            .next("start another node; or check this host's clock, and add --force"))
    } else {
        Ok(0)
    }
}

/// A node with a key would encrypt its new drives, which the cluster's earlier release cannot open.
fn lacks_encryption(client: &Client) -> bool {
    client.status().is_ok_and(|status| status.format < ENCRYPTED_DRIVES.format().0)
}

fn has_quorum(client: &Client) -> bool {
    client.status().is_ok_and(|status| status.quorum)
}

fn client_of(context: &Context, authority: &Authority) -> Option<Client> {
    // The configured admin may be the one who is locked out, and any fixed name may have been revoked.
    let credential = authority.issue(Role::Admin, &format!("authority-{}", Serial::now().0)).ok()?;
    Client::new(AdminConfig::load(context.config()).ok()?, credential).ok()
}

/// The file could otherwise be the authority's, which is the cluster's only signing key.
fn check_replaceable(file: &Path, new: &Credential) -> Outcome {
    let is_earlier = |old: Credential| {
        old.cluster() == new.cluster() && old.identity().subject() == new.identity().subject()
    };
    if !file.exists() || Credential::load(file).is_ok_and(is_earlier) {
        return Ok(());
    }
    let message = format!("{} exists, and is no credential of that role, name and cluster", file.display());
    Err(Problem::new(Kind::Conflict, "file_exists", message).next("name a new file"))
}

fn list(context: &Context) -> Outcome {
    let credentials = context.client()?.credentials()?;
    let row = |ListedCredential { role, name, serial, read_only, project, revoked }| {
        let state = if revoked { "revoked" } else { "valid" }.to_owned();
        [
            Role::from(role).to_string(),
            name,
            serial.to_string(),
            Scope { read_only, project }.to_string(),
            state,
        ]
    };
    let header = ["ROLE", "NAME", "SERIAL", "LIMIT", "STATE"];
    context.show(&credentials, table(header, credentials.iter().cloned().map(row)));
    Ok(())
}

fn load(file: &Path) -> Outcome<Credential> {
    Credential::load(file).map_err(failed("credential"))
}

fn save(context: &Context, credential: &Credential, file: &Path) -> Outcome {
    credential.save(file).map_err(failed("credential"))?;
    show(context, credential);
    Ok(())
}

fn show(context: &Context, credential: &Credential) {
    let (identity, cluster) = (credential.identity(), credential.authority().to_string());
    let (serial, expires) = (identity.serial.0, format_rfc3339_seconds(identity.expires).to_string());
    context.show(
        &json!({ "role": identity.role, "name": identity.name, "serial": serial, "expires": expires, "cluster": cluster,
            "read_only": identity.scope.read_only, "project": identity.scope.project }),
        format!("{identity}\n  serial:   {serial}\n  expires:  {expires}\n  cluster:  {cluster}\n  limit:    {}", identity.scope),
    );
}

fn not_enrolled(error: EnrolError) -> Problem {
    match error {
        EnrolError::Unreachable { .. } => Problem::from_error(Kind::Unreachable, "no_issuer", &error),
        EnrolError::Refused { .. } | EnrolError::Credential(_) => {
            Problem::from_error(Kind::Failed, "not_enrolled", &error)
        }
    }
}

fn parse_role(name: &str) -> Result<Role, &'static str> {
    Role::named(name).ok_or("use node, gateway or admin")
}
