//! Finds the key of an encrypted store while its node is stopped.

use std::path::{Path, PathBuf};

use paddock_admin_types::{Kind, Problem};
use paddock_credentials::{Authority, Credential, node_key};
use paddock_daemon::node_key_of;
use paddock_page_store::format::Label;
use paddock_types::NodeKey;

use crate::commands::host::DEFAULT_NODE_CONFIG;
use crate::context::{Outcome, failed};

/// Where the package's node keeps a key that it has asked for.
const SERVICE_STATE: &str = "/var/lib/paddock-node";

/// Files that may have a node's key, or the authority's, from which that follows.
pub(super) struct KeyFiles(Vec<PathBuf>);

impl KeyFiles {
    /// Those that the operator has named, or else those in the usual places.
    pub(super) fn new(named: &[PathBuf], data_folders: &[PathBuf], admin_config: &Path) -> Outcome<Self> {
        for file in named {
            paddock_credentials::secret::read(file).map_err(failed("credential"))?;
        }
        if !named.is_empty() {
            return Ok(Self(named.to_vec()));
        }
        let beside = data_folders.iter().map(|folder| folder.join("../node.pem"));
        let configs = [admin_config, DEFAULT_NODE_CONFIG.as_ref()].into_iter();
        let usual = configs.flat_map(|it| ["node.pem", "authority.pem"].map(|name| it.with_file_name(name)));
        Ok(Self(beside.chain(usual).collect()))
    }

    /// `None` if the store needs no key. `node` is the name of its node, if an event log has given that.
    pub(super) fn key_for(
        &self,
        store: &Path,
        label: &Label,
        node: Option<&str>,
    ) -> Outcome<Option<NodeKey>> {
        if !label.is_encrypted() {
            return Ok(None);
        }
        let mut keys = self.0.iter().flat_map(|file| keys_in(file, node));
        keys.find(|&key| label.unlock(Some(key)).is_ok()).map(Some).ok_or_else(|| {
            let problem = Problem::new(Kind::Failed, "bad_store", format!("cannot read {}", store.display()));
            match node {
                Some(node) => problem.because(format!("it is encrypted, and the key of {node} was not found")).next(
                    "with --key-file, name the cluster's authority.pem, or that node's node.pem or key-*.pem",
                ),
                None => problem
                    .because("it is encrypted, and its key follows from its node's name, which only an event log would give")
                    .next("run `paddock credential issue node NAME FILE` beside authority.pem, and add --key-file FILE"),
            }
        })
    }
}

fn keys_in(file: &Path, node: Option<&str>) -> Vec<NodeKey> {
    let mut keys = Vec::from_iter(node_key::load(file));
    keys.extend(Authority::load(file).ok().zip(node).map(|(authority, node)| authority.node_key(node)));
    if let Ok(credential) = Credential::load(file) {
        let folders = file.parent().into_iter().chain([SERVICE_STATE.as_ref()]);
        keys.extend(folders.filter_map(|folder| node_key_of(&credential, folder)));
    }
    keys
}
