//! The encoding of the upgrade's own files: a checksum, and then the value.

use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    let body = postcard::to_stdvec(value).expect("encoding into memory cannot fail");
    [&xxh3_64(&body).to_le_bytes()[..], &body].concat()
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (checksum, body) = bytes.split_first_chunk()?;
    (*checksum == xxh3_64(body).to_le_bytes()).then(|| postcard::from_bytes(body).ok())?
}
