//! `paddock backup`: the arguments and the output of what `paddock_backup` does.

use std::path::{Path, PathBuf};

use chrono::DateTime;
use paddock_admin_types::{Kind, Problem};
use paddock_backup::{
    Backups, Bucket, Condition, DiskStatus, Listed, NewKey, Place, PolicyStatus, Restored, Selection, Watcher,
};
use serde_json::json;

use super::images::Disks;
use crate::context::{Confirmation, Context, Outcome, Progress, Reporting};
use crate::format::{count, date, list, parse_name, size, table};

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  paddock backup init /mnt/backups --key-copy /media/stick/backup.key
  paddock backup now web-1
  paddock backup restore web-1 --as web-1b")]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Command,
    /// The store, its key and the policies [default: backup.toml, beside the file of --config]
    #[arg(long, global = true, value_name = "FILE")]
    backup_config: Option<PathBuf>,
    /// The gateway's socket on this host, if not the default
    #[arg(long, global = true, value_name = "PATH")]
    socket: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Prepare a store, and write its configuration and key
    #[command(after_help = "\
Examples:
  paddock backup init /mnt/backups --key-copy /media/stick/backup.key
  paddock backup init s3://backups/paddock --endpoint https://s3.example.com
  paddock backup init s3://backups/paddock --region eu-west-1 --key backup.key

The keys to S3 are taken from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and kept in the configuration.")]
    Init(Init),
    /// Check a copy of the key. Nothing is backed up until one has been checked
    #[command(after_help = "Example:\n  paddock backup check-key /media/stick/backup.key")]
    CheckKey { copy: PathBuf },
    /// Snapshot disks at one moment, and back them up. No policy deletes these points
    #[command(after_help = "Example:\n  paddock backup now db-data db-log --group db")]
    Now {
        #[arg(value_name = "DISK", required = true)]
        disks: Vec<String>,
        /// The name by which `restore --group` finds them together
        #[arg(long, value_name = "NAME", value_parser = parse_name)]
        group: Option<String>,
        /// Begin a new chain, although a diff would do
        #[arg(long)]
        full: bool,
    },
    /// Follow the policies: take their snapshots, back those up, and delete what is no longer needed
    #[command(after_help = "Example:\n  paddock backup run --once")]
    Run {
        /// Do what is due, and end
        #[arg(long)]
        once: bool,
    },
    /// Show each policy, and the disks that are overdue
    #[command(after_help = "Example:\n  paddock backup status")]
    Status,
    /// List the points in the store. This needs no cluster
    #[command(after_help = "Example:\n  paddock backup list web-1")]
    List(Which),
    /// Read points back, and check them as a restore would. This needs no cluster
    #[command(after_help = "Example:\n  paddock backup verify web-1")]
    Verify(Which),
    /// Make a new disk from a disk's newest point, or several from a group's
    #[command(after_help = "\
Examples:
  paddock backup restore web-1
  paddock backup restore web-1 --at 2027-03-14 --as web-1b
  paddock backup restore --group web --suffix=-b")]
    Restore(Restore),
    /// Delete a disk's backups, or what killed runners have left
    #[command(
        after_help = "Examples:\n  paddock backup forget web-1 --before 2027-01-01\n  paddock backup forget --leftovers"
    )]
    Forget(Forget),
}

#[derive(clap::Args)]
struct Init {
    /// A folder, or s3://BUCKET/PREFIX
    #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
    store: String,
    #[command(flatten)]
    server: Server,
    /// Also write the new key to this file, which must outlast this host
    #[arg(long, value_name = "FILE")]
    key_copy: Option<PathBuf>,
    /// The copy of the key of a store that has backups already
    #[arg(long, value_name = "FILE", conflicts_with = "key_copy")]
    key: Option<PathBuf>,
}

#[derive(clap::Args)]
pub(super) struct Server {
    /// The S3 server, if not Amazon's
    #[arg(long, value_name = "URL")]
    endpoint: Option<String>,
    /// The bucket's region [default: us-east-1]
    #[arg(long)]
    region: Option<String>,
}

