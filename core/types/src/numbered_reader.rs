//! Reads the [numbered encoding](crate::encoding), which postbag writes.
//!
//! Postbag's own reader passes each byte through one layer for every enclosing struct, and a starting node waits for that.
//! This one reads each struct from a slice. The tests hold it to the same answers, for damaged bytes too.
//!
//! | A value | Its bytes |
//! |---|---|
//! | a number, string, option, tuple or enum | as in postcard |
//! | a struct | the number of its fields, and a *block* with those |
//! | a sequence or map | its length and its items; or [`ESCAPE`], 0, and a block with 1 before each item and 0 at the end |
//! | a block | chunks, each after its length; only the last is shorter than [`FULL_CHUNK`] |

use std::{fmt, mem};

use serde::de::{self, DeserializeOwned, DeserializeSeed, IntoDeserializer, Visitor};

const FULL_CHUNK: usize = u16::MAX as usize;
/// A sequence of this length says so twice.
const ESCAPE: usize = 125;
/// A hostile value must not overflow the stack.
const MAX_DEPTH: usize = 128;

#[derive(Debug)]
pub(crate) struct Malformed;

type Result<T> = std::result::Result<T, Malformed>;

/// Ignores whatever follows the value.
pub(crate) fn read<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    T::deserialize(&mut Reader { rest: &mut bytes.to_vec(), depth: 0 })
}

struct Reader<'a> {
    /// What is left of the innermost block. The chunks of a block are joined in place.
    rest: &'a mut [u8],
    depth: usize,
}

impl<'a> Reader<'a> {
    #[inline]
    fn take(&mut self, count: usize) -> Result<&'a mut [u8]> {
        self.rest.split_off_mut(..count).ok_or(Malformed)
    }

    #[inline]
    fn byte(&mut self) -> Result<u8> {
        self.rest.split_off_first_mut().map(|it| *it).ok_or(Malformed)
    }

    #[inline]
    fn flag(&mut self) -> Result<bool> {
        match self.byte()? {
            0 => Ok(false),
            1 => Ok(true),
            _ => Err(Malformed),
        }
    }

    /// Seven bits in each byte, the lowest first. It may have no more bytes than a `T` needs.
    #[inline]
    fn varint<T: TryFrom<u128>>(&mut self) -> Result<T> {
        let mut value = 0;
        for shift in (0..size_of::<T>() * 8).step_by(7) {
            let byte = self.byte()?;
            let bits = u128::from(byte & 0x7f);
            if (bits << shift) >> shift != bits {
                break;
            }
            value |= bits << shift;
            if byte < 0x80 {
                return T::try_from(value).map_err(|_| Malformed);
            }
        }
        Err(Malformed)
    }

    #[inline]
    fn bytes(&mut self) -> Result<&'a [u8]> {
        let length = self.varint()?;
        Ok(self.take(length)?)
    }

    #[inline]
    fn block(&mut self) -> Result<&'a mut [u8]> {
        match self.varint::<u16>()?.into() {
            FULL_CHUNK => self.join_chunks(),
            length => self.take(length),
        }
    }

    /// The rest begins with a full chunk. Moves each further one down over the lengths before it.
    #[cold]
    fn join_chunks(&mut self) -> Result<&'a mut [u8]> {
        let (mut joined, mut consumed, mut length) = (FULL_CHUNK, FULL_CHUNK, FULL_CHUNK);
        while length == FULL_CHUNK {
            let mut ahead = Reader { rest: self.rest.get_mut(consumed..).ok_or(Malformed)?, depth: 0 };
            length = ahead.varint::<u16>()?.into();
            ahead.take(length)?;
            let left = ahead.rest.len();
            consumed = self.rest.len() - left;
            self.rest.copy_within(consumed - length..consumed, joined);
            joined += length;
        }
        Ok(&mut self.take(consumed)?[..joined])
    }

    #[inline]
    fn nested<T>(&mut self, read: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        if self.depth == MAX_DEPTH {
            return Err(Malformed);
        }
        self.depth += 1;
        let value = read(self);
        self.depth -= 1;
        value
    }

    /// Skips what `read` leaves of the block, such as the fields of a later release.
    #[inline]
    fn in_block<T>(&mut self, read: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let block = self.block()?;
        let after = mem::replace(&mut self.rest, block);
        let value = self.nested(read);
        self.rest = after;
        value
    }

    fn items<T>(&mut self, visit: impl FnOnce(Items<'_, 'a>) -> Result<T>) -> Result<T> {
        let left = match self.varint()? {
            ESCAPE => match self.varint()? {
                ESCAPE => ESCAPE,
                0 => return self.in_block(|reader| visit(Items { reader, left: None })),
                _ => return Err(Malformed),
            },
            length => length,
        };
        self.nested(|reader| visit(Items { reader, left: Some(left) }))
    }
}

