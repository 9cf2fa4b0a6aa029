//! The audit log.

use paddock_admin_types::{AuditFilter, AuditLog};

use crate::transport::Request;
use crate::{Client, Result};

impl Client {
    pub fn audit_log(&self, filter: &AuditFilter) -> Result<AuditLog> {
        let query = serde_urlencoded::to_string(filter).expect("a filter has only plain fields");
        self.send(&Request::get(format!("/audit?{query}")))
    }
}
