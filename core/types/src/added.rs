//! For a field that format 3 lacks. The field goes last in its struct, with
//! `#[serde(default, with = "paddock_types::added")]`.
//!
//! | [Encoding](crate::encoding) | The field has its default | The field is set |
//! |---|---|---|
//! | numbered, or JSON | written | written |
//! | positional | left out | an error, so that nothing is lost unnoticed |
//! | [`drop_added`](crate::encoding::drop_added) | left out | left out |
//! | [`for_digest`](crate::encoding::for_digest) | written | written |

use serde::ser::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::encoding::Buffer;

pub(crate) const DROP: bool = false;
pub(crate) const KEEP: bool = true;

pub fn serialize<T: Serialize + Default + PartialEq, S: Serializer>(
    field: &T,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    if !is::<S::Error, postcard::Error>() || is::<S, &mut postcard::Serializer<Buffer<KEEP>>>() {
        field.serialize(serializer)
    } else if is::<S, &mut postcard::Serializer<Buffer<DROP>>>() || *field == T::default() {
        // Postcard writes no byte for this.
        serializer.serialize_unit()
    } else {
        Err(S::Error::custom("the positional encoding has no room for an added field"))
    }
}

pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    if is::<D::Error, postcard::Error>() { Ok(T::default()) } else { T::deserialize(deserializer) }
}

fn is<A, B>() -> bool {
    typeid::of::<A>() == typeid::of::<B>()
}
