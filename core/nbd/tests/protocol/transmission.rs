use bytes::Bytes;
use paddock_nbd::{Answer, Command, Export, Extent, Failure, Step, Terms, Transmission};
use paddock_types::RequestCost;

use crate::client::*;

#[test]
fn replies_leave_in_the_order_of_completion_and_data_is_not_copied() {
    let mut transmission = Transmission::new(STRUCTURED);
    let input = [request(READ, 0, 1, 5, 3), request(WRITE, 1, 2, 9, 2), b"hi".to_vec()].concat();
    let [(read, _), (write, command)] = commands(&mut transmission, &input).try_into().unwrap();
    assert_eq!(command, Command::Write { offset: 9, data: Bytes::from_static(b"hi") });

    let data = Bytes::from(b"abc".to_vec());
    assert_eq!(transmission.complete(write, Ok(Answer::Done)), None);
    assert_eq!(transmission.complete(read, Ok(Answer::Data([data.clone()].into()))), None);
    assert!(transmission.unsent().any(|piece| piece.as_ptr() == data.as_ptr()));
    assert_eq!(
        received(&mut transmission),
        [simple_reply(0, 2), last_chunk(1, 1, b"\0\0\0\0\0\0\0\x05abc")].concat()
    );
    assert!(transmission.is_idle());
}

#[test]
fn each_bad_request_gets_its_error_code_and_the_stream_goes_on() {
    let read_only = Terms { export: Export { read_only: true, ..DISK }, ..SIMPLE };
    let cases = [
        (SIMPLE, READ, 0, DISK.size - 1, 2, 22),
        (SIMPLE, READ, 0, u64::MAX, 2, 22),
        (SIMPLE, READ, 0, 0, (32 << 20) + 1, 22),
        (SIMPLE, WRITE, 0, 0, (32 << 20) + 1, 22),
        (SIMPLE, READ, 0, 0, 0, 22),
        (SIMPLE, TRIM, 0, DISK.size, 1, 22),
        (SIMPLE, WRITE, 0, DISK.size - 1, 2, 28),
        (SIMPLE, WRITE_ZEROES, 0, DISK.size, 1, 28),
        (SIMPLE, WRITE, 1 << 9, 0, 2, 22),
        (SIMPLE, WRITE_ZEROES, 0b10010, 0, 1, 95),
        (SIMPLE, BLOCK_STATUS, 0, 0, 1, 22),
        (SIMPLE, 77, 0, 0, 1, 22),
        (read_only, WRITE, 0, 0, 2, 1),
        (read_only, TRIM, 0, 0, 2, 1),
    ];
    for (terms, kind, flags, offset, length, errno) in cases {
        let mut transmission = Transmission::new(terms);
        let payload = vec![0; if kind == WRITE { length as usize } else { 0 }];
        let input = [request(kind, flags, 1, offset, length), payload, request(FLUSH, 0, 2, 0, 0)].concat();
        assert_eq!(commands(&mut transmission, &input), []);
        let expected = [simple_reply(errno, 1), simple_reply(0, 2)].concat();
        assert_eq!(received(&mut transmission), expected, "command {kind} at {offset}+{length}");
    }
}

#[test]
fn a_structured_error_says_what_went_wrong() {
    let mut transmission = Transmission::new(STRUCTURED);
    let (tag, _) = commands(&mut transmission, &request(READ, 0, 1, 0, 1)).remove(0);
    assert_eq!(transmission.complete(tag, Err(Failure::Damaged)), None);
    let body = b"\0\0\0\x05\0\x20every copy of a block is damaged";
    assert_eq!(received(&mut transmission), last_chunk(0x8001, 1, body));
}

#[test]
fn a_client_that_wants_one_extent_gets_the_longest_that_is_true() {
    let mut transmission = Transmission::new(STRUCTURED);
    let (tag, _) = commands(&mut transmission, &request(BLOCK_STATUS, 8, 1, 0, 7)).remove(0);
    let extents = [(1, true), (2, true), (3, false), (1, true)].map(|(length, zero)| Extent { length, zero });
    assert_eq!(transmission.complete(tag, Ok(Answer::Extents(extents.into()))), None);
    assert_eq!(received(&mut transmission), last_chunk(5, 1, &[0, 0, 0, 1, 0, 0, 0, 3, 0, 0, 0, 3]));
}

#[test]
fn zeroing_without_a_hole_writes_zeroes_piece_by_piece_and_answers_once() {
    let mut transmission = Transmission::new(SIMPLE);
    let (tag, first) = commands(&mut transmission, &request(WRITE_ZEROES, 2, 1, 7, 9 << 20)).remove(0);
    let (mut next, mut end) = (Some(first), 7);
    while let Some(Command::Write { offset, data }) = next {
        assert!(offset == end && data.iter().all(|&byte| byte == 0));
        assert_eq!(received(&mut transmission), []);
        end += data.len() as u64;
        next = transmission.complete(tag, Ok(Answer::Done));
    }
    assert_eq!((end, received(&mut transmission)), (7 + (9 << 20), simple_reply(0, 1)));
}

#[test]
fn a_long_zeroing_is_cut_only_between_blocks() {
    let mut transmission = Transmission::new(SIMPLE);
    let (tag, _) = commands(&mut transmission, &request(WRITE_ZEROES, 2, 1, 512, 9 << 20)).remove(0);
    let mut cuts = Vec::new();
    while let Some(Command::Write { offset, .. }) = transmission.complete(tag, Ok(Answer::Done)) {
        cuts.push(offset);
    }
    assert_eq!(cuts, [4 << 20, 8 << 20]);
}

#[test]
fn a_write_takes_nothing_until_it_is_admitted() {
    let mut transmission = Transmission::new(SIMPLE);
    let bytes = [request(WRITE, 0, 1, 0, 4), b"data".to_vec()].concat();
    let mut input = &bytes[..];
    assert_eq!(transmission.decode(&mut input, |_| false), Ok(Step::Deferred));
    assert_eq!((input, transmission.payload().is_some()), (&b"data"[..], false));
    assert!(matches!(transmission.decode(&mut input, |_| true), Ok(Step::Command(..))));
}

#[test]
fn a_huge_write_takes_no_memory() {
    let mut transmission = Transmission::new(SIMPLE);
    let bytes = [request(WRITE, 0, 1, 0, u32::MAX), vec![1; 4096]].concat();
    let step = transmission.decode(&mut &bytes[..], |cost| cost == RequestCost::NO_IO);
    assert_eq!((step, transmission.payload().is_some()), (Ok(Step::NeedsInput), false));
}

#[test]
fn requests_before_a_goodbye_are_served_and_those_after_it_are_not() {
    let input = [request(TRIM, 0, 1, 0, 1), request(DISC, 0, 2, 0, 0), request(TRIM, 0, 3, 1, 1)].concat();
    let mut transmission = Transmission::new(SIMPLE);
    assert_eq!(commands(&mut transmission, &input).len(), 1);
    assert!(!transmission.is_idle());
}
