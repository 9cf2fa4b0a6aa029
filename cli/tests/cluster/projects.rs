//! Read-only credentials, projects and quotas.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use paddock_admin_types::{
    AuditEntry, Disk, IssuedAttachment, ListedCredential, ListedToken, Project, Status, Token,
};
use paddock_dev::Options;
use paddock_known_issue::expect_failure;
use paddock_load::Client;
use paddock_membership::Format;
use serde::de::DeserializeOwned;

use crate::api::Api;
use crate::rig::{self, Rig, succeed};

/// An admin who has joined with a limited token.
struct Limited<'a> {
    rig: &'a Rig,
    config: PathBuf,
}

impl<'a> Limited<'a> {
    fn join(rig: &'a Rig, name: &str, limits: &str) -> Self {
        let this = Self { rig, config: rig.dir().join(name).join("admin.toml") };
        let mut maker = rig
            .command(&format!("token create --role admin {limits}"))
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        succeed(
            this.command(&format!("join admin --name {name} --dir {}", rig.dir().join(name).display()))
                .stdin(maker.stdout.take().unwrap()),
        );
        assert!(maker.wait().unwrap().success());
        this
    }

    fn command(&self, line: &str) -> Command {
        let mut command = self.rig.command(line);
        command.env("PADDOCK_CONFIG", &self.config);
        command
    }

    #[track_caller]
    fn json<T: DeserializeOwned>(&self, line: &str) -> T {
        serde_json::from_str(&succeed(self.command(line).arg("--json"))).unwrap()
    }

    #[track_caller]
    fn run(&self, line: &str) {
        succeed(&mut self.command(line));
    }

    #[track_caller]
    fn is_refused(&self, code: &str, lines: &[&str]) {
        for line in lines {
            assert_refused(self.command(line), code);
        }
    }
}

#[track_caller]
fn assert_refused(mut command: Command, code: &str) {
    let output = command.arg("--json").output().unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(!output.status.success() && said.contains(&format!("\"{code}\"")), "{command:?}: {said}");
}

fn small() -> Rig {
    Rig::with(&Options { nodes: 3, ..rig::options() })
}

const CLUSTER_COMMANDS: [&str; 7] = [
    "recovery pause",
    "maintenance begin n1",
    "gateway evict g1 --yes",
    "token create --role admin",
    "token withdraw --all",
    "credential revoke node n1 --yes",
    "project quota shop none",
];

#[test]
fn a_read_only_credential_sees_everything_and_changes_nothing_even_once_renewed() {
    let rig = small();
    rig.run("disk create web 16M");
    let monitor = Limited::join(&rig, "monitor", "--read-only");
    let file = monitor.config.with_file_name("admin.pem");
    monitor.run(&format!("credential renew {} --issuer {}", file.display(), rig.member("n1").address));

    for line in
        ["status", "wait", "disk list", "disk info web", "node list", "gateway list", "audit", "token list"]
    {
        monitor.run(line);
    }
    monitor.is_refused("forbidden", &CLUSTER_COMMANDS);
    monitor
        .is_refused("forbidden", &["disk create other 1M", "disk snapshot web s", "disk remove web --yes"]);

    let last = rig.json::<Vec<AuditEntry>>("audit").pop().unwrap();
    assert!(
        last.who == "admin monitor" && last.command.contains("web") && last.outcome.contains("read-only")
    );
    assert_eq!(rig.admin().disks().unwrap().len(), 1);
}

