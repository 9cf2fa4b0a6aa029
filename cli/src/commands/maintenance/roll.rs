//! `paddock maintenance roll`: reboots a whole cluster, one safe wave at a time.
//!
//! Each wave is recorded in a file before it is rebooted, so a roll that was interrupted resumes where it was. A
//! wave is over only when each of its nodes has rejoined in a new epoch, and every slot has three good copies
//! again. A node that is merely up proves nothing: its reboot may not have begun yet.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use indicatif::ProgressBar;
use paddock_admin_client::Client;
use paddock_admin_types::{Kind, Node, Problem};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::reservation::ReservationArgs;
use crate::context::{Context, Outcome, progress_bar};
use crate::format::{count, list};

const RESUME: &str = "put that right, then run the same command again to go on";

#[derive(clap::Args)]
pub(crate) struct Roll {
    /// A shell command that reboots one node. It runs for all nodes of a wave at once, with {} and
    /// $PADDOCK_NODE set to the node's name, and $PADDOCK_ZONE and $PADDOCK_ADDRESS set too
    #[arg(long, value_name = "CMD")]
    exec: String,
    /// How long a wave may take to rejoin and catch up
    #[arg(long, default_value = "30m", value_name = "TIME", value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// Where to note the progress [default: roll.json beside the configuration]
    #[arg(long, value_name = "FILE")]
    progress: Option<PathBuf>,
    /// Forget an interrupted roll, and begin with the first wave
    #[arg(long)]
    restart: bool,
    #[command(flatten)]
    reservation: ReservationArgs,
}

#[derive(Default, Serialize, Deserialize)]
struct Progress {
    done: BTreeSet<String>,
    /// The wave under way, with the epoch in which each node had last rejoined before the wave began.
    wave: BTreeMap<String, u64>,
}

impl Roll {
    pub(super) fn run(&self, context: &Context, client: &Client) -> Outcome {
        let _only_roll = lock(context.config())?;
        let path = self.progress.clone().unwrap_or_else(|| context.config().with_file_name("roll.json"));
        let mut progress = Progress::load(&path)?;
        // The maintenance reservation of an interrupted roll would block this one.
        client.end_maintenance(&progress.wave.keys().cloned().collect::<Vec<_>>())?;
        if self.restart {
            progress = Progress::default();
        }

        let waves = client.maintenance_plan()?.waves;
        let bar = progress_bar(waves.len() as u64);
        for (number, wave) in (1..).zip(&waves) {
            let began = Instant::now();
            let label = format!("wave {number} of {}", waves.len());
            let left: Vec<String> =
                wave.iter().filter(|&name| !progress.done.contains(name)).cloned().collect();
            if !left.is_empty() {
                bar.suspend(|| eprintln!("{label}: rebooting {}", list(&left)));
                self.roll_wave(client, &left, &mut progress, &path, &bar)?;
                bar.suspend(|| eprintln!("{label}: back and caught up after {:.1?}", began.elapsed()));
            }
            bar.inc(1);
        }
        drop(bar);

        let _ = fs::remove_file(&path);
        let text =
            format!("rebooted {} in {}", count(progress.done.len(), "node"), count(waves.len(), "wave"));
        context.show(&json!({ "waves": waves }), text);
        Ok(())
    }

    fn roll_wave(
        &self,
        client: &Client,
        names: &[String],
        progress: &mut Progress,
        path: &Path,
        bar: &ProgressBar,
    ) -> Outcome {
        let is_new = names.iter().any(|name| !progress.wave.contains_key(name));
        if is_new {
            self.await_full_replication(client, bar)?;
            let nodes = client.nodes()?.into_iter().filter(|node| names.contains(&node.name));
            progress.wave = nodes.map(|node| (node.name, node.rejoin_epoch)).collect();
            progress.save(path)?;
        }
        client.begin_maintenance(&self.reservation.for_nodes(names))?;
        self.reboot(&progress.not_yet_rejoined(client)?)?;
        self.await_rejoins(client, progress, bar)?;
        self.await_full_replication(client, bar)?;
        client.end_maintenance(names)?;
        progress.done.extend(std::mem::take(&mut progress.wave).into_keys());
        progress.save(path)
    }

