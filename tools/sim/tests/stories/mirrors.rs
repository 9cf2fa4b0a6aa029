//! The marks of mirrors: who may use a standby, and what a runner that comes late can do to it.

use paddock_gateway::OpenError;
use paddock_membership::MirrorSide::{Demoted, Source, Standby};
use paddock_membership::{
    Command, CopyId, Key, MirrorMark, MirrorPoint, MirrorRecord, MirrorSide, NewToken, Role, Token,
};
use paddock_sim::story::{Block, Cluster, Guest, Sim};

use crate::monday;
use crate::ownership::order;

const GROUP: u64 = 7;
const COPY: CopyId = CopyId(1);

fn point(number: u64) -> String {
    MirrorPoint { term: 1, number }.snapshot(GROUP)
}

fn mark(cluster: &mut Cluster, blocks: &[Block], term: u32, side: MirrorSide, number: u64) {
    let point = Some(MirrorPoint { term: 1, number });
    let mark =
        MirrorMark { group: GROUP, term, side, point, disks: blocks.len(), taken_ms: None, original: None };
    order(
        cluster,
        Command::SetMirrorMark { disks: blocks.iter().map(|it| it.disk).collect(), mark: mark.into() },
    );
}

fn snapshot(cluster: &mut Cluster, block: Block, name: String) {
    order(cluster, Command::Snapshot { disk: block.disk, name });
    cluster.wait_until(|cluster| cluster.disk(block).history.pending.is_none());
}

fn snapshots(cluster: &Cluster, block: Block) -> Vec<String> {
    cluster.disk(block).history.snapshots.iter().map(|it| it.name.clone()).collect()
}

fn stop(cluster: &mut Cluster, guest: Guest, block: Block) {
    cluster.close(guest);
    cluster.wait_until(|cluster| cluster.disk(block).ownership.protector().is_none());
}

fn stands_at(cluster: &Cluster, block: Block, snapshot: &str) -> bool {
    let disk = cluster.disk(block);
    cluster.state().layer(disk.top).unwrap().parent
        == disk.history.snapshot_named(snapshot).map(|it| it.layer)
}

fn issue(cluster: &mut Cluster, block: Block, snapshot: Option<String>) -> Option<Token> {
    let host = cluster.gateway_id(cluster.gateway(2));
    let export = snapshot.as_ref().map_or("web-1".to_owned(), |it| format!("web-1@{it}"));
    let token = NewToken { snapshot, host, role: Role::Writer, label: "vm".into(), random: [7; 12] };
    order(cluster, Command::CreateToken { disk: block.disk, token: Box::new(token) });
    Some(cluster.state().token_for(&export, host, "vm")?.0)
}

/// A standby whose point 1 says "monday".
fn standby() -> (Cluster, Block) {
    let (mut cluster, guest, block) = monday(Sim::new());
    stop(&mut cluster, guest, block);
    mark(&mut cluster, &[block], 1, Demoted, 1);
    snapshot(&mut cluster, block, point(1));
    mark(&mut cluster, &[block], 1, Standby, 1);
    assert_eq!(cluster.disk(block).mirror_side(), Standby);
    (cluster, block)
}

fn begin_diff(cluster: &mut Cluster, block: Block) -> Guest {
    let runner = cluster.open_showing(Key::Copy(COPY), cluster.gateway(1), "web-1").unwrap();
    let base = cluster.disk(block).history.snapshots.last().map(|it| it.id);
    order(cluster, Command::BeginMirrorDiff { disk: block.disk, size: 512, copy: COPY, base });
    runner
}

#[test]
fn a_standby_admits_no_guest_and_issues_no_token_until_it_is_promoted() {
    let (mut cluster, block) = standby();
    let refused = cluster.try_open(cluster.gateway(2), block);
    assert!(matches!(refused, Err(OpenError::Standby { .. })), "{refused:?}");
    assert!(issue(&mut cluster, block, None).is_none());

    mark(&mut cluster, &[block], 2, Source, 1);

    let guest = cluster.open(cluster.gateway(2), block);
    assert_eq!(cluster.read(guest, block), "monday");
}

#[test]
fn a_group_is_not_demoted_while_one_of_its_disks_is_in_use() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let idle = cluster.create_disk("log");

    mark(&mut cluster, &[idle, block], 1, Demoted, 1);

    assert!(cluster.disk(idle).admits_guests() && cluster.disk(block).admits_guests());
    cluster.write(guest, block, "tuesday");
}

