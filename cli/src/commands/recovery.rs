//! `paddock recovery`: the settings and the progress of bulk moves. Other commands show that progress too.

use std::collections::BTreeSet;
use std::thread;
use std::time::{Duration, Instant};

use paddock_admin_client::{Client, LOST_BLOCKS_PATIENCE};
use paddock_admin_types::{
    Drive, Exception, Intent, Kind, Node, NodeState, Preview, Problem, Settings, SettingsChange, Status,
};
use paddock_health::Code;

use crate::context::{Context, Outcome, progress_bar, spinner};
use crate::format::{parse_size, parse_time, size};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const JOIN_TIMEOUT: Duration = Duration::from_secs(120);

/// A lost block shows as `WRITES_MISSED` until every replica has listed it, which a new one does only after a delay.
const LISTING_PATIENCE: Duration = Duration::from_secs(30);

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
        /// Bytes a second, such as 100M; `none` or 0 lifts the cap
        #[arg(value_parser = |text: &str| if text == "none" { Ok(0) } else { parse_size(text) })]
        rate: u64,
    },
    /// Set what slots with two whole copies do after a blackout, if the third host is not back
    WholeCopies {
        policy: WholeCopies,
        /// Accept once the two have been running for this long, such as 30s [default: when the grace period ends]
        #[arg(long, value_name = "TIME", value_parser = parse_time)]
        after: Option<Duration>,
    },
    /// Set how long a node may be away before its data is copied elsewhere
    Grace {
        /// Such as 10m or 2h, and no less than the lease
        #[arg(value_parser = parse_time)]
        time: Duration,
        /// Only show how much would move, because absent nodes have used that much already
        #[arg(long)]
        preview: bool,
        /// Return only once that data has moved, showing progress
        #[arg(long, conflicts_with = "preview")]
        wait: bool,
    },
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum WholeCopies {
    /// Wait for that host, or for the operator. This is the default
    Wait,
    /// Run `accept-loss --whole-copies`. If one of the two drives has lost writes, older data is read with no error
    Accept,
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
            Self::WholeCopies { policy: WholeCopies::Wait, after: Some(_) } => {
                return Err(Problem::new(Kind::Invalid, "bad_request", "only `accept` takes --after")
                    .because("`wait` waits for the third host or the operator, however long that takes")
                    .next("leave --after out"));
            }
            Self::WholeCopies { after: Some(delay), .. } => change(SettingsChange::TrustsWholeCopiesAfterMs(
                delay.as_millis().try_into().unwrap_or(u64::MAX),
            )),
            Self::WholeCopies { policy, after: None } => {
                change(SettingsChange::TrustsWholeCopies(policy == WholeCopies::Accept))
            }
            Self::Cap { rate } => {
                if (1..1 << 20).contains(&rate) {
                    remark!("warning: {} a second all but stops recovery; a usual cap is 100M", size(rate));
                }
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
        remark!("absent nodes have used that much grace already, so this moves {}", amount(&preview));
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

/// Shows a progress bar until every slot is at its target, with three whole copies. It fails once that has become
/// impossible without an operator, and at the end if a block has no good copy.
pub(super) fn follow(client: &Client) -> Outcome<Status> {
    follow_until(client, |_| Ok(true))
}

/// Like [`follow`], for a change to one node, which must reach `goal` too.
pub(super) fn follow_node(client: &Client, name: &str, goal: Goal) -> Outcome<Status> {
    follow_until(client, |nodes| {
        goal.is_reached_by(
            nodes.iter().find(|node| node.name == name).ok_or_else(|| Problem::no_such_node(name))?,
        )
    })
}

pub(super) fn follow_until(
    client: &Client,
    is_reached: impl Fn(&[Node]) -> Outcome<bool>,
) -> Outcome<Status> {
    let (bar, mut finished_at, mut explained) = (progress_bar(0), None, BTreeSet::new());
    loop {
        let status = client.wait_for(Duration::MAX, |_| true, |_| {})?;
        let nodes = client.nodes()?;
        if let Some(obstacle) = lasting_obstacle(&status) {
            return Err(unfinished(&obstacle.message).next(&obstacle.next));
        }
        let is_finished = |node: &Node| !node.rebuilding && (node.state != NodeState::Out || node.slots == 0);
        if is_reached(&nodes)? && status.slots.moving == 0 && nodes.iter().all(is_finished) {
            let shown = |code: Code| status.exceptions.iter().find(|it| it.code == code.name());
            let waited = finished_at.get_or_insert_with(Instant::now).elapsed();
            match shown(Code::BlocksLost) {
                Some(lost) if waited > LOST_BLOCKS_PATIENCE => {
                    let message = "the copying has ended, but blocks are lost";
                    return Err(Problem::new(Kind::Failed, "blocks_lost", message)
                        .because(&lost.message)
                        .next(&lost.next));
                }
                Some(_) => {}
                None if shown(Code::WritesMissed).is_some() && waited < LISTING_PATIENCE => {}
                None => return Ok(status),
            }
        }
        for Exception { code, message, next, .. } in &status.exceptions {
            let holds_up = [Code::RecoveryHeld.name(), Code::RecoveryPaused.name()].contains(&code.as_str());
            if holds_up && status.slots.moving > 0 && explained.insert(code.clone()) {
                bar.suspend(|| remark!("waiting, since {message}\n  next:  {next}"));
            }
        }
        let total = bar.length().unwrap_or_default().max(status.bytes_to_move);
        bar.set_length(total);
        bar.set_position(total - status.bytes_to_move);
        bar.set_message(format!("{} to go", size(status.bytes_to_move)));
        thread::sleep(POLL_INTERVAL);
    }
}

/// A lost slot is not copied, and with too few zones no slot has a target. Status counts neither as moving.
fn lasting_obstacle(status: &Status) -> Option<&Exception> {
    let codes = [Code::DataLost.name(), Code::TooFewZones.name()];
    status.exceptions.iter().find(|it| status.slots.in_use > 0 && codes.contains(&it.code.as_str()))
}

pub(super) fn unfinished(cause: &str) -> Problem {
    Problem::new(Kind::Failed, "unfinished", "the copying cannot be finished").because(cause)
}

/// What a command that waits has promised about a node.
#[derive(Clone, Copy)]
pub(super) enum Goal {
    /// It is up, and has all of its slots' data.
    Whole,
    /// It has no slots.
    Empty,
}

impl Goal {
    fn is_reached_by(self, node: &Node) -> Outcome<bool> {
        let failure = |what| Err(unfinished(&format!("{} {what}", node.name)).next("paddock status"));
        match self {
            Self::Whole if node.state == NodeState::Out => failure("is out"),
            Self::Whole => Ok(node.state == NodeState::Up && !node.rebuilding),
            Self::Empty if node.intent == Intent::Serve => failure("was put back in service"),
            Self::Empty => Ok(node.slots == 0),
        }
    }
}

/// Waits, without a time limit, until some node satisfies `is_it`. A person may have to start that node.
pub(super) fn await_node(client: &Client, is_it: impl Fn(&Node) -> bool) -> Outcome {
    let _waiting = spinner("waiting for the node to start");
    while !client.nodes()?.iter().any(&is_it) {
        thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

/// Waits until a drive that its node has just opened has joined.
pub(super) fn await_drive(client: &Client, name: &str) -> Outcome {
    let (_waiting, began) = (spinner("waiting for the drive to join"), Instant::now());
    let has_joined = |drive: &Drive| drive.name == name && drive.is_present();
    while !client.drives()?.iter().any(has_joined) {
        if began.elapsed() > JOIN_TIMEOUT {
            let problem = Problem::new(
                Kind::TimedOut,
                "timed_out",
                format!("{name} is configured, but has not joined"),
            );
            return Err(problem.next("read its node's log"));
        }
        thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

fn describe(settings: &Settings) -> String {
    let running = if settings.recovery_paused { "paused" } else { "on" };
    let cap =
        settings.recovery_cap_bytes_per_second.map(|cap| format!("{} a second for each node", size(cap)));
    let grace = humantime::format_duration(Duration::from_millis(settings.grace_ms));
    let then = match settings.whole_copies_after_ms.map(Duration::from_millis) {
        Some(delay) => {
            format!("\nblackout  accept-loss --whole-copies after {}", humantime::format_duration(delay))
        }
        None if settings.trusts_whole_copies => ", then accept-loss --whole-copies".into(),
        None => String::new(),
    };
    format!("recovery  {running}\ncap       {}\ngrace     {grace}{then}", cap.as_deref().unwrap_or("none"))
}
