//! `paddock audit`.

use std::fmt::Write;

use paddock_admin_types::{AuditEntry, AuditFilter, Kind, Problem};

use crate::context::{Context, Outcome};
use crate::format::{count, date};

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  paddock audit --last 20
  paddock audit web-20
  paddock audit --after 1750 --json")]
pub(crate) struct Args {
    /// Only the commands whose caller, text and outcome have all these words
    #[arg(value_name = "TEXT")]
    about: Option<String>,
    /// Only this many, from the end
    #[arg(long, value_name = "COUNT")]
    last: Option<usize>,
    /// Only those with a higher number
    #[arg(long, value_name = "NUMBER")]
    after: Option<u64>,
}

impl Args {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        let Self { about, last, after } = self;
        let log = context.client()?.audit_log(&AuditFilter { about, after, last })?;
        context.show(
            &log.entries,
            if log.entries.is_empty() { "no commands".to_owned() } else { lines(&log.entries) },
        );
        if log.missing > 0 {
            let message = format!("the audit log lacks {}", count(log.missing, "command"));
            return Err(Problem::new(Kind::Failed, "audit_log_incomplete", message)
                .because("no running node has their records")
                .next(
                    "start the nodes that are away; if their data folders are lost, read on with --after",
                ));
        }
        Ok(())
    }
}

fn lines(entries: &[AuditEntry]) -> String {
    let mut text = String::new();
    for AuditEntry { number, time, who, command, outcome } in entries {
        let time = if *time == 0 { "-".to_owned() } else { date(*time) };
        // A refused command may hold any text, which must neither fake a line nor steer the terminal.
        let line = format!("{number:<5} {time:<20}  {who}  {command}  [{outcome}]")
            .replace(char::is_control, "\u{fffd}");
        _ = writeln!(text, "{line}");
    }
    text
}
