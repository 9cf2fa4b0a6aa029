use std::io::{self, IsTerminal};

use tracing::level_filters::LevelFilter;
use tracing_subscriber::EnvFilter;

/// Logs what an operator should know. `PADDOCK_LOG=debug` adds links and epochs as they come and go.
pub fn log_to_stderr() {
    let filter =
        EnvFilter::builder().with_default_directive(LevelFilter::INFO.into()).with_env_var("PADDOCK_LOG");
    let colour = io::stderr().is_terminal() && std::env::var_os("NO_COLOR").is_none();
    let logger = tracing_subscriber::fmt().with_env_filter(filter.from_env_lossy()).with_target(false);
    // Whoever has set a logger already keeps it.
    let _ = logger.with_writer(io::stderr).with_ansi(colour).try_init();
}
