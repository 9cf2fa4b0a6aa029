//! `paddock node replace-drive`. The node keeps its name and its slots, and rebuilds them from the other replicas.
//!
//! The old store is left as it is, so the operator can go back to it.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use paddock_admin_client::Client;
use paddock_admin_types::{Kind, MaintenanceReservation, Node, NodeState, Problem};
use paddock_credentials::{Credential, Role};
use paddock_daemon::{Config, DriveConfig, NodeConfig};
use serde_json::json;

use super::service::Service;
use super::storage::StorageArgs;
use super::{DEFAULT_NODE_CONFIG, absolute};
use crate::commands::maintenance;
use crate::commands::recovery::{self, Goal};
use crate::context::{Confirmation, Context, Outcome, failed};
use crate::format::size;

const RESERVATION_TIME: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("new").args(["devices", "data"]).multiple(true).required(true)))]
#[command(after_help = "\
Example:
  paddock node replace-drive --device /dev/nvme1n1 --wait

Type it on the node's own host. It needs an admin credential there (`paddock join admin --name NAME`),
to check that the other copies are in good order.")]
pub(crate) struct ReplaceDrive {
    #[command(flatten)]
    storage: StorageArgs,
    /// A new, empty data folder
    #[arg(long, value_name = "FOLDER")]
    data: Option<PathBuf>,
    /// The node's configuration
    #[arg(long, default_value = DEFAULT_NODE_CONFIG)]
    file: PathBuf,
    /// Only show how much would be copied
    #[arg(long)]
    preview: bool,
    /// Return only once the node is rebuilt, showing progress
    #[arg(long, conflicts_with = "preview")]
    wait: bool,
    // Off by default, because this drive may have the last copy of a write. It lets the work go on where the check
    // fails or cannot be made. Use it if the drive is dead anyway, or the other copies were checked from another
    // host. The gain was not measured. See journal/bugs/replace-drive-checks-nothing.md.
    /// Go on although the other copies cannot be checked, or are not all in good order. This can lose data
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    confirmation: Confirmation,
}

impl ReplaceDrive {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        let file = absolute(&self.file)?;
        let config = Config::load(&file).map_err(failed("bad_config"))?;
        let old =
            config.node.as_ref().ok_or_else(|| failed("bad_config")("it is not a node's configuration"))?;
        let credential = Credential::load(&config.credential).map_err(failed("credential"))?;
        let name = credential.identity().name.clone();
        if old.all_drives().len() > 1 || self.storage.devices.len() > 1 {
            return Err(Problem::new(
                Kind::Invalid,
                "several_drives",
                "this command is for a node with one drive",
            )
            .next("paddock drive replace; for a new data folder, stop the node and set `data` in its configuration"));
        }
        let data = self.new_folder(old)?;
        let storage = self.storage.check(None)?;

        let cluster = match Cluster::ask(context, &credential) {
            Ok(cluster) => Some(cluster),
            Err(problem) if self.preview || self.wait => return Err(problem),
            Err(_) if self.force => None,
            Err(problem) => {
                let refusal =
                    refusal(&name, &format!("its other copies cannot be checked: {}", problem.message));
                return Err(if problem.code == "bad_config" {
                    refusal.next("make this host an admin, with `paddock token create --role admin` on another and `paddock join admin` here")
                } else {
                    refusal
                });
            }
        };
        let bytes = cluster.as_ref().map(Cluster::bytes_to_copy);
        let amount = bytes.map_or("all of its data".to_owned(), |bytes| format!("about {}", size(bytes)));
        let result = json!({ "name": name, "bytes": bytes, "applied": !self.preview });
        if self.preview {
            context.show(
                &result,
                format!("{name} would fetch {amount} from the other replicas; nothing was changed"),
            );
            return Ok(());
        }
        let checked = cluster.as_ref().filter(|_| !self.force);
        let risk = match checked {
            Some(cluster) => {
                cluster.check_other_copies()?;
                "Until it has, that data has only two copies."
            }
            None => "The other copies were not checked. Data is lost unless both are in good order.",
        };
        let number = old.all_drives()[0].number;
        let in_folder = || DriveConfig {
            capacity_bytes: storage.capacity_bytes,
            ..DriveConfig::new(number, paddock_daemon::store_in(&data))
        };
        let drive = storage.drives().pop().map_or_else(in_folder, |drive| DriveConfig { number, ..drive });
        let place = drive.path.display();
        self.confirmation
            .ask(format!("{name} will start empty on {place} alone, and fetch {amount}. {risk}"), &name)?;
        let outcome = format!("{name} has a new drive, {place}, and fetches {amount}");

