super::json! {
    #[derive(Copy)]
    pub enum Role {
        Node,
        Gateway,
        Admin,
    }

    pub struct NewToken {
        pub role: Role,
        /// The one name that may join, even if it is in use. Without it, any number of unused names may.
        pub name: Option<String>,
        pub lasts_seconds: u32,
    }

    pub struct Token {
        /// A secret. `paddock join` reads it from standard input.
        pub token: String,
        /// No secret. It names the token, and is the serial of every credential that the token obtains.
        #[serde(default)]
        pub serial: u64,
        /// In seconds since 1970.
        pub expires: u64,
    }

    pub struct Revocation {
        pub role: Role,
        pub name: String,
        /// The highest serial that is revoked. Without it: every credential and token made until now.
        pub through: Option<u64>,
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
