//! The revoked nodes that an admin or a gateway has heard of.
//!
//! Neither has the cluster's state when it starts, and must ask some node for it. Without a list of its own, it
//! would take a revoked node's word that nobody is revoked.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};

use serde::{Deserialize, Serialize};

use crate::{Fingerprint, Identity, Role};

/// The list only grows. The default one is kept in memory only.
#[derive(Debug, Default)]
pub struct RevokedNodes {
    /// One line for each [`RevokedNode`]. They are only ever appended, so that several processes can share the file.
    file: Option<PathBuf>,
    nodes: Mutex<BTreeMap<String, RevokedNode>>,
}

/// Which of one node's credentials are revoked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevokedNode {
    pub name: String,
    /// Those with this serial or a lower one.
    pub through: u64,
    /// And those with a lower [basis](Identity::basis) than this.
    pub min_basis: u64,
}

impl RevokedNode {
    fn covers(&self, identity: &Identity) -> bool {
        (identity.role, &identity.name) == (Role::Node, &self.name)
            && (identity.serial.0 <= self.through || identity.basis.0 < self.min_basis)
    }

    fn parse(line: &str) -> Option<Self> {
        let mut words = line.split(' ');
        let (name, through) = (words.next()?.to_owned(), words.next()?.parse().ok()?);
        Some(Self { name, through, min_basis: words.next()?.parse().ok()? })
    }
}

/// What several nodes have said about who is revoked. One of them may be revoked itself, and keep quiet about that or
/// accuse the others.
#[derive(Debug, Default)]
pub struct Testimony(Vec<Vec<RevokedNode>>);

impl Testimony {
    /// Adds one node's list.
    pub fn add(&mut self, revoked: Vec<RevokedNode>) {
        self.0.push(revoked);
    }

    /// Whether two nodes agree, so that no more need be heard.
    pub fn is_conclusive(&self) -> bool {
        self.agreed().is_some()
    }

    fn agreed(&self) -> Option<&[RevokedNode]> {
        let is_repeated = |list: &&Vec<_>| self.0.iter().filter(|other| other == list).count() > 1;
        self.0.iter().find(is_repeated).map(Vec::as_slice)
    }
}

impl RevokedNodes {
    /// Reads the cluster's list in `folder`. It is empty if there is no file yet.
    pub fn load(folder: &Path, cluster: Fingerprint) -> Self {
        let file = folder.join(format!("revoked-{:.16}", cluster.to_string()));
        let text = String::from_utf8_lossy(&fs::read(&file).unwrap_or_default()).into_owned();
        let list = Self { file: Some(file), ..Self::default() };
        list.merge(&Vec::from_iter(text.lines().filter_map(RevokedNode::parse)));
        list
    }

    pub fn contains(&self, identity: &Identity) -> bool {
        self.nodes().get(&identity.name).is_some_and(|node| node.covers(identity))
    }

    /// Adds the nodes, and returns whether any was new. They count even if the file
    /// cannot be written.
    pub fn learn(&self, nodes: &[RevokedNode]) -> io::Result<bool> {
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
        Ok(self.learn(testimony.agreed().unwrap_or_default())? || self.learn(&testimony.0.concat())?)
    }

    /// Returns the lines for what was new. Each begins with a line break, which ends any line that was torn.
    fn merge(&self, nodes: &[RevokedNode]) -> String {
        let (mut known, mut lines) = (self.nodes(), String::new());
        for node in nodes {
            let before = known.get(&node.name);
            let through = node.through.max(before.map_or(0, |before| before.through));
            let min_basis = node.min_basis.max(before.map_or(0, |before| before.min_basis));
            let merged = RevokedNode { name: node.name.clone(), through, min_basis };
            if before != Some(&merged) {
                lines += &format!("\n{} {through} {min_basis}", node.name);
                known.insert(node.name.clone(), merged);
            }
        }
        lines
    }

    fn nodes(&self) -> MutexGuard<'_, BTreeMap<String, RevokedNode>> {
        self.nodes.lock().expect("nothing panics under this lock")
    }
}
