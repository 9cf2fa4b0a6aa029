//! Pools.

use std::time::Duration;

use http::Method;
use paddock_admin_types::{NewPool, Pool, Status};

use crate::transport::Request;
use crate::{Client, Result, escaped};

impl Client {
    pub fn pools(&self) -> Result<Vec<Pool>> {
        self.send(&Request::get("/pools"))
    }

    pub fn create_pool(&self, new: &NewPool) -> Result<()> {
        self.send(&Request::new(Method::POST, "/pools").with(new))
    }

    pub fn remove_pool(&self, name: &str) -> Result<()> {
        self.send(&Request::new(Method::DELETE, format!("/pools/{}", escaped(name))))
    }

    /// Like [`wait_for`](Self::wait_for), but the goal sees the status [within](Status::within) one pool.
    pub fn wait_for_pool(
        &self,
        pool: &str,
        timeout: Duration,
        is_reached: impl Fn(&Status) -> bool,
        watch: impl FnMut(&Status),
    ) -> Result<Status> {
        let is_over = |status: &Status| status.within(pool).map_or(true, |status| is_reached(&status));
        let status = self.wait_for(timeout, is_over, watch)?;
        status.pool(pool)?;
        Ok(status)
    }
}
