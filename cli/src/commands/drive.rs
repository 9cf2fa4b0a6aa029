//! `paddock drive`: listing, adding, removing, replacing and encrypting the drives of running nodes.

use std::path::PathBuf;

use paddock_admin_client::Client;
use paddock_admin_types::{Drive, Growth, Kind, NewDrive, NodeState, Preview, Problem};
use serde_json::json;

use super::host::{DEFAULT_NODE_CONFIG, LocalDrive, absolute};
use super::recovery;
use crate::context::{Confirmation, Context, Outcome};
use crate::format::{parse_capacity, size, table};

#[derive(clap::Subcommand)]
#[command(after_help = "\
Examples:
  paddock drive list n2
  paddock drive add n2 /dev/nvme8n1 --wait
  paddock drive replace n2/3 /dev/nvme9n1
  paddock drive remove n2/5 --preview    How much would move
  paddock drive encrypt n2/1 --wait

Where Paddock's package runs the node, type `add` and `replace` on its host, as root.")]
pub(crate) enum Command {
    /// List every drive, with its path and serial number
    List {
        /// Only this node's
        node: Option<String>,
    },
    /// Give a node another drive, or have it open again one that has failed, moved or grown
    Add {
        node: String,
        #[command(flatten)]
        new: New,
        #[command(flatten)]
        moves: Moves,
    },
    /// Move all data off a drive, then take it out for good
    Remove {
        #[command(flatten)]
        old: Old,
        #[command(flatten)]
        moves: Moves,
    },
    /// Encrypt a drive, or change its key: move its data off, overwrite all of it, and fill it again
    Encrypt {
        /// Its node and its number, such as n2/3
        drive: String,
        // Off by default, because the drive's data has only two copies for as long as it is erased and rebuilt. It needs
        // no room on other drives, and copies the data once instead of twice. Use it where no drive can take that data.
        // See journal/encryption-at-rest.md.
        /// Do not move its data off first, and do with two copies until it is rebuilt
        #[arg(long)]
        force: bool,
        /// Return only once the drive has its data again, showing progress
        #[arg(long)]
        wait: bool,
    },
    /// Call off the removal of a drive that is still listed, or its encryption
    Keep { drive: String },
    /// Let a drive rejoin that has returned after accept-loss gave it up; it erases any last copies of lost writes
    Release {
        /// Its node and its number, such as n2/3
        #[arg(value_parser = parse_name)]
        drive: (String, u16),
        #[command(flatten)]
        confirmation: Confirmation,
    },
    /// Rebuild a failed drive on a new one; a drive that works is removed once the new one has been added
    Replace {
        #[command(flatten)]
        old: Old,
        #[command(flatten)]
        new: New,
        #[command(flatten)]
        moves: Moves,
    },
}

#[derive(clap::Args)]
pub(crate) struct Old {
    /// Its node and its number, such as n2/3
    drive: String,
    // Off by default, because an absent drive may come back with data that no other has. It lets a drive go that never
    // will. Use it only for such a drive. The gain was not measured. See journal/bugs/last-good-copy-is-given-up.md.
    /// Go on although the drive is absent, and may have the last good copy of some data
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    confirmation: Confirmation,
}

#[derive(clap::Args)]
pub(crate) struct New {
    /// A blank block device, or a folder, on the node's host
    path: PathBuf,
    /// The most data to store, such as 10T [default: the device, or 90% of the folder's file system]
    #[arg(long, value_name = "SIZE", value_parser = parse_capacity)]
    capacity: Option<u64>,
    // Off by default, because a mistyped device would lose its data. It spares blanking the device by hand. Use it
    // for a used drive whose contents nobody needs. The gain was not measured. See journal/installing.md.
    /// Destroy what the device holds; only on the node's host
    #[arg(long)]
    erase: bool,
    /// The node's configuration, if this is its host
    #[arg(long, default_value = DEFAULT_NODE_CONFIG)]
    file: PathBuf,
}

#[derive(clap::Args)]
pub(crate) struct Moves {
    /// Only show how much would move
    #[arg(long)]
    preview: bool,
    /// Return only once the data has moved, showing progress
    #[arg(long, conflicts_with = "preview")]
    wait: bool,
}

