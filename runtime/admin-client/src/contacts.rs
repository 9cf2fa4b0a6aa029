//! The nodes that a client asks: those that it was given, then those that answers have named.
//!
//! A configuration written on a cluster's first day lists one node. Every answer names the voters, and
//! a file remembers them, so that commands still work when that one node is away or long gone.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};

pub(crate) struct Contacts {
    /// Where named nodes are remembered. Without it, only the given ones are asked.
    memory: Option<PathBuf>,
    /// The one that answered last comes first.
    addresses: Mutex<Vec<String>>,
}

impl Contacts {
    pub(crate) fn new(mut addresses: Vec<String>, memory: Option<PathBuf>) -> Self {
        let remembered = memory.as_ref().and_then(|path| fs::read_to_string(path).ok());
        add_new(&mut addresses, &remembered.unwrap_or_default());
        Self { memory, addresses: Mutex::new(addresses) }
    }

    pub(crate) fn in_order(&self) -> Vec<String> {
        self.addresses().clone()
    }

    pub(crate) fn pass_over_first(&self) {
        self.addresses().rotate_left(1);
    }

    /// `named` is a list of addresses with spaces between.
    pub(crate) fn answered(&self, address: &str, named: &str) {
        let mut addresses = self.addresses();
        let place = addresses.iter().position(|known| known == address).unwrap_or_default();
        addresses.rotate_left(place);
        if let Some(path) = &self.memory
            && add_new(&mut addresses, named)
        {
            // Remembering is a convenience: the folder may well be read-only.
            _ = remember(path, named);
        }
    }

    fn addresses(&self) -> MutexGuard<'_, Vec<String>> {
        self.addresses.lock().expect("no replica panics")
    }
}

/// The list is needed most after a blackout, so a power cut must not leave it empty. Each process has a draft of
/// its own, because several commands may run at once.
fn remember(path: &Path, named: &str) -> io::Result<()> {
    let draft = path.with_extension(std::process::id().to_string());
    let mut file = File::create(&draft)?;
    writeln!(file, "{named}")?;
    file.sync_all()?;
    fs::rename(&draft, path)
}

/// Returns whether any was new.
fn add_new(addresses: &mut Vec<String>, named: &str) -> bool {
    let known = addresses.len();
    for address in named.split_whitespace() {
        if !addresses.iter().any(|known| known == address) {
            addresses.push(address.to_owned());
        }
    }
    addresses.len() > known
}
