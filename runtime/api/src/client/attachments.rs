use std::thread;

use http::Method;

use super::transport::Request;
use super::{Client, Result, escaped};
use crate::types::{Attachment, Connection, Disk, Gateway, NodeState};

impl Client {
    pub fn gateways(&self) -> Result<Vec<Gateway>> {
        self.send(&Request::get("/gateways"))
    }

    /// Until it is detached, no other gateway can open the disk.
    pub fn attach_disk(&self, name: &str, to: &Attachment) -> Result<Connection> {
        self.send(&Request::new(Method::POST, format!("/disks/{}/attach", escaped(name))).with(to))
    }

    /// Afterwards no gateway can open the disk, or else any can.
    pub fn detach_disk(&self, name: &str, to_anyone: bool) -> Result<Disk> {
        self.send(&Request::new(
            Method::POST,
            format!("/disks/{}/detach?to_anyone={to_anyone}", escaped(name)),
        ))
    }

    /// Fences whoever has the disk, so that another gateway can have it.
    ///
    /// A node takes the old gateway's writes until it has heard of this, or from the next gateway. So each is
    /// made to catch up. One that does not answer is not waited for long.
    pub fn take_over_disk(&self, name: &str) -> Result<Disk> {
        let disk =
            self.send(&Request::new(Method::DELETE, format!("/disks/{}/attachment", escaped(name))))?;
        let (nodes, look) = (self.nodes()?, &Request::get(format!("/disks/{}", escaped(name))));
        thread::scope(|scope| {
            for node in
                nodes.iter().filter(|node| matches!(node.state, NodeState::Up | NodeState::CatchingUp))
            {
                scope.spawn(move || self.ask_node::<Disk>(node, look));
            }
        });
        Ok(disk)
    }
}
