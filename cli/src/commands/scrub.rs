//! `paddock scrub`: has nodes check all their blocks now, and waits until what they found is repaired.

use std::collections::BTreeSet;
use std::thread;
use std::time::{Duration, Instant};

use paddock_admin_client::Client;
use paddock_admin_types::{Kind, Node, NodeState, Problem, Scrub};
use paddock_membership::BlockId;
use serde_json::json;

use crate::context::{Context, Outcome, spinner};
use crate::format::{count, list, parse_time, size};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
#[command(after_help = "\
Example:
  paddock scrub n4

Every node also scrubs by itself, slowly and all the time.")]
pub(crate) struct Args {
    /// Which nodes [default: all that are running]
    #[arg(value_name = "NAME")]
    nodes: Vec<String>,
    /// How long the repairs may take, once everything has been read
    #[arg(long, default_value = "10m", value_name = "TIME", value_parser = parse_time)]
    timeout: Duration,
}

impl Args {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        let client = context.client()?;
        let mut nodes = self.choose(client.nodes()?)?;
        // The list may still name a process that has just been replaced.
        for node in &mut nodes {
            node.session = client.boot_of(node)?.session;
        }
        let waiting = spinner("scrubbing");
        let mut scrubs: Vec<Scrub> =
            nodes.iter().map(|node| client.start_scrub(node)).collect::<Outcome<_>>()?;
        let bytes = |scrubs: &[Scrub]| scrubs.iter().map(|scrub| scrub.scrubbed_bytes).sum();
        while scrubs.iter().any(|scrub| scrub.running) {
            thread::sleep(POLL_INTERVAL);
            for (node, scrub) in nodes.iter().zip(&mut scrubs).filter(|(_, scrub)| scrub.running) {
                update(&client, node, scrub)?;
            }
            waiting.set_message(format!("checked {}", size(bytes(&scrubs))));
        }

        let damaged: u64 = scrubs.iter().map(|scrub| scrub.damaged_blocks).sum();
        let mut text = format!("checked {} on {}", size(bytes(&scrubs)), count(nodes.len(), "node"));
        if damaged == 0 {
            text += ", and found no damage";
        } else {
            waiting.set_message("repairing");
            self.await_repairs(&client, &nodes, &mut scrubs).map_err(|problem| Problem {
                message: format!("damaged blocks found: {damaged}; {}", problem.message),
                ..problem
            })?;
            text += &format!("; damaged blocks found and repaired: {damaged}");
        }
        drop(waiting);
        let mut skipped = client.drives()?;
        skipped.retain(|drive| {
            let is_left_out =
                |scrub: &Scrub| !drive.is_present() || scrub.skipped_drives.contains(&drive.name);
            scrubs.iter().any(|scrub| scrub.node == drive.node && is_left_out(scrub))
        });
        let skipped = Vec::from_iter(skipped.into_iter().map(|drive| drive.name));
        if !skipped.is_empty() {
            text += &format!("\nnot checked, since they are away or have failed: {}", list(&skipped));
        }
        context.show(
            &json!({ "scrubbed_bytes": bytes(&scrubs), "damaged_blocks": damaged, "nodes": scrubs, "skipped_drives": skipped }),
            text,
        );
        Ok(())
    }

    fn await_repairs(&self, client: &Client, nodes: &[Node], scrubs: &mut [Scrub]) -> Outcome {
        let (began, unfinished) = (Instant::now(), "not all are repaired yet");
        let settled = client.wait_for(self.timeout, |status| status.slots.degraded == 0, |_| {});
        settled.map_err(|problem| Problem { message: unfinished.into(), ..problem })?;
        for (node, scrub) in nodes.iter().zip(scrubs.iter_mut()).filter(|(_, scrub)| scrub.damaged_blocks > 0)
        {
            update(client, node, scrub)?;
            while scrub.repairing {
                if began.elapsed() > self.timeout {
                    return Err(Problem::new(Kind::TimedOut, "timed_out", unfinished).next("paddock status"));
                }
                thread::sleep(POLL_INTERVAL);
                update(client, node, scrub)?;
            }
        }
        check_repaired(scrubs)
    }

    fn choose(&self, mut nodes: Vec<Node>) -> Outcome<Vec<Node>> {
        if self.nodes.is_empty() {
            nodes.retain(|node| matches!(node.state, NodeState::Up | NodeState::CatchingUp));
            return Ok(nodes);
        }
        let named = |name: &String| {
            nodes.iter().find(|node| node.name == *name).ok_or_else(|| Problem::no_such_node(name))
        };
        self.nodes.iter().map(|name| named(name).cloned()).collect()
    }
}

