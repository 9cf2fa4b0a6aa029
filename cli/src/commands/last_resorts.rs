//! `paddock force-quorum` and `paddock accept-loss`, the two commands that can lose acknowledged writes.
//!
//! Each says exactly what is at risk, and acts only when the operator confirms.

use paddock_admin_types::{Kind, Problem, VoterState};
use serde_json::json;

use crate::context::{Confirmation, Context, Outcome};
use crate::format::{count, list};

#[derive(clap::Args)]
#[command(after_help = "\
After a cold start with too many voters missing, the rest cannot prove that their drives were not put
back from an older copy, so they wait. Starting the missing nodes is always the better cure.

Example:
  paddock status    Names this command when it is needed
  paddock force-quorum")]
pub(crate) struct ForceQuorum {
    #[command(flatten)]
    confirmation: Confirmation,
}

#[derive(clap::Args)]
#[command(after_help = "\
A slot stalls when fewer than two of its three copies can be trusted. If those copies will never come
back, this lets its disks go on with what is left.

Example:
  paddock node remove n4    For each node that will never return
  paddock accept-loss")]
pub(crate) struct AcceptLoss {
    #[command(flatten)]
    confirmation: Confirmation,
}

impl ForceQuorum {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        let client = context.client()?;
        let status = client.status()?;
        let waiting = status.voters.into_iter().filter(|status| status.state == VoterState::Waiting);
        let waiting: Vec<String> = waiting.map(|status| status.node).collect();
        if status.quorum || waiting.is_empty() {
            let cause =
                if status.quorum { "the cluster has a quorum" } else { "no running voter is waiting" };
            let problem = Problem::new(Kind::Failed, "nothing_to_force", "there is no quorum to force");
            return Err(problem.because(cause).next("paddock status"));
        }
        let risk = format!(
            "This is safe only if none of these nodes had its drive put back from an older copy: {}. If one had, the \
             cluster may forget its latest changes, and acknowledged writes may be lost.",
            waiting.join(", ")
        );
        self.confirmation.ask(risk, "force-quorum")?;
        client.force_quorum()?;
        context.show(&json!({ "nodes": waiting }), format!("forced a quorum with {}", list(&waiting)));
        Ok(())
    }
}

impl AcceptLoss {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        let client = context.client()?;
        let loss = client.loss()?;
        if !loss.slots.is_empty() {
            let risk = format!(
                "In {} of these disks, blocks may go back to older data or to zeroes, and their VMs will be cut \
                 off: {}. This cannot be undone.",
                count(loss.slots.len(), "slot"),
                loss.disks.join(", ")
            );
            self.confirmation.ask(risk, "lose data")?;
        }
        // With nothing lost the cluster refuses, and says what to do instead.
        client.accept_loss(&loss)?;
        context.show(&loss, format!("accepted; check the file systems on {}", loss.disks.join(", ")));
        Ok(())
    }
}
