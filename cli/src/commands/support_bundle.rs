//! `paddock support-bundle`: one archive with what somebody needs to explain a fault.

use std::fs::OpenOptions;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::process;
use std::time::SystemTime;

use flate2::Compression;
use flate2::write::GzEncoder;
use paddock_admin_client::Client;
use paddock_admin_types::{AuditFilter, Kind, Node, Problem, TopOrder};
use rayon::prelude::*;
use regex::Regex;
use serde::Serialize;
use serde_json::json;

use crate::context::{Context, Outcome, failed, progress_bar};

const AUDIT_ENTRIES: usize = 5000;
const BUSIEST: usize = 100;
/// Each silent node is awaited for three seconds.
const NODES_AT_ONCE: usize = 64;
/// The secret part of an attachment's token, which the audit log and a gateway's refusals can quote.
const TOKEN: &str = r"(\d-)[0-9a-f]{24}\b";

#[derive(clap::Args)]
#[command(after_help = "\
Example:
  paddock support-bundle /tmp/paddock-support.tar.gz

It has names and addresses, but no key, token or guest's data. Without a quorum, run it as root on a
node. A gateway's log is only on its own host, so run it there too if one host's VMs have a problem.")]
pub(crate) struct Args {
    /// The archive to write, which must not exist
    #[arg(default_value = "paddock-support.tar.gz")]
    file: PathBuf,
}

/// A file's name in the archive, and its text or why that is missing.
type Part = (String, Outcome<String>);

struct Bundle<W: Write> {
    archive: tar::Builder<W>,
    token: Regex,
    missing: Vec<String>,
}

impl Args {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        let client = context.client()?;
        let unwritable = |error: io::Error| {
            let kind =
                if error.kind() == io::ErrorKind::AlreadyExists { Kind::Conflict } else { Kind::Failed };
            Problem::new(kind, "cannot_write", format!("cannot write {}", self.file.display())).because(error)
        };
        let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&self.file);
        let mut bundle = Bundle {
            archive: tar::Builder::new(GzEncoder::new(file.map_err(unwritable)?, Compression::fast())),
            token: Regex::new(TOKEN).expect("it is a constant"),
            missing: Vec::new(),
        };
        let pool =
            rayon::ThreadPoolBuilder::new().num_threads(NODES_AT_ONCE).build().map_err(failed("system"))?;
        let written = pool.install(|| bundle.collect(&client));
        let written = written.and_then(|()| bundle.archive.into_inner()?.finish()?.sync_all());
        written.inspect_err(|_| _ = std::fs::remove_file(&self.file)).map_err(unwritable)?;
        let lacks = match bundle.missing.len() {
            0 => String::new(),
            count => format!("; missing.txt in it says why {count} of its parts are missing"),
        };
        let text = format!("wrote {}{lacks}", self.file.display());
        context.show(&json!({ "file": self.file, "missing": bundle.missing }), text);
        Ok(())
    }
}

impl<W: Write> Bundle<W> {
    fn collect(&mut self, client: &Client) -> io::Result<()> {
        let audit = AuditFilter { last: Some(AUDIT_ENTRIES), ..AuditFilter::default() };
        // Without a quorum several of these wait in vain, so they wait side by side.
        let questions: [&(dyn Fn() -> Part + Sync); 8] = [
            &|| part("status.json", client.status()),
            &|| part("settings.json", client.settings()),
            &|| part("drives.json", client.drives_as_last_known()),
            &|| part("gateways.json", client.gateways()),
            &|| part("top.json", client.top(TopOrder::default(), BUSIEST)),
            &|| part("audit.json", client.audit_log(&audit)),
            &|| ("this-host/version.txt".to_owned(), Ok(crate::definition().render_version())),
            &|| ("this-host/journal.txt".to_owned(), journal()),
        ];
        let nodes = client.nodes_as_last_known();
        self.add(part("nodes.json", nodes.clone()))?;
        questions
            .par_iter()
            .map(|ask| ask())
            .collect::<Vec<_>>()
            .into_iter()
            .try_for_each(|it| self.add(it))?;
        let nodes = nodes.unwrap_or_default();
        let progress = progress_bar(nodes.len() as u64);
        for nodes in nodes.chunks(NODES_AT_ONCE) {
            let parts: Vec<Part> = nodes.par_iter().flat_map(|node| parts_of(client, node)).collect();
            parts.into_iter().try_for_each(|it| self.add(it))?;
            progress.inc(nodes.len() as u64);
        }
        self.add(("missing.txt".to_owned(), Ok(self.missing.join("\n"))))
    }

    fn add(&mut self, (name, text): Part) -> io::Result<()> {
        let text = text.inspect_err(|problem| self.missing.push(format!("{name}: {problem}")));
        let Ok(text) = text else { return Ok(()) };
        let (text, mut header) = (self.token.replace_all(&text, "${1}HIDDEN"), tar::Header::new_gnu());
        header.set_size(text.len() as u64);
        header.set_mode(0o600);
        header.set_mtime(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs());
        self.archive.append_data(&mut header, format!("paddock-support/{name}"), text.as_bytes())
    }
}

fn part(name: impl Into<String>, value: Outcome<impl Serialize>) -> Part {
    (name.into(), value.map(|value| serde_json::to_string_pretty(&value).expect("it is plain data")))
}

fn parts_of(client: &Client, node: &Node) -> Vec<Part> {
    let name = |file| format!("nodes/{}/{file}", node.name);
    match client.diagnostics_of(node) {
        Err(problem) => vec![(name(""), Err(problem))],
        Ok(it) => vec![
            (name("version.txt"), Ok(it.version)),
            (name("config.toml"), Ok(it.config)),
            (name("metrics.txt"), Ok(it.metrics)),
            (name("log.txt"), Ok(it.log)),
            part(name("epochs.json"), client.epochs_of(node)),
        ],
    }
}

/// Unlike a node's own memory, this reaches back before a crash, and has a gateway's lines.
fn journal() -> Outcome<String> {
    let arguments = ["--unit=paddock-*", "--lines=20000", "--output=short-iso-precise", "--no-pager"];
    let output = process::Command::new("journalctl")
        .args(arguments)
        .output()
        .map_err(|error| Problem::new(Kind::Failed, "no_journal", "cannot run journalctl").because(error))?;
    Ok(String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned())
}
