//! `paddock trash`: the removed disks that can still be restored.

use std::time::Duration;

use paddock_admin_client::Client;
use paddock_admin_types::{DiskFilter, Kind, SettingsChange, TrashedDisk};
use serde_json::json;

use super::labels::{self, Filter};
use crate::context::{Confirmation, Context, Outcome};
use crate::format::{count, date, parse_time, seconds, size};

#[derive(clap::Subcommand)]
#[command(after_help = "\
Examples:
  paddock trash list
  paddock trash restore web-1")]
pub(crate) enum Command {
    /// List the removed disks that can still be restored
    List(Filter),
    /// Bring a removed disk back, with its snapshots and labels
    Restore {
        /// NAME for the last that was removed under it, or NAME:ID
        name: String,
        /// Give it this name, as when another disk has taken its own
        #[arg(long = "as", value_name = "NEW")]
        new: Option<String>,
    },
    /// Delete a disk in the trash for good, and free its space
    Purge {
        /// NAME, or NAME:ID if several have that name
        #[arg(required_unless_present = "all")]
        name: Option<String>,
        /// Every disk in the trash
        #[arg(long, conflicts_with = "name")]
        all: bool,
        #[command(flatten)]
        confirmation: Confirmation,
    },
    /// Show or set how long disks stay in the trash; that goes for those in it too
    #[command(after_help = "Example:\n  paddock trash keep 3days")]
    Keep {
        #[arg(value_parser = parse_time)]
        time: Option<Duration>,
        #[command(flatten)]
        confirmation: Confirmation,
    },
}

impl Command {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        let client = context.client()?;
        match self {
            Self::List(filter) => {
                let disks = client.trash(&filter.into())?;
                let header = ["NAME", "ID", "SIZE", "SNAPSHOTS", "REMOVED", "PURGED IN", "LABELS"];
                context.show_table(&disks, header, row);
            }
            Self::Restore { name, new } => {
                let disk = client.restore_disk(&name, new.as_deref())?;
                context.show(&disk, format!("restored {}", disk.name));
            }
            Self::Purge { name: Some(name), confirmation, .. } => {
                let client = client.as_of_now()?;
                confirmation.ask(format!("This deletes all data on {name}, for good."), &name)?;
                client.purge_disk(&name)?;
                context.show(&json!({ "purged": 1 }), format!("purged {name}"));
            }
            Self::Purge { confirmation, .. } => purge_all(context, &client.as_of_now()?, &confirmation)?,
            Self::Keep { time, confirmation } => {
                let settings = match time {
                    Some(time) => {
                        let client = client.as_of_now()?;
                        confirm_shortening(&client, time, &confirmation)?;
                        let change = SettingsChange::TrashMs(time.as_millis().try_into().unwrap_or(u64::MAX));
                        client.change_settings(&change)?
                    }
                    None => client.settings()?,
                };
                let stay = humantime::format_duration(Duration::from_millis(settings.trash_ms));
                context.show(&settings, format!("a removed disk stays in the trash for {stay}"));
            }
        }
        Ok(())
    }
}

fn purge_all(context: &Context, client: &Client, confirmation: &Confirmation) -> Outcome {
    let disks = client.trash(&DiskFilter::default())?;
    confirmation.ask(format!("This deletes all data on {}, for good.", count(disks.len(), "disk")), "all")?;
    for TrashedDisk { name, id, .. } in &disks {
        match client.purge_disk(&format!("{name}:{id}")) {
            Err(problem) if problem.kind != Kind::NotFound => return Err(problem),
            _ => {}
        }
    }
    context.show(&json!({ "purged": disks.len() }), format!("purged {}", count(disks.len(), "disk")));
    Ok(())
}

/// Asks before a change of the setting that purges disks at once.
fn confirm_shortening(client: &Client, stay: Duration, confirmation: &Confirmation) -> Outcome {
    let cut = Duration::from_millis(client.settings()?.trash_ms).saturating_sub(stay);
    let trash = client.trash(&DiskFilter::default())?;
    match trash.iter().filter(|disk| !cut.is_zero() && disk.seconds_left <= cut.as_secs()).count() {
        0 => Ok(()),
        due => {
            confirmation.ask(format!("This deletes {} in the trash, for good.", count(due, "disk")), "yes")
        }
    }
}

fn row(disk: &TrashedDisk) -> [String; 7] {
    [
        disk.name.clone(),
        disk.id.to_string(),
        size(disk.size),
        disk.snapshots.to_string(),
        date(disk.removed),
        seconds(disk.seconds_left),
        labels::describe(&disk.labels),
    ]
}
