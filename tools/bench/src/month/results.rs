//! The month's figures, each beside its goal.

use std::fmt;
use std::time::Duration;

use paddock_load::Report;
use paddock_load::units::milliseconds;
use serde::Serialize;

use super::Plan;
use crate::Findings;

pub(super) const MIB: f64 = (1 << 20) as f64;

#[derive(Debug, Serialize)]
pub(crate) struct Results {
    plan: Plan,
    figures: Vec<Figure>,
    /// All that the guests did and saw, with the final reading back.
    load: Report,
    #[serde(skip)]
    section: &'static str,
}

#[derive(Debug, Serialize)]
pub(super) struct Figure {
    section: &'static str,
    name: &'static str,
    value: f64,
    unit: &'static str,
    at_most: Option<f64>,
}

impl Results {
    pub(super) fn new(plan: Plan) -> Self {
        Self { plan, figures: Vec::new(), load: Report::default(), section: "" }
    }

    /// The figures that follow belong here.
    pub(super) fn begin(&mut self, section: &'static str) {
        eprintln!("{section}");
        self.section = section;
    }

    /// A run takes minutes and may be cut short, so each figure is also printed at once.
    pub(super) fn note(&mut self, name: &'static str, value: f64, unit: &'static str, at_most: Option<f64>) {
        let figure = Figure { section: self.section, name, value, unit, at_most };
        eprintln!("  {name}: {} {}", figure.amount(value), figure.verdict());
        self.figures.push(figure);
    }

    pub(super) fn count(&mut self, name: &'static str, count: usize, at_most: Option<usize>) {
        self.note(name, count as f64, "", at_most.map(|limit| limit as f64));
    }

    pub(super) fn seconds(&mut self, name: &'static str, span: Duration, at_most: Option<f64>) {
        self.note(name, span.as_secs_f64(), "s", at_most);
    }

    pub(super) fn milliseconds(&mut self, name: &'static str, span: Duration, at_most: Option<f64>) {
        self.note(name, milliseconds(span), "ms", at_most);
    }

    pub(super) fn conclude(&mut self, load: Report, stored_bytes: u64) {
        self.begin("in all");
        self.note("operations checked", load.operations() as f64, "", None);
        self.note("errors and wrong answers", (load.errors + load.violation_count()) as f64, "", Some(0.0));
        self.note("space taken", stored_bytes as f64 / 1e9, "GB", Some(40.0));
        self.load = load;
    }
}

impl Findings for Results {
    fn passed(&self) -> bool {
        self.load.is_clean()
    }
}

impl Figure {
    fn is_missed(&self) -> bool {
        self.at_most.is_some_and(|limit| self.value > limit)
    }

    fn verdict(&self) -> &'static str {
        match self.at_most {
            None => "",
            Some(_) if self.is_missed() => "MISSED",
            Some(_) => "met",
        }
    }

    fn amount(&self, value: f64) -> String {
        let decimals = if value.fract() == 0.0 || value >= 100.0 { 0 } else { 2 };
        format!("{value:.decimals$} {}", self.unit).trim_end().to_owned()
    }
}

impl fmt::Display for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Plan { nodes, zones, disks, loaded_disks, rate, .. } = self.plan;
        writeln!(
            f,
            "{nodes} nodes in {zones} zones, {disks} disks, {rate} operations a second on {loaded_disks}"
        )?;
        let mut last = "";
        let rows = self.figures.iter().map(|figure| {
            let is_first = std::mem::replace(&mut last, figure.section) != figure.section;
            vec![
                if is_first { figure.section } else { "" }.to_owned(),
                figure.name.to_owned(),
                figure.amount(figure.value),
                figure.at_most.map(|limit| figure.amount(limit)).unwrap_or_default(),
                figure.verdict().to_owned(),
            ]
        });
        writeln!(f, "{}", crate::table(2, &["", "", "measured", "at most", ""], rows).trim_fmt())?;
        if !self.passed() {
            writeln!(f, "{}", self.load)?;
        }
        let goals = self.figures.iter().filter(|figure| figure.at_most.is_some()).count();
        write!(f, "goals={goals} missed={}", self.figures.iter().filter(|figure| figure.is_missed()).count())
    }
}
