//! The alerts, the dashboard and the logs, against what a real cluster says.

use std::collections::BTreeSet;
use std::fs;
use std::net::SocketAddr;
use std::process::{Child, Command};

use paddock_dev::Process;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde_json::{Value, json};

use crate::documents::{GUIDE, RUNBOOKS};
use crate::rig::{Rig, keeps_writing, steady, succeed, until};

const ALERTS: &str = include_str!("../../../monitoring/alerts.yml");
const ALERT_TESTS: &str = include_str!("../../../monitoring/alerts.test.yml");
const SCRAPING: &str = include_str!("../../../monitoring/prometheus.yml");
const DASHBOARD: &str = include_str!("../../../monitoring/dashboard.json");

#[test]
fn every_alert_fires_in_its_test_and_names_a_runbook() {
    promtool(&["check", "config", "prometheus.yml"]);
    promtool(&["test", "rules", "alerts.test.yml"]);

    for alert in after(ALERTS, "- alert: ") {
        assert!(ALERT_TESTS.contains(&format!("\"{alert}\"")), "{alert} fires in no story");
    }
    let anchors: Vec<String> =
        after(RUNBOOKS, "## ").map(|title| title.to_lowercase().replace(' ', "-").replace('/', "")).collect();
    let runbooks: Vec<&str> = after(ALERTS, "runbook: runbooks.md#").collect();
    assert_eq!(runbooks.len(), after(ALERTS, "- alert: ").count());
    for runbook in runbooks {
        assert!(anchors.iter().any(|anchor| anchor == runbook), "there is no runbook {runbook}");
    }
}