        let service = Service::of(Role::Node, &file);
        if let Some(service) = &service {
            service.create_data_folder(&data)?;
        }
        match checked {
            Some(_) => Cluster::ask(context, &credential)?.while_reserved(|| stop(service.as_ref(), old))?,
            None => stop(service.as_ref(), old)?,
        }
        storage.set_aside()?;
        let contacts = cluster.as_ref().map(Cluster::addresses).unwrap_or_default();
        Config::move_store(&file, &data, drive, &contacts).map_err(failed("cannot_write"))?;
        match &service {
            Some(service) => service.start()?,
            None => remark!("start it now: paddock node run {}", file.display()),
        }
        match cluster.filter(|_| self.wait) {
            Some(cluster) => {
                cluster.follow()?;
                context.show(&result, format!("{name} is rebuilt"));
            }
            None => context.show(&result, outcome),
        }
        Ok(())
    }

    fn new_folder(&self, old: &NodeConfig) -> Outcome<PathBuf> {
        let Some(data) = self.data.as_deref().map(absolute).transpose()? else { return Ok(old.data.clone()) };
        if !is_unused(&data) {
            let problem =
                Problem::new(Kind::Conflict, "folder_not_empty", format!("{} is not empty", data.display()));
            return Err(problem.next("name an empty folder on the new drive"));
        }
        Ok(data)
    }
}

/// The cluster, as it was before the change.
struct Cluster {
    client: Client,
    nodes: Vec<Node>,
    me: Node,
}

impl Cluster {
    fn ask(context: &Context, node: &Credential) -> Outcome<Self> {
        let (client, name) = (context.client()?, node.identity().name.as_str());
        if client.cluster() != node.cluster() {
            let message = format!("{name} belongs to another cluster than this admin");
            return Err(Problem::new(Kind::Conflict, "other_cluster", message));
        }
        let nodes = client.nodes()?;
        let me =
            nodes.iter().find(|node| node.name == name).ok_or_else(|| Problem::no_such_node(name))?.clone();
        Ok(Self { client, nodes, me })
    }

    /// Estimated from the mean size of a slot on the nodes that are up, because a node whose drive has died
    /// reports nothing.
    fn bytes_to_copy(&self) -> u64 {
        let heard = self.nodes.iter().filter(|node| node.state == NodeState::Up);
        let (bytes, slots) = heard.fold((0, 0), |(bytes, slots), node| {
            (bytes + node.used_bytes.unwrap_or_default(), slots + u64::from(node.slots))
        });
        bytes.checked_div(slots).unwrap_or_default() * u64::from(self.me.slots)
    }

    /// Any node of another zone may have one of the two copies that are left of a slot. After a change of zones, so
    /// may one of this zone.
    fn check_other_copies(&self) -> Outcome {
        if self.me.backs_damaged_copies {
            let cause = "it may have the last good copy of blocks that are damaged on other nodes";
            return Err(refusal(&self.me.name, cause));
        }
        let is_in_doubt = |node: &&Node| {
            let is_in_conflict =
                node.name != self.me.name && node.has_zone_conflicts && self.me.has_zone_conflicts;
            (node.zone != self.me.zone || is_in_conflict)
                && node.slots > 0
                && (node.state != NodeState::Up || node.rebuilding)
        };
        match self.nodes.iter().find(is_in_doubt).filter(|_| self.me.slots > 0) {
            Some(peer) => {
                let cause =
                    format!("the copies on {} are not usable, so some data may be left with one", peer.name);
                Err(refusal(&self.me.name, &cause))
            }
            None => Ok(()),
        }
    }

    /// Runs `work` under a maintenance reservation, which is refused unless the other zones are heard and can take
    /// every write. A reservation that the operator has made is renewed, since it may be old, and is not ended.
    fn while_reserved(&self, work: impl FnOnce() -> Outcome) -> Outcome {
        self.check_other_copies()?;
        if self.me.slots == 0 {
            return work();
        }
        let left = self.me.maintenance_reservation_left_seconds;
        let reservation = MaintenanceReservation {
            nodes: vec![self.me.name.clone()],
            lasts_seconds: RESERVATION_TIME.as_secs().max(left.unwrap_or_default()),
            renew: left.is_some(),
            ..MaintenanceReservation::default()
        };
        // A gateway does not say which node misses its writes. It may be this one, if it has only just died.
        maintenance::reserve(&self.client, &reservation)?;
        if reservation.renew { work() } else { work().and(self.client.end_maintenance(&reservation.nodes)) }
    }

    fn addresses(&self) -> Vec<String> {
        let voters = self.nodes.iter().filter(|node| node.voter.is_some() && node.name != self.me.name);
        voters.map(|node| node.address.clone()).collect()
    }

    fn follow(&self) -> Outcome {
        let has_rejoined =
            |node: &Node| node.name == self.me.name && node.rejoin_epoch > self.me.rejoin_epoch;
        recovery::await_node(&self.client, has_rejoined)?;
        recovery::follow_node(&self.client, &self.me.name, Goal::Whole).map(drop)
    }
}

fn refusal(name: &str, cause: &str) -> Problem {
    Problem::new(Kind::Unsafe, "unsafe_to_replace", format!("cannot replace the drive of {name}"))
        .because(cause)
        .next("paddock status; if the old drive is of no more use in any case, add --force")
}

fn stop(service: Option<&Service>, old: &NodeConfig) -> Outcome {
    if let Some(service) = service {
        service.stop()?;
    }
    if paddock_daemon::is_running(old) {
        return Err(
            Problem::new(Kind::Conflict, "running", "the node is still running").next("stop it first")
        );
    }
    Ok(())
}

fn is_unused(folder: &Path) -> bool {
    fs::read_dir(folder).into_iter().flatten().flatten().all(|entry| entry.file_name() == "lost+found")
}
