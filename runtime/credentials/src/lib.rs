//! The cluster's public key infrastructure: its [`Authority`], the [`Credential`]s that the authority issues, and
//! the [`Token`]s with which a new host asks for one.
//!
//! A credential names one [`Identity`]. This crate only authenticates: what each role may do is decided where a
//! request arrives. Secrets are read from and written to files only through [`secret`].

mod authority;
mod credential;
mod identity;
pub mod node_key;
mod request_signature;
mod revoked_nodes;
pub mod secret;
mod tls;
mod token;
mod web_token;

use std::io;
use std::path::PathBuf;

pub use authority::{Authority, Fingerprint};
pub use credential::{CertificateRequest, Credential, IssuedCertificate};
pub use identity::{Identity, Role, Serial, check_name};
pub use paddock_types::Scope;
pub use request_signature::SignedRequest;
pub use revoked_nodes::{MIN_VOTERS_FOR_TWO_WITNESSES, RevokedNode, RevokedNodes, Testimony};
pub use tls::{Denied, NODE_HOST_NAME, pinned_client_config, provider};
pub use token::{Invitation, Token, TokenError};
pub use web_token::{WebTokenError, WebTokenVerifier};

#[derive(Debug, thiserror::Error)]
pub enum CredentialError {
    #[error("cannot read {path}: {source}")]
    Read { path: PathBuf, source: io::Error },
    #[error("cannot write {path}: {source}")]
    Write { path: PathBuf, source: io::Error },
    #[error("refusing to use {path}: it holds a secret, but others can open it\n  next:  chmod 600 {path}")]
    Exposed { path: PathBuf },
    #[error("{path} is not a Paddock {expected}")]
    Malformed { path: PathBuf, expected: &'static str },
    #[error("the certificate does not name a Paddock role and name")]
    NoIdentity,
    #[error("only an admin's credential can be read-only, or limited to a project")]
    LimitedHost,
    #[error(
        "{0:?} is not a valid name\n  \
         next:  use 1 to 63 letters, digits, '.', '_' or '-', starting with a letter or digit"
    )]
    BadName(String),
    #[error("cannot make a certificate: {0}")]
    Certificate(#[from] rcgen::Error),
    #[error("the key and certificates do not belong together: {0}")]
    Mismatched(#[from] rustls::Error),
}
