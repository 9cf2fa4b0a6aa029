//! Sets up logging. A healthy process logs only when it starts, when its own state changes and when it stops.

use std::env;
use std::io::{self, IsTerminal};

use tracing::level_filters::LevelFilter;
use tracing_subscriber::EnvFilter;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogFormat {
    Text,
    /// One object a line, with `timestamp`, `level`, `message` and the event's own fields.
    Json,
}

/// Logs what an operator should know. `PADDOCK_LOG=debug` adds links and epochs as they come and go.
pub fn log_to_stderr(format: LogFormat) {
    let filter =
        EnvFilter::builder().with_default_directive(LevelFilter::INFO.into()).with_env_var("PADDOCK_LOG");
    let colour = io::stderr().is_terminal() && env::var_os("NO_COLOR").is_none();
    let logger = tracing_subscriber::fmt().with_env_filter(filter.from_env_lossy()).with_target(false);
    // The logger would report a failed write to stderr too, and panic. A full file system must not end the process.
    let logger = logger.with_writer(io::stderr).log_internal_errors(false);
    // If a logger is set already, as in tests, that one stays.
    let _ = match format {
        LogFormat::Json => logger.json().flatten_event(true).try_init(),
        // systemd's journal adds its own timestamps.
        LogFormat::Text if env::var_os("JOURNAL_STREAM").is_some() && !colour => {
            logger.with_ansi(false).without_time().try_init()
        }
        LogFormat::Text => logger.with_ansi(colour).try_init(),
    };
}
