//! How `paddock` and `paddock-upgrade` print, and how they end.

use std::fmt::Display;
use std::io::{self, Write};
use std::process::ExitCode;

use paddock_admin_types::{Kind, Problem};
use serde::Serialize;

/// Writes a line to stderr. A command goes on although that is a closed pipe, a full file or a terminal that has gone.
macro_rules! remark {
    ($($text:tt)*) => {{
        _ = std::io::Write::write_all(&mut std::io::stderr(), (format!($($text)*) + "\n").as_bytes());
    }};
}

pub(crate) fn print_json(value: &impl Serialize) {
    // A reader such as `head` may leave early, and that is no failure.
    let mut output = io::BufWriter::with_capacity(1 << 16, io::stdout().lock());
    _ = serde_json::to_writer_pretty(&mut output, value);
    _ = writeln!(output);
}

pub(crate) fn print(text: impl Display) {
    // A reader such as `head` may leave early, and that is no failure.
    let _ = writeln!(io::stdout(), "{}", text.to_string().trim_end());
}

pub(crate) fn finish(outcome: Result<(), Problem>, json: bool) -> ExitCode {
    let Err(problem) = outcome else { return ExitCode::SUCCESS };
    remark!("{} {problem}", console::style("error:").for_stderr().red().bold());
    if json {
        print_json(&serde_json::json!({ "error": problem }));
    }
    ExitCode::from(exit_code(problem.kind))
}

fn exit_code(kind: Kind) -> u8 {
    match kind {
        Kind::Failed => 1,
        Kind::Invalid => 2,
        Kind::Unsafe => 3,
        Kind::Unreachable => 4,
        Kind::NotFound => 5,
        Kind::Conflict => 6,
        Kind::TimedOut => 7,
    }
}
