//! The web page: its files, which are compiled in, and the HTTP responses that carry them.
//!
//! Two servers use this crate. A node serves the page to browsers on its own host, and a [`Relay`] serves it
//! on an admin's machine. Either way the plain HTTP stays on one host, so neither the page's access token
//! nor the data that it shows crosses a network unencrypted.

mod relay;
pub mod responses;

pub use relay::Relay;
