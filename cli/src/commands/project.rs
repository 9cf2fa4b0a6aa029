//! `paddock project`.

use paddock_admin_types::{Project, Quota, Trust};

use crate::context::{Context, Outcome};
use crate::format::{parse_name, parse_size, size, table};

#[derive(clap::Subcommand)]
#[command(after_help = "\
Examples:
  paddock project quota shop 10T
  paddock token create --role admin --project shop    A credential for its disks alone

A disk is in the project that its label `project` names.")]
pub(crate) enum Command {
    /// List the projects, with their disks and quotas
    List,
    /// Limit the sum of the sizes of a project's disks, snapshots and trash
    Quota {
        #[arg(value_parser = parse_name)]
        name: String,
        /// Such as 10T, or `none`
        #[arg(value_name = "SIZE", value_parser = parse_quota)]
        bytes: std::option::Option<u64>,
        /// Limit only what it has in this pool; with 0 it cannot use the pool
        #[arg(long, value_name = "NAME")]
        pool: Option<String>,
    },
    /// Let a gateway's clients open a project's private disks without a token
    #[command(after_help = "\
Examples:
  paddock project trust hv-17 --project shop

A disk is private if a project's credential has made it.")]
    Trust(Gateway),
    /// Take that back; clients that have a disk open keep it until `paddock gateway evict`
    #[command(after_help = "Examples:\n  paddock project distrust hv-17 --project shop")]
    Distrust(Gateway),
}

#[derive(clap::Args)]
pub(crate) struct Gateway {
    #[arg(value_parser = parse_name)]
    gateway: String,
    /// The project [default: the one to which this credential is limited]
    #[arg(long, value_parser = parse_name)]
    project: Option<String>,
}

impl Gateway {
    fn set_trust(self, context: &Context, trusted: bool) -> Outcome {
        let project =
            context.client()?.set_trust(&self.gateway, &Trust { project: self.project, trusted })?;
        context.show(&project, rows(std::slice::from_ref(&project)));
        Ok(())
    }
}

impl Command {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        match self {
            Self::List => {
                let projects = context.client()?.projects()?;
                context.show(
                    &projects,
                    if projects.is_empty() { "no projects".to_owned() } else { rows(&projects) },
                );
            }
            Self::Quota { name, bytes, pool } => {
                let project = context.client()?.set_quota(&name, &Quota { bytes, pool })?;
                context.show(&project, rows(std::slice::from_ref(&project)));
            }
            Self::Trust(gateway) => gateway.set_trust(context, true)?,
            Self::Distrust(gateway) => gateway.set_trust(context, false)?,
        }
        Ok(())
    }
}

fn rows(projects: &[Project]) -> String {
    let row = |it: &Project| {
        let in_pools = it.pool_quotas.iter().map(|it| format!(", {} in {}", size(it.quota_bytes), it.pool));
        [
            it.name.clone(),
            it.disks.to_string(),
            size(it.provisioned_bytes),
            size(it.footprint_bytes),
            it.quota_bytes.map_or("none".to_owned(), size) + &String::from_iter(in_pools),
            if it.trusted_gateways.is_empty() { "-".to_owned() } else { it.trusted_gateways.join(",") },
        ]
    };
    table(["NAME", "DISKS", "PROVISIONED", "FOOTPRINT", "QUOTA", "TRUSTS"], projects.iter().map(row))
}

fn parse_quota(text: &str) -> Result<Option<u64>, String> {
    if text == "none" {
        Ok(None)
    } else {
        parse_size(text).map(Some).map_err(|error| format!("{error}; or give `none`"))
    }
}
