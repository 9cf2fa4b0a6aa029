//! `paddock disk`. Its commands for snapshots and for images are in [`snapshots`] and [`images`].

use std::path::PathBuf;
use std::time::Duration;

use paddock_admin_client::Client;
use paddock_admin_types::{
    Attachment, AttachmentRole, BusyDisk, Connection, Disk, DiskAttachment, Kind, Limits, Removal,
    SnapshotsFate,
};
use serde_json::json;

use super::labels::{self, Filter};
use super::{images, map, snapshots};
use crate::context::{Confirmation, Context, Outcome};
use crate::format::{date, list, parse_size, parse_time, size, used};

#[derive(clap::Subcommand)]
#[command(after_help = "\
Examples:
  paddock disk create web-1 50G
  paddock disk info web-1          What to paste into QEMU or libvirt
  paddock disk locate web-1 12M    Which nodes hold that byte")]
pub(crate) enum Command {
    /// Create a thin disk, which takes space only as it is written
    Create(super::disk_creation::Create),
    /// List disks, in order of name
    List(Filter),
    /// Show, set and remove a disk's labels
    Label(labels::Label),
    /// Rename a disk that is not in use; the serial number that its guest sees changes too
    Rename { old: String, new: String },
    /// Show a disk, with its URI and its QEMU and libvirt forms
    Info {
        name: String,
        /// The gateway's socket on the VM's host, if not the default
        #[arg(long, value_name = "PATH")]
        socket: Option<PathBuf>,
    },
    /// Give a disk to one gateway, so that no other host can open or read it
    #[command(after_help = "\
Example:
  paddock disk attach web-1 --to hv-17

This is optional. A disk that was never attached in this way goes to whichever gateway opens it
first.")]
    Attach {
        name: String,
        /// The gateway, or node, on the VM's host
        #[arg(long, value_name = "GATEWAY")]
        to: String,
        /// That gateway's socket, if not the default
        #[arg(long, value_name = "PATH")]
        socket: Option<PathBuf>,
    },
    /// Take a disk that is not in use from its gateway, and let none open it
    #[command(after_help = "Example:\n  paddock disk detach web-1")]
    Detach {
        name: String,
        // Off by default, because any hypervisor could then read the stopped VM's disk. It spares the next host a
        // `disk attach`. Use it to stop managing this disk's access. The gain was not measured. See
        // journal/attaching.md.
        /// Let any gateway open it instead, like a new disk
        #[arg(long)]
        to_anyone: bool,
    },
    /// Show which nodes hold one byte of a disk
    Locate {
        name: String,
        #[arg(value_parser = parse_size)]
        offset: u64,
    },
    /// Make a disk larger, also while it is in use; an NBD client sees that once it reconnects
    #[command(alias = "resize")]
    Grow {
        name: String,
        /// The new size
        #[arg(value_parser = parse_size)]
        size: u64,
    },
    /// Show a disk's limits, or replace them, also while it is in use
    #[command(after_help = "Example:\n  paddock disk limit web-1 --operations 3000 --bytes 125M --burst 1m")]
    #[command(group(clap::ArgGroup::new("rate").args(["operations", "bytes"]).multiple(true)))]
    Limit {
        name: String,
        /// Reads, writes and zeroings a second
        #[arg(long, alias = "iops", value_name = "COUNT", value_parser = clap::value_parser!(u64).range(1..))]
        operations: Option<u64>,
        /// Bytes read and written a second, such as 125M
        #[arg(long, value_name = "SIZE", value_parser = parse_size)]
        bytes: Option<u64>,
        /// How much unused allowance the disk may save up, to spend at full speed; in whole seconds
        #[arg(long, value_name = "TIME", default_value = "1s", value_parser = parse_time)]
        #[arg(requires = "rate")]
        burst: Duration,
        /// Remove the limits
        #[arg(long, conflicts_with = "rate")]
        none: bool,
    },
    /// Take a disk from its host by force, even under a running VM, and bar that host from it
    TakeOver {
        name: String,
        #[command(flatten)]
        confirmation: Confirmation,
    },
    /// Say that a disk which may have lost data has been checked or restored, so that it admits new clients again
    AcknowledgeLoss {
        #[arg(required_unless_present = "all")]
        name: Option<String>,
        /// Every disk, also those in the trash
        #[arg(long, conflicts_with = "name")]
        all: bool,
    },
    /// Let a saved VM, or a writer that was refused as a second client, have its disks; first check that nobody else has changed them
    #[command(after_help = "Example:\n  paddock disk admit web-1 web-1-data")]
    Admit {
        /// Disks, for their next client, or DISK@SNAPSHOT, for all its readers
        #[arg(required = true)]
        names: Vec<String>,
    },
    #[command(flatten)]
    Snapshots(snapshots::Command),
    #[command(flatten)]
    Map(map::Command),
    #[command(flatten)]
    Images(images::Command),
    /// Move a disk to the trash, or delete a snapshot (NAME@SNAPSHOT); clones go on working
    #[command(alias = "delete")]
    Remove(Remove),
}