/// What a change must come to.
#[derive(Default)]
struct Goal {
    /// This drive is up, and has its data.
    whole: Option<String>,
    /// This drive is no longer listed.
    gone: Option<String>,
}

impl Command {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        let client = &context.client()?;
        match self {
            Self::List { node } => list(context, client, node.as_deref()),
            Self::Add { node, new, moves } => {
                let new = new.check(client, &node)?;
                moves.make(context, client, &client.preview_growth(&node, &new.growth)?, |_| {
                    Ok(Goal { whole: Some(new.add(client, &node)?), gone: None })
                })
            }
            Self::Remove { old, moves } => {
                if old.force
                    && let Ok((node, number)) = parse_name(&old.drive)
                    && client
                        .nodes()?
                        .iter()
                        .any(|it| it.name == node && it.kept_drive_numbers.contains(&number))
                {
                    return give_up_removed(context, client, &old, &moves, (&node, number));
                }
                let drive = find(client, &old.drive)?;
                moves.make(context, client, &client.preview_drive_removal(&drive)?, |amount| {
                    old.confirm(&drive, amount)?;
                    client.remove_drive(&drive, old.force)?;
                    Ok(Goal { whole: None, gone: Some(old.drive) })
                })
            }
            Self::Encrypt { drive, force, wait } => encrypt(context, client, &drive, force, wait),
            Self::Keep { drive } => {
                client.keep_drive(&find(client, &drive)?)?;
                context.show(&json!({ "name": drive }), format!("{drive} stays in service"));
                Ok(())
            }
            Self::Release { drive: (node, number), confirmation } => {
                let name = format!("{node}/{number}");
                let risk = format!(
                    "{name} may have the last copies of writes that accept-loss gave up, and erases those when it rejoins. \
                     To keep them, first stop {node}, and run `paddock inspect FOLDER --export-lost DIR` on its host."
                );
                confirmation.ask(risk, &name)?;
                client.release_drive(&node, number)?;
                context.show(&json!({ "name": name }), format!("released {name}"));
                Ok(())
            }
            Self::Replace { old, new, moves } => replace(context, client, old, new, &moves),
        }
    }
}

/// Frees the number of a drive that was removed while it was absent.
fn give_up_removed(
    context: &Context,
    client: &Client,
    old: &Old,
    moves: &Moves,
    (node, number): (&str, u16),
) -> Outcome {
    let (name, result) = (&old.drive, json!({ "name": old.drive, "applied": !moves.preview }));
    if moves.preview {
        context.show(&result, format!("that would only free the number of {name}; nothing was changed"));
        return Ok(());
    }
    old.confirmation
        .ask(format!("{name} is removed, and after this can never return to repair a block."), name)?;
    client.give_up_drive(node, number)?;
    context.show(&result, format!("gave up {name}"));
    Ok(())
}

fn encrypt(context: &Context, client: &Client, name: &str, force: bool, wait: bool) -> Outcome {
    let old = find(client, name)?;
    client.encrypt_drive(&old, force)?;
    if !wait {
        let text = format!("{name} is being encrypted; `paddock drive list` shows when it is done");
        context.show(&json!({ "name": name, "finished": false }), text);
        return Ok(());
    }
    let goal = Goal { whole: Some(name.to_owned()), gone: None };
    recovery::follow_until(client, |_| {
        let drive = find(client, name)?;
        let is_new = drive.encrypted && (old.refilling || drive.store_id != old.store_id);
        if !drive.being_encrypted && !is_new {
            return Err(recovery::unfinished(&format!("the encryption of {name} was called off"))
                .next("paddock audit"));
        }
        Ok(goal.is_reached(std::slice::from_ref(&drive))? && !drive.being_encrypted)
    })?;
    context.show(&json!({ "name": name, "finished": true }), format!("{name} is encrypted"));
    Ok(())
}

