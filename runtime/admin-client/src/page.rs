//! Requests on behalf of the web page.

use std::net::SocketAddr;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use paddock_admin_types::{Kind, Problem, WebPageAddress};
use serde_json::Value;

use crate::transport::Request;
use crate::{Client, Result, parse};

/// Just below the three seconds after which the page gives up on a request and repeats it.
const OVERVIEW_TIMEOUT: Duration = Duration::from_millis(2500);

impl Client {
    /// Where the named node, or else any node, serves the web page. It needs no quorum.
    pub fn page(&self, node: Option<&str>) -> Result<WebPageAddress> {
        let request = Request::get("/self/page");
        match node {
            Some(node) => self.ask_node(&self.node_as_last_known(node)?, &request),
            None => self.send(&request),
        }
    }

    /// Signs a token with which its bearer can view the web page of any node, until `expires`.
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

    /// The JSON that the page asks for under this path. A node that answers without a quorum may merely be cut off from the
    /// rest, so the next call starts with another node.
    pub fn page_data(&self, path: &str) -> Result<Bytes> {
        let request = Request::get(format!("/page{path}"));
        let overview =
            self.runtime.block_on(self.transport.ask(&self.contacts, &request, OVERVIEW_TIMEOUT))?;
        if parse::<Value>(&overview)?["status"]["quorum"] == false {
            self.contacts.demote_first();
        }
        Ok(overview)
    }
}