#[derive(clap::Args)]
pub(crate) struct Remove {
    name: String,
    // Off by default, because it removes the disk of a VM that may still run. It spares the wait for the client
    // or its hold to end. Use it if that VM is known to be gone or unwanted. The gain was not measured. See
    // journal/bugs/idle-vm-lost-its-disk.md.
    /// Even if a client has it open, or may reconnect to it
    #[arg(long)]
    force: bool,
    // Off by default, because a mistake cannot be undone then. It frees the space a day sooner. Use it for data that
    // must not be kept. See journal/catalogue.md.
    /// Delete the disk for good, without a stay in the trash
    #[arg(long)]
    purge: bool,
    /// Remove the disk's snapshots with it
    #[arg(long)]
    with_snapshots: bool,
    /// Keep the disk's snapshots, as NAME:ID@SNAPSHOT, so that they can still be cloned
    #[arg(long, conflicts_with = "with_snapshots")]
    keep_snapshots: bool,
    #[command(flatten)]
    confirmation: Confirmation,
}

impl Command {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        // A token can be mapped on a host that has no admin's credential.
        if let Self::Map(command) = self {
            return command.run(context);
        }
        let client = context.client()?;
        let socket_or_default =
            |socket: Option<PathBuf>| socket.as_deref().unwrap_or(client.socket()).display().to_string();
        match self {
            Self::Create(create) => create.run(context, &client)?,
            Self::List(filter) => {
                let row = |disk: &Disk| {
                    let labels = labels::describe(&disk.labels);
                    [
                        disk.name.clone(),
                        size(disk.size),
                        used(disk.used_bytes),
                        disk.pool.clone(),
                        attachment(disk),
                        date(disk.created),
                        labels,
                    ]
                };
                let header = ["NAME", "SIZE", "USED", "POOL", "ATTACHED TO", "CREATED", "LABELS"];
                context.show_table(&client.measure_disks(&filter.into())?, header, row);
            }
            Self::Label(command) => command.run(context, &client)?,
            Self::Rename { old, new } => {
                context.show(&client.rename_disk(&old, &new)?, format!("renamed {old} to {new}"));
            }
            Self::AcknowledgeLoss { name, all: _ } => acknowledge_loss(context, &client, name.as_deref())?,
            Self::Info { name, socket } => info(context, &client, &name, &socket_or_default(socket))?,
            Self::Attach { name, to: gateway, socket } => {
                let socket =
                    Some(socket.as_deref().unwrap_or(client.socket_of(&gateway)).display().to_string());
                let to = Attachment { gateway, socket };
                let info = client.attach_disk(&name, &to)?;
                context.show(&info, describe(&info, &[], false));
            }
            Self::Detach { name, to_anyone } => {
                let disk = client.detach_disk(&name, to_anyone)?;
                context.show(&disk, who_may_open(&disk));
            }
            Self::Locate { name, offset } => {
                let at = client.locate(&name, offset)?;
                let moving = at
                    .incoming_replica
                    .as_ref()
                    .map(|node| format!(", and is moving to {node}"))
                    .unwrap_or_default();
                let covered = at.stand_in.as_ref().zip(at.stands_in_for.as_ref());
                let stand_in =
                    covered.map(|(it, home)| format!("; {it} stands in for {home}")).unwrap_or_default();
                context.show(
                    &at,
                    format!(
                        "in epoch {}, slot {} is on {}{moving}{stand_in}",
                        at.epoch,
                        at.slot,
                        list(&at.replicas)
                    ),
                );
            }
            Self::Grow { name, size: bytes } => {
                context.show(&client.grow_disk(&name, bytes)?, format!("{name} now has {}", size(bytes)));
            }
            Self::Limit { name, operations, bytes, burst, none } => {
                let wanted = Limits {
                    operations_per_second: operations,
                    bytes_per_second: bytes,
                    burst_seconds: burst.as_secs(),
                };
                let is_change = none || operations.or(bytes).is_some();
                let disk = if is_change { client.limit_disk(&name, &wanted)? } else { client.disk(&name)? };
                context.show(&disk, format!("limits of {name}: {}", limits(&disk)));
            }
            Self::TakeOver { name, confirmation } => {
                let client = client.as_of_now()?;
                client.disk(&name)?;
                let risk = format!(
                    "A VM that is using {name} will get I/O errors from now on, and its host will be barred \
                     from it."
                );
                confirmation.ask(risk, &name)?;
                let disk = client.take_over_disk(&name)?;
                context.show(&disk, who_may_open(&disk));
            }
            Self::Admit { names } => admit(context, &client, &names)?,
            Self::Map(_) => unreachable!("it has been run"),
            Self::Images(command) => command.run(context, &client)?,
            Self::Snapshots(command) => command.run(context, &client)?,
            Self::Remove(command) => command.run(context, &client.as_of_now()?)?,
        }
        Ok(())
    }
}

