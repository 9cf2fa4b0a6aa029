//! What release 0.2.0 stored. If this test fails, a format has changed: write a migration, and keep the archive.

use std::{fs, iter};

use paddock_membership::{Command, Entry, Event, Format, Proposal, ProposalId};
use serde_json::Value;

use super::{assert_unchanged, checksum, reserve_addresses, shell, unpack};
use crate::rig::{self, MOVED_BYTES, Rig};

const REPAIRED_BYTES: &str = r#"paddock_resync_received_bytes_total{reason="repair"}"#;

#[test]
fn all_that_was_stored_in_format_2_opens_whole() {
    let _turn = reserve_addresses("format-2");
    let scratch = unpack("format-2");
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
    assert_unchanged(&dir);
    let read = |export: &str, pattern_and_range: &str| {
        shell(&dir, &format!("qemu-io -f raw -c 'read -P {pattern_and_range}' '{}'", rig.uri(export)));
    };
    read("wide", "7 70G 16k");
    read(&format!("vm~{}", rig.json::<Value>("attachment list vm")[0]["token"].as_str().unwrap()), "20 0 4k");
    let of_project = shell(&dir, "$PADDOCK --config shop/admin.toml disk list");
    assert!(of_project.contains("wide") && !of_project.contains("base"), "{of_project}");

    rig.run("trash restore removed");
    shell(&dir, "$PADDOCK disk import first.full restored && $PADDOCK disk apply second.diff restored");
    assert_eq!(checksum(&dir, "restored@first"), checksum(&dir, "base@first"));
    for disk in ["removed", "restored"] {
        assert_eq!(checksum(&dir, disk), checksum(&dir, "base@second"));
    }
    rig.run("scrub");
    assert_eq!(rig.total(&rig.nodes(), REPAIRED_BYTES), 0);

    // A node whose state differed from the others' would now stop.
    rig.run("credential revoke node former --force --yes");
    rig.settle();
}

/// A node that replayed its log to another digest would stop, as having another history.
#[test]
fn the_digest_of_a_stored_state_never_changes() {
    let log = fs::read(unpack("format-2").path().join("n1/data/events")).unwrap();
    let mut state = paddock_consensus::recorded_view(&log).unwrap().unwrap().state().clone();
    let revocation =
        Event::command(Command::Revoke { subject: "node/n4".into(), through: 1 }, state.position());
    let events = (1..).zip([Event::RaiseFormat(Format::THIRD), revocation, Event::DigestState]);
    let proposals = events.map(|(id, event)| Proposal { id: ProposalId(id), event }).collect();

    let applied = state.apply(&Entry { position: state.position().next(), term: 1, proposals });

    assert!(applied.outcomes.iter().all(|(_, outcome)| outcome.is_ok()));
    assert_eq!(
        format!("{:x?}", state.revocations_at(state.position())),
        "RevocationDigest(Some([bf, ca, 54, 6e, a9, 79, 20, ec, 4a, 64, a0, 60, 1d, ae, 2a, e6]))"
    );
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
