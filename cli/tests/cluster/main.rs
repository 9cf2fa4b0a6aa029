//! Stories about real clusters: real processes, sockets and files, under real NBD clients.

mod faults;
mod lifecycle;
mod nbd;
mod rig;
