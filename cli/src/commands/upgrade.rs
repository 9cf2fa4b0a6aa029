//! `paddock upgrade` and `paddock dev upgrade`. The work is done by `paddock_upgrade`.

use std::path::{Path, PathBuf};

use paddock_admin_types::{Kind, Problem};
use paddock_units::size;
use paddock_upgrade::{Error, Node, Plan, Summary};
use serde_json::json;

use super::host::DEFAULT_NODE_CONFIG;
use crate::context::{Context, Outcome, progress_bar};
use crate::format::{count, list};

#[derive(clap::Args)]
#[command(after_help = "\
Example:
  paddock upgrade --summaries /var/tmp/paddock-upgrade

Run `paddock wait` with the old program, stop every gateway and node, and run this on each node.
It checks and prepares the node, and puts the node's summary into the folder. The old program can
still run after that. Copy all summaries into every node's folder, and run this again on each node
to switch it to the new formats. After an interruption, repeat the command.")]
pub(crate) struct Args {
    /// The node's configuration
    #[arg(default_value = DEFAULT_NODE_CONFIG)]
    file: PathBuf,
    /// The folder in which the summaries of all nodes are gathered
    #[arg(long, value_name = "FOLDER")]
    summaries: PathBuf,
}

impl Args {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        self.upgrade(context).map_err(problem)
    }

    fn upgrade(&self, context: &Context) -> Result<(), Error> {
        let Some(mut node) = Node::open(&self.file)? else { return report(context, &[], None) };
        let (own, summaries) = (node.summary().clone(), node.summary().with_others_in(&self.summaries)?);
        let plan = match Plan::new(&summaries) {
            Err(Error::MissingNodes(names)) => own.check_alone().map(|()| Err(names))?,
            plan => Ok(plan?),
        };
        prepare(&mut node)?;
        own.save_in(&self.summaries)?;
        match plan {
            Ok(plan) => node.switch(&plan).and_then(|()| report(context, &[own], Some(&plan))),
            Err(names) => {
                let (name, folder, others) = (own.name(), self.summaries.display(), list(&names));
                let text = format!(
                    "{name} is prepared, and waits for the summaries of {others}\n  \
                     next:  run this command there, gather all summaries in {folder} on every node, and repeat it"
                );
                context.show(&json!({ "prepared": name, "waiting_for": names }), text);
                Ok(())
            }
        }
    }
}

/// Upgrades a cluster all of whose nodes are on this machine. The summaries outlast an interruption between two nodes.
pub(super) fn whole_cluster<'a>(
    context: &Context,
    files: impl Iterator<Item = &'a Path>,
    folder: &Path,
) -> Outcome {
    let upgrade = || {
        let mut nodes =
            files.filter_map(|file| Node::open(file).transpose()).collect::<Result<Vec<_>, _>>()?;
        let own = Vec::from_iter(nodes.iter().map(|node| node.summary().clone()));
        if own.is_empty() {
            return report(context, &[], None);
        }
        let mut summaries = Summary::all_in(folder)?;
        summaries.retain(|saved| own.iter().all(|it| it.name() != saved.name()));
        let plan = Plan::new(&[summaries, own.clone()].concat())?;
        nodes.iter_mut().try_for_each(prepare)?;
        own.iter().try_for_each(|summary| summary.save_in(folder))?;
        nodes.into_iter().try_for_each(|node| node.switch(&plan))?;
        report(context, &own, Some(&plan))
    };
    upgrade().map_err(problem)
}

fn prepare(node: &mut Node) -> Result<(), Error> {
    let (name, bytes) = (node.summary().name().to_owned(), node.data_bytes());
    eprintln!("{name}: checking {} of data", size(bytes));
    let bar = progress_bar(bytes);
    let damaged = node.prepare(&mut |bytes| bar.inc(bytes));
    bar.finish_and_clear();
    if let damaged @ 1.. = damaged? {
        eprintln!("{name}: found {}, for the other replicas to repair", count(damaged, "damaged block"));
    }
    Ok(())
}

fn report(context: &Context, upgraded: &[Summary], plan: Option<&Plan>) -> Result<(), Error> {
    let names = Vec::from_iter(upgraded.iter().map(|summary| summary.name().to_owned()));
    let Some(Plan { changed_weights, moving_slots, .. }) = plan else {
        context.show(&json!({ "upgraded": names }), "nothing is left to upgrade");
        return Ok(());
    };
    let mut lines = vec![format!("upgraded {}", list(&names))];
    if !changed_weights.is_empty() {
        let nodes = count(changed_weights.len(), "node");
        lines.push(format!(
            "{nodes} got new weights, to keep the data in place; `paddock node list` shows them"
        ));
    }
    if *moving_slots > 0 {
        lines.push(format!(
            "no weights keep all the data in place, so {} will move",
            count(*moving_slots, "slot")
        ));
    }
    let value =
        json!({ "upgraded": names, "changed_weights": changed_weights, "moving_slots": moving_slots });
    context.show(&value, lines.join("\n"));
    Ok(())
}

fn problem(error: Error) -> Problem {
    let kind = if error.is_refusal() { Kind::Unsafe } else { Kind::Failed };
    Problem { kind, ..crate::context::failed("upgrade")(error) }
}
