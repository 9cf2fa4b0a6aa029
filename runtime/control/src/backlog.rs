//! The gateways' frames that the control thread has had no time for.
//!
//! A voter that worked through all of them before it sent anything would miss Raft's heartbeats, and the gateways of a
//! cluster without a leader send more, not less. So they wait here, undecoded, and the gateways take turns.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;

/// Beyond this a sender's oldest frames are dropped, as the network might drop them. Its later requests replace those.
const MAX_FRAMES_PER_SENDER: usize = 16;
const MAX_BYTES_PER_SENDER: usize = 256 << 10;

pub(crate) struct Backlog<Sender, Envelope> {
    frames: BTreeMap<Sender, VecDeque<(Envelope, Bytes)>>,
    /// Each sender that has frames, once.
    turns: VecDeque<Sender>,
}

impl<Sender: Copy + Ord, Envelope> Backlog<Sender, Envelope> {
    pub(crate) fn new() -> Self {
        Self { frames: BTreeMap::new(), turns: VecDeque::new() }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    pub(crate) fn push(&mut self, sender: Sender, envelope: Envelope, frame: Bytes) {
        let frames = self.frames.entry(sender).or_default();
        if frames.is_empty() {
            self.turns.push_back(sender);
        }
        while frames.len() >= MAX_FRAMES_PER_SENDER
            || frames.iter().map(|(_, frame)| frame.len()).sum::<usize>() > MAX_BYTES_PER_SENDER
        {
            frames.pop_front();
        }
        frames.push_back((envelope, frame));
    }

    pub(crate) fn pop(&mut self) -> Option<(Sender, Envelope, Bytes)> {
        let sender = self.turns.pop_front()?;
        let frames = self.frames.get_mut(&sender).expect("whoever has a turn has frames");
        let (envelope, frame) = frames.pop_front().expect("whoever has a turn has frames");
        if frames.is_empty() {
            self.frames.remove(&sender);
        } else {
            self.turns.push_back(sender);
        }
        Some((sender, envelope, frame))
    }
}

#[cfg(test)]
mod tests {
    use std::iter;

    use super::*;

    #[test]
    fn a_flood_keeps_only_its_latest_frames_and_delays_another_sender_by_one() {
        let mut backlog = Backlog::new();
        (0..1000).for_each(|nth| backlog.push("flood", nth, Bytes::new()));
        backlog.push("other", 0, Bytes::new());

        let order = Vec::from_iter(iter::from_fn(|| backlog.pop()).map(|(sender, nth, _)| (sender, nth)));
        assert_eq!(order[..3], [("flood", 984), ("other", 0), ("flood", 985)]);
        assert_eq!((order.len(), order.last()), (17, Some(&("flood", 999))));
        assert!(backlog.is_empty());
    }

    #[test]
    fn of_large_frames_only_the_latest_waits() {
        let mut backlog = Backlog::new();
        (0..3).for_each(|nth| backlog.push((), nth, vec![0; MAX_BYTES_PER_SENDER + 1].into()));
        assert_eq!(Vec::from_iter(iter::from_fn(|| backlog.pop()).map(|(_, nth, _)| nth)), [2]);
    }
}
