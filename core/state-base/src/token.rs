//! The token by which an admin attaches a disk to a host.

use std::fmt;
use std::str::FromStr;

use paddock_types::Position;
use serde::{Deserialize, Serialize};

/// A key that an admin has issued. It is a fence and no secret, since `ps` shows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Token {
    /// With this, a command that is repeated late cannot bring a removed token back.
    pub issued: Position,
    pub random: [u8; 12],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("that is no attachment's token; `paddock attachment list` shows the tokens")]
pub struct BadToken;

impl Token {
    /// Stands between an export's name and a token, in the name that a client opens. No disk's name contains it.
    pub const SEPARATOR: char = '~';

    /// The name under which the token's client opens the export.
    pub fn export_name(self, export: &str) -> String {
        format!("{export}{}{self}", Self::SEPARATOR)
    }
}

impl fmt::Display for Token {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}-", self.issued.0)?;
        self.random.iter().try_for_each(|byte| write!(out, "{byte:02x}"))
    }
}

impl FromStr for Token {
    type Err = BadToken;

    fn from_str(text: &str) -> Result<Self, BadToken> {
        let (issued, random) = text.split_once('-').ok_or(BadToken)?;
        let issued = Position(issued.parse().map_err(|_| BadToken)?);
        let [_, _, _, _, random @ ..] = u128::from_str_radix(random, 16).map_err(|_| BadToken)?.to_be_bytes();
        let token = Self { issued, random };
        // A token that was cut short must not pass for one that has been removed.
        if token.to_string() == text { Ok(token) } else { Err(BadToken) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_has_exactly_one_spelling() {
        let token = Token { issued: Position(42), random: [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 255] };
        assert_eq!(token.export_name("web-1"), "web-1~42-000102030405060708090aff");
        assert_eq!("42-000102030405060708090aff".parse(), Ok(token));
        for text in ["", "42", "42-", "42-0102030405060708090aff", "042-000102030405060708090aff", "42-é"] {
            assert_eq!(text.parse::<Token>(), Err(BadToken), "{text}");
        }
    }
}