    fn reboot(&self, nodes: &[Node]) -> Outcome {
        let spawn = |node: &Node| {
            let mut shell = Command::new("sh");
            shell
                .arg("-c")
                .arg(self.exec.replace("{}", &node.name))
                .stdin(Stdio::null())
                .stdout(io::stderr());
            shell
                .env("PADDOCK_NODE", &node.name)
                .env("PADDOCK_ZONE", &node.zone)
                .env("PADDOCK_ADDRESS", &node.address);
            shell.spawn()
        };
        let failure = |(node, child): (&Node, io::Result<Child>)| {
            let cause = match child.and_then(|mut child| child.wait()) {
                Ok(status) if status.success() => return None,
                Ok(status) => status.to_string(),
                Err(error) => error.to_string(),
            };
            let message = format!("the command failed for {}, so its wave stays reserved", node.name);
            Some(Problem::new(Kind::Failed, "exec_failed", message).because(cause).next(RESUME))
        };
        let children: Vec<_> = nodes.iter().map(|node| (node, spawn(node))).collect();
        // Every command is waited for, even after one has failed.
        let failures: Vec<_> = children.into_iter().filter_map(failure).collect();
        failures.into_iter().next().map_or(Ok(()), Err)
    }

    fn await_rejoins(&self, client: &Client, progress: &Progress, bar: &ProgressBar) -> Outcome {
        let began = Instant::now();
        loop {
            let names: Vec<String> =
                progress.not_yet_rejoined(client)?.into_iter().map(|node| node.name).collect();
            if names.is_empty() {
                return Ok(());
            }
            if began.elapsed() > self.timeout {
                let message = format!("{} did not come back from a reboot in time", list(&names));
                return Err(Problem::new(Kind::TimedOut, "timed_out", message).next(RESUME));
            }
            bar.set_message(format!("waiting for {}", list(&names)));
            thread::sleep(Duration::from_millis(250));
        }
    }

    /// Does not wait for slots that are moving. A move takes no copy away, and may last for days.
    fn await_full_replication(&self, client: &Client, bar: &ProgressBar) -> Outcome {
        let waited = client.wait_for(
            self.timeout,
            |status| status.is_fully_replicated(),
            |status| bar.set_message(status.obstacle().to_owned()),
        );
        waited.map(drop).map_err(|problem| problem.next(RESUME))
    }
}

impl Progress {
    fn not_yet_rejoined(&self, client: &Client) -> Outcome<Vec<Node>> {
        let is_as_before = |node: &Node| self.wave.get(&node.name) == Some(&node.rejoin_epoch);
        Ok(client.nodes()?.into_iter().filter(is_as_before).collect())
    }

    fn load(path: &Path) -> Outcome<Self> {
        match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Self::default()),
            json => json
                .and_then(|json| Ok(serde_json::from_slice(&json)?))
                .map_err(|error| unusable(path, &error)),
        }
    }

    fn save(&self, path: &Path) -> Outcome {
        let json = serde_json::to_vec_pretty(self).expect("progress is plain data");
        paddock_durable::replace(path, json).map_err(|error| unusable(path, &error))
    }
}

fn unusable(path: &Path, error: &io::Error) -> Problem {
    Problem::new(
        Kind::Failed,
        "progress_file",
        format!("cannot note the roll's progress in {}", path.display()),
    )
    .because(error)
    .next("name another file with --progress")
}

/// Keeps a second roll on this host from mistaking this one's wave for an interrupted one. Rolls from other
/// hosts are kept apart by their maintenance reservations.
fn lock(config: &Path) -> Outcome<File> {
    let file = File::open(config).map_err(|error| unusable(config, &error))?;
    let busy =
        |_| Problem::new(Kind::Conflict, "roll_running", "another roll is running").next("let it finish");
    file.try_lock().map_err(busy)?;
    Ok(file)
}
