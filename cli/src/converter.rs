//! `paddock-upgrade`: the program that `paddock upgrade` and `paddock dev upgrade` become. It converts the data of
//! format 1, with the crate `paddock_upgrade`. That holds a copy of release 0.1.0, which `paddock` itself does without.

#![warn(clippy::print_stderr, reason = "it panics if nobody reads; use `remark!`")]

#[macro_use]
mod output;

mod conversion_choices;

use std::cell::Cell;
use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use clap::Parser;
use paddock_admin_types::{Kind, Problem};
use paddock_dev::Cluster;
use paddock_membership::words::{count, list};
use paddock_upgrade::{Error, Node, Options, Phase, Plan, Summary};
use serde_json::json;

use crate::conversion_choices::Choices;

/// Progress comes in lines and not as a bar, because an operator runs this on many hosts at once, through ssh.
const REPORT_INTERVAL: Duration = Duration::from_secs(5);

/// Converts the data of release 0.1.0. Run `paddock upgrade`, which starts this program
#[derive(Parser)]
#[command(name = "paddock-upgrade", version)]
struct Args {
    /// The node's configuration
    #[arg(required_unless_present = "dev_cluster")]
    file: Option<PathBuf>,
    /// Convert every node of the cluster that `paddock dev` has made in this folder
    #[arg(long, value_name = "FOLDER", conflicts_with_all = ["file", "summaries"])]
    dev_cluster: Option<PathBuf>,
    /// Where the summaries of all nodes are gathered
    #[arg(long, value_name = "FOLDER")]
    summaries: Option<PathBuf>,
    #[command(flatten)]
    choices: Choices,
    /// Print results and refusals as JSON
    #[arg(long)]
    json: bool,
}

fn main() -> ExitCode {
    let args = Args::parse();
    let outcome = match (&args.file, &args.dev_cluster) {
        (Some(file), _) => {
            let report = reporter(String::new());
            one_node(args.json, file, &args.choices.options(args.summaries.as_deref(), &report))
                .map_err(problem)
        }
        (None, folder) => {
            dev_cluster(args.json, folder.as_ref().expect("one of the two is required"), &args.choices)
        }
    };
    output::finish(outcome, args.json)
}

fn dev_cluster(json: bool, folder: &Path, choices: &Choices) -> Result<(), Problem> {
    let cluster = Cluster::open(folder).map_err(failed)?;
    let nodes = cluster.manifest().map_err(failed)?.nodes;
    let processes = nodes.iter().map(|node| &node.process);
    let files = processes.filter_map(|it| Some((it.name.as_str(), Path::new(it.command.last()?))));
    choices.whole_cluster(json, &Vec::from_iter(files), &cluster.dir().join("summaries"))?;
    cluster.modernize().map_err(failed)
}

fn one_node(json: bool, file: &Path, options: &Options) -> Result<(), Error> {
    let Some(mut node) = Node::open(file, options)? else { return report(json, &[], None) };
    let (folder, own) = (node.summaries().to_owned(), [node.summary().clone()]);
    let plan = match Plan::find(&own, node.cluster(), &folder) {
        Err(Error::MissingNodes(names)) => Err(names),
        plan => Ok(plan?),
    };
    prepare(&mut node, options, &folder)?;
    let names = match plan {
        Ok(plan) => return node.switch(&plan, options).and_then(|()| report(json, &own, Some(&plan))),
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
    show(json, &json!({ "prepared": name, "waiting_for": names }), text);
    Ok(())
}

impl Choices {
    /// Upgrades a cluster all of whose nodes are on this machine, given their names and configurations. The summaries in
    /// the folder outlast an interruption between two nodes.
    fn whole_cluster(&self, json: bool, files: &[(&str, &Path)], folder: &Path) -> Result<(), Problem> {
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
            let Some((first, _)) = nodes.first() else { return report(json, &[], None) };
            let plan = Plan::find(&own, first.cluster(), folder)?;
            nodes.iter_mut().try_for_each(|(node, options)| prepare(node, options, folder))?;
            nodes.into_iter().try_for_each(|(node, options)| node.switch(&plan, &options))?;
            report(json, &own, Some(&plan))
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

fn report(json: bool, upgraded: &[Summary], plan: Option<&Plan>) -> Result<(), Error> {
    let names = Vec::from_iter(upgraded.iter().map(|summary| summary.name().to_owned()));
    let Some(Plan { changed_weights, moving_slots, .. }) = plan else {
        show(json, &json!({ "upgraded": names }), "nothing is left to upgrade");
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
    show(json, &value, lines.join("\n"));
    Ok(())
}

fn problem(error: Error) -> Problem {
    let kind = if error.is_refusal() { Kind::Unsafe } else { Kind::Failed };
    Problem { kind, ..failed(error) }
}

fn failed(error: impl Display) -> Problem {
    Problem::from_error(Kind::Failed, "upgrade", &error)
}

fn show(json: bool, value: &serde_json::Value, text: impl Display) {
    if json { output::print_json(value) } else { output::print(text) }
}
