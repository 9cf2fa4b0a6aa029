//! Attaching a volume to a node, and detaching it, which fences that node.

use paddock_admin_types::NewAttachment;

use super::Controller;
use super::class::Class;
use crate::access::{PORTAL, TOKEN};
use crate::proto::{Access, Attach, Attached, Detach, Empty};
use crate::services::{Outcome, required};

/// The driver removes only the tokens with this label.
const LABEL: &str = "csi";

impl Controller {
    pub(crate) fn controller_publish_volume(&self, wanted: &Attach) -> Outcome<Attached> {
        let standby =
            Access::required(wanted.access.as_ref())?.check(Class::parse(&wanted.context)?.may_migrate)?;
        let writer = NewAttachment::writer(&wanted.volume, required(&wanted.node, "node id")?, LABEL);
        let issued = self.ask(|client| client.create_attachment(&NewAttachment { standby, ..writer }))?;
        let token = issued.attachment.token.unwrap_or_default();
        Ok(Attached { attachment: [(TOKEN.into(), token), (PORTAL.into(), issued.portal)].into() })
    }

    /// Returns once the node can write no more, even if it is dead or cut off. Naming no node means all of them.
    pub(crate) fn controller_unpublish_volume(&self, Detach { volume, node }: &Detach) -> Outcome {
        for attachment in self.find(|client| client.attachments(Some(volume), None))?.unwrap_or_default() {
            if let (Some(token), Some(LABEL)) = (&attachment.token, attachment.label.as_deref())
                && (node.is_empty() || attachment.host == *node)
            {
                self.ask(|client| client.remove_attachment(token))?;
            }
        }
        Ok(Empty {})
    }
}
