//! The alerts, the dashboard and the logs, against what a real cluster says.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

use paddock_api::types::Exception;
use serde_json::{Value, json};

use crate::documents::GUIDE;
use crate::rig::{Rig, keeps_writing, steady, succeed, until};

const ALERTS: &str = include_str!("../../../monitoring/alerts.yml");
const STORIES: &str = include_str!("../../../monitoring/alerts.test.yml");
const DASHBOARD: &str = include_str!("../../../monitoring/dashboard.json");

#[test]
fn every_alert_fires_in_its_story_and_names_a_runbook() {
    promtool(&["check", "config", "prometheus.yml"]);
    promtool(&["test", "rules", "alerts.test.yml"]);

    for alert in after(ALERTS, "- alert: ") {
        assert!(STORIES.contains(&format!("\"{alert}\"")), "{alert} fires in no story");
    }
    let anchors: Vec<String> =
        after(GUIDE, "### ").map(|title| title.to_lowercase().replace(' ', "-").replace('/', "")).collect();
    let runbooks: Vec<&str> = after(ALERTS, "runbook: operating.md#").collect();
    assert_eq!(runbooks.len(), after(ALERTS, "- alert: ").count());
    for runbook in runbooks {
        assert!(anchors.iter().any(|anchor| anchor == runbook), "there is no runbook {runbook}");
    }
}

#[test]
fn every_query_of_the_dashboard_is_valid() {
    let dashboard: Value = serde_json::from_str(DASHBOARD).unwrap();
    let targets =
        dashboard["panels"].as_array().unwrap().iter().flat_map(|panel| panel["targets"].as_array().unwrap());
    let rule = |(number, target): (usize, &Value)| json!({ "record": format!("query_{number}"), "expr": target["expr"].as_str().unwrap().replace("$__rate_interval", "1m") });
    let rules = json!({ "groups": [{ "name": "dashboard", "rules": targets.enumerate().map(rule).collect::<Vec<_>>() }] });
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, rules.to_string()).unwrap();

    promtool(&["check", "rules", file.path().to_str().unwrap()]);
}

#[test]
fn every_series_that_is_asked_for_exists_and_the_cluster_s_follow_its_troubles() {
    let rig = Rig::new();
    let _client = rig.filled_disks(1);
    let scrape = |name: &str, path: &str| {
        minreq::get(rig.process(name).metrics + path).send().unwrap().as_str().unwrap().to_owned()
    };
    let pages = [scrape("n1", ""), scrape("g1", ""), scrape("n1", "/cluster")].concat();

    let asked = [ALERTS, DASHBOARD, GUIDE].concat().replace('\\', "");
    let words = asked.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_');
    for name in words.filter(|word| word.starts_with("paddock_")).collect::<BTreeSet<_>>() {
        assert!(after(&pages, name).any(|rest| rest.starts_with([' ', '{'])), "nobody exports {name}");
    }
    for label in ["code", "state", "condition"] {
        for value in asked.split(&format!("{label}=\"")).skip(1).filter_map(|rest| rest.split('"').next()) {
            assert!(pages.contains(&format!("{label}=\"{value}\"")), "no series has {label}={value}");
        }
    }
    assert_eq!(after(&pages, "paddock_cluster_exception").count(), Exception::codes().count());

    let shows = |line: &str| until(line, || scrape("n1", "/cluster").lines().any(|it| it == line));
    rig.kill(&rig.zone("z2")).unwrap();
    shows(r#"paddock_cluster_exception{code="NODES_AWAY"} 1"#);
    rig.kill(&rig.zone("z3")).unwrap();
    shows("paddock_cluster_quorum 0");
}

#[test]
fn a_node_that_is_well_logs_nothing_under_load_and_can_log_as_json() {
    let rig = Rig::new();
    let mut disks = rig.filled_disks(2);
    rig.stop(&["n1"]).unwrap();
    let [program, arguments @ ..] = &rig.process("n1").command[..] else { unreachable!() };
    let mut node = Command::new(program);
    let log = fs::File::create(rig.process("n1").log).unwrap();
    let mut node = node.args(arguments).env("PADDOCK_LOG_FORMAT", "json").stderr(log).spawn().unwrap();
    rig.settle();

    let logs = || {
        rig.manifest().unwrap().processes().map(|it| fs::read_to_string(&it.log).unwrap()).collect::<Vec<_>>()
    };
    until("n1 has logged its return", || logs()[0].contains("this node is up"));
    let before = logs();
    let load = disks.start(&steady()).unwrap();
    (0..5).for_each(|_| keeps_writing(&load));
    load.stop().assert_clean();
    let after = logs();
    node.kill().and_then(|()| node.wait()).unwrap();

    assert_eq!(after, before);
    let lines: Vec<Value> = after[0].lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(
        lines.iter().any(|line| line["message"] == "this node is up" && line["epoch"].is_u64()),
        "{lines:?}"
    );
}

/// The rest of each line that begins so, apart from its indentation.
fn after<'a>(text: &'a str, start: &'a str) -> impl Iterator<Item = &'a str> {
    text.lines().filter_map(move |line| line.trim_start().strip_prefix(start))
}

#[track_caller]
fn promtool(arguments: &[&str]) {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../monitoring");
    succeed(Command::new("promtool").args(arguments).current_dir(folder));
}
