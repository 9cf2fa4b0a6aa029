//! `paddock maintenance roll`: reboots a whole cluster, one safe wave at a time.
//!
//! Each wave is recorded in a file before it is rebooted, so a roll that was interrupted resumes where it was. The
//! next wave begins only when a new process of each node has caught up, and every slot has three good copies again.
//! A node that is merely up, or has merely rejoined or restarted, proves nothing: its reboot may not have begun yet. So its
//! host must have a new boot id too.

use std::fs::{File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};
use std::{io, slice, thread};

use indicatif::ProgressBar;
use paddock_admin_client::Client;
use paddock_admin_types::{Intent, Kind, MaintenanceReservation, Node, NodeState, Problem, StandIns, Status};
use serde_json::json;

use super::progress::{BootIds, Progress, unusable};
use super::reservation::{ReservationArgs, await_reservation, describe};
use crate::context::{Confirmation, Context, Outcome, progress_bar};
use crate::format::{count, list, parse_time};

const RESUME: &str = "put that right, then run the same command again to go on";
const NOT_REPEATED: &str = "if the command has done nothing, reboot by hand or add --restart";

#[derive(clap::Args)]
pub(crate) struct Roll {
    /// A shell command that reboots one node. It runs for all nodes of a wave at once, with {} and
    /// $PADDOCK_NODE set to the node's name, and $PADDOCK_ZONE and $PADDOCK_ADDRESS set too
    #[arg(long, value_name = "CMD")]
    exec: String,
    // Off by default, because a hang before a reboot would pass for the restart, and two zones would be down at once.
    // It lets a roll go on although no host reboots. Use it if the command restarts only the process. The gain was
    // not measured. See journal/bugs/roll-takes-a-hang-for-a-reboot.md.
    /// The command restarts only the node's process, so do not wait for its host to reboot
    #[arg(long)]
    no_reboot: bool,
    /// Reboot only the nodes of this pool, whatever state the other pools are in
    #[arg(long, value_name = "NAME")]
    pool: Option<String>,
    /// How long a wave may take to rejoin and catch up
    #[arg(long, default_value = "30m", value_name = "TIME", value_parser = parse_time)]
    timeout: Duration,
    /// Where to note the progress [default: roll-CLUSTER-ID.json beside the configuration]
    #[arg(long, value_name = "FILE")]
    progress: Option<PathBuf>,
    /// Forget an interrupted roll, and begin with the first wave
    #[arg(long)]
    restart: bool,
    #[command(flatten)]
    reservation: ReservationArgs,
    #[command(flatten)]
    confirmation: Confirmation,
}

impl Roll {
    pub(super) fn run(&self, context: &Context, client: &Client) -> Outcome {
        let usual = || context.config().with_file_name(format!("roll-{}.json", client.cluster()));
        let path = self.progress.clone().unwrap_or_else(usual);
        // Two rolls may share either one. The progress file is replaced at each change, so it cannot carry a lock.
        let guard = path.with_added_extension("lock");
        let _only_roll =
            [lock(context.config(), File::open(context.config()))?, lock(&guard, open_lock(&guard))?];
        let mut progress = Progress::load(path, client.cluster())?;
        if self.no_reboot {
            progress.expect_no_reboot();
        }
        let waves = super::plan(client, self.pool.as_deref())?.waves;
        let bar = progress_bar(waves.len() as u64);
        settle_request(client, &mut progress)?;
        if self.restart {
            self.abandon_wave(client, &mut progress, &bar)?;
        }
        let commanded = self.resume_wave(client, &mut progress, &bar)?;
        let mut skipped = progress.done();
        skipped.retain(|name| !commanded.contains(name));
        if !skipped.is_empty() {
            let skipped = list(&skipped);
            bar.suspend(|| remark!("skipping {skipped}, which an interrupted roll rebooted; see --restart"));
        }

        for (number, wave) in (1..).zip(&waves) {
            let began = Instant::now();
            let label = format!("wave {number} of {}", waves.len());
            let left = Vec::from_iter(wave.iter().filter(|name| !progress.is_done(name)).cloned());
            if !left.is_empty() {
                bar.suspend(|| remark!("{label}: rebooting {}", list(&left)));
                self.roll_wave(client, &left, &mut progress, &bar)?;
                bar.suspend(|| remark!("{label}: back and caught up after {:.1?}", began.elapsed()));
            }
            bar.inc(1);
        }
        self.await_full_replication(client, &bar)?;
        drop(bar);

        let rebooted = count(progress.remove() - skipped.len(), "node");
        let text = if skipped.is_empty() {
            format!("rebooted {rebooted} in {}", count(waves.len(), "wave"))
        } else {
            format!(
                "rebooted {rebooted}, and skipped {} that an interrupted roll had rebooted",
                skipped.len()
            )
        };
        context.show(&json!({ "waves": waves, "skipped": skipped }), text);
        Ok(())
    }

