//! `paddock disk map` and `unmap`: a disk as a block device of the host where they are typed.

use std::net::SocketAddrV4;
use std::path::Path;

use paddock_admin_client::Client;
use paddock_admin_types::{DEFAULT_PORTAL, Kind, NewAttachment, Problem};
use paddock_mapper::{Error, Mapping};
use paddock_membership::Token;
use serde_json::json;

use super::host::host_name;
use crate::context::{Context, Outcome, failed};

/// Marks the tokens that `map` has created, and that `unmap` therefore removes.
const LABEL: &str = "disk map";

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Make a disk a block device of this host, and print the device's path
    #[command(after_help = "\
Examples:
  paddock disk map web-1
  paddock disk map web-1@monday    A snapshot, which is read-only

Run it as root, on a host with a gateway or a node. The disk stays this host's until it is unmapped,
even across a reboot. A host with no admin's credential can map DISK~TOKEN.")]
    Map {
        /// DISK, DISK@SNAPSHOT, or DISK~TOKEN with a token from `paddock attachment create`
        disk: String,
        /// Refuse writes
        #[arg(long)]
        read_only: bool,
        /// For a migration's destination: if another host has the disk, the first write here takes it
        #[arg(long, conflicts_with = "read_only")]
        standby: bool,
        /// The host that the VM leaves; needed if a VM that has lost the disk may still run
        #[arg(long, value_name = "GATEWAY", requires = "standby")]
        from: Option<String>,
        #[command(flatten)]
        host: Host,
        /// Where that gateway serves NVMe/TCP, if not at the default
        #[arg(long, value_name = "IP:PORT")]
        portal: Option<SocketAddrV4>,
    },
    /// Remove a mapped disk's block device, and free the disk
    #[command(after_help = "Examples:\n  paddock disk unmap web-1\n  paddock disk unmap /dev/nvme1n1")]
    Unmap {
        /// What was given to `map`, or the device's path
        disk: String,
        #[command(flatten)]
        host: Host,
        // Off by default, because what the device's users have yet to write is lost. It frees a host whose requests wait
        // for a cluster that is gone. Use it only then. See journal/nvme-target.md.
        /// Even if the device is mounted or open; its users get I/O errors
        #[arg(long)]
        force: bool,
    },
}

#[derive(clap::Args)]
pub(crate) struct Host {
    /// This host's gateway, or node [default: the host's name]
    #[arg(long = "host", value_name = "GATEWAY", default_value_t = host_name(), hide_default_value = true)]
    gateway: String,
}

impl Command {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        match self {
            Self::Map { disk, read_only, standby, from, host, portal } => match token_in(&disk)? {
                Some(_) if read_only || standby => {
                    Err(Problem::new(Kind::Invalid, "bad_request", "a token decides whether it writes")
                        .next("map a token from `paddock attachment create` with that option"))
                }
                Some((export, token)) => {
                    let portal = portal_or(portal, DEFAULT_PORTAL)?;
                    paddock_mapper::check_export(&token, export, portal).map_err(refusal("cannot_map"))?;
                    map(context, &token, portal)
                }
                None => {
                    let writer = NewAttachment::writer(&disk, &host.gateway, LABEL);
                    attach_and_map(context, &NewAttachment { read_only, standby, from, ..writer }, portal)
                }
            },
            Self::Unmap { disk, host, force } => {
                unmap(context, &disk, &host, force)?;
                context.show(&json!({ "name": disk }), format!("unmapped {disk}"));
                Ok(())
            }
        }
    }
}

fn refusal(code: &'static str) -> impl Fn(Error) -> Problem {
    move |error| match error {
        Error::InUse(_) => Problem::from_error(Kind::Conflict, "device_in_use", &error),
        Error::OtherExport(_) => Problem::from_error(Kind::Invalid, "bad_token", &error),
        _ => failed(code)(error),
    }
}

fn attach_and_map(context: &Context, wanted: &NewAttachment, portal: Option<SocketAddrV4>) -> Outcome {
    let client = context.client()?;
    let is_new = own_tokens(&client, Some(&wanted.disk), Some(&wanted.host))?.is_empty();
    let issued = client.create_attachment(wanted)?;
    let token = issued.attachment.token.unwrap_or_default();
    let mapped = portal_or(portal, &issued.portal).and_then(|portal| map(context, &token, portal));
    // An older token may be in use, here or on a host that was named by mistake.
    if mapped.is_err() && is_new {
        client.remove_attachment(&token)?;
    }
    mapped
}

