//! The cluster's epochs in an operator's words, for the web page.

use std::time::SystemTime;

use paddock_daemon::Handle;
use paddock_membership::EpochRecord;
use serde::Serialize;

/// How each part of an epoch's cause ends, and what becomes of it. `{}` stands for its start, which is a list of names.
/// The steps of copying have no names, so that a run of them can be told as one event.
const WORDS: &[(&str, &str, Tone)] = &[
    (" said goodbye", "{} shut down", Tone::Warning),
    (" fell silent", "{} stopped answering", Tone::Warning),
    (" rejoined", "{} came back", Tone::Busy),
    (" rejoined with data missing", "{} came back with data missing", Tone::Stalled),
    (" caught up", "{} caught up", Tone::Ok),
    (" joined", "{} joined", Tone::Ok),
    (" verified", "{} proved complete", Tone::Ok),
    (" ran out of grace", "{} stayed away too long, so the copies are made anew", Tone::Stalled),
    (" hung", "{} hung", Tone::Warning),
    (" failed", "{} failed", Tone::Warning),
    (" went missing", "{} went missing", Tone::Warning),
    (" cut off", "{} lost touch with the other hosts", Tone::Warning),
    (" behind a broken link", "{} lost touch with some hosts", Tone::Warning),
    (" back in touch", "{} got back in touch", Tone::Ok),
    (" accepted as lost", "An operator gave up the data of {}", Tone::Stalled),
    (" taken without its third seat", "Two copies were trusted without the third in {}", Tone::Warning),
    (" levelling opened", COVERING, Tone::Busy),
    (" levellings opened", COVERING, Tone::Busy),
    (" levelled", COVERING, Tone::Busy),
    (" got a stand-in", COVERING, Tone::Busy),
    (" opened", COPYING, Tone::Busy),
    (" began a second pass", COPYING, Tone::Busy),
    (" handed over", COPYING, Tone::Busy),
    (" called off", COPYING, Tone::Busy),
];
const COVERING: &str = "Other drives took over from absent or reserved ones";
const COPYING: &str = "Copies moved to their drives";
/// Steps of copying that are closer than this are one event.
const RUN_SECONDS: u64 = 120;

#[derive(Debug, PartialEq, Eq, Serialize)]
pub(crate) struct Event {
    text: String,
    tone: Tone,
    /// The hosts and drives that it names.
    names: Vec<String>,
    /// When it began and ended, in seconds since 1970. `None` if no running node has seen that.
    times: Option<[u64; 2]>,
    /// The first that it is part of.
    epoch: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Tone {
    Ok,
    Busy,
    Warning,
    Stalled,
}

/// The newest first. Those without a time are taken for recent.
pub(super) fn since(time: u64, handle: &Handle, epochs: &[EpochRecord]) -> Vec<Event> {
    let seconds =
        |time: SystemTime| time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
    let events =
        tell(epochs.iter().map(|it| (it.epoch.0, &*it.cause, handle.time_of(it.epoch).map(seconds))));
    events.into_iter().rev().take_while(|it| it.times.is_none_or(|[_, end]| end >= time)).collect()
}

fn tell<'a>(epochs: impl Iterator<Item = (u64, &'a str, Option<u64>)>) -> Vec<Event> {
    let mut events = Vec::<Event>::new();
    for (epoch, cause, time) in epochs {
        for part in cause.split("; ") {
            let known =
                WORDS.iter().find_map(|&(end, words, tone)| Some((part.strip_suffix(end)?, words, tone)));
            let (start, words, tone) = known.unwrap_or((part, "{}", Tone::Busy));
            let is_step = !words.contains("{}");
            let is_near =
                |it: &&mut Event| it.times.zip(time).is_none_or(|([_, end], now)| now < end + RUN_SECONDS);
            let mut run = events
                .iter_mut()
                .rev()
                .take_while(|it| it.names.is_empty() || it.tone == Tone::Ok)
                .filter(is_near);
            if let Some(earlier) = run.find(|it| is_step && it.text == words) {
                earlier.times = time.map(|now| [earlier.times.map_or(now, |it| it[0]), now]);
                continue;
            }
            let names = start.split([' ', ',']).filter(|it| !is_step && !it.is_empty()).map(String::from);
            let (text, times) = (words.replace("{}", start), time.map(|it| [it; 2]));
            events.push(Event { text, tone, names: names.collect(), times, epoch });
        }
    }
    events
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reboot_is_told_without_the_steps_of_its_copying() {
        let causes = [
            "16 levellings opened",
            "16 slots got a stand-in",
            "n1 and n2 said goodbye",
            "n1 and n2 rejoined; 8 fills opened",
            "n1 caught up; 8 fills began a second pass",
            "8 slots handed over",
            "n2 changed zone",
        ];

        let events = tell((1..).zip(causes).map(|(epoch, cause)| (epoch, cause, Some(epoch))));

        let told = Vec::from_iter(events.iter().map(|it| (&*it.text, it.times.unwrap())));
        let expected = [
            (COVERING, [1, 2]),
            ("n1 and n2 shut down", [3, 3]),
            ("n1 and n2 came back", [4, 4]),
            (COPYING, [4, 6]),
            ("n1 caught up", [5, 5]),
            ("n2 changed zone", [7, 7]),
        ];
        assert_eq!(told, expected);
    }
}
