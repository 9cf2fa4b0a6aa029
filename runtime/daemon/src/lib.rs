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
mod data;
mod doors;
mod ending;
mod error;
mod event_log;
mod folder;
mod gateway;
mod handle;
mod liveness;
mod log_thread;
mod logging;
mod metrics;
mod pages;
mod process;
mod renewal;
mod seed_peers;
mod shared;
mod systemd;
mod thrift;

pub use config::{Config, NodeConfig};
pub use doors::AdminListener;
pub use error::DaemonError;
pub use folder::{data_files, init, is_running, recorded_view, store_in, store_path};
pub use gateway::{GatewayConfig, GatewayError, NbdTls};
pub use handle::{Handle, Unavailable};
pub use logging::{LogFormat, log_to_stderr};
pub use paddock_event_loop::{Clock, Exposition};
pub use paddock_replica::ScrubProgress;
pub use pages::{Origin, PageFuture};
pub use process::{run_gateway, run_node};
