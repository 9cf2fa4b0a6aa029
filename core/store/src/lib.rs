//! The extent engine: a crash-safe [`BlockStore`](paddock_store_api::BlockStore) with a write-ahead log in
//! front of 4 MiB extents that are updated in place.
//!
//! A write changes the [`contents`] in memory, and joins the next commit of the write-ahead log ([`wal`]).
//! The part of that log between two checkpoints is a *segment*. Later, a [`checkpoint`] puts the write's data
//! in the object's extent, its [`index`] record in the [`manifest`], and its stamp in the object's [`table`].
//! For a small write, the stamp is first appended to the manifest as one of the [`deltas`], and the table is
//! written later.
//!
//! A large write keeps its data out of the write-ahead log if it replaces no data, or if it can go to a
//! [`shadow`] extent. [`layout`] says where each of these structures lies, and [`recovery`] reads them back.
//! A block that it cannot read becomes a [`stray`], and a table page is kept as [`unreadable`].
//! Every checksum of metadata is keyed with one of the store's [`keys`].

#![allow(rustdoc::private_intra_doc_links)]

mod chain_cache;
mod checkpoint;
mod commit;
mod contents;
mod deltas;
mod frame;
mod index;
mod inspect;
mod keys;
mod layout;
mod limits;
mod manifest;
mod pages;
mod parity;
mod reader;
mod recovery;
mod settings;
mod shadow;
mod space;
mod store;
mod stray;
mod superblock;
mod table;
mod table_cache;
mod uncommitted;
mod unreadable;
mod validate;
mod wal;

pub use inspect::{InspectedBlock, Inspection};
pub use keys::{Keys, Secret};
pub use settings::Settings;
pub use store::Store;
