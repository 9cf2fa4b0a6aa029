use std::net::SocketAddr;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use paddock_admin_types::{Kind, Problem, WebPageAddress};
use serde_json::Value;

use crate::transport::Request;
use crate::{Client, Result, parse};

/// The page gives up on an answer after three seconds, and asks again.
const OVERVIEW_PATIENCE: Duration = Duration::from_millis(2500);

impl Client {
    /// Where this node, or else any, serves the web page. It needs no quorum.
    pub fn page(&self, node: Option<&str>) -> Result<WebPageAddress> {
        let request = Request::get("/self/page");
        match node {
            Some(node) => self.ask_node(&self.node_as_last_known(node)?, &request),
            None => self.send(&request),
        }
    }

    /// Lets its bearer look at the web page of any node, until then.
    pub fn web_token(&self, expires: SystemTime) -> Result<String> {
        self.credential
            .web_token(expires)
            .map_err(|error| Problem::from_error(Kind::Failed, "bad_credential", &error))
    }

    /// Whether the whole cluster is on this machine, as with `paddock dev`.
    pub fn is_local(&self) -> bool {
        let is_loopback = |node: &String| node.parse().is_ok_and(|node: SocketAddr| node.ip().is_loopback());
        self.contacts.in_order().iter().all(is_loopback)
    }

    /// What the page shows. A node without a quorum may be only cut off, so the next call asks another.
    pub fn overview(&self) -> Result<Bytes> {
        let request = Request::get("/page/overview");
        let overview =
            self.runtime.block_on(self.transport.ask(&self.contacts, &request, OVERVIEW_PATIENCE))?;
        if parse::<Value>(&overview)?["status"]["quorum"] != true {
            self.contacts.pass_over_first();
        }
        Ok(overview)
    }
}