fn check_repaired(scrubs: &[Scrub]) -> Outcome {
    let is_full = scrubs.iter().any(|scrub| scrub.unrepaired_blocks == BlockId::MAX_LISTED as u64);
    let more = if is_full { " or more" } else { "" };
    match scrubs.iter().map(|scrub| scrub.unrepaired_blocks).sum::<u64>() {
        0 => Ok(()),
        left => Err(Problem::new(Kind::Failed, "blocks_lost", format!("not repaired: {left}{more}"))
            .because("no other replica has a good copy")
            .next("paddock status, which says where they are")),
    }
}

/// Neither a new process nor a drive that was opened again knows what was read or found before.
fn update(client: &Client, node: &Node, scrub: &mut Scrub) -> Outcome {
    let latest = client.scrub(node)?;
    // Somebody else may have asked the new process for a scrub.
    if !latest.running && client.boot_of(node)?.session != node.session {
        return Err(interrupted(&node.name, "it has restarted meanwhile"));
    }
    *scrub = counted_from(scrub, latest)?;
    Ok(())
}

fn interrupted(node: &str, cause: &str) -> Problem {
    Problem::new(Kind::Failed, "scrub_interrupted", format!("{node} was not scrubbed"))
        .because(cause)
        .next("look at its log; then scrub it again")
}

/// Our scrub may have ended, and somebody else's begun, since we last asked.
fn counted_from(ours: &Scrub, latest: Scrub) -> Outcome<Scrub> {
    if !latest.requested {
        return Err(interrupted(&ours.node, "one of its drives was opened again meanwhile"));
    }
    let between = latest.earlier_damaged_blocks.saturating_sub(ours.earlier_damaged_blocks);
    let skipped = BTreeSet::from_iter(ours.skipped_drives.iter().chain(&latest.skipped_drives).cloned());
    Ok(Scrub {
        damaged_blocks: ours.damaged_blocks.max(between + latest.damaged_blocks),
        earlier_damaged_blocks: ours.earlier_damaged_blocks,
        skipped_drives: skipped.into_iter().collect(),
        ..latest
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn scrub(earlier_damaged_blocks: u64, damaged_blocks: u64) -> Scrub {
        Scrub {
            node: "n1".into(),
            requested: true,
            running: true,
            scrubbed_bytes: 0,
            damaged_blocks,
            earlier_damaged_blocks,
            repairing: false,
            unrepaired_blocks: 0,
            skipped_drives: Vec::new(),
        }
    }

    #[test]
    fn damage_counts_although_another_scrub_has_begun_before_it_was_seen() {
        let ours = counted_from(&scrub(5, 0), scrub(37, 0)).unwrap();
        assert_eq!(ours.damaged_blocks, 32);
        assert_eq!(counted_from(&ours, scrub(37, 1)).unwrap().damaged_blocks, 33);
    }

    #[test]
    fn a_drive_that_was_away_at_any_time_stays_named_as_not_checked() {
        let away = Scrub { skipped_drives: vec!["n1/2".into()], ..scrub(0, 0) };
        let ours = counted_from(&scrub(0, 0), away).unwrap();
        assert_eq!(counted_from(&ours, scrub(0, 0)).unwrap().skipped_drives, ["n1/2"]);
    }

    #[test]
    fn a_full_list_does_not_pass_for_the_number_of_unrepaired_blocks() {
        let complaint = |lists: [usize; 2]| {
            let scrubs = lists.map(|listed| Scrub { unrepaired_blocks: listed as u64, ..scrub(0, 100) });
            check_repaired(&scrubs).unwrap_err().message
        };
        assert_eq!(complaint([1, BlockId::MAX_LISTED - 1]), "not repaired: 64");
        assert_eq!(complaint([1, BlockId::MAX_LISTED]), "not repaired: 65 or more");
    }
}
