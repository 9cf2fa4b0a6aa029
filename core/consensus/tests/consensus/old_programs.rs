//! What today's program and earlier releases make of each other's messages.

use paddock_learner::message::{Body, Request, Statement};
use paddock_learner::{FormatError, LivenessMessage, Message};
use paddock_membership::Format;
use paddock_types::{Peer, Position};

use crate::cluster::Cluster;
use crate::process::{Effect, Lane};
use crate::seconds;

/// The only version of messages that releases 0.2.0 and 0.3.0 read. They log any other, and ask to be upgraded.
const OLD_VERSION: u8 = 9;

/// What a node sends within a few seconds, after another has asked for its snapshot.
fn frames_in(format: Format) -> Vec<(Lane, Vec<u8>)> {
    let mut cluster = Cluster::founded_in(format, 1, 3, 3, Default::default());
    cluster.create_disk(0, "web");
    let mut node = cluster.hosts[0].process.take().unwrap();
    let request = Request::SnapshotChunk { position: Position(0), offset: 0 };
    node.control.receive(cluster.now, Peer::Node(cluster.id(1)), request.into());
    let effects = [0, 2].into_iter().flat_map(|later| node.drain(cluster.now + seconds(later)));
    effects
        .filter_map(|it| if let Effect::Send(_, lane, frame) = it { Some((lane, frame)) } else { None })
        .collect()
}

fn is_snapshot(frame: &[u8]) -> bool {
    Message::decode(frame).is_ok_and(|it| matches!(it.body, Body::Statement(Statement::SnapshotChunk(_))))
}

#[test]
fn a_snapshot_comes_in_a_version_that_an_old_program_names_in_its_log_only_if_it_could_not_open_that() {
    for format in [Format::THIRD, Format::FOURTH] {
        let frames = frames_in(format);
        let (_, chunk) =
            frames.iter().find(|(lane, frame)| *lane == Lane::Control && is_snapshot(frame)).unwrap();
        assert_eq!(chunk[0] == OLD_VERSION, format == Format::THIRD);
    }
}

#[test]
fn every_message_in_format_3_has_the_version_of_release_0_3_0() {
    assert!(frames_in(Format::THIRD).iter().all(|(_, frame)| frame[0] == OLD_VERSION));
}

/// The messages of that release lack the last field of today's.
#[test]
fn a_message_of_release_0_2_0_is_refused_with_the_way_to_upgrade() {
    let frames = frames_in(Format::THIRD);
    for lane in [Lane::Control, Lane::Liveness] {
        let (_, frame) = frames.iter().find(|(it, _)| *it == lane).unwrap();
        let old = &frame[..frame.len() - 1];
        let error = if lane == Lane::Control {
            Message::decode(old).err()
        } else {
            LivenessMessage::decode(old).err()
        };
        assert_eq!(error, Some(FormatError::CutShort));
    }
    assert!(FormatError::CutShort.to_string().contains("to 0.3.0 first"));
}
