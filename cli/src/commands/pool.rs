//! `paddock pool`.

use paddock_admin_types::{Health, NewPool, Pool};
use serde_json::json;

use crate::context::{Context, Outcome};
use crate::format::{parse_name, size, table};

#[derive(clap::Subcommand)]
#[command(after_help = "\
Examples:
  paddock pool create slow
  paddock node add n7 --zone rack-1 --pool slow
  paddock disk create archive 1T --pool slow

A pool is a set of nodes. The copies of a disk never leave its pool.")]
pub(crate) enum Command {
    /// List the pools, with their health and space
    List,
    /// Create a pool, which takes disks once it has nodes in three zones
    Create {
        #[arg(value_parser = parse_name)]
        name: String,
        /// The most drives that it will ever have, up to 12000; beyond that number they fill less evenly [default: 750]
        #[arg(long, value_name = "COUNT")]
        drives: Option<u32>,
    },
    /// Remove a pool that has neither disks nor nodes
    Remove {
        #[arg(value_parser = parse_name)]
        name: String,
    },
}

impl Command {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        let client = context.client()?;
        match self {
            Self::List => {
                let pools = client.pools()?;
                context.show(&pools, describe(&pools));
            }
            Self::Create { name, drives } => {
                client.create_pool(&NewPool { name: name.clone(), drives })?;
                let next =
                    format!("paddock node add NODE --zone ZONE --pool {name}, for nodes in three zones");
                context.show(&json!({ "name": name }), format!("created the pool {name}\n  next:  {next}"));
            }
            Self::Remove { name } => {
                client.remove_pool(&name)?;
                context.show(&json!({ "name": name }), format!("removed the pool {name}"));
            }
        }
        Ok(())
    }
}

pub(super) fn describe(pools: &[Pool]) -> String {
    let row = |pool: &Pool| {
        let health = match pool.health {
            Health::Ok => "ok",
            Health::Warning => "warning",
            Health::Degraded => "degraded",
            Health::Stalled => "stalled",
        };
        let nodes = pool.nodes;
        [
            pool.name.clone(),
            health.to_owned(),
            format!("{} of {}", nodes.up, nodes.up + nodes.catching_up + nodes.away + nodes.out),
            pool.zones.to_string(),
            pool.disks.to_string(),
            size(pool.provisioned_bytes),
            size(pool.writable_bytes),
            if pool.votes { "yes" } else { "-" }.to_owned(),
        ]
    };
    table(
        ["POOL", "HEALTH", "NODES UP", "ZONES", "DISKS", "PROVISIONED", "WRITABLE", "VOTES"],
        pools.iter().map(row),
    )
}
