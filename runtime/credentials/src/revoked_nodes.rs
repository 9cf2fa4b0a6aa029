//! The revoked nodes that an admin or a gateway has heard of.
//!
//! Neither has the cluster's state when it starts, and must ask some node for it. Without a list of its own, it
//! would take a revoked node's word that nobody is revoked.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};

use crate::{Fingerprint, Identity, Role};

/// The list only grows. The default one is kept in memory only.
#[derive(Debug, Default)]
pub struct RevokedNodes {
    /// Lines of a name and a serial. They are only ever appended, so that several processes can share the file.
    file: Option<PathBuf>,
    /// For each name, the serial through which it is revoked.
    through: Mutex<BTreeMap<String, u64>>,
}

/// What several nodes have said about who is revoked. One of them may be revoked itself, and keep quiet about that or
/// accuse the others.
#[derive(Debug, Default)]
pub struct Testimony(Vec<Vec<(String, u64)>>);

impl Testimony {
    /// Adds one node's list.
    pub fn add(&mut self, revoked: Vec<(String, u64)>) {
        self.0.push(revoked);
    }

    /// Whether two nodes agree, so that no more need be heard.
    pub fn is_conclusive(&self) -> bool {
        self.agreed().is_some()
    }

    fn agreed(&self) -> Option<&[(String, u64)]> {
        let is_repeated = |list: &&Vec<_>| self.0.iter().filter(|other| other == list).count() > 1;
        self.0.iter().find(is_repeated).map(Vec::as_slice)
    }
}

impl RevokedNodes {
    /// Reads the cluster's list in `folder`. It is empty if there is no file yet.
    pub fn load(folder: &Path, cluster: Fingerprint) -> Self {
        let file = folder.join(format!("revoked-{:.16}", cluster.to_string()));
        let text = String::from_utf8_lossy(&fs::read(&file).unwrap_or_default()).into_owned();
        let list = Self { file: Some(file), through: Mutex::default() };
        let lines = text.lines().filter_map(|line| line.split_once(' '));
        list.merge(lines.filter_map(|(name, through)| Some((name, through.parse().ok()?))));
        list
    }

    pub fn contains(&self, identity: &Identity) -> bool {
        identity.role == Role::Node
            && self.through().get(&identity.name).is_some_and(|&through| identity.serial.0 <= through)
    }

    /// Adds names with their highest revoked serials, and returns whether any was new. They count even if the file
    /// cannot be written.
    pub fn learn<'a>(&self, nodes: impl IntoIterator<Item = (&'a str, u64)>) -> io::Result<bool> {
        let lines = self.merge(nodes);
        if let Some(path) = self.file.as_ref().filter(|_| !lines.is_empty()) {
            let mut file = File::options().create(true).append(true).open(path)?;
            file.write_all(lines.as_bytes())?;
            file.sync_all()?;
            File::open(path.with_file_name("."))?.sync_all()?;
        }
        Ok(!lines.is_empty())
    }

    /// Like [`learn`](Self::learn). If two nodes agree on a revocation that is new, the other lists are ignored, since
    /// one of them may be the revoked node's.
    pub fn learn_from(&self, testimony: &Testimony) -> io::Result<bool> {
        fn entry((name, through): &(String, u64)) -> (&str, u64) {
            (name, *through)
        }
        Ok(self.learn(testimony.agreed().unwrap_or_default().iter().map(entry))?
            || self.learn(testimony.0.iter().flatten().map(entry))?)
    }

    /// Returns the lines for what was new. Each begins with a line break, which ends any line that was torn.
    fn merge<'a>(&self, nodes: impl IntoIterator<Item = (&'a str, u64)>) -> String {
        let (mut known, mut lines) = (self.through(), String::new());
        for (name, through) in nodes {
            if known.get(name) < Some(&through) {
                known.insert(name.to_owned(), through);
                lines += &format!("\n{name} {through}");
            }
        }
        lines
    }

    fn through(&self) -> MutexGuard<'_, BTreeMap<String, u64>> {
        self.through.lock().expect("nothing panics under this lock")
    }
}
