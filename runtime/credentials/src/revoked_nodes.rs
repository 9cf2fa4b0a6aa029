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

/// A cluster with this many voters has a quorum only while two nodes run, so two can be required to agree.
pub const MIN_VOTERS_FOR_TWO_WITNESSES: usize = 3;

/// The list only grows. The default one is kept in memory only.
#[derive(Debug, Default)]
pub struct RevokedNodes {
    /// One line for each [`RevokedNode`]. They are only ever appended, so that several processes can share the file.
    file: Option<PathBuf>,
    nodes: Mutex<BTreeMap<String, RevokedNode>>,
    /// What only one node has said in the latest testimony. It may be a lie, so it is heeded and never saved.
    accused: Mutex<Vec<RevokedNode>>,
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
pub struct Testimony(BTreeMap<String, (Identity, Vec<RevokedNode>)>);

impl Testimony {
    /// Adds one node's list. A node has one voice, at however many addresses it answers.
    pub fn add(&mut self, witness: Identity, revoked: Vec<RevokedNode>) {
        self.0.insert(witness.name.clone(), (witness, revoked));
    }

    /// Whether two nodes agree, so that no more need be heard.
    pub fn is_conclusive(&self) -> bool {
        self.agreed().is_some()
    }

    fn agreed(&self) -> Option<&[RevokedNode]> {
        let lists = || self.0.values().map(|(_, list)| list.as_slice());
        lists().find(|&list| lists().filter(|&other| other == list).count() > 1)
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

    /// Whether the node is revoked, or accused of it.
    pub fn contains(&self, identity: &Identity) -> bool {
        self.is_confirmed(identity) || self.accused().iter().any(|node| node.covers(identity))
    }

    /// Whether the node is revoked for certain. One that is only accused may still testify.
    pub fn is_confirmed(&self, identity: &Identity) -> bool {
        self.nodes().get(&identity.name).is_some_and(|node| node.covers(identity))
    }

    /// The nodes that are revoked, or accused of it.
    pub fn all(&self) -> Vec<RevokedNode> {
        let mut all = Vec::from_iter(self.nodes().values().cloned());
        all.extend(self.accused().iter().cloned());
        all
    }

    /// Adds the nodes. They count even if the file cannot be written.
    pub fn learn(&self, nodes: &[RevokedNode]) -> io::Result<()> {
        let lines = self.merge(nodes);
        if let Some(path) = self.file.as_ref().filter(|_| !lines.is_empty()) {
            let mut file = File::options().create(true).append(true).open(path)?;
            file.write_all(lines.as_bytes())?;
            file.sync_all()?;
            File::open(path.with_file_name("."))?.sync_all()?;
        }
        Ok(())
    }

    /// Learns what two nodes agree on. What the others say is heeded until the next testimony, unless they are revoked.
    pub fn learn_from(&self, testimony: &Testimony) -> io::Result<()> {
        let saved = self.learn(testimony.agreed().unwrap_or_default());
        let credible = testimony.0.values().filter(|(witness, _)| !self.is_confirmed(witness));
        let accused = credible.flat_map(|(_, list)| list.iter().cloned()).collect();
        *self.accused() = accused;
        saved
    }

    /// Stops heeding what only one node has said.
    pub fn forget_accusations(&self) {
        self.accused().clear();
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

    fn accused(&self) -> MutexGuard<'_, Vec<RevokedNode>> {
        self.accused.lock().expect("nothing panics under this lock")
    }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;
    use crate::Serial;

    const CLUSTER: Fingerprint = Fingerprint([7; 32]);

    fn node(name: &str) -> Identity {
        let (serial, expires) = (Serial(1), SystemTime::UNIX_EPOCH);
        Identity {
            role: Role::Node,
            name: name.to_owned(),
            serial,
            basis: serial,
            expires,
            scope: Default::default(),
        }
    }

    /// Each answer is a witness and the node that it calls revoked.
    fn testimony(answers: &[(&str, &str)]) -> Testimony {
        let mut testimony = Testimony::default();
        for &(witness, name) in answers {
            testimony
                .add(node(witness), vec![RevokedNode { name: name.to_owned(), through: 1, min_basis: 0 }]);
        }
        testimony
    }

    #[test]
    fn a_node_that_answers_at_two_addresses_does_not_agree_with_itself() {
        assert!(!testimony(&[("n4", "n1"), ("n4", "n1")]).is_conclusive());
    }

    #[test]
    fn one_node_s_accusation_is_heeded_but_neither_saved_nor_kept_against_two_others() {
        let folder = tempfile::tempdir().unwrap();
        let list = RevokedNodes::load(folder.path(), CLUSTER);

        list.learn_from(&testimony(&[("n4", "n1"), ("n1", "n4")])).unwrap();
        assert!(list.contains(&node("n1")) && list.contains(&node("n4")));
        assert!(!RevokedNodes::load(folder.path(), CLUSTER).contains(&node("n1")));

        list.learn_from(&testimony(&[("n4", "n1"), ("n1", "n4"), ("n2", "n4")])).unwrap();
        assert!(!list.contains(&node("n1")));
        assert!(RevokedNodes::load(folder.path(), CLUSTER).contains(&node("n4")));
    }
}
