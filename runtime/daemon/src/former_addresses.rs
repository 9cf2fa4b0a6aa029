//! Remembers the addresses that the cluster has left (address rule).
//!
//! A contact is the operator's word that a node is there, and nothing updates the configuration when that node moves or
//! is removed. A copy of the cluster may then get the address. So a contact stops counting once this host has seen the
//! log give it up. The record lies outside the data folder, since a gateway or a wiped node has no log to ask.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use paddock_credentials::Credential;
use paddock_membership::View;
use paddock_types::{GatewayId, Generation, Position};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use tracing::{info, warn};

use crate::Config;
use crate::shared::Shared;

/// Entries can come by the thousand each second, and hardly any changes an address.
const MIN_INTERVAL: Duration = Duration::from_millis(100);

/// What this host last saw of an address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Sighting {
    is_recorded: bool,
    /// An older view says nothing. A process that has lost the end of its log goes through those again.
    since: Generation,
}

pub(crate) struct FormerAddresses {
    file: PathBuf,
    contacts: BTreeSet<String>,
    /// Only a node has one.
    own: Option<String>,
    /// Every address that a view has had. Only those of contacts are saved.
    sightings: BTreeMap<String, Sighting>,
    /// `None` until this host has had a file.
    saved: Option<BTreeMap<String, Sighting>>,
}

impl FormerAddresses {
    /// Forgets an address that is no longer a contact, so that the operator can list it anew.
    pub(crate) fn load(config: &Config, credential: &Credential) -> Self {
        let file = config.state_folder().join(format!("contacts-{:.16}", credential.authority().to_string()));
        let contacts = BTreeSet::from_iter(config.contacts.iter().map(ToString::to_string));
        let saved: Option<BTreeMap<_, _>> =
            fs::read(&file).ok().and_then(|it| serde_json::from_slice(&it).ok());
        let mut sightings = saved.clone().unwrap_or_default();
        sightings.retain(|address, _| contacts.contains(address));
        Self { file, contacts, own: config.node.as_ref().map(|it| it.address.to_string()), sightings, saved }
    }

    /// There are none while this node is listed among its own contacts at an address that the log has yet to record.
    /// The operator has then written them for a move of many nodes, which may lead back to an earlier site.
    pub(crate) fn all(&self) -> BTreeSet<String> {
        let is_recorded = |address| self.sightings.get(address).is_some_and(|it| it.is_recorded);
        if self.own.as_ref().is_some_and(|own| self.contacts.contains(own) && !is_recorded(own)) {
            return BTreeSet::new();
        }
        self.sightings.iter().filter(|(_, it)| !it.is_recorded).map(|(address, _)| address.clone()).collect()
    }

    /// The contacts with which this host has run before.
    pub(crate) fn earlier_contacts(&self) -> Vec<String> {
        self.saved.iter().flat_map(BTreeMap::keys).cloned().collect()
    }

    pub(crate) fn without(&self, mut contacts: Vec<SocketAddr>) -> Vec<SocketAddr> {
        let former = self.all();
        contacts.retain(|it| !former.contains(&it.to_string()));
        contacts
    }

    /// Keeps the control plane and the file up to date.
    pub(crate) async fn follow(mut self, shared: Arc<Shared>) {
        let plane = &shared.plane;
        let mut view = plane.views.reach(Position(0)).await;
        let has_moved =
            view.member_named(&plane.name).is_some_and(|(_, it)| Some(&it.address) != self.own.as_ref());
        let (me, mut former) = (GatewayId::of(&plane.name), BTreeSet::new());
        loop {
            let has_joined = view.gateway(me).is_some_and(|it| it.session == plane.session);
            // Release 0.3.0 kept no record, so the cluster may have left a contact already. But the contacts of a node
            // that has moved are where the others are about to arrive.
            if self.saved.is_none() && has_joined && !has_moved {
                let sighting = Sighting { is_recorded: false, since: view.latest_generation() };
                for contact in &self.contacts {
                    self.sightings.entry(contact.clone()).or_insert(sighting);
                }
            }
            self.observe(&view);
            if self.saved.is_some() || has_joined {
                self.save();
            }
            let latest = self.all();
            if latest != former {
                for address in latest.difference(&former).filter(|it| self.contacts.contains(*it)) {
                    let file = self.file.display();
                    info!(
                        "ignoring the contact {address} while the cluster has no node there; {file} records that"
                    );
                }
                former = latest;
                plane.views.set_former_addresses(former.clone());
                plane.endpoint.directory_changed();
            }
            sleep(MIN_INTERVAL).await;
            view = plane.views.reach(view.position().next()).await;
        }
    }

    fn observe(&mut self, view: &View) {
        let (recorded, since) =
            (BTreeSet::from_iter(view.members().map(|(_, it)| &it.address)), view.latest_generation());
        for (address, sighting) in &mut self.sightings {
            let is_recorded = recorded.contains(address);
            if is_recorded != sighting.is_recorded && since >= sighting.since {
                *sighting = Sighting { is_recorded, since };
            }
        }
        for address in recorded {
            if !self.sightings.contains_key(address) {
                self.sightings.insert(address.clone(), Sighting { is_recorded: true, since });
            }
        }
    }

    fn save(&mut self) {
        let of_contacts = self.contacts.iter().filter_map(|it| Some((it.clone(), *self.sightings.get(it)?)));
        let latest = Some(BTreeMap::from_iter(of_contacts));
        if latest != self.saved {
            let text = serde_json::to_string(&latest).expect("it can be encoded");
            if let Err(error) = paddock_durable::replace(&self.file, text) {
                let file = self.file.display();
                warn!(
                    "cannot write {file}: {error}; take each address that the cluster has left out of `contacts`"
                );
            }
            self.saved = latest;
        }
    }
}