#[test]
fn a_project_s_credential_has_its_own_disks_and_no_others() {
    let rig = small();
    rig.run("disk create secret 16M --label project=bank --label tier=gold");
    rig.run("disk snapshot secret monday");
    rig.run("disk create secret-old 16M");
    rig.run("disk remove secret-old --yes");
    let token = rig.issue("secret --host g1").attachment.token.unwrap();
    let by_id = format!("disk info secret:{}", rig.admin().disk("secret").unwrap().id);
    let shop = Limited::join(&rig, "shop-script", "--project shop");

    for line in [
        "disk create web 16M --label tier=gold",
        "disk snapshot --all tuesday",
        "disk clone web@tuesday copy",
        "disk grow copy 32M",
        "disk remove copy --yes",
        "trash restore copy",
        "attachment create web --host g1",
    ] {
        shop.run(line);
    }

    let disks: Vec<Disk> = shop.json("disk list");
    assert!(
        disks.iter().map(|it| (&*it.name, &*it.labels["project"])).eq([("copy", "shop"), ("web", "shop")])
    );
    for line in ["disk list --label tier=gold", "attachment list", "trash list", "project list", "status"] {
        let answer = shop.json::<serde_json::Value>(line).to_string();
        assert!(!answer.contains("secret") && !answer.contains("bank"), "{line}: {answer}");
    }
    shop.is_refused(
        "no_such_disk",
        &[
            &by_id,
            "disk remove secret --yes",
            "disk snapshot web secret friday",
            "disk clone secret@monday loot",
            "trash restore secret-old",
        ],
    );
    shop.is_refused("forbidden", &CLUSTER_COMMANDS);
    shop.is_refused(
        "forbidden",
        &[
            &format!("attachment remove {token}"),
            "disk create gift 1M --label project=bank",
            "disk label web project=bank",
            "gateway list",
            "audit",
        ],
    );
    assert_eq!(rig.admin().disk("secret").unwrap().snapshots.len(), 1);
    rig.run("recovery pause");
    assert!(!rig.status().exceptions.is_empty() && shop.json::<Status>("status").exceptions.is_empty());
}

#[test]
fn no_way_of_adding_bytes_passes_a_quota() {
    let rig = small();
    let shop = Limited::join(&rig, "shop-script", "--project shop");
    shop.run("disk create old 16M");
    shop.run("disk remove old --yes");
    shop.run("disk create web 16M");
    rig.run("disk create stranger 16M");
    let image = rig.dir().join("image.raw");
    fs::write(&image, vec![1; 9 << 20]).unwrap();

    rig.run("project quota shop 24M");

    shop.is_refused(
        "over_quota",
        &["disk create more 9M", "disk grow web 25M", "disk clone web more", "trash restore old"],
    );
    assert_refused(rig.command("disk label stranger project=shop"), "over_quota");
    assert_refused(
        rig.command(&format!("disk import --raw {} more --label project=shop", image.display())),
        "over_quota",
    );
    shop.is_refused("over_quota", &["disk create fits 8M", "disk snapshot web more"]);
    rig.run("disk create fits 8M --label project=shop");
    let full = Project {
        trusted_gateways: Vec::new(),
        pool_quotas: Vec::new(),
        name: "shop".into(),
        disks: 2,
        provisioned_bytes: 24 << 20,
        footprint_bytes: 40 << 20,
        quota_bytes: Some(24 << 20),
    };
    assert_eq!(shop.json::<Vec<Project>>("project list"), [full]);

    rig.run("project quota shop 1M");
    rig.run("disk snapshot web still-works");
    shop.run("disk remove fits --yes");
    rig.run("project quota shop none");
    shop.run("trash restore old");
}

