//! The web page's tables. The node searches and pages them, since a browser cannot fetch every disk for each key that is typed.

use std::time::{Duration, SystemTime};

use paddock_admin_types::{AuditFilter, Drive, Node};
use paddock_membership::{Disk, View};
use paddock_units::size;
use serde::{Deserialize, Serialize};

use super::cluster::{Cluster, ClusterReport, Freshness, run_blocking};
use super::{ApiError, audit, drives_in, nodes_in};

const ROWS_PER_PAGE: usize = 50;

#[derive(Deserialize)]
pub(crate) struct TableQuery {
    name: TableName,
    /// A row must have each of these words, in any case.
    #[serde(default)]
    search: String,
    #[serde(default)]
    page: u32,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
enum TableName {
    Disks,
    Hosts,
    Drives,
    Audit,
}

#[derive(Serialize)]
pub(crate) struct Table {
    columns: &'static [&'static str],
    rows: Vec<Vec<String>>,
    /// How many rows come before these.
    skipped: usize,
    has_more: bool,
}

impl Cluster {
    /// Goes by what this node knows, and so adds nothing to the log.
    pub(crate) async fn table(&self, query: TableQuery) -> Result<Table, ApiError> {
        let report = self.report(Freshness { last_known: true }).await?;
        Ok(match query.name {
            TableName::Disks => self.disks(report, query).await,
            TableName::Hosts => run_blocking(move || hosts(&report, &query)).await,
            TableName::Drives => run_blocking(move || drives(&report, &query)).await,
            TableName::Audit => self.commands(report, query).await,
        })
    }

    async fn disks(&self, ClusterReport { view, .. }: ClusterReport, query: TableQuery) -> Table {
        const USED: usize = 2;
        let searched = view.clone();
        let mut table = run_blocking(move || {
            let rows =
                searched.disks().filter(|disk| !disk.is_removed()).map(|disk| disk_row(&searched, disk));
            query.page_of(&["Name", "Size", "Used", "Snapshots", "Attached to", "Created", "Labels"], rows)
        })
        .await;
        let disks = Vec::from_iter(table.rows.iter().filter_map(|row| view.disk_named(&row[0])));
        let used = self.used_by(disks.clone()).await;
        for (row, disk) in table.rows.iter_mut().zip(disks) {
            row[USED] = used.by_disk(disk).map_or("unknown".to_owned(), size);
        }
        table
    }

    async fn commands(&self, report: ClusterReport, query: TableQuery) -> Table {
        let last = Some(query.skipped() + ROWS_PER_PAGE + 1);
        let log = audit::read(
            self,
            report.view,
            AuditFilter { about: Some(query.search.clone()), after: None, last },
        )
        .await;
        let rows = log
            .entries
            .into_iter()
            .rev()
            .map(|it| vec![it.number.to_string(), date(it.time), it.who, it.command, it.outcome]);
        query.page_of(&["Number", "Time", "Who", "Command", "Outcome"], rows)
    }
}

impl TableQuery {
    fn skipped(&self) -> usize {
        self.page as usize * ROWS_PER_PAGE
    }

    fn page_of(&self, columns: &'static [&'static str], rows: impl Iterator<Item = Vec<String>>) -> Table {
        let mut found = rows.filter(|row| has_words(row, &self.search)).skip(self.skipped());
        let rows = found.by_ref().take(ROWS_PER_PAGE).collect();
        Table { columns, rows, skipped: self.skipped(), has_more: found.next().is_some() }
    }
}

/// Whether each word is in one of the texts, in any case.
pub(super) fn has_words(texts: &[impl AsRef<str>], words: &str) -> bool {
    let mut words = words.split_whitespace().map(str::to_lowercase);
    words.all(|word| texts.iter().any(|text| text.as_ref().to_lowercase().contains(&word)))
}

fn disk_row(view: &View, disk: &Disk) -> Vec<String> {
    vec![
        disk.name.clone(),
        size(disk.size),
        String::new(),
        disk.history.snapshots.len().to_string(),
        disk.attached_to().map(|host| view.host_name(host)).unwrap_or_default(),
        date(disk.created_at),
        Vec::from_iter(disk.labels.iter().map(ToString::to_string)).join(", "),
    ]
}

fn hosts(report: &ClusterReport, query: &TableQuery) -> Table {
    let node_row = |node: Node| {
        let role = if node.voter.is_some() { "node, voter" } else { "node" }.to_owned();
        let state = match word(&node.intent).as_str() {
            "serve" => word(&node.state),
            intent => format!("{}, to {intent}", word(&node.state)),
        };
        let [used, capacity] =
            [node.used_bytes, node.capacity_bytes].map(|it| it.map(size).unwrap_or_default());
        vec![node.name, role, state, node.zone, node.address, used, capacity]
    };
    let gateways = report.view.gateways().filter(|(_, it)| report.view.member_named(&it.name).is_none());
    let mut gateways = Vec::from_iter(gateways.map(|(_, gateway)| gateway));
    gateways.sort_by_key(|gateway| paddock_membership::words::natural(&gateway.name));
    let gateways = gateways.into_iter().map(|it| {
        [it.name.as_str(), "gateway", if it.live { "up" } else { "away" }, "", "", "", ""]
            .map(str::to_owned)
            .into()
    });
    let rows = nodes_in(report).into_iter().map(node_row).chain(gateways);
    query.page_of(&["Name", "Role", "State", "Zone", "Address", "Used", "Capacity"], rows)
}

fn drives(report: &ClusterReport, query: &TableQuery) -> Table {
    let mut drives = drives_in(report, |drive| !drive.is_removed());
    drives.sort_by_key(|drive| !drive.failed);
    let row = |drive: Drive| {
        let state = if drive.failed { "failed".to_owned() } else { word(&drive.state) };
        let [used, serial, problem] =
            [drive.used_bytes.map(size), drive.serial, drive.problem].map(Option::unwrap_or_default);
        vec![drive.name, state, used, size(drive.size_bytes), drive.path, serial, problem]
    };
    query
        .page_of(&["Name", "State", "Used", "Size", "Path", "Serial", "Problem"], drives.into_iter().map(row))
}

/// The API's name for a state.
fn word(state: &impl Serialize) -> String {
    serde_json::to_string(state).expect("the API's types are all JSON").trim_matches('"').replace('_', " ")
}

fn date(seconds: u64) -> String {
    if seconds == 0 {
        return "-".to_owned();
    }
    humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + Duration::from_secs(seconds)).to_string()
}