impl Remove {
    fn run(self, context: &Context, client: &Client) -> Outcome {
        let Self { name, force, purge, with_snapshots, keep_snapshots, confirmation } = self;
        if let Ok(snapshot) = name.parse() {
            return snapshots::remove_snapshot(context, client, &snapshot, &confirmation);
        }
        let disk = client.disk(&name);
        if force && disk.as_ref().is_err_and(|problem| problem.kind == Kind::NotFound) {
            client.await_fences()?;
        }
        let disk = disk?;
        let risk = if purge || client.settings()?.trash_ms == 0 {
            format!("This deletes all data on {name}, for good.")
        } else {
            format!("This moves {name} to the trash, which deletes it when its time is over.")
        };
        confirmation.ask(risk, &name)?;
        let snapshots =
            with_snapshots.then_some(SnapshotsFate::Remove).or(keep_snapshots.then_some(SnapshotsFate::Keep));
        let removed = client.remove_disk_with(&name, Removal { force, purge, snapshots })?;
        let mut lines = vec![format!("removed {name}")];
        if removed.in_trash {
            lines.push(format!("to undo that: paddock trash restore {name}"));
        }
        if keep_snapshots && !disk.snapshots.is_empty() {
            lines.push(format!("to see its snapshots: paddock disk snapshots {}", disk.exact_name()));
        }
        context.show(&removed, lines.join("\n  "));
        Ok(())
    }
}

fn acknowledge_loss(context: &Context, client: &Client, name: Option<&str>) -> Outcome {
    client.acknowledge_loss(name)?;
    let subject = name.unwrap_or("every disk");
    context.show(&json!({ "name": name }), format!("acknowledged any loss of data in {subject}"));
    Ok(())
}

fn admit(context: &Context, client: &paddock_admin_client::Client, names: &[String]) -> Outcome {
    let disks = names.iter().map(|name| client.admit_client(name)).collect::<Result<Vec<_>, _>>()?;
    context.show(&disks, format!("a saved VM may now open {}", names.join(", ")));
    Ok(())
}

#[derive(serde::Serialize)]
struct Info {
    #[serde(flatten)]
    connection: Connection,
    figures: Vec<BusyDisk>,
}

fn info(context: &Context, client: &Client, name: &str, socket: &str) -> Outcome {
    let mut connection = Connection::new(client.measure_disk(name)?, socket);
    let token = vm_s_token(client, &connection.disk)?;
    if let Some(token) = &token {
        connection = connection.with_token(socket, token);
    }
    // A node that is not yet upgraded has none.
    let figures = client.disk_figures(name).unwrap_or_default();
    let text = describe(&connection, &figures, token.is_some());
    context.show(&Info { connection, figures }, text);
    Ok(())
}

/// The writer's token, if an operator has issued that. A platform labels its tokens, and no other VM may have those.
fn vm_s_token(client: &Client, disk: &Disk) -> Outcome<Option<String>> {
    if disk.attached_to.is_none() {
        return Ok(None);
    }
    let mut all = client.attachments(Some(&disk.name), None)?.into_iter();
    let is_operator_s = |it: &DiskAttachment| it.label.as_deref() == Some("");
    Ok(all.find(|it| it.role == AttachmentRole::Writer && is_operator_s(it)).and_then(|it| it.token))
}

