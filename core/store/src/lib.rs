//! The crash-safe block store, as a state machine over device operations.
//!
//! A block and its stamp change together or not at all, whatever the power does. Bit rot is
//! mended, or shows as a damaged block, or is listed as a loss: it never gives wrong data.
//!
//! A write changes the [`contents`] in memory and joins the next commit of the [`journal`]. Later
//! a [`checkpoint`] puts its data in the object's extent, its [`index`] record in the [`catalogue`],
//! and its stamp in the object's [`table`] or, for now, among the catalogue's [`notes`]. The journal's
//! share between two checkpoints is a *round*. A large write keeps its data out of the journal, if it
//! replaces none or can go to a [`shadow`]. [`layout`] says where each of these lies, and [`recovery`]
//! reads them back.

#![allow(rustdoc::private_intra_doc_links)]

mod chain_cache;
mod checkpoint;
mod commit;
mod contents;
mod deltas;
mod frame;
mod index;
mod inspect;
mod layout;
mod limits;
mod manifest;
mod pages;
mod parity;
mod recovery;
mod settings;
mod shadow;
mod space;
mod store;
mod superblock;
mod table;
mod table_cache;
mod uncommitted;
mod wal;

pub use inspect::{InspectedBlock, Inspection};
pub use settings::Settings;
pub use store::Store;
