//! The `disk` commands that concern snapshots, clones, older data and migration.

use std::str::FromStr;
use std::time::{Duration, Instant};
use std::{fmt, thread};

use paddock_admin_client::Client;
use paddock_admin_types::{
    Disk, Kind, ListedSnapshot, MigrationTarget, NewClone, Problem, SnapshotFilter, nbd_uri,
};
use serde_json::json;

use super::labels::{NewLabels, Selector};
use super::snapshot_batches::Snapshot;
use crate::context::{Confirmation, Context, Outcome, spinner};
use crate::format::{date, parse_size, size, used};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A wait that is shorter than this needs no explanation.
const QUIET_WAIT: Duration = Duration::from_secs(3);

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Take crash-consistent snapshots, also of disks in use, and remove the oldest
    Snapshot(Snapshot),
    /// List snapshots with their dates, oldest first for each disk
    Snapshots {
        /// Only those of this disk
        disk: Option<String>,
        /// Only those of this name, whichever disks have one
        #[arg(long, value_name = "SNAPSHOT")]
        name: Option<String>,
        #[command(flatten)]
        selector: Selector,
        /// Only those whose names sort after this, for the next page
        #[arg(long, value_name = "DISK@SNAPSHOT", requires = "limit")]
        after: Option<String>,
        /// At most this many, and in order of name
        #[arg(long, value_name = "COUNT")]
        limit: Option<usize>,
    },
    /// Create a thin, writable disk from a snapshot, or from a disk as it is now, also in use
    #[command(
        after_help = "Examples:\n  paddock disk clone debian@clean web-2 --size 80G\n  paddock disk clone web-1 trial"
    )]
    Clone {
        #[arg(value_name = "NAME[@SNAPSHOT]")]
        source: String,
        new: String,
        /// Make the clone larger than its source
        #[arg(long, value_parser = parse_size)]
        size: Option<u64>,
        /// Store the clone in another pool than its source; it needs both until it is flattened
        #[arg(long, value_name = "NAME")]
        pool: Option<String>,
        #[command(flatten)]
        labels: NewLabels,
    },
    /// Roll a disk that is not in use back to one of its snapshots; all snapshots stay
    #[command(alias = "rollback")]
    RollBack {
        #[arg(value_name = "NAME@SNAPSHOT")]
        snapshot: SnapshotName,
        #[command(flatten)]
        confirmation: Confirmation,
    },
    /// Make a clone independent of its snapshot, also while it is in use
    Flatten {
        name: String,
        /// Return at once; the copying goes on either way
        #[arg(long)]
        no_wait: bool,
    },
    /// Overwrite the blocks that have no good copy with their older data, also while the disk is in use
    #[command(after_help = "\
Example:
  paddock disk recover web-1

A block's last write may be missing afterwards, and the guest is not told. Check its file system.
Only damage that a read or a scrub has found is recovered. Snapshots stay as they are.")]
    Recover {
        name: String,
        /// After force-quorum, also take an old clone's blocks that may hold its origin's later data
        #[arg(long)]
        take_doubtful: bool,
        #[command(flatten)]
        confirmation: Confirmation,
    },
    /// Let another gateway open a disk too, for a live migration; its first write moves the disk
    #[command(
        after_help = "Example:\n  paddock disk migrate web-1 --to host-b    Then start QEMU's own migration"
    )]
    Migrate {
        name: String,
        #[arg(long, value_name = "GATEWAY", required_unless_present_any = ["cancel", "finish"])]
        to: Option<String>,
        /// The host that the VM leaves; needed if a VM that has lost the disk may still run
        #[arg(long, value_name = "GATEWAY", requires = "to")]
        from: Option<String>,
        /// Cancel the migration; refused once the target has written
        #[arg(long, conflicts_with = "to")]
        cancel: bool,
        /// Move the disk now: the VM has left the source, and has not written at the target yet
        #[arg(long, conflicts_with_all = ["to", "cancel"])]
        finish: bool,
    },
}

#[derive(Clone)]
pub(crate) struct SnapshotName {
    pub(crate) disk: String,
    pub(crate) snapshot: String,
}

#[derive(Debug, thiserror::Error)]
#[error("a snapshot is named DISK@SNAPSHOT")]
pub(crate) struct NoSnapshotName;

