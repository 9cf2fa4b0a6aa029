//! Which drives are encrypted.

use paddock_state_base::{Feature, Format};
use serde::{Deserialize, Serialize};

/// Nodes get their keys, and encrypt the drives that they format.
pub const ENCRYPTED_DRIVES: Feature = Feature::since(Format::FOURTH);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Protection {
    /// The drive is plain, and its node has no key to encrypt it with.
    #[default]
    Keyless,
    Plain,
    Encrypted,
}
