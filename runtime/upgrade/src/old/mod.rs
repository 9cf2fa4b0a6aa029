//! The formats of commit d397aac3: store 2 and event log 7.
//!
//! `membership`, `placement`, `store` and `types` are that commit's code, without what an upgrade does not reach. A log
//! or a store means what that code made of it, so **change no behaviour here**, not even to mend a bug.

#![expect(dead_code, reason = "recovery keeps a few fields that only a running store read")]
#![allow(rustdoc::broken_intra_doc_links, reason = "the comments name items that were left out")]

pub(crate) mod log;
pub(crate) mod membership;
pub(crate) mod overflow;
pub(crate) mod placement;
pub(crate) mod store;
mod types;
