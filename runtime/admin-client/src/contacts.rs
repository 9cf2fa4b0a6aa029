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
}

impl Contacts {
    pub(crate) fn new(mut addresses: Vec<String>, cache_file: Option<PathBuf>) -> Self {
        let remembered = cache_file.as_ref().and_then(|path| fs::read_to_string(path).ok());
        add_new(&mut addresses, &remembered.unwrap_or_default());
        Self { cache_file, addresses: Mutex::new(addresses) }
    }

    pub(crate) fn in_order(&self) -> Vec<String> {
        self.addresses().clone()
    }

    pub(crate) fn demote_first(&self) {
        self.addresses().rotate_left(1);
    }

    /// Moves the node that answered to the front, and learns the addresses in `named`, which are separated by
    /// spaces.
    pub(crate) fn answered(&self, address: &str, named: &str) {
        let mut addresses = self.addresses();
        let place = addresses.iter().position(|known| known == address).unwrap_or_default();
        addresses.rotate_left(place);
        if let Some(path) = &self.cache_file
            && add_new(&mut addresses, named)
        {
            // The cache is only a convenience, and its folder may well be read-only.
            _ = remember(path, named);
        }
    }

    fn addresses(&self) -> MutexGuard<'_, Vec<String>> {
        self.addresses.lock().expect("no thread panics while it holds the lock")
    }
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

/// Appends those of the addresses in `named` that are not known yet, and returns whether there were any.
fn add_new(addresses: &mut Vec<String>, named: &str) -> bool {
    let known = addresses.len();
    for address in named.split_whitespace() {
        if !addresses.iter().any(|known| known == address) {
            addresses.push(address.to_owned());
        }
    }
    addresses.len() > known
}
