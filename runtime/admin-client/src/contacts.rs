//! The addresses that a client tries: those in its configuration, and then those that responses have listed.
//!
//! A configuration that was written on a cluster's first day lists one node. Every response lists the voters, and
//! a file caches their addresses, so that commands still work when that first node is away or long gone.
//! `paddock-contacts` explains how such an address is kept from leading to another history.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};

use paddock_admin_types::{ANCHOR_HEADER, KNOWN_ANCHOR_HEADER};
use paddock_contacts::{Anchor, Learned};

pub(crate) struct Contacts {
    configured: Vec<String>,
    /// Where listed addresses are saved. Without it, only the configured addresses are tried.
    cache_file: Option<PathBuf>,
    /// The node that answered last comes first.
    addresses: Mutex<Vec<String>>,
    history: Mutex<History>,
}

struct History {
    /// As in the file.
    voters: Learned,
    /// The file is of an earlier release, or names other contacts.
    is_outdated: bool,
    anchor: Anchor,
    /// A configured node has answered from its recorded address.
    is_chosen: bool,
    /// What the last node that was believed has named, whether or not that was saved.
    last_named: Learned,
}

impl Contacts {
    pub(crate) fn new(configured: Vec<String>, cache_file: Option<PathBuf>) -> Self {
        let text = cache_file.as_ref().and_then(|path| fs::read_to_string(path).ok()).unwrap_or_default();
        let (voters, mut addresses) = (Learned::from_file(&text, &configured, &[]), configured.clone());
        add_new(&mut addresses, &voters.addresses);
        let (anchor, is_outdated) = (voters.anchor, text != voters.to_file(&configured));
        let history = Mutex::new(History {
            voters,
            is_outdated,
            anchor,
            is_chosen: false,
            last_named: Learned::default(),
        });
        Self { configured, cache_file, addresses: Mutex::new(addresses), history }
    }

    /// How many voters the cluster had when it last answered, or 0 if that is not kept.
    pub(crate) fn known_voters(&self) -> usize {
        locked(&self.history).voters.addresses.len()
    }

    pub(crate) fn last_named(&self) -> Learned {
        locked(&self.history).last_named.clone()
    }

    /// The header that a request to this address must have. A configured node chooses the history, unless it is new at an
    /// address that the remembered history may have left.
    pub(crate) fn anchor_for(&self, address: &str) -> Option<(&'static str, Anchor)> {
        let history = locked(&self.history);
        if !self.is_configured(address) {
            return Some((ANCHOR_HEADER, history.anchor));
        }
        (!history.voters.addresses.is_empty()).then_some((KNOWN_ANCHOR_HEADER, history.voters.anchor))
    }

    /// Call this with the anchor of every response. Among configured nodes, one that has moved counts least.
    pub(crate) fn heard(&self, address: &str, anchor: Anchor) {
        let (mut history, is_in_place) = (locked(&self.history), anchor != Anchor::NOWHERE);
        if self.is_configured(address) && (is_in_place || !history.is_chosen) {
            (history.anchor, history.is_chosen) = (anchor, is_in_place);
        }
    }

    fn is_configured(&self, address: &str) -> bool {
        self.configured.iter().any(|it| it == address)
    }

    pub(crate) fn in_order(&self) -> Vec<String> {
        self.addresses().clone()
    }

    pub(crate) fn demote_first(&self) {
        self.addresses().rotate_left(1);
    }

    /// Moves the node that answered to the front.
    pub(crate) fn promote(&self, address: &str) {
        let mut addresses = self.addresses();
        let place = addresses.iter().position(|known| known == address).unwrap_or_default();
        addresses.rotate_left(place);
    }

    /// Also tries these addresses from now on. Any node may name them.
    pub(crate) fn add(&self, named: &Learned) {
        if self.cache_file.is_some() {
            add_new(&mut self.addresses(), &named.addresses);
        }
    }

    /// Like [`Self::add`], and saves them as the voters. The node that names them must be believed.
    pub(crate) fn set_voters(&self, named: Learned) {
        self.add(&named);
        let mut history = locked(&self.history);
        history.last_named = named.clone();
        let is_new = !named.addresses.is_empty() && (history.voters != named || history.is_outdated);
        if let Some(path) = self.cache_file.as_ref().filter(|_| is_new) {
            // The folder may well be read-only.
            _ = remember(path, &named.to_file(&self.configured));
            (history.voters, history.is_outdated) = (named, false);
        }
    }

    fn addresses(&self) -> MutexGuard<'_, Vec<String>> {
        locked(&self.addresses)
    }
}

pub(crate) fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no thread panics while it holds the lock")
}

/// The list is needed most after a blackout, so a power cut must not leave the file empty. Each process
/// writes a temporary file of its own, because several commands may run at once.
fn remember(path: &Path, text: &str) -> io::Result<()> {
    let draft = path.with_extension(std::process::id().to_string());
    let mut file = File::create(&draft)?;
    file.write_all(text.as_bytes())?;
    file.sync_all()?;
    fs::rename(&draft, path)
}

/// Appends those of the addresses in `named` that are not known yet.
fn add_new(addresses: &mut Vec<String>, named: &[String]) {
    for address in named {
        if !addresses.contains(address) {
            addresses.push(address.clone());
        }
    }
}