impl Command {
    pub(crate) fn run(self, context: &Context, client: &Client) -> Outcome {
        match self {
            Self::Snapshot(command) => command.run(context, client)?,
            Self::Snapshots { disk, name, selector, after, limit } => {
                let filter = SnapshotFilter { disk, name, label: selector.as_parameter(), after, limit };
                let mut all = client.measure_snapshots(&filter)?;
                if limit.is_none() {
                    all.sort_by(|a, b| (&a.disk, a.snapshot.id).cmp(&(&b.disk, b.snapshot.id)));
                }
                let row = |ListedSnapshot { disk, snapshot, .. }: &ListedSnapshot| {
                    [
                        format!("{disk}@{}", snapshot.name),
                        size(snapshot.size),
                        used(snapshot.used_bytes),
                        date(snapshot.created),
                    ]
                };
                context.show_table(&all, ["NAME", "SIZE", "USED", "CREATED"], row);
            }
            Self::Clone { source, new, size, pool, labels } => {
                let clone = make_clone(
                    client,
                    &source,
                    &NewClone { name: new.clone(), size, labels: labels.into(), pool },
                )?;
                context.show(
                    &clone,
                    format!("created {new} from {source}, at {}", nbd_uri(client.socket(), &new)),
                );
            }
            Self::RollBack { snapshot: name, confirmation } => {
                let (SnapshotName { disk, snapshot }, client) = (&name, client.as_of_now()?);
                confirmation
                    .ask(format!("This deletes what was written to {disk} since its last snapshot."), disk)?;
                context.show(&client.roll_back(disk, snapshot)?, format!("{disk} is back at {name}"));
            }
            Self::Flatten { name, no_wait: true } => {
                context.show(&client.flatten(&name)?, format!("{name} is being flattened"));
            }
            Self::Flatten { name, .. } => {
                let _spinner = spinner("copying; this goes on if you stop waiting");
                let disk = poll_while(client, client.flatten(&name)?, |disk| disk.flattening)?;
                if let Some(base) = &disk.clone_of {
                    return Err(Problem::new(
                        Kind::Conflict,
                        "withdrawn",
                        format!("{name} still depends on {base}"),
                    )
                    .because("its flattening was cancelled, as by a removal of the disk")
                    .next("run the command again"));
                }
                context.show(&disk, format!("{name} depends on no other disk"));
            }
            Self::Recover { name, take_doubtful, confirmation } => {
                recover(context, &client.as_of_now()?, &name, take_doubtful, &confirmation)?
            }
            Self::Migrate { name, finish: true, .. } => {
                context.show(&client.finish_migration(&name)?, format!("{name} has moved"));
            }
            Self::Migrate { name, to, from, .. } => {
                let disk = client.migrate(&name, &MigrationTarget { gateway: to, from })?;
                let text = match &disk.migrating_to {
                    Some(to) => format!("{to} may open {name}, and takes it over with its first write"),
                    None => format!("{name} stays where it is"),
                };
                context.show(&disk, text);
            }
        }
        Ok(())
    }
}

/// Returns once the clone can be used.
fn make_clone(client: &Client, source: &str, new: &NewClone) -> Outcome<Disk> {
    let (disk, snapshot) = source.split_once('@').map_or((source, None), |(disk, it)| (disk, Some(it)));
    let clone = client.create_clone(disk, snapshot, new)?;
    if clone.unfinished.is_some() {
        remark!(
            "waiting for {disk} to be quiesced and clean\n  to give up: paddock disk remove {}",
            new.name
        );
    }
    poll_while(client, clone, |clone| clone.unfinished.is_some())
}

