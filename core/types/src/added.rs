//! For a field that format 3 lacks. The field goes last in its struct, with
//! `#[serde(default, with = "paddock_types::added::in_format_4")]`.
//!
//! | [Encoding](crate::encoding) | The field has its default | The field is set |
//! |---|---|---|
//! | numbered, or JSON | written | written |
//! | positional | left out | an error, so that nothing is lost unnoticed |
//! | [`drop_added`](crate::encoding::drop_added) | left out | left out |
//! | [`for_digest`](crate::encoding::for_digest) | written | written |
//! | [`for_digest_of_format_4`](crate::encoding::for_digest_of_format_4) | left out | written |
//!
//! The fields that the state of format 4 has already are marked with [`in_format_4`] instead.

use serde::ser::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::encoding::{Buffer, LongestText};

pub(crate) const DROP: u8 = 0;
pub(crate) const KEEP: u8 = 1;
pub(crate) const KEEP_FORMAT_4: u8 = 2;

/// Like the parent module, except that a digest of format 4 has the field even if it has its default.
pub mod in_format_4 {
    use serde::{Serialize, Serializer};

    pub use super::deserialize;

    pub fn serialize<T: Serialize + Default + PartialEq, S: Serializer>(
        field: &T,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        if super::writes_to::<S, { super::KEEP_FORMAT_4 }>() {
            field.serialize(serializer)
        } else {
            super::serialize(field, serializer)
        }
    }
}

pub fn serialize<T: Serialize + Default + PartialEq, S: Serializer>(
    field: &T,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    if !is::<S::Error, postcard::Error>()
        || writes_to::<S, KEEP>()
        || is::<S, &mut postcard::Serializer<LongestText>>()
    {
        field.serialize(serializer)
    } else if writes_to::<S, DROP>() || *field == T::default() {
        // Postcard writes no byte for this.
        serializer.serialize_unit()
    } else if writes_to::<S, KEEP_FORMAT_4>() {
        // No history of format 4 sets this field, so only a false state has it.
        field.serialize(serializer)
    } else {
        Err(S::Error::custom("the positional encoding has no room for an added field"))
    }
}

pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    if is::<D::Error, postcard::Error>() { Ok(T::default()) } else { T::deserialize(deserializer) }
}

fn writes_to<S, const ADDED: u8>() -> bool {
    is::<S, &mut postcard::Serializer<Buffer<ADDED>>>()
}

fn is<A, B>() -> bool {
    typeid::of::<A>() == typeid::of::<B>()
}
