//! The names by which a host knows an attachment. They follow from its token alone, so they outlast any restart, and a
//! controller that is left over from one attachment never joins the next.

use uuid::Uuid;
use xxhash_rust::xxh3::xxh3_128;

/// An NQN must contain a domain. This one is reserved, and so belongs to nobody else.
pub const NQN_PREFIX: &str = "nqn.2027-01.localhost.paddock:";

/// The subsystem's NVMe Qualified Name.
pub fn nqn_of(token: &str) -> String {
    format!("{NQN_PREFIX}{token}")
}

pub fn token_in(nqn: &str) -> Option<&str> {
    nqn.strip_prefix(NQN_PREFIX)
}

/// The namespace's UUID.
pub fn uuid_of(token: &str) -> Uuid {
    uuid::Builder::from_custom_bytes(xxh3_128(token.as_bytes()).to_be_bytes()).into_uuid()
}
