//! A box that is allocated only when its value differs from the default.
//!
//! Every process has the record of every disk, and most disks have neither snapshots nor limits. Such parts
//! then cost only a pointer.

use std::ops::{Deref, DerefMut};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Reads, compares and encodes as the `T` inside. It allocates on the first mutable access.
#[derive(Clone, Debug, Default)]
pub struct LazyBox<T>(Option<Box<T>>);

/// A type whose default value can be borrowed without allocating.
pub trait StaticDefault: Clone + PartialEq + 'static {
    fn static_default() -> &'static Self;
}

impl<T: StaticDefault> LazyBox<T> {
    /// Unlike an assignment through `DerefMut`, this allocates nothing for the default value.
    pub fn set(&mut self, value: T) {
        self.0 = (value != *T::static_default()).then(|| Box::new(value));
    }
}

impl<T: Copy + PartialEq + 'static> StaticDefault for Option<T> {
    fn static_default() -> &'static Self {
        const { &None }
    }
}

impl<T: StaticDefault> Deref for LazyBox<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.0.as_deref().unwrap_or(T::static_default())
    }
}

impl<T: StaticDefault> DerefMut for LazyBox<T> {
    fn deref_mut(&mut self) -> &mut T {
        self.0.get_or_insert_with(|| Box::new(T::static_default().clone()))
    }
}

impl<T: StaticDefault> PartialEq for LazyBox<T> {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl<T: StaticDefault + Eq> Eq for LazyBox<T> {}

impl<T: StaticDefault + Serialize> Serialize for LazyBox<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (**self).serialize(serializer)
    }
}

impl<'de, T: StaticDefault + Deserialize<'de>> Deserialize<'de> for LazyBox<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut rare = Self(None);
        rare.set(T::deserialize(deserializer)?);
        Ok(rare)
    }
}
