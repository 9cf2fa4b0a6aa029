//! Parsing and printing of sizes, times, addresses, names and tables, for all commands.

use paddock_admin_types::DEFAULT_POOL;
use std::net::SocketAddr;
use std::time::{Duration, SystemTime};

pub(crate) use paddock_membership::words::{count, list};
pub(crate) use paddock_units::{parse_capacity, parse_size, size};

pub(crate) const DEFAULT_PORT: u16 = 7400;

pub(crate) fn parse_address(text: &str) -> Result<SocketAddr, &'static str> {
    let address = text.parse().or_else(|_| text.parse().map(|ip| SocketAddr::new(ip, DEFAULT_PORT)));
    address.map_err(|_| "give an IP address, such as 10.0.0.1 or 10.0.0.1:7400")
}

/// The library reads `5M` as five months, but somebody who has just typed `50G` means minutes.
pub(crate) fn parse_time(text: &str) -> Result<Duration, String> {
    if text.contains('M') {
        return Err("write minutes as in 5m, and months as in 5months".to_owned());
    }
    humantime::parse_duration(text).map_err(|error| error.to_string())
}

pub(crate) fn parse_lease(text: &str) -> Result<Duration, String> {
    let lease = parse_time(text)?;
    let is_workable = (Duration::from_millis(100)..=Duration::from_secs(3600)).contains(&lease);
    if is_workable { Ok(lease) } else { Err("give a time from 100ms to 1h".to_owned()) }
}

/// Unlike `paddock init`, a development cluster accepts a grace period that is shorter than its lease, so
/// that tests need not wait.
pub(crate) fn parse_grace(text: &str) -> Result<Duration, String> {
    let grace = parse_time(text)?;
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
    let rows = Vec::from_iter(std::iter::once(header.map(String::from)).chain(rows));
    let width_of =
        |cell: &String| if cell.is_ascii() { cell.len() } else { console::measure_text_width(cell) };
    let widths: [usize; COLUMNS] =
        std::array::from_fn(|column| rows.iter().map(|row| width_of(&row[column])).max().unwrap_or_default());
    // A list has a column for the pool only if that says anything.
    let is_idle = |column: usize| {
        column > 0 && header[column] == "POOL" && rows[1..].iter().all(|row| row[column] == DEFAULT_POOL)
    };
    let columns = Vec::from_iter((0..COLUMNS).filter(|&column| !is_idle(column)));
    let mut table = String::new();
    for row in &rows {
        for (cell, width) in columns.iter().map(|&column| (&row[column], widths[column])) {
            table.push_str(cell);
            table.extend(std::iter::repeat_n(' ', width - width_of(cell) + 2));
        }
        table.truncate(table.trim_end_matches(' ').len());
        table.push('\n');
    }
    table.pop();
    table
}

#[cfg(test)]
mod tests {
    fn parse(line: &str) -> Result<clap::ArgMatches, clap::Error> {
        crate::definition().try_get_matches_from(format!("paddock {line}").split(' '))
    }

    #[test]
    fn a_table_s_columns_line_up_whatever_the_script() {
        let rows = [["数据", "é", ""], ["a", "", "x"]].map(|row| row.map(String::from));
        assert_eq!(super::table(["A", "BB", "C"], rows), "A     BB  C\n数据  é\na         x");
    }

    #[test]
    fn a_mistaken_unit_or_address_is_refused_with_the_right_form() {
        for (line, advice) in [
            ("recovery grace 20M", "minutes as in 5m"),
            ("gateway hold 5M", "minutes as in 5m"),
            ("token create --expires 30M", "minutes as in 5m"),
            ("init --address 10.0.0.1 --capacity 500", "only 500 B"),
            ("drive add n1 /dev/sdb --capacity 4000", "such as 500G"),
            ("init --address host1", "give an IP address"),
        ] {
            assert!(parse(line).unwrap_err().to_string().contains(advice), "{line}");
        }
    }

    #[test]
    fn the_spellings_of_other_tools_are_understood() {
        for line in [
            "trash keep 2months",
            "recovery cap none",
            "disk delete web-1",
            "disk resize web-1 80G",
            "disk limit web-1 --iops 3000",
            "credential renew node.pem --issuer 10.0.0.1",
        ] {
            parse(line).unwrap();
        }
    }
}