    fn roll_wave(
        &self,
        client: &Client,
        names: &[String],
        progress: &mut Progress,
        bar: &ProgressBar,
    ) -> Outcome {
        let began = Instant::now();
        self.await_full_replication(client, bar)?;
        let mut nodes = client.nodes()?;
        nodes.retain(|node| names.contains(&node.name) && node.state != NodeState::Out);
        let boot_ids = self.boot_ids(client, &nodes)?;
        let names = Vec::from_iter(nodes.iter().map(|node| node.name.clone()));
        let stand_ins = self.reserve(client, &self.reservation.for_nodes(&names), began, progress)?;
        progress.begin_wave(&nodes, &boot_ids)?;
        if let Some(text) = describe(&stand_ins) {
            bar.suspend(|| remark!("  stand-ins: {text}"));
        }
        progress.note_reservations(&client.nodes()?)?;
        self.reboot(client, &nodes, progress)?;
        self.await_wave(client, progress, bar)
    }

    /// Finishes the wave in which an earlier roll was interrupted, if there is one. Its reservation is renewed
    /// and never ended, since that would end the longer grace period of a node that is still away. Returns the nodes
    /// that had yet to reboot.
    fn resume_wave(
        &self,
        client: &Client,
        progress: &mut Progress,
        bar: &ProgressBar,
    ) -> Outcome<Vec<String>> {
        let nodes = client.nodes()?;
        progress
            .leave_out(|name| nodes.iter().all(|node| node.name != name || node.state == NodeState::Out))?;
        let renew = !nodes.iter().any(|node| progress.is_reserved_by_another(node));
        let left = Vec::from_iter(
            nodes.into_iter().filter(|node| progress.is_yet_to_reboot(node, || boot_id_of(client, node))),
        );
        let names = Vec::from_iter(left.iter().map(|it| it.name.clone()));
        let (queued, commanded): (Vec<_>, Vec<_>) =
            names.iter().cloned().partition(|it| progress.has_succeeded(it));
        if !left.is_empty() {
            bar.suspend(|| remark!("going on with the interrupted wave"));
            let renewal = MaintenanceReservation { renew, ..self.reservation.for_nodes(&progress.wave()) };
            self.reserve(client, &renewal, Instant::now(), progress)?;
            progress.note_reservations(&client.nodes()?)?;
            if !queued.is_empty() {
                bar.suspend(|| {
                    remark!("the command has run for {}, and is not repeated; {NOT_REPEATED}", list(&queued))
                });
            }
            bar.suspend(|| self.confirm_repeats(&left, progress))?;
            self.reboot(client, &left, progress)?;
        }
        self.await_wave(client, progress, bar)?;
        progress.set_command(&self.exec, &commanded)?;
        Ok(names)
    }

    /// Only the operator can see whether a command that did not end well has queued a reboot.
    fn confirm_repeats(&self, nodes: &[Node], progress: &Progress) -> Outcome {
        let names =
            Vec::from_iter(nodes.iter().map(|it| it.name.clone()).filter(|it| progress.is_in_doubt(it)));
        if names.is_empty() {
            return Ok(());
        }
        let risk = format!(
            "The command has failed or was cut short for {}, and is about to run there again. If it has queued a \
             reboot, let that happen first: a second one could come during the next wave, and stall guests.",
            list(&names)
        );
        self.confirmation.ask(risk, "repeat")
    }

    /// Forgets an interrupted roll, but ends its reservation only once no node depends on that.
    fn abandon_wave(&self, client: &Client, progress: &mut Progress, bar: &ProgressBar) -> Outcome {
        self.await_full_replication(client, bar)?;
        release(client, progress, &client.nodes()?)?;
        progress.clear()
    }