/// Defines methods of [`de::Deserializer`] that read one value, and hand it to the visitor.
macro_rules! plain_values {
    ($reader:ident; $($method:ident, $visit:ident: $value:expr;)*) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
            let $reader = self;
            visitor.$visit($value)
        }
    )*};
}

/// The lowest bit is the sign.
macro_rules! zigzag {
    ($unsigned:expr) => {{
        let bits = $unsigned;
        (bits >> 1).cast_signed() ^ -(bits & 1).cast_signed()
    }};
}

fn text(bytes: &[u8]) -> Result<&str> {
    str::from_utf8(bytes).map_err(|_| Malformed)
}

impl<'de> de::Deserializer<'de> for &mut Reader<'_> {
    type Error = Malformed;

    plain_values! { reader;
        deserialize_bool, visit_bool: reader.flag()?;
        deserialize_u8, visit_u8: reader.byte()?;
        deserialize_u16, visit_u16: reader.varint()?;
        deserialize_u32, visit_u32: reader.varint()?;
        deserialize_u64, visit_u64: reader.varint()?;
        deserialize_u128, visit_u128: reader.varint()?;
        deserialize_i8, visit_i8: reader.byte()?.cast_signed();
        deserialize_i16, visit_i16: zigzag!(reader.varint::<u16>()?);
        deserialize_i32, visit_i32: zigzag!(reader.varint::<u32>()?);
        deserialize_i64, visit_i64: zigzag!(reader.varint::<u64>()?);
        deserialize_i128, visit_i128: zigzag!(reader.varint::<u128>()?);
        deserialize_f32, visit_f32: f32::from_le_bytes(reader.take(4)?.try_into().map_err(|_| Malformed)?);
        deserialize_f64, visit_f64: f64::from_le_bytes(reader.take(8)?.try_into().map_err(|_| Malformed)?);
        deserialize_char, visit_char: text(reader.bytes()?)?.chars().next().ok_or(Malformed)?;
        deserialize_str, visit_str: text(reader.bytes()?)?;
        deserialize_string, visit_string: text(reader.bytes()?)?.to_owned();
        deserialize_bytes, visit_bytes: reader.bytes()?;
        deserialize_byte_buf, visit_byte_buf: reader.bytes()?.to_vec();
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value> {
        Err(Malformed)
    }

    fn deserialize_identifier<V: Visitor<'de>>(self, _: V) -> Result<V::Value> {
        Err(Malformed)
    }

    fn deserialize_ignored_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_unit()
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value> {
        visitor.visit_unit()
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        if self.flag()? { self.nested(|reader| visitor.visit_some(reader)) } else { visitor.visit_none() }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value> {
        self.nested(|reader| visitor.visit_newtype_struct(reader))
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.items(|items| visitor.visit_seq(items))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.items(|items| visitor.visit_map(items))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value> {
        self.nested(|reader| visitor.visit_seq(Items { reader, left: Some(length) }))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value> {
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(self, _: &str, _: &[&str], visitor: V) -> Result<V::Value> {
        let fields = self.varint()?;
        self.in_block(|reader| visitor.visit_seq(Items { reader, left: Some(fields) }))
    }

    fn deserialize_enum<V: Visitor<'de>>(self, _: &str, _: &[&str], visitor: V) -> Result<V::Value> {
        self.nested(|reader| visitor.visit_enum(reader))
    }
}

impl<'de> de::EnumAccess<'de> for &mut Reader<'_> {
    type Error = Malformed;
    type Variant = Self;

    fn variant_seed<V: DeserializeSeed<'de>>(self, seed: V) -> Result<(V::Value, Self)> {
        Ok((seed.deserialize(self.varint::<u32>()?.into_deserializer())?, self))
    }
}

impl<'de> de::VariantAccess<'de> for &mut Reader<'_> {
    type Error = Malformed;

    fn unit_variant(self) -> Result<()> {
        Ok(())
    }

    fn newtype_variant_seed<V: DeserializeSeed<'de>>(self, seed: V) -> Result<V::Value> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value> {
        de::Deserializer::deserialize_tuple(self, length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value> {
        de::Deserializer::deserialize_struct(self, "", fields, visitor)
    }
}

/// The fields of a struct, or the items of a tuple, sequence or map.
struct Items<'r, 'a> {
    reader: &'r mut Reader<'a>,
    /// `None` if the writer did not know their number.
    left: Option<usize>,
}

impl<'de> de::SeqAccess<'de> for Items<'_, '_> {
    type Error = Malformed;

