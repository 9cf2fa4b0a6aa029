//! Under which names a join token admits a new host, and which nodes that host is told to contact.

use std::collections::BTreeMap;
use std::iter;

use paddock_membership::State;
use paddock_types::{GatewayId, NodeId};

const MAX_CONTACTS: usize = 7;

/// What a join token says. The driver has checked its signature and its expiry.
#[derive(Clone, Copy, Debug)]
pub struct TokenTerms<'a> {
    pub serial: u64,
    /// The one name that the token admits, if the admin gave one.
    pub only_for: Option<&'a str>,
    pub is_for_gateway: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TokenRefusal {
    Withdrawn,
    /// The token is for this other name.
    OtherName(String),
    NameTaken,
    NameOfNode,
    Revoked,
}

impl TokenTerms<'_> {
    /// Whether the token's bearer may have a credential for `subject`, whose name is `name`.
    ///
    /// A name is an identity. So a token that names nobody must not admit its bearer under the name of a known process,
    /// whose disks it could then use. And no token admits a gateway under a node's name, which the gateway inside that
    /// node has.
    pub fn admit(&self, name: &str, subject: &str, state: &State) -> Result<(), TokenRefusal> {
        if state.is_token_withdrawn(self.serial) {
            return Err(TokenRefusal::Withdrawn);
        }
        let is_known =
            state.member(NodeId::of(name)).is_some() || state.gateway(GatewayId::of(name)).is_some();
        match self.only_for {
            Some(invited) if invited != name => return Err(TokenRefusal::OtherName(invited.to_owned())),
            None if is_known => return Err(TokenRefusal::NameTaken),
            _ => {}
        }
        if self.is_for_gateway && state.member_named(name).is_some() {
            return Err(TokenRefusal::NameOfNode);
        }
        if state.is_revoked(subject, self.serial) {
            return Err(TokenRefusal::Revoked);
        }
        Ok(())
    }
}

/// The node that enrols the host, and then other running nodes from as many zones as there are, so that the host
/// still finds the cluster while a zone is down.
pub fn contacts_for_new_host(me: NodeId, state: &State) -> Vec<NodeId> {
    let mut seen_in_zone = BTreeMap::<&str, usize>::new();
    let mut present: Vec<_> = state.members().filter(|(_, member)| member.state.is_present()).collect();
    // The first node of each zone sorts before the second of any zone, and so on.
    present.sort_by_cached_key(|(_, member)| {
        *seen_in_zone.entry(&member.zone).and_modify(|seen| *seen += 1).or_default()
    });
    let others = present.iter().map(|&(node, _)| node).filter(|&node| node != me);
    iter::once(me).chain(others).take(MAX_CONTACTS).collect()
}