#[test]
fn a_promotion_undoes_a_running_diff_and_cuts_its_runner_off() {
    let (mut cluster, block) = standby();
    let runner = begin_diff(&mut cluster, block);
    cluster.write(runner, block.plus(1), "tuesday");
    let written = cluster.disk(block).top;

    mark(&mut cluster, &[block], 2, Source, 1);

    assert!(cluster.disk(block).top != written && stands_at(&cluster, block, &point(1)));
    let late = cluster.begin_write(runner, block.plus(2), "wednesday");
    assert!(cluster.finish(late).is_err());
    order(&mut cluster, Command::FinishCopy { disk: block.disk, copy: COPY, snapshot: Some(point(2)) });
    assert_eq!(snapshots(&cluster, block), [point(1)]);
    let guest = cluster.open(cluster.gateway(2), block);
    assert_eq!(cluster.read(guest, block), "monday");
}

#[test]
fn a_promoted_disk_takes_no_late_diff_and_no_late_mark() {
    let (mut cluster, block) = standby();
    mark(&mut cluster, &[block], 2, Source, 1);

    let runner = begin_diff(&mut cluster, block);
    assert!(cluster.disk(block).unfinished.is_none());
    stop(&mut cluster, runner, block);
    for (term, side) in [(1, Standby), (3, Standby), (1, Demoted)] {
        mark(&mut cluster, &[block], term, side, 1);
        assert_eq!(cluster.disk(block).mirror_side(), Source, "{side:?} in term {term}");
    }
}

#[test]
fn a_repeated_promotion_takes_nothing_from_the_guest() {
    let (mut cluster, block) = standby();
    mark(&mut cluster, &[block], 2, Source, 1);
    let guest = cluster.open(cluster.gateway(2), block);
    cluster.write(guest, block, "tuesday");

    mark(&mut cluster, &[block], 2, Source, 1);

    assert_eq!(cluster.read(guest, block), "tuesday");
}

/// The old source may have been told of point 2, and have removed point 1. The sites would then have none in common.
#[test]
fn a_promotion_that_has_missed_the_newest_whole_point_is_refused() {
    let (mut cluster, block) = standby();
    let reader = issue(&mut cluster, block, Some(point(1))).unwrap();
    snapshot(&mut cluster, block, point(2));
    mark(&mut cluster, &[block], 1, Standby, 2);
    assert_eq!(snapshots(&cluster, block), [point(1), point(2)], "one that is being read stays");
    order(&mut cluster, Command::RemoveToken(reader));

    mark(&mut cluster, &[block], 2, Source, 1);

    assert_eq!(cluster.disk(block).mirror_side(), Standby);
    snapshot(&mut cluster, block, point(3));
    mark(&mut cluster, &[block], 1, Standby, 3);
    assert_eq!(snapshots(&cluster, block), [point(3)]);
}

#[test]
fn an_old_source_follows_only_once_a_snapshot_keeps_what_has_diverged() {
    let (mut cluster, guest, block) = monday(Sim::new());
    snapshot(&mut cluster, block, point(1));
    cluster.write(guest, block, "tuesday");
    stop(&mut cluster, guest, block);
    mark(&mut cluster, &[block], 1, Demoted, 1);
    snapshot(&mut cluster, block, point(2));

    mark(&mut cluster, &[block], 2, Standby, 1);
    assert_eq!(cluster.disk(block).mirror_side(), Demoted);

    snapshot(&mut cluster, block, "diverged".into());
    mark(&mut cluster, &[block], 2, Standby, 1);
    assert_eq!(snapshots(&cluster, block), [point(1), "diverged".into()]);
    assert!(stands_at(&cluster, block, &point(1)));
    let kept = cluster.clone_disk(block, "diverged", "kept");
    let guest = cluster.open(cluster.gateway(2), kept);
    assert_eq!(cluster.read(guest, kept), "tuesday");
}

#[test]
fn a_group_with_a_record_changes_its_side_only_together_with_that_record_s_present_version() {
    let (mut cluster, guest, block) = monday(Sim::new());
    stop(&mut cluster, guest, block);
    let change = |cluster: &mut Cluster, replaces, version, side, disks| {
        let record = Box::new(MirrorRecord { version, side: Some(side), term: 1, ..MirrorRecord::default() });
        let mark =
            MirrorMark { group: GROUP, term: 1, side, point: None, disks: 1, taken_ms: None, original: None };
        order(cluster, Command::SetMirrorRecord { replaces, record, disks, mark: mark.into() });
    };
    change(&mut cluster, 0, 1, Source, Vec::new());

    change(&mut cluster, 0, 2, Demoted, vec![block.disk]);
    mark(&mut cluster, &[block], 1, Demoted, 1);
    assert_eq!(cluster.disk(block).mirror_side(), Source);

    change(&mut cluster, 1, 2, Demoted, vec![block.disk]);
    assert_eq!(cluster.disk(block).mirror_side(), Demoted);
}
