//! Which replicas have, or may have had, a write that a source shows as damaged. They are counted for each block,
//! because damage in one block says nothing about whether a write to another was acknowledged.
//!
//! They are not counted for each stamp. A source's stamp may be an orphan's, above an acknowledged write that another
//! source shows.

use std::collections::BTreeMap;

use paddock_types::{NodeId, OBJECT_BLOCKS, ObjectId};

const WORD_BLOCKS: u16 = 64;

/// One bit for each block. There is at most one entry for each replica and each object in which a source has damage.
#[derive(Debug, Default)]
pub(super) struct Witnesses(
    BTreeMap<ObjectId, BTreeMap<NodeId, [u64; (OBJECT_BLOCKS / WORD_BLOCKS) as usize]>>,
);

impl Witnesses {
    /// Notes that the node has, or may have had, a higher stamp in the block than the local copy's. Returns how many
    /// nodes are now noted for the block.
    pub(super) fn note(&mut self, object: ObjectId, block: u16, node: NodeId) -> usize {
        let (word, bit) = (usize::from(block / WORD_BLOCKS), 1 << (block % WORD_BLOCKS));
        let nodes = self.0.entry(object).or_default();
        nodes.entry(node).or_default()[word] |= bit;
        nodes.values().filter(|words| words[word] & bit != 0).count()
    }
}
