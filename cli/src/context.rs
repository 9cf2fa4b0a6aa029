//! What every command shares: the client of the cluster, and the ways to talk to the operator.
//!
//! Results go to stdout, as text or as one JSON value. Remarks, questions and progress go to stderr, so that they
//! never mix with what a script parses.

use std::cell::Cell;
use std::fmt::{self, Display};
use std::io::{self, IsTerminal, Write};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use indicatif::{HumanDuration, MultiProgress, ProgressBar, ProgressState, ProgressStyle};
use paddock_admin_client::Client;
use paddock_admin_types::{Kind, Problem};
use serde::Serialize;

pub(crate) use crate::output::{print, print_json};

const BAR: &str = "[{bar:30}] {percent}%{left}  {wide_msg}";

pub(crate) type Outcome<T = ()> = Result<T, Problem>;

#[derive(Clone)]
pub(crate) struct Context {
    json: bool,
    config: PathBuf,
}

/// The flag of every command that asks before it acts.
#[derive(clap::Args)]
pub(crate) struct Confirmation {
    // Off by default, because the question is the last check before a command that can lose data. It lets such a
    // command run unattended. Use it in scripts. The gain was not measured. No journal entry covers it.
    /// Do not ask for confirmation
    #[arg(long, short)]
    yes: bool,
}

impl Context {
    pub(crate) fn new(json: bool, config: PathBuf) -> Self {
        Self { json, config }
    }

    pub(crate) fn is_json(&self) -> bool {
        self.json
    }

    pub(crate) fn config(&self) -> &Path {
        &self.config
    }

    pub(crate) fn client(&self) -> Outcome<Client> {
        Client::open(&self.config)
    }

    /// Prints a command's result: `value` with `--json`, and otherwise `text`.
    pub(crate) fn show(&self, value: &impl Serialize, text: impl Display) {
        if self.json { print_json(value) } else { print(text) }
    }

    /// Like [`Self::show`], for a list that may be long. It lays the table out only if that is printed.
    pub(crate) fn show_table<T: Serialize, const COLUMNS: usize>(
        &self,
        items: &[T],
        header: [&str; COLUMNS],
        row: impl Fn(&T) -> [String; COLUMNS],
    ) {
        if self.json {
            print_json(&items)
        } else {
            print(crate::format::table(header, items.iter().map(row)))
        }
    }
}

impl Confirmation {
    /// States the risk, and succeeds only if the operator types `word`, or has given `--yes`.
    pub(crate) fn ask(&self, risk: impl Display, word: &str) -> Outcome {
        if self.yes {
            return Ok(());
        }
        let refused = Problem::new(Kind::Invalid, "not_confirmed", "not confirmed, so nothing was changed");
        if !io::stdin().is_terminal() {
            return Err(refused.because(risk).next("repeat the command with --yes"));
        }
        _ = write!(io::stderr(), "{risk}\nType {word} to go on: ");
        let answer = io::stdin().lines().next().and_then(Result::ok).unwrap_or_default();
        if answer.trim() == word { Ok(()) } else { Err(refused) }
    }
}

/// Draws only on a terminal, and clears itself when dropped.
pub(crate) fn spinner(message: &'static str) -> ProgressBar {
    animate(ProgressBar::new_spinner().with_message(message), "{spinner} {elapsed} {wide_msg}")
}

/// Like [`spinner`], for work of a known size.
pub(crate) fn progress_bar(length: u64) -> ProgressBar {
    animate(ProgressBar::new(length), BAR)
}

/// How long work shows that it goes on.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Reporting {
    /// Only on a terminal.
    Bar,
    /// Without a terminal, it writes a line now and then.
    BarOrLog,
}

/// A [`progress_bar`] for a named task, of which several may run at once.
pub(crate) struct Progress {
    bar: ProgressBar,
    /// `None` if it writes no lines.
    last_line: Cell<Option<Instant>>,
}

impl Progress {
    const LINE_INTERVAL: Duration = Duration::from_secs(10);

    pub(crate) fn new(task: String, reporting: Reporting) -> Self {
        static BARS: LazyLock<MultiProgress> = LazyLock::new(MultiProgress::new);
        let bar = animate(BARS.add(ProgressBar::new(0)).with_message(task), BAR);
        let writes_lines = bar.is_hidden() && reporting == Reporting::BarOrLog;
        Self { bar, last_line: Cell::new(writes_lines.then(Instant::now)) }
    }

    pub(crate) fn add_steps(&self, steps: u64) {
        self.bar.inc_length(steps);
    }

    pub(crate) fn advance(&self, steps: u64) {
        self.set_position(self.bar.position() + steps);
    }

    pub(crate) fn set_position(&self, done: u64) {
        self.bar.set_position(done);
        if self.last_line.get().is_some_and(|last| last.elapsed() > Self::LINE_INTERVAL) {
            self.last_line.set(Some(Instant::now()));
            let percent = u128::from(done) * 100 / u128::from(self.bar.length().unwrap_or(0).max(1));
            remark!("{}: {percent}%, about {:#} left", self.bar.message(), HumanDuration(self.bar.eta()));
        }
    }
}

fn animate(bar: ProgressBar, template: &str) -> ProgressBar {
    // Until something is done, the estimate would be zero.
    let left = |state: &ProgressState, out: &mut dyn fmt::Write| {
        if state.pos() > 0 {
            let _ = write!(out, ", about {:#} left", HumanDuration(state.eta()));
        }
    };
    let style = ProgressStyle::with_template(template).expect("a fixed template");
    bar.set_style(style.progress_chars("=> ").with_key("left", left));
    if !bar.is_hidden() {
        bar.enable_steady_tick(Duration::from_millis(120));
    }
    bar
}

/// For `map_err`: wraps a local error, as opposed to a refusal by the cluster.
pub(crate) fn failed<E: Display>(code: &'static str) -> impl Fn(E) -> Problem {
    move |error| Problem::from_error(Kind::Failed, code, &error)
}
