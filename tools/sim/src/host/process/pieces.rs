//! Puts the pieces of a read together, as a guest's memory does.

use std::collections::BTreeMap;

use paddock_gateway::{Data, Outcome};
use paddock_process::GatewayEffect;

/// By the read's tag, and then by where in the read each begins.
#[derive(Default)]
pub(super) struct Pieces(BTreeMap<u64, BTreeMap<u32, Data>>);

impl Pieces {
    /// Keeps a piece, and gives a read that has ended all of its own.
    pub(super) fn gather(&mut self, mut effect: GatewayEffect) -> Option<GatewayEffect> {
        match &mut effect {
            GatewayEffect::Piece { tag, at, data, .. } => {
                let earlier = self.0.entry(*tag).or_default().insert(*at, data.clone());
                assert!(earlier.is_none(), "two pieces of a read begin at one place");
                return None;
            }
            GatewayEffect::Done { tag, result, .. } => {
                if let (Some(pieces), Ok(outcome)) = (self.0.remove(tag), result) {
                    assert_eq!(*outcome, Outcome::Done, "a read has both pieces and a whole answer");
                    *outcome = Outcome::Data(end_to_end(pieces));
                }
            }
            GatewayEffect::Superseded { tag, .. } => _ = self.0.remove(tag),
            _ => {}
        }
        Some(effect)
    }
}

fn end_to_end(pieces: BTreeMap<u32, Data>) -> Data {
    let mut all = Data::new();
    for (at, data) in pieces {
        assert_eq!(
            at as usize,
            all.iter().map(|it| it.len()).sum(),
            "a read's pieces leave a gap, or overlap"
        );
        all.extend(data);
    }
    all
}
