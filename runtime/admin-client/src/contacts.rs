//! The addresses that a client tries: those in its configuration, and then those that responses have listed.
//!
//! A configuration that was written on a cluster's first day lists one node. Every response lists the voters, and
//! a file caches their addresses, so that commands still work when that first node is away or long gone.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};

pub(crate) struct Contacts {
    /// Where listed addresses are saved. Without it, only the configured addresses are tried.
    cache_file: Option<PathBuf>,
    /// The node that answered last comes first.
    addresses: Mutex<Vec<String>>,
    /// The voters' addresses, as in the file.
    voters: Mutex<String>,
}

impl Contacts {
    pub(crate) fn new(mut addresses: Vec<String>, cache_file: Option<PathBuf>) -> Self {
        let voters = cache_file.as_ref().and_then(|path| fs::read_to_string(path).ok()).unwrap_or_default();
        add_new(&mut addresses, &voters);
        Self { cache_file, addresses: Mutex::new(addresses), voters: Mutex::new(voters) }
    }

    /// How many voters the cluster had when it last answered, or 0 if that is not kept.
    pub(crate) fn known_voters(&self) -> usize {
        locked(&self.voters).split_whitespace().count()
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

    /// Also tries the addresses in `named` from now on, which are separated by spaces. Any node may name them.
    pub(crate) fn add(&self, named: &str) {
        if self.cache_file.is_some() {
            add_new(&mut self.addresses(), named);
        }
    }

    /// Like [`Self::add`], and saves them as the voters. The node that names them must be believed.
    pub(crate) fn set_voters(&self, named: &str) {
        self.add(named);
        let mut voters = locked(&self.voters);
        if let Some(path) = self.cache_file.as_ref().filter(|_| !named.is_empty() && voters.trim() != named) {
            named.clone_into(&mut voters);
            // The folder may well be read-only.
            _ = remember(path, named);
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
fn remember(path: &Path, named: &str) -> io::Result<()> {
    let draft = path.with_extension(std::process::id().to_string());
    let mut file = File::create(&draft)?;
    writeln!(file, "{named}")?;
    file.sync_all()?;
    fs::rename(&draft, path)
}

/// Appends those of the addresses in `named` that are not known yet.
fn add_new(addresses: &mut Vec<String>, named: &str) {
    for address in named.split_whitespace() {
        if !addresses.iter().any(|known| known == address) {
            addresses.push(address.to_owned());
        }
    }
}