    /// Waits for a replica that is behind, as `paddock wait` would, and for stand-ins. It fails at once for any other refusal.
    fn reserve(
        &self,
        client: &Client,
        reservation: &MaintenanceReservation,
        began: Instant,
        progress: &mut Progress,
    ) -> Outcome<StandIns> {
        await_reservation(client, reservation, began, self.timeout, |client, request| {
            let waited_ms = began.elapsed().as_millis().try_into().unwrap_or(u64::MAX);
            let prepared =
                client.prepare_reservation(MaintenanceReservation { waited_ms, ..request.clone() })?;
            progress.note_request(Some(prepared.clone()))?;
            client.send_reservation(&prepared)
        })
    }

    fn reboot(&self, client: &Client, nodes: &[Node], progress: &mut Progress) -> Outcome {
        // The reservation may have taken long, and a restart in that time must not pass for the reboot.
        let mut current = client.nodes()?;
        current.retain(|current| nodes.iter().any(|node| node.name == current.name));
        // A second reboot could be queued behind the first, and come during the next wave.
        current.retain(|node| !progress.has_succeeded(&node.name));
        // An earlier command may have taken effect in that time, too.
        current.retain(|node| {
            !progress.was_commanded(&node.name)
                || progress.is_yet_to_reboot(node, || boot_id_of(client, node))
        });
        let running = Vec::from_iter(current.iter().filter(|node| is_running(node)).cloned());
        let boot_ids = self.boot_ids(client, &running)?;
        progress.set_commanded(&current, &boot_ids, true)?;
        let mut children = Vec::from_iter(current.iter().map(|node| (node, self.spawn(node))));
        let mut outcome = Ok(());
        // Every command is waited for, even after one has failed.
        while let Some((node, status)) = next_to_end(&mut children) {
            let cause = match status {
                Ok(status) if status.success() => {
                    progress.note_success(&node.name)?;
                    continue;
                }
                Ok(status) => status.to_string(),
                Err(error) => error.to_string(),
            };
            progress.set_commanded(slice::from_ref(node), &boot_ids, false)?;
            let message = format!("the command failed for {}, so its wave stays reserved", node.name);
            outcome = outcome
                .and(Err(Problem::new(Kind::Failed, "exec_failed", message).because(cause).next(RESUME)));
        }
        outcome
    }

    /// The boots that the wave's hosts must leave. Each of its nodes must answer.
    fn boot_ids(&self, client: &Client, wave: &[Node]) -> Outcome<BootIds> {
        let mut boot_ids = BootIds::new();
        if self.no_reboot || wave.is_empty() {
            return Ok(boot_ids);
        }
        let ask =
            |node| client.boot_of(node).map(|boot| boot.boot_id).map_err(|problem| problem.next(RESUME));
        let nodes = client.nodes()?;
        let elsewhere =
            nodes.iter().find(|other| is_running(other) && wave.iter().all(|node| node.zone != other.zone));
        let elsewhere = elsewhere.map(ask).transpose()?;
        for node in wave {
            let boot_id = ask(node)?;
            // A host that runs another zone too, as with `paddock dev`, cannot be meant to reboot.
            if elsewhere.as_ref() != Some(&boot_id) {
                boot_ids.insert(node.name.clone(), boot_id);
            }
        }
        Ok(boot_ids)
    }

    fn spawn(&self, node: &Node) -> io::Result<Child> {
        Command::new("sh")
            .args(["-c", &self.exec.replace("{}", &node.name)])
            .env("PADDOCK_NODE", &node.name)
            .env("PADDOCK_ZONE", &node.zone)
            .env("PADDOCK_ADDRESS", &node.address)
            .stdin(Stdio::null())
            .stdout(io::stderr())
            .spawn()
    }

    /// Releases each node as soon as it is back. A reserved node is given no slots, so it could not replace
    /// another of its wave that never returns.
    fn await_wave(&self, client: &Client, progress: &mut Progress, bar: &ProgressBar) -> Outcome {
        let began = Instant::now();
        loop {
            let mut back = client.nodes()?;
            let is_removed = |name: &str| {
                back.iter()
                    .any(|it| it.name == name && it.state == NodeState::Out && it.intent == Intent::Remove)
            };
            if progress.wave().iter().any(|name| is_removed(name)) {
                progress.leave_out(is_removed)?;
            }
            back.retain(|node| progress.is_back(node, || boot_id_of(client, node)));
            if !back.is_empty() {
                release(client, progress, &back)?;
                progress.finish(back.into_iter().map(|node| node.name).collect())?;
            }
            let left = progress.wave();
            if left.is_empty() {
                return Ok(());
            }
            if began.elapsed() > self.timeout {
                let message = format!("{} did not come back from a reboot in time", list(&left));
                let hint =
                    if self.no_reboot { "" } else { "; add --no-reboot if it only restarts the process" };
                let next = format!("{RESUME}{hint}; {NOT_REPEATED}");
                return Err(Problem::new(Kind::TimedOut, "timed_out", message).next(next));
            }
            bar.set_message(format!("waiting for {}", list(&left)));
            thread::sleep(Duration::from_millis(250));
        }
    }