fn recover(
    context: &Context,
    client: &Client,
    name: &str,
    take_doubtful: bool,
    confirmation: &Confirmation,
) -> Outcome {
    let disk = client.disk(name)?;
    let doubt = if take_doubtful {
        " Some may instead get later data of its origin, or of another branch."
    } else {
        ""
    };
    confirmation.ask(format!("This puts older data in the lost blocks of {name}, for good.{doubt}"), name)?;
    let waiting = spinner("looking for lost blocks; this goes on if you stop waiting");
    let begin = if take_doubtful { Client::recover_doubtful } else { Client::recover };
    let disk = poll_while(client, begin(client, &disk.exact_name())?, |disk| disk.recovering)?;
    drop(waiting);
    let outcome = disk.recovered.ok_or_else(|| {
        Problem::new(Kind::Conflict, "withdrawn", format!("the recovery of {name} has ended early, and may have changed some blocks"))
            .because("one of its drives has rejoined or been given up, some of its data has moved, or it was rolled back or replaced, so other blocks may be lost now")
            .next("paddock status; then repeat the command if you still need it")
    })?;
    let text = match (outcome.restored_blocks, outcome.zeroed_blocks) {
        (0, 0) => format!("changed no block of {name}"),
        (restored, zeroed) => format!(
            "lost blocks of {name} that have older data again: {restored}; that read as zeroes: {zeroed}"
        ),
    };
    if outcome.lost_blocks > 0 {
        return Err(Problem::new(
            Kind::Failed,
            "blocks_lost",
            format!("{text}; still lost: {}", outcome.lost_blocks),
        )
        .because("no replica has data for them that is known to be older")
        .next("restore their files from a backup; paddock status says where they are; after force-quorum, see --take-doubtful"));
    }
    context.show(&outcome, text);
    Ok(())
}

/// Returns once the snapshot exists. `disk` is the response to the request for it.
pub(super) fn await_snapshot(client: &Client, disk: Disk, name: &SnapshotName) -> Outcome {
    let is_pending = |disk: &Disk| disk.pending_snapshot.as_ref() == Some(&name.snapshot);
    if is_pending(&disk) {
        let cause = if disk.unclean {
            "its last gateway stopped uncleanly or was on another host, so its replicas must first pass a consistency check"
        } else {
            "its gateway has to finish the writes in flight"
        };
        remark!("waiting to take {name}: {cause}\n  to give up: paddock disk remove {name}");
    }
    if poll_while(client, disk, is_pending)?.snapshots.iter().all(|taken| taken.name != name.snapshot) {
        return Err(Problem::new(
            Kind::Conflict,
            "withdrawn",
            format!("{name} was withdrawn before it was taken"),
        ));
    }
    Ok(())
}

/// Returns once the snapshot's contents no longer rest on a gateway's word, or there is no such snapshot.
pub(super) fn await_reconciliation(client: &Client, name: &SnapshotName) -> Outcome {
    let is_unreconciled =
        |disk: &Disk| disk.snapshots.iter().any(|each| each.name == name.snapshot && !each.reconciled);
    let (disk, began) = (client.disk(&name.disk)?, Instant::now());
    let disk = poll_while(client, disk, |disk| is_unreconciled(disk) && began.elapsed() < QUIET_WAIT)?;
    if is_unreconciled(&disk) {
        remark!(
            "waiting to export {name}: its replicas are being compared\n  \
             to take its host's word instead: run this there, with --unreconciled"
        );
    }
    poll_while(client, disk, is_unreconciled).map(drop)
}

pub(super) fn remove_snapshot(
    context: &Context,
    client: &Client,
    name: &SnapshotName,
    confirmation: &Confirmation,
) -> Outcome {
    confirmation.ask(format!("This deletes {name}, for good."), &name.to_string())?;
    client.remove_snapshot(&name.disk, &name.snapshot)?;
    context.show(&json!({ "name": name.to_string() }), format!("removed {name}"));
    Ok(())
}

/// Polls until the disk is no longer busy.
fn poll_while(client: &Client, mut disk: Disk, is_busy: impl Fn(&Disk) -> bool) -> Outcome<Disk> {
    let began = Instant::now();
    while is_busy(&disk) {
        // Most waits are over within milliseconds.
        thread::sleep(began.elapsed().clamp(POLL_INTERVAL / 20, POLL_INTERVAL));
        disk = match client.disk(&disk.exact_name()) {
            // It may only have been renamed.
            Err(problem) if problem.kind == Kind::NotFound => {
                client.disks()?.into_iter().find(|it| it.id == disk.id).ok_or(problem)?
            }
            answer => answer?,
        };
    }
    Ok(disk)
}

impl FromStr for SnapshotName {
    type Err = NoSnapshotName;

    fn from_str(text: &str) -> Result<Self, NoSnapshotName> {
        let (disk, snapshot) = text.split_once('@').ok_or(NoSnapshotName)?;
        Ok(Self { disk: disk.to_owned(), snapshot: snapshot.to_owned() })
    }
}

impl fmt::Display for SnapshotName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}@{}", self.disk, self.snapshot)
    }
}
