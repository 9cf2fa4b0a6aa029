//! The two encodings of the replicated state, of events and of control messages.
//!
//! The *positional* encoding is postcard, and formats 2 and 3 have no other. It has no room for a later field.
//! The *numbered* encoding is postbag's slim one. Each struct says how many fields it has, and how long they are. So a
//! reader gives a missing field its default, and skips one that it does not know. A field's number is its place in
//! its struct, and a variant's its place in its enum.
//!
//! Older programs must understand whatever they can, so most values are numbered only while an
//! [added field](crate::added) is set in them. journal/format-4.md has the measurements.

use postbag::cfg::{Slim, Version};
use postcard::ser_flavors::{Flavor, Size};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::added::{DROP, KEEP, KEEP_FORMAT_4};
use crate::numbered_reader;

/// Stored data needs this version of the library's encoding, whichever later ones it gets.
pub(crate) const NUMBERED: Slim = Slim::new().with_version(Version::Postbag1).with_header(false);
/// No positional value begins like this, unless with a `u128`. It is a number that overflows, so an older program
/// refuses what follows.
const NUMBERED_PREFIX: [u8; 10] = [0xff; 10];

/// The length of the value's positional encoding. `None` if an added field is set in it.
fn positional_size(value: &impl Serialize) -> Option<usize> {
    postcard::serialize_with_flavor(value, Size::default()).ok()
}

/// Whether an added field is set anywhere in the value.
pub fn has_added(value: &impl Serialize) -> bool {
    positional_size(value).is_none()
}

/// The length of what [`encode`] returns.
pub fn size_of(value: &impl Serialize) -> usize {
    positional_size(value).unwrap_or_else(|| encode_numbered(value).len())
}

/// The positional encoding, unless that would lose something.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).unwrap_or_else(|_| encode_numbered(value))
}

pub fn encode_numbered(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = NUMBERED_PREFIX.to_vec();
    append_numbered(value, &mut bytes);
    bytes
}

/// Whether [`encode_numbered`] has made these bytes.
pub fn is_numbered(bytes: &[u8]) -> bool {
    bytes.starts_with(&NUMBERED_PREFIX)
}

/// Reads what [`encode`] or [`encode_numbered`] has returned.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    match bytes.strip_prefix(&NUMBERED_PREFIX) {
        Some(numbered) => read_numbered(numbered),
        None => postcard::from_bytes(bytes).ok(),
    }
}

/// For a caller that says by itself which encoding follows.
pub fn append_numbered(value: &impl Serialize, bytes: &mut Vec<u8>) {
    postbag::serialize(NUMBERED, bytes, value).expect("writing to memory cannot fail");
}

/// Reads what [`append_numbered`] has written, and ignores whatever follows.
pub fn read_numbered<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    numbered_reader::read(bytes).ok()
}

/// Appends the positional encoding of the value without its added fields.
pub fn drop_added(value: &impl Serialize, bytes: &mut Vec<u8>) {
    *bytes = Buffer::<DROP>(std::mem::take(bytes)).with(value);
}

/// The value's fields in a row, added ones too. Unlike the numbered encoding, this does not count the fields.
pub fn for_digest(value: &impl Serialize) -> Vec<u8> {
    Buffer::<KEEP>(Vec::new()).with(value)
}

/// What [`for_digest`] returns in release 0.4.0, which lacks the later fields.
pub fn for_digest_of_format_4(value: &impl Serialize) -> Vec<u8> {
    Buffer::<KEEP_FORMAT_4>(Vec::new()).with(value)
}

/// The length of the longest string in the value, or of its longest number if that is longer.
pub fn longest_text(value: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(value, LongestText(0)).expect("counting cannot fail")
}

/// Postcard hands each string over in one call.
pub(crate) struct LongestText(usize);

impl Flavor for LongestText {
    type Output = usize;

    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.0 = self.0.max(bytes.len());
        Ok(())
    }

    fn finalize(self) -> postcard::Result<usize> {
        Ok(self.0)
    }
}

/// Postcard's output. Its type tells an added field what to do.
pub(crate) struct Buffer<const ADDED: u8>(Vec<u8>);

impl<const ADDED: u8> Buffer<ADDED> {
    fn with(self, value: &impl Serialize) -> Vec<u8> {
        postcard::serialize_with_flavor(value, self).expect("writing to memory cannot fail")
    }
}

impl<const ADDED: u8> Flavor for Buffer<ADDED> {
    type Output = Vec<u8>;

    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<Vec<u8>> {
        Ok(self.0)
    }
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Earlier {
        Disk { size: u64 },
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Later {
        Disk {
            size: u64,
            #[serde(default, with = "crate::added")]
            pool: Option<String>,
        },
    }

    fn earlier() -> [Earlier; 2] {
        [1, 2].map(|size| Earlier::Disk { size })
    }

    fn later(pool: Option<&str>) -> [Later; 2] {
        [1, 2].map(|size| Later::Disk { size, pool: pool.map(String::from) })
    }

    #[test]
    fn an_added_field_changes_no_byte_until_it_is_set() {
        let old_bytes = postcard::to_stdvec(&earlier()).unwrap();
        assert_eq!((encode(&later(None)), has_added(&later(None))), (old_bytes.clone(), false));
        assert_eq!(decode(&old_bytes), Some(later(None)));
    }

    #[test]
    fn an_added_field_that_is_set_survives_and_an_older_program_refuses_the_value() {
        let value = later(Some("fast"));
        let bytes = encode(&value);
        assert_eq!((has_added(&value), size_of(&value)), (true, bytes.len()));
        assert!(postcard::from_bytes::<[Earlier; 2]>(&bytes).is_err());
        assert!(postcard::to_stdvec(&value).is_err());
        assert_eq!(decode(&bytes), Some(value));
    }

    #[test]
    fn numbered_values_are_read_with_fewer_or_more_fields() {
        assert_eq!(decode(&encode_numbered(&earlier())), Some(later(None)));
        assert_eq!(decode(&encode_numbered(&later(Some("fast")))), Some(earlier()));
    }

    #[test]
    fn an_added_field_can_be_dropped_but_counts_for_a_digest() {
        let mut bytes = vec![9];
        drop_added(&later(Some("fast")), &mut bytes);
        assert_eq!(bytes, postcard::to_stdvec(&(9_u8, earlier())).unwrap());
        assert_ne!(for_digest(&later(Some("fast"))), for_digest(&later(Some("slow"))));
    }

    #[test]
    fn a_digest_of_format_4_has_that_format_s_fields_and_no_later_one_that_is_unset() {
        #[derive(Serialize)]
        struct Disk {
            #[serde(with = "crate::added::in_format_4")]
            pool: u8,
            #[serde(with = "crate::added")]
            mark: u8,
        }
        assert_eq!(for_digest_of_format_4(&Disk { pool: 0, mark: 0 }), [0]);
        assert_eq!(for_digest_of_format_4(&Disk { pool: 0, mark: 7 }), [0, 7]);
        assert_eq!(for_digest(&Disk { pool: 0, mark: 0 }), [0, 0]);
    }

    /// Stored data has these bytes, so an update of the library must not change them.
    #[test]
    fn the_numbered_encoding_keeps_its_bytes() {
        let mut bytes = Vec::new();
        append_numbered(&later(Some("a"))[0], &mut bytes);
        assert_eq!(bytes, [0, 2, 4, 1, 1, 1, b'a']);
    }
}