fn replace(context: &Context, client: &Client, old: Old, new: New, moves: &Moves) -> Outcome {
    let drive = find(client, &old.drive)?;
    let new = new.check(client, &drive.node)?;
    if !drive.is_present() {
        return moves.make(context, client, &rebuilding(client, &drive)?, |amount| {
            old.confirm(&drive, amount)?;
            let whole = new.replace(client, &drive, old.force)?;
            Ok(Goal { whole: Some(whole), gone: None })
        });
    }
    if new.growth.bytes == 0 {
        let message = format!("{} is one of the drives of {} already", new.request.path, drive.node);
        return Err(Problem::new(Kind::Conflict, "duplicate_drive", message).next("paddock drive list"));
    }
    // The old drive serves until its data is elsewhere, so no slot is ever down to two copies.
    let preview =
        Preview { copies: drive.slots.into(), bytes: drive.used_bytes.unwrap_or_default(), fits: true };
    moves.make(context, client, &preview, |amount| {
        old.confirm(&drive, amount)?;
        let added = new.add(client, &drive.node)?;
        if added != old.drive {
            recovery::await_drive(client, &added)?;
            client.remove_drive(&drive, old.force)?;
        }
        Ok(Goal { gone: Some(old.drive).filter(|old| *old != added), whole: Some(added) })
    })
}

/// A failed drive may have handed its slots on already, so its share is estimated from the drives that are up.
fn rebuilding(client: &Client, failed: &Drive) -> Outcome<Preview> {
    let drives = client.drives()?;
    let share = |of: fn(&Drive) -> u64| {
        let total = |of: fn(&Drive) -> u64| -> u128 {
            drives
                .iter()
                .filter(|drive| drive.state == NodeState::Up)
                .map(|drive| u128::from(of(drive)))
                .sum()
        };
        let share = (total(of) * u128::from(failed.size_bytes)).checked_div(total(|drive| drive.size_bytes));
        share.and_then(|share| share.try_into().ok()).unwrap_or_default()
    };
    Ok(Preview {
        copies: share(|it| it.slots.into()),
        bytes: share(|it| it.used_bytes.unwrap_or_default()),
        fits: true,
    })
}

impl Old {
    fn confirm(&self, drive: &Drive, amount: &str) -> Outcome {
        let serial = drive.serial.as_ref().map(|serial| format!(", serial {serial}")).unwrap_or_default();
        let risk =
            format!("This moves {amount}, and gives up {} ({}{serial}) for good.", drive.name, drive.path);
        self.confirmation.ask(risk, &drive.name)
    }
}

/// A drive that has been checked, and not yet touched.
struct Checked {
    request: NewDrive,
    growth: Growth,
    /// `None` if the node can take the drive without this host's help.
    local: Option<LocalDrive>,
}

impl New {
    fn check(self, client: &Client, node: &str) -> Outcome<Checked> {
        let path = absolute(&self.path)?;
        let request = NewDrive { path: path.to_string_lossy().into_owned(), capacity_bytes: self.capacity };
        let (growth, local) = match LocalDrive::check(&self.file, client, node, &request, self.erase) {
            Ok(Some(local)) => (Growth { bytes: local.capacity_bytes() }, Some(local)),
            Ok(None) => (client.check_drive(node, &request)?, None),
            // Only the node knows whether a device that is in use, or not blank, is its own.
            Err(refusal) => (client.check_drive(node, &request).map_err(|_| refusal)?, None),
        };
        Ok(Checked { request, growth, local })
    }
}

impl Checked {
    /// Returns the drive's name.
    fn add(self, client: &Client, node: &str) -> Outcome<String> {
        let tell_node = || Ok(client.add_drive(node, &self.request)?.name);
        let Some(local) = self.local else { return tell_node() };
        let number = local.number()?;
        if let Some(replaced) = client.drives()?.iter().find(|it| it.node == node && it.number == number) {
            client.check_drive_removal(replaced)?;
        }
        local.check_erasing(client, None)?;
        local.hand_over(number, tell_node)
    }

    fn replace(self, client: &Client, old: &Drive, force: bool) -> Outcome<String> {
        let tell_node = || Ok(client.replace_drive(old, &self.request, force)?.name);
        let Some(local) = self.local else { return tell_node() };
        if !force {
            client.check_drive_removal(old)?;
        }
        local.check_erasing(client, force.then_some(old))?;
        local.hand_over(old.number, tell_node)
    }
}

