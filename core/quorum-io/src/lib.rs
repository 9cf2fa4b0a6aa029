//! A gateway's reads and writes of the replicas. This crate knows no keys and no jobs.
//!
//! Each block is a single-writer register replicated on three nodes, in the manner of Attiya, Bar-Noy and
//! Dolev ("Sharing memory robustly in message-passing systems", 1995). A disk has one writer, so its gateway
//! numbers the writes itself and no replica is a primary. That is why no I/O waits for a failure to be
//! detected: any two replicas will do.
//!
//! | Module | What it does |
//! | --- | --- |
//! | [`operation`] | Takes one piece of I/O from its block lock to its result. |
//! | [`quorum`] | Reads from and writes to the replicas of one slot. `quorum::read` explains the read path. |
//! | `filter` | Keeps a read from returning a version that is too old for its floor, or too late for its layer. |
//! | [`floors`] | Remembers the stamps of the latest writes. |
//! | [`progress`] | Remembers how far each drive has come, and what the voters have heard of that. |
//! | [`object_map`] | Remembers what is unwritten, so that the replicas need not be asked. |
//!
//! Comments cite the rules in `docs/design.md` by name.

mod filter;
pub mod floors;
pub mod numbered;
pub mod object_map;
pub mod operation;
pub mod progress;
pub mod quorum;
