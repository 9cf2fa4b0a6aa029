//! NBD URIs, in the forms that QEMU and libnbd accept without TLS.

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;

const DEFAULT_PORT: u16 = 10809;

/// Where an export is: `nbd://HOST[:PORT]/EXPORT` or `nbd+unix:///EXPORT?socket=PATH`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Uri {
    pub address: Address,
    pub export: String,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Address {
    Unix(PathBuf),
    Tcp { host: String, port: u16 },
}

#[derive(Debug, thiserror::Error)]
#[error("`{0}` is not an NBD URI; write nbd://HOST[:PORT]/EXPORT or nbd+unix:///EXPORT?socket=PATH")]
pub struct UriError(String);

impl Uri {
    pub fn unix(socket: impl Into<PathBuf>, export: impl Into<String>) -> Self {
        Self { address: Address::Unix(socket.into()), export: export.into() }
    }

    fn parse(text: &str) -> Option<Self> {
        let decode = |part| percent_encoding::percent_decode_str(part).decode_utf8().ok().map(String::from);
        if let Some(rest) = text.strip_prefix("nbd+unix://") {
            let (path, query) = rest.split_once('?')?;
            let export = if path.is_empty() { path } else { path.strip_prefix('/')? };
            let socket = query.split('&').find_map(|pair| pair.strip_prefix("socket="))?;
            return Some(Self::unix(decode(socket)?, decode(export)?));
        }
        let rest = text.strip_prefix("nbd://")?;
        let (authority, export) = rest.split_once('/').unwrap_or((rest, ""));
        let (host, port) = match authority.rsplit_once(':') {
            Some((host, port)) if !port.ends_with(']') => (host, port.parse().ok()?),
            _ => (authority, DEFAULT_PORT),
        };
        let host = Some(host.trim_matches(['[', ']'])).filter(|host| !host.is_empty())?.to_owned();
        Some(Self { address: Address::Tcp { host, port }, export: decode(export)? })
    }
}

impl FromStr for Uri {
    type Err = UriError;

    fn from_str(text: &str) -> Result<Self, UriError> {
        Self::parse(text).ok_or_else(|| UriError(text.to_owned()))
    }
}

impl fmt::Display for Uri {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let export = &self.export;
        match &self.address {
            Address::Unix(socket) => write!(f, "nbd+unix:///{export}?socket={}", socket.display()),
            Address::Tcp { host, port } if host.contains(':') => write!(f, "nbd://[{host}]:{port}/{export}"),
            Address::Tcp { host, port } => write!(f, "nbd://{host}:{port}/{export}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_form_is_read_and_printed_in_full() {
        for (text, printed) in [
            ("nbd+unix:///web%401?socket=/run/a.sock", "nbd+unix:///web@1?socket=/run/a.sock"),
            ("nbd+unix://?socket=a", "nbd+unix:///?socket=a"),
            ("nbd://localhost", "nbd://localhost:10809/"),
            ("nbd://[::1]/web", "nbd://[::1]:10809/web"),
            ("nbd://127.0.0.1:99/web", "nbd://127.0.0.1:99/web"),
        ] {
            assert_eq!(text.parse::<Uri>().unwrap().to_string(), printed);
        }
    }

    #[test]
    fn anything_else_is_refused() {
        for text in ["web", "nbds://host/web", "nbd:///web", "nbd://host:x/web", "nbd+unix:///web"] {
            assert!(text.parse::<Uri>().is_err(), "{text}");
        }
    }
}
