//! The requests of the runners of backups and mirrors.

use http::Method;
use paddock_admin_types::{BackupReport, Disk, MirrorRecord, MirroredLimits, NewMirrorMark, NewMirrorRecord};
use paddock_contacts::{Anchor, Learned};

use crate::contacts::Contacts;
use crate::transport::Request;
use crate::{Client, NODE_TIMEOUT, Result, escaped};

impl Client {
    /// The voters' addresses, and the anchor, which tells the cluster from a copy of it.
    pub fn whereabouts(&self) -> Result<Learned> {
        self.position().map(|_| self.contacts.last_named())
    }

    /// Whether a node answers at this address, and has this anchor.
    pub fn has_anchor_at(&self, address: &str, anchor: Anchor) -> bool {
        let contacts = Contacts::new(vec![address.to_owned()], None);
        self.ask::<u64>(&contacts, &Request::get("/position"), NODE_TIMEOUT).is_ok()
            && contacts.last_named().anchor == anchor
    }

    pub fn report_backups(&self, runner: &str, report: &BackupReport) -> Result<()> {
        self.send(&Request::new(Method::PUT, format!("/backup-reports/{}", escaped(runner))).with(report))
    }

    pub fn forget_backup_runner(&self, runner: &str) -> Result<()> {
        self.send(&Request::new(Method::DELETE, format!("/backup-reports/{}", escaped(runner))))
    }

    pub fn set_mirror_mark(&self, new: &NewMirrorMark) -> Result<()> {
        self.send(&Request::new(Method::POST, "/mirror-marks").with(new))
    }

    /// Those of the groups whose digests begin with these digits.
    pub fn mirror_records(&self, digits: &str) -> Result<Vec<MirrorRecord>> {
        self.send(&Request::new(Method::GET, format!("/mirror-records/{digits}")))
    }

    pub fn set_mirror_record(&self, new: &NewMirrorRecord) -> Result<()> {
        self.send(&Request::new(Method::POST, "/mirror-records").with(new))
    }

    pub fn set_mirrored_limits(&self, disk: &str, limits: &MirroredLimits) -> Result<()> {
        self.send(&Request::new(Method::PUT, format!("/mirrored-limits/{}", escaped(disk))).with(limits))
    }

    /// Removes a runner's own snapshot, unless that is being read. No project's credential may ask for this.
    pub fn expire_snapshot(&self, disk: &str, snapshot: &str) -> Result<Disk> {
        let path = format!("/scheduled-snapshots/{}/{}", escaped(disk), escaped(snapshot));
        self.send(&Request::new(Method::DELETE, path))
    }
}
