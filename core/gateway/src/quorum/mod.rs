//! I/O to the replicas of one slot.
//!
//! A [`call`] puts one question to the replicas under one epoch. A [`read`], a [`write`](mod@write), a
//! [`listing`] and a [`survey`] each decide whom to ask in such a call, and when enough have answered.
//! A [`chain`] of reads looks through a clone to its bases.
//! All requests go through the [`tracker`], which knows how each replica has been behaving. Which sets of
//! replicas are enough for what is the business of [`ReplicaSet`](paddock_membership::ReplicaSet).

pub(crate) mod call;
pub(crate) mod chain;
pub(crate) mod floors;
mod health;
mod heartbeats;
mod late_stamps;
pub(crate) mod listing;
pub(crate) mod overlay;
mod ranking;
pub(crate) mod read;
pub(crate) mod resolver;
pub(crate) mod rollbacks;
pub(crate) mod spec;
mod spread;
pub(crate) mod state;
pub(crate) mod survey;
pub(crate) mod tracker;
mod transit;
pub(crate) mod write;
