//! `paddock force-quorum` and `paddock accept-loss`, the two commands that can lose acknowledged writes.
//!
//! Each says exactly what is at risk, and acts only when the operator confirms.

use paddock_admin_types::{Kind, Loss, Problem, VoterState};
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
A slot stalls when fewer than two of its three copies can be trusted, or when a drive that lost power
waits to be verified by a node that is gone. If those copies will never come back, this lets its disks
go on with what is left. It says what it assumes and what may be lost, and asks.

Example:
  paddock status    Names the nodes that are waited for
  paddock accept-loss --node n4")]
pub(crate) struct AcceptLoss {
    /// Give up only this node's copies, and remove it if it is absent; may be repeated
    #[arg(long = "node", value_name = "NODE")]
    nodes: Vec<String>,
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
        let loss = client.loss(&self.nodes)?;
        if !loss.slots.is_empty() {
            self.confirmation.ask(risks_of(&loss), "lose data")?;
        } else if !loss.unverified_slots.is_empty() {
            self.confirmation.ask(risks_of(&loss), "accept")?;
        }
        // With nothing lost the cluster refuses, and says what to do instead.
        client.accept_loss(&loss)?;
        let mut outcome = format!("gave up the missing copies of {}", list(&loss.nodes));
        if !loss.unverified_slots.is_empty() {
            outcome += &format!("\n{}", assumption_of(&loss));
        }
        if !loss.slots.is_empty() {
            outcome += &format!("\ncheck the file systems on {}", changed_by(&loss));
        }
        context.show(&loss, outcome);
        Ok(())
    }
}

fn risks_of(loss: &Loss) -> String {
    let mut risks = vec![format!("This gives up the missing copies of {}.", loss.nodes.join(", "))];
    if !loss.acceptance.nodes.is_empty() {
        risks.push("Each named node that is absent is removed.".into());
    }
    if !loss.unverified_slots.is_empty() {
        risks.push(assumption_of(loss));
    }
    if !loss.slots.is_empty() {
        risks.push(format!(
            "In {} of these disks and snapshots, blocks may go back to older data or to zeroes, and their \
             clients will be cut off: {}.",
            count(loss.slots.len(), "slot"),
            changed_by(loss)
        ));
    }
    risks.join(" ") + " This cannot be undone."
}

fn assumption_of(loss: &Loss) -> String {
    format!(
        "In {} nothing is known to be lost, and no client is cut off. That assumes that none of their other \
         drives was put back from an older copy, or has lost writes. If one has, older data is read with no error.",
        count(loss.unverified_slots.len(), "slot")
    )
}

fn changed_by(loss: &Loss) -> String {
    [&loss.disks[..], &loss.snapshots].concat().join(", ")
}
