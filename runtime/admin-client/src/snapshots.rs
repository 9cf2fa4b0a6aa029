//! Requests for snapshots, clones and live migration.

use std::time::{Duration, Instant};
use std::{mem, thread};

use http::Method;
use paddock_admin_types::{BatchProgress, Disk, MigrationTarget, Name, NewClone, SnapshotBatch};

use crate::transport::Request;
use crate::{Client, Result, escaped};

const MAX_BATCH_INTERVAL: Duration = Duration::from_secs(30);

impl Client {
    /// Requests a snapshot. The response may show it as still pending.
    pub fn snapshot(&self, disk: &str, name: &str) -> Result<Disk> {
        let path = format!("/disks/{}/snapshots", escaped(disk));
        self.send(&Request::new(Method::POST, path).with(&Name { name: name.to_owned() }))
    }

    pub fn remove_snapshot(&self, disk: &str, snapshot: &str) -> Result<Disk> {
        self.send(&Request::new(Method::DELETE, path_of(disk, snapshot)))
    }

    pub fn roll_back(&self, disk: &str, snapshot: &str) -> Result<Disk> {
        self.send(&Request::new(Method::POST, path_of(disk, snapshot) + "/rollback"))
    }

    /// Returns once no group is pending any more, for any number of disks. `watch` is called after each answer, and
    /// can end the wait by returning false.
    pub fn snapshot_disks(
        &self,
        batch: &SnapshotBatch,
        mut watch: impl FnMut(&BatchProgress) -> bool,
    ) -> Result<BatchProgress> {
        let mut all = BatchProgress { pending: batch.groups.clone(), ..BatchProgress::default() };
        let mut part = batch.clone();
        let began = Instant::now();
        while !all.pending.is_empty() {
            let mut unasked = mem::take(&mut all.pending).into_iter().peekable();
            while let Some(first) = unasked.next() {
                let mut disks = first.len();
                part.groups = vec![first];
                while let Some(group) = unasked.next_if(|it| disks + it.len() <= SnapshotBatch::MAX_DISKS) {
                    disks += group.len();
                    part.groups.push(group);
                }
                let BatchProgress { taken, pending, refused } =
                    self.send(&Request::new(Method::POST, "/snapshot-batches").with(&part))?;
                all.taken.extend(taken);
                all.pending.extend(pending);
                all.refused.extend(refused);
                if !watch(&all) {
                    all.pending.extend(unasked);
                    return Ok(all);
                }
            }
            // Each attempt at a group pauses its guests, so the attempts get rarer.
            if !all.pending.is_empty() {
                thread::sleep((began.elapsed() / 4).min(MAX_BATCH_INTERVAL));
            }
        }
        Ok(all)
    }

    pub fn clone_snapshot(&self, disk: &str, snapshot: &str, name: &str) -> Result<Disk> {
        self.create_clone(disk, Some(snapshot), &NewClone::named(name))
    }

    /// Clones a snapshot, or else the disk as it is now. The response may show such a clone as still unfinished.
    pub fn create_clone(&self, disk: &str, snapshot: Option<&str>, new: &NewClone) -> Result<Disk> {
        let source = snapshot.map_or_else(|| format!("/disks/{}", escaped(disk)), |it| path_of(disk, it));
        self.send(&Request::new(Method::POST, source + "/clones").with(new))
    }

    /// Starts to copy a clone's base into the clone, and returns without waiting for that to finish.
    pub fn flatten(&self, disk: &str) -> Result<Disk> {
        self.send(&Request::new(Method::DELETE, format!("/disks/{}/base", escaped(disk))))
    }

    /// Starts to overwrite the disk's lost blocks with older data, and returns without waiting for that to finish.
    pub fn recover(&self, disk: &str) -> Result<Disk> {
        self.send(&Request::new(Method::POST, format!("/disks/{}/recovery", escaped(disk))))
    }

    /// The same, but after a forced quorum it also takes blocks that may hold later data.
    pub fn recover_doubtful(&self, disk: &str) -> Result<Disk> {
        self.send(&Request::new(
            Method::POST,
            format!("/disks/{}/recovery?take_doubtful=true", escaped(disk)),
        ))
    }

    /// `None` stands for every disk.
    pub fn acknowledge_loss(&self, disk: Option<&str>) -> Result<()> {
        let of_disk = |disk| format!("/disks/{}/loss-acknowledgement", escaped(disk));
        self.send(&Request::new(Method::POST, disk.map_or("/loss/acknowledgement".to_owned(), of_disk)))
    }

    /// Names the migration target, or cancels a migration.
    pub fn migrate(&self, disk: &str, target: &MigrationTarget) -> Result<Disk> {
        let path = format!("/disks/{}/migration-target", escaped(disk));
        self.send(&Request::new(Method::PUT, path).with(target))
    }

    pub fn finish_migration(&self, disk: &str) -> Result<Disk> {
        self.send(&Request::new(Method::POST, format!("/disks/{}/migration-target/finish", escaped(disk))))
    }
}

fn path_of(disk: &str, snapshot: &str) -> String {
    format!("/disks/{}/snapshots/{}", escaped(disk), escaped(snapshot))
}
