//! Lists, counts and the order of names, as a person would write them.

use std::fmt::Display;
use std::time::Duration;

/// "n1", "n1 and n2", "n1, n2, n3 and 27 more".
pub fn list(names: &[String]) -> String {
    match names {
        [] => String::new(),
        [only] => only.clone(),
        [first @ .., last] if names.len() <= 4 => format!("{} and {last}", first.join(", ")),
        _ => format!("{} and {} more", names[..3].join(", "), names.len() - 3),
    }
}

/// "1 slot", "2 slots".
pub fn count(number: usize, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

/// "45s", "9m 30s", "2h 5m".
pub fn span(span: Duration) -> String {
    match span.as_secs() {
        seconds @ ..60 => format!("{seconds}s"),
        seconds @ ..3600 => format!("{}m {}s", seconds / 60, seconds % 60),
        seconds => format!("{}h {}m", seconds / 3600, seconds / 60 % 60),
    }
}

/// A key by which n9 sorts before n10.
pub fn natural(name: &str) -> (usize, &str) {
    (name.len(), name)
}

/// The text of a command, with this option if it has a value.
pub fn with_option(text: String, option: &str, value: Option<impl Display>) -> String {
    match value {
        Some(value) => format!("{text} {option} {value}"),
        None => text,
    }
}

/// An option that takes no value, to append to the text of a command.
pub fn flag(option: &str, is_set: bool) -> String {
    if is_set { format!(" {option}") } else { String::new() }
}
