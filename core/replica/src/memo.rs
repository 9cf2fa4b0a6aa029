//! Remembers answers that depend only on the view.
//!
//! The view's tables are trees, whose nodes lie all over the heap. A turn finds none of them in the processor's caches.

use std::cell::Cell;
use std::hash::{BuildHasher, Hash};

const ENTRIES: usize = 64;

/// A newer answer takes the place of an older one with the same hash.
pub(crate) struct Memo<K, V>(Box<[Entry<K, V>; ENTRIES]>);

type Entry<K, V> = Cell<Option<(K, V)>>;

impl<K, V> Default for Memo<K, V> {
    fn default() -> Self {
        Self(Box::new([const { Cell::new(None) }; ENTRIES]))
    }
}

impl<K: Copy + Eq + Hash, V: Copy> Memo<K, V> {
    pub(crate) fn get(&self, key: K, compute: impl FnOnce() -> V) -> V {
        let hash = rustc_hash::FxBuildHasher.hash_one(key) % ENTRIES as u64;
        let entry = &self.0[usize::try_from(hash).expect("it is small")];
        match entry.get() {
            Some((known, value)) if known == key => value,
            _ => {
                let value = compute();
                entry.set(Some((key, value)));
                value
            }
        }
    }
}