    /// Does not wait for slots that are moving. A move takes no copy away, and may last for days.
    fn await_full_replication(&self, client: &Client, bar: &ProgressBar) -> Outcome {
        let watch = |status: &Status| bar.set_message(status.obstacle().to_owned());
        let waited = match &self.pool {
            Some(pool) => client.wait_for_pool(pool, self.timeout, is_ready_for_a_wave, watch),
            None => client.wait_for(self.timeout, is_ready_for_a_wave, watch),
        };
        waited.map(drop).map_err(|problem| problem.next(RESUME))
    }
}

/// Stand-ins may last for as long as somebody else's reservation does. The next reservation is then refused, and
/// otherwise it waits for their end.
fn is_ready_for_a_wave(status: &Status) -> bool {
    let mut status = status.clone();
    status.slots.degraded -= status.slots.with_stand_in;
    status.is_fully_replicated()
}

/// Takes out whichever command ends first, so that one that hangs does not keep the others' ends from being noted.
fn next_to_end<'a>(
    children: &mut Vec<(&'a Node, io::Result<Child>)>,
) -> Option<(&'a Node, io::Result<ExitStatus>)> {
    while !children.is_empty() {
        let has_ended = |child: &mut Child| !matches!(child.try_wait(), Ok(None));
        if let Some(index) = children.iter_mut().position(|(_, child)| child.as_mut().map_or(true, has_ended))
        {
            let (node, child) = children.remove(index);
            return Some((node, child.and_then(|mut child| child.wait())));
        }
        thread::sleep(Duration::from_millis(10));
    }
    None
}

/// Finds out whether an interrupted roll's last request has reserved its nodes, by sending it again. If their wave had not
/// begun, they are released, and take their turn like any others.
fn settle_request(client: &Client, progress: &mut Progress) -> Outcome {
    let Some(request) = progress.request() else { return Ok(()) };
    match client.send_reservation(&request) {
        Err(problem) if problem.kind == Kind::Unreachable => Err(problem),
        Err(problem) if problem.code != MaintenanceReservation::STAND_INS_PENDING => {
            progress.note_request(None)
        }
        _ if progress.wave().is_empty() => {
            client.end_maintenance(&request.reservation.nodes)?;
            progress.note_request(None)
        }
        _ => progress.note_reservations(&client.nodes()?),
    }
}

/// Ends the roll's own reservations of these nodes. Somebody may be about to stop a node under any other.
fn release(client: &Client, progress: &Progress, nodes: &[Node]) -> Outcome {
    let mut own = progress.wave();
    own.retain(|name| nodes.iter().any(|node| node.name == *name && !progress.is_reserved_by_another(node)));
    client.end_maintenance(&own)
}

fn is_running(node: &Node) -> bool {
    matches!(node.state, NodeState::Up | NodeState::CatchingUp)
}

/// The boot in which the node's listed process runs, if that process answers.
fn boot_id_of(client: &Client, node: &Node) -> Option<String> {
    client.boot_of(node).ok().filter(|boot| boot.session == node.session).map(|boot| boot.boot_id)
}

/// A new lock is readable by everyone, whatever the umask, because it stays behind for other users' rolls. Whatever is
/// there already is only read, since it may be another user's file, or a link to any file.
fn open_lock(path: &Path) -> io::Result<File> {
    match File::create_new(path) {
        Ok(file) => file.set_permissions(Permissions::from_mode(0o644)).map(|()| file),
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => File::open(path),
        Err(error) => Err(error),
    }
}

/// Keeps a second roll on this host from mistaking this one's wave for an interrupted one. Rolls from other
/// hosts are kept apart by their maintenance reservations.
fn lock(path: &Path, file: io::Result<File>) -> Outcome<File> {
    let file = file.map_err(|error| unusable(path, &error))?;
    let busy =
        |_| Problem::new(Kind::Conflict, "roll_running", "another roll is running").next("let it finish");
    file.try_lock().map_err(busy)?;
    Ok(file)
}
