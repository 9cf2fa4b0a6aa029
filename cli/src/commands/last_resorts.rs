//! `paddock force-quorum` and `paddock accept-loss`, the two commands that can lose acknowledged writes.
//!
//! Each says exactly what is at risk, and acts only when the operator confirms.

use std::time::{Duration, Instant};
use std::{mem, thread};

use paddock_admin_types::{
    Boot, ForceQuorum as Request, Kind, Loss, Problem, Status, VoterState, VoterStatus,
};
use paddock_membership::LOST_CHANGES;
use serde_json::json;

use crate::context::{Confirmation, Context, Outcome};
use crate::format::{count, list};

/// How long forced voters may take to elect a leader.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
#[command(after_help = "\
After a cold start with too many voters missing, the rest cannot prove that their drives were not put
back from an older copy, so they wait. Starting the missing nodes is always the better cure.
Run this as root on a node's host: it needs a node's credential beside the admin's.

Example:
  paddock status    Names this command when it is needed
  paddock force-quorum")]
pub(crate) struct ForceQuorum {
    #[command(flatten)]
    confirmation: Confirmation,
}

#[derive(clap::Args)]
#[command(after_help = "\
A slot stalls when fewer than two of its three copies are left, or when a drive that lost power
waits to be verified by a node that is gone. If those copies will never come back, this lets its disks
go on with what is left. It says what it assumes and what may be lost, and asks.

Example:
  paddock status    Names the nodes that are waited for
  paddock accept-loss --whole-copies
  paddock accept-loss --node n4")]
pub(crate) struct AcceptLoss {
    /// Give up only this node's copies, and remove it if it is absent; may be repeated
    #[arg(long = "node", value_name = "NODE")]
    nodes: Vec<String>,
    /// Free only the slots that have two whole copies; this cuts no guest off, and removes no node
    #[arg(long, conflicts_with = "nodes")]
    whole_copies: bool,
    #[command(flatten)]
    confirmation: Confirmation,
}

impl ForceQuorum {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        let client = context.client()?;
        let Status { quorum, voters, format, .. } = client.status()?;
        let waiting = names(&voters, |voter| voter.state == VoterState::Waiting);
        if quorum {
            return Err(Request::refusal("the cluster has a quorum"));
        } else if waiting.is_empty() {
            return Err(Request::refusal("no running voter is waiting"));
        }
        let request = Request { voters };
        request.check()?;
        let (mut risk, answer) = risk_of_forcing(&request.voters);
        if format < LOST_CHANGES.format().0 {
            let running = names(&request.voters, |voter| voter.process.is_some());
            let warning = check_programs(&request.voters, &client.boots(&running))?;
            risk += " It also raises the cluster's format to 4, so nodes and gateways of release 0.3.0 stop until they are upgraded.";
            risk += &warning;
        }
        self.confirmation.ask(risk, &answer)?;
        client.force_quorum(&request)?;

        let deadline = Instant::now() + ELECTION_TIMEOUT;
        while !client.status().is_ok_and(|status| status.quorum) {
            if Instant::now() >= deadline {
                let problem = Problem::new(Kind::Failed, "not_forced", "there is still no quorum");
                let cause =
                    "a voter has restarted or stopped since it was listed, or cannot reach the others";
                return Err(problem.because(cause).next("paddock status"));
            }
            thread::sleep(POLL_INTERVAL);
        }
        context.show(&json!({ "nodes": waiting }), format!("forced a quorum with {}", list(&waiting)));
        Ok(())
    }
}

/// A voter of release 0.3.0 would not raise the format, so it neither gets nor gives a vote in a forced era.
/// Returns a warning of the voters that cannot be asked, such as those at new addresses.
fn check_programs(voters: &[VoterStatus], boots: &[Boot]) -> Outcome<String> {
    let boot_of = |voter: &VoterStatus| {
        let process = voter.process.as_ref()?;
        boots.iter().find(|boot| boot.session == process.session)
    };
    let old = names(voters, |voter| boot_of(voter).is_some_and(|boot| boot.newest_format.is_none()));
    let unasked = names(voters, |voter| voter.process.is_some() && boot_of(voter).is_none());
    if !old.is_empty() {
        let cause =
            format!("that release runs on {}, and would keep the attachments that must end", list(&old));
        let refusal =
            Problem::new(Kind::Failed, "old_voters", "no quorum is forced beside a voter of release 0.3.0");
        return Err(refusal
            .because(cause)
            .next("upgrade and restart the node there, and run this command again"));
    }
    if unasked.is_empty() {
        return Ok(String::new());
    }
    Ok(format!(
        " This command cannot ask which release runs on {}. If that is 0.3.0, upgrade it first, since its vote \
         does not count.",
        list(&unasked)
    ))
}

/// An event is committed once a majority has it. So none is lost if the whole logs include one of every majority.
///
/// Even then this is never called safe. With one whole log to spare, the voters would not be waiting. So a single drive
/// that only seems whole can lose events, and nothing tells such a drive from one whose host has merely rebooted.
///
/// Also returns what the operator must type. Where events may be lost, that is the name of each voter that is given up.
fn risk_of_forcing(voters: &[VoterStatus]) -> (String, String) {
    let is_whole = |voter: &VoterStatus| voter.process.as_ref().is_some_and(|process| process.has_whole_log);
    let missing = names(voters, |voter| !is_whole(voter));
    let is_changing = voters.iter().flat_map(|voter| &voter.process).any(|it| it.knows_of_other_voters);
    if 2 * missing.len() > voters.len() || is_changing {
        let change = if is_changing { " A change of voters was under way." } else { "" };
        let risk = format!(
            "This is not safe.{change} These voters are silent or have lost their event logs, and may have been the \
             only ones to know of the latest changes: {}. Disks and snapshots may vanish, and acknowledged writes may \
             be lost. If their hosts ever run again with the drives that they had, they can go on as a second cluster. \
             Every attachment and token ends, so every VM must be restarted.",
            missing.join(", ")
        );
        return (risk, format!("give up {}", missing.join(" ")).trim_end().to_owned());
    }
    let risk = format!(
        "Paddock cannot tell whether this is safe. That depends on the drives of {}. If one was put back from an older \
         copy or has lost writes, the cluster may forget its latest changes. If one is a copy of another host's drive \
         and that host ever runs again, it can go on with the other voters as a second cluster. Either way, \
         acknowledged writes may be lost. If neither is so, nothing is.",
        names(voters, is_whole).join(", ")
    );
    (risk, "force-quorum".to_owned())
}

