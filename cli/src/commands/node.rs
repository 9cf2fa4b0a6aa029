//! `paddock node`: running, listing, adding and changing storage nodes.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use paddock_admin_client::Client;
use paddock_admin_types::{
    Intent, JoinPreview, NewNode, NewToken, Node, NodeAddress, NodeChange, NodeState, Role, VoterState,
};
use paddock_daemon::NodeConfig;
use serde_json::json;

use super::host;
use super::recovery::{self, Goal};
use crate::context::{Confirmation, Context, Outcome};
use crate::format::{list, parse_address, parse_capacity, seconds, size, table};

#[derive(clap::Subcommand)]
#[command(after_help = "\
Examples:
  paddock node list
  paddock node drain n7 --preview    How much would move
  paddock node remove n7 --wait

To reboot a node, just reboot it.")]
pub(crate) enum Command {
    /// Run a storage node in the foreground, until SIGTERM
    Run(host::RunNode),
    /// List every node
    List,
    /// Show what a new node would be given, and print the token and command with which it joins
    Add(Add),
    /// Give this host's node a new drive, which it rebuilds from the other replicas
    ReplaceDrive(host::ReplaceDrive),
    /// Move all data off a node, which stays a member
    Drain(Change),
    /// Put a drained node back in service, or cancel a removal that is not complete
    Undrain(Change),
    /// Move all data off a node, then take it out for good; an absent node's grace ends at once
    Remove {
        #[command(flatten)]
        change: Change,
        // Off by default, because the slots of an absent node are copied from the others, damage and all. It lets a
        // node go that will never return. Use it only for such a node. The gain was not measured. See
        // journal/bugs/last-good-copy-is-given-up.md.
        /// Remove a node although its gateway serves VMs, or it is absent and may have the last good copy of some data
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        confirmation: Confirmation,
    },
    /// Change a node's share of the data
    Weight {
        #[command(flatten)]
        change: Change,
        /// In percent of what its drives' size would give it
        weight: u32,
    },
    /// Move a node to another zone, with the other nodes of its host
    Zone {
        #[command(flatten)]
        change: Change,
        zone: String,
    },
    /// Move a drained node to another pool
    Pool { name: String, pool: String },
    /// Record that a node has a new address; until then the others take it for a copy, and ignore it
    Address {
        name: String,
        /// As in its node.toml, such as 10.0.0.4 or 10.0.0.4:7400
        #[arg(value_parser = parse_address)]
        address: SocketAddr,
    },
}

#[derive(clap::Args)]
pub(crate) struct Change {
    name: String,
    /// Only show how much would move
    #[arg(long)]
    preview: bool,
    /// Return only once the data has moved, showing progress
    #[arg(long, conflicts_with = "preview")]
    wait: bool,
}

#[derive(clap::Args)]
#[command(after_help = "\
Example:
  paddock node add n7 --zone rack-1 --wait
  paddock node add n7 --zone rack-1 --capacity 20T --preview")]
pub(crate) struct Add {
    #[command(flatten)]
    change: Change,
    /// Shared by nodes that can fail or reboot together [default: a zone of its own]
    #[arg(long)]
    zone: Option<String>,
    /// Its pool; needed once the cluster has several
    #[arg(long, value_name = "NAME")]
    pool: Option<String>,
    /// Its share of the data, in percent of what its drives' size would give it
    #[arg(long, default_value_t = NodeConfig::DEFAULT_WEIGHT)]
    weight: u32,
    /// The size of all its drives together, such as 20T, for the preview [default: the mean of the other nodes']
    #[arg(long, value_name = "SIZE", value_parser = parse_capacity)]
    capacity: Option<u64>,
}

impl Command {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        match self {
            Self::Run(run) => run.run(context),
            Self::List => {
                let nodes = context.client()?.nodes()?;
                let header = ["NAME", "ZONE", "POOL", "STATE", "WEIGHT", "SLOTS", "USED", "VOTER", "ADDRESS"];
                context.show(&nodes, table(header, nodes.iter().map(row)));
                Ok(())
            }
            Self::Add(add) => add.run(context),
            Self::ReplaceDrive(replace) => replace.run(context),
            Self::Drain(change) => change.make(context, &NodeChange::Intent(Intent::Drain), None),
            Self::Undrain(change) => change.make(context, &NodeChange::Intent(Intent::Serve), None),
            Self::Remove { change, force, confirmation } => {
                change.make(context, &NodeChange::Intent(Intent::Remove), Some((confirmation, force)))
            }
            Self::Weight { change, weight } => change.make(context, &NodeChange::Weight(weight), None),
            Self::Zone { change, zone } => change.make(context, &NodeChange::Zone(zone), None),
            Self::Pool { name, pool } => {
                let client = context.client()?;
                client.change_node(&name, &NodeChange::Pool(pool.clone()), false)?;
                let mut text = format!("{name} is in the pool {pool}");
                if client.nodes()?.iter().any(|it| it.name == name && it.intent == Intent::Drain) {
                    text += &format!("\n  next:  paddock node undrain {name}");
                }
                context.show(&json!({ "name": name, "pool": pool }), text);
                Ok(())
            }
            Self::Address { name, address } => {
                context.client()?.set_node_address(&name, &NodeAddress { address: address.to_string() })?;
                let outcome = format!("{name} is now expected at {address}");
                context.show(&json!({ "name": name, "address": address }), outcome);
                Ok(())
            }
        }
    }
}

