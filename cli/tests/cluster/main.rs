//! Tests of real clusters: real processes, sockets and files, under real NBD clients. `rig` starts the clusters.

mod admin;
mod attaching;
mod bench;
mod cleanup;
mod copies;
mod dev;
mod documents;
mod embedded;
mod faults;
mod guest;
mod hosts;
mod lifecycle;
mod monitoring;
mod nbd;
mod operations;
mod ownership;
mod package;
mod rig;
mod scratch;
mod snapshots_and_clones;
mod space;
mod transcripts;
mod upgrades;
mod vhost;
mod web;
