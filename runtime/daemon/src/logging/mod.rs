//! Sets up logging. A healthy process logs only when it starts, when its own state changes and when it stops.
//!
//! Lines go through a [`Spool`], since a thread that waited for the log's reader would stop its guests.

mod recent;
mod repeats;

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{self, IsTerminal, Write};
use std::sync::{Arc, OnceLock};
use std::time::Instant;
use std::{env, panic, thread};

use tracing::level_filters::LevelFilter;
use tracing::{error, warn};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::layer::SubscriberExt;
use tracing_subscriber::util::SubscriberInitExt;

pub use self::recent::recent_log;
use self::repeats::{LeftOut, Repeats};
use crate::spool::{Sink, Spool};

static LINES: OnceLock<Arc<Spool>> = OnceLock::new();

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogFormat {
    Text,
    /// One object a line, with `timestamp`, `level`, `message` and the event's own fields.
    Json,
}

/// Logs what an operator should know. `PADDOCK_LOG=debug` adds links and epochs as they come and go.
///
/// Call [`flush_log`] before the process ends.
pub fn log_to_stderr(format: LogFormat) -> io::Result<()> {
    let repeats = Repeats::default();
    let sink = Stderr { repeats: repeats.clone(), is_failing: false, reported_drops: 0 };
    let spool = Spool::start("stderr", sink)?;
    let spool = LINES.get_or_init(|| spool);
    let filter =
        EnvFilter::builder().with_default_directive(LevelFilter::INFO.into()).with_env_var("PADDOCK_LOG");
    let colour = io::stderr().is_terminal() && env::var_os("NO_COLOR").is_none();
    let logger = tracing_subscriber::fmt().with_env_filter(filter.from_env_lossy()).with_target(false);
    // The logger would report its own errors straight to stderr.
    let logger = logger.with_writer(move || Line(spool)).log_internal_errors(false);
    // If a logger is set already, as in tests, that one stays.
    let _ = match format {
        LogFormat::Json => logger.json().flatten_event(true).finish().with(repeats).try_init(),
        // systemd's journal adds its own timestamps.
        LogFormat::Text if env::var_os("JOURNAL_STREAM").is_some() && !colour => {
            logger.with_ansi(false).without_time().finish().with(repeats).try_init()
        }
        LogFormat::Text => logger.with_ansi(colour).finish().with(repeats).try_init(),
    };
    // The usual hook writes to stderr itself. Behind a full pipe the process would never end, and so never be restarted.
    panic::set_hook(Box::new(|panic| {
        let trace = Backtrace::capture();
        let trace =
            if trace.status() == BacktraceStatus::Captured { format!("\n{trace}") } else { String::new() };
        error!("thread '{}' {panic}{trace}", thread::current().name().unwrap_or_default());
        flush_log();
    }));
    Ok(())
}

/// Waits until the lines so far have been written, or for a second at most.
pub fn flush_log() {
    if let Some(spool) = LINES.get() {
        spool.flush();
    }
}

pub(crate) fn dropped_lines() -> u64 {
    LINES.get().map_or(0, |spool| spool.dropped())
}

/// The logger hands over each line in one call.
struct Line(&'static Spool);

impl Write for Line {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.0.push(line.to_vec());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct Stderr {
    repeats: Repeats,
    /// A report of dropped lines would only be dropped too, and be reported in turn.
    is_failing: bool,
    reported_drops: u64,
}

impl Sink for Stderr {
    fn write(&mut self, line: &[u8]) -> io::Result<()> {
        recent::remember(line);
        let written = io::stderr().write_all(line);
        self.is_failing = written.is_err();
        written
    }

    fn on_idle(&mut self, spool: &Spool) {
        let lines = spool.dropped() - self.reported_drops;
        if lines > 0 && !self.is_failing {
            self.reported_drops += lines;
            warn!(lines, "dropped earlier lines, because the log did not take them");
        }
        for LeftOut { lines, example } in self.repeats.take_left_out(Instant::now()) {
            warn!(lines, "left out more lines like this: {example}");
        }
    }
}
