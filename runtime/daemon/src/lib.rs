//! The threads that drive Paddock's cores: it gives them sockets, files and a clock, and decides nothing.
//!
//! | Thread    | Drives                                  | Lane    |
//! |-----------|-----------------------------------------|---------|
//! | main      | the port, admin API, metrics, signals   |         |
//! | `control` | the group layer; `log` writes its file  | control |
//! | `liveness`   | heartbeats and the lease                | liveness   |
//! | `data`    | the replica and its store               | data    |
//! | workers   | gateways and their NBD clients          | data    |
//!
//! Guest I/O never passes from one thread to another. What little else does goes through `shared`, or a [`Handle`].

mod config;
mod control;
mod credential_renewal;
mod data;
mod data_folder;
mod dispatcher;
mod enrolment;
mod error;
mod event_log;
mod gateway;
mod handle;
mod liveness;
mod log_thread;
mod logging;
mod malloc_tuning;
mod metrics;
mod process;
mod seed_peers;
mod shared;
mod shutdown;
mod systemd;
mod web_pages;

pub use config::{Config, NodeConfig};
pub use data_folder::{data_files, init, is_running, recorded_view, store_in, store_path};
pub use dispatcher::AdminListener;
pub use error::DaemonError;
pub use gateway::{GatewayConfig, GatewayError, NbdTls};
pub use handle::{Handle, Unavailable};
pub use logging::{LogFormat, log_to_stderr};
pub use paddock_event_loop::{Clock, Exposition};
pub use paddock_replica::ScrubProgress;
pub use process::{run_gateway, run_node};
pub use web_pages::{Origin, PageFuture};
