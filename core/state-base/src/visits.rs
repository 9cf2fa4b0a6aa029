//! Counts the records that this thread has read from the state's large tables, so that tests can bound an event's work.
//! A release build counts nothing.

use std::cell::Cell;

thread_local! {
    static VISITS: Cell<usize> = const { Cell::new(0) };
}

/// A table calls this for each record that it looks up, or passes in a scan.
#[inline]
pub fn note() {
    if cfg!(debug_assertions) {
        VISITS.set(VISITS.get().wrapping_add(1));
    }
}

/// Notes each record of a scan.
pub fn noted<I: IntoIterator>(records: I) -> impl Iterator<Item = I::Item> {
    records.into_iter().inspect(|_| note())
}

pub fn during(work: impl FnOnce()) -> usize {
    let before = VISITS.get();
    work();
    VISITS.get().wrapping_sub(before)
}
