//! Join tokens: one line of text with which a new host can ask for a credential, until it expires.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;
use std::time::SystemTime;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use paddock_types::Scope;
use ring::hmac;
use serde::{Deserialize, Serialize};

use crate::{Authority, Fingerprint, Role, Serial};

const PREFIX: &str = "paddock1-";

/// A join token. It is a secret, so it has no `Display`, and its `Debug` leaves out the signature.
#[derive(Clone, Serialize, Deserialize)]
pub struct Token {
    pub invitation: Invitation,
    /// The joining host sends the token only to a node that this authority has certified, so an impostor
    /// cannot collect it.
    pub authority: Fingerprint,
    signature: Vec<u8>,
}

/// What a token allows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invitation {
    pub role: Role,
    /// The one name that may enrol, even if it is in use. With `None`, any number of hosts may enrol, each
    /// under an unused name.
    pub name: Option<String>,
    /// Every credential that is obtained with the token gets this serial.
    pub serial: Serial,
    /// The subject and the serial of the admin who made the token. It is void once that credential is revoked.
    pub maker: (String, Serial),
    pub expires: SystemTime,
    /// A node that keeps the authority.
    pub issuer: SocketAddr,
    pub scope: Scope,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum TokenError {
    #[error("this is not a Paddock token; check that all of it was copied")]
    Malformed,
    #[error("this cluster did not issue the token")]
    Forged,
    #[error("the token has expired\n  next:  paddock token create")]
    Expired,
}

impl Authority {
    /// Signs a token that allows what the invitation says.
    pub fn invite(&self, invitation: Invitation) -> Token {
        let signature = hmac::sign(&self.token_key(), &encode(&invitation)).as_ref().to_vec();
        Token { invitation, authority: self.fingerprint(), signature }
    }

    /// Returns what the token allows, if this authority signed it and it has not expired.
    pub fn verify_token<'a>(&self, token: &'a Token, now: SystemTime) -> Result<&'a Invitation, TokenError> {
        let signed = postcard::to_stdvec(&token.invitation).map_err(|_| TokenError::Malformed)?;
        hmac::verify(&self.token_key(), &signed, &token.signature).map_err(|_| TokenError::Forged)?;
        if now < token.invitation.expires { Ok(&token.invitation) } else { Err(TokenError::Expired) }
    }
}

impl Token {
    /// The text to hand to the new host.
    pub fn reveal(&self) -> String {
        format!("{PREFIX}{}", URL_SAFE_NO_PAD.encode(encode(self)))
    }
}

impl FromStr for Token {
    type Err = TokenError;

    fn from_str(text: &str) -> Result<Self, TokenError> {
        // Mail programs and terminals wrap a line of this length.
        let text: String =
            text.trim_start_matches(crate::secret::BYTE_ORDER_MARK).split_whitespace().collect();
        let bytes = text.strip_prefix(PREFIX).and_then(|text| URL_SAFE_NO_PAD.decode(text).ok());
        bytes.and_then(|bytes| postcard::from_bytes(&bytes).ok()).ok_or(TokenError::Malformed)
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Token").field("invitation", &self.invitation).finish_non_exhaustive()
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("a token expires after 1970")
}
