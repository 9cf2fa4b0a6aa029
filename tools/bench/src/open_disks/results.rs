//! The figures of `paddock-bench open-disks`. Their summary is short, for tools that keep only the end of an output.

use std::fmt;

use paddock_load::Report;
use serde::Serialize;

use super::Plan;
use super::meter::Step;
use crate::slow_drives::Speed;
use crate::threads::Kind;
use crate::{Findings, median_and_max};

/// The step that begins when the false alarm's cut heals.
pub(super) const HEALED: &str = "healed";

#[derive(Debug, Serialize)]
pub(crate) struct Results {
    plan: Plan,
    drives: Option<Speed>,
    pub(super) creating_seconds: f64,
    pub(super) opening_seconds: f64,
    pub(super) steps: Vec<Step>,
    /// The last step ran into the time limit.
    pub(super) is_cut_short: bool,
    /// All that the checked guests did and saw, with the final reading back.
    pub(super) load: Report,
}

impl Results {
    pub(super) fn new(plan: Plan, drives: Option<Speed>) -> Self {
        let (creating_seconds, opening_seconds, steps, is_cut_short, load) = Default::default();
        Self { plan, drives, creating_seconds, opening_seconds, steps, is_cut_short, load }
    }

    fn write_summary(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Plan { nodes, gateways, disks, limping, limit, .. } = self.plan;
        let drives = self.drives.map_or("in memory".to_owned(), |speed| format!("of {speed}"));
        write!(f, "{nodes} nodes ({limping} limp), drives {drives}, {gateways} gateways, ")?;
        writeln!(f, "{} of {disks} disks opened in {:.0} s", self.plan.held(), self.opening_seconds)?;
        let Some(last) = self.steps.last() else { return Ok(()) };
        if self.is_cut_short {
            writeln!(f, "`{}` took over {limit:?}, which ended the run", last.name)?;
        }
        let most = |figure: fn(&Step) -> f64| self.steps.iter().map(figure).fold(0.0, f64::max);
        write!(f, "node_mib={:.0}/{:.0} ", last.nodes_mib.0, most(|it| it.nodes_mib.1))?;
        write!(f, "gateway_mib={:.0}/{:.0} ", last.gateways_mib.0, most(|it| it.gateways_mib.1))?;
        if let Some(healed) = self.steps.iter().find(|it| it.name == HEALED) {
            write!(f, "after_healing_ms={:.0} ", healed.stall_within_ms)?;
        }
        write!(f, "stall_ms={:.0} ", most(|it| it.stall_ms))?;
        write!(f, "errors={} wrong={}", self.load.errors, self.load.violation_count())
    }
}

impl Findings for Results {
    fn passed(&self) -> bool {
        self.load.is_clean()
    }
}

impl Step {
    fn row(&self) -> Vec<String> {
        let tenths = |figure: Option<f64>| figure.map_or("-".to_owned(), |it| format!("{it:.1}"));
        let cpu = |kind| format!("{:.1}", self.cpu_seconds.get(&kind).copied().unwrap_or(0.0));
        let (median, most) = median_and_max(self.drives.values().map(|it| 100.0 * it.busy).collect());
        vec![
            self.name.to_owned(),
            format!("{:.1}", self.seconds),
            self.epochs.to_string(),
            format!("{:.0}", self.stall_ms),
            format!("{:.1}", self.p50_ms),
            format!("{:.0}", self.p99_ms),
            format!("{:.0}", self.lag_ms),
            self.milestone_seconds.map(tenths).join("/"),
            cpu(Kind::Control),
            format!("{:.1}", self.busiest_control_seconds),
            cpu(Kind::Drive),
            cpu(Kind::Liveness),
            cpu(Kind::Other),
            cpu(Kind::Gateway),
            if self.drives.is_empty() { "-".to_owned() } else { format!("{median:.0}/{most:.0}") },
            format!("{:.0}", 100.0 * self.kernel),
            format!("{:.0}", 100.0 * self.idle),
        ]
    }
}

impl fmt::Display for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const LEGEND: &str = "\
stall, p50, p99: the checked guests' waits in ms. lag: how late their generator was itself.
half/90%/all: seconds until stand-ins had the victims' slots, the victims were up, or the disks were closed.
ctl, drive, live, other: CPU seconds of the nodes' threads. top: of the busiest control thread. gw: of gateways.
busy: the time in which a drive had a request, in percent. kern, idle: of the time of the nodes' cores.
A pair gives the median and the largest.";
        const HEADER: [&str; 17] = [
            "step",
            "s",
            "epochs",
            "stall",
            "p50",
            "p99",
            "lag",
            "half/90%/all",
            "ctl",
            "top",
            "drive",
            "live",
            "other",
            "gw",
            "busy",
            "kern",
            "idle",
        ];
        if !self.passed() {
            writeln!(f, "{}", self.load)?;
        }
        let mut table = crate::table(1, &HEADER, self.steps.iter().map(Step::row));
        for column in table.column_iter_mut() {
            column.set_padding((0, 1));
        }
        writeln!(f, "{LEGEND}\n\n{}", table.trim_fmt())?;
        self.write_summary(f)
    }
}