fn names(voters: &[VoterStatus], is_wanted: impl Fn(&VoterStatus) -> bool) -> Vec<String> {
    voters.iter().filter(|voter| is_wanted(voter)).map(|voter| voter.node.clone()).collect()
}

impl AcceptLoss {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        let client = context.client()?;
        let mut loss =
            if self.whole_copies { client.loss_beside_whole_copies() } else { client.loss(&self.nodes) }?;
        let mut accepted: Option<Loss> = None;
        // A host that still runs in another history is listed again at once.
        while !loss.hosts_with_lost_changes.iter().all(|host| has_listed(accepted.as_ref(), host)) {
            self.confirmation.ask(risk_of_lost_changes(&loss), "lose changes")?;
            client.accept_loss(&loss)?;
            accepted = Some(mem::replace(&mut loss, client.loss(&self.nodes)?));
        }
        if let Some(accepted) = accepted.filter(|_| loss.slots.is_empty() && loss.unverified_slots.is_empty())
        {
            let hosts = list(&accepted.hosts_with_lost_changes);
            let outcome = format!(
                "gave up the changes that only {hosts} had\ncheck that your disks and snapshots exist"
            );
            context.show(&accepted, outcome);
            return Ok(());
        }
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
            outcome += &format!(
                "\ncheck the file systems on {}; no VM can start on them until you run paddock disk acknowledge-loss",
                changed_by(&loss)
            );
        }
        context.show(&loss, outcome);
        Ok(())
    }
}

fn has_listed(loss: Option<&Loss>, host: &String) -> bool {
    loss.is_some_and(|loss| loss.hosts_with_lost_changes.contains(host))
}

fn risk_of_lost_changes(loss: &Loss) -> String {
    format!(
        "The cluster has lost changes that these hosts had acted on: {}. Disks and snapshots may have vanished, or come \
         back with later data. This lets any drives that were set aside rejoin, and they then delete the blocks of \
         whatever has vanished. Every attachment and token ends, unless they all have since the loss, so every VM may \
         have to be restarted. This cannot be undone.",
        loss.hosts_with_lost_changes.join(", ")
    )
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
    let exception = match loss.damaged_slots.len() {
        0 => String::new(),
        damaged => format!(
            " but for any blocks that the other drives have damaged or without their data in {}, which may stay \
             unreadable until they are overwritten",
            count(damaged, "slot")
        ),
    };
    format!(
        "In {} nothing is known to be lost{exception}, and no client is cut off. That assumes that none of their \
         other drives was put back from an older copy, or has lost writes. If one has, older data is read with no \
         error.",
        count(loss.unverified_slots.len(), "slot")
    )
}

fn changed_by(loss: &Loss) -> String {
    [&loss.disks[..], &loss.snapshots].concat().join(", ")
}

#[cfg(test)]
mod tests {
    use paddock_admin_types::VoterProcess;

    use super::*;

    #[test]
    fn forcing_a_quorum_is_called_unsafe_if_a_change_of_voters_was_under_way() {
        let risk = |knows_of_other_voters| {
            let voter = |index: usize| VoterStatus {
                node: format!("n{index}"),
                state: if index < 4 { VoterState::Waiting } else { VoterState::Silent },
                process: (index < 4).then(|| VoterProcess {
                    session: String::new(),
                    has_whole_log: index < 3,
                    knows_of_other_voters: knows_of_other_voters && index == 0,
                }),
            };
            risk_of_forcing(&Vec::from_iter((0..6).map(voter)))
        };
        assert!(risk(false).0.starts_with("Paddock cannot tell whether this is safe."));
        assert!(risk(true).0.starts_with("This is not safe."));
        assert_eq!([risk(false).1, risk(true).1], ["force-quorum", "give up n3 n4 n5"]);
    }

    #[test]
    fn no_quorum_is_forced_beside_a_voter_of_release_0_3_0() {
        let voter = |node: &str, is_running: bool| {
            let process =
                VoterProcess { session: node.into(), has_whole_log: true, knows_of_other_voters: false };
            VoterStatus {
                node: node.into(),
                state: VoterState::Waiting,
                process: is_running.then_some(process),
            }
        };
        let voters = [voter("n1", true), voter("n2", false), voter("n3", true)];
        let new = |node: &str| Boot { session: node.into(), boot_id: String::new(), newest_format: Some(4) };
        let old = serde_json::from_value(json!({ "session": "n3", "boot_id": "" })).unwrap();
        let cause = |boots: &[Boot]| format!("{:?}", check_programs(&voters, boots).unwrap_err());

        assert!(check_programs(&voters, &[new("n1"), new("n3")]).unwrap().is_empty());
        assert!(cause(&[new("n1"), old]).contains("that release runs on n3"));
        assert!(
            check_programs(&voters, &[new("n1")]).unwrap().contains("cannot ask which release runs on n3")
        );
    }
}
