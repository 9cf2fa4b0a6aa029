//! Stories about real clusters: real processes, sockets and files, under real NBD clients.

mod admin;
mod bench;
mod dev;
mod faults;
mod guest;
mod hosts;
mod lifecycle;
mod nbd;
mod operations;
mod rig;
mod transcripts;
mod web;
