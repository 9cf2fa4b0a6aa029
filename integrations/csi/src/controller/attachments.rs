//! Attaching a volume to a node, and detaching it, which fences that node.

use std::collections::HashMap;

use paddock_admin_client::Client;
use paddock_admin_types::{IssuedAttachment, Kind, NewAttachment, Problem, REPLACED_VM_MAY_RUN};

use super::Controller;
use super::class::Class;
use crate::access::{PORTAL, TOKEN, UNWRITTEN};
use crate::proto::{Access, Attach, Attached, Detach, Empty};
use crate::services::{Outcome, required};

/// The driver removes only the tokens with this label.
const LABEL: &str = "csi";

impl Controller {
    pub(crate) fn controller_publish_volume(&self, wanted: &Attach) -> Outcome<Attached> {
        let standby =
            Access::required(wanted.access.as_ref())?.check(Class::parse(&wanted.context)?.may_migrate)?;
        let writer = NewAttachment::writer(&wanted.volume, required(&wanted.node, "node id")?, LABEL);
        let issued = self.ask(|client| attach(client, NewAttachment { standby, ..writer }))?;
        let token = issued.attachment.token.unwrap_or_default();
        let mut attachment = HashMap::from([(TOKEN.into(), token), (PORTAL.into(), issued.portal)]);
        // The token comes first, since it keeps every other writer out.
        if self.ask(|client| is_unwritten(client, &wanted.volume))? {
            attachment.insert(UNWRITTEN.into(), "true".into());
        }
        Ok(Attached { attachment })
    }

    /// Returns once the node can write no more, even if it is dead or cut off. Naming no node means all of them.
    pub(crate) fn controller_unpublish_volume(&self, Detach { volume, node }: &Detach) -> Outcome {
        let all = self.find(|client| client.attachments(Some(volume), None))?.unwrap_or_default();
        let meant = all
            .into_iter()
            .filter(|it| it.label.as_deref() == Some(LABEL) && (node.is_empty() || it.host == *node));
        let tokens = Vec::from_iter(meant.filter_map(|it| it.token));
        if tokens.is_empty() {
            self.ask(Client::await_fences)?;
        }
        for token in tokens {
            self.ask(|client| client.remove_attachment(&token))?;
        }
        Ok(Empty {})
    }
}

/// Kubernetes keeps this answer for as long as the attachment lasts, and asks again only after an error.
fn is_unwritten(client: &Client, volume: &str) -> Result<bool, Problem> {
    if !client.disk(volume)?.unwritten {
        return Ok(false);
    }
    match client.measure_disk(volume)?.used_bytes {
        Some(bytes) => Ok(bytes == 0),
        None => Err(Problem::new(
            Kind::TimedOut,
            "timed_out",
            format!("cannot tell yet whether {volume} is blank"),
        )
        .because("some of its slots have no current replica that answers")
        .next("paddock status")),
    }
}

/// KubeVirt migrates only the VM that has the volume, and never one on a node that it has given up.
fn attach(client: &Client, wanted: NewAttachment) -> Result<IssuedAttachment, Problem> {
    match client.create_attachment(&wanted) {
        Err(problem) if problem.code == REPLACED_VM_MAY_RUN => {
            let from = client.disk(&wanted.disk)?.attached_to;
            client.create_attachment(&NewAttachment { from, ..wanted })
        }
        outcome => outcome,
    }
}