#[derive(clap::Args)]
struct Which {
    #[arg(value_name = "DISK[:ID]")]
    disk: Option<String>,
    /// The disks that were taken together under this name
    #[arg(long, value_name = "NAME", conflicts_with = "disk")]
    group: Option<String>,
    /// No later than this, in UTC unless it has an offset, as in 2027-03-14T02:00. A date alone means the end of that day
    #[arg(long, value_name = "TIME", value_parser = |text: &str| parse_date(text, "23:59:59"))]
    at: Option<u64>,
    /// One point, as the list names it
    #[arg(long, value_name = "ID", conflicts_with_all = ["at", "group"])]
    point: Option<String>,
    /// Only what this cluster has stored, if several share the store
    #[arg(long, value_name = "ID")]
    cluster: Option<String>,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("source").args(["disk", "group", "list"]).required(true))]
struct Restore {
    #[command(flatten)]
    which: Which,
    /// The new disk's name, if not the old one's
    #[arg(long = "as", value_name = "NEW", conflicts_with = "group", value_parser = parse_name)]
    name: Option<String>,
    /// Add this to the name of each disk of the group
    #[arg(long, value_name = "TEXT", conflicts_with_all = ["disk", "list"], allow_hyphen_values = true)]
    suffix: Option<String>,
    /// Restore the group without this disk. It can be given several times
    #[arg(long, value_name = "DISK", conflicts_with_all = ["disk", "list"])]
    without: Vec<String>,
    /// The pool of the new disks, if not that of the old ones
    #[arg(long, value_name = "NAME")]
    pool: Option<String>,
    /// A night that the scripts of release 0.3.0 have put into this store
    #[arg(long, value_name = "DISK/ID/NIGHT.list", conflicts_with_all = ["at", "point", "cluster"])]
    list: Option<String>,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("what").args(["disk", "leftovers", "runner"]).required(true))]
struct Forget {
    #[arg(value_name = "DISK[:ID]")]
    disk: Option<String>,
    /// Only the chains whose points are all older than this, in UTC unless it has an offset
    #[arg(long, value_name = "TIME", conflicts_with = "leftovers", value_parser = |text: &str| parse_date(text, "00:00:00"))]
    before: Option<u64>,
    /// The disk's cluster, if several share the store
    #[arg(long, value_name = "ID", conflicts_with = "leftovers")]
    cluster: Option<String>,
    /// The uploads that were left unfinished more than a week ago
    #[arg(long)]
    leftovers: bool,
    /// Delete nothing, but expect no more reports of this runner, whose policy has been given up
    #[arg(long, value_name = "NAME", conflicts_with_all = ["before", "cluster"])]
    runner: Option<String>,
    #[command(flatten)]
    confirmation: Confirmation,
}

pub(super) struct Operator;

impl Watcher for Operator {
    fn remark(&self, text: &str) {
        remark!("{text}");
    }

    fn progress(&self, task: String, steps: u64) -> Box<dyn Fn(u64) + '_> {
        let progress = Progress::new(task, Reporting::BarOrLog);
        progress.add_steps(steps);
        Box::new(move |done| progress.set_position(done))
    }
}

impl Args {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        let config = self.backup_config.unwrap_or_else(|| context.config().with_file_name("backup.toml"));
        let backups = || Backups::open(&config, &Operator);
        let cluster = || Disks::open(context, self.socket.clone());
        match self.command {
            Command::Init(init) => init.run(context, &config)?,
            Command::CheckKey { copy } => {
                paddock_backup::check_key(&config, &copy)?;
                context
                    .show(&json!({ "copy": copy }), format!("{} is a whole copy of the key", copy.display()));
            }
            Command::Now { disks, group, full } => {
                show_points(context, &backups()?.now(&cluster()?, &disks, group.as_deref(), full)?);
            }
            Command::Run { once: true } => match &backups()?.run_once(&cluster()?)?[..] {
                [] => context.show(&[(); 0], "no backup was due"),
                points => show_points(context, points),
            },
            Command::Run { once: false } => return Err(backups()?.run(&cluster()?)),
            Command::Status => show_status(context, &backups()?.status(&cluster()?)?),
            Command::List(which) => show_points(context, &backups()?.list(&which.into())?),
            Command::Verify(which) => {
                let verified = backups()?.verify(&which.into())?;
                let (points, disks) = (count(verified.points, "point"), count(verified.disks, "disk"));
                context.show(&verified, format!("verified {points} of {disks}"));
            }
            Command::Restore(restore) => restore.run(context, &backups()?, cluster()?)?,
            Command::Forget(Forget { runner: Some(runner), .. }) => {
                context.client()?.forget_backup_runner(&runner)?;
                context
                    .show(&json!({ "runner": runner }), format!("no more reports are expected of {runner}"));
            }
            Command::Forget(forget) => forget.run(context, &backups()?, cluster)?,
        }
        Ok(())
    }
}

