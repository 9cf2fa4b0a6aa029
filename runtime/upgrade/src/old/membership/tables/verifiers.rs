//! Which copies wait for which verifiers. After a blackout that is every copy of every slot, so a slot's waits are
//! the bits of one small row.

use crate::old::types::{NodeId, SlotId};
use imbl::OrdMap;
use serde::Deserialize;

/// A slot and its old replicas. A row names them by their places, so an incoming replica takes over from the
/// outgoing one as a verifier.
pub(crate) type Replicas = (SlotId, [NodeId; 3]);

#[derive(Clone, Default, PartialEq, Eq, Deserialize)]
pub(crate) struct Verifiers {
    /// Only the slots with an unverified copy.
    rows: OrdMap<SlotId, Row>,
    /// How many unverified copies each node has, if any.
    copies: OrdMap<NodeId, u32>,
}

/// What each of a slot's copies waits for.
type Row = [Waits; 3];

/// What one copy waits for: a bit for each verifier's place, and three bits higher, one for each that is lost.
#[derive(Clone, Copy, Default, PartialEq, Eq, Deserialize)]
struct Waits(u8);

/// How a replica stands towards another's copy.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Role {
    None,
    Verifier,
    /// A verifier that has lost the writes that it was to supply.
    LostVerifier,
}

impl Waits {
    const VERIFIER: u8 = 1;
    const LOST: u8 = 1 << 3;

    fn role(self, place: usize) -> Role {
        match self.0 >> place {
            bits if bits & Self::VERIFIER == 0 => Role::None,
            bits if bits & Self::LOST == 0 => Role::Verifier,
            _ => Role::LostVerifier,
        }
    }

    fn with(self, place: usize, role: Role) -> Self {
        let bits = match role {
            Role::None => 0,
            Role::Verifier => Self::VERIFIER,
            Role::LostVerifier => Self::VERIFIER | Self::LOST,
        };
        Self(self.0 & !((Self::VERIFIER | Self::LOST) << place) | bits << place)
    }

    fn is_empty(self) -> bool {
        self.0 == 0
    }
}

impl Verifiers {
    pub(crate) fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    pub(crate) fn has_copies_of(&self, node: NodeId) -> bool {
        self.copies.contains_key(&node)
    }

    /// Each wait in the slot, as the unverified copy's node, its verifier and that one's role.
    pub(crate) fn waits(
        &self,
        (slot, nodes): Replicas,
    ) -> impl Iterator<Item = (NodeId, NodeId, Role)> + use<> {
        let row = self.rows.get(&slot).copied().unwrap_or_default();
        let of_copy = move |copy: usize| (0..3).map(move |by| (nodes[copy], nodes[by], row[copy].role(by)));
        (0..3).flat_map(of_copy).filter(|&(.., role)| role != Role::None)
    }

    /// Gives each replica the role towards each other's copy that `change` returns, given the copy's node, that
    /// replica and its present role.
    pub(crate) fn update(&mut self, (slot, nodes): Replicas, change: impl Fn(NodeId, NodeId, Role) -> Role) {
        let before = self.rows.get(&slot).copied().unwrap_or_default();
        let mut row = before;
        for (copy, waits) in row.iter_mut().enumerate() {
            for by in (0..3).filter(|&by| by != copy) {
                *waits = waits.with(by, change(nodes[copy], nodes[by], waits.role(by)));
            }
            match (before[copy].is_empty(), waits.is_empty()) {
                (true, false) => *self.copies.entry(nodes[copy]).or_default() += 1,
                (false, true) if self.copies[&nodes[copy]] == 1 => _ = self.copies.remove(&nodes[copy]),
                (false, true) => self.copies[&nodes[copy]] -= 1,
                _ => {}
            }
        }
        if row == before {
            return;
        }
        if row == Row::default() {
            self.rows.remove(&slot);
        } else {
            self.rows.insert(slot, row);
        }
    }
}
