//! `paddock upgrade` and `paddock dev upgrade`. They become the program `paddock-upgrade`, which alone knows format 1.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

use paddock_admin_types::{Kind, Problem};
use paddock_consensus::LogError;
use paddock_daemon::Config;
use paddock_dev::Cluster;
use serde_json::json;

use super::host::DEFAULT_NODE_CONFIG;
use crate::context::{Context, Outcome, failed};
use crate::conversion_choices::Choices;

const CONVERTER: &str = "paddock-upgrade";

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

impl Args {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        let mut command = converter(context, &self.choices)?;
        if let Some(folder) = &self.summaries {
            command.arg("--summaries").arg(folder);
        }
        Err(become_converter(command.arg("--").arg(&self.file)))
    }
}

/// A cluster of a later format needs no conversion, and so no converter either.
pub(super) fn whole_cluster(context: &Context, cluster: &Cluster, choices: &Choices) -> Outcome {
    let (manifest, mut command) = (cluster.manifest()?, converter(context, choices)?);
    let mut files = manifest.nodes.iter().filter_map(|node| node.process.command.last());
    // Only a cluster of format 1 lacks a keeper, and it gets one as the conversion's last step.
    let is_of_format_1 = manifest.keeper.is_none() || files.any(|file| has_log_of_format_1(Path::new(file)));
    if !is_of_format_1 && !Path::new(command.get_program()).exists() {
        context.show(&json!({ "upgraded": [] }), "nothing is left to upgrade");
        return Ok(());
    }
    Err(become_converter(command.arg("--dev-cluster").arg(cluster.dir())))
}

fn has_log_of_format_1(config_file: &Path) -> bool {
    let node = Config::load(config_file).ok().and_then(|config| config.node);
    let log = node.and_then(|node| fs::read(node.data.join("events")).ok()).unwrap_or_default();
    matches!(paddock_consensus::check_header(&log, Default::default()), Err(LogError::EarlierFormat(_)))
}

fn converter(context: &Context, choices: &Choices) -> Outcome<Command> {
    let mut command = Command::new(env::current_exe().map_err(failed("upgrade"))?.with_file_name(CONVERTER));
    command.args(context.is_json().then_some("--json"));
    command.args(choices.without.iter().map(|node| format!("--without={node}")));
    command.args(choices.give_up_unreadable.then_some("--give-up-unreadable"));
    Ok(command)
}

/// Returns only if that fails. One process does the whole work, so a signal that ends the command ends the conversion.
fn become_converter(command: &mut Command) -> Problem {
    let error = command.exec();
    let message = format!("cannot run {}, so nothing was converted", command.get_program().display());
    Problem::new(Kind::Failed, "upgrade", message).because(error).next(format!(
        "put `{CONVERTER}` of this release beside `paddock`; the package, `cargo install` and `cargo build` provide both"
    ))
}
