//! The encoding of the upgrade's own files: a checksum, and then the value.

use std::path::Path;
use std::{fs, io};

use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use crate::Error;

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    let body = postcard::to_stdvec(value).expect("encoding into memory cannot fail");
    [&xxh3_64(&body).to_le_bytes()[..], &body].concat()
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (checksum, body) = bytes.split_first_chunk()?;
    (*checksum == xxh3_64(body).to_le_bytes()).then(|| postcard::from_bytes(body).ok())?
}

/// Saves a record for other nodes. Its name includes its checksum, so that copying one node's folder over another's
/// never replaces a record by an older one.
pub(crate) fn share(folder: &Path, node: &str, extension: &str, value: &impl Serialize) -> Result<(), Error> {
    let bytes = encode(value);
    let path = folder.join(format!("{node}-{:016x}.{extension}", xxh3_64(&bytes)));
    fs::create_dir_all(folder)
        .and_then(|()| paddock_durable::sync_name(folder))
        .and_then(|()| paddock_durable::replace(&path, bytes))
        .map_err(Error::io(&path))
}

/// There are none in a folder that does not exist.
pub(crate) fn shared<T: DeserializeOwned>(folder: &Path, extension: &str) -> Result<Vec<T>, Error> {
    let entries = match fs::read_dir(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        entries => entries.and_then(Iterator::collect).map_err(Error::io(folder))?,
    };
    let mut paths = Vec::from_iter(entries.iter().map(fs::DirEntry::path));
    paths.retain(|path| path.extension().is_some_and(|it| it == extension));
    paths.sort();
    paths
        .into_iter()
        .map(|path| {
            let bytes = fs::read(&path).map_err(Error::io(&path))?;
            decode(&bytes).ok_or(Error::DamagedSummary(path))
        })
        .collect()
}
