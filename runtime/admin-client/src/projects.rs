//! Projects and their quotas.

use http::Method;
use paddock_admin_types::{Project, Quota, Trust};

use crate::transport::Request;
use crate::{Client, Result, escaped};

impl Client {
    pub fn projects(&self) -> Result<Vec<Project>> {
        self.send(&Request::get("/projects"))
    }

    pub fn set_trust(&self, gateway: &str, trust: &Trust) -> Result<Project> {
        self.send(&Request::new(Method::PUT, format!("/trusted-gateways/{}", escaped(gateway))).with(trust))
    }

    pub fn set_quota(&self, project: &str, quota: &Quota) -> Result<Project> {
        self.send(&Request::new(Method::PUT, format!("/projects/{}/quota", escaped(project))).with(quota))
    }
}
