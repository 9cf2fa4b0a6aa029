//! `paddock disk snapshot`, of one disk, of several at one moment, or of a whole fleet.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use paddock_admin_client::Client;
use paddock_admin_types::{BatchProgress, DiskFilter, Kind, Problem, RefusedGroup, SnapshotBatch, nbd_uri};
use paddock_membership::PROJECT_KEY;
use serde_json::json;

use super::labels::Selector;
use super::snapshots::{SnapshotName, await_snapshot};
use crate::context::{Context, Outcome, progress_bar};
use crate::format::{count, list, parse_time};

#[derive(clap::Args)]
#[command(
    override_usage = "paddock disk snapshot [OPTIONS] [DISK]... <SNAPSHOT>",
    after_help = "\
Examples:
  paddock disk snapshot web-1 monday               Then web-1@monday opens read-only
  paddock disk snapshot db-data db-log before      Both disks at one moment
  paddock disk snapshot --all night-2027-03-14 --keep 7 --group-by vm

With several disks, or with any option, the command can be run again: a disk that has the snapshot
already keeps it."
)]
pub(crate) struct Snapshot {
    /// The disks to take at one moment, and last the snapshot's name; or DISK@SNAPSHOT
    #[arg(value_name = "NAME", required = true)]
    names: Vec<String>,
    /// Every disk
    #[arg(long, conflicts_with = "label")]
    all: bool,
    #[command(flatten)]
    selector: Selector,
    /// With --all or --label: take disks that have the same value of this label at one moment, and not each by itself
    #[arg(long, value_name = "KEY")]
    group_by: Option<String>,
    /// Then remove the oldest snapshots whose names differ from the new one's only in their numbers, and keep this many
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    keep: Option<u32>,
    /// With --keep: count the snapshots whose names begin with this instead; '' counts all
    #[arg(long, value_name = "TEXT", requires = "keep")]
    prefix: Option<String>,
    /// Stop waiting when no disk has got its snapshot for this long [default: 10m]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    timeout: Option<Duration>,
}

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(600);

impl Snapshot {
    pub(super) fn run(mut self, context: &Context, client: &Client) -> Outcome {
        if let [name] = &self.names[..]
            && let Some((disk, snapshot)) = name.split_once('@')
        {
            self.names = vec![disk.to_owned(), snapshot.to_owned()];
        }
        let name = self.names.pop().expect("clap requires a name");
        let groups = self.groups(client)?;
        if let ([disk], None, None) = (&self.names[..], self.keep, self.timeout) {
            let name = SnapshotName { disk: disk.clone(), snapshot: name.clone() };
            await_snapshot(client, client.snapshot(disk, &name.snapshot)?, &name)?;
        } else {
            let batch =
                SnapshotBatch { name: name.clone(), groups, keep: self.keep, prefix: self.prefix.clone() };
            let taken = self.take(client, &batch)?;
            if self.names.len() != 1 {
                let text = format!("took {name} of {}", count(taken.len(), "disk"));
                let disks = Vec::from_iter(taken.iter().filter_map(|disk| disk.split(':').next()));
                context.show(&json!({ "name": name, "disks": disks }), text);
                return Ok(());
            }
        }
        // An export has no `:ID`.
        let export = format!("{}@{name}", self.names[0].split(':').next().unwrap_or_default());
        let (name, uri) = (format!("{}@{name}", self.names[0]), nbd_uri(client.socket(), &export));
        context.show(&json!({ "name": name, "uri": uri }), format!("took {name}, read-only at {uri}"));
        Ok(())
    }

    /// A selected disk goes by `NAME:ID`, so that no other disk that gets its name meanwhile loses snapshots.
    fn groups(&self, client: &Client) -> Outcome<Vec<Vec<String>>> {
        let label = self.selector.as_parameter();
        let selects = self.all || label.is_some();
        if selects != self.names.is_empty() || (self.group_by.is_some() && !selects) {
            let message = "before the snapshot's name, either name disks, or give --all or --label";
            return Err(
                Problem::new(Kind::Invalid, "bad_arguments", message).next("paddock disk snapshot --help")
            );
        }
        if !selects {
            return Ok(vec![self.names.clone()]);
        }
        let (mut groups, mut by_value) = (Vec::new(), BTreeMap::<_, Vec<String>>::new());
        for disk in client.find_disks(&DiskFilter { label, ..DiskFilter::default() })? {
            if let Some(unfinished) = &disk.unfinished {
                remark!("leaving out {}: its {} has not finished", disk.name, unfinished.command);
            } else if let Some(value) = self.group_by.as_ref().and_then(|key| disk.labels.get(key)) {
                let project = disk.labels.get(PROJECT_KEY).cloned();
                by_value.entry((project, value.clone())).or_default().push(disk.exact_name());
            } else {
                groups.push(vec![disk.exact_name()]);
            }
        }
        groups.extend(by_value.into_values());
        // A nightly job with a mistyped label must not succeed.
        if groups.is_empty() && !self.all {
            return Err(Problem::new(Kind::NotFound, "no_such_disk", "no disk has those labels")
                .next("paddock disk list"));
        }
        Ok(groups)
    }

    /// Takes all the snapshots that it can, and fails if any disk is left without.
    fn take(&self, client: &Client, batch: &SnapshotBatch) -> Outcome<Vec<String>> {
        let bar = progress_bar(batch.groups.iter().flatten().count() as u64);
        let (mut taken, mut last_progress) = (0, Instant::now());
        let mut progress = client.snapshot_disks(batch, |progress| {
            if progress.taken.len() > taken {
                (taken, last_progress) = (progress.taken.len(), Instant::now());
                bar.set_position(taken as u64);
            }
            last_progress.elapsed() < self.timeout.unwrap_or(DEFAULT_TIMEOUT)
        })?;
        drop(bar);
        if self.names.is_empty() {
            let is_gone =
                |group: &mut RefusedGroup| group.disks.len() == 1 && group.problem.kind == Kind::NotFound;
            for gone in progress.refused.extract_if(.., is_gone) {
                remark!("leaving out {}: it has just been removed or renamed", list(&gone.disks));
            }
        }
        failure(&progress, &batch.name).map_or(Ok(progress.taken), Err)
    }
}

fn failure(BatchProgress { taken, pending, refused }: &BatchProgress, name: &str) -> Option<Problem> {
    let left = Vec::from_iter(refused.iter().map(|group| &group.disks).chain(pending).flatten().cloned());
    if left.is_empty() {
        return None;
    }
    let message = format!("took {name} of {}, but not of {}", count(taken.len(), "disk"), list(&left));
    let Some((first, others)) = refused.split_first() else {
        let problem = Problem::new(Kind::TimedOut, "timed_out", message).because(
            "a disk waits for its consistency check, or its gateway cannot finish the writes in flight",
        );
        return Some(problem.next("paddock status, and then run the command again"));
    };
    for group in others {
        remark!("{}: {}", list(&group.disks), group.problem.message);
    }
    Some(Problem { message, ..first.problem.clone() }.because(&first.problem.message))
}
