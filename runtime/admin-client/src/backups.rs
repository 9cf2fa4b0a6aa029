//! The reports of backups' runners.

use http::Method;
use paddock_admin_types::BackupReport;

use crate::transport::Request;
use crate::{Client, Result, escaped};

impl Client {
    pub fn report_backups(&self, runner: &str, report: &BackupReport) -> Result<()> {
        self.send(&Request::new(Method::PUT, format!("/backup-reports/{}", escaped(runner))).with(report))
    }

    pub fn forget_backup_runner(&self, runner: &str) -> Result<()> {
        self.send(&Request::new(Method::DELETE, format!("/backup-reports/{}", escaped(runner))))
    }
}
