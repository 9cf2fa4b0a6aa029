//! What was stored in formats 2, 3 and 4. If a test here fails, a format has changed: write a migration, and keep the archive.

use std::{fs, iter};

use paddock_dev::{Cluster, Lifetime};
use paddock_membership::{Command, Entry, Event, Floor, Format, Proposal, ProposalId, State};
use paddock_types::{BLOCK_BYTES, DiskId, Epoch, Generation, HistoryMark, NodeId, Peer, SlotId, Stamp};
use serde_json::Value;

use super::{ARCHIVES, assert_unchanged, checksum, reserve_addresses, shell, unpack};
use crate::nbd::small_cluster;
use crate::rig::{self, MOVED_BYTES, Rig, until};

const REPAIRED_BYTES: &str = r#"paddock_resync_received_bytes_total{reason="repair"}"#;

#[test]
fn all_that_was_stored_in_format_2_opens_whole() {
    assert_opens_whole("format-2");
}

#[test]
fn all_that_was_stored_in_format_3_opens_whole() {
    assert_opens_whole("format-3");
}

#[test]
fn all_that_was_stored_in_format_4_opens_whole() {
    assert_opens_whole("format-4");
}

/// The store has a full copy and a diff, and its source is gone.
#[test]
fn a_mirror_s_store_of_format_4_can_be_promoted_at_a_new_standby() {
    let source = unpack("format-4");
    let checksums = fs::read_to_string(source.path().join("checksums")).unwrap();
    let expected = checksums.lines().find_map(|line| line.strip_prefix("mirrored ")).unwrap();
    let standby = small_cluster(1);

    standby.run(&format!("mirror follow dr --store {0}/store --key {0}/mirror.key", source.path().display()));
    standby.run("mirror promote dr --force");

    assert_eq!(checksum(standby.dir(), "mirrored"), expected);
}

#[test]
fn no_disk_is_served_in_format_2_and_the_format_rises_without_a_dead_node() {
    let _turn = reserve_addresses("format-2");
    let scratch = unpack("format-2");
    let dir = scratch.path();
    shell(dir, "sed -i '1i hold_format = 1' n?/node.toml");
    let cluster = Cluster::launch(dir, rig::PADDOCK, &rig::options(), Lifetime::Handle).unwrap();
    let status = || shell(dir, "$PADDOCK --config admin.toml status 2>&1 || true");
    let socket = cluster.manifest().unwrap().gateways[0].socket.clone();
    let read = |limit| {
        let uri = format!("nbd+unix:///wide?socket={}", socket.display());
        shell(dir, &format!("timeout {limit} qemu-io -r -f raw -c 'read -P 7 70G 16k' '{uri}' 2>&1 || true"))
    };

    until("status says why nothing is served", || status().contains("FORMAT_TOO_OLD") && socket.exists());
    assert!(!read(5).contains("read 16384"), "a disk is served");

    cluster.stop(&["n1", "n2", "n3", "n4"]).unwrap();
    shell(dir, "sed -i '/^hold_format/d' n?/node.toml");
    cluster.start(&["n1", "n3", "n4"]).unwrap();
    until("the disk is served", || read(20).contains("read 16384"));
    assert!(!status().contains("FORMAT_TOO_OLD"));
}

fn assert_opens_whole(archive: &str) {
    let _turn = reserve_addresses(archive);
    let scratch = unpack(archive);
    let dir = scratch.path().to_owned();
    // A node that could not read its event log or a store would fetch that from the others, and still answer rightly.
    for node in ["n1", "n2", "n3", "n4"] {
        let log = fs::read(dir.join(node).join("data/events")).unwrap();
        let view = paddock_consensus::recorded_view(&log).unwrap().expect("the event log has a state");
        let has_last_command = view.disk_named("clone").is_some_and(|it| it.labels.get("role").is_some());
        assert!(has_last_command, "the event log of {node} is not read to its end");
    }
    let rig = Rig::inside(scratch, &rig::options());
    rig.settle();
    let fetched = [REPAIRED_BYTES, MOVED_BYTES].map(|series| rig.total(&rig.nodes(), series));
    assert_eq!(fetched, [0, 0]);

    let answers = fs::read_to_string(dir.join("answers")).unwrap();
    assert_eq!(answers.lines().count(), 10);
    for line in answers.lines() {
        let (question, then): (String, Value) = serde_json::from_str(line).unwrap();
        let now = rig.json(&question);
        assert!(includes(&now, &then), "`{question}` showed {then}, and now shows {now}");
    }
    // The counter includes mere comparisons, which a guest can set off. So this comes before any.
    rig.run("scrub");
    assert_eq!(rig.total(&rig.nodes(), REPAIRED_BYTES), 0);
    assert_unchanged(&dir);
    let read = |export: &str, pattern_and_range: &str| {
        shell(&dir, &format!("qemu-io -f raw -c 'read -P {pattern_and_range}' '{}'", rig.uri(export)));
    };
    read("wide", "7 70G 16k");
    read(&format!("vm~{}", rig.json::<Value>("attachment list vm")[0]["token"].as_str().unwrap()), "20 0 4k");
    let of_project = shell(&dir, "$PADDOCK --config shop/admin.toml disk list");
    assert!(of_project.contains("wide") && !of_project.contains("base"), "{of_project}");

    rig.run("trash restore removed");
    // A backup from before format 4 comes back private, so only a node's gateway takes its diffs.
    let at_node = format!("--socket {}", rig.process("n1").socket.display());
    shell(&dir, &format!("$PADDOCK disk import first.full restored {at_node}"));
    shell(&dir, &format!("$PADDOCK disk apply second.diff restored {at_node}"));
    assert_eq!(rig.admin().disk("restored").unwrap().private, archive != "format-4");
    rig.run("disk detach restored --to-anyone");
    assert_eq!(checksum(&dir, "restored@first"), checksum(&dir, "base@first"));
    for disk in ["removed", "restored"] {
        assert_eq!(checksum(&dir, disk), checksum(&dir, "base@second"));
    }
    rig.run("scrub");
    assert!(rig.total(&rig.nodes(), REPAIRED_BYTES) < BLOCK_BYTES as u64, "a block was repaired");

    // A node whose state differed from the others' would now stop.
    rig.run("credential revoke node former --force --yes");
    rig.settle();
}

