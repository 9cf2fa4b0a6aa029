//! Parsing and printing of sizes, times, names and tables, for all commands.

use std::time::{Duration, SystemTime};

use comfy_table::{Table, presets};
pub(crate) use paddock_membership::words::{count, list};
pub(crate) use paddock_units::{parse_size, size};

pub(crate) fn parse_lease(text: &str) -> Result<Duration, String> {
    let lease = humantime::parse_duration(text).map_err(|error| error.to_string())?;
    let is_workable = (Duration::from_millis(100)..=Duration::from_secs(3600)).contains(&lease);
    if is_workable { Ok(lease) } else { Err("give a time from 100ms to 1h".to_owned()) }
}

/// Unlike `paddock init`, a development cluster accepts a grace period that is shorter than its lease, so
/// that tests need not wait.
pub(crate) fn parse_grace(text: &str) -> Result<Duration, String> {
    let grace = humantime::parse_duration(text).map_err(|error| error.to_string())?;
    if grace.is_zero() { Err("give a time above zero".to_owned()) } else { Ok(grace) }
}

pub(crate) fn parse_name(text: &str) -> Result<String, &'static str> {
    let advice = "use 1 to 128 letters, digits, '.', '_' or '-', starting with a letter or digit";
    paddock_types::is_plain_name(text).then(|| text.to_owned()).ok_or(advice)
}

pub(crate) fn used(bytes: Option<u64>) -> String {
    bytes.map_or("unknown".to_owned(), size)
}

pub(crate) fn seconds(seconds: u64) -> String {
    paddock_membership::words::span(Duration::from_secs(seconds))
}

/// In UTC. A host's clock can be set to anything, so this stops at the last date that has a format.
pub(crate) fn date(seconds_since_1970: u64) -> String {
    const END_OF_9999: u64 = 253_402_300_799;
    let time = SystemTime::UNIX_EPOCH + Duration::from_secs(seconds_since_1970.min(END_OF_9999));
    humantime::format_rfc3339_seconds(time).to_string()
}

pub(crate) fn table<const COLUMNS: usize>(
    header: [&str; COLUMNS],
    rows: impl IntoIterator<Item = [String; COLUMNS]>,
) -> String {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_header(header).add_rows(rows);
    for column in table.column_iter_mut() {
        column.set_padding((0, 2));
    }
    table.trim_fmt()
}
