//! Spreads the reads of an image over its replicas.
//!
//! Hundreds of clones may read one image at once, from many gateways. Its few slots fall unevenly on the
//! nodes, but a read needs only two replicas of three. So every gateway works out the same plan of whom to
//! leave out: slot by slot, the replica that has the most left to serve.

use paddock_membership::{Excerpt, MemberState};
use paddock_types::{BlockRange, DriveId, LayerId, ObjectIndex, Seats};
use smallvec::SmallVec;

/// The blocks of a slot are divided into this many parts, each of which can leave out a different replica.
const PARTS: u32 = 3;

/// The replica that a read of a sealed layer should leave out if it can.
pub(crate) fn left_out(
    state: &Excerpt,
    layer: LayerId,
    index: ObjectIndex,
    range: BlockRange,
) -> Option<DriveId> {
    let disk = state.disk_of_layer(layer)?;
    let width = u32::from(disk.stripe_width);
    let replicas = |column: u32| {
        let slot = state.slot(disk.slot_of(ObjectIndex(index.0 / width * width + column)));
        // In a move there is no choice: only the two replicas that stay are a quorum by themselves.
        slot.filter(|slot| slot.moving.is_none()).map(|slot| slot.homes())
    };
    let stripe: SmallVec<[_; 16]> = (0..width).map(replicas).collect();
    let is_up = |drive| state.drive(drive).is_some_and(|record| record.state == MemberState::Up);
    let part = (index.0 / width + u32::from(range.start)) % PARTS;
    plan(&stripe, is_up).nth((part * width + index.0 % width) as usize)?
}

/// The replica that each slot leaves out for its first part, then for its second, and so on.
fn plan(
    stripe: &[Option<Seats<DriveId>>],
    is_up: impl Fn(DriveId) -> bool,
) -> impl Iterator<Item = Option<DriveId>> {
    let mut loads: SmallVec<[(DriveId, u32); 64]> = SmallVec::new();
    let mut enter = |drive| {
        let at = loads.iter().position(|&(known, _)| known == drive).unwrap_or_else(|| {
            loads.push((drive, if is_up(drive) { 0 } else { u32::MAX / 2 }));
            loads.len() - 1
        });
        loads[at].1 += PARTS;
        at
    };
    let places: SmallVec<[_; 16]> =
        stripe.iter().map(|replicas| replicas.map(|it| it.map(&mut enter))).collect();
    (0..PARTS as usize * places.len()).map(move |step| {
        let fullest = places[step % places.len()]?.into_iter().max_by_key(|&at| loads[at].1)?;
        loads[fullest].1 -= 1;
        Some(loads[fullest].0)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn on(node: u32) -> DriveId {
        paddock_types::NodeId(node).drive(1)
    }

    #[test]
    fn however_an_image_falls_on_thirty_nodes_none_serves_near_three_times_the_mean() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..3000 {
            let stripe = [(); 16].map(|()| Some([0, 10, 20].map(|zone| on(zone + random.u32(..10)))));
            let mut reads = [0; 30];
            for (replicas, left_out) in stripe.iter().flatten().cycle().zip(plan(&stripe, |_| true)) {
                replicas
                    .iter()
                    .filter(|&&it| Some(it) != left_out)
                    .for_each(|it| reads[it.host().0 as usize] += 1);
            }
            let (most, all) = (reads.into_iter().max().unwrap(), reads.iter().sum::<u32>());
            assert!(f64::from(most) <= 2.6 * f64::from(all) / 30.0, "{stripe:?}");
        }
    }

    #[test]
    fn a_replica_that_is_not_up_is_always_the_one_left_out() {
        let stripe = [[1, 2, 3], [2, 4, 5], [2, 6, 7]].map(|replicas| Some(replicas.map(on)));
        assert!(plan(&stripe, |drive| drive != on(1)).step_by(3).all(|it| it == Some(on(1))));
    }
}