/// A node that replayed its log to another digest would stop, as having another history.
#[test]
fn the_digest_of_a_stored_state_never_changes() {
    assert_eq!(
        digest_after_a_revocation(stored_state("format-2", "n1"), vec![Event::RaiseFormat(Format::THIRD)]),
        "RevocationDigest(Some([bf, ca, 54, 6e, a9, 79, 20, ec, 4a, 64, a0, 60, 1d, ae, 2a, e6]))"
    );
}

/// The digest covers every table, also those that no command shows. `n1` has the events, and `n4` begins with a state.
#[test]
fn the_events_and_the_state_of_format_3_keep_their_digest() {
    for node in ["n1", "n4"] {
        let state = stored_state("format-3", node);
        let events = rare_events_for(&state);
        assert_eq!(
            digest_after_a_revocation(state, events),
            "RevocationDigest(Some([56, 8d, 68, ca, de, 93, 4a, f1, af, 40, 3e, 52, 1c, 79, e1, bb]))"
        );
    }
}

/// `n7` joined last, so its log begins with a state that has both pools.
#[test]
fn the_events_and_the_state_of_format_4_keep_their_digest() {
    for node in ["n1", "n7"] {
        let state = stored_state("format-4", node);
        let events = rare_events_for(&state);
        assert_eq!(
            digest_after_a_revocation(state, events),
            "RevocationDigest(Some([dd, 2a, 9c, 72, 58, 79, 7b, dc, c3, ce, db, 2f, 29, be, d1, 29]))"
        );
    }
}

#[test]
fn the_events_of_format_3_that_its_archive_lacks_keep_their_bytes() {
    let state = stored_state("format-3", "n1");
    let (drive, rejoin_epoch, slot) = (NodeId::of("n1").drive(2), Epoch(3), SlotId(4));
    let mut events = rare_events_for(&state);
    let floors = vec![Floor { blocks: 1..2, stamp: Stamp { generation: Generation(7), sequence: 5 } }];
    events.push(Event::LogFloors { disk: DiskId(8), generation: Generation(9), floors });
    events.push(Event::StandInVerified { drive, rejoin_epoch, slot });
    events.push(Event::TooFullToCatchUp { drive, rejoin_epoch });

    let stored = fs::read(format!("{ARCHIVES}/format-3.events")).unwrap();
    assert_eq!(postcard::from_bytes(&stored), Ok(events));
}

/// These fill tables that are empty in the archive.
fn rare_events_for(state: &State) -> Vec<Event> {
    let node = NodeId::of("n2");
    let lost = HistoryMark { era_term: 0, term: 6, position: state.position() };
    vec![
        Event::RunsIn { node, session: state.member(node).unwrap().session, boot_id: "boot".into() },
        Event::SetAside { node_name: "n5".into(), drives: vec![(NodeId::of("n5").drive(1), lost)] },
        Event::ForkSeen(Peer::Node(node)),
    ]
}

fn stored_state(archive: &str, node: &str) -> State {
    let log = fs::read(unpack(archive).path().join(node).join("data/events")).unwrap();
    paddock_consensus::recorded_view(&log).unwrap().unwrap().state().clone()
}

fn digest_after_a_revocation(mut state: State, earlier: Vec<Event>) -> String {
    let revocation =
        Event::command(Command::Revoke { subject: "node/n4".into(), through: 1 }, state.position());
    let events = (1..).zip(earlier.into_iter().chain([revocation, Event::DigestState]));
    let proposals = events.map(|(id, event)| Proposal { id: ProposalId(id), event }).collect();

    let term = state.era_term() + 1;
    let applied = state.apply(&Entry { position: state.position().next(), term, proposals });

    assert!(applied.outcomes.iter().all(|(_, outcome)| outcome.is_ok()), "{:?}", applied.outcomes);
    format!("{:x?}", state.revocations_at(state.position()))
}

/// A later release may show more fields.
fn includes(now: &Value, then: &Value) -> bool {
    match (now, then) {
        (Value::Object(now), Value::Object(then)) => {
            then.iter().all(|(key, then)| now.get(key).is_some_and(|now| includes(now, then)))
        }
        (Value::Array(now), Value::Array(then)) => {
            now.len() == then.len() && iter::zip(now, then).all(|(now, then)| includes(now, then))
        }
        _ => now == then,
    }
}
