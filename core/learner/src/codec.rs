//! The encoding of messages: a version byte, which says [which encoding](paddock_types::encoding) follows. Also the
//! helpers that keep messages within their size.

use paddock_membership::{Event, Feature, Format, State};
use paddock_types::encoding;
pub use paddock_types::encoding::size_of;
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

/// No encoded [`Message`](crate::Message) or [`LivenessMessage`](crate::LivenessMessage) is longer.
pub const MAX_MESSAGE_BYTES: usize = 2 << 20;

const POSITIONAL_VERSION: u8 = 9;
const NUMBERED_VERSION: u8 = 10;
const NUMBERED_MESSAGES: Feature = Feature::since(Format::FOURTH);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    #[error(
        "it has format version {0}, and this program only versions {POSITIONAL_VERSION} and {NUMBERED_VERSION}; upgrade the older"
    )]
    Version(u8),
    #[error(
        "it is cut short, as the messages of release 0.2.0 are, which cannot run beside this one; \
         upgrade the whole cluster to 0.3.0 first, or stop every process of 0.2.0"
    )]
    CutShort,
    #[error("the bytes are malformed")]
    Malformed,
}

/// Which programs a message may reach.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Audience {
    /// Some may be of release 0.3.0, so the message goes without its added fields.
    #[default]
    Mixed,
    Upgraded,
}

impl Audience {
    pub(crate) fn of(state: &State) -> Self {
        // A state without voters is that of a process which knows nothing of its cluster yet.
        if state.voters().len() > 0 && state.has(NUMBERED_MESSAGES) { Self::Upgraded } else { Self::Mixed }
    }
}

pub(crate) fn encode(value: &impl Serialize, audience: Audience, frame: &mut Vec<u8>) {
    if audience == Audience::Upgraded && encoding::has_added(value) {
        encode_numbered(value, frame);
    } else {
        frame.push(POSITIONAL_VERSION);
        encoding::drop_added(value, frame);
    }
}

pub(crate) fn encode_numbered(value: &impl Serialize, frame: &mut Vec<u8>) {
    frame.push(NUMBERED_VERSION);
    encoding::append_numbered(value, frame);
}

pub(crate) fn decode<T: DeserializeOwned>(frame: &[u8]) -> Result<T, FormatError> {
    match frame {
        [POSITIONAL_VERSION, body @ ..] => postcard::from_bytes(body).map_err(|error| match error {
            postcard::Error::DeserializeUnexpectedEnd => FormatError::CutShort,
            _ => FormatError::Malformed,
        }),
        [NUMBERED_VERSION, body @ ..] => encoding::read_numbered(body).ok_or(FormatError::Malformed),
        [version, ..] => Err(FormatError::Version(*version)),
        [] => Err(FormatError::Malformed),
    }
}

/// For what is kept in a file, and may be torn there.
pub(crate) fn encode_with_checksum(value: &impl Serialize, bytes: &mut Vec<u8>) {
    let start = bytes.len();
    encode(value, Audience::Upgraded, bytes);
    bytes.extend(xxh3_64(&bytes[start..]).to_le_bytes());
}

/// Ignores whatever follows the checksum.
pub(crate) fn decode_with_checksum<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Result<T, FormatError> {
    let (value, mut intact) = (decode(bytes)?, Vec::new());
    encode_with_checksum(&value, &mut intact);
    if bytes.starts_with(&intact) { Ok(value) } else { Err(FormatError::Malformed) }
}

/// Whether the voters accept an event of this size. They drop a larger one, because an entry that no message
/// can carry would stop the cluster.
pub fn fits_an_entry(event: &Event) -> bool {
    // Another part of the same message may need the numbered encoding, which is the longer one.
    encoding::encode_numbered(event).len() < MAX_MESSAGE_BYTES * 3 / 4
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

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Report(u8, #[serde(default, with = "paddock_types::added")] u8);

    #[test]
    fn a_message_has_its_added_field_only_once_its_sender_s_cluster_has_format_4() {
        for (audience, version, added) in [(Audience::Mixed, 9, 0), (Audience::Upgraded, 10, 7)] {
            let mut frame = Vec::new();
            encode(&Report(1, 7), audience, &mut frame);
            assert_eq!((frame[0], decode(&frame)), (version, Ok(Report(1, added))));
        }
        let blank = crate::applied::Snapshot::blank().state;
        assert_eq!((blank.format(), Audience::of(&blank)), (Format::NEWEST, Audience::Mixed));
    }
}
