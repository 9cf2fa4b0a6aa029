//! `paddock upgrade` and `paddock dev upgrade`. The work is done by `paddock_upgrade`.

use std::cell::Cell;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use paddock_admin_types::{Kind, Problem};
use paddock_upgrade::{Error, Node, Options, Phase, Plan, Summary};
use serde_json::json;

use super::host::DEFAULT_NODE_CONFIG;
use crate::context::{Context, Outcome};
use crate::format::{count, list};

/// Progress comes in lines and not as a bar, because an operator runs this on many hosts at once, through ssh.
const REPORT_INTERVAL: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
#[command(after_help = "\
Example:
  paddock upgrade

Stop every gateway and node, and run this on each node. It checks and prepares the node, and puts
the node's summary into a folder. The old program can still run after that. Copy all summaries
into every node's folder, and run this again on each node to switch it to the new formats.
After an interruption, repeat the command. Beside a running node it only checks.")]
pub(crate) struct Args {
    /// The node's configuration
    #[arg(default_value = DEFAULT_NODE_CONFIG)]
    file: PathBuf,
    /// Where the summaries of all nodes are gathered [default: `summaries` in the node's data folder]
    #[arg(long, value_name = "FOLDER")]
    summaries: Option<PathBuf>,
    #[command(flatten)]
    choices: Choices,
}

#[derive(clap::Args)]
pub(crate) struct Choices {
    /// Do not wait for these nodes, which are dead or cannot be converted. Give this on all others
    #[arg(long, value_name = "NODES", value_delimiter = ',')]
    without: Vec<String>,
    /// Count the pages that the drive cannot read as damaged, for the other replicas to repair
    #[arg(long)]
    give_up_unreadable: bool,
}

impl Args {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        let report = reporter(String::new());
        self.upgrade(context, &self.choices.options(self.summaries.as_deref(), &report)).map_err(problem)
    }

    fn upgrade(&self, context: &Context, options: &Options) -> Result<(), Error> {
        let Some(mut node) = Node::open(&self.file, options)? else { return report(context, &[], None) };
        let (folder, own) = (node.summaries().to_owned(), [node.summary().clone()]);
        let plan = match Plan::find(&own, node.cluster(), &folder) {
            Err(Error::MissingNodes(names)) => Err(names),
            plan => Ok(plan?),
        };
        prepare(&mut node, options, &folder)?;
        let names = match plan {
            Ok(plan) => return node.switch(&plan, options).and_then(|()| report(context, &own, Some(&plan))),
            Err(names) => names,
        };
        let without = Vec::from_iter(Summary::left_out(&Summary::gather(&own, &folder)?)).join(",");
        let without = if without.is_empty() { without } else { format!(" --without {without}") };
        let (name, folder, others) = (own[0].name(), folder.display(), list(&names));
        let text = format!(
            "{name} is prepared, and waits for the summaries of {others}\n  \
             next:  run `paddock upgrade{without}` there, gather all summaries in {folder} on every node, and repeat it\n  \
             or:    if a node is dead, add `--without NODE` on all others"
        );
        context.show(&json!({ "prepared": name, "waiting_for": names }), text);
        Ok(())
    }
}

impl Choices {
    /// Upgrades a cluster all of whose nodes are on this machine, given their names and configurations. The summaries in
    /// the folder outlast an interruption between two nodes.
    pub(super) fn whole_cluster(&self, context: &Context, files: &[(&str, &Path)], folder: &Path) -> Outcome {
        let reporters = Vec::from_iter(files.iter().map(|(name, _)| reporter(format!("{name}: "))));
        let upgrade = || {
            let mut nodes = Vec::new();
            let counted = files
                .iter()
                .zip(&reporters)
                .filter(|((name, _), _)| self.without.iter().all(|it| it != name));
            for ((_, file), report) in counted {
                let options = self.options(Some(folder), report);
                nodes.extend(Node::open(file, &options)?.map(|node| (node, options)));
            }
            let own = Vec::from_iter(nodes.iter().map(|(node, _)| node.summary().clone()));
            let Some((first, _)) = nodes.first() else { return report(context, &[], None) };
            let plan = Plan::find(&own, first.cluster(), folder)?;
            nodes.iter_mut().try_for_each(|(node, options)| prepare(node, options, folder))?;
            nodes.into_iter().try_for_each(|(node, options)| node.switch(&plan, &options))?;
            report(context, &own, Some(&plan))
        };
        upgrade().map_err(problem)
    }

    fn options<'a>(&self, summaries: Option<&'a Path>, report: &'a dyn Fn(Phase, u64, u64)) -> Options<'a> {
        let without = self.without.iter().cloned().collect();
        Options { without, summaries, give_up_unreadable: self.give_up_unreadable, report }
    }
}

fn reporter(prefix: String) -> impl Fn(Phase, u64, u64) {
    let last = Cell::new(None::<(Phase, Instant, Instant)>);
    move |phase, done, total| {
        let now = Instant::now();
        let (_, began, shown) = last.get().filter(|(it, ..)| *it == phase).unwrap_or((phase, now, now));
        let doing = match phase {
            Phase::Checking => "checking the store",
            Phase::Converting => "reading the data",
            Phase::Packing => "packing the file",
        };
        if began == now {
            remark!("{prefix}{doing}");
        } else if now - shown >= REPORT_INTERVAL && done > 0 {
            let left = (now - began).mul_f64(total.saturating_sub(done) as f64 / done as f64);
            remark!("{prefix}{doing}: {}%, about {} s left", done * 100 / total.max(done), left.as_secs());
        } else {
            return;
        }
        last.set(Some((phase, began, now)));
    }
}

fn prepare(node: &mut Node, options: &Options, folder: &Path) -> Result<(), Error> {
    if let damaged @ 1.. = node.prepare(options)? {
        let (name, blocks) = (node.summary().name(), count(damaged, "damaged block"));
        remark!("{name}: found {blocks}, for the other replicas to repair");
    }
    node.summary().save_in(folder)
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
