//! Links between real sockets, with real TLS.

mod delivery;
mod harness;
mod hostile;
mod origins;