impl Server {
    pub(super) fn place<'a>(self, store: &'a str, key: NewKey<'a>) -> Outcome<Place<'a>> {
        let Self { endpoint, region } = self;
        let secret = |name| {
            std::env::var(name).map_err(|_| {
                Problem::new(Kind::Invalid, "no_s3_key", format!("{name} is not set"))
                    .next("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY to the bucket's keys")
            })
        };
        let s3 = if store.starts_with("s3://") {
            let (access_key_id, secret_access_key) =
                (secret("AWS_ACCESS_KEY_ID")?, secret("AWS_SECRET_ACCESS_KEY")?);
            Some(Bucket { endpoint, region, access_key_id, secret_access_key })
        } else if endpoint.is_some() || region.is_some() || store.to_lowercase().starts_with("s3:") {
            return Err(Problem::new(Kind::Invalid, "bad_store", format!("{store} is no bucket"))
                .next("write s3://BUCKET/PREFIX"));
        } else {
            None
        };
        Ok(Place { store, s3, key })
    }
}

impl Init {
    fn run(self, context: &Context, config: &Path) -> Outcome {
        let Self { store, server, key_copy, key } = self;
        let new_key = key.as_deref().map_or(NewKey::Generated { copy: key_copy.as_deref() }, NewKey::From);
        let place = server.place(&store, new_key)?;
        let (store, written) = (place.absolute()?, paddock_backup::init(config, place, &Operator)?);
        let next = match (&key, &key_copy) {
            (Some(_), _) => "paddock backup list".to_owned(),
            (_, Some(copy)) => {
                format!("keep {} away from this host; without it, nothing can be restored", copy.display())
            }
            _ => format!(
                "copy {} to a place that outlasts this host, and run paddock backup check-key COPY",
                written.display()
            ),
        };
        let text = format!(
            "wrote {} for the store {store}, with a policy for the label backup=nightly\n  next: {next}",
            config.display()
        );
        context.show(&json!({ "config": config, "key": written, "store": store }), text);
        Ok(())
    }
}

impl Restore {
    fn run(self, context: &Context, backups: &Backups, mut cluster: Disks) -> Outcome {
        cluster.pool = self.pool;
        let (selection, cluster) = (Selection::from(self.which), &cluster);
        let line = |Restored { name, from, .. }: &Restored| match from {
            Some(from) => format!("restored {name} as of {}, from the point {}", date(from.time), from.point),
            None => format!("restored {name}"),
        };
        let Some(source) = self.list.as_ref().or(selection.disk.as_ref()) else {
            let restored = backups.restore_group(
                cluster,
                &selection,
                &self.without,
                &self.suffix.unwrap_or_default(),
            )?;
            context.show(&restored, Vec::from_iter(restored.iter().map(line)).join("\n"));
            return Ok(());
        };
        let name = self.name.as_deref().or(source.split([':', '/']).next()).unwrap_or_default();
        let restored = match &self.list {
            Some(list) => backups.restore_list(cluster, list, name)?,
            None => backups.restore(cluster, &selection, name)?,
        };
        context.show(&restored, line(&restored));
        Ok(())
    }
}

impl Forget {
    fn run(self, context: &Context, backups: &Backups, cluster: impl FnOnce() -> Outcome<Disks>) -> Outcome {
        let (doomed, what) = match &self.disk {
            Some(disk) => {
                let selection =
                    Selection { disk: self.disk.clone(), cluster: self.cluster, ..Selection::default() };
                let doomed = backups.chains_to_forget(cluster, &selection, self.before)?;
                let what = format!("{} of {disk}", count(doomed.points, "point"));
                (doomed, what)
            }
            None => backups
                .leftovers()
                .map(|it| (count(it.uploads, "unfinished upload"), it))
                .map(|(what, it)| (it, what))?,
        };
        if doomed.points + doomed.uploads > 0 {
            self.confirmation
                .ask(format!("This deletes {what}, for good."), self.disk.as_deref().unwrap_or("delete"))?;
        }
        backups.forget(&doomed)?;
        context.show(&doomed, format!("deleted {what}"));
        Ok(())
    }
}

