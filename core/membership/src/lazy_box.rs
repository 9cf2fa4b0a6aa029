//! A part that most disks never use, and that costs them only a pointer. Every node holds every disk.

use std::ops::{Deref, DerefMut};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Reads, compares and encodes as the `T` inside, which takes memory only once it is changed.
#[derive(Clone, Debug, Default)]
pub struct LazyBox<T>(Option<Box<T>>);

/// A type with one value that nearly all its instances have.
pub trait StaticDefault: Clone + PartialEq + 'static {
    fn static_default() -> &'static Self;
}

impl<T: StaticDefault> LazyBox<T> {
    /// Unlike an assignment, this takes no memory for the usual value.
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
