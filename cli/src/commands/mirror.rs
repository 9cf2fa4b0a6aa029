//! `paddock mirror`: the arguments and the output of what `paddock_backup::Mirrors` does.

use std::path::PathBuf;
use std::time::Duration;

use paddock_admin_types::Disk;
use paddock_backup::{Choice, GroupState, GroupStatus, Mirror, Mirrors, NewKey, parse_period};
use serde_json::json;

use super::backup::{Operator, Server};
use super::images::Disks;
use crate::context::{Context, Outcome};
use crate::format::{count, date, list, seconds};

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  paddock mirror enable dr --label mirror=dr --group-by vm --lag 1m --store /mnt/mirror
  paddock mirror follow dr --store /mnt/mirror --key mirror.key
  paddock mirror promote dr --force

To stop mirroring a disk, remove its label at the source, and then its snapshots auto.mirror.*. The standby keeps its copy.")]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Command,
    /// The store, its key and the mirrors [default: mirror.toml, beside the file of --config]
    #[arg(long, global = true, value_name = "FILE")]
    mirror_config: Option<PathBuf>,
    /// The gateway's socket on this host, if not the default
    #[arg(long, global = true, value_name = "PATH")]
    socket: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// At the source: choose the disks of a new mirror, and write its configuration and key
    #[command(after_help = "\
Example:
  paddock mirror enable dr --label mirror=dr --group-by vm --lag 1m --store s3://dr/paddock --endpoint https://s3.example.com

The keys to S3 are taken from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and kept in the configuration.")]
    Enable {
        name: String,
        /// Selects the disks, as in `disk list`
        #[arg(long, value_name = "KEY=VALUE")]
        label: String,
        /// Take the disks that have the same value of this label at one moment
        #[arg(long, value_name = "KEY")]
        group_by: Option<String>,
        /// How far the standby may be behind
        #[arg(long, value_name = "TIME", default_value = "5m", value_parser = parse_period)]
        lag: u64,
        #[command(flatten)]
        store: Store,
        /// The store's key, if it has one already
        #[arg(long, value_name = "FILE")]
        key: Option<PathBuf>,
    },
    /// At the standby: follow a mirror that the store has
    #[command(after_help = "Example:\n  paddock mirror follow dr --store /mnt/mirror --key mirror.key")]
    Follow {
        #[arg(value_parser = crate::format::parse_name)]
        name: String,
        #[command(flatten)]
        store: Store,
        /// A copy of the source's mirror.key
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
    },
    /// Send the groups whose source is here, and apply the others
    #[command(after_help = "Example:\n  paddock mirror run --once")]
    Run {
        /// Send one point of each, apply what the store has, and end
        #[arg(long)]
        once: bool,
    },
    /// Show each group's side, and how far its standby is behind
    #[command(after_help = "Example:\n  paddock mirror status")]
    Status { name: Option<String> },
    /// At the source: close the disks to guests, and send their last point
    #[command(after_help = "Example:\n  paddock mirror demote dr --group web")]
    Demote(Which),
    /// At the standby: open the disks to guests, and make this site their source
    #[command(after_help = "Examples:\n  paddock mirror promote dr\n  paddock mirror promote dr --force")]
    Promote {
        #[command(flatten)]
        which: Which,
        /// Although the source was not demoted. What was written after the newest whole point is then missing
        #[arg(long)]
        force: bool,
    },
    /// At the old source: keep what has diverged in a snapshot, and follow the promoted site
    #[command(after_help = "Example:\n  paddock mirror rejoin dr")]
    Rejoin {
        #[command(flatten)]
        which: Which,
        /// Although this site was promoted last. That takes the promotion back
        #[arg(long)]
        force: bool,
    },
    /// At the standby: clone the newest whole point as NAME-rehearsal, to try VMs on it
    #[command(
        after_help = "Examples:\n  paddock mirror rehearse dr --group web\n  paddock mirror rehearse dr --end"
    )]
    Rehearse {
        #[command(flatten)]
        which: Which,
        /// Delete the clones, for good
        #[arg(long)]
        end: bool,
    },
    /// Read each disk's newest point at this site, and compare it with the checksum that both sites have
    #[command(after_help = "Example:\n  paddock mirror verify dr")]
    Verify(Which),
}

#[derive(clap::Args)]
struct Store {
    /// A folder, or s3://BUCKET/PREFIX, that both sites reach and that outlasts the source
    #[arg(long, value_parser = clap::builder::NonEmptyStringValueParser::new())]
    store: String,
    #[command(flatten)]
    server: Server,
}

