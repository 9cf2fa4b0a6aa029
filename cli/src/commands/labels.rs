//! Labels on the command line: those of a new disk, those that select disks, and `paddock disk label`.

use std::collections::BTreeMap;

use paddock_admin_client::Client;
use paddock_admin_types::{DiskFilter, LabelChange};

use crate::context::{Context, Outcome};

#[derive(Clone, Default, clap::Args)]
pub(crate) struct NewLabels {
    /// Give the disk this label; may be repeated
    #[arg(long = "label", value_name = "KEY=VALUE", value_parser = parse_label)]
    labels: Vec<(String, String)>,
}

#[derive(clap::Args)]
pub(crate) struct Selector {
    /// Only disks with this label; if it is repeated, with all of them
    #[arg(long, value_name = "KEY[=VALUE]")]
    label: Vec<String>,
}

#[derive(clap::Args)]
pub(crate) struct Filter {
    #[command(flatten)]
    selector: Selector,
    /// Only disks whose names begin with this
    #[arg(long, value_name = "TEXT")]
    prefix: Option<String>,
    /// Only disks in this pool
    #[arg(long, value_name = "NAME")]
    pool: Option<String>,
    /// Only disks whose names come after this, for the next page
    #[arg(long, value_name = "NAME")]
    after: Option<String>,
    /// At most this many
    #[arg(long, value_name = "COUNT")]
    limit: Option<usize>,
}

#[derive(clap::Args)]
#[command(after_help = "Example:\n  paddock disk label web-1 project=shop backup=nightly --remove trial")]
pub(crate) struct Label {
    name: String,
    #[arg(value_name = "KEY=VALUE", value_parser = parse_label)]
    set: Vec<(String, String)>,
    /// Remove the label with this key; may be repeated
    #[arg(long, value_name = "KEY")]
    remove: Vec<String>,
}

impl Label {
    pub(super) fn run(self, context: &Context, client: &Client) -> Outcome {
        let changes = LabelChange { set: self.set.into_iter().collect(), remove: self.remove };
        let disk = if changes.set.is_empty() && changes.remove.is_empty() {
            client.disk(&self.name)?
        } else {
            client.label_disk(&self.name, &changes)?
        };
        context.show(&disk, format!("labels of {}: {}", disk.name, describe(&disk.labels)));
        Ok(())
    }
}

impl From<NewLabels> for BTreeMap<String, String> {
    fn from(new: NewLabels) -> Self {
        new.labels.into_iter().collect()
    }
}

impl Selector {
    pub(super) fn as_parameter(&self) -> Option<String> {
        (!self.label.is_empty()).then(|| self.label.join(","))
    }
}

impl From<Filter> for DiskFilter {
    fn from(Filter { selector, prefix, after, pool, limit }: Filter) -> Self {
        Self { label: selector.as_parameter(), prefix, after, limit, pool }
    }
}

pub(super) fn describe(labels: &BTreeMap<String, String>) -> String {
    if labels.is_empty() {
        return "-".to_owned();
    }
    Vec::from_iter(labels.iter().map(|(key, value)| format!("{key}={value}"))).join(",")
}

fn parse_label(text: &str) -> Result<(String, String), &'static str> {
    text.split_once('=').map(|(key, value)| (key.to_owned(), value.to_owned())).ok_or("give KEY=VALUE")
}
