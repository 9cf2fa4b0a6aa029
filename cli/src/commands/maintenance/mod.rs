//! `paddock maintenance`: stopping and rebooting nodes in waves that are safe.

mod progress;
mod reservation;
mod roll;

use humantime::format_duration;
use paddock_admin_client::Client;
use paddock_admin_types::MaintenancePlan;
use serde_json::json;

pub(crate) use self::reservation::reserve;
use self::reservation::{ReservationArgs, describe};
use self::roll::Roll;
use crate::context::{Context, Outcome};
use crate::format::{list, table};

#[derive(clap::Subcommand)]
#[command(after_help = "\
Examples:
  paddock maintenance plan
  paddock maintenance begin n1 n2 n3 --grace 1h && ./replace-the-switch
  paddock maintenance end n1 n2 n3
  paddock maintenance roll --exec 'ssh {} systemctl reboot --no-block'

A plain reboot of one node or one zone needs none of these.")]
pub(crate) enum Command {
    /// Split the cluster into waves that are safe to stop, one at a time
    Plan {
        /// Only the nodes of this pool
        #[arg(long, value_name = "NAME")]
        pool: Option<String>,
    },
    /// Check that nodes are safe to stop, and reserve them; exits with code 3 if they are not
    Begin {
        #[arg(required = true, value_name = "NAME")]
        nodes: Vec<String>,
        #[command(flatten)]
        reservation: ReservationArgs,
    },
    /// End the maintenance reservation of nodes
    End {
        #[arg(required = true, value_name = "NAME")]
        nodes: Vec<String>,
    },
    /// Reboot every node, wave by wave; run it again to go on after an interruption
    Roll(Roll),
}

impl Command {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        let client = context.client()?;
        match self {
            Self::Plan { pool } => {
                let plan = plan(&client, pool.as_deref())?;
                let rows = (1..).zip(&plan.waves).map(|(number, wave)| [number.to_string(), wave.join(" ")]);
                context.show(&plan, table(["WAVE", "NODES"], rows));
            }
            Self::Begin { nodes, reservation } => {
                let (names, lasts) = (list(&nodes), format_duration(reservation.lasts));
                let reservation = reservation.for_nodes(&nodes);
                let stand_ins = reserve(&client, &reservation)?;
                let cover =
                    describe(&stand_ins).map(|text| format!("\n  stand-ins:  {text}")).unwrap_or_default();
                let mut shown = json!(reservation);
                shown["stand_ins"] = json!(stand_ins);
                let end = format!("paddock maintenance end {}", nodes.join(" "));
                context.show(
                    &shown,
                    format!("{names} may stop now; reserved for {lasts}{cover}\n  when done:  {end}"),
                );
            }
            Self::End { nodes } => {
                client.end_maintenance(&nodes)?;
                context.show(&json!({ "nodes": nodes }), format!("released {}", list(&nodes)));
            }
            Self::Roll(roll) => roll.run(context, &client)?,
        }
        Ok(())
    }
}

/// The cluster's waves, or the part of each that is in one pool.
fn plan(client: &Client, pool: Option<&str>) -> Outcome<MaintenancePlan> {
    let mut plan = client.maintenance_plan()?;
    if let Some(pool) = pool {
        client.status()?.pool(pool)?;
        let nodes = client.nodes()?;
        for wave in &mut plan.waves {
            wave.retain(|name| nodes.iter().any(|node| node.name == *name && node.pool == pool));
        }
        plan.waves.retain(|wave| !wave.is_empty());
    }
    Ok(plan)
}
