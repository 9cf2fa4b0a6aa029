//! Changes of the log that an operator gives up end every attachment, once (lost-changes rule).

use paddock_membership::{Event, Role, Token};
use paddock_sim::story::{Block, Cluster, Ending, Guest, Sim};
use paddock_types::Peer;

use crate::forced_quorums::force_back;
use crate::{MOMENT, minutes, monday};

/// A disk whose guest has a token, which every voter knows.
fn with_a_token() -> (Cluster, Block, Token, Guest) {
    let (mut cluster, guest, block) = monday(Sim::new());
    cluster.close(guest);
    cluster.wait_until(|cluster| cluster.disk(block).ownership.is_free());
    let token = cluster.issue(guest.gateway, block, Role::Writer);
    let guest = cluster.open_with(token, guest.gateway, "web-1").unwrap();
    cluster.run_for(cluster.lease() * 2);
    (cluster, block, token, guest)
}

fn has_token(cluster: &Cluster, token: Token) -> bool {
    cluster.state().owners().token(token).is_some()
}

fn await_forced_era(cluster: &mut Cluster) {
    cluster.wait_until(|cluster| cluster.state().era_term() > 0);
}

#[test]
fn a_guest_whose_replacement_was_given_up_does_not_get_its_disk_back() {
    let (mut cluster, block, token, _) = with_a_token();
    let stale = cluster.nodes()[2];
    force_back(&mut cluster, stale, |cluster| {
        let successor = cluster.take_over(cluster.gateway(2), block);
        cluster.write(successor, block, "tuesday");
    });

    await_forced_era(&mut cluster);
    assert!(!has_token(&cluster, token), "the era has begun with the token");
    cluster.accept_lost_entries(&cluster.nodes());
    cluster.accept_loss();
    assert!(cluster.open_with(token, cluster.gateway(1), "web-1").is_err());
}

#[test]
fn a_quorum_that_is_forced_with_most_logs_keeps_every_token() {
    let (mut cluster, block, token, guest) = with_a_token();
    let nodes = cluster.nodes();
    cluster.stop_all(&nodes, Ending::PowerLoss);
    nodes[..2].iter().for_each(|&node| cluster.launch(node));
    cluster.run_for(minutes(1));
    cluster.force_quorum(nodes[0]);
    await_forced_era(&mut cluster);
    cluster.start(nodes[2]);

    cluster.leave_losses_unacknowledged();
    cluster.break_connection(guest);
    let guest = cluster.open_with(token, cluster.gateway(1), "web-1").unwrap();
    assert_eq!(cluster.read(guest, block), "monday");
    assert_eq!(cluster.disk(block).suspect_since, None);
}

/// The old logs look whole, and the only drives that know better are down while the quorum is forced.
#[test]
fn lost_changes_that_show_only_after_a_forced_quorum_end_every_token_when_they_are_accepted() {
    let (mut cluster, block, token, _) = with_a_token();
    let [first, second, witness] = cluster.replicas(block);
    let backups = [first, second].map(|node| (node, cluster.back_up(node)));
    let position = cluster.state().position();
    let successor = cluster.take_over(cluster.gateway(2), block);
    cluster.write(successor, block, "tuesday");
    cluster.run_for(cluster.lease());
    cluster.stop_all(&cluster.everyone(), Ending::PowerLoss);
    cluster.allow_undoing_after(position);
    for (node, backup) in backups {
        cluster.restore(node, backup);
        cluster.launch(node);
    }
    cluster.run_for(minutes(1));
    cluster.force_quorum(first);
    await_forced_era(&mut cluster);
    cluster.lose_log(witness);
    cluster.launch(witness);
    cluster.wait_until(|cluster| cluster.state().drives_set_aside().next().is_some());
    assert!(has_token(&cluster, token));

    cluster.accept_lost_entries(&[witness]);

    assert!(!has_token(&cluster, token));
    assert!(cluster.disk(block).suspect_since.is_some());
}

#[test]
fn accepting_the_changes_that_a_forced_quorum_gave_up_ends_no_attachment_a_second_time() {
    let (mut cluster, block, _, _) = with_a_token();
    let stale = cluster.nodes()[2];
    force_back(&mut cluster, stale, |cluster| {
        let successor = cluster.take_over(cluster.gateway(2), block);
        cluster.write(successor, block, "tuesday");
    });
    cluster.wait_until(|cluster| cluster.state().drives_set_aside().next().is_some());
    let token = cluster.issue(cluster.gateway(2), block, Role::Writer);

    cluster.accept_lost_entries(&cluster.nodes());

    assert!(has_token(&cluster, token));
}

/// It may be part of a rehearsal's copy.
#[test]
fn accepting_that_a_host_has_shown_another_history_ends_no_attachment() {
    let (mut cluster, _, token, _) = with_a_token();
    let node = cluster.nodes()[0];
    cluster.propose_as_node(node, Event::ForkSeen(Peer::Node(cluster.id(cluster.nodes()[1]))));
    cluster.wait_until(|cluster| cluster.state().forked_peers().next().is_some());

    cluster.command(cluster.state().acceptance_of_lost_entries());
    cluster.run_for(MOMENT);

    assert_eq!(cluster.state().forked_peers().count(), 0);
    assert!(has_token(&cluster, token));
}
