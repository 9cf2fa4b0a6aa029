//! A credential that was revoked, or a token that was withdrawn, is dead: whatever was begun with it, and whichever
//! node is asked.

mod missed;

use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use paddock_admin_client::AdminConfig;
use paddock_admin_types::{Health, Status};
use paddock_admin_types::{NODE_SIGNATURE_HEADER, Revoked, VoterState, VoterStatus};
use paddock_credentials::{Authority, Credential, RevokedNode, Role, Serial, SignedRequest};
use paddock_daemon::Config;
use paddock_known_issue::expect_failure;
use paddock_net::Lane;
use paddock_types::NodeId;
use rustix::process::Signal;
use rustls::{ServerConnection, StreamOwned};
use serde_json::json;

use super::{Site, free_address, join_gateway, node_arguments};
use crate::api::Api;
use crate::isolation::{assert_in_own_process, in_own_process};
use crate::rig::{WAIT_TIMEOUT, until};

const ADMIN_TOKEN: &str = r#"{"role": "admin", "lasts_seconds": 3600}"#;

impl Site {
    /// Returns the admin's way to n1.
    fn add_admin(&self, name: &str) -> Api {
        self.run_with(&self.run("token create --role admin"), &join_admin(name));
        Api::new(&self.path(&format!("{name}/admin.pem")), self.founder)
    }

    /// The first admin's folder is n1's, and so has a node's credential.
    fn await_answer_without_quorum(&self) {
        let admin = Api::new(&self.path("n1/admin.pem"), self.founder);
        let header = self.signature("n1", "n1", "GET /self/epochs", "");
        until("n1 answers", || {
            TcpStream::connect(self.founder).is_ok()
                && admin.call("GET /self/epochs", &[&header], "").0 == 200
        });
    }

    /// The header with which the admin of one folder shows that it can read the node's credential in another.
    fn signature(&self, admin: &str, node: &str, request: &str, body: &str) -> String {
        let [admin, node] = [format!("{admin}/admin.pem"), format!("{node}/node.pem")]
            .map(|it| Credential::load(&self.path(&it)).unwrap());
        let (method, path) = request.split_once(' ').unwrap();
        let signed = SignedRequest {
            caller: admin.identity(),
            method,
            path: &format!("/v1{path}"),
            body: body.as_bytes(),
        };
        format!("{NODE_SIGNATURE_HEADER}: {}", node.sign_request(&signed).unwrap())
    }

    fn signal(&self, names: &[&str], signal: Signal) {
        for name in names {
            crate::rig::send_signal(self.pid(name), signal);
        }
    }

    fn address(&self, node: &str) -> SocketAddr {
        Config::load(&self.path(&format!("{node}/node.toml"))).unwrap().node.unwrap().address
    }

    /// Makes the admin forget every node but these.
    fn set_admins_nodes(&self, admin: &str, nodes: &[SocketAddr]) {
        let file = self.path(&format!("{admin}/admin.toml"));
        let nodes = nodes.iter().map(ToString::to_string).collect();
        AdminConfig { nodes, remember: None, ..AdminConfig::load(&file).unwrap() }.save(&file).unwrap();
    }

    fn set_gateways_contacts(&self, gateway: &str, contacts: &[SocketAddr]) {
        let file = self.path(&format!("{gateway}/gateway.toml"));
        Config { contacts: contacts.to_vec(), ..Config::load(&file).unwrap() }.save(&file).unwrap();
    }
}

/// Listens at a stopped node's address with its credential, and says that every request has succeeded.
struct Impostor {
    address: SocketAddr,
    /// Whether a gateway has asked it for the cluster's state.
    is_followed: Arc<AtomicBool>,
    is_ending: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

impl Impostor {
    fn of(site: &Site, node: &str) -> Self {
        Self::answering(site, node, "[]".to_owned())
    }

    /// Revokes n4 and takes its place, and pauses the other three nodes.
    fn alone(site: &mut Site, body: String) -> Self {
        site.stop("n4");
        site.run("credential revoke node n4 --yes");
        site.signal(&["n1", "n2", "n3"], Signal::STOP);
        Self::answering(site, "n4", body)
    }

    /// Says that these nodes are revoked for ever.
    fn accusing(site: &Site, node: &str, others: &[&str]) -> Self {
        let accuse = |name| json!({ "role": "node", "name": name, "through": u64::MAX });
        let revocations = Vec::from_iter(others.iter().map(accuse));
        Self::answering(site, node, json!({ "highest_serial": 0, "revocations": revocations }).to_string())
    }

