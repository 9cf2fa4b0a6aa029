//! The process's latest lines, which `paddock support-bundle` fetches from every node.

use std::collections::VecDeque;
use std::sync::Mutex;

const MAX_BYTES: usize = 256 << 10;

static RECENT: Mutex<VecDeque<u8>> = Mutex::new(VecDeque::new());

/// The lines for systemd's journal have no time, so each gets one here.
pub(super) fn remember(line: &[u8]) {
    let time = humantime::format_rfc3339_millis(std::time::SystemTime::now()).to_string();
    let mut recent = RECENT.lock().expect("a panic ends the process");
    recent.extend([time.as_bytes(), b" ", line].concat());
    if recent.len() > MAX_BYTES {
        let excess = recent.len() - MAX_BYTES;
        let end_of_line = recent.range(excess..).position(|&byte| byte == b'\n').unwrap_or_default();
        recent.drain(..=excess + end_of_line);
    }
}

pub fn recent_log() -> String {
    String::from_utf8_lossy(RECENT.lock().expect("a panic ends the process").make_contiguous()).into_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_latest_whole_lines_are_kept() {
        (0..20_000).for_each(|number| remember(format!("line {number}\n").as_bytes()));
        let log = recent_log();
        assert!((MAX_BYTES - 100..=MAX_BYTES).contains(&log.len()) && log.ends_with("Z line 19999\n"));
        assert!(log.lines().all(|line| humantime::parse_rfc3339(line.split(' ').next().unwrap()).is_ok()));
    }
}
