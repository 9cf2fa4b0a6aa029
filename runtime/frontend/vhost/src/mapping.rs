//! Memory that a hypervisor shares, mapped so that losing it ends that one device and not the process.
//!
//! The hypervisor can truncate the memory's file at any time, and the next access then raises SIGBUS. The signal
//! handler maps private zeroes in the lost mapping's place, so that the access can finish, and sets a flag. The
//! device must test that flag, with [`check`], before it acts on anything that it has read. Otherwise it could
//! write those zeroes to the disk as if they were the guest's data.
//!
//! SIGBUS goes to the faulting thread, so the flag is thread-local. The list of mappings is not, because a device changes
//! threads with its worker.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::fs::File;
use std::ops::Range;
use std::sync::{Arc, Mutex, Once, Weak};
use std::{io, mem, ptr};

use rustix::mm::{Advice, madvise};
use vm_memory::{FileOffset, MmapRegion};

use crate::VhostError;

/// Each with its addresses. No shared memory is accessed under this lock, so the signal handler may take it.
static MAPPINGS: Mutex<Vec<(Range<usize>, Weak<MmapRegion>)>> = Mutex::new(Vec::new());

thread_local! {
    static WAS_LOST: Cell<bool> = const { Cell::new(false) };
}

pub(crate) fn map(file: File, offset: u64, bytes: u64) -> io::Result<Arc<MmapRegion>> {
    static HANDLER: Once = Once::new();
    HANDLER.call_once(install_handler);
    // The signal handler could not replace a mapping that ends in the middle of a huge page.
    let system = rustix::fs::fstatfs(&file)?;
    if system.f_type == libc::HUGETLBFS_MAGIC && !bytes.is_multiple_of(system.f_bsize.unsigned_abs()) {
        return Err(io::Error::other("the memory ends within a huge page"));
    }
    let bytes = bytes.try_into().map_err(io::Error::other)?;
    let mapping =
        Arc::new(MmapRegion::from_file(FileOffset::new(file, offset), bytes).map_err(io::Error::other)?);
    keep_out_of_core_dumps(&mapping)?;
    let start = mapping.as_ptr().addr();
    let mut mappings = MAPPINGS.lock().expect("nothing panics under this lock");
    mappings.retain(|(_, other)| other.strong_count() > 0);
    mappings.push((start..start + mapping.size(), Arc::downgrade(&mapping)));
    Ok(mapping)
}

/// A guest's memory holds its tenant's secrets, and dumping it would keep the gateway from restarting for long.
#[expect(unsafe_code, reason = "`vm-memory` gives no advice on a mapping")]
fn keep_out_of_core_dumps(mapping: &MmapRegion) -> io::Result<()> {
    // SAFETY: the range is exactly a live mapping, and this advice changes none of its contents.
    Ok(unsafe { madvise(mapping.as_ptr().cast(), mapping.size(), Advice::LinuxDontDump) }?)
}

/// Fails if this thread has accessed lost memory since the last call.
pub(crate) fn check() -> Result<(), VhostError> {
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

/// Allocates nothing, unless the process is about to end anyway.
#[expect(unsafe_code, reason = "no library can go on after a fault")]
extern "C" fn on_bus_error(_: c_int, info: *mut libc::siginfo_t, _: *mut c_void) {
    // SAFETY: the kernel passes a valid `siginfo_t`.
    let address = unsafe { (*info).si_addr() }.addr();
    let mappings = MAPPINGS.lock().expect("nothing panics under this lock");
    let lost = mappings.iter().filter(|(range, _)| range.contains(&address)).find_map(|(_, it)| it.upgrade());
    let replace = |mapping: Arc<MmapRegion>| {
        let flags = libc::MAP_FIXED | libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
        // SAFETY: the range is exactly a live mapping. It is guest memory, so all code that accesses
        // it already expects its contents to change at any time.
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
