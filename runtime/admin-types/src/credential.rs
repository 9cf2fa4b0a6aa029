//! Join tokens and revocations.

use std::collections::BTreeMap;

super::json! {
    #[derive(Copy)]
    pub enum Role {
        Node,
        Gateway,
        Admin,
    }

    #[serde(deny_unknown_fields)]
    pub struct NewToken {
        pub role: Role,
        /// The one name that may join with the token, even if that name is in use. If it is absent, any
        /// number of hosts may join, each under an unused name. An admin of that name keeps each limit that
        /// the request does not name.
        pub name: Option<String>,
        /// How long hosts can join with the token.
        pub lasts_seconds: u32,
        /// The admins who join with it can look, and change nothing.
        #[serde(default)]
        pub read_only: bool,
        /// The admins who join with it see and change only this project's disks.
        pub project: Option<String>,
    }

    /// A token with which hosts can still join.
    pub struct ListedToken {
        pub serial: u64,
        pub role: Role,
        pub name: Option<String>,
        pub read_only: bool,
        pub project: Option<String>,
        /// The admin who made it.
        pub made_by: String,
        /// In seconds since 1970.
        pub expires: u64,
    }

    /// A credential that has joined, run or used the API.
    pub struct ListedCredential {
        pub role: Role,
        pub name: String,
        pub serial: u64,
        pub read_only: bool,
        pub project: Option<String>,
        pub revoked: bool,
    }

    pub struct Token {
        /// A secret. `paddock join` reads it from standard input.
        pub token: String,
        /// Identifies the token, and is not secret. Every credential that is obtained with the token gets the
        /// same serial.
        #[serde(default)]
        pub serial: u64,
        /// In seconds since 1970.
        pub expires: u64,
    }

    /// Shuts out one subject, which is a role and a name.
    #[serde(deny_unknown_fields)]
    pub struct Revocation {
        pub role: Role,
        pub name: String,
        /// The highest serial that is revoked. If it is absent, all of the subject's credentials and tokens
        /// until now are revoked.
        pub through: Option<u64>,
    }

    /// A revocation that has taken effect.
    pub struct Revoked {
        pub role: Role,
        pub name: String,
        /// The highest serial that is revoked.
        pub through: Option<u64>,
        /// If a node was revoked, the other nodes that have yet to hear of that. It can still mislead those.
        pub unaware_nodes: Vec<String>,
    }

    /// What one node knows. It may be behind.
    pub struct KnownCredentials {
        /// No token, and no credential that the cluster has seen, has a higher serial.
        pub highest_serial: u64,
        pub revocations: Vec<Revocation>,
        /// For each `ROLE/NAME` among those, the lowest basis that its credentials may have.
        #[serde(default)]
        pub min_bases: BTreeMap<String, u64>,
    }
}

impl NewToken {
    pub fn new(role: Role, lasts_seconds: u32) -> Self {
        Self { role, name: None, lasts_seconds, read_only: false, project: None }
    }
}

impl From<Role> for paddock_credentials::Role {
    fn from(role: Role) -> Self {
        match role {
            Role::Node => Self::Node,
            Role::Gateway => Self::Gateway,
            Role::Admin => Self::Admin,
        }
    }
}

impl From<paddock_credentials::Role> for Role {
    fn from(role: paddock_credentials::Role) -> Self {
        match role {
            paddock_credentials::Role::Node => Self::Node,
            paddock_credentials::Role::Gateway => Self::Gateway,
            paddock_credentials::Role::Admin => Self::Admin,
        }
    }
}