    fn next_element_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<Option<V::Value>> {
        match &mut self.left {
            Some(0) => return Ok(None),
            Some(left) => *left -= 1,
            None if !self.reader.flag()? => return Ok(None),
            None => {}
        }
        seed.deserialize(&mut *self.reader).map(Some)
    }

    fn size_hint(&self) -> Option<usize> {
        self.left
    }
}

impl<'de> de::MapAccess<'de> for Items<'_, '_> {
    type Error = Malformed;

    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> Result<Option<K::Value>> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value> {
        seed.deserialize(&mut *self.reader)
    }

    fn size_hint(&self) -> Option<usize> {
        self.left
    }
}

impl de::Error for Malformed {
    fn custom<T: fmt::Display>(_: T) -> Self {
        Self
    }
}

impl std::error::Error for Malformed {}

impl fmt::Display for Malformed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the bytes are no numbered encoding of this type")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use serde::{Deserialize, Serialize, Serializer};

    use super::*;
    use crate::encoding::{NUMBERED, append_numbered};

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Value {
        Unit,
        Unsigned(bool, u8, u16, u32, u64, u128),
        Signed(i8, i16, i32, i64, i128),
        Floats(f32, f64),
        Text { name: String, letter: char, bytes: bytes::Bytes, nothing: () },
        Optional(Option<Box<Self>>),
        Struct { inner: Box<Self>, last: u16 },
        List(Vec<Self>),
        Uncounted(#[serde(serialize_with = "uncounted")] Vec<Self>),
        Map(BTreeMap<crate::Epoch, Self>),
    }

    fn uncounted<S: Serializer>(items: &[Value], serializer: S) -> std::result::Result<S::Ok, S::Error> {
        serializer.collect_seq(items.iter().filter(|_| true))
    }

    fn text_of(length: usize) -> Value {
        let bytes = (0..=250).cycle().take(length).collect();
        Value::Text { name: "día".into(), letter: 'ß', bytes, nothing: () }
    }

    fn enclosed(inner: Value) -> Value {
        Value::Struct { inner: Box::new(inner), last: 300 }
    }

    fn encoded(value: &Value) -> Vec<u8> {
        let mut bytes = Vec::new();
        append_numbered(value, &mut bytes);
        bytes
    }

    /// By their text, since a float may be unequal to itself.
    #[track_caller]
    fn agrees_with_postbag(bytes: &[u8]) {
        let text = |value: Option<Value>| format!("{value:?}");
        assert_eq!(text(read(bytes).ok()), text(postbag::from_slice(NUMBERED, bytes).ok()));
    }

    #[test]
    fn every_kind_of_value_is_read_as_postbag_reads_it_whichever_byte_is_damaged() {
        let value = enclosed(Value::List(vec![
            Value::Unsigned(true, u8::MAX, u16::MAX, u32::MAX, u64::MAX, u128::MAX),
            Value::Signed(i8::MIN, i16::MIN, -2, i64::MAX, i128::MIN),
            Value::Floats(1.5, -2.5),
            Value::Optional(Some(Box::new(Value::Optional(None)))),
            Value::List((0..ESCAPE).map(|_| Value::Unit).collect()),
            Value::Uncounted(vec![text_of(3), Value::Uncounted(Vec::new())]),
            Value::Map([(crate::Epoch(7), enclosed(Value::Unit))].into()),
        ]));
        let bytes = encoded(&value);
        assert_eq!(read(&bytes).ok(), Some(value));
        for at in 0..bytes.len() {
            assert!(read::<Value>(&bytes[..at]).is_err());
            for byte in 0..=u8::MAX {
                agrees_with_postbag(&[&bytes[..at], &[byte], &bytes[at + 1..]].concat());
            }
        }
    }

    #[test]
    fn blocks_of_several_chunks_are_joined_at_every_depth() {
        for length in [FULL_CHUNK, 3 * FULL_CHUNK].into_iter().flat_map(|edge| edge - 50..edge + 3) {
            let value = enclosed(Value::Uncounted(vec![enclosed(text_of(length)), text_of(1)]));
            let bytes = encoded(&value);
            assert!(read(&bytes).ok() == Some(value), "{length}");
            for cut in [FULL_CHUNK - 1, FULL_CHUNK + 6, bytes.len() - 1] {
                assert!(cut >= bytes.len() || read::<Value>(&bytes[..cut]).is_err());
            }
        }
    }

    #[test]
    fn a_value_that_is_nested_too_deeply_is_refused() {
        let nested = |depth| [[5, 1].repeat(depth), vec![0]].concat();
        (0..MAX_DEPTH).for_each(|depth| agrees_with_postbag(&nested(depth)));
        assert!(read::<Value>(&nested(60)).is_ok() && read::<Value>(&nested(1 << 20)).is_err());
    }
}
