//! Requests that decide which host may use a disk.

use http::Method;
use paddock_admin_types::{
    Attachment, Connection, Disk, DiskAttachment, Gateway, IssuedAttachment, NIL_TOKEN, NewAttachment,
    RemovedAttachment,
};

use crate::transport::Request;
use crate::{Client, Result, escaped};

impl Client {
    pub fn gateways(&self) -> Result<Vec<Gateway>> {
        self.send(&Request::get("/gateways"))
    }

    pub fn gateway(&self, name: &str) -> Result<Gateway> {
        self.send(&Request::get(format!("/gateways/{}", escaped(name))))
    }

    /// Restricts the disk to one gateway. No other can open it until it is detached.
    pub fn attach_disk(&self, name: &str, to: &Attachment) -> Result<Connection> {
        self.send(&Request::new(Method::POST, format!("/disks/{}/attach", escaped(name))).with(to))
    }

    /// Afterwards any gateway can open the disk if `to_anyone` is set, and otherwise none can.
    pub fn detach_disk(&self, name: &str, to_anyone: bool) -> Result<Disk> {
        self.send(&Request::new(
            Method::POST,
            format!("/disks/{}/detach?to_anyone={to_anyone}", escaped(name)),
        ))
    }

    /// Takes the disk from its host, so that another can have it, and bars that host from it.
    pub fn take_over_disk(&self, name: &str) -> Result<Disk> {
        self.send(&Request::new(Method::DELETE, format!("/disks/{}/attachment", escaped(name))))
    }

    /// Lets the next writer of a disk in, or all readers of a snapshot, although the cluster cannot vouch for them.
    pub fn admit_client(&self, export: &str) -> Result<Disk> {
        self.send(&Request::new(Method::POST, format!("/disks/{}/admit", escaped(export))))
    }

    /// The attachments of one disk and its snapshots, of one host, or of all.
    pub fn attachments(&self, disk: Option<&str>, host: Option<&str>) -> Result<Vec<DiskAttachment>> {
        let filters = [("disk", disk), ("host", host)].into_iter();
        let query =
            Vec::from_iter(filters.filter_map(|(name, value)| Some(format!("{name}={}", escaped(value?)))));
        self.send(&Request::get(format!("/attachments?{}", query.join("&"))))
    }

    pub fn create_attachment(&self, wanted: &NewAttachment) -> Result<IssuedAttachment> {
        let issued: IssuedAttachment = self.send(&Request::new(Method::POST, "/attachments").with(wanted))?;
        let portal = self.portals.get(&wanted.host).map_or(issued.portal, ToString::to_string);
        Ok(IssuedAttachment { portal, ..issued })
    }

    /// Returns once the token's client can write nothing more.
    pub fn remove_attachment(&self, token: &str) -> Result<RemovedAttachment> {
        self.send(&Request::new(Method::DELETE, format!("/attachments/{}", escaped(token))))
    }

    /// Returns once no token that is gone by now can write. A token leaves the lists before its host is fenced, so
    /// whoever finds nothing to remove must still wait for this.
    pub fn await_fences(&self) -> Result<()> {
        self.remove_attachment(NIL_TOKEN).map(drop)
    }

    /// Takes over every disk of the host, and with `force` even those that it opens meanwhile.
    pub fn evict_gateway(&self, name: &str, force: bool) -> Result<Gateway> {
        self.send(&Request::new(Method::POST, format!("/gateways/{}/evict?force={force}", escaped(name))))
    }

    /// Lifts the host's bar on one disk, or all its bars.
    pub fn readmit_gateway(&self, name: &str, disk: Option<&str>, force: bool) -> Result<Gateway> {
        let query = disk.map(|disk| format!("&disk={}", escaped(disk))).unwrap_or_default();
        self.send(&Request::new(
            Method::POST,
            format!("/gateways/{}/readmit?force={force}{query}", escaped(name)),
        ))
    }
}
