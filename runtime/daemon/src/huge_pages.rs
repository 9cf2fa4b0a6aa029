//! Has the kernel back a busy process's code and heaps with huge pages.
//!
//! A thread that wakes for one request runs through some 600 functions, and finds few of their addresses translated.
//! journal/short-path.md says what fewer pages gain.
//!
//! Pages are joined in the background. If the heaps asked for huge pages beforehand, a request's own page fault could have to
//! wait while the kernel compacts memory.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};
use std::{env, fs, io, ptr};

const HUGE_BYTES: usize = 2 << 20;
/// Page faults wait while a huge page is being filled, so a large heap is joined over many calls.
const TIME_FOR_A_CALL: Duration = Duration::from_millis(50);

/// It blocks. What the kernel or the file system cannot join stays as it is.
pub(crate) fn join() -> io::Result<()> {
    let (began, program, page_map) = (Instant::now(), env::current_exe()?, File::open("/proc/self/pagemap")?);
    for line in fs::read_to_string("/proc/self/maps")?.lines() {
        let Some((range, access, path)) = parse(line) else { continue };
        let is_code = access == "r-xp" && program.as_os_str() == path;
        if !is_code && (access != "rw-p" || !matches!(path, "" | "[heap]")) {
            continue;
        }
        for page in range.start.div_ceil(HUGE_BYTES)..range.end / HUGE_BYTES {
            if began.elapsed() > TIME_FOR_A_CALL {
                return Ok(());
            }
            if is_code || is_mostly_resident(&page_map, page * HUGE_BYTES)? {
                collapse(page * HUGE_BYTES);
            }
        }
    }
    Ok(())
}

/// A mapping's addresses, access and path.
fn parse(line: &str) -> Option<(Range<usize>, &str, &str)> {
    let mut fields = line.splitn(6, ' ');
    let (start, end) = fields.next()?.split_once('-')?;
    let range = usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?;
    Some((range, fields.next()?, fields.nth(3)?.trim_start()))
}

/// Joining takes memory for the rest. The units' filter of system calls forbids `mincore`.
fn is_mostly_resident(page_map: &File, start: usize) -> io::Result<bool> {
    let page_bytes = rustix::param::page_size();
    let mut pages = vec![[0; 8]; HUGE_BYTES / page_bytes];
    page_map.read_exact_at(pages.as_flattened_mut(), (start / page_bytes * 8) as u64)?;
    let resident = pages.iter().filter(|&&page| u64::from_ne_bytes(page) >> 63 == 1);
    Ok(4 * resident.count() >= 3 * pages.len())
}

#[expect(unsafe_code, reason = "the standard library gives no advice on memory")]
fn collapse(start: usize) {
    const MADV_COLLAPSE: i32 = 25;
    // SAFETY: this changes no content, whatever is mapped there by now.
    unsafe { libc::madvise(ptr::without_provenance_mut(start), HUGE_BYTES, MADV_COLLAPSE) };
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;

    use super::*;

    #[test]
    fn joining_takes_no_memory_for_what_a_process_has_not_touched() {
        // So much gets a mapping of its own.
        let mut memory = black_box(vec![0_u8; 32 * HUGE_BYTES]);
        let used = memory.as_ptr().align_offset(HUGE_BYTES);
        memory[used..][..HUGE_BYTES].fill(7);

        join().unwrap();

        let page_map = File::open("/proc/self/pagemap").unwrap();
        let is_resident = |at| is_mostly_resident(&page_map, memory.as_ptr().addr() + at).unwrap();
        assert_eq!([used, used + 2 * HUGE_BYTES].map(is_resident), [true, false]);
        assert!(memory[used..][..HUGE_BYTES].iter().all(|&byte| byte == 7));
    }
}
