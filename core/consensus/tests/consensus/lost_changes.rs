//! What a forced quorum does before anything else is ordered (lost-changes rule).

use paddock_consensus::{GENESIS_NOTE, genesis};
use paddock_membership::{Format, LOST_CHANGES, Settings};

use crate::cluster::Cluster;
use crate::{LEASE, millis, seconds};

/// A disk exists, and then every node loses power. So many come back, and the last of those without their logs.
fn after_a_blackout(format: Format, running: usize, wiped: usize) -> Cluster {
    let mut cluster = Cluster::of(3, 3);
    cluster.power_off(cluster.all());
    cluster.run_for(seconds(1));
    cluster.hosts.iter_mut().for_each(|host| host.file.clear());
    let file = genesis(Settings { format, ..Settings::default() }, cluster.id(0));
    (cluster.hosts[0].file, cluster.hosts[0].note, cluster.may_fork) = (file, Some(GENESIS_NOTE), true);
    cluster.start(cluster.all());
    cluster.run_for(LEASE);
    cluster.create_disk(0, "web-1");
    cluster.run_for(seconds(1));

    cluster.power_off(cluster.all());
    cluster.hosts[running - wiped..running].iter_mut().for_each(|host| host.file.clear());
    cluster.start(0..running);
    cluster.run_for(seconds(3));
    assert_eq!(cluster.process(0).control.view().unwrap().format(), format);
    cluster
}

/// The format, and whether the disk is marked, once a command has been ordered.
fn outcome(mut cluster: Cluster) -> (Format, bool) {
    cluster.create_disk(0, "later");
    let view = cluster.process(0).control.view().unwrap();
    assert_eq!(view.disk_named("later").unwrap().suspect_since, None, "a command came first");
    (view.format(), view.disk_named("web-1").unwrap().suspect_since.is_some())
}

#[test]
fn a_forced_quorum_raises_the_format_and_gives_changes_up_only_if_most_logs_are_missing() {
    for format in [Format::THIRD, Format::FOURTH, Format::FIFTH] {
        for (running, wiped, gives_up) in [(2, 0, false), (2, 1, true), (3, 2, true)] {
            let mut cluster = after_a_blackout(format, running, wiped);
            cluster.force_quorum(0);
            assert_eq!(
                outcome(cluster),
                (format.max(LOST_CHANGES.format()), gives_up),
                "{running} run in {format}"
            );
        }
    }
}

/// The second command finds whole logs, since the first has made the wiped voters go by the one that is left.
#[test]
fn changes_are_given_up_although_the_voters_lose_power_just_after_they_were_forced() {
    for moment in (0..40).map(|step| millis(step * 10)) {
        let mut cluster = after_a_blackout(Format::THIRD, 2, 1);
        cluster.force_quorum(0);
        cluster.run_for(moment);
        cluster.power_off(0..2);
        cluster.start(0..2);
        cluster.run_for(seconds(3));
        cluster.force_quorum(0);
        assert_eq!(outcome(cluster), (LOST_CHANGES.format(), true), "after {moment:?}");
    }
}
