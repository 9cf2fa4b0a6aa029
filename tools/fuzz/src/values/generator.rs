//! A serde deserializer that reads no format. It answers each of a type's questions, such as "which variant?" or
//! "how many elements?", with a choice that it takes from the fuzzer's bytes.

use std::collections::BTreeMap;
use std::mem;

use serde::de::value::Error;
use serde::de::{self, DeserializeSeed, Deserializer, IntoDeserializer, Visitor};

use super::dictionary::{Dictionary, Entry};
use crate::input::Input;

/// The length of a long list. It repeats one element, so that a few bytes of input can make it, and a value has at
/// most one.
const LONG_LIST: usize = 2000;

pub(super) struct Generator<'a, 'b> {
    dictionary: &'a Dictionary,
    input: &'a mut Input<'b>,
    /// The dictionary's key for the next number: the name of its newtype or its field.
    key: &'static str,
    /// The place of the entry that was last picked at random. Later picks mostly take what follows it, so
    /// that a disk's id tends to come with that disk's generation.
    focus: usize,
    /// How often each key was drawn near the focus. A record's second layer is then not its first again.
    draws: BTreeMap<&'static str, usize>,
    has_long_list: bool,
}

impl<'a, 'b> Generator<'a, 'b> {
    pub(super) fn new(dictionary: &'a Dictionary, input: &'a mut Input<'b>, focus: usize) -> Self {
        Self { dictionary, input, key: "", focus, draws: BTreeMap::new(), has_long_list: false }
    }

    fn number(&mut self, bits: u32) -> u128 {
        let Some(known) = self.dictionary.numbers.get(self.key) else { return self.input.number(bits) };
        let number = match self.input.byte() {
            0..176 => self.near(known),
            176..224 => self.any(known),
            224..232 => self.near(known).wrapping_sub(1),
            232..240 => self.near(known).wrapping_add(1),
            240.. => self.input.number(bits),
        };
        number & (u128::MAX >> (u128::BITS - bits))
    }

    fn string(&mut self) -> String {
        let known = &self.dictionary.strings;
        match self.input.byte() {
            0..64 if !known.is_empty() => self.near(known),
            64..176 if !known.is_empty() => self.any(known),
            0..232 => format!("new-{}", self.input.below(4)),
            232.. => self.input.choose(&["", "a", "é", "@", "\n", "../"]).repeat(1 << self.input.below(10)),
        }
    }

    fn near<T: Clone>(&mut self, known: &[Entry<T>]) -> T {
        let draws = self.draws.entry(self.key).or_default();
        *draws += 1;
        known[(known.partition_point(|entry| entry.place < self.focus) + *draws - 1) % known.len()]
            .value
            .clone()
    }

    fn any<T: Clone>(&mut self, known: &[Entry<T>]) -> T {
        let Entry { place, value } = self.input.choose(known);
        self.focus = place;
        self.draws = BTreeMap::from([(self.key, 1)]);
        value
    }

    fn list(&mut self) -> Elements<'_, 'a, 'b> {
        let choice = self.input.byte();
        if choice >= 252 && !self.has_long_list {
            self.has_long_list = true;
            return Elements { repeats_from: Some(*self.input), ..self.elements(LONG_LIST) };
        }
        self.elements([1, 0, 1, 2, 1, 1, 1, 4][usize::from(choice % 8)])
    }

    fn elements(&mut self, left: usize) -> Elements<'_, 'a, 'b> {
        Elements { generator: self, left, names: &[], repeats_from: None }
    }
}

macro_rules! numbers {
    ($($method:ident: $visit:ident($type:ty)),*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit(<$type>::try_from(self.number(<$type>::BITS)).expect("it has so many bits"))
        }
    )*};
}

type Name = &'static str;
type Names = &'static [Name];

/// Whether a variant only keeps its place in its enum, as `Event::Reserved1` does. It has no value that could be made.
fn is_placeholder(variant: &str) -> bool {
    variant.strip_prefix("Reserved").is_some_and(|number| number.parse::<u8>().is_ok())
}

impl<'de> Deserializer<'de> for &mut Generator<'_, '_> {
    type Error = Error;

    numbers! {
        deserialize_u8: visit_u8(u8), deserialize_u16: visit_u16(u16), deserialize_u32: visit_u32(u32),
        deserialize_u64: visit_u64(u64), deserialize_u128: visit_u128(u128)
    }

    serde::forward_to_deserialize_any! { i8 i16 i32 i64 f32 f64 char identifier ignored_any }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        panic!("a message has a kind of field that the generator cannot make yet, near `{}`", self.key)
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bool(self.input.one_in(2))
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_string(self.string())
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let count = self.input.below(16);
        visitor.visit_bytes(self.input.bytes(count))
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.input.one_in(2) { visitor.visit_some(self) } else { visitor.visit_none() }
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: Name, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, name: Name, visitor: V) -> Result<V::Value, Error> {
        self.key = name;
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.list())
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(self.list())
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.elements(count))
    }

    fn deserialize_tuple_struct<V>(self, _: Name, count: usize, visitor: V) -> Result<V::Value, Error>
    where
        V: Visitor<'de>,
    {
        self.deserialize_tuple(count, visitor)
    }

    fn deserialize_struct<V>(self, name: Name, names: Names, visitor: V) -> Result<V::Value, Error>
    where
        V: Visitor<'de>,
    {
        // Many events are accepted only if they repeat a whole record of the state.
        if let Some(places) = self.dictionary.structs.get(name) {
            let focus = self.focus;
            self.focus = places[places.partition_point(|&place| place < self.focus) % places.len()];
            let draws = mem::take(&mut self.draws);
            let value = visitor.visit_seq(Elements { names, ..self.elements(names.len()) });
            (self.focus, self.draws) = (focus, draws);
            return value;
        }
        visitor.visit_seq(Elements { names, ..self.elements(names.len()) })
    }

    fn deserialize_enum<V: Visitor<'de>>(self, _: Name, names: Names, visitor: V) -> Result<V::Value, Error> {
        let names = Vec::from_iter(names.iter().copied().filter(|name| !is_placeholder(name)));
        self.key = self.input.choose(&names);
        visitor.visit_enum(self)
    }
}

impl<'de> de::EnumAccess<'de> for &mut Generator<'_, '_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        Ok((seed.deserialize(self.key.into_deserializer())?, self))
    }
}

impl<'de> de::VariantAccess<'de> for &mut Generator<'_, '_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(count, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, names: Names, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_struct("", names, visitor)
    }
}

/// The fields of a struct, or the elements of a tuple, a list or a map.
struct Elements<'g, 'a, 'b> {
    generator: &'g mut Generator<'a, 'b>,
    left: usize,
    names: Names,
    repeats_from: Option<Input<'b>>,
}

impl<'de> de::SeqAccess<'de> for Elements<'_, '_, '_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        if self.left == 0 {
            return Ok(None);
        }
        self.left -= 1;
        if let Some(name) = self.names.split_off_first() {
            self.generator.key = name;
        }
        if let Some(input) = self.repeats_from {
            *self.generator.input = input;
        }
        seed.deserialize(&mut *self.generator).map(Some)
    }
}

impl<'de> de::MapAccess<'de> for Elements<'_, '_, '_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(&mut *self.generator)
    }
}
