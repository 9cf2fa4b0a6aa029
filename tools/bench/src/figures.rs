//! Results that are a list of figures, each beside its goal. A wrong answer or an I/O error fails them; a missed goal does not.

use std::fmt;
use std::time::Duration;

use paddock_load::Report;
use paddock_load::units::milliseconds;
use serde::Serialize;

use crate::Findings;

/// The plan `P` displays as the heading.
#[derive(Debug, Serialize)]
pub(crate) struct Figures<P> {
    plan: P,
    figures: Vec<Figure>,
    /// All that the guests did and saw, with the final reading back.
    pub(crate) load: Report,
    #[serde(skip)]
    section: &'static str,
}

#[derive(Debug, Default, Serialize)]
struct Figure {
    section: &'static str,
    name: &'static str,
    value: f64,
    unit: &'static str,
    /// The benchmark stopped waiting, so the true value is larger.
    is_cut_short: bool,
    at_most: Option<f64>,
    at_least: Option<f64>,
}

impl<P> Figures<P> {
    pub(crate) fn new(plan: P) -> Self {
        Self { plan, figures: Vec::new(), load: Report::default(), section: "" }
    }

    /// The figures that follow belong here.
    pub(crate) fn begin(&mut self, section: &'static str) {
        eprintln!("{section}");
        self.section = section;
    }

    pub(crate) fn note(&mut self, name: &'static str, value: f64, unit: &'static str, at_most: Option<f64>) {
        self.add(Figure { name, value, unit, at_most, ..Figure::default() });
    }

    pub(crate) fn at_least(
        &mut self,
        name: &'static str,
        value: f64,
        unit: &'static str,
        at_least: Option<f64>,
    ) {
        self.add(Figure { name, value, unit, at_least, ..Figure::default() });
    }

    pub(crate) fn count(&mut self, name: &'static str, count: usize, at_most: Option<usize>) {
        self.note(name, count as f64, "", at_most.map(|limit| limit as f64));
    }

    pub(crate) fn seconds(&mut self, name: &'static str, span: Duration, at_most: Option<f64>) {
        self.note(name, span.as_secs_f64(), "s", at_most);
    }

    pub(crate) fn milliseconds(&mut self, name: &'static str, span: Duration, at_most: Option<f64>) {
        self.note(name, milliseconds(span), "ms", at_most);
    }

    /// A wait that has either ended, or run into its time limit.
    pub(crate) fn wait(
        &mut self,
        name: &'static str,
        span: Duration,
        has_ended: bool,
        at_most: Option<Duration>,
    ) {
        let (value, at_most) = (span.as_secs_f64(), at_most.map(|it| it.as_secs_f64()));
        self.add(Figure { name, value, unit: "s", is_cut_short: !has_ended, at_most, ..Figure::default() });
    }

    /// A run takes minutes and may be cut short, so each figure is also printed at once.
    fn add(&mut self, figure: Figure) {
        eprintln!("  {}: {} {}", figure.name, figure.measured(), figure.verdict());
        self.figures.push(Figure { section: self.section, ..figure });
    }
}

impl<P: Serialize + fmt::Display> Findings for Figures<P> {
    fn passed(&self) -> bool {
        self.load.is_clean()
    }
}

impl Figure {
    fn has_goal(&self) -> bool {
        self.at_most.or(self.at_least).is_some()
    }

    fn is_missed(&self) -> bool {
        self.at_most.is_some_and(|limit| self.value > limit || self.is_cut_short)
            || self.at_least.is_some_and(|limit| self.value < limit)
    }

    fn verdict(&self) -> &'static str {
        match (self.has_goal(), self.is_missed()) {
            (false, _) => "",
            (true, true) => "MISSED",
            (true, false) => "met",
        }
    }

    fn measured(&self) -> String {
        format!("{}{}", if self.is_cut_short { "over " } else { "" }, self.amount(self.value))
    }

    fn goal(&self) -> String {
        let at_most = self.at_most.map(|limit| self.amount(limit));
        at_most.or(self.at_least.map(|limit| format!("{} or more", self.amount(limit)))).unwrap_or_default()
    }

    fn amount(&self, value: f64) -> String {
        let decimals = match value {
            _ if value.fract() == 0.0 || value >= 100.0 => 0,
            ..1.0 if self.unit == "s" => 3,
            _ => 2,
        };
        format!("{value:.decimals$} {}", self.unit).trim_end().to_owned()
    }
}

impl<P: fmt::Display> fmt::Display for Figures<P> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}", self.plan)?;
        let mut last = "";
        let rows = self.figures.iter().map(|figure| {
            let is_first = std::mem::replace(&mut last, figure.section) != figure.section;
            vec![
                if is_first { figure.section } else { "" }.to_owned(),
                figure.name.to_owned(),
                figure.measured(),
                figure.goal(),
                figure.verdict().to_owned(),
            ]
        });
        writeln!(f, "{}", crate::table(2, &["", "", "measured", "goal", ""], rows).trim_fmt())?;
        if !self.load.is_clean() {
            writeln!(f, "{}", self.load)?;
        }
        let goals = self.figures.iter().filter(|figure| figure.has_goal()).count();
        write!(f, "goals={goals} missed={}", self.figures.iter().filter(|figure| figure.is_missed()).count())
    }
}