#[derive(clap::Args)]
struct Which {
    name: String,
    /// Only this group
    #[arg(long, value_name = "NAME")]
    group: Option<String>,
}

impl Which {
    fn choice(&self) -> Choice<'_> {
        Choice { mirror: Some(&self.name), group: self.group.as_deref() }
    }
}

impl Args {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        let config = self.mirror_config.unwrap_or_else(|| context.config().with_file_name("mirror.toml"));
        let cluster = Disks::open(context, self.socket)?;
        let mirrors = || Mirrors::open(&config, &cluster, &Operator);
        match self.command {
            Command::Enable { name, label, group_by, lag, store, key } => {
                let key = key.as_deref().map_or(NewKey::Generated { copy: None }, NewKey::From);
                let (place, mirror) =
                    (store.server.place(&store.store, key)?, Mirror { label, group_by, lag });
                let disks =
                    paddock_backup::enable_mirror(&config, place, (&name, mirror), &cluster, &Operator)?;
                let (key, disks_text) = (config.with_extension("key"), count(disks, "disk"));
                let text = format!(
                    "the mirror {name} has {disks_text}\n  \
                     next: start paddock-mirror, take {} to the other site, and run paddock mirror follow there",
                    key.display()
                );
                context.show(&json!({ "config": config, "key": key, "disks": disks }), text);
            }
            Command::Follow { name, store, key } => {
                let place = store.server.place(&store.store, NewKey::From(&key))?;
                paddock_backup::follow_mirror(&config, place, &name, &cluster, &Operator)?;
                context.show(
                    &json!({ "config": config }),
                    format!("this site follows {name}\n  next: start paddock-mirror"),
                );
            }
            Command::Run { once: true } => show_groups(context, &mirrors()?.run_once()?),
            Command::Run { once: false } => mirrors()?.run(),
            Command::Status { name } => {
                show_groups(context, &mirrors()?.status(Choice { mirror: name.as_deref(), group: None })?);
            }
            Command::Demote(which) => show_groups(context, &mirrors()?.demote(which.choice())?),
            Command::Promote { which, force } => {
                show_groups(context, &mirrors()?.promote(which.choice(), force)?)
            }
            Command::Rejoin { which, force } => {
                show_groups(context, &mirrors()?.rejoin(which.choice(), force)?)
            }
            Command::Rehearse { which, end: false } => {
                show_clones(context, "to try:", &mirrors()?.rehearse(which.choice())?)
            }
            Command::Rehearse { which, end: true } => {
                show_clones(context, "deleted:", &mirrors()?.end_rehearsal(which.choice())?);
            }
            Command::Verify(which) => {
                let disks = mirrors()?.verify(which.choice())?;
                context.show(
                    &json!({ "disks": disks }),
                    format!("verified {} at this site", count(disks, "disk")),
                );
            }
        }
        Ok(())
    }
}

fn show_groups(context: &Context, groups: &[GroupStatus]) {
    let header = ["MIRROR", "GROUP", "SIDE", "TERM", "DISKS", "BOTH SITES AS OF", "LAG"];
    context.show_table(groups, header, |it| {
        let side = match it.state {
            GroupState::Source => "source",
            GroupState::Demoted => "demoted",
            GroupState::Standby => "standby",
            GroupState::Split => "SPLIT",
            GroupState::Ended => "ended",
        };
        let lag = it.lag_seconds.map_or("-".to_owned(), |it| seconds(Duration::from_secs_f64(it).as_secs()));
        [
            it.mirror.clone(),
            it.group.clone(),
            side.to_owned(),
            it.term.to_string(),
            it.disks.len().to_string(),
            it.as_of.map_or("-".to_owned(), date),
            if it.lagging { format!("{lag} LAGGING") } else { lag },
        ]
    });
    let left_out = Vec::from_iter(groups.iter().flat_map(|it| it.left_out.clone()));
    if !left_out.is_empty() {
        remark!("not in their groups' newest points: {}", list(&left_out));
    }
}

fn show_clones(context: &Context, verb: &str, clones: &[Disk]) {
    let names = Vec::from_iter(clones.iter().map(|it| it.name.as_str()));
    context.show(
        &clones,
        format!("{verb} {}", if names.is_empty() { "nothing".to_owned() } else { names.join(" ") }),
    );
}