fn describe(
    Connection { disk, uri, qemu, libvirt }: &Connection,
    figures: &[BusyDisk],
    has_token: bool,
) -> String {
    let figures = String::from_iter(figures.iter().filter_map(super::top::describe).map(|it| it + "\n\n"));
    let (name, size, limits, attached) = (&disk.name, size(disk.size), limits(disk), attachment(disk));
    let notes = [
        (
            "WARNING",
            disk.may_have_lost_data.then(|| {
                format!("may have lost data, and admits no new client; check it, then `paddock disk acknowledge-loss {name}`")
            }),
        ),
        ("pool", Some(disk.pool.clone()).filter(|pool| pool != paddock_admin_types::DEFAULT_POOL)),
        (
            "also reads",
            (!disk.other_pools.is_empty())
                .then(|| format!("the pool {}, until it is flattened", list(&disk.other_pools))),
        ),
        ("used", disk.used_bytes.map(crate::format::size)),
        ("created", Some(date(disk.created))),
        ("labels", (!disk.labels.is_empty()).then(|| labels::describe(&disk.labels))),
        ("clone of", disk.clone_of.clone()),
        ("flattening", disk.flattening.then(|| "under way; it waits while the cluster is full".to_owned())),
        ("snapshots", (!disk.snapshots.is_empty()).then(|| disk.snapshots.len().to_string())),
        ("pending", disk.pending_snapshot.as_ref().map(|snapshot| format!("{name}@{snapshot}"))),
        (
            "token",
            disk.needs_token.then(|| format!("ask for {name}~TOKEN; see `paddock attachment list {name}`")),
        ),
        ("migrating to", disk.migrating_to.clone()),
        ("barred", (!disk.barred_hosts.is_empty()).then(|| list(&disk.barred_hosts))),
    ];
    let notes: String =
        notes.into_iter().filter_map(|(label, note)| Some(format!("{label:13}{}\n", note?))).collect();
    let advice = if has_token {
        "These settings have the disk's token. Give them to one VM only.".to_owned()
    } else {
        format!(
            "A VM that may be saved needs a token instead. This prints its settings:\n\
             paddock attachment create {name} --host HOST"
        )
    };
    format!(
        "name         {name}\nsize         {size}\nlimits       {limits}\n\
             attached to  {attached}\n{notes}uri          {uri}\n\n\
             {figures}For QEMU:\n{qemu}\n\nFor libvirt:\n{libvirt}\n\n{advice}"
    )
}

fn limits(disk: &Disk) -> String {
    let Limits { operations_per_second, bytes_per_second, burst_seconds } = disk.limits;
    let operations = operations_per_second.map(|count| format!("{count} operations"));
    let rates: Vec<String> = operations.into_iter().chain(bytes_per_second.map(size)).collect();
    if rates.is_empty() {
        return "none".to_owned();
    }
    format!("{} a second, saved up for at most {burst_seconds} s", rates.join(" and "))
}

fn attachment(disk: &Disk) -> String {
    if let Some(unfinished) = &disk.unfinished {
        let state = if disk.in_use { "is running" } else { "is not running" };
        return format!("UNFINISHED: its {} {state}", unfinished.command);
    }
    if disk.mirror.as_ref().is_some_and(|mark| mark.side != paddock_admin_types::MirrorSide::Source) {
        return "STANDBY of a mirror: it admits no guest".to_owned();
    }
    let only = if disk.restricted { " only" } else { "" };
    match (&disk.attached_to, disk.restricted) {
        (Some(gateway), _) if disk.needs_token => format!("{gateway}{only}, by a token"),
        (Some(gateway), _) if disk.held => format!("{gateway}{only}, held for a client that may reconnect"),
        (Some(gateway), true) if disk.in_use => format!("{gateway} only"),
        (Some(gateway), true) => format!("{gateway} only, not in use"),
        (Some(gateway), false) if disk.in_use => gateway.clone(),
        (Some(gateway), false) => format!("{gateway}, whose hold has expired"),
        (None, true) => "detached".to_owned(),
        (None, false) => "-".to_owned(),
    }
}

fn who_may_open(Disk { name, restricted, private, .. }: &Disk) -> String {
    if *restricted {
        format!("detached {name}; no gateway may open it until `paddock disk attach`")
    } else if *private {
        format!("{name} may now be opened with a token, or at a gateway that its project trusts")
    } else {
        format!("any gateway may now open {name}")
    }
}
