//! The key of a node's drives, as a section of its credential's file or of a file of its own.

use std::path::Path;

use paddock_types::NodeKey;

use crate::{CredentialError, secret};

const LABEL: &str = "PADDOCK NODE KEY";

/// Reads either kind of file.
pub fn load(path: &Path) -> Result<NodeKey, CredentialError> {
    find(&secret::read(path)?)
        .ok_or_else(|| CredentialError::Malformed { path: path.to_owned(), expected: "node's key" })
}

pub fn save(key: NodeKey, path: &Path) -> Result<(), CredentialError> {
    secret::write(path, &section(key))
}

pub(crate) fn find(pem: &str) -> Option<NodeKey> {
    secret::find_section(pem, LABEL)?.try_into().ok().map(NodeKey)
}

pub(crate) fn section(key: NodeKey) -> String {
    secret::section(LABEL, &key.0)
}