impl Add {
    fn run(self, context: &Context) -> Outcome {
        let Self { change: Change { name, preview: only_preview, wait }, zone, pool, weight, capacity } =
            self;
        let client = context.client()?;
        let node = NewNode {
            name: name.clone(),
            zone: zone.clone(),
            weight,
            capacity_bytes: capacity,
            pool: pool.clone(),
        };
        let JoinPreview { moves: preview, room_bytes, earlier_room_bytes } = client.preview_join(&node)?;
        if let Some(zone) = &zone {
            remark_on_new_zone(&client, zone)?;
        }
        let amount = recovery::amount(&preview);
        let mut result = json!({ "name": name, "copies": preview.copies, "bytes": preview.bytes, "room_bytes": room_bytes, "earlier_room_bytes": earlier_room_bytes });
        if only_preview {
            let room = match room_bytes.saturating_sub(earlier_room_bytes) {
                // A node of an earlier release gives no such figure.
                _ if room_bytes == 0 => String::new(),
                0 => "\nit would give no more room for data, since the other zones could not hold the other copies".into(),
                gain => format!("\nit would give room for {} more data, and for {} in all", size(gain), size(room_bytes)),
            };
            context.show(&result, format!("that would move {amount}; nothing was changed{room}"));
            return Ok(());
        }
        let token = client.create_token(&NewToken {
            read_only: false,
            project: None,
            role: Role::Node,
            name: Some(name.clone()),
            lasts_seconds: 3600,
        })?;
        let zone = zone.map(|zone| format!(" --zone {zone}")).unwrap_or_default();
        let pool = pool.map(|pool| format!(" --pool {pool}")).unwrap_or_default();
        let join = format!("paddock join node --name {name}{zone}{pool} --weight {weight} --address ITS_IP");
        remark!(
            "{name} will be given {amount}. Within an hour, run this on its host, and paste the token:\n  {join}"
        );
        result["token"] = token.token.clone().into();
        context.show(&result, &token.token);
        if wait {
            recovery::await_node(&client, |node| node.name == name && node.intent != Intent::Remove)?;
            recovery::follow_node(&client, &name, Goal::Whole)?;
            remark!("{name} has joined, and holds its share");
        }
        Ok(())
    }
}

impl Change {
    /// A `removal` must be confirmed, and says whether it is forced.
    fn make(self, context: &Context, change: &NodeChange, removal: Option<(Confirmation, bool)>) -> Outcome {
        let (client, name) = (context.client()?, &self.name);
        let preview = client.preview(name, change)?;
        let result = json!({ "name": name, "copies": preview.copies, "fits": preview.fits, "bytes": preview.bytes, "applied": !self.preview });
        let amount = recovery::amount(&preview);
        if let NodeChange::Zone(zone) = change {
            remark_on_new_zone(&client, zone)?;
        }
        if !preview.fits {
            remark!(
                "warning: the nodes left in service could not hold all the data, so recovery would be held"
            );
        }
        if self.preview {
            context.show(&result, format!("that would move {amount}; nothing was changed"));
            return Ok(());
        }
        let force = matches!(removal, Some((_, true)));
        if let Some((confirmation, _)) = removal {
            confirmation.ask(
                format!("This moves {amount}, and then takes {name} out of the cluster for good."),
                name,
            )?;
        }
        client.change_node(name, change, force)?;
        if self.wait {
            match change {
                NodeChange::Intent(Intent::Drain | Intent::Remove) => {
                    recovery::follow_node(&client, name, Goal::Empty)?
                }
                _ => recovery::follow(&client)?,
            };
            context.show(&result, format!("moved {amount}"));
        } else {
            context.show(&result, format!("moving {amount}; `paddock recovery watch` shows the progress"));
        }
        Ok(())
    }
}

/// A mistyped zone would let two copies of a slot lie in one rack.
fn remark_on_new_zone(client: &Client, zone: &str) -> Outcome {
    let zones = BTreeSet::from_iter(client.nodes()?.into_iter().map(|node| node.zone));
    if !zones.contains(zone) {
        remark!("{zone} is a new zone, beside {}", list(&Vec::from_iter(zones)));
    }
    Ok(())
}

fn row(node: &Node) -> [String; 9] {
    let used = node.used_bytes.zip(node.capacity_bytes);
    let voter = node.voter.map_or("-", |voter| match voter {
        VoterState::Leading => "leading",
        VoterState::Voting => "voting",
        VoterState::Waiting => "waiting",
        VoterState::Silent => "silent",
    });
    [
        node.name.clone(),
        node.zone.clone(),
        node.pool.clone(),
        state(node),
        node.weight.to_string(),
        node.slots.to_string(),
        used.map_or("-".to_owned(), |(used, capacity)| format!("{} of {}", size(used), size(capacity))),
        voter.to_owned(),
        node.address.clone(),
    ]
}

pub(super) fn state_name(state: NodeState) -> &'static str {
    match state {
        NodeState::Up => "up",
        NodeState::CatchingUp => "catching up",
        NodeState::Away => "away",
        NodeState::Out => "out",
    }
}

fn state(node: &Node) -> String {
    let state = state_name(node.state);
    let intent = match node.intent {
        Intent::Serve => None,
        Intent::Drain if node.slots == 0 => Some("drained"),
        Intent::Drain => Some("draining"),
        Intent::Remove if node.state == NodeState::Out => Some("removed"),
        Intent::Remove => Some("being removed"),
    };
    let grace = node.grace_left_seconds.map(|left| format!("{} of grace left", seconds(left)));
    let reserved = node
        .maintenance_reservation_left_seconds
        .map(|left| format!("maintenance reservation ends in {}", seconds(left)));
    let parts = [Some(state), intent, grace.as_deref(), reserved.as_deref()];
    parts.into_iter().flatten().collect::<Vec<_>>().join(", ")
}
