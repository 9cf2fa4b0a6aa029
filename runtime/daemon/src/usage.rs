//! Finds out how much data each layer has, by asking the drives.
//!
//! Nothing is counted until somebody asks. The node that is asked names one drive for each slot, so every slot counts
//! once, whichever nodes are away. The slots of a drive that does not answer go to another.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use futures_util::future::join_all;
use paddock_membership::{MemberState, View};
use paddock_store_api::BlockStore;
use paddock_types::{DriveId, LayerId, NodeId, ObjectId, SlotId, whole_slot};
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::drives::DriveInput;
use crate::questions::{self, Question};
use crate::shared::Shared;

/// Bounds how long a count keeps a drive's thread from its guests.
const STEPS_PER_TURN: usize = 20_000;
/// What finding a slot costs, against going to the next object.
const STEPS_PER_SLOT: usize = 20;
/// Each takes a thread, which only waits.
const NODES_AT_ONCE: usize = 128;
/// How long each round waits for a silent node.
const PATIENCE: [Duration; 3] = [Duration::from_millis(500), Duration::from_secs(1), Duration::from_secs(3)];
const PATIENCE_PER_SLOT: Duration = Duration::from_micros(50);

/// Each list is in order.
pub(crate) type SlotsByDrive = BTreeMap<DriveId, Vec<SlotId>>;
/// The bytes of data in each layer.
pub(crate) type Count = BTreeMap<LayerId, u64>;

/// The data in some slots, for one copy.
#[derive(Debug, Default)]
pub struct Usage {
    pub bytes: HashMap<LayerId, u64>,
    /// No drive has answered for these.
    pub uncounted: BTreeSet<SlotId>,
}

/// A count in progress, which a drive's thread advances between its turns.
pub(crate) struct Counter {
    slots: std::vec::IntoIter<SlotId>,
    /// The first object that is left of the slot that was begun.
    resume_at: Option<ObjectId>,
    count: Count,
}

/// Blocks until the drives have answered.
pub(crate) fn survey(shared: &Shared, view: &View, slots: BTreeSet<SlotId>) -> Usage {
    let (mut usage, mut silent) = (Usage { bytes: HashMap::new(), uncounted: slots }, BTreeSet::new());
    for patience in PATIENCE {
        let mut questions = BTreeMap::<NodeId, SlotsByDrive>::new();
        for &slot in &usage.uncounted {
            if let Some(drive) = best_drive(view, slot, &silent) {
                questions.entry(drive.host()).or_default().entry(drive).or_default().push(slot);
            }
        }
        let mut counts = ask_all(shared, &questions, patience);
        for (drive, slots) in questions.into_values().flatten() {
            let Some(count) = counts.remove(&drive) else {
                silent.insert(drive);
                continue;
            };
            for (layer, bytes) in count {
                *usage.bytes.entry(view.resolve_layer(layer).unwrap_or(layer)).or_default() += bytes;
            }
            slots.iter().for_each(|slot| _ = usage.uncounted.remove(slot));
        }
    }
    usage
}

/// Has this node's drives count their slots. One that hangs is left out.
pub(crate) async fn count_own(shared: &Arc<Shared>, slots: SlotsByDrive) -> Vec<(DriveId, Count)> {
    let count = async |(id, slots): (DriveId, Vec<SlotId>)| {
        let drive = shared.drives.as_ref()?.get_open(id.number())?;
        let mut counter =
            Box::new(Counter { slots: slots.into_iter(), resume_at: None, count: Count::new() });
        while counter.slots.len() > 0 || counter.resume_at.is_some() {
            let (answer, answered) = oneshot::channel();
            drive.mailbox().offer(DriveInput::Count(counter, answer));
            counter = timeout(PATIENCE[0] * 3 / 4, answered).await.ok()?.ok()?;
        }
        Some((id, counter.count))
    };
    join_all(slots.into_iter().map(count)).await.into_iter().flatten().collect()
}

impl Counter {
    pub(crate) fn advance(&mut self, store: &impl BlockStore) {
        let mut steps = 0;
        while steps < STEPS_PER_TURN
            && let Some(first) =
                self.resume_at.take().or_else(|| Some(*whole_slot(self.slots.next()?).start()))
        {
            steps += STEPS_PER_SLOT;
            for (object, bytes) in store.object_sizes(first..=*whole_slot(first.slot).end()) {
                steps += 1;
                if steps > STEPS_PER_TURN {
                    self.resume_at = Some(object);
                    break;
                }
                *self.count.entry(object.layer).or_default() += bytes;
            }
        }
    }
}

/// A running home drive that has caught up, and whose seat is verified. Any other may lack data.
fn best_drive(view: &View, slot: SlotId, silent: &BTreeSet<DriveId>) -> Option<DriveId> {
    let is_up = |drive| view.drive(drive).is_some_and(|it| it.state == MemberState::Up);
    view.replicas_of(slot)?
        .into_iter()
        .find(|&it| !silent.contains(&it) && is_up(it) && view.is_verified(it, slot))
}

fn ask_all(
    shared: &Shared,
    questions: &BTreeMap<NodeId, SlotsByDrive>,
    patience: Duration,
) -> BTreeMap<DriveId, Count> {
    let (unasked, counts) = (Mutex::new(questions.iter()), Mutex::new(BTreeMap::new()));
    let next = || unasked.lock().expect("a panic ends the process").next();
    let work = || {
        while let Some((&node, slots)) = next() {
            let patience = patience + PATIENCE_PER_SLOT * slots.values().flatten().map(|_| 1).sum::<u32>();
            let answer: Vec<(DriveId, Count)> =
                questions::ask(shared, node, &Question::Usage(slots.clone()), patience).unwrap_or_default();
            counts.lock().expect("a panic ends the process").extend(answer);
        }
    };
    thread::scope(|scope| {
        // This thread does the work of any that cannot be started.
        (1..questions.len().min(NODES_AT_ONCE))
            .for_each(|_| _ = thread::Builder::new().spawn_scoped(scope, work));
        work();
    });
    counts.into_inner().expect("a panic ends the process")
}
