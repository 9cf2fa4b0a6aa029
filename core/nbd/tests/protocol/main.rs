//! The protocol as a client sees it. Numbers are spelled out here, so that a wrong constant cannot pass.

mod client;
mod fuzz;
mod handshake;
mod transmission;
