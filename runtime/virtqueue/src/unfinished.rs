//! The list of a ring's unfinished requests, which lets it answer out of order and still have a successor.
//!
//! The guest heeds no element of the used ring from the used index on. So each request that is begun has its head written
//! to the element at its own place, and the elements from the used index up to [the noted one](crate::notes) list
//! exactly what is unfinished. A request that is answered early first trades places with the one at the used index.
//!
//! A trade takes two stores, and the gateway can be killed between them. So the first element describes the trade until it is
//! over, and a successor that finds it there undoes it.
//!
//! A bit of the used ring's flags says that it has this list. With event indices a driver does not heed the flags.

use std::sync::atomic::Ordering;

use virtio_queue::{Error, Queue, QueueT};
use vm_memory::{Bytes, GuestAddress};

use crate::ring::MAX_SIZE;
use crate::{DirtyLog, Memory};

const HAS_LIST: u8 = 0x80;
/// Set in an element that describes a trade. Below it are the other place and the two heads.
const IN_TRADE: u32 = 1 << 31;
const FIELD_BITS: u32 = MAX_SIZE.ilog2();

pub(crate) struct Unfinished<'a> {
    used_ring: u64,
    size: u16,
    memory: &'a Memory,
}

/// A request, by its index in the rings and its first descriptor.
#[derive(Clone, Copy)]
pub(crate) struct Listed {
    pub(crate) place: u16,
    pub(crate) head: u16,
}

impl<'a> Unfinished<'a> {
    pub(crate) fn of(queue: &Queue, memory: &'a Memory) -> Self {
        Self { used_ring: queue.used_ring(), size: queue.size(), memory }
    }

    pub(crate) fn exists(&self) -> Result<bool, Error> {
        let flags = self.memory.load::<u8>(GuestAddress(self.used_ring), Ordering::Relaxed);
        Ok(flags.map_err(Error::GuestMemory)? & HAS_LIST != 0)
    }

    /// No request may be unfinished.
    pub(crate) fn create(&self, log: &DirtyLog) -> Result<(), Error> {
        let flags = GuestAddress(self.used_ring);
        self.memory.store(HAS_LIST, flags, Ordering::Release).map_err(Error::GuestMemory)?;
        log.mark([(flags, 1)]);
        Ok(())
    }

    pub(crate) fn head_at(&self, place: u16) -> Result<u16, Error> {
        Ok(field(self.load(place)?, 0))
    }

    pub(crate) fn insert(&self, Listed { place, head }: Listed, log: &DirtyLog) -> Result<(), Error> {
        self.store(place, head.into(), log)
    }

    /// Moves `answered` to the place of `first`, which is at the used index, and `first` to its place.
    pub(crate) fn trade(&self, first: Listed, answered: Listed, log: &DirtyLog) -> Result<(), Error> {
        for (place, value) in self.stores_of_trade(first, answered) {
            self.store(place, value, log)?;
        }
        Ok(())
    }

    fn stores_of_trade(&self, first: Listed, answered: Listed) -> [(u16, u32); 3] {
        let fields = [answered.place % self.size, answered.head, first.head];
        let description = IN_TRADE | fields.iter().fold(0, |all, &it| all << FIELD_BITS | u32::from(it));
        [(first.place, description), (answered.place, first.head.into()), (first.place, answered.head.into())]
    }

    /// Undoes the trade that a predecessor has left unfinished at this place, if it has.
    pub(crate) fn mend(&self, place: u16, log: &DirtyLog) -> Result<(), Error> {
        let value = self.load(place)?;
        if value & IN_TRADE != 0 {
            self.insert(Listed { place: field(value, 2), head: field(value, 1) }, log)?;
            self.insert(Listed { place, head: field(value, 0) }, log)?;
        }
        Ok(())
    }

    fn load(&self, place: u16) -> Result<u32, Error> {
        self.memory.load(self.address(place), Ordering::Relaxed).map(u32::from_le).map_err(Error::GuestMemory)
    }

    fn store(&self, place: u16, value: u32, log: &DirtyLog) -> Result<(), Error> {
        let address = self.address(place);
        self.memory.store(value.to_le(), address, Ordering::Release).map_err(Error::GuestMemory)?;
        log.mark([(address, 4)]);
        Ok(())
    }

    /// Two bytes each for flags and index, and eight for each element, which begins with its head.
    fn address(&self, place: u16) -> GuestAddress {
        GuestAddress(self.used_ring.saturating_add(4 + 8 * u64::from(place % self.size)))
    }
}

fn field(value: u32, nth: u32) -> u16 {
    u16::try_from((value >> (nth * FIELD_BITS)) % u32::from(MAX_SIZE)).expect("it is below the size")
}

#[cfg(test)]
mod tests {
    use vm_memory::GuestMemoryMmap;

    use super::*;

    #[test]
    fn a_successor_finds_every_request_once_wherever_a_trade_was_cut_off() {
        let memory = Memory::new(GuestMemoryMmap::from_ranges(&[(GuestAddress(0), 0x4000)]).unwrap());
        let (list, log) = (Unfinished { used_ring: 0, size: MAX_SIZE, memory: &memory }, DirtyLog::default());
        let (first, answered) = (Listed { place: 1500, head: 1023 }, Listed { place: 2047, head: 512 });
        for stores in 0..=3 {
            list.insert(first, &log).unwrap();
            list.insert(answered, &log).unwrap();
            for &(place, value) in &list.stores_of_trade(first, answered)[..stores] {
                list.store(place, value, &log).unwrap();
            }

            let repeated_first = list.head_at(first.place).unwrap();
            list.mend(first.place, &log).unwrap();
            let heads = [repeated_first, list.head_at(answered.place).unwrap()];
            assert_eq!(heads, if stores < 3 { [1023, 512] } else { [512, 1023] }, "after {stores} stores");
        }
    }
}
