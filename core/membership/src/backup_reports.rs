//! What the runners of backups and mirrors have said of their policies. The cluster keeps it only for `paddock status`.

use paddock_state_base::{Feature, Format, Outcome, Refusal, Rules};
use paddock_types::is_plain_name;
use serde::{Deserialize, Serialize};

use crate::State;

pub const BACKUP_REPORTS: Feature = Feature::since(Format::FOURTH);

/// One runner's word on one policy. It runs out, so that a runner which has died is noticed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupReport {
    /// No other disk is overdue until then. In seconds since 1970, by the clock of the node that took the report.
    pub valid_until: u64,
    pub overdue: u64,
    /// The names of some of those disks.
    pub examples: Vec<String>,
    /// Set if the report is of a mirror: how many of its disks have a source at both sites.
    #[serde(default, with = "paddock_types::added::in_format_4")]
    pub split: Option<u64>,
}

impl BackupReport {
    pub const MAX_EXAMPLES: usize = 8;
    const MAX_RUNNERS: usize = 1024;
}

impl State {
    /// By the runner's name.
    pub fn backup_reports(&self) -> impl Iterator<Item = (&str, &BackupReport)> {
        self.backup_reports.iter().map(|(runner, report)| (runner.as_str(), report))
    }

    fn set_backup_report(&mut self, runner: &str, report: Option<&BackupReport>) -> Outcome {
        let Some(report) = report else {
            self.backup_reports.remove(runner);
            return Ok(());
        };
        let has_room =
            self.backup_reports.len() < BackupReport::MAX_RUNNERS || self.backup_reports.contains_key(runner);
        let is_plain = is_plain_name(runner) && report.examples.iter().all(|name| is_plain_name(name));
        if !has_room || !is_plain || report.examples.len() > BackupReport::MAX_EXAMPLES {
            return Err(Refusal::BadBackupReport { max: BackupReport::MAX_RUNNERS });
        }
        self.backup_reports.insert(runner.to_owned(), report.clone());
        Ok(())
    }
}

pub(crate) fn report_backups<'a>(runner: &'a str, report: Option<&'a BackupReport>) -> Rules<'a, State> {
    let words = move |state: &State| match report {
        // A runner repeats itself for as long as it runs.
        Some(_) if state.backup_reports.contains_key(runner) => Vec::new(),
        Some(_) => vec![format!("first report of the runner {runner}")],
        None => vec![format!("backup forget --runner {runner}")],
    };
    Rules::<State>::with_records(BACKUP_REPORTS.format(), words, move |change| {
        change.state.set_backup_report(runner, report)
    })
    .dropped()
}
