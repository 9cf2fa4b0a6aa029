//! The web page, as a real browser shows it.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::time::{Duration, SystemTime};

use paddock_admin_types::NewDisk;
use paddock_dev::{Fault, Options};
use serde_json::Value;

use crate::rig::{Rig, keeps_writing, options, steady, succeed, until};

#[test]
fn the_page_shows_a_zone_that_is_away_the_busy_disks_and_then_the_stalled_ones() {
    let rig = Rig::new();
    let mut disks = rig.filled_disks(2);
    let load = disks.start(&steady()).unwrap();
    let link = rig.run("web --node n1");

    rig.stop(&rig.zone("z2")).unwrap();
    keeps_writing(&load);
    until("the guests' traffic is heard", || overview(&link).1["guests"]["busiest"][1].is_object());
    let page = in_a_browser(&rig, &link);
    for shown in
        ["Every disk is served", "NODES_AWAY", "3 nodes in z2", "of grace", "shut down", "vm-1", "<canvas"]
    {
        assert!(page.contains(shown), "no {shown:?} in {page}");
    }
    assert_eq!(page.matches(r#"<button class="node away"#).count(), 3, "{page}");
    assert_eq!(page.matches(r#"<button class="node up"#).count(), 6, "{page}");

    rig.start(&rig.zone("z2")).unwrap();
    rig.settle();
    let mut replicas = rig.replicas("vm-1", 0);
    replicas.retain(|replica| !rig.zone("z1").contains(replica));
    rig.stop(&replicas).unwrap();
    until("a guest is heard to wait", || overview(&link).1["guests"]["waiting"][0].is_object());
    let page = in_a_browser(&rig, &link);
    assert!(page.contains("DISKS_STALLED") && page.contains("waiting for"), "{page}");

    rig.start(&replicas).unwrap();
    keeps_writing(&load);
    load.stop().assert_clean();
}

#[test]
fn a_disk_s_page_says_why_it_was_slow_even_after_every_node_has_rebooted() {
    let rig = Rig::with(&Options { nodes: 3, ..options() });
    rig.run("disk create vm 4M");
    rig.run("disk label vm owner=<b>Ada</b>");
    rig.run("disk snapshot vm monday");
    let (mut guest, link) = (rig.client("vm"), rig.run("web --node n1"));
    let history = || data(&link, "history?disk=vm").1;
    let has_stall = || {
        let steps = history()["steps"].as_array().cloned().unwrap_or_default();
        steps.iter().any(|step| step["io"]["longest"].as_f64() > Some(1.0))
    };
    guest.write(0, b"monday").unwrap();
    rig.stop(&["n2", "n3"]).unwrap();
    guest.timeout = Duration::from_millis(1500);
    guest.write(0, b"tuesday").unwrap_err();
    rig.start(&["n2", "n3"]).unwrap();
    guest.timeout = Duration::from_secs(120);
    guest.wait().unwrap();
    rig.settle();
    until("the stall is on record", has_stall);

    for node in ["n1", "n2", "n3"] {
        rig.stop(&[node]).unwrap();
        rig.start(&[node]).unwrap();
        rig.settle();
        // The collectors have caught up once they have heard of a later write.
        let writes = || {
            let steps = history()["steps"].as_array().cloned().unwrap_or_default();
            steps
                .iter()
                .rfind(|step| step["io"]["writes"].as_f64() > Some(0.0))
                .and_then(|it| it["time"].as_u64())
        };
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
        until("a later write is on record", || guest.write(0, b"later").is_ok() && writes() >= Some(now));
    }

    assert!(has_stall());
    let page = in_a_browser(&rig, &link.replace('#', "?disk=vm&span=minutes#"));
    let findings = page.split(r#"<ul id="findings""#).nth(1).unwrap().split("</ul>").next().unwrap();
    assert!(findings.contains("A request waited") && findings.contains("shut down"), "{findings}");
    for shown in ["owner=&lt;b&gt;Ada", ">monday<", "> in z2<", ">g1<", "<canvas"] {
        assert!(page.contains(shown), "no {shown:?} in {page}");
    }
    assert!(!page.contains("levelling"), "{page}");
    assert!(data(&link, "history?span=day").1["steps"][287]["io"].is_object());
    let page = in_a_browser(&rig, &link.replace('#', "?disk=<i>#"));
    assert!(page.contains("There is no disk named &lt;i&gt;."), "{page}");
    assert_eq!(data(&link.replace('#', "#x"), "history?disk=vm").0, 401);
}

#[test]
fn the_page_names_a_failed_drive_with_its_path_as_text_and_marks_its_node() {
    let rig = Rig::with(&Options { nodes: 3, ..options() });
    let folder = rig.dir().join("<i>bay");
    std::fs::create_dir(&folder).unwrap();
    rig.run(&format!("drive add n2 {} --capacity 1G --wait", folder.display()));
    rig.fail_drive("n2/2", Some(Fault::Errors)).unwrap();
    rig.until_status("the idle drive is missed", |status| status.drives.failed == 1);

    let page = in_a_browser(&rig, &rig.run("web --node n1"));

    let (_, list) = page.split_once(r#"<ul id="failed-drives">"#).unwrap();
    assert!(list.contains("n2/2") && list.contains("/&lt;i&gt;bay/store"), "{page}");
    assert_eq!(page.matches("1 failed drive").count(), 1, "{page}");
}

#[test]
fn each_table_is_searched_and_paged_and_shows_users_text_as_text() {
    let rig = Rig::with(&Options { nodes: 3, drives: 3.try_into().unwrap(), ..crate::rig::options() });
    rig.admin()
        .create_disks(&Vec::from_iter((100..220).map(|n| NewDisk::new(format!("vm-{n}"), 1 << 30))))
        .unwrap();
    rig.run("disk label vm-207 owner=<b>Ada</b>");
    rig.client("vm-207").write(0, &vec![1; 3 << 20]).unwrap();
    rig.settle();
    rig.fail_drive("n2/3", Some(Fault::Errors)).unwrap();
    rig.until_status("the drive has failed", |status| status.drives.failed == 1);
    let link = rig.run("web --node n1");

    for (query, count, shown) in [
        ("name=disks", 50, r#"href="?disk=vm-149">vm-149<"#),
        ("name=disks&page=2", 20, "vm-219"),
        ("name=disks&search=VM+ada", 1, "owner=&lt;b&gt;Ada"),
        ("name=disks&search=vm-207", 1, ">3 MiB<"),
        ("name=hosts", 4, ">g1<"),
        ("name=hosts&search=z2", 1, ">n2<"),
        ("name=drives", 9, ">n3/3<"),
        ("name=drives&search=failed", 1, ">n2/3<"),
        ("name=audit&search=label", 1, "disk label vm-207"),
    ] {
        let page = in_a_browser(&rig, &link.replace('#', &format!("?{query}#")));
        let rows = page.split("</thead>").nth(1).unwrap().split("</tbody>").next().unwrap();
        assert!(rows.matches("<tr").count() == count && rows.contains(shown), "{query}: {rows}");
    }
    let (site, _) = link.split_once('#').unwrap();
    assert_eq!(minreq::get(format!("{site}table?name=disks")).send().unwrap().status_code, 401);
}

#[test]
fn without_a_good_token_the_page_names_nothing_and_with_one_it_changes_nothing() {
    let rig = Rig::new();
    rig.run("disk create payroll 1G");
    let link = rig.run("web --node n1");
    let (site, token) = link.trim().split_once('#').unwrap();

    let page = in_a_browser(&rig, site);
    assert!(page.contains("needs a web token") && !page.contains("n1"), "{page}");
    assert_eq!(overview(&rig.run("web --expires 0s")).0, 401);
    let elsewhere = rig.process("n9").metrics.replace("metrics", &format!("#{token}"));
    assert_eq!(overview(&elsewhere).1["from"], "n9");
    let removal = minreq::delete(format!("{site}v1/disks/payroll"));
    assert_eq!(
        removal.with_header("authorization", format!("Bearer {token}")).send().unwrap().status_code,
        405
    );

    // Revoking cuts the connection that asked for it, so the command may never hear its answer.
    let mut revoking = rig.command("credential revoke admin admin --yes").spawn().unwrap();
    until("the token is refused", || overview(&link).0 == 401);
    revoking.kill().and_then(|()| revoking.wait()).unwrap();
}

#[test]
fn a_relay_shows_the_page_to_the_bearer_of_its_link_and_outlives_the_node_that_it_asks() {
    let rig = Rig::new();
    let mut relay = rig.command("web --port 0 --expires 5m").stdout(Stdio::piped()).spawn().unwrap();
    let link = BufReader::new(relay.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let (site, _) = link.split_once('#').unwrap();

    let (stranger, first) = (overview(&format!("{site}#1234")).0, overview(&link).1["from"].clone());
    rig.pause(&[first.as_str().unwrap()]).unwrap();
    until("the relay hears of it from another", || overview(&link).1["status"]["nodes"]["away"] == 1);
    let page = in_a_browser(&rig, &link.replace('#', "?name=hosts&search=away#"));
    relay.kill().and_then(|()| relay.wait()).unwrap();

    assert_eq!(stranger, 401);
    assert!(page.contains("NODES_AWAY") && page.contains(">1 to 1<"), "{page}");
}

#[test]
fn the_page_does_not_send_its_token_to_what_may_be_another_machine() {
    let rig = Rig::new();
    let address = rig.process("n1").address.to_string();
    let link = rig.run("web --node n1").replace(&address, "elsewhere.test");

    let page = browse(&rig, &link, &format!("MAP elsewhere.test {address}"));

    assert!(page.contains("without encryption") && !page.contains("n1"), "{page}");
}

fn overview(link: &str) -> (i32, Value) {
    data(link, "overview")
}

/// What the page's script would be answered.
fn data(link: &str, path: &str) -> (i32, Value) {
    let (site, token) = link.trim().split_once('#').unwrap();
    let request =
        minreq::get(format!("{site}{path}")).with_header("authorization", format!("Bearer {token}"));
    let response = request.send().unwrap();
    (response.status_code, serde_json::from_slice(response.as_bytes()).unwrap())
}

fn in_a_browser(rig: &Rig, link: &str) -> String {
    browse(rig, link, "EXCLUDE 127.*")
}

/// The document, once the script has run. The browser's clock stands still while it awaits an answer.
fn browse(rig: &Rig, link: &str, host_rule: &str) -> String {
    let mut chromium = Command::new("chromium");
    chromium.args([
        "--headless",
        "--no-sandbox",
        "--no-proxy-server",
        "--virtual-time-budget=1500",
        "--dump-dom",
    ]);
    chromium.args([
        "--disable-background-networking",
        &format!("--host-resolver-rules={host_rule}, MAP * ~NOTFOUND"),
    ]);
    succeed(chromium.env("HOME", rig.dir()).arg(link.trim()))
}
