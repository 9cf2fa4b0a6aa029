//! Requests that find, label, rename, remove and restore disks.

use http::Method;
use paddock_admin_types::{
    Disk, DiskFilter, LabelChange, ListedSnapshot, Name, NewDisk, Removal, RemovedDisk, Restoration,
    SnapshotFilter, TrashedDisk,
};
use serde::Serialize;

use crate::transport::Request;
use crate::{Client, Result, escaped};

impl Client {
    pub fn find_disks(&self, filter: &DiskFilter) -> Result<Vec<Disk>> {
        self.send(&Request::get(format!("/disks?{}", query(filter))))
    }

    pub fn find_snapshots(&self, filter: &SnapshotFilter) -> Result<Vec<ListedSnapshot>> {
        self.send(&Request::get(format!("/snapshots?{}", query(filter))))
    }

    /// This and the next two fill in the used bytes, for which the node has to ask others.
    pub fn measure_disk(&self, name: &str) -> Result<Disk> {
        self.send(&Request::get(format!("/disks/{}?usage=true", escaped(name))))
    }

    pub fn measure_disks(&self, filter: &DiskFilter) -> Result<Vec<Disk>> {
        self.send(&Request::get(format!("/disks?usage=true&{}", query(filter))))
    }

    pub fn measure_snapshots(&self, filter: &SnapshotFilter) -> Result<Vec<ListedSnapshot>> {
        self.send(&Request::get(format!("/snapshots?usage=true&{}", query(filter))))
    }

    pub fn create_labelled_disk(&self, new: &NewDisk) -> Result<Disk> {
        self.send(&Request::new(Method::POST, "/disks").with(new))
    }

    /// Sets the labels that have a value, and removes those that have none.
    pub fn label_disk(&self, name: &str, changes: &LabelChange) -> Result<Disk> {
        self.send(&Request::new(Method::PATCH, format!("/disks/{}/labels", escaped(name))).with(changes))
    }

    pub fn rename_disk(&self, old: &str, new: &str) -> Result<Disk> {
        let request = Request::new(Method::PUT, format!("/disks/{}/name", escaped(old)));
        self.send(&request.with(&Name { name: new.to_owned() }))
    }

    pub fn remove_disk_with(&self, name: &str, how: Removal) -> Result<RemovedDisk> {
        self.send(&Request::new(Method::DELETE, format!("/disks/{}?{}", escaped(name), query(&how))))
    }

    pub fn trash(&self, filter: &DiskFilter) -> Result<Vec<TrashedDisk>> {
        self.send(&Request::get(format!("/trash?{}", query(filter))))
    }

    /// Takes a disk out of the trash, under the name `new` or else the one that it had.
    pub fn restore_disk(&self, name: &str, new: Option<&str>) -> Result<Disk> {
        let request = Request::new(Method::POST, format!("/trash/{}/restore", escaped(name)));
        self.send(&request.with(&Restoration { name: new.map(str::to_owned) }))
    }

    /// Deletes a disk that is in the trash.
    pub fn purge_disk(&self, name: &str) -> Result<()> {
        self.send(&Request::new(Method::DELETE, format!("/trash/{}", escaped(name))))
    }
}

fn query(parameters: &impl Serialize) -> String {
    serde_urlencoded::to_string(parameters).expect("parameters are plain values")
}
