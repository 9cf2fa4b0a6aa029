//! A full backup or a diff with sound checksums around any records, which is then perhaps damaged or cut short.
//!
//! One that the reader accepts must be whole, and must be one that can be restored to its end.

use paddock_diff::{Changes, Full, Header, MAX_RECORD_BYTES, Reader, Record, Writer};
use paddock_types::{BLOCK_BYTES, is_plain_name};

use crate::Reached;
use crate::input::Input;
use crate::values::Dictionary;

pub const MILESTONES: &[&str] = &["a change is accepted", "a damaged diff is refused"];

pub fn run(bytes: &[u8]) -> Reached {
    let (input, mut reached) = (&mut Input(bytes), Reached::new());
    let Some(header) = Dictionary::default().generate::<Header>(input) else { return reached };
    let mut file = Vec::new();
    let mut writer = Writer::new(&mut file, header.clone()).expect("it writes to memory");
    let mut ends_early = false;
    for _ in 0..input.below(4) {
        let unit = if input.one_in(8) { 1 } else { BLOCK_BYTES };
        let offset = input.integer::<u64>().wrapping_mul(unit as u64);
        let data = &vec![input.byte(); input.below(3) * unit];
        let record = match input.byte() {
            0..120 => Record::Data { offset, data },
            120..240 => Record::Zeroes { offset, length: input.integer() },
            240..248 => Record::Full(Full {
                source: "vm".into(),
                snapshot: None,
                size: offset,
                settings: None,
                may_have_lost_data: false,
            }),
            248.. => Record::End,
        };
        ends_early |= matches!(record, Record::End);
        writer.push(&record).expect("it writes to memory");
    }
    writer.finish().expect("it writes to memory");
    let sound = changes(&file);
    if ends_early {
        // Cutting this file short could leave a whole diff.
        assert_eq!(sound, None, "the records after a diff's end were ignored");
        return reached;
    }
    reached.extend(sound.as_ref().filter(|changes| !changes.is_empty()).map(|_| "a change is accepted"));

    let at = input.below(file.len().min(1 << 16));
    if input.one_in(2) {
        file.truncate(at);
    } else {
        file[at] ^= input.byte();
    }
    match changes(&file) {
        None => _ = reached.insert("a damaged diff is refused"),
        damaged => assert_eq!(damaged, sound, "a damaged diff was taken for another"),
    }
    reached
}

/// `None` if the diff is refused.
fn changes(file: &[u8]) -> Option<Vec<String>> {
    let (mut reader, mut changes, mut ranges) = (Reader::new(file).ok()?, Vec::new(), Vec::new());
    while let Some(change) = reader.next_change().ok()? {
        ranges.push(change.range());
        changes.push(format!("{change:?}"));
    }
    let header = reader.header();
    assert!(
        header.snapshot().is_none_or(is_plain_name),
        "the snapshot that ends the diff cannot be taken: {header:?}"
    );
    for range in ranges {
        assert!(!range.is_empty() && range.end <= header.size(), "{range:?} is not part of {header:?}");
        assert!(range.end - range.start <= MAX_RECORD_BYTES.into(), "{range:?} is too long for one request");
    }
    Some(changes)
}