#[test]
fn the_metrics_can_be_read_as_prometheus_s_classic_text() {
    let rig = crate::nbd::small_cluster(1);
    rig.filled_disks(1);
    let [node, gateway] = ["n1", "g1"].map(|name| rig.process(name).metrics);

    for url in [format!("{node}/cluster"), node, gateway] {
        let answer = minreq::get(&url).send().unwrap();
        assert_eq!(answer.status_code, 200);
        let page = rig.dir().join("page");
        fs::write(&page, answer.as_bytes()).unwrap();
        succeed(Command::new("promtool").args(["check", "metrics"]).stdin(fs::File::open(page).unwrap()));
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
fn a_real_prometheus_has_data_for_every_query_of_the_dashboard_while_a_node_is_away_under_load() {
    let rig = Rig::new();
    let mut disks = rig.filled_disks(2);
    let load = disks.start(&steady()).unwrap();
    let prometheus = Prometheus::scraping(&rig);
    rig.stop(&["n9"]).unwrap();

    let dashboard: Value = serde_json::from_str(DASHBOARD).unwrap();
    for panel in dashboard["panels"].as_array().unwrap() {
        for target in panel["targets"].as_array().unwrap() {
            // A fallback would answer for a series that is missing, and this cluster has no damaged block.
            let query = target["expr"].as_str().unwrap().replace("$__rate_interval", "10s");
            let query = query.replace(" or vector(4)", "").replace("[1h]) > 0", "[1h]) >= 0");
            let mut series = Vec::new();
            until(&format!("{query} has an answer"), || {
                series = prometheus.ask(&query);
                !series.is_empty() && series.iter().all(|each| each["value"][1] != "NaN")
            });
            if let Some(label) = target["legendFormat"].as_str().unwrap().strip_prefix("{{") {
                let label = label.trim_end_matches('}');
                assert!(series.iter().all(|each| each["metric"][label].is_string()), "{query}: {series:?}");
            }
        }
    }
    for query in
        ["(paddock_disk_used_bytes > 0) < paddock_disk_size_bytes", "paddock_disk_operations_per_second > 0"]
    {
        until(&format!("{query} holds for both disks"), || prometheus.ask(query).len() == 2);
    }
    load.stop().assert_clean();
}

#[test]
fn every_series_that_is_asked_for_exists_and_the_cluster_s_follow_its_faults() {
    let rig = Rig::new();
    let config = rig.dir().join("g1/gateway.toml");
    fs::write(&config, format!("disk_metrics = true\n{}", fs::read_to_string(&config).unwrap())).unwrap();
    rig.stop(&["g1"]).and_then(|()| rig.start(&["g1"])).unwrap();
    rig.await_service().unwrap();
    let _client = rig.filled_disks(1);
    let scrape = |name: &str, path: &str| {
        minreq::get(rig.process(name).metrics + path).send().unwrap().as_str().unwrap().to_owned()
    };
    until("the disk has figures", || scrape("g1", "").contains(r#"paddock_disk_writes_total{disk="vm-1""#));
    let pages = [scrape("n1", ""), scrape("g1", ""), scrape("n1", "/cluster")].concat();

    let asked = [ALERTS, DASHBOARD, GUIDE, RUNBOOKS].concat().replace('\\', "");
    let words = asked.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_');
    for name in words.filter(|word| word.starts_with("paddock_")).collect::<BTreeSet<_>>() {
        assert!(after(&pages, name).any(|rest| rest.starts_with([' ', '{'])), "nobody exports {name}");
    }
    for label in ["code", "state", "condition"] {
        for value in asked.split(&format!("{label}=\"")).skip(1).filter_map(|rest| rest.split('"').next()) {
            assert!(pages.contains(&format!("{label}=\"{value}\"")), "no series has {label}={value}");
        }
    }
    assert_eq!(
        after(&pages, "paddock_cluster_exception").count(),
        paddock_admin_server::exception_codes().count()
    );

    let shows = |line: &str| until(line, || scrape("n1", "/cluster").lines().any(|it| it == line));
    rig.kill(&rig.zone("z2")).unwrap();
    shows(r#"paddock_cluster_exception{code="NODES_AWAY"} 1"#);
    rig.kill(&rig.zone("z3")).unwrap();
    shows("paddock_cluster_quorum 0");
}

#[test]
fn a_node_that_is_healthy_logs_nothing_under_load_and_can_log_as_json() {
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
    for _ in 0..5 {
        keeps_writing(&load);
    }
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

/// A server with the configuration that the package ships, but for its addresses and its pace.
struct Prometheus {
    server: Child,
    address: SocketAddr,
}

impl Prometheus {
    fn scraping(rig: &Rig) -> Self {
        let manifest = rig.manifest().unwrap();
        let targets = |processes: &mut dyn Iterator<Item = &Process>| {
            json!(Vec::from_iter(processes.map(|process| process.metrics.split('/').nth(2)))).to_string()
        };
        let examples = r#"["10.0.0.1:7401", "10.0.0.2:7401", "10.0.0.3:7401"]"#;
        let config = SCRAPING
            .replacen(examples, &targets(&mut manifest.processes()), 1)
            .replacen(examples, &targets(&mut manifest.processes().take(3)), 1)
            .replace("## ", "")
            .replace("10.0.0.1:7400", &rig.member("n1").address)
            .replace(" 1m", " 1s")
            .replace("15s", "1s");
        fs::write(rig.dir().join("prometheus.yml"), config).unwrap();
        fs::write(rig.dir().join("alerts.yml"), ALERTS).unwrap();
        let address = SocketAddr::from((rig.process("g1").address, 9090));
        let mut command = Command::new("setpriv");
        command.args([
            "--pdeathsig",
            "KILL",
            "prometheus",
            "--config.file=prometheus.yml",
            "--log.level=error",
        ]);
        command.args(["--storage.tsdb.path=series", &format!("--web.listen-address={address}")]);
        Self { server: command.current_dir(rig.dir()).spawn().unwrap(), address }
    }

    fn ask(&self, query: &str) -> Vec<Value> {
        let query = utf8_percent_encode(query, NON_ALPHANUMERIC);
        let answer = minreq::get(format!("http://{}/api/v1/query?query={query}", self.address)).send().ok();
        let answer = answer.and_then(|answer| serde_json::from_slice::<Value>(answer.as_bytes()).ok());
        answer.and_then(|answer| answer["data"]["result"].as_array().cloned()).unwrap_or_default()
    }
}

impl Drop for Prometheus {
    fn drop(&mut self) {
        _ = self.server.kill().and_then(|()| self.server.wait());
    }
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
