//! The keeper: a small process that holds sockets open when their gateway ends. Those are its [listeners](Deposit), and
//! the vhost-user sockets of migrating VMs.
//!
//! During a live migration the gateway marks each page that it writes in QEMU's log, and QEMU collects the marks once
//! in each pass. When the socket closes, QEMU throws the log away uncollected, and the guest arrives without the data
//! of some reads. So the gateway [hands](Link::hand_over) the keeper a copy of the socket and the log first. If the
//! gateway then lets go, the keeper closes the socket only once the log is empty.
//!
//! All that the keeper knows lies in its links to gateways, which it puts in systemd's descriptor store. So a keeper
//! that is killed closes nothing, and the next one goes on where it was.

mod flag;
mod link;
mod listeners;
mod orphan;
mod service;
mod systemd;

pub use flag::FlagPlace;
pub use link::{Link, LogId};
pub use listeners::{Deposit, claim};
pub use service::{StartError, run};
pub use systemd::inherited;

/// Where the package's keeper listens.
pub const DEFAULT_SOCKET: &str = "/run/paddock-keeper.sock";
