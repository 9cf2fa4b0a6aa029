//! Memory that a hypervisor shares, mapped so that losing it costs that one device and not the process.
//!
//! The hypervisor can shrink the file at any time, and the next touch raises SIGBUS. The handler then
//! puts private zeroes in the mapping's place, so that the touch can finish, and leaves a note. The
//! device must look for that note, with [`check`], before it acts on anything that it has read.
//!
//! Only the worker that made a mapping touches it, so all of this is the thread's own.

use std::cell::{Cell, RefCell};
use std::ffi::{c_int, c_void};
use std::fs::File;
use std::sync::{Arc, Once, Weak};
use std::{io, mem, ptr};

use vm_memory::{FileOffset, MmapRegion};

use super::VhostError;

thread_local! {
    static MAPPINGS: RefCell<Vec<Weak<MmapRegion>>> = const { RefCell::new(Vec::new()) };
    static WAS_LOST: Cell<bool> = const { Cell::new(false) };
}

pub(super) fn map(file: File, offset: u64, bytes: u64) -> io::Result<Arc<MmapRegion>> {
    static HANDLER: Once = Once::new();
    HANDLER.call_once(install_handler);
    // Part of a huge page could not be replaced.
    let system = rustix::fs::fstatfs(&file)?;
    if system.f_type == libc::HUGETLBFS_MAGIC && !bytes.is_multiple_of(system.f_bsize.unsigned_abs()) {
        return Err(io::Error::other("the memory ends within a huge page"));
    }
    let bytes = bytes.try_into().map_err(io::Error::other)?;
    let mapping =
        Arc::new(MmapRegion::from_file(FileOffset::new(file, offset), bytes).map_err(io::Error::other)?);
    MAPPINGS.with_borrow_mut(|mappings| {
        mappings.retain(|other| other.strong_count() > 0);
        mappings.push(Arc::downgrade(&mapping));
    });
    Ok(mapping)
}

/// Fails if this thread has touched memory that was gone, since it last asked.
pub(super) fn check() -> Result<(), VhostError> {
    if WAS_LOST.take() { Err(VhostError::MemoryLost) } else { Ok(()) }
}

#[expect(unsafe_code, reason = "no library can go on after a fault")]
fn install_handler() {
    // SAFETY: zeroes are a valid `sigaction`, and the handler has the signature that `SA_SIGINFO` asks for.
    let result = unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        action.sa_sigaction = on_bus_error as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
        libc::sigaction(libc::SIGBUS, &action, ptr::null_mut())
    };
    assert_eq!(result, 0, "SIGBUS can be handled");
}

/// Takes no lock and allocates nothing, unless the process is about to end anyway.
#[expect(unsafe_code, reason = "no library can go on after a fault")]
extern "C" fn on_bus_error(_: c_int, info: *mut libc::siginfo_t, _: *mut c_void) {
    // SAFETY: the kernel passes a valid `siginfo_t`.
    let address = unsafe { (*info).si_addr() }.addr();
    let has_it = |mapping: &Arc<MmapRegion>| address.wrapping_sub(mapping.as_ptr().addr()) < mapping.size();
    let lost = MAPPINGS.with_borrow(|mappings| mappings.iter().filter_map(Weak::upgrade).find(has_it));
    let replace = |mapping: Arc<MmapRegion>| {
        let flags = libc::MAP_FIXED | libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
        // SAFETY: the range is exactly a live mapping. All that touch it expect it to change under them.
        unsafe {
            libc::mmap(mapping.as_ptr().cast(), mapping.size(), mapping.prot(), flags, -1, 0)
                != libc::MAP_FAILED
        }
    };
    if !lost.is_some_and(replace) {
        std::process::abort();
    }
    WAS_LOST.set(true);
}
