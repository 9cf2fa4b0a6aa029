//! Requests for snapshots, clones and live migration.

use http::Method;
use paddock_admin_types::{Disk, MigrationTarget, Name};

use crate::transport::Request;
use crate::{Client, Result, escaped};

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

    pub fn clone_snapshot(&self, disk: &str, snapshot: &str, name: &str) -> Result<Disk> {
        self.send(
            &Request::new(Method::POST, path_of(disk, snapshot) + "/clones")
                .with(&Name { name: name.to_owned() }),
        )
    }

    /// Starts to copy a clone's base into the clone, and returns without waiting for that to finish.
    pub fn flatten(&self, disk: &str) -> Result<Disk> {
        self.send(&Request::new(Method::DELETE, format!("/disks/{}/base", escaped(disk))))
    }

    /// Starts to overwrite the disk's lost blocks with older data, and returns without waiting for that to finish.
    pub fn recover(&self, disk: &str) -> Result<Disk> {
        self.send(&Request::new(Method::POST, format!("/disks/{}/recovery", escaped(disk))))
    }

    /// Names the migration target. `None` cancels a migration.
    pub fn migrate(&self, disk: &str, gateway: Option<&str>) -> Result<Disk> {
        let path = format!("/disks/{}/migration-target", escaped(disk));
        self.send(
            &Request::new(Method::PUT, path).with(&MigrationTarget { gateway: gateway.map(str::to_owned) }),
        )
    }

    pub fn finish_migration(&self, disk: &str) -> Result<Disk> {
        self.send(&Request::new(Method::POST, format!("/disks/{}/migration-target/finish", escaped(disk))))
    }
}

fn path_of(disk: &str, snapshot: &str) -> String {
    format!("/disks/{}/snapshots/{}", escaped(disk), escaped(snapshot))
}
