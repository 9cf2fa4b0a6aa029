use paddock_nbd::{Query, Refusal, Security, Violation};

use crate::client::*;

const ACK: u32 = 1;
const ERROR: u32 = 1 << 31;

#[test]
fn an_unknown_or_malformed_option_is_refused_and_the_next_is_still_understood() {
    let mut handshake = greeted(Security::Plain, 3);
    assert_eq!(ask(&mut handshake, 999, b"anything"), Ok(None));
    assert_eq!(ask(&mut handshake, 7, &counted(b"no count follows")), Ok(None));
    assert_eq!(ask(&mut handshake, 3, b""), Ok(Some(Query::List)));
    handshake.list(["web-1"]);

    let replies = option_replies(&mut handshake);
    assert_eq!(replies.iter().map(|reply| reply.0).collect::<Vec<_>>(), [ERROR | 1, ERROR | 3, 2, ACK]);
    assert_eq!(replies[2].1, counted(b"web-1"));
}

#[test]
fn info_gives_the_size_and_a_minimum_block_of_one_byte() {
    let mut handshake = greeted(Security::Plain, 3);
    assert_eq!(ask(&mut handshake, 6, &named("web-1")), Ok(Some(Query::Describe("web-1".into()))));
    handshake.describe(DISK);

    let export = vec![0, 0, 0, 0, 0, 2, 0, 0, 0, 0, 0b1000, 0b0110_1101];
    let block_sizes = vec![0, 3, 0, 0, 0, 1, 0, 0, 0x10, 0, 2, 0, 0, 0];
    assert_eq!(option_replies(&mut handshake), [(3, export), (3, block_sizes), (ACK, vec![])]);
}

#[test]
fn a_refusal_carries_its_message_and_the_client_may_try_again() {
    let mut handshake = greeted(Security::Plain, 3);
    ask(&mut handshake, 7, &named("web-1")).unwrap();
    handshake.refuse(Refusal::Denied("in use by g2".into())).unwrap();
    assert_eq!(option_replies(&mut handshake), [(ERROR | 2, b"in use by g2".to_vec())]);
    assert_eq!(ask(&mut handshake, 7, &named("web-2")), Ok(Some(Query::Open("web-2".into()))));
}

#[test]
fn an_old_client_gets_its_padding_unless_it_opts_out() {
    for (flags, length) in [(1, 134), (3, 10)] {
        let mut handshake = greeted(Security::Plain, flags);
        assert_eq!(ask(&mut handshake, 1, b"web-1"), Ok(Some(Query::Open("web-1".into()))));
        let reply = received(&mut handshake.open("web-1", DISK).0);
        assert_eq!((reply.len(), &reply[..8]), (length, &DISK.size.to_be_bytes()[..]));
    }
}

#[test]
fn block_status_is_granted_only_for_the_export_it_was_chosen_for() {
    for (opened, granted) in [("web-1", 1), ("web-2", 0)] {
        let mut handshake = greeted(Security::Plain, 3);
        ask(&mut handshake, 8, b"").unwrap();
        ask(&mut handshake, 10, &context_query("web-1", "base:allocation")).unwrap();
        ask(&mut handshake, 7, &named(opened)).unwrap();
        let (mut transmission, _) = handshake.open(opened, DISK);
        assert_eq!(commands(&mut transmission, &request(BLOCK_STATUS, 0, 1, 0, 4096)).len(), granted);
    }
}

#[test]
fn nothing_is_revealed_before_tls_where_it_is_required() {
    let mut handshake = greeted(Security::TlsRequired, 3);
    for (code, body) in [(3, vec![]), (6, named("web-1")), (7, named("web-1")), (8, vec![])] {
        assert_eq!(ask(&mut handshake, code, &body), Ok(None));
        assert_eq!(option_replies(&mut handshake)[0].0, ERROR | 5);
    }
    assert_eq!(ask(&mut handshake, 5, b""), Ok(Some(Query::StartTls)));
    assert_eq!(ask(&mut handshake, 3, b""), Ok(Some(Query::List)));

    let old_way = ask(&mut greeted(Security::TlsRequired, 3), 1, b"web-1");
    assert!(matches!(old_way, Err(Violation::Refused(_))));
}

#[test]
fn text_smuggled_in_behind_starttls_ends_the_connection() {
    let mut handshake = greeted(Security::TlsRequired, 3);
    handshake.receive(&[option(5, b""), option(7, &named("web-1"))].concat());
    assert_eq!(handshake.poll(), Err(Violation::TextAfterStartTls));
}

#[test]
fn a_huge_option_is_refused_before_it_arrives() {
    let mut handshake = greeted(Security::Plain, 3);
    handshake.receive(b"IHAVEOPT\0\0\0\x07\xff\xff\xff\xff");
    assert_eq!(handshake.poll(), Err(Violation::OptionTooLong(u32::MAX)));
}