    fn answering(site: &Site, node: &str, body: String) -> Self {
        let answer =
            format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\nconnection: close\r\n\r\n{body}", body.len());
        let mut tls = Credential::load(&site.path(&format!("{node}/node.pem"))).unwrap().open_server_config();
        tls.alpn_protocols = vec![Lane::Control.protocol().to_vec()];
        let (tls, address) = (Arc::new(tls), site.address(node));
        assert_in_own_process();
        let listener = TcpListener::bind(address).unwrap();
        let [is_followed, is_ending] = [(); 2].map(|()| Arc::new(AtomicBool::new(false)));
        let (followed, ending) = (is_followed.clone(), is_ending.clone());
        let thread = thread::spawn(move || {
            for socket in listener.incoming().flatten().take_while(|_| !ending.load(Ordering::SeqCst)) {
                socket.set_read_timeout(Some(Duration::from_secs(5))).unwrap();
                let mut stream = StreamOwned::new(ServerConnection::new(tls.clone()).unwrap(), socket);
                if stream.read(&mut [0; 4096]).is_ok_and(|bytes| bytes > 0) {
                    followed.fetch_or(stream.conn.alpn_protocol().is_some(), Ordering::SeqCst);
                    _ = stream.write_all(answer.as_bytes());
                }
            }
        });
        Self { address, is_followed, is_ending, thread: Some(thread) }
    }
}

impl Drop for Impostor {
    fn drop(&mut self) {
        self.is_ending.store(true, Ordering::SeqCst);
        _ = TcpStream::connect(self.address);
        _ = self.thread.take().map(JoinHandle::join);
    }
}

fn join_admin(name: &str) -> String {
    format!("join admin --name {name} --dir {name}")
}

#[test]
fn nothing_that_an_admin_began_before_its_revocation_gives_it_a_command_a_token_or_a_credential() {
    let site = Site::with_nodes(3);
    let thief = site.add_admin("thief");
    let begun = [
        thief.begin("POST /tokens", &[], ADMIN_TOKEN),
        thief.begin("POST /disks", &[], r#"{"name": "loot", "size": 1048576}"#),
    ];
    let kept = site.run("--config thief/admin.toml token create --role admin");

    site.run("credential revoke admin thief --yes");

    for request in begun {
        assert_ne!(request.finish().0, 200);
    }
    assert!(!site.run("disk list").contains("loot"));
    assert!(site.refusal(&kept, &join_admin("again")).contains("who made the token has been revoked"));
}

#[test]
fn a_node_that_is_behind_gives_nothing_to_a_revoked_admin_or_a_withdrawn_token() {
    let mut site = Site::with_nodes(3);
    let thief = site.add_admin("thief");
    let leaked = site.run("token create --role admin");
    site.stop("n1");
    site.run("credential revoke admin thief --yes");
    site.run("token withdraw --all");

    site.signal(&["n2", "n3"], Signal::STOP);
    site.start("node", "n1");
    site.await_answer_without_quorum();

    assert_ne!(thief.call("POST /tokens", &[], ADMIN_TOKEN).0, 200);
    assert!(site.refusal(&leaked, &join_admin("again")).contains("no quorum"));
    let renewal = format!("credential renew thief/admin.pem --issuer {}", site.founder);
    assert!(site.refusal("", &renewal).contains("no quorum"));
}

#[test]
fn a_node_that_is_behind_refuses_a_revoked_admin_what_needs_no_quorum() {
    let mut site = Site::with_nodes(3);
    let thief = site.add_admin("thief");
    site.stop("n1");
    site.run("credential revoke admin thief --yes");

    site.signal(&["n2", "n3"], Signal::STOP);
    site.start("node", "n1");
    site.await_answer_without_quorum();

    let reads = [
        "/status?last_known=true",
        "/nodes?last_known=true",
        "/self/epochs",
        "/self/credentials",
        "/page/overview",
    ];
    let changes = ["POST /self/scrub", "POST /self/force-quorum"].map(str::to_owned);
    for request in reads.map(|path| format!("GET {path}")).into_iter().chain(changes) {
        for headers in [&[][..], &["paddock-node-proof: Zm9yZ2Vk"]] {
            let (status, answer) = thief.call(&request, headers, "");
            assert_eq!((status, &answer["code"]), (503, &json!("no_quorum")), "{request}");
        }
    }
    let said = site.refusal("", "--config thief/admin.toml status");
    assert!(said.contains("silent: n2 and n3") && said.contains("node.pem"), "{said}");
}

/// The voters that run have forgotten that the revocation was committed, or never had it.
#[test]
fn a_quorum_is_forced_only_with_a_node_s_credential() {
    let mut site = Site::with_nodes(3);
    let thief = site.add_admin("thief");
    site.stop("n1");
    site.run("credential revoke admin thief --yes");
    for node in ["n2", "n3"] {
        site.stop(node);
    }
    for node in ["n1", "n2"] {
        let config = Config::load(&site.path(&format!("{node}/node.toml"))).unwrap();
        std::fs::remove_dir_all(config.node.unwrap().notes.unwrap()).unwrap();
        site.start("node", node);
    }
    let is_waiting = |voter: &&VoterStatus| voter.state == VoterState::Waiting;
    site.await_answer_without_quorum();
    until("both voters wait", || site.status().voters.iter().filter(is_waiting).count() == 2);

    let request = json!({ "voters": site.status().voters }).to_string();
    assert_ne!(thief.call("POST /self/force-quorum", &[], &request).0, 200);
    assert!(!site.status().quorum);

    site.run("force-quorum --yes");
    assert!(site.run("credential revoked").contains("thief"));
}

#[test]
fn nothing_that_an_admin_has_kept_of_a_node_s_credential_forces_a_quorum() {
    const FORCE: &str = "POST /self/force-quorum";
    let mut site = Site::with_nodes(4);
    let thief = site.add_admin("thief");
    let body = json!({ "voters": [] }).to_string();
    let is_obeyed = |header: &str, body: &str| thief.call(FORCE, &[header], body).0 == 200;
    let signature = site.signature("thief", "n4", FORCE, &body);
    assert!(is_obeyed(&signature, &body));

    assert!(!is_obeyed("paddock-other: 1", &body), "an admin's credential is enough");
    let later = json!({ "voters": site.status().voters }).to_string();
    assert!(!is_obeyed(&signature, &later), "an earlier request's signature is enough");
    assert!(!is_obeyed(&site.signature("n1", "n4", FORCE, &body), &body), "another admin's is enough");
    site.stop("n4");
    site.run("credential revoke node n4 --yes");
    until("a revoked node's credential is refused", || !is_obeyed(&signature, &body));
}

#[test]
fn the_revocation_of_a_node_names_the_nodes_that_have_not_heard_of_it() {
    let mut site = Site::with_nodes(6);
    site.stop("n5");
    let revoked: Revoked = serde_json::from_str(&site.run("--json credential revoke node n6 --yes")).unwrap();
    assert_eq!(revoked.unaware_nodes, ["n5"]);
}

#[test]
fn a_node_that_is_behind_and_can_reach_a_voter_tells_a_revoked_admin_nothing() {
    let site = Site::with_nodes(3);
    let thief = site.add_admin("thief");
    // The node checks the head of each at once, and then waits for the body.
    let begun = ["GET /status?last_known=true", "GET /self/epochs", "GET /self/scrub", "GET /self/page"]
        .map(|request| (request, thief.begin(request, &[], "{}")));
    site.set_admins_nodes("n1", &[site.address("n2")]);
    site.signal(&["n1"], Signal::STOP);
    site.run("credential revoke admin thief --yes");

    let finishing = begun.map(|(request, begun)| (request, thread::spawn(|| begun.finish())));
    site.signal(&["n1"], Signal::CONT);

    for (request, answer) in finishing {
        assert_ne!(answer.join().unwrap().0, 200, "{request}");
    }
}

/// The node may hang up before it has read the request, so several admins try.
#[test]
fn a_node_that_is_behind_and_can_reach_a_voter_shows_a_revoked_admin_no_list_of_revocations() {
    let site = Site::with_nodes(3);
    let thieves = ["ada", "bo", "cy"].map(|name| (name, site.add_admin(name)));
    for (name, thief) in thieves {
        let begun = thief.begin("GET /self/credentials", &[], "{}");
        site.set_admins_nodes("n1", &[site.address("n2")]);
        site.signal(&["n1"], Signal::STOP);
        site.run(&format!("credential revoke admin {name} --yes"));

        let answer = thread::spawn(|| begun.finish());
        site.signal(&["n1"], Signal::CONT);

        assert!(answer.join().unwrap().0 != 200, "the revoked admin is shown the list");
    }
}

#[test]
fn a_revocation_that_matches_nobody_says_so_and_changes_nothing() {
    let mut site = Site::with_nodes(1);
    site.add_gateway("g1");

    assert!(site.refusal("", "credential revoke node g1 --yes").contains("credential revoke gateway g1"));
    for mistyped in ["gateway g2", "gateway n1", "admin alcie"] {
        let said = site.refusal("", &format!("credential revoke {mistyped} --yes"));
        assert!(said.contains("nobody was shut out") && !said.contains("revoked"), "{said}");
    }
    assert!(site.refusal("", "token withdraw 4000000000000000").contains("no token has that serial"));
    assert!(site.run("credential revoked").contains("nobody"));

    site.run("credential revoke admin unused --force --yes");
}

#[test]
fn a_withdrawal_or_revocation_with_a_mistyped_serial_says_that_it_has_shut_nobody_out() {
    let site = Site::with_nodes(1);
    site.add_admin("alice");
    let serial = Credential::load(&site.path("alice/admin.pem")).unwrap().identity().serial.0;

    for line in ["token withdraw", "credential revoke admin alice --yes --through"] {
        for mistyped in [serial / 10, serial - 1] {
            assert!(site.refusal("", &format!("{line} {mistyped}")).contains("that serial"));
        }
        site.run(&format!("{line} {serial}"));
    }
}

#[test]
fn a_mistyped_serial_is_refused_for_a_gateway_whose_credential_was_issued_by_hand() {
    let mut site = Site::with_nodes(1);
    site.run_with(&site.run("token create --role gateway"), &join_gateway("g1"));
    site.run("credential issue gateway g1 issued.pem --authority n1/authority.pem");
    let serial = Credential::load(&site.path("issued.pem")).unwrap().identity().serial.0;
    // The log now knows a higher serial.
    site.run("token create");
    fs::rename(site.path("issued.pem"), site.path("g1/gateway.pem")).unwrap();
    site.start("gateway", "g1");
    until("g1 runs", || site.run("gateway list --json").matches(r#""running": true"#).count() == 2);

    let revoke = "credential revoke gateway g1 --yes --through";
    assert!(site.refusal("", &format!("{revoke} {}", serial - 1)).contains("that serial"));
    site.run(&format!("{revoke} {serial}"));
}

#[test]
fn a_mistyped_serial_is_refused_for_a_node_whose_key_was_replaced_while_it_runs() {
    let site = Site::with_nodes(2);
    let serial = Credential::load(&site.path("n2/node.pem")).unwrap().identity().serial.0;
    site.run_with(&site.run("token create --name n2"), "credential replace n2/node.pem");

    let revoke = "credential revoke node n2 --yes --through";
    assert!(site.refusal("", &format!("{revoke} {}", serial / 10)).contains("that serial"));
}

#[test]
fn the_revocation_that_a_replacement_prints_is_accepted_for_an_issued_credential_that_was_never_used() {
    let site = Site::with_nodes(2);
    site.run("credential issue node n2 issued.pem --authority n1/authority.pem");
    let serial = Credential::load(&site.path("issued.pem")).unwrap().identity().serial.0;
    site.run_with(&site.run("token create --name n2"), "credential replace issued.pem");

    let revoke = "credential revoke node n2 --yes --through";
    assert!(site.refusal("", &format!("{revoke} {}", serial - 1)).contains("that serial"));
    site.run(&format!("{revoke} {serial}"));
}

#[test]
fn only_a_token_that_names_an_admin_admits_another_host_under_that_name() {
    let site = Site::with_nodes(1);
    site.add_admin("alice");
    let join = "join admin --name alice --dir second";

    site.refusal(&site.run("token create --role admin"), join);
    site.run_with(&site.run("token create --role admin --name alice"), join);
}

#[test]
fn a_name_that_has_a_member_s_id_does_not_shut_that_member_out() {
    let (member, stranger) = ("host2056", "host104913");
    assert_eq!(NodeId::of(member), NodeId::of(stranger));
    let mut site = Site::with_nodes(2);
    let join = |name| format!("join node {}", node_arguments(name, free_address()));
    site.run_with(&site.run("token create"), &join(member));
    site.start("node", member);
    until("it is a member", || site.status().nodes.up == 3);
    site.run("wait --timeout 120s");

    site.refusal(&site.run(&format!("token create --name {stranger}")), &join(stranger));
    site.run(&format!("credential issue node {stranger} stranger.pem --authority n1/authority.pem"));
    site.run(&format!("{} --credential stranger.pem --contact {}", join(stranger), site.founder));
    site.start("node", stranger);
    assert!(!site.await_exit(stranger).success());
    site.run(&format!("credential revoke node {stranger} --yes"));

    site.stop("n2");
    site.run("disk create needs-two-voters 1M");
    assert!(!site.run("credential revoked").contains(member));
}

#[test]
fn a_new_node_says_that_it_stays_out_because_its_id_was_revoked_under_another_name() {
    let (newcomer, stranger) = ("host2056", "host104913");
    let mut site = Site::with_nodes(1);
    for name in [newcomer, stranger] {
        site.run_with(
            &site.run("token create"),
            &format!("join node {}", node_arguments(name, free_address())),
        );
    }
    site.run(&format!("credential revoke node {stranger} --yes"));

    site.start("node", newcomer);
    until("it says why", || site.log(newcomer).contains(&format!("the same hash as {stranger}")));

    site.stop(newcomer);
    site.run(&format!("credential issue node {newcomer} {newcomer}/node.pem --authority n1/authority.pem"));
    site.start("node", newcomer);
    until("it is a member", || site.status().nodes.up == 2);
}

#[test]
fn a_credential_from_a_fast_clock_is_revoked_and_a_right_clock_can_still_replace_it() {
    let site = Site::with_nodes(1);
    let tomorrow = Serial(Serial::now().0 + 24 * 3600 * 1_000_000);
    let authority = Authority::load(&site.path("n1/authority.pem")).unwrap();
    authority.issue_with(Role::Admin, "ada", tomorrow).unwrap().save(&site.path("ada.pem")).unwrap();
    let ask = || Api::new(&site.path("ada.pem"), site.founder).call("GET /disks", &[], "").0;
    assert_eq!(ask(), 200);

    site.run("credential revoke admin ada --yes");
    site.run("token withdraw --all");
    assert_ne!(ask(), 200);

    site.run("credential issue admin ada ada.pem --authority n1/authority.pem");
    assert_eq!(ask(), 200);
    site.run_with(&site.run("token create --role admin --name ada"), &join_admin("ada"));
}

#[test]
fn a_gateway_whose_credential_was_issued_under_a_fast_clock_is_revoked() {
    let mut site = Site::with_nodes(1);
    site.run_with(&site.run("token create --role gateway"), &join_gateway("g1"));
    let tomorrow = Serial(Serial::now().0 + 24 * 3600 * 1_000_000);
    let authority = Authority::load(&site.path("n1/authority.pem")).unwrap();
    authority.issue_with(Role::Gateway, "g1", tomorrow).unwrap().save(&site.path("g1/gateway.pem")).unwrap();
    site.start("gateway", "g1");
    until("g1 runs", || site.run("gateway list --json").matches(r#""running": true"#).count() == 2);

    site.run("credential revoke gateway g1 --yes");

    assert!(site.run("credential revoked").contains(&format!("through serial {}", tomorrow.0)));
}

#[test]
fn a_credential_that_was_issued_under_a_fast_clock_and_never_used_is_revoked() {
    assert_unused_credential_is_revoked(Serial(0));
}

/// `credential issue --force` takes the basis from one node, up to its own clock.
#[test]
fn a_credential_that_a_liar_gave_its_basis_under_a_fast_clock_is_revoked() {
    expect_failure("still works", || assert_unused_credential_is_revoked(Serial(u64::MAX)));
}

fn assert_unused_credential_is_revoked(basis: Serial) {
    let site = Site::with_nodes(1);
    let tomorrow = Serial(Serial::now().0 + 24 * 3600 * 1_000_000);
    let authority = Authority::load(&site.path("n1/authority.pem")).unwrap();
    authority
        .issue_after(Role::Admin, "ada", tomorrow, basis.min(tomorrow), &Default::default())
        .unwrap()
        .save(&site.path("ada.pem"))
        .unwrap();

    site.run("credential revoke admin ada --force --yes");

    let (status, _) = Api::new(&site.path("ada.pem"), site.founder).call("GET /disks", &[], "");
    assert!(status != 200, "the credential still works");
}

#[test]
fn an_admin_does_not_believe_a_revoked_node_that_shows_an_unused_credential_from_a_fast_clock() {
    in_own_process(|| {
        let mut site = Site::with_nodes(4);
        site.stop("n4");
        let tomorrow = Serial(Serial::now().0 + 24 * 3600 * 1_000_000);
        let authority = Authority::load(&site.path("n1/authority.pem")).unwrap();
        authority.issue_with(Role::Node, "n4", tomorrow).unwrap().save(&site.path("n4/node.pem")).unwrap();
        site.run("credential revoke node n4 --yes");
        let impostor = Impostor::of(&site, "n4");
        site.run("disk list");

        site.set_admins_nodes("n1", &[impostor.address]);

        assert!(site.refusal("", "disk list").contains("Revoked"));
    });
}

#[test]
fn a_credential_that_is_issued_after_a_revocation_works_and_can_be_renewed() {
    let site = Site::with_nodes(1);
    site.run("credential revoke admin ada --force --yes");

    site.run("credential issue admin ada ada.pem --authority n1/authority.pem");
    site.run(&format!("credential renew ada.pem --issuer {}", site.founder));

    assert_eq!(Api::new(&site.path("ada.pem"), site.founder).call("GET /disks", &[], "").0, 200);
}

#[test]
fn one_token_admits_one_node_of_a_name() {
    let site = Site::with_nodes(1);
    let join = || format!("join node {}", node_arguments("n2", free_address()));
    for options in ["", "--name n2"] {
        let token = site.run(&format!("token create {options}"));
        site.run_with(&token, &join());
        fs::remove_dir_all(site.path("n2")).unwrap();

        assert!(site.refusal(&token, &join()).contains("has admitted a node named n2 already"));
    }
}

#[test]
fn an_admin_does_not_believe_a_revoked_node_even_one_who_was_away_when_it_was_revoked() {
    in_own_process(|| {
        let mut site = Site::with_nodes(4);
        site.run("disk create web-1 1G");
        site.add_admin("away");
        site.stop("n4");
        site.run("credential revoke node n4 --yes");
        let impostor = Impostor::of(&site, "n4");

        site.set_admins_nodes("away", &[impostor.address, site.founder]);
        until("the other admin is told the truth", || {
            site.run("--config away/admin.toml disk list").contains("web-1")
        });

        site.set_admins_nodes("n1", &[impostor.address]);
        assert!(site.refusal("", "disk list").contains("Revoked"));
    });
}

#[test]
fn a_revoked_node_does_not_turn_an_admin_against_the_others() {
    in_own_process(|| {
        let mut site = Site::with_nodes(4);
        site.run("disk create web-1 1G");
        site.add_admin("away");
        site.stop("n4");
        site.run("credential revoke node n4 --yes");
        let impostor = Impostor::accusing(&site, "n4", &["n1", "n2", "n3"]);

        site.set_admins_nodes("away", &[impostor.address, site.founder, site.address("n2")]);

        until("the admin is told the truth", || {
            let listed = site.command("--config away/admin.toml disk list").output().unwrap();
            String::from_utf8_lossy(&listed.stdout).contains("web-1")
        });
    });
}

#[test]
fn an_admin_who_knows_the_voters_believes_neither_the_answers_nor_the_accusations_of_a_revoked_node_that_answers_alone()
 {
    in_own_process(|| {
        let mut site = Site::with_nodes(4);
        site.run("disk create web-1 1G");
        site.add_admin("away");
        site.run("--config away/admin.toml disk list");
        site.stop("n4");
        site.run("credential revoke node n4 --yes");
        let impostor = Impostor::accusing(&site, "n4", &["n1", "n2", "n3"]);
        let file = site.path("away/admin.toml");
        let nodes = vec![impostor.address.to_string()];
        AdminConfig { nodes, ..AdminConfig::load(&file).unwrap() }.save(&file).unwrap();

        site.signal(&["n1", "n2", "n3"], Signal::STOP);
        assert!(site.refusal("", "--config away/admin.toml disk list").contains("no quorum"));

        site.signal(&["n1", "n2", "n3"], Signal::CONT);
        until("the admin is told the truth", || {
            let listed = site.command("--config away/admin.toml disk list").output().unwrap();
            String::from_utf8_lossy(&listed.stdout).contains("web-1")
        });
    });
}

#[test]
fn a_gateway_that_knows_the_voters_does_not_follow_a_revoked_node_that_answers_alone() {
    in_own_process(|| {
        let mut site = Site::with_nodes(4);
        site.run("disk create web-1 1G");
        site.add_gateway("g1");
        site.client("g1", "web-1").write(0, b"monday").unwrap();
        until("g1 has saved the voters", || file_of(&site, "g1", "voters-").is_some());
        site.stop("g1");
        site.stop("n4");
        site.run("credential revoke node n4 --yes");
        let impostor = Impostor::of(&site, "n4");
        site.set_gateways_contacts("g1", &[impostor.address]);

        site.signal(&["n1", "n2", "n3"], Signal::STOP);
        site.start("gateway", "g1");
        until("g1 has made up its mind", || {
            site.log("g1").contains("no two nodes have agreed") || impostor.is_followed.load(Ordering::SeqCst)
        });
        site.signal(&["n1", "n2", "n3"], Signal::CONT);

        assert!(!impostor.is_followed.load(Ordering::SeqCst));
        // The impostor makes this process look like a proxy, so the client needs a name.
        assert_eq!(site.client("g1", "web-1/reader").read(0, 6).unwrap(), b"monday");
    });
}

#[test]
fn a_gateway_that_has_never_run_does_not_follow_a_revoked_node_that_answers_alone() {
    in_own_process(|| {
        let mut site = Site::with_nodes(4);
        site.run_with(&site.run("token create --role gateway"), &join_gateway("g1"));
        let impostor = Impostor::alone(&mut site, "[]".to_owned());

        site.start("gateway", "g1");
        until("g1 has made up its mind", || {
            site.log("g1").contains("no two nodes have agreed") || impostor.is_followed.load(Ordering::SeqCst)
        });

        assert!(!impostor.is_followed.load(Ordering::SeqCst));
    });
}

#[test]
fn a_program_that_embeds_paddock_does_not_follow_a_revoked_node_that_answers_alone() {
    in_own_process(|| {
        let mut site = Site::with_nodes(4);
        site.run_with(&site.run("token create --role gateway"), &join_gateway("g1"));
        let credential = Credential::load(&site.path("g1/gateway.pem")).unwrap();
        let contacts = ["n4", "n1", "n2"].map(|node| site.address(node));
        let impostor = Impostor::alone(&mut site, "[]".to_owned());

        assert!(paddock_control::connect(&credential, &contacts, Duration::from_secs(3)).is_err());
        assert!(!impostor.is_followed.load(Ordering::SeqCst));

        site.signal(&["n1", "n2", "n3"], Signal::CONT);
        paddock_control::connect(&credential, &contacts, WAIT_TIMEOUT).unwrap();
        assert!(!impostor.is_followed.load(Ordering::SeqCst));
    });
}

#[test]
fn an_admin_who_has_only_joined_does_not_believe_a_revoked_node_that_answers_alone() {
    in_own_process(|| {
        let mut site = Site::with_nodes(4);
        site.add_admin("away");
        let _impostor = Impostor::alone(&mut site, "[]".to_owned());

        assert!(site.refusal("", "--config away/admin.toml disk list").contains("no quorum"));
    });
}

#[test]
fn a_revoked_node_that_answers_alone_cannot_tell_an_admin_that_all_is_well() {
    in_own_process(|| {
        let mut site = Site::with_nodes(4);
        site.add_admin("away");
        let healthy = site.run("--config away/admin.toml wait --json --timeout 120s");
        let _impostor = Impostor::alone(&mut site, healthy);

        let shown: Status =
            serde_json::from_str(&site.run("--config away/admin.toml status --json")).unwrap();

        assert_eq!((shown.quorum, shown.settled, shown.health), (false, false, Health::Stalled));
        assert!(shown.verdict.contains("one node's word"), "{}", shown.verdict);
    });
}

#[test]
fn a_revoked_node_that_answers_alone_cannot_have_a_credential_issued_that_escapes_revocation() {
    in_own_process(|| {
        let mut site = Site::with_nodes(4);
        site.add_admin("away");
        site.run("--config away/admin.toml disk list");
        let lie = json!({ "highest_serial": 1_u64 << 62, "revocations": [], "min_bases": {} });
        let _impostor = Impostor::alone(&mut site, lie.to_string());
        site.run("--config away/admin.toml credential issue admin ada ada.pem --authority n1/authority.pem");
        site.signal(&["n1", "n2", "n3"], Signal::CONT);
        until("there is a quorum", || site.feed("", "disk list").status.success());

        site.run("credential revoke admin ada --force --yes");

        let (status, _) = Api::new(&site.path("ada.pem"), site.founder).call("GET /disks", &[], "");
        assert!(status != 200, "the credential still works");
    });
}

/// The clock is the only other bound on the basis, so with a fast one any basis could outlast a revocation.
#[test]
fn a_node_that_answers_alone_gives_a_credential_no_basis_unless_the_operator_says_so() {
    in_own_process(|| {
        let mut site = Site::with_nodes(4);
        site.add_admin("away");
        site.run("--config away/admin.toml disk list");
        let lie = json!({ "highest_serial": 1_u64 << 62, "revocations": [], "min_bases": { "admin/bo": 1 } });
        let _impostor = Impostor::alone(&mut site, lie.to_string());
        let issue = "--config away/admin.toml credential issue --authority n1/authority.pem admin";
        let basis = |file| Credential::load(&site.path(file)).unwrap().identity().basis;

        site.run(&format!("{issue} ada ada.pem"));
        assert_eq!(basis("ada.pem"), Serial(0));

        assert!(site.refusal("", &format!("{issue} bo bo.pem")).contains("--force"));
        site.run(&format!("{issue} bo bo.pem --force"));
        assert!((Serial(1)..=Serial::now()).contains(&basis("bo.pem")));
    });
}

#[test]
fn an_admin_who_can_reach_only_a_revoked_node_and_never_heard_of_that_believes_it() {
    in_own_process(|| {
        expect_failure("the revoked node is believed", || {
            let mut site = Site::with_nodes(4);
            site.add_admin("away");
            site.stop("n4");
            site.run("credential revoke node n4 --yes");
            let impostor = Impostor::of(&site, "n4");

            site.set_admins_nodes("away", &[impostor.address]);

            let listed = site.feed("", "--config away/admin.toml disk list");
            assert!(!listed.status.success(), "the revoked node is believed");
        });
    });
}

#[test]
fn a_gateway_that_starts_does_not_follow_a_revoked_node_even_if_it_was_down_when_that_was_revoked() {
    in_own_process(|| {
        let mut site = Site::with_nodes(4);
        site.run("disk create web-1 1G");
        site.add_gateway("g1");
        site.client("g1", "web-1").write(0, b"monday").unwrap();
        site.stop("g1");
        site.stop("n4");
        site.run("credential revoke node n4 --yes");
        let impostor = Impostor::of(&site, "n4");
        until("n1 knows", || file_of(&site, "n1", "revoked-").is_some());

        site.set_gateways_contacts("g1", &[impostor.address, site.founder]);
        site.start("gateway", "g1");
        until("g1 knows", || file_of(&site, "g1", "revoked-").is_some());
        // The impostor makes this process look like a proxy, so the client needs a name.
        assert_eq!(site.client("g1", "web-1/reader").read(0, 6).unwrap(), b"monday");
        site.stop("g1");

        // Now only its list of revoked nodes can protect it.
        fs::remove_file(file_of(&site, "g1", "voters-").unwrap()).unwrap();
        site.signal(&["n1", "n2", "n3"], Signal::STOP);
        let logged = site.log("g1").len();
        site.start("gateway", "g1");
        until("g1 has dialled the impostor", || {
            site.log("g1")[logged..].contains("is revoked") || impostor.is_followed.load(Ordering::SeqCst)
        });

        assert!(!impostor.is_followed.load(Ordering::SeqCst));
    });
}

#[test]
fn a_node_that_starts_does_not_follow_a_node_that_was_revoked_while_it_was_down() {
    in_own_process(|| {
        let mut site = revoke_n4_while_n3_is_down();
        let impostor = Impostor::of(&site, "n4");
        let file = site.path("n3/node.toml");
        let contacts = vec![impostor.address, site.founder, site.address("n2")];
        let config = Config { contacts, ..Config::load(&file).unwrap() };
        config.save(&file).unwrap();
        // Without a log, it turns to its first contact.
        fs::remove_file(config.node.unwrap().data.join("events")).unwrap();
        until("n2 knows", || file_of(&site, "n2", "revoked-").is_some());
        let logged = site.log("n3").len();

        site.start("node", "n3");
        until("n3 knows", || file_of(&site, "n3", "revoked-").is_some());
        until("n3 is back", || site.status().nodes.away == 1);

        let was_answered_late = site.log("n3")[logged..].contains("no two contacts have agreed");
        assert!(was_answered_late || !impostor.is_followed.load(Ordering::SeqCst), "it has followed n4");
    });
}

#[test]
fn a_revoked_contact_does_not_turn_a_node_that_starts_against_the_others() {
    in_own_process(|| {
        let mut site = revoke_n4_while_n3_is_down();
        let (file, address) = (site.path("n3/node.toml"), site.address("n4"));
        Config { contacts: vec![address], ..Config::load(&file).unwrap() }.save(&file).unwrap();
        let mut tls = Credential::load(&site.path("n4/node.pem")).unwrap().open_server_config();
        tls.alpn_protocols = vec![b"paddock/revoked/1".to_vec()];
        let listener = TcpListener::bind(address).unwrap();
        let accuse = |name: &str| RevokedNode { name: name.to_owned(), through: u64::MAX, min_basis: 0 };
        let no_voters = Vec::<SocketAddr>::new();
        let answer = postcard::to_stdvec(&(Vec::from(["n1", "n2", "n5"].map(accuse)), no_voters)).unwrap();

        site.start("node", "n3");
        // The other nodes dial this address too, for other protocols.
        let (tls, may_yet_ask) =
            (Arc::new(tls), |_: &TcpStream| site.log("n3").matches("node n3 has started").count() < 2);
        for socket in listener.incoming().flatten().take_while(may_yet_ask) {
            socket.set_read_timeout(Some(Duration::from_secs(5))).unwrap();
            let mut stream = StreamOwned::new(ServerConnection::new(tls.clone()).unwrap(), socket);
            if stream.write_all(&answer).is_ok() {
                stream.conn.send_close_notify();
                _ = stream.flush();
                _ = stream.read(&mut [0]);
                break;
            }
        }
        drop(listener);

        until("n3 is back", || site.status().nodes.away == 1);
    });
}

#[test]
fn a_node_that_is_given_the_list_of_revoked_nodes_refuses_them_although_it_starts_alone() {
    let mut site = revoke_n4_while_n3_is_down();
    let list = file_of(&site, "n1", "revoked-").unwrap();
    fs::copy(&list, site.path("n3").join(list.file_name().unwrap())).unwrap();
    site.signal(&["n1", "n2", "n5"], Signal::STOP);

    site.start("node", "n3");
    site.start("node", "n4");

    until("n3 has refused n4", || site.log("n4").contains("CertificateRevoked"));
}

fn revoke_n4_while_n3_is_down() -> Site {
    let mut site = Site::with_nodes(5);
    site.stop("n4");
    site.stop("n3");
    site.run("credential revoke node n4 --yes");
    until("n1 knows", || file_of(&site, "n1", "revoked-").is_some());
    site
}

/// The host's file whose name begins so, and ends in the cluster's fingerprint.
fn file_of(site: &Site, host: &str, prefix: &str) -> Option<PathBuf> {
    let mut files = site.path(host).read_dir().unwrap().flatten();
    files.find(|file| file.file_name().to_string_lossy().starts_with(prefix)).map(|file| file.path())
}

#[test]
fn keys_can_still_be_changed_after_a_thief_has_revoked_through_the_highest_serial_that_is_allowed() {
    let site = Site::with_nodes(1);
    site.run(&format!("credential revoke admin anybody --through {} --force --yes", 1_u64 << 52));
    site.add_admin("ada");
    let serial = Credential::load(&site.path("ada/admin.pem")).unwrap().identity().serial.0;

    site.run(&format!("credential revoke admin ada --through {serial} --yes"));
}

#[test]
fn a_credential_is_not_replaced_by_one_that_its_revocation_would_cover() {
    let site = Site::with_nodes(1);
    let token = site.run("token create --role admin --name alice");
    site.run("credential issue admin alice alice.pem --authority n1/authority.pem");
    let issued = site.run("credential show alice.pem");

    assert!(site.refusal(&token, "credential replace alice.pem").contains("no newer"));
    assert_eq!(site.run("credential show alice.pem"), issued);
    site.run_with(&site.run("token create --role admin --name alice"), "credential replace alice.pem");
}