impl Moves {
    /// `change` is told how much will move.
    fn make(
        &self,
        context: &Context,
        client: &Client,
        preview: &Preview,
        change: impl FnOnce(&str) -> Outcome<Goal>,
    ) -> Outcome {
        let amount = recovery::amount(preview);
        if !preview.fits {
            remark!(
                "warning: the drives left in service could not hold all the data, so recovery would be held"
            );
        }
        let goal = if self.preview { Goal::default() } else { change(&amount)? };
        let added = goal.whole.as_ref().map(|name| format!("the drive is {name}; ")).unwrap_or_default();
        let text = if self.preview {
            format!("that would move {amount}; nothing was changed")
        } else if self.wait {
            if let Some(name) = &goal.whole {
                recovery::await_drive(client, name)?;
            }
            recovery::follow_until(client, |_| goal.is_reached(&client.drives()?))?;
            let gone = goal.gone.as_ref().map(|name| format!("; {name} can be pulled")).unwrap_or_default();
            format!("{added}moved {amount}{gone}")
        } else {
            format!("{added}moving {amount}; `paddock recovery watch` shows the progress")
        };
        // A cluster of `paddock dev` lists its drives in a file beside its admin's configuration.
        if let Ok(cluster) = paddock_dev::Cluster::open(context.config().with_file_name(".")) {
            _ = cluster.refresh();
        }
        let Preview { copies, bytes, fits } = preview;
        let name = goal.whole.or(goal.gone);
        context.show(&json!({ "name": name, "copies": copies, "bytes": bytes, "fits": fits, "applied": !self.preview }), text);
        Ok(())
    }
}

impl Goal {
    fn is_reached(&self, drives: &[Drive]) -> Outcome<bool> {
        let find = |name: &Option<String>| drives.iter().find(|drive| Some(&drive.name) == name.as_ref());
        match find(&self.whole) {
            Some(drive) if drive.failed => {
                Err(recovery::unfinished(&format!("{} has failed", drive.name)).next("paddock status"))
            }
            whole => Ok(whole.is_none_or(|it| it.state == NodeState::Up && !it.rebuilding)
                && find(&self.gone).is_none()),
        }
    }
}

fn find(client: &Client, name: &str) -> Outcome<Drive> {
    client.drives()?.into_iter().find(|drive| drive.name == name).ok_or_else(|| Problem::no_such_drive(name))
}

fn list(context: &Context, client: &Client, node: Option<&str>) -> Outcome {
    let mut drives = client.drives()?;
    if let Some(node) = node {
        drives.retain(|drive| drive.node == node);
        if drives.is_empty() {
            return Err(Problem::no_such_node(node));
        }
    }
    let rows =
        table(["NAME", "STATE", "SLOTS", "USED", "ENCRYPTED", "PATH", "SERIAL"], drives.iter().map(row));
    let problems = drives.iter().filter_map(|it| Some(format!("\n{}: {}", it.name, it.problem.as_ref()?)));
    context.show(&drives, format!("{rows}\n{}", String::from_iter(problems)));
    Ok(())
}

/// The drive of a removed node is no longer listed, and may still have to be released.
fn parse_name(text: &str) -> Result<(String, u16), &'static str> {
    let parts = text.rsplit_once('/').and_then(|(node, number)| Some((node, number.parse().ok()?)));
    let (node, number) =
        parts.filter(|&(_, number)| number > 0).ok_or("give a node and a number, such as n2/3")?;
    Ok((node.to_owned(), number))
}

fn row(drive: &Drive) -> [String; 7] {
    let state = match drive {
        Drive { awaits_release: true, .. } => "set aside",
        Drive { failed: true, .. } => "failed",
        _ => super::node::state_name(drive.state),
    };
    [
        drive.name.clone(),
        if drive.being_removed { format!("{state}, being removed") } else { state.to_owned() },
        drive.slots.to_string(),
        format!("{} of {}", drive.used_bytes.map_or("-".to_owned(), size), size(drive.size_bytes)),
        match drive {
            Drive { being_encrypted: true, .. } => "under way",
            Drive { encrypted: true, .. } => "yes",
            _ => "no",
        }
        .to_owned(),
        drive.path.clone(),
        drive.serial.clone().unwrap_or_else(|| "-".to_owned()),
    ]
}
