//! The steps of an import, and of applying a diff. `copy` is a random number that names one run of either, which
//! opens its disk as the export `NAME+COPY`.

use http::Method;
use paddock_admin_types::{Disk, Name, NewDiff, NewImport, SnapshotChecksum};

use crate::transport::Request;
use crate::{Client, Result, escaped};

impl Client {
    /// Creates a disk that is unfinished, so that only this copy can open it.
    pub fn begin_import(&self, name: &str, copy: u32, import: &NewImport) -> Result<Disk> {
        self.send(&Request::new(Method::PUT, import_path(name, copy)).with(import))
    }

    /// Requests a snapshot that leaves the disk unfinished. The response may show it as still pending.
    pub fn snapshot_import(&self, name: &str, copy: u32, snapshot: &str) -> Result<Disk> {
        let request = Request::new(Method::POST, import_path(name, copy) + "/snapshots");
        self.send(&request.with(&Name { name: snapshot.to_owned() }))
    }

    /// Marks the unfinished disk of an import or a diff as one that may have lost data.
    pub fn mark_copy(&self, name: &str, copy: u32) -> Result<()> {
        self.send(&Request::new(Method::POST, format!("/disks/{}/copies/{copy}/loss-mark", escaped(name))))
    }

    /// Lets any client open the disk.
    pub fn finish_import(&self, name: &str, copy: u32) -> Result<()> {
        self.send(&Request::new(Method::POST, import_path(name, copy) + "/finish"))
    }

    /// Removes the disk, but only if it is the one that this copy began and has not finished.
    pub fn abandon_import(&self, name: &str, copy: u32) -> Result<()> {
        self.send(&Request::new(Method::DELETE, import_path(name, copy)))
    }

    /// Marks a disk that this copy has open as unfinished, and grows it if it is smaller than the diff says.
    pub fn begin_apply(&self, name: &str, copy: u32, diff: &NewDiff) -> Result<Disk> {
        self.send(&Request::new(Method::PUT, diff_path(name, copy)).with(diff))
    }

    /// Rolls the disk back to the diff's base, but only if this copy has marked it and has not finished it.
    pub fn abandon_apply(&self, name: &str, copy: u32) -> Result<()> {
        self.send(&Request::new(Method::DELETE, diff_path(name, copy)))
    }

    pub fn note_checksum(&self, name: &str, checksum: &SnapshotChecksum) -> Result<()> {
        self.send(&Request::new(Method::POST, format!("/disks/{}/checksums", escaped(name))).with(checksum))
    }

    /// Requests the snapshot that finishes the disk. The response may show it as still pending.
    pub fn finish_with_snapshot(&self, name: &str, copy: u32, snapshot: &str) -> Result<Disk> {
        let request = Request::new(Method::POST, diff_path(name, copy) + "/finish");
        self.send(&request.with(&Name { name: snapshot.to_owned() }))
    }
}

fn import_path(name: &str, copy: u32) -> String {
    format!("/disks/{}/imports/{copy}", escaped(name))
}

fn diff_path(name: &str, copy: u32) -> String {
    format!("/disks/{}/diffs/{copy}", escaped(name))
}