impl From<Which> for Selection {
    fn from(Which { disk, group, at, point, cluster }: Which) -> Self {
        Self { disk, group, cluster, point, at }
    }
}

fn show_points(context: &Context, points: &[Listed]) {
    let is_shared = points.iter().any(|it| it.cluster != points[0].cluster);
    let header = ["DISK", "TIME", "POINT", "POLICY", "GROUP", "KIND", "STORED", "CONDITION"];
    context.show_table(points, header, |it| {
        let cluster = if is_shared { format!(" of {}", it.cluster) } else { String::new() };
        let condition = match it.condition {
            Condition::Stored if it.may_have_lost_data => "may have lost data",
            Condition::Stored => "stored",
            Condition::Damaged => "damaged",
            Condition::Unreadable => "damaged, or of another key",
        };
        [
            format!("{}:{}{cluster}", it.disk.as_deref().unwrap_or("?"), it.disk_id),
            date(it.time),
            it.point.clone(),
            it.policy.clone(),
            it.group.clone().unwrap_or("-".to_owned()),
            if it.parent.is_some() { "diff" } else { "full" }.to_owned(),
            it.stored_bytes.map_or("?".to_owned(), size),
            condition.to_owned(),
        ]
    });
}

fn show_status(context: &Context, policies: &[PolicyStatus]) {
    let rows = policies.iter().map(|PolicyStatus { name, label, next_due, disks, .. }| {
        let oldest = disks
            .iter()
            .map(|disk| disk.newest)
            .min()
            .map_or("-".to_owned(), |it| it.map_or("never".to_owned(), date));
        let overdue = disks.iter().filter(|disk| disk.overdue).count();
        [name.clone(), label.clone(), disks.len().to_string(), overdue.to_string(), oldest, date(*next_due)]
    });
    let text = table(["POLICY", "LABEL", "DISKS", "OVERDUE", "ALL DONE AS OF", "NEXT"], rows);
    context.show(&json!({ "policies": policies }), text);
    let tell = |what: &str, holds: fn(&&DiskStatus) -> bool| {
        let names =
            Vec::from_iter(policies.iter().flat_map(|it| &it.disks).filter(holds).map(|it| it.name.clone()));
        if !names.is_empty() {
            remark!("{what}: {}\n  next:  journalctl -u paddock-backup, on the runner's host", list(&names));
        }
    };
    tell("overdue", |disk| disk.overdue);
    tell("old points are not being deleted", |disk| disk.unpruned);
}

/// In seconds since 1970. A date alone gets this time of day, and a time without seconds that time's seconds.
fn parse_date(text: &str, time_of_day: &str) -> Result<u64, &'static str> {
    let parse = || {
        let (day, rest) = text.trim().split_at_checked("2027-03-14".len())?;
        let (clock, zone) = rest.split_at(rest.find(['+', '-', 'Z', 'z']).unwrap_or(rest.len()));
        let clock = match clock.len() {
            0 if !zone.starts_with(['+', '-']) => format!("T{time_of_day}"),
            6 => format!("{clock}{}", &time_of_day[5..]),
            _ => clock.to_owned(),
        };
        let zone = if zone.is_empty() { "Z" } else { zone };
        DateTime::parse_from_rfc3339(&format!("{day}{clock}{zone}")).ok()?.timestamp().try_into().ok()
    };
    parse().ok_or("give a time as in 2027-03-14 or 2027-03-14T02:00, in UTC or with an offset such as +09:00")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_means_what_its_offset_says_or_is_refused() {
        let noon = parse_date("2027-03-14", "12:00:00").unwrap();
        for text in [
            "2027-03-14T12:00",
            "2027-03-14 12:00:00Z",
            "2027-03-14T21:00:00.165538+09:00",
            "2027-03-14 06:30:00.000000001-05:30",
            "2027-03-14T13:00+01:00",
        ] {
            assert_eq!(parse_date(text, "00:00:00"), Ok(noon), "{text}");
        }
        for text in
            ["2027-03-14T12:00:00.5+9", "2027-03-14T12:00:00.5 JST", "2027-03-14-02:00", "2027-02-30", "é"]
        {
            assert!(parse_date(text, "00:00:00").is_err(), "{text}");
        }
    }
}
