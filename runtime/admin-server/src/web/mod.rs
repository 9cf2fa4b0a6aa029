//! The web page. A node serves it to its own host, and an admin's relay to the admin's.
//!
//! Neither a pass nor what the page shows ever crosses a network unencrypted.

mod front;
mod gauges;
mod overview;
mod relay;
mod site;

pub use relay::Relay;
pub(crate) use site::open;
