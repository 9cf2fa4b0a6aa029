//! A readable trace of a run, for whoever must find out why it failed.

use std::fmt::{self, Write as _};
use std::io::Write;

use paddock_membership::State;
use paddock_types::{Peer, Time};
use regex::{Captures, Regex};

use crate::host::Host;

/// Where the trace goes, and how detailed it is.
pub struct Trace {
    sink: Box<dyn Write>,
    detail: Detail,
    noise: Regex,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Detail {
    /// Faults, and the events of the consensus log.
    Events,
    /// Also the guests' operations.
    Guests,
    /// Also the requests and replies of gateways and replicas.
    Data,
    /// Also the messages of consensus, and heartbeats.
    Everything,
}

impl Trace {
    pub fn new(sink: impl Write + 'static, detail: Detail) -> Self {
        let noise = r#"b"(?:[^"\\]|\\.)*"|(?:Node\()?NodeId\((?<node>\d+)\)\)?|\b[A-Z]\w*\((?<number>\d+)\)"#;
        Self { sink: Box::new(sink), detail, noise: Regex::new(noise).expect("the pattern is sound") }
    }

    pub(crate) fn wants(&self, detail: Detail) -> bool {
        detail <= self.detail
    }

    /// Writes a line, with names in place of node ids, and without data or the names of number types.
    pub(crate) fn line(&mut self, now: Time, hosts: &[Host], text: fmt::Arguments<'_>) {
        let text = text.to_string();
        let text = self.noise.replace_all(&text, |found: &Captures<'_>| match (found.name("node"), found.name("number")) {
            (Some(id), _) => {
                let named = |host: &&Host| matches!(host.peer, Peer::Node(node) if node.to_string() == id.as_str());
                hosts.iter().find(named).map_or(id.as_str(), |host| &host.name).to_owned()
            }
            (_, Some(number)) => number.as_str().to_owned(),
            _ => "..".to_owned(),
        });
        // A reader that has gone away, as `head` does, is no reason to fail the run.
        let _ = writeln!(self.sink, "{:11.6} {text}", now.as_micros() as f64 / 1e6);
    }
}

/// The epoch and the members in one line. `*` marks a voter. A drive is listed if it differs from its node, lacks
/// some seat (`-`) or is unverified (`?`).
pub(crate) fn summary(state: &State) -> String {
    let mut line = format!("epoch {} ({}):", state.epoch(), state.epoch_record().cause);
    for (node, member) in state.members() {
        let voter = if state.is_voter(node) {
            "*"
        } else if state.is_grantor(node) {
            "+"
        } else {
            ""
        };
        let _ = write!(line, " {}{voter}={:?}", member.name, member.state);
        for (drive, record) in state.drives_of(node) {
            let unheld = if state.unheld_slots(drive).next().is_some() { "-" } else { "" };
            let doubt = if state.doubted_at(drive).is_some() { "?" } else { "" };
            if record.state != member.state || (unheld, doubt) != ("", "") {
                let _ = write!(line, "/{}{unheld}{doubt}:{:?}", drive.number(), record.state);
            }
        }
    }
    line
}

/// Traces a line of a world, if that much detail is wanted.
macro_rules! trace {
    ($world:expr, $detail:ident, $($text:tt)*) => {
        if $world.trace.as_ref().is_some_and(|trace| trace.wants($crate::trace::Detail::$detail))
            && let Some(mut trace) = $world.trace.take()
        {
            trace.line($world.now(), &$world.hosts, format_args!($($text)*));
            $world.trace = Some(trace);
        }
    };
}
pub(crate) use trace;
