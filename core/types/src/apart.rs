//! For a table that can be very large: `#[serde(with = "paddock_types::apart")]`.
//!
//! The numbered encoding pays for each byte once in every struct around it. So such a table is encoded by itself, and
//! passes through the structs around it as one string of bytes. Other encodings are unchanged.

use bytes::Bytes;
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::added::is;
use crate::encoding::{append_numbered, read_numbered};

pub fn serialize<T: Serialize, S: Serializer>(table: &T, serializer: S) -> Result<S::Ok, S::Error> {
    if !is::<S::Error, postbag::Error>() {
        return table.serialize(serializer);
    }
    let mut bytes = Vec::new();
    append_numbered(table, &mut bytes);
    serializer.serialize_bytes(&bytes)
}

pub fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(deserializer: D) -> Result<T, D::Error> {
    if !is::<D::Error, postbag::Error>() {
        return T::deserialize(deserializer);
    }
    read_numbered(&Bytes::deserialize(deserializer)?).ok_or_else(|| D::Error::custom("a table is malformed"))
}
