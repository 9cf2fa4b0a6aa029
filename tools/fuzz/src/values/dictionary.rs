//! Collects the numbers and strings of anything that can be serialized, such as the cluster's state, for the
//! generator to draw from.

use std::collections::BTreeMap;
use std::fmt::Error;

use paddock_membership::State;
use paddock_types::ObjectIndex;
use serde::de::DeserializeOwned;
use serde::{Serialize, ser};

use super::generator::Generator;
use crate::input::Input;

/// The collected values. A number is filed under its newtype's name, such as `DiskId`, or else under its field's
/// name.
#[derive(Clone, Default)]
pub(crate) struct Dictionary {
    pub(super) numbers: BTreeMap<&'static str, Vec<Entry<u128>>>,
    pub(super) strings: Vec<Entry<String>>,
    /// For each struct's name, the place (see [`Entry`]) at which each struct of that name begins.
    pub(super) structs: BTreeMap<&'static str, Vec<usize>>,
    key: &'static str,
    entries: usize,
}

/// One collected value. `place` numbers all entries in the order in which they were added, so the fields of one
/// record have neighbouring places.
#[derive(Clone)]
pub(super) struct Entry<T> {
    pub(super) place: usize,
    pub(super) value: T,
}

impl Dictionary {
    pub(crate) fn of(state: &State) -> Self {
        let mut dictionary = Self::default();
        dictionary.add_state(state);
        dictionary
    }

    /// Adds the parts of a state. What is added first is drawn most often.
    pub(crate) fn add_state(&mut self, state: &State) {
        self.add(&(state.epoch(), state.position()));
        for disk in state.disks() {
            self.add(&(disk, disk.slot_of(ObjectIndex(0)), ObjectIndex(0), ObjectIndex(1)));
        }
        for member in state.members() {
            self.add(&member);
        }
        for gateway in state.gateways() {
            self.add(&gateway);
        }
        for (slot, moving) in state.moves().take(16) {
            let Some(incoming) = moving.incoming() else { continue };
            let rejoin_epoch = state.member(incoming.host()).map(|member| member.rejoin_epoch);
            self.add(&(incoming, rejoin_epoch, slot, moving.epoch));
        }
        if let Ok(plan) = state.plan_loss(&[]) {
            self.add(&(plan.named, plan.fingerprint));
        }
        for slot in state.slots().map(|(slot, _)| slot).filter(|&slot| state.is_lost(slot)).take(4) {
            self.add(&slot);
        }
        for slot in state.slots().take(16) {
            self.add(&slot);
        }
    }

    pub(crate) fn add(&mut self, value: &impl Serialize) {
        value.serialize(self).expect("collecting cannot fail");
    }

    /// Makes a value from the fuzzer's bytes. `None` if the type itself refuses what was drawn, as a number that
    /// must not be zero does.
    pub(crate) fn generate<T: DeserializeOwned>(&self, input: &mut Input<'_>) -> Option<T> {
        T::deserialize(&mut Generator::new(self, input, 0)).ok()
    }

    /// As [`Self::generate`], but drawn mostly from the values that were added together with one struct of this
    /// name.
    pub(crate) fn generate_near<T: DeserializeOwned>(&self, name: &str, input: &mut Input<'_>) -> Option<T> {
        let focus = input.choose(&self.structs[name]);
        T::deserialize(&mut Generator::new(self, input, focus)).ok()
    }

    fn entry<T>(&mut self, value: T) -> Entry<T> {
        self.entries += 1;
        Entry { place: self.entries, value }
    }

    fn add_as<T: Serialize + ?Sized>(&mut self, key: &'static str, value: &T) -> Result<(), Error> {
        self.key = key;
        value.serialize(self)
    }
}

macro_rules! numbers {
    ($($method:ident($type:ty)),*) => {$(
        fn $method(self, number: $type) -> Result<(), Error> {
            let entry = self.entry(number.into());
            self.numbers.entry(self.key).or_default().push(entry);
            Ok(())
        }
    )*};
}

macro_rules! ignored {
    ($($method:ident($($type:ty),*)),*) => {$(
        fn $method(self, $(_: $type),*) -> Result<(), Error> {
            Ok(())
        }
    )*};
}

macro_rules! compounds {
    ($($name:ident = $method:ident($($type:ty),*)),*) => {$(
        type $name = Self;

        fn $method(self, $(_: $type),*) -> Result<Self, Error> {
            Ok(self)
        }
    )*};
}

type Name = &'static str;

impl ser::Serializer for &mut Dictionary {
    type Ok = ();
    type Error = Error;

    numbers! {
        serialize_u8(u8), serialize_u16(u16), serialize_u32(u32), serialize_u64(u64), serialize_u128(u128)
    }

    ignored! {
        serialize_bool(bool), serialize_i8(i8), serialize_i16(i16), serialize_i32(i32), serialize_i64(i64),
        serialize_f32(f32), serialize_f64(f64), serialize_char(char), serialize_bytes(&[u8]), serialize_none(),
        serialize_unit(), serialize_unit_struct(Name), serialize_unit_variant(Name, u32, Name)
    }

    compounds! {
        SerializeSeq = serialize_seq(Option<usize>),
        SerializeTuple = serialize_tuple(usize),
        SerializeTupleStruct = serialize_tuple_struct(Name, usize),
        SerializeTupleVariant = serialize_tuple_variant(Name, u32, Name, usize),
        SerializeMap = serialize_map(Option<usize>),
        SerializeStructVariant = serialize_struct_variant(Name, u32, Name, usize)
    }

    type SerializeStruct = Self;

    fn serialize_struct(self, name: Name, _: usize) -> Result<Self, Error> {
        self.structs.entry(name).or_default().push(self.entries + 1);
        Ok(self)
    }

    fn serialize_str(self, string: &str) -> Result<(), Error> {
        let entry = self.entry(string.to_owned());
        self.strings.push(entry);
        Ok(())
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<(), Error> {
        value.serialize(self)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, name: Name, value: &T) -> Result<(), Error> {
        self.add_as(name, value)
    }

    fn serialize_newtype_variant<T>(self, _: Name, _: u32, name: Name, value: &T) -> Result<(), Error>
    where
        T: Serialize + ?Sized,
    {
        self.add_as(name, value)
    }
}

macro_rules! parts {
    ($($trait:ident: $($method:ident($($key:ident)?)),*;)*) => {$(
        impl ser::$trait for &mut Dictionary {
            type Ok = ();
            type Error = Error;

            $(fn $method<T: Serialize + ?Sized>(&mut self, $($key: Name,)? value: &T) -> Result<(), Error> {
                $(self.key = $key;)?
                value.serialize(&mut **self)
            })*

            fn end(self) -> Result<(), Error> {
                Ok(())
            }
        }
    )*};
}

parts! {
    SerializeSeq: serialize_element();
    SerializeTuple: serialize_element();
    SerializeTupleStruct: serialize_field();
    SerializeTupleVariant: serialize_field();
    SerializeMap: serialize_key(), serialize_value();
    SerializeStruct: serialize_field(key);
    SerializeStructVariant: serialize_field(key);
}
