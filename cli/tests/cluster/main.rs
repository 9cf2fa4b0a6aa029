//! Stories about real clusters: real processes, sockets and files, under real NBD clients.

mod admin;
mod attaching;
mod bench;
mod dev;
mod documents;
mod faults;
mod guest;
mod history;
mod hosts;
mod janitor;
mod lifecycle;
mod monitoring;
mod nbd;
mod operations;
mod ownership;
mod package;
mod rig;
mod scratch;
mod space;
mod transcripts;
mod upgrades;
mod vhost;
mod web;
