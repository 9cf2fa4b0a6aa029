//! Lets a ring answer out of order, although a successor takes all of the available ring after the used index for unfinished.
//!
//! A request that is answered early first *trades* places there with the one at the used index. A driver does not use those
//! two elements again before it has got both requests back, and it never relies on what they hold.
//!
//! The gateway can be killed between the two stores. So the trade is first described in the used ring's next element, which
//! the guest does not heed yet. A successor that finds a description there finishes the trade.

use std::sync::atomic::Ordering;

use virtio_queue::{Error, Queue, QueueT};
use vm_memory::{Bytes, GuestAddress};

use crate::ring::MAX_SIZE;
use crate::{DirtyLog, Memory};

/// No head has this bit. Below it are the distance between the two places, and the two heads.
const IS_DESCRIPTION: u32 = 1 << 31;
const FIELD_BITS: u32 = MAX_SIZE.ilog2();

#[derive(Clone, Copy)]
pub(crate) struct Trade {
    /// The head of the request at the used index.
    pub(crate) first: u16,
    /// That of the request which is to come there.
    pub(crate) answered: u16,
    /// How far behind it that one is.
    pub(crate) distance: u16,
}

#[derive(Clone, Copy)]
enum Store {
    /// To the used ring's next element.
    Used(u32),
    /// A head, to the available ring so far after the used index.
    Available(u16, u16),
}

impl Trade {
    /// The trade that a predecessor has left unfinished among its `begun` requests.
    pub(crate) fn left_in(queue: &Queue, begun: usize, memory: &Memory) -> Result<Option<Self>, Error> {
        let found = memory.load(next_used(queue), Ordering::Relaxed).map_err(Error::GuestMemory)?;
        let found = u32::from_le(found);
        let [first, answered, distance] = [0, 1, 2].map(|nth| {
            u16::try_from((found >> (nth * FIELD_BITS)) % u32::from(MAX_SIZE)).expect("it is below the size")
        });
        let is_trade = found & IS_DESCRIPTION != 0 && (1..begun).contains(&distance.into());
        Ok(is_trade.then_some(Self { first, answered, distance }))
    }

    pub(crate) fn carry_out(self, queue: &Queue, memory: &Memory, log: &DirtyLog) -> Result<(), Error> {
        self.stores().into_iter().try_for_each(|store| store.apply(queue, memory, log))
    }

    fn stores(self) -> [Store; 4] {
        let Self { first, answered, distance } = self;
        let fields =
            [distance, answered, first].into_iter().fold(0, |all, it| all << FIELD_BITS | u32::from(it));
        [
            Store::Used(IS_DESCRIPTION | fields),
            Store::Available(distance, first),
            Store::Available(0, answered),
            Store::Used(answered.into()),
        ]
    }
}

impl Store {
    fn apply(self, queue: &Queue, memory: &Memory, log: &DirtyLog) -> Result<(), Error> {
        let (address, bytes, stored) = match self {
            Self::Used(value) => {
                let address = next_used(queue);
                (address, 4, memory.store(value.to_le(), address, Ordering::Release))
            }
            Self::Available(distance, head) => {
                let address = element(queue, queue.avail_ring(), 2, distance);
                (address, 2, memory.store(head.to_le(), address, Ordering::Release))
            }
        };
        log.mark([(address, bytes)]);
        stored.map_err(Error::GuestMemory)
    }
}

fn next_used(queue: &Queue) -> GuestAddress {
    element(queue, queue.used_ring(), 8, 0)
}

/// Either ring has two bytes each for flags and index before its elements.
fn element(queue: &Queue, ring: u64, element_bytes: u64, distance: u16) -> GuestAddress {
    let place = queue.next_used().wrapping_add(distance) % queue.size();
    GuestAddress(ring.saturating_add(4 + element_bytes * u64::from(place)))
}

#[cfg(test)]
mod tests {
    use vm_memory::GuestMemoryMmap;

    use super::*;

    #[test]
    fn a_successor_finds_every_request_once_wherever_a_trade_was_cut_off() {
        let (mut queue, log) = (Queue::new(MAX_SIZE).unwrap(), DirtyLog::default());
        queue.set_used_ring_address(Some(0x1000), None);
        queue.set_next_used(u16::MAX - 3);
        let trade = Trade { first: 1023, answered: 512, distance: 1023 };
        for stores in 0..=4 {
            let memory = Memory::new(GuestMemoryMmap::from_ranges(&[(GuestAddress(0), 0x4000)]).unwrap());
            let queued = [Store::Available(0, trade.first), Store::Available(trade.distance, trade.answered)];
            for store in queued.iter().chain(&trade.stores()[..stores]) {
                store.apply(&queue, &memory, &log).unwrap();
            }

            if let Some(left) = Trade::left_in(&queue, MAX_SIZE.into(), &memory).unwrap() {
                left.carry_out(&queue, &memory, &log).unwrap();
            }
            let heads = [0, 1023].map(|it| memory.read_obj::<u16>(element(&queue, 0, 2, it)).unwrap());
            assert_eq!(heads, if stores == 0 { [1023, 512] } else { [512, 1023] }, "after {stores} stores");
        }
    }
}
