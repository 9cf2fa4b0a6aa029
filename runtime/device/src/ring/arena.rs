//! Memory that short requests use again and again.
//!
//! The allocator is slow for pieces of this size. The kernel also pins each request's pages, unless they are registered.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::{ptr, slice};

use io_uring::IoUring;
use rustix::process::{Resource, geteuid, getrlimit};

use crate::direct::ALIGNMENT;

const WORDS: usize = 8;
const WORD_BYTES: usize = u64::BITS as usize * ALIGNMENT;
const MAX_LEASE_PAGES: usize = 32;

pub(super) struct Arena {
    /// Only leases touch it.
    _memory: Vec<u8>,
    /// Of its first whole page.
    address: usize,
    /// A bit for each page that is lent.
    lent: [AtomicU64; WORDS],
    is_registered: AtomicBool,
}

/// Consecutive pages of an arena, which still have the bytes of their last use. Any thread may drop it.
pub(super) struct Lease {
    arena: Arc<Arena>,
    word: usize,
    bits: u64,
}

impl Arena {
    pub(super) fn new() -> Arc<Self> {
        let mut memory = vec![0_u8; WORDS * WORD_BYTES + ALIGNMENT];
        let address = memory.as_mut_ptr().expose_provenance().next_multiple_of(ALIGNMENT);
        Arc::new(Self { _memory: memory, address, lent: Default::default(), is_registered: false.into() })
    }

    /// Makes the arena the ring's buffer number zero, which keeps all of it in memory. Call it once at most.
    ///
    /// It does nothing under a limit on locked memory. Rings count against that too, so another drive might get none.
    pub(super) fn register(&self, ring: &IoUring) {
        if geteuid().is_root() || getrlimit(Resource::Memlock).current.is_none() {
            let all = libc::iovec {
                iov_base: ptr::with_exposed_provenance_mut(self.address),
                iov_len: WORDS * WORD_BYTES,
            };
            #[expect(unsafe_code, reason = "the kernel pins the memory")]
            // SAFETY: the kernel touches it only for a request, which has a lease until its completion has been seen.
            let result = unsafe { ring.submitter().register_buffers(&[all]) };
            self.is_registered.store(result.is_ok(), Ordering::Relaxed);
        }
    }

    /// The lowest pages that are free. `None` if there are none, or the length is not that of a few pages.
    pub(super) fn lend(self: &Arc<Self>, length: usize) -> Option<Lease> {
        let pages = length / ALIGNMENT;
        if !length.is_multiple_of(ALIGNMENT) || !(1..=MAX_LEASE_PAGES).contains(&pages) {
            return None;
        }
        self.lent.iter().enumerate().find_map(|(word, lent)| {
            let before = lent.load(Ordering::Relaxed);
            let starts = (0..pages).fold(u64::MAX, |starts, page| starts & !before >> page);
            let bits = ((1_u64 << pages) - 1).checked_shl(starts.trailing_zeros())?;
            lent.compare_exchange(before, before | bits, Ordering::Acquire, Ordering::Relaxed).ok()?;
            Some(Lease { arena: Arc::clone(self), word, bits })
        })
    }
}

impl Lease {
    pub(super) fn is_registered(&self) -> bool {
        self.arena.is_registered.load(Ordering::Relaxed)
    }

    fn start(&self) -> *mut u8 {
        let offset = self.word * WORD_BYTES + self.bits.trailing_zeros() as usize * ALIGNMENT;
        ptr::with_exposed_provenance_mut(self.arena.address + offset)
    }

    fn length(&self) -> usize {
        self.bits.count_ones() as usize * ALIGNMENT
    }
}

#[expect(unsafe_code, reason = "leases share one allocation")]
impl Deref for Lease {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: the pages lie in the arena's memory, which is initialised and outlives the lease. No other lease has them.
        unsafe { slice::from_raw_parts(self.start(), self.length()) }
    }
}

#[expect(unsafe_code, reason = "leases share one allocation")]
impl DerefMut for Lease {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: as in `deref`.
        unsafe { slice::from_raw_parts_mut(self.start(), self.length()) }
    }
}

impl AsRef<[u8]> for Lease {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.arena.lent[self.word].fetch_and(!self.bits, Ordering::Release);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_page_is_lent_twice_and_all_come_back() {
        let (arena, mut random, mut leases) = (Arena::new(), fastrand::Rng::with_seed(1), Vec::new());
        for mark in (0..=u8::MAX).cycle().take(3000) {
            let length = random.usize(1..=MAX_LEASE_PAGES) * ALIGNMENT;
            if let Some(mut lease) = arena.lend(length) {
                assert!(lease.len() == length && lease.as_ptr().addr().is_multiple_of(ALIGNMENT));
                lease.fill(mark);
                leases.push((lease, mark));
            } else {
                let (lease, mark) = leases.swap_remove(random.usize(..leases.len()));
                assert!(lease.iter().all(|&byte| byte == mark));
            }
        }
        drop(leases);
        let pages = Vec::from_iter(std::iter::from_fn(|| arena.lend(ALIGNMENT)));
        assert_eq!(pages.len() * ALIGNMENT, WORDS * WORD_BYTES);
    }
}
