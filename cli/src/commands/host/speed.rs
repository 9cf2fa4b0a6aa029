//! Times the drives of a node that joins. It takes its share of its pool's disks at once, and those are then as slow as it.

use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::os::unix::fs::{FileExt, FileTypeExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use paddock_admin_types::DEFAULT_POOL;
use paddock_daemon::NodeConfig;
use paddock_device::direct::{ALIGNMENT, bypass_page_cache, read_pages};
use paddock_net::enrolment::PoolFacts;

const READS: u64 = 15;
/// A slow drive takes this many times as long as those of its pool.
const SLOW_FACTOR: u32 = 5;
/// A drive that answers within this time is not slow, however quick the others are.
const QUICK: Duration = Duration::from_micros(500);
/// Only a hard disk, or a distant one, takes this long. That is worth a word even beside a pool of unknown speed.
const SLOW: Duration = Duration::from_millis(2);
/// Over so many bytes the pages of a trial file are scattered. It is sparse.
const TRIAL_FILE_BYTES: u64 = 1 << 30;

/// A warning, if a drive of the node is much slower than its pool. A drive that cannot be timed gets none.
pub(super) fn warning(name: &str, node: &NodeConfig, pools: &[PoolFacts]) -> Option<String> {
    let pool = pools.iter().find(|it| it.name == node.pool.as_deref().unwrap_or(DEFAULT_POOL))?;
    let mut paths = Vec::from_iter(node.drives.iter().map(|drive| drive.path.clone()));
    paths.extend(paths.is_empty().then(|| node.data.clone()));
    let (took, path) = paths.into_iter().filter_map(|path| Some((time_reads(&path).ok()?, path))).max()?;
    judge(name, (took, path), pool)
}

fn judge(name: &str, (took, path): (Duration, PathBuf), pool: &PoolFacts) -> Option<String> {
    let others = match pool.request_micros.map(|micros| Duration::from_micros(micros.into())) {
        Some(usual) if took > QUICK.max(usual * SLOW_FACTOR) => format!("take {usual:.1?} for a request"),
        None if took > SLOW && pool.has_disks => "are idle, and so were not timed".to_owned(),
        _ => return None,
    };
    let remedy = if pool.has_the_node {
        format!("paddock node drain {name} --wait, and paddock node pool {name} POOL")
    } else {
        "set pool = \"POOL\" under [node] in its node.toml before it starts".to_owned()
    };
    Some(format!(
        "warning: a read of {} takes {took:.1?}, and the drives of the pool {} {others}\n  \
         cause: {name} takes its share of that pool's disks, which may then be much slower\n  \
         next:  to keep it apart, {remedy}",
        path.display(),
        pool.name,
    ))
}

/// The median of a few scattered reads: of a block device itself, or else of a trial file near the path.
fn time_reads(path: &Path) -> io::Result<Duration> {
    let is_device = path.metadata().is_ok_and(|it| it.file_type().is_block_device());
    let folder = || path.ancestors().find(|it| it.is_dir()).ok_or(io::ErrorKind::NotFound);
    let mut file = if is_device { File::open(path)? } else { tempfile::tempfile_in(folder()?)? };
    let bytes = if is_device { file.seek(SeekFrom::End(0))? } else { TRIAL_FILE_BYTES };
    let pages = (bytes / ALIGNMENT as u64).max(1);
    let offsets = Vec::from_iter((0..READS).map(|_| rand::random_range(0..pages) * ALIGNMENT as u64));
    for &offset in offsets.iter().filter(|_| !is_device) {
        file.write_all_at(&[1; ALIGNMENT], offset)?;
    }
    bypass_page_cache(&file)?;
    let mut times = Vec::new();
    for offset in offsets {
        let began = Instant::now();
        read_pages(&file, offset, ALIGNMENT)?;
        times.push(began.elapsed());
    }
    times.sort_unstable();
    Ok(times[times.len() / 2])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_drive_that_is_slow_itself_and_beside_its_pool_gets_a_warning() {
        for (micros, request_micros, has_disks, is_slow) in [
            (6000, Some(102), true, true),
            (6000, Some(4000), true, false),
            (400, Some(20), true, false),
            (6000, None, true, true),
            (900, None, true, false),
            (6000, None, false, false),
        ] {
            let pool = PoolFacts { name: "p".into(), has_the_node: false, request_micros, has_disks };
            let warning = judge("n7", (Duration::from_micros(micros), "/dev/sdb".into()), &pool);
            assert_eq!(warning.is_some(), is_slow, "{micros} beside {pool:?}");
        }
    }
}
