//! The web page. A node serves it to its own host, and an admin's relay to the admin's.
//!
//! Neither a token nor what the page shows ever crosses a network unencrypted.

mod gauges;
mod overview;
mod site;

pub(crate) use site::open;