#[test]
fn a_late_repeat_of_a_night_makes_no_room_in_the_quota_again() {
    let rig = small();
    let shop = Limited::join(&rig, "shop-script", "--project shop");
    shop.run("disk create web 16M");
    let api = Api::new(&shop.config.with_file_name("admin.pem"), rig.member("n1").address.parse().unwrap());

    let mut keys = std::collections::BTreeMap::new();

    // The quota is too small for night 9.
    for (night, quota, status) in [
        (1, 48, 200),
        (2, 48, 200),
        (9, 32, 409),
        (3, 48, 200),
        (4, 48, 200),
        (5, 48, 200),
        (3, 48, 200),
        (9, 48, 409),
    ] {
        rig.run(&format!("project quota shop {quota}M"));
        let batch = format!(r#"{{"groups": [["web"]], "name": "night-{night}", "keep": 2}}"#);
        let key = keys.entry(night).or_insert_with(|| api.key(&night.to_string()));
        assert_eq!(api.call("POST /snapshot-batches", &[key], &batch).0, status);
    }

    assert!(rig.admin().disk("web").unwrap().snapshots.iter().map(|it| &it.name).eq(["night-4", "night-5"]));
}

#[test]
fn a_reader_of_an_old_night_costs_only_its_own_disk_the_new_one_in_a_full_quota() {
    let rig = small();
    let shop = Limited::join(&rig, "shop-script", "--project shop");
    for line in ["create read 16M", "create other 16M", "snapshot --all night-1", "snapshot --all night-2"] {
        shop.run(&format!("disk {line}"));
    }
    rig.run("project quota shop 96M");
    rig.run("disk attach read --to g1");
    let _reader = rig.client("read@night-1");

    shop.is_refused("over_quota", &["disk snapshot --all night-3 --keep 2"]);

    for (disk, nights) in [("read", ["night-1", "night-2"]), ("other", ["night-2", "night-3"])] {
        assert!(rig.admin().disk(disk).unwrap().snapshots.iter().map(|it| &it.name).eq(nights), "{disk}");
    }
}

#[test]
fn a_nightly_job_makes_room_in_a_full_quota_but_removes_nothing_in_vain() {
    let rig = small();
    let shop = Limited::join(&rig, "shop-script", "--project shop");
    shop.run("disk create web 16M");
    rig.run("project quota shop 48M");

    for night in 1..=4 {
        shop.run(&format!("disk snapshot --all night-{night} --keep 2"));
    }
    rig.run("project quota shop 32M");
    shop.is_refused("over_quota", &["disk snapshot --all night-5 --keep 2"]);

    assert!(rig.admin().disk("web").unwrap().snapshots.iter().map(|it| &it.name).eq(["night-3", "night-4"]));
}

#[test]
fn a_nightly_job_makes_room_in_a_pool_s_full_quota_but_removes_nothing_in_vain() {
    let rig = small();
    let shop = Limited::join(&rig, "shop-script", "--project shop");
    shop.run("disk create web 16M");
    rig.run("project quota shop 48M --pool default");

    (1..=4).for_each(|night| shop.run(&format!("disk snapshot web night-{night} --keep 2")));
    rig.run("project quota shop 1G");
    rig.run("project quota shop 32M --pool default");
    shop.is_refused("over_quota", &["disk snapshot web night-5 --keep 2"]);

    assert!(rig.admin().disk("web").unwrap().snapshots.iter().map(|it| &it.name).eq(["night-3", "night-4"]));
}

#[test]
fn a_nightly_job_goes_on_in_a_full_quota_after_a_roll_back() {
    let rig = small();
    let shop = Limited::join(&rig, "shop-script", "--project shop");
    shop.run("disk create web 16M");
    rig.run("project quota shop 64M");
    let job = |night| format!("disk snapshot web night-{night} --keep 3");
    (1..=3).for_each(|night| shop.run(&job(night)));
    shop.run("disk roll-back web@night-2 --yes");
    shop.run(&job(4));

    let fifth = shop.command(&job(5)).arg("--json").output().unwrap();

    expect_failure("over_quota", || assert!(fifth.status.success(), "{fifth:?}"));
    shop.run("disk remove web@night-3 --yes");
    (5..=7).for_each(|night| shop.run(&job(night)));
}

#[test]
fn an_admin_keeps_its_limit_when_it_gets_a_new_key() {
    let rig = small();
    let shop = Limited::join(&rig, "shop-script", "--project shop");
    let (own, authority) = (shop.config.with_file_name("admin.pem"), rig.dir().join("authority.pem"));
    let issue = |name: &str, file: &Path| {
        let mut command = rig.command(&format!("--json credential issue admin {name}"));
        command.arg(file).arg("--authority").arg(&authority);
        command
    };
    let is_limited = |command: &mut Command| succeed(command).contains(r#""shop""#);

    let mut maker =
        rig.command("token create --role admin --name shop-script").stdout(Stdio::piped()).spawn().unwrap();
    assert!(is_limited(
        rig.command("--json credential replace").arg(&own).stdin(maker.stdout.take().unwrap())
    ));
    assert!(maker.wait().unwrap().success());
    assert!(is_limited(&mut issue("shop-script", &rig.dir().join("new.pem"))));
    assert!(is_limited(issue("shop-script", &own).env("PADDOCK_CONFIG", "/nonexistent")));
    assert!(is_limited(issue("shop-script", &rig.dir().join("new.pem")).arg("--read-only")));
    assert!(!is_limited(&mut issue("operator", &rig.dir().join("operator.pem"))));
    let listed = rig.run("credential list");
    paddock_known_issue::expect_failure("own credential is listed", || {
        assert!(!listed.contains("authority"), "the command's own credential is listed");
    });
}

#[test]
fn a_new_key_has_the_limit_of_the_latest_credential_through_the_command_and_the_api() {
    let rig = Rig::with(&Options { nodes: 3, hold_format: Some(Format::FOURTH), ..rig::options() });
    let projects_of_tokens =
        || Vec::from_iter(rig.admin().tokens().unwrap().into_iter().map(|it| it.project));
    Limited::join(&rig, "deploy", "");
    fs::remove_dir_all(rig.dir().join("deploy")).unwrap();
    Limited::join(&rig, "deploy", "--name deploy --project shop");

    rig.run("token create --role admin --name deploy");
    assert_eq!(projects_of_tokens().pop().unwrap().as_deref(), Some("shop"));

    rig.let_the_format_rise();
    let api = Api::new(&rig.dir().join("admin.pem"), rig.member("n1").address.parse().unwrap());
    let (_, made) =
        api.call("POST /tokens", &[], r#"{"role": "admin", "name": "deploy", "lasts_seconds": 60}"#);
    let token: paddock_credentials::Token = made["token"].as_str().unwrap().parse().unwrap();
    assert_eq!(token.invitation.scope.project.as_deref(), Some("shop"));
}

#[test]
fn a_disk_that_is_made_if_absent_is_not_taken_from_a_project_and_oversized_requests_reach_no_log() {
    let rig = small();
    let shop = Limited::join(&rig, "shop-script", "--project shop");
    shop.run("disk create db 16M");

    assert_refused(rig.command("disk create db 16M --if-absent"), "disk_exists");
    rig.run("disk create db 16M --if-absent --label project=shop");
    shop.run("disk create db 16M --if-absent");

    let removals = String::from_iter((0..65).map(|key| format!(" --remove k{key}")));
    let pool = "x".repeat(2000);
    shop.is_refused(
        "too_large",
        &[&format!("disk label db{removals}"), &format!("disk create web 1M --pool {pool}")],
    );
    assert!(!rig.run("audit").contains("web"));
}

#[test]
fn a_project_s_clone_is_private_and_inherits_no_limits() {
    let rig = small();
    rig.run("disk create web 16M --label project=shop");
    rig.run("disk limit web --operations 100");

    let shop = Limited::join(&rig, "shop-script", "--project shop");
    for line in ["clone web first", "snapshot first now", "clone first@now copy"] {
        shop.run(&format!("disk {line}"));
    }
    rig.run("disk clone web of-the-operator");

    let limit = |name| rig.admin().disk(name).unwrap().limits.operations_per_second;
    assert_eq!([limit("first"), limit("copy"), limit("of-the-operator")], [None; 3]);
    assert!(rig.admin().disk("first").unwrap().private);
}

#[test]
fn neither_a_repeat_nor_a_clone_shows_a_project_the_disk_of_another() {
    let rig = small();
    let shop = Limited::join(&rig, "shop-script", "--project shop");
    let api = Api::new(&shop.config.with_file_name("admin.pem"), rig.member("n1").address.parse().unwrap());
    let key = api.key("1");
    let create = || api.call("POST /disks", &[&key], r#"{"name": "web", "size": 1048576}"#);
    assert_eq!(create().0, 200);

    rig.run("disk label web project=bank");
    rig.run("disk rename web secret");
    rig.run("disk snapshot secret secret-plan");
    rig.run("disk clone secret@secret-plan gift --label project=shop");

    assert_eq!(create().1["code"], "forgotten");
    let origin = shop.json::<Vec<Disk>>("disk list").remove(0).clone_of.unwrap();
    assert!(!origin.contains("secret"), "{origin}");
}

#[test]
fn a_project_can_lower_the_limits_that_an_operator_set_and_cannot_lift_them() {
    let rig = small();
    let shop = Limited::join(&rig, "shop-script", "--project shop");
    shop.run("disk create web 16M");
    let limit = |how: &str| shop.json::<Disk>(&format!("disk limit web {how}")).limits.operations_per_second;
    rig.run("disk limit web --operations 100");

    assert_eq!(limit("--operations 50"), Some(50));
    for how in ["--operations 200", "--none", "--bytes 1M"] {
        assert_eq!(limit(how), Some(100), "{how}");
    }

    rig.run("disk limit web --none");
    assert_eq!(limit("--operations 200"), Some(200));
    assert_eq!(limit("--none"), None);
}

#[test]
fn an_absent_gateway_whose_last_credential_was_revoked_by_its_serial_gets_no_token() {
    let rig = small();
    rig.run("disk create web 16M");
    rig.stop(&["g1"]).unwrap();
    let later: Token = rig.json("token create --role gateway --name hv-1");
    rig.run(&format!("credential revoke gateway g1 --through {} --force --yes", later.serial));

    assert_refused(rig.command("attachment create web --host g1"), "host_revoked");
}

#[test]
fn a_running_gateway_whose_last_credential_was_revoked_by_its_serial_gets_no_token() {
    let rig = small();
    rig.run("disk create web 16M");
    let later: Token = rig.json("token create --role gateway --name hv-1");
    rig.run(&format!("credential revoke gateway g1 --through {} --force --yes", later.serial));

    assert_refused(rig.command("attachment create web --host g1"), "host_revoked");
}

#[test]
fn a_project_does_not_learn_the_name_of_another_s_disk() {
    let rig = small();
    rig.run("disk create merger 16M --label project=bank");
    let shop = Limited::join(&rig, "shop-script", "--project shop");

    let is_free = shop.command("disk create merger 16M").output().unwrap().status.success();

    expect_failure("the name shows", || assert!(is_free, "the name shows"));
}

#[test]
fn a_client_of_a_gateway_that_two_projects_trust_opens_the_disks_of_only_one() {
    let rig = small();
    let clients = ["shop", "bank"].map(|project| {
        let admin = Limited::join(&rig, project, &format!("--project {project}"));
        admin.run("project trust g1");
        admin.run(&format!("disk create {project} 16M"));
        Client::open(&rig.uri(project), rig::WAIT_TIMEOUT)
    });

    expect_failure("it has both", || assert!(clients.iter().any(Result::is_err), "it has both"));
}

#[test]
fn a_revoked_gateway_gets_no_token_that_would_keep_the_disk_from_other_hosts() {
    let rig = small();
    rig.run("disk create web 16M");
    rig.run("credential revoke gateway g1 --yes");

    assert_refused(rig.command("attachment create web --host g1"), "host_revoked");

    rig.run("attachment create web --host n1");
}

#[test]
fn a_project_s_disk_cannot_be_opened_at_a_gateway_that_it_was_never_given_to() {
    let rig = small();
    let shop = Limited::join(&rig, "shop-script", "--project shop");
    for line in ["disk create web 16M", "disk snapshot web monday", "disk clone web@monday copy"] {
        shop.run(line);
    }
    let open = |export: &str| Client::open(&rig.uri(export), rig::WAIT_TIMEOUT);
    let assert_is_closed = |export| {
        let refusal = open(export).err().expect("any gateway can open the disk").to_string();
        assert!(refusal.contains("project trust g1"), "{refusal}");
    };
    rig.run("project trust g1 --project bank");
    shop.is_refused("forbidden", &["project distrust g1 --project bank"]);
    for export in ["web", "web@monday", "copy"] {
        assert_is_closed(export);
    }

    assert_eq!(shop.json::<Project>("project trust g1").trusted_gateways, ["g1"]);
    rig::until("the gateway has heard", || open("web@monday").is_ok());
    let mut guest = open("web").unwrap();

    shop.run("project distrust g1");
    rig::until("the gateway has heard", || open("copy").is_err());
    assert_is_closed("copy");
    guest.write(0, b"a running guest keeps its disk").unwrap();
    assert!(succeed(&mut shop.command("disk take-over web --yes")).contains("that its project trusts"));
}

#[test]
fn a_host_with_only_a_read_only_token_reads_a_private_disk_without_ever_attaching_it() {
    let rig = Rig::with(&Options { nodes: 3, gateways: 2, ..rig::options() });
    Limited::join(&rig, "shop-script", "--project shop").run("disk create web 16M");
    let (open, disk) = (crate::tokens::open, || rig.admin().disk("web").unwrap());
    let issued = rig.issue("web --host g1 --read-only --label reader");
    for (byte, host) in [(1, "g2"), (2, "g1"), (3, "g2")] {
        let mut earlier = open(&issued).unwrap();
        let token = rig.issue(&format!("web --host {host}"));
        let mut writer = open(&token).unwrap();
        writer.write(0, &[byte]).unwrap();
        assert_eq!(earlier.read(0, 1).ok(), (host == "g1").then(|| vec![byte]));
        // This leaves the disk unclean, which a node must mend.
        rig.withdraw(&token);
        drop((earlier, writer));

        let mut reader = open(&issued).unwrap();
        assert_eq!(reader.read(0, 1).unwrap(), [byte]);
        rig::until("the disk is clean", || !disk().unclean);
        rig.run(&format!("disk snapshot web {byte}"));
        assert_eq!(reader.read(0, 1).unwrap(), [byte]);
    }

    let generation = disk().generation;
    rig.kill(&["g1", "n3"]).unwrap();
    rig.start(&["g1"]).unwrap();
    rig::until("the gateway is back", || open(&issued).is_ok());
    assert_eq!(open(&issued).unwrap().read(0, 1).unwrap(), [3]);
    assert_eq!(disk().generation, generation, "the host has attached the disk, and so could write it");
}

#[test]
fn a_token_opens_a_private_disk_or_snapshot_at_a_gateway_that_is_not_trusted() {
    let rig = small();
    let shop = Limited::join(&rig, "shop-script", "--project shop");
    let with_token = |export: &str, work: &dyn Fn(&mut Client)| {
        let issued: IssuedAttachment = shop.json(&format!("attachment create {export} --host g1"));
        work(&mut Client::open(&rig.uri(&issued.export), rig::WAIT_TIMEOUT).unwrap());
        rig.admin().remove_attachment(&issued.attachment.token.unwrap()).unwrap();
    };
    shop.run("disk create image 16M");
    with_token("image", &|it| it.write(0, b"base").unwrap());
    shop.run("disk clone image web");
    for (offset, day) in [(4096, "mon."), (8192, "tue.")] {
        with_token("web", &|it| it.write(offset, day.as_bytes()).unwrap());
        shop.run(&format!("disk snapshot web {}", &day[..3]));
    }

    with_token("web@tue", &|it| {
        assert_eq!([0, 4096, 8192].map(|at| it.read(at, 4).unwrap()).concat(), b"basemon.tue.");
        shop.run("disk remove web@mon --yes");
        assert_eq!([0, 4096, 8192].map(|at| it.read(at, 4).unwrap()).concat(), b"basemon.tue.");
    });
}

#[test]
fn credentials_and_live_tokens_are_listed_with_their_limits() {
    let rig = small();
    Limited::join(&rig, "billing", "--project shop --read-only");
    rig.run("token withdraw --all");
    let token: Token = rig.json("token create --role gateway --name hv-1");
    rig.run("credential revoke admin billing --yes");

    let tokens: Vec<ListedToken> = rig.json("token list");
    let credentials: Vec<ListedCredential> = rig.json("credential list");

    assert!(tokens.iter().map(|it| (it.serial, it.name.as_deref())).eq([(token.serial, Some("hv-1"))]));
    let limited =
        Vec::from_iter(credentials.iter().filter(|it| it.revoked || it.read_only || it.project.is_some()));
    assert!(
        matches!(limited[..], [it] if it.name == "billing" && it.revoked && it.read_only && it.project.is_some())
    );
    assert!(credentials.iter().any(|it| it.name == "n3"));
    assert_refused(rig.command("token create --role gateway --read-only"), "bad_request");
}

#[test]
fn a_project_sees_the_figures_of_its_own_disks_and_of_no_others() {
    let rig = small();
    let shop = Limited::join(&rig, "shop", "--project shop");
    for (disk, project) in [("web", "shop"), ("secret", "bank")] {
        rig.run(&format!("disk create {disk} 1M --label project={project}"));
        rig.client(disk).write(0, &[1; 512]).unwrap();
    }
    rig::until("both have figures", || {
        rig.json::<paddock_admin_types::Top>("top --sort stall").disks.len() == 2
    });

    let top: paddock_admin_types::Top = shop.json("top --sort stall --limit 1");

    assert_eq!((&*top.disks[0].name, top.other_disks, top.drives.len()), ("web", 0, 0));
    let api = Api::new(&shop.config.with_file_name("admin.pem"), rig.member("n1").address.parse().unwrap());
    let page = api.call("GET /disk-metrics", &[], "").1.to_string();
    assert!(page.contains("paddock_disk_writes_total{") && !page.contains("secret"), "{page}");
}
