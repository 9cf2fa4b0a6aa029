//! `paddock attachment`.

use std::path::PathBuf;

use clap::builder::NonEmptyStringValueParser;
use paddock_admin_types::{AttachmentRole, DiskAttachment, IssuedAttachment, KeyKind, NewAttachment};

use crate::context::{Context, Outcome};
use crate::format::table;

#[derive(clap::Subcommand)]
#[command(after_help = "\
A disk admits only the clients that are attached to it. A VM attaches itself by opening a free disk,
so it needs a token only if it may be saved with its memory, or if the disk is private. With a
token, the disk is that client's until the token is removed.

Examples:
  paddock attachment create web-1 --host hv-17
  paddock attachment create web-1 --host hv-18 --standby    Before a live migration
  paddock attachment list web-1")]
pub(crate) enum Command {
    /// Issue a token with which one client on one host may use a disk
    Create {
        /// DISK, or DISK@SNAPSHOT to read a snapshot
        disk: String,
        /// The gateway, or node, on the client's host
        #[arg(long, value_name = "GATEWAY")]
        host: String,
        /// For a live migration's destination, which takes over with its first write or the writer's removal
        #[arg(long, conflicts_with = "read_only")]
        standby: bool,
        /// The host that the VM leaves; needed if a VM that has lost the disk may still run
        #[arg(long, value_name = "GATEWAY", requires = "standby")]
        from: Option<String>,
        /// For a reader beside the disk's writer, on the same host
        #[arg(long)]
        read_only: bool,
        /// The same disk, host and label give the same token again
        #[arg(long, default_value = "", hide_default_value = true)]
        label: String,
        /// That gateway's socket, if not the default
        #[arg(long, value_name = "PATH")]
        socket: Option<PathBuf>,
    },
    /// End a token; a client that still uses it gets I/O errors
    Remove {
        #[arg(value_parser = NonEmptyStringValueParser::new())]
        token: String,
    },
    /// List who is attached to each disk, with a token or without
    List {
        /// Only this disk and its snapshots, or only this DISK@SNAPSHOT
        disk: Option<String>,
        /// Only this gateway
        #[arg(long, value_name = "GATEWAY")]
        host: Option<String>,
    },
}

impl Command {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        let client = context.client()?;
        match self {
            Self::Create { disk, host, standby, from, read_only, label, socket } => {
                let socket = Some(socket.as_deref().unwrap_or(client.socket_of(&host)).display().to_string());
                let issued = client.create_attachment(&NewAttachment {
                    disk,
                    host,
                    standby,
                    from,
                    read_only,
                    label,
                    socket,
                })?;
                context.show(&issued, describe(&issued));
            }
            Self::Remove { token } => {
                let removed = client.remove_attachment(&token)?;
                let text = if removed.was_unknown {
                    format!(
                        "no disk has the token {token}; `paddock attachment list` shows those that remain"
                    )
                } else {
                    format!("removed {token}")
                };
                context.show(&removed, text);
            }
            Self::List { disk, host } => {
                let all = client.attachments(disk.as_deref(), host.as_deref())?;
                context.show(
                    &all,
                    table(["DISK", "HOST", "ROLE", "CONNECTED", "KEY", "LABEL"], all.iter().map(row)),
                );
            }
        }
        Ok(())
    }
}

fn describe(
    IssuedAttachment { attachment, export, uri, qemu, libvirt, nqn, portal, .. }: &IssuedAttachment,
) -> String {
    let (token, role, host) = (key(attachment), role(attachment), &attachment.host);
    format!(
        "token        {token}\nrole         {role} on {host}\nuri          {uri}\n\
         vhost-user   {export}, in the gateway's vhost_folder; leave the disk's name out if the path is too long\n\
         nvme/tcp     {nqn} at {portal}\n\n\
         For QEMU:\n{qemu}\n\nFor libvirt:\n{libvirt}"
    )
}

fn row(attachment: &DiskAttachment) -> [String; 6] {
    let DiskAttachment { disk, host, connected, label, .. } = attachment.clone();
    let connected = if connected { "yes" } else { "no" };
    [disk, host, role(attachment).into(), connected.into(), key(attachment), label.unwrap_or_default()]
}

fn role(attachment: &DiskAttachment) -> &'static str {
    match attachment.role {
        AttachmentRole::Writer => "writer",
        AttachmentRole::Standby => "standby",
        AttachmentRole::Reader => "reader",
    }
}

fn key(attachment: &DiskAttachment) -> String {
    match attachment.key {
        KeyKind::Token => attachment.token.clone().unwrap_or_default(),
        KeyKind::Name => "a name".to_owned(),
        KeyKind::Process => format!("process {}", attachment.pid.unwrap_or_default()),
        KeyKind::SharedWriters => "shared writers".to_owned(),
        KeyKind::Copy => "a copy".to_owned(),
    }
}
