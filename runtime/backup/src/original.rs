//! Keeps a copy of a cluster, as in a rehearsal, from writing to the store in the original's name.
//!
//! A copy has the original's id, keys and disks. But it has an anchor of its own, and none of its nodes runs at an address
//! of the original's (address rule). So the store remembers the anchor and the voters' addresses of each cluster that uses
//! it. A cluster that shows another anchor is the same one only if a node at one of those addresses has that anchor too.

use paddock_admin_types::{Kind, Problem};
use paddock_contacts::{Anchor, Learned};

use crate::layout::CLUSTERS;
use crate::store::{is_of_store, is_unknown};
use crate::{Backups, Cluster, Result, digest, now};

pub(crate) const MAY_BE_COPY: &str = "may_be_copy";
const MAX_RECORD_BYTES: usize = 4096;

impl Backups<'_> {
    /// Fails unless this is the store, and the cluster is the one that has used it under that id so far.
    pub(crate) fn check_store_for(&self, cluster: &dyn Cluster) -> Result<()> {
        self.check_store()?;
        let (admin, name) = (cluster.admin(), format!("{CLUSTERS}/{}", cluster.admin().cluster()));
        let Learned { addresses, anchor } = admin.whereabouts()?;
        // A cluster none of whose nodes has ever moved cannot be told from a copy anyway.
        let stored = match self.store.find(&name, MAX_RECORD_BYTES) {
            Err(problem) if anchor != Anchor::default() && is_refusal(&problem) => {
                let next = format!(
                    "let this key read {name}; or if no copy of this cluster runs, delete that object"
                );
                return Err(Problem { code: MAY_BE_COPY.to_owned(), ..problem }.next(next));
            }
            found => unless_refused(found)?.unwrap_or_default(),
        };
        let stored = String::from_utf8_lossy(&stored);
        let words = Vec::from_iter(stored.split_whitespace());
        let has_stayed = |it: &String| words.contains(&&*digest(it)) && admin.has_anchor_at(it, anchor);
        let is_known = words.first().is_none_or(|it| *it == anchor.to_string());
        if anchor == Anchor::NOWHERE || !(is_known || addresses.iter().any(has_stayed)) {
            let store = &self.config.store;
            return Err(Problem::new(Kind::Unsafe, MAY_BE_COPY, format!("this may be a copy of the cluster that uses {store}"))
                .because("its nodes have moved, and none answers at an address that the store remembers")
                .next(format!(
                    "give a copy a store of its own; if the cluster itself has moved, and no copy runs, delete {name} in the store"
                )));
        }
        let digests = Vec::from_iter(addresses.iter().map(|it| digest(it)));
        // The day has it written anew before a bucket's rule for old objects takes it.
        let record = format!("{anchor} {} {}\n", now() / 86_400, digests.join(" "));
        if record == stored { Ok(()) } else { unless_refused(self.store.put(&name, record.into_bytes())) }
    }
}

fn is_refusal(problem: &Problem) -> bool {
    is_of_store(problem) && !is_unknown(problem)
}

/// A store that has archived the record, or lets no object be overwritten, must still take backups.
fn unless_refused<T: Default>(outcome: Result<T>) -> Result<T> {
    match outcome {
        Err(problem) if is_refusal(&problem) => Ok(T::default()),
        outcome => outcome,
    }
}
