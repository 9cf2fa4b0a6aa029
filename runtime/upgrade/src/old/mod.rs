//! The formats of commit d397aac3: store 2 and event log 7.
//!
//! Only the old rules say what the entries of a log mean. So `membership` and `placement` are that commit's code, without
//! all that does not affect the state. **Change no behaviour there**, not even to mend a bug.

#![allow(rustdoc::broken_intra_doc_links, reason = "the comments name items that were left out")]

pub(crate) mod log;
pub(crate) mod membership;
pub(crate) mod overflow;
pub(crate) mod placement;
pub(crate) mod store;
mod types;
