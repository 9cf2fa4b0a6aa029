//! I/O to the replicas of one slot.
//!
//! A [`call`] puts one question to the replicas under one epoch. A [`read`], a [`write`](mod@write), a
//! [`listing`] and a [`survey`] each decide whom to ask in such a call, and when enough have answered.
//! A [`chain`] of reads looks through a clone to its bases.
//! All requests go through the [`tracker`], which knows how each replica has been behaving. Which sets of
//! replicas are enough for what is the business of [`ReplicaSet`](paddock_membership::ReplicaSet).

pub mod call;
pub mod chain;
mod drives;
mod early_deposit;
mod health;
pub mod listing;
pub(crate) mod overlay;
mod ranking;
pub mod read;
pub(crate) mod resolver;
pub mod spec;
mod spread;
pub mod state;
pub mod succession;
pub mod survey;
pub mod tracker;
mod transit;
mod watermarks;
pub mod write;
