//! Listing, adding, replacing and removing drives. A request that names a path goes to the node that has it.

use http::Method;
use paddock_admin_types::{Drive, Growth, Name, NewDrive, Preview, Top, TopOrder};
use serde::de::DeserializeOwned;

use crate::transport::Request;
use crate::{Client, REQUEST_TIMEOUT, Result, escaped};

impl Client {
    /// The busiest disks and the slowest drives, up to `limit` of each.
    pub fn top(&self, order: TopOrder, limit: usize) -> Result<Top> {
        // During an upgrade the node may be of a release that refuses `sort`.
        let sort = match order {
            TopOrder::Load => "",
            TopOrder::Operations => "&sort=operations",
            TopOrder::Bytes => "&sort=bytes",
            TopOrder::Latency => "&sort=latency",
            TopOrder::Stall => "&sort=stall",
            TopOrder::Limited => "&sort=limited",
        };
        self.send(&Request::get(format!("/top?limit={limit}{sort}")))
    }

    pub fn disk_figures(&self, name: &str) -> Result<Vec<paddock_admin_types::BusyDisk>> {
        self.send(&Request::get(format!("/disks/{}/figures", escaped(name))))
    }

    pub fn drives(&self) -> Result<Vec<Drive>> {
        self.send(&Request::get("/drives"))
    }

    /// Fails as [`Self::add_drive`] would, and changes nothing.
    pub fn check_drive(&self, node: &str, drive: &NewDrive) -> Result<Growth> {
        self.ask_host(node, &Request::preview("/self/drive-checks").with(drive))
    }

    pub fn preview_growth(&self, node: &str, growth: &Growth) -> Result<Preview> {
        self.send(&Request::preview(format!("/nodes/{}/growth-previews", escaped(node))).with(growth))
    }

    /// Returns the drive's name. It is listed a moment later, once it has joined.
    pub fn add_drive(&self, node: &str, drive: &NewDrive) -> Result<Name> {
        self.ask_host(node, &Request::new(Method::POST, "/self/drives").with(drive))
    }

    /// Refused if `old` still works. With `force`, it gives up any last copies that `old` may have.
    pub fn replace_drive(&self, old: &Drive, new: &NewDrive, force: bool) -> Result<Name> {
        let path = format!("/self/drives/{}?force={force}", old.number);
        self.ask_host(&old.node, &Request::new(Method::PUT, path).with(new))
    }

    pub fn preview_drive_removal(&self, drive: &Drive) -> Result<Preview> {
        self.send(&Request::get(path_of(drive) + "/removal-preview"))
    }

    pub fn check_drive_removal(&self, drive: &Drive) -> Result<()> {
        self.send(&Request::get(path_of(drive) + "/removal-check"))
    }

    pub fn remove_drive(&self, drive: &Drive, force: bool) -> Result<()> {
        self.send(&Request::new(Method::DELETE, format!("{}?force={force}", path_of(drive))))
    }

    /// Frees the number of a drive that was removed while it was absent. That drive can then never return.
    pub fn give_up_drive(&self, node: &str, number: u16) -> Result<()> {
        self.send(&Request::new(
            Method::DELETE,
            format!("/nodes/{}/drives/{number}?force=true", escaped(node)),
        ))
    }

    /// With `force`, its data is not moved off first.
    pub fn encrypt_drive(&self, drive: &Drive, force: bool) -> Result<()> {
        self.send(&Request::new(Method::POST, format!("{}/encryption?force={force}", path_of(drive))))
    }

    /// Calls its removal or its encryption off.
    pub fn keep_drive(&self, drive: &Drive) -> Result<()> {
        self.send(&Request::new(Method::DELETE, path_of(drive) + "/removal"))
    }

    pub fn release_drive(&self, node: &str, number: u16) -> Result<()> {
        self.send(&Request::new(Method::POST, format!("/nodes/{}/drives/{number}/release", escaped(node))))
    }

    fn ask_host<T: DeserializeOwned>(&self, node: &str, request: &Request) -> Result<T> {
        self.ask_node_within(&self.node_as_last_known(node)?, request, REQUEST_TIMEOUT)
    }
}

fn path_of(drive: &Drive) -> String {
    format!("/nodes/{}/drives/{}", escaped(&drive.node), drive.number)
}
