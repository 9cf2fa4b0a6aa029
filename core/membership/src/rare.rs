//! A part that most disks never use, and that costs them only a pointer. Every node holds every disk.

use std::ops::{Deref, DerefMut};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Reads, compares and encodes as the `T` inside, which takes memory only once it is changed.
#[derive(Clone, Debug, Default)]
pub struct Rare<T>(Option<Box<T>>);

/// A type with one value that nearly all its instances have.
pub trait Usual: Clone + PartialEq + 'static {
    fn usual() -> &'static Self;
}

impl<T: Usual> Rare<T> {
    /// Unlike an assignment, this takes no memory for the usual value.
    pub fn set(&mut self, value: T) {
        self.0 = (value != *T::usual()).then(|| Box::new(value));
    }
}

impl<T: Copy + PartialEq + 'static> Usual for Option<T> {
    fn usual() -> &'static Self {
        const { &None }
    }
}

impl<T: Usual> Deref for Rare<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.0.as_deref().unwrap_or(T::usual())
    }
}

impl<T: Usual> DerefMut for Rare<T> {
    fn deref_mut(&mut self) -> &mut T {
        self.0.get_or_insert_with(|| Box::new(T::usual().clone()))
    }
}

impl<T: Usual> PartialEq for Rare<T> {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl<T: Usual + Eq> Eq for Rare<T> {}

impl<T: Usual + Serialize> Serialize for Rare<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (**self).serialize(serializer)
    }
}

impl<'de, T: Usual + Deserialize<'de>> Deserialize<'de> for Rare<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut rare = Self(None);
        rare.set(T::deserialize(deserializer)?);
        Ok(rare)
    }
}
