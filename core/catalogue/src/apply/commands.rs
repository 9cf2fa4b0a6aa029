//! Operators' commands about disks and snapshots that leave their clients alone. `paddock-access` has the others.

use std::time::Duration;

use paddock_placement::max_slots;
use paddock_state_base::words::{span, with_option};
use paddock_state_base::{Answer, Format, SnapshotId, Target, Topic};
use paddock_types::DiskId;

use crate::{Catalogue, Label, Labels, Limits, NewDisk, PROJECT_KEY};

pub type Rules<'a> = paddock_state_base::Rules<'a, Catalogue>;

pub fn create_disk(new: &NewDisk) -> Rules<'_> {
    Rules::new(
        Format::ANY,
        |_| format!("disk create {}", new.in_words()),
        |change| change.create_disk(new, None).map(drop),
    )
    .makes_disk(&new.name, new.labels.project())
    .answers(Answer::NewDisk(&new.name))
    .dropped()
    .costs(|_| new.work())
}

pub fn create_disks(disks: &[NewDisk]) -> Rules<'_> {
    // Each disk has a record of its own, so that no name is cut off.
    let rules = Rules::with_records(
        Format::ANY,
        |_| disks.iter().map(|new| format!("disk create {}", new.in_words())).collect(),
        |change| change.create_disks(disks),
    );
    let rules = disks.iter().fold(rules, |rules, new| rules.makes_disk(&new.name, new.labels.project()));
    rules.dropped().costs(|_| disks.iter().map(NewDisk::work).sum())
}

pub fn clone<'a>(
    disk: DiskId,
    snapshot: Option<&'a str>,
    name: &'a str,
    size: Option<u64>,
    labels: &'a Labels,
    pool: Option<&'a str>,
) -> Rules<'a> {
    let words = move |state: &Catalogue| {
        let snapshot = snapshot.map(|it| format!("@{it}")).unwrap_or_default();
        let text = format!("disk clone {}{snapshot} {name}", state.disk_name(disk));
        labels.in_words(with_option(with_option(text, "--size", size), "--pool", pool))
    };
    Rules::new(Format::ANY, words, move |change| {
        change.make_clone((disk, snapshot), name, size, labels, pool)
    })
    .on(snapshot.map_or(Target::Disk(disk), |it| Target::Snapshot(disk, it)))
    .makes_disk(name, labels.project())
    .answers(Answer::NewDisk(name))
    .dropped()
    .costs(move |state| size.map_or_else(|| state.work_of_disk(disk), max_slots))
}

pub fn grow_disk(disk: DiskId, size: u64) -> Rules<'static> {
    Rules::new(
        Format::ANY,
        move |state| format!("disk grow {} {size}", state.disk_name(disk)),
        move |change| change.grow_disk(disk, size),
    )
    .on(Target::Disk(disk))
    // Growing computes the slots of both the old size and the new.
    .costs(move |_| 2 * max_slots(size))
}

/// `None` stands for every disk.
pub fn acknowledge_loss(disk: Option<DiskId>) -> Rules<'static> {
    let words = move |state: &Catalogue| {
        format!(
            "disk acknowledge-loss {}",
            disk.map_or("--all".to_owned(), |it| state.disk_name(it).to_string())
        )
    };
    Rules::new(paddock_topology::RECORDED_LOSSES.format(), words, move |change| {
        change.acknowledge_loss(disk);
        Ok(())
    })
    .on(disk.map_or(Target::Cluster, Target::Disk))
    .overtaken_if(move |state, seen| state.suspect_disks(disk).any(|it| it.suspect_since > Some(seen)))
    .costs(move |state| if disk.is_none() { 3 * state.disks.count() } else { 0 })
}

pub fn limit_disk(disk: DiskId, limits: Limits) -> Rules<'static> {
    let words = move |state: &Catalogue| {
        let text = format!("disk limit {}", state.disk_name(disk));
        let text = with_option(text, "--operations", limits.operations_per_second);
        with_option(text, "--bytes", limits.bytes_per_second)
    };
    Rules::new(Format::ANY, words, move |change| change.limit_disk(disk, limits))
        .on(Target::Disk(disk))
        .sets(Topic::of("the limits of a disk", disk.0))
}