fn portal_or(given: Option<SocketAddrV4>, usual: &str) -> Outcome<SocketAddrV4> {
    given.map_or_else(|| usual.parse(), Ok).map_err(failed("bad_portal"))
}

fn map(context: &Context, token: &str, portal: SocketAddrV4) -> Outcome {
    let device = paddock_mapper::map(token, portal).map_err(failed("cannot_map"))?;
    context.show(
        &json!({ "device": device, "token": token, "uuid": paddock_mapper::uuid_of(token).to_string() }),
        device.display(),
    );
    Ok(())
}

/// The device goes first, so that what is being written to it still arrives. Given by its path or token, it goes even
/// if the cluster does not answer.
fn unmap(context: &Context, name: &str, host: &Host, force: bool) -> Outcome {
    let remove_device = |token: &str| {
        let removed =
            Mapping::of_token(token).map_or(Ok(()), |it| if force { it.disconnect() } else { it.unmap() });
        removed.map_err(refusal("cannot_unmap"))
    };
    if name.starts_with('/') {
        let not_found = || Problem::new(Kind::NotFound, "not_mapped", format!("{name} is no mapped disk"));
        let Mapping { token, .. } = Mapping::of_device(Path::new(name)).ok_or_else(not_found)?;
        remove_device(&token)?;
        if context.config().exists()
            && own_tokens(&context.client()?, None, None)?.iter().any(|it| it.token == token)
        {
            context.client()?.remove_attachment(&token)?;
        }
    } else if let Some((export, token)) = token_in(name)? {
        if Mapping::of_token(&token).is_some_and(|it| it.is_of_other_than(export)) {
            return Err(refusal("cannot_unmap")(Error::OtherExport(export.into())));
        }
        remove_device(&token)?;
    } else {
        let client = context.client()?;
        let tokens = own_tokens(&client, Some(name), Some(&host.gateway))?;
        if tokens.is_empty() {
            client.await_fences()?;
            disconnect_ended_tokens(&client)?;
        }
        for OwnToken { token, is_connected } in tokens {
            if is_connected && Mapping::of_token(&token).is_none() {
                let message = format!("{name} is mapped on {}, which is not this host", host.gateway);
                let next =
                    format!("unmap it there, or cut that host off with `paddock attachment remove {token}`");
                return Err(Problem::new(Kind::Conflict, "mapped_elsewhere", message).next(next));
            }
            remove_device(&token)?;
            client.remove_attachment(&token)?;
        }
    }
    Ok(())
}

/// The kernel stays connected after a token has ended, as by a migration, and nothing then tells whose disk it was.
fn disconnect_ended_tokens(client: &Client) -> Outcome {
    let (mappings, listed) = (Vec::from_iter(Mapping::all()), client.attachments(None, None)?);
    for mapping in mappings {
        // Another project's token is not listed either.
        if !listed.iter().any(|it| it.token.as_ref() == Some(&mapping.token)) && mapping.is_dead() {
            match mapping.unmap() {
                Ok(()) | Err(Error::InUse(_)) => {}
                Err(error) => return Err(failed("cannot_unmap")(error)),
            }
        }
    }
    Ok(())
}

/// A token that `map` has created.
struct OwnToken {
    token: String,
    is_connected: bool,
}

fn own_tokens(client: &Client, disk: Option<&str>, host: Option<&str>) -> Outcome<Vec<OwnToken>> {
    let all = client.attachments(disk, host)?.into_iter();
    // A disk's list has those of its snapshots too.
    let is_meant = |export: &str| disk.is_none_or(|disk| disk.contains('@') == export.contains('@'));
    let own = all.filter(|it| it.label.as_deref() == Some(LABEL) && is_meant(&it.disk));
    Ok(own.filter_map(|it| Some(OwnToken { token: it.token?, is_connected: it.connected })).collect())
}

/// The two parts of `DISK~TOKEN`.
fn token_in(name: &str) -> Outcome<Option<(&str, String)>> {
    let Some((export, token)) = name.split_once(Token::SEPARATOR) else { return Ok(None) };
    let token = token.parse::<Token>().map_err(|error| Problem::new(Kind::Invalid, "bad_token", error))?;
    Ok(Some((export, token.to_string())))
}
