//! Snapshots. One's id is `NAME:ID@SNAPSHOT`, which still finds it once its volume is deleted.

use paddock_admin_types::{ListedSnapshot, SnapshotFilter};
use tonic::Status;

use super::{Controller, await_seal, plain_name};
use crate::proto::snapshot::Time;
use crate::proto::{Empty, Id, NewSnapshot, Snapshot, SnapshotEntry, SnapshotPage, SnapshotQuery};
use crate::services::{Outcome, required};

impl Controller {
    /// Answers only once the snapshot is taken, because the caller then lets the application write again.
    pub(crate) fn create_snapshot(&self, wanted: &NewSnapshot) -> Outcome<SnapshotEntry> {
        let (name, volume) = (plain_name(&wanted.name), required(&wanted.volume, "source volume id")?);
        await_seal(&name, || {
            let mut namesakes =
                self.snapshots(&SnapshotFilter { name: Some(name.clone()), ..SnapshotFilter::default() })?;
            // A volume that an operator has declared may go by its disk's plain name.
            if let Some(taken) = namesakes.iter().find(|it| it.exact_disk == volume || it.disk == volume) {
                return Ok(Some(describe(taken)));
            }
            if let Some(other) = namesakes.pop() {
                return Err(Status::already_exists(format!("{} has a snapshot named {name}", other.disk)));
            }
            // A disk has one pending snapshot at a time, which may be this one.
            if self.ask(|client| client.disk(volume))?.pending_snapshot.is_some() {
                return Ok(None);
            }
            self.ask(|client| client.snapshot(volume, &name))?;
            Ok(self.find_snapshot(&format!("{volume}@{name}"))?.as_ref().map(describe))
        })
    }

    pub(crate) fn delete_snapshot(&self, Id { id }: &Id) -> Outcome {
        if let Some(found) = self.find_snapshot(id)? {
            self.find(|client| client.remove_snapshot(&found.exact_disk, &found.snapshot.name))?;
        }
        Ok(Empty {})
    }

    pub(crate) fn list_snapshots(&self, query: &SnapshotQuery) -> Outcome<SnapshotPage> {
        let given = |field: &String| Some(field.clone()).filter(|field| !field.is_empty());
        let (disk, after) = (given(&query.volume), given(&query.after));
        let limit = usize::try_from(query.max_entries)
            .map_err(|_| Status::invalid_argument("max_entries is negative"))?;
        if after.as_ref().is_some_and(|after| !after.contains('@')) {
            return Err(Status::aborted("no page has given that token"));
        }
        let mut found = if query.snapshot.is_empty() {
            // One more than was asked for shows whether there is a next page.
            self.snapshots(&SnapshotFilter {
                disk,
                after,
                limit: (limit > 0).then_some(limit + 1),
                ..SnapshotFilter::default()
            })?
        } else {
            let is_of_disk =
                |it: &ListedSnapshot| disk.is_none_or(|disk| it.exact_disk == disk || it.disk == disk);
            Vec::from_iter(self.find_snapshot(&query.snapshot)?.filter(is_of_disk))
        };
        let mut next = String::new();
        if limit > 0 && found.len() > limit {
            found.truncate(limit);
            next = format!("{}@{}", found[limit - 1].disk, found[limit - 1].snapshot.name);
        }
        Ok(SnapshotPage { entries: found.iter().map(describe).collect(), next })
    }

    pub(super) fn find_snapshot(&self, id: &str) -> Outcome<Option<ListedSnapshot>> {
        let Some((disk, name)) = id.split_once('@') else { return Ok(None) };
        let filter =
            SnapshotFilter { disk: Some(disk.into()), name: Some(name.into()), ..SnapshotFilter::default() };
        Ok(self.snapshots(&filter)?.pop())
    }

    fn snapshots(&self, filter: &SnapshotFilter) -> Outcome<Vec<ListedSnapshot>> {
        Ok(self.find(|client| client.find_snapshots(filter))?.unwrap_or_default())
    }
}

fn describe(ListedSnapshot { exact_disk, snapshot, .. }: &ListedSnapshot) -> SnapshotEntry {
    let (id, created) = (format!("{exact_disk}@{}", snapshot.name), Some(Time { seconds: snapshot.created }));
    SnapshotEntry {
        snapshot: Some(Snapshot {
            bytes: snapshot.size,
            id,
            volume: exact_disk.clone(),
            created,
            is_ready: true,
        }),
    }
}