pub fn label_disk<'a>(disk: DiskId, set: &'a Labels, unset: &'a [String]) -> Rules<'a> {
    let words = move |state: &Catalogue| {
        let set = set.iter().map(|label| format!(" {label}"));
        let unset = unset.iter().map(|key| format!(" --remove {key}"));
        format!("disk label {}{}", state.disk_name(disk), String::from_iter(set.chain(unset)))
    };
    let keys = set.iter().map(Label::key).chain(unset.iter().map(String::as_str));
    let topics = Vec::from_iter(keys.map(|key| Topic::of("a label of a disk", disk.0).named(key)));
    let leaves_its_project = unset.iter().any(|key| key == PROJECT_KEY);
    Rules::new(Format::ANY, words, move |change| change.label_disk(disk, set, unset))
        .on(Target::Disk(disk))
        .concerns_projects(set.project().map(Some))
        .concerns_projects(leaves_its_project.then_some(None))
        .decides(topics.clone())
        .depends_on(topics)
}

pub fn snapshot(disk: DiskId, name: &str) -> Rules<'_> {
    Rules::new(
        Format::FIRST,
        move |state| format!("disk snapshot {} {name}", state.disk_name(disk)),
        move |change| change.snapshot(disk, name),
    )
    .on(Target::Disk(disk))
    .dropped()
}

pub fn record_checksum(disk: DiskId, snapshot: SnapshotId, checksum: [u8; 16]) -> Rules<'static> {
    let words = move |state: &crate::Catalogue| {
        let named = state.disk(disk).and_then(|it| it.history.snapshot(snapshot));
        if state.has(crate::UNAUDITED_ROUTINE) && named.is_some_and(|it| crate::is_scheduled(&it.name)) {
            return Vec::new();
        }
        vec![format!("disk export {}: record a checksum", state.disk_name(disk))]
    };
    Rules::with_records(Format::FIRST, words, move |change| change.record_checksum(disk, snapshot, checksum))
        .on(Target::Disk(disk))
}

pub fn flatten(disk: DiskId) -> Rules<'static> {
    Rules::new(
        Format::ANY,
        move |state| format!("disk flatten {}", state.disk_name(disk)),
        move |change| change.flatten(disk),
    )
    .on(Target::Disk(disk))
}

pub fn recover(disk: DiskId) -> Rules<'static> {
    Rules::new(
        Format::ANY,
        move |state| format!("disk recover {}", state.disk_name(disk)),
        move |change| change.recover(disk, false),
    )
    .on(Target::Disk(disk))
}

pub fn recover_doubtful(disk: DiskId) -> Rules<'static> {
    Rules::new(
        crate::bounds::KNOWN_SEALS.format(),
        move |state| format!("disk recover {} --take-doubtful", state.disk_name(disk)),
        move |change| change.recover(disk, true),
    )
    .on(Target::Disk(disk))
}

pub fn restore_disk(disk: DiskId, name: &str) -> Rules<'_> {
    Rules::new(
        Format::ANY,
        move |state| format!("trash restore {} --as {name}", state.disk_name(disk)),
        move |change| change.restore_disk(disk, name),
    )
    .on(Target::InTrash(disk))
}

pub fn purge_disk(disk: DiskId) -> Rules<'static> {
    Rules::new(
        Format::ANY,
        move |state| format!("trash purge {}", state.disk_name(disk)),
        move |change| {
            change.purge(disk);
            Ok(())
        },
    )
    .on(Target::InTrash(disk))
    .costs(move |state| state.work_of_deleting(disk))
}

pub fn set_trash(stay: Duration) -> Rules<'static> {
    Rules::new(
        Format::ANY,
        move |_| format!("trash keep {}", span(stay)),
        move |change| {
            change.state.topology.settings.trash = stay;
            Ok(())
        },
    )
    .sets(Topic::new("the stay in the trash"))
}
