//! Upgrades the clusters that `tests/data/make.sh` had the old program write. The cluster tests run them afterwards.

mod plans;
mod stores;

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::sync::RwLock;

use tempfile::TempDir;

use crate::{Error, Node, Options, Summary};

/// A child has copies of all open files until it has started, and so keeps other tests' stores locked.
static SPAWNING: RwLock<()> = RwLock::new(());

struct OldCluster(TempDir);

impl OldCluster {
    fn new(name: &str) -> Self {
        let _alone = SPAWNING.write();
        let cluster = Self(TempDir::new().unwrap());
        let (archive, folder) =
            (format!("{}/tests/data/{name}.tar.xz", env!("CARGO_MANIFEST_DIR")), cluster.0.path());
        assert!(Command::new("tar").args(["-xf", &archive, "-C"]).arg(folder).status().unwrap().success());
        for file in cluster.nodes().map(|name| folder.join(name).join("node.toml")) {
            let text = fs::read_to_string(&file).unwrap();
            fs::write(file, text.replace("@DIR@", folder.to_str().unwrap())).unwrap();
        }
        cluster
    }

    fn nodes(&self) -> impl Iterator<Item = String> {
        (1..).map(|number| format!("n{number}")).take_while(|name| self.0.path().join(name).exists())
    }

    fn file(&self, path: &str) -> PathBuf {
        self.0.path().join(path)
    }

    fn open(&self, node: &str, without: &[&str]) -> Result<Node, Error> {
        let options =
            Options { without: without.iter().map(|&it| it.into()).collect(), ..Options::default() };
        let _without_children = SPAWNING.read();
        Node::open(&self.file(node).join("node.toml"), &options).map(Option::unwrap)
    }

    fn summaries(&self, without: &[&str]) -> Vec<Summary> {
        let counted = self.nodes().filter(|name| !without.contains(&name.as_str()));
        counted.map(|name| self.open(&name, without).unwrap().summary().clone()).collect()
    }
}
