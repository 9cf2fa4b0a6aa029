//! The encoding of messages: a version byte, then postcard. Also the helpers that keep messages within their
//! size.

use paddock_membership::Event;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// No encoded [`Message`](crate::Message) or [`LivenessMessage`](crate::LivenessMessage) is longer.
pub const MAX_MESSAGE_BYTES: usize = 2 << 20;

const WIRE_VERSION: u8 = 9;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    #[error("it has format version {0}, and this program only version {WIRE_VERSION}; upgrade the older")]
    Version(u8),
    #[error("the bytes are malformed")]
    Malformed,
}

pub(crate) fn encode(value: &impl Serialize, frame: &mut Vec<u8>) {
    frame.push(WIRE_VERSION);
    postcard::to_io(value, frame).expect("writing to memory cannot fail");
}

pub(crate) fn decode<T: DeserializeOwned>(frame: &[u8]) -> Result<T, FormatError> {
    match frame {
        [WIRE_VERSION, body @ ..] => postcard::from_bytes(body).map_err(|_| FormatError::Malformed),
        [version, ..] => Err(FormatError::Version(*version)),
        [] => Err(FormatError::Malformed),
    }
}

/// Reads a field that was added at the very end of a message. Release 0.2.0 ignores it, and does not send it.
pub(crate) fn appended<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    rest: D,
) -> Result<T, D::Error> {
    T::deserialize(rest).or_else(|_| Ok(T::default()))
}

/// For what is kept in a file, and may be torn there.
pub(crate) fn encode_with_checksum(value: &impl Serialize, bytes: &mut Vec<u8>) {
    let start = bytes.len();
    encode(value, bytes);
    bytes.extend(xxh3_64(&bytes[start..]).to_le_bytes());
}

/// Ignores whatever follows the checksum.
pub(crate) fn decode_with_checksum<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Result<T, FormatError> {
    let (value, mut intact) = (decode(bytes)?, Vec::new());
    encode_with_checksum(&value, &mut intact);
    if bytes.starts_with(&intact) { Ok(value) } else { Err(FormatError::Malformed) }
}

/// The length of the value's encoding.
pub fn size_of(value: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("counting cannot fail")
}

/// Whether the voters accept an event of this size. They drop a larger one, because an entry that no message
/// can carry would stop the cluster.
pub fn fits_an_entry(event: &Event) -> bool {
    size_of(event) < MAX_MESSAGE_BYTES * 3 / 4
}

/// A predicate for `take_while` that is given each item's size, and accepts items until they add up to more
/// than `bytes`. It always accepts the first item, so that an oversized item cannot block a queue.
pub fn budget(bytes: usize) -> impl FnMut(usize) -> bool {
    let mut used = 0;
    move |size| {
        let first = used == 0;
        used += size;
        first || used <= bytes
    }
}
