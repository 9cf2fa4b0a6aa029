//! `paddock recovery`: the settings and the progress of bulk moves. Other commands show that progress too.

use std::time::Duration;

use paddock_admin_client::Client;
use paddock_admin_types::{Node, Preview, Settings, SettingsChange, Status};
use paddock_membership::Code;

use crate::context::{Context, Outcome, progress_bar, spinner};
use crate::format::{parse_size, size};

#[derive(clap::Subcommand)]
#[command(after_help = "\
Examples:
  paddock recovery cap 100M
  paddock recovery grace 30m
  paddock recovery watch

Pausing and capping hold back only bulk moves. A node that rejoins always catches up.")]
pub(crate) enum Command {
    /// Show the settings
    Show,
    /// Show what is left to move and how long it may take, until it is done
    Watch,
    /// Stop moving data, until `resume`
    Pause,
    /// Go on moving data
    Resume,
    /// Limit how fast each node receives moved data
    Cap {
        /// Bytes a second, such as 100M; 0 lifts the cap
        #[arg(value_parser = parse_size)]
        rate: u64,
    },
    /// Set how long a node may be away before its data is copied elsewhere
    Grace {
        /// Such as 10m or 2h, and no less than the lease
        #[arg(value_parser = humantime::parse_duration)]
        time: Duration,
        /// Only show how much would move, because absent nodes have used that much already
        #[arg(long)]
        preview: bool,
        /// Return only once that data has moved, showing progress
        #[arg(long, conflicts_with = "preview")]
        wait: bool,
    },
}

impl Command {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        let client = context.client()?;
        let change = |change| client.change_settings(&change);
        let settings = match self {
            Self::Watch => {
                context.show(&follow(&client)?, "every slot is at its target");
                return Ok(());
            }
            Self::Show => client.settings(),
            Self::Pause => change(SettingsChange::RecoveryPaused(true)),
            Self::Resume => change(SettingsChange::RecoveryPaused(false)),
            Self::Cap { rate } => {
                change(SettingsChange::RecoveryCapBytesPerSecond((rate > 0).then_some(rate)))
            }
            Self::Grace { time, preview, wait } => return set_grace(context, &client, time, preview, wait),
        }?;
        context.show(&settings, describe(&settings));
        Ok(())
    }
}

fn set_grace(context: &Context, client: &Client, time: Duration, only_preview: bool, wait: bool) -> Outcome {
    let change = SettingsChange::GraceMs(time.as_millis().try_into().unwrap_or(u64::MAX));
    let preview = client.preview_settings(&change)?;
    if only_preview {
        context.show(&preview, format!("that would move {}; nothing was changed", amount(&preview)));
        return Ok(());
    }
    let out = client.status()?.nodes.out;
    let settings = client.change_settings(&change)?;
    if preview.copies > 0 {
        eprintln!("absent nodes have used that much grace already, so this moves {}", amount(&preview));
    }
    if preview.copies > 0 && wait {
        client.wait_for(Duration::MAX, |status| status.nodes.out > out || status.nodes.away == 0, |_| {})?;
        follow(client)?;
    }
    context.show(&settings, describe(&settings));
    Ok(())
}

pub(super) fn amount(preview: &Preview) -> String {
    match preview.copies {
        0 => "no data".to_owned(),
        1 => format!("about {}, in 1 copy of a slot", size(preview.bytes)),
        copies => format!("about {}, in {copies} copies of slots", size(preview.bytes)),
    }
}

/// Shows a progress bar until no slot is moving, and no node is being rebuilt.
pub(super) fn follow(client: &Client) -> Outcome<Status> {
    let bar = progress_bar(0);
    let is_rebuilding =
        |status: &Status| status.exceptions.iter().any(|it| it.code == Code::Rebuilding.name());
    client.wait_for(
        Duration::MAX,
        |status| status.slots.moving == 0 && !is_rebuilding(status),
        |status| {
            let total = bar.length().unwrap_or_default().max(status.bytes_to_move);
            bar.set_length(total);
            bar.set_position(total - status.bytes_to_move);
            bar.set_message(format!("{} to go", size(status.bytes_to_move)));
        },
    )
}

/// Waits, without a time limit, until some node satisfies `is_it`. A person may have to start that node.
pub(super) fn await_node(client: &Client, is_it: impl Fn(&Node) -> bool) -> Outcome {
    let _waiting = spinner("waiting for the node to start");
    while !client.nodes()?.iter().any(&is_it) {
        std::thread::sleep(Duration::from_millis(500));
    }
    Ok(())
}

fn describe(settings: &Settings) -> String {
    let running = if settings.recovery_paused { "paused" } else { "on" };
    let cap =
        settings.recovery_cap_bytes_per_second.map(|cap| format!("{} a second for each node", size(cap)));
    let grace = humantime::format_duration(Duration::from_millis(settings.grace_ms));
    format!("recovery  {running}\ncap       {}\ngrace     {grace}", cap.as_deref().unwrap_or("none"))
}
