//! Builds what a client sends, and takes apart what it gets.

use bytes::{Buf, BufMut};
use paddock_nbd::{
    Command, Export, Handshake, Map, Query, Security, Step, Tag, Terms, Transmission, Violation,
};

pub(crate) const DISK: Export = Export { size: 1 << 33, read_only: false };
pub(crate) const SIMPLE: Terms = Terms { export: DISK, structured_replies: false, block_status: None };
pub(crate) const STRUCTURED: Terms =
    Terms { export: DISK, structured_replies: true, block_status: Some(Map::Allocation) };

pub(crate) const READ: u16 = 0;
pub(crate) const WRITE: u16 = 1;
pub(crate) const DISC: u16 = 2;
pub(crate) const FLUSH: u16 = 3;
pub(crate) const TRIM: u16 = 4;
pub(crate) const WRITE_ZEROES: u16 = 6;
pub(crate) const BLOCK_STATUS: u16 = 7;

/// A handshake whose greeting was read, and answered with these flags.
pub(crate) fn greeted(security: Security, flags: u32) -> Handshake {
    let mut handshake = Handshake::new(security);
    assert_eq!(handshake.unsent(), b"NBDMAGICIHAVEOPT\0\x03");
    handshake.sent(18);
    handshake.receive(&flags.to_be_bytes());
    handshake
}

pub(crate) fn option(code: u32, body: &[u8]) -> Vec<u8> {
    [b"IHAVEOPT", &code.to_be_bytes()[..], &counted(body)].concat()
}

pub(crate) fn ask(handshake: &mut Handshake, code: u32, body: &[u8]) -> Result<Option<Query>, Violation> {
    handshake.receive(&option(code, body));
    handshake.poll()
}

pub(crate) fn counted(bytes: &[u8]) -> Vec<u8> {
    [&u32::try_from(bytes.len()).unwrap().to_be_bytes(), bytes].concat()
}

/// The body of INFO and GO.
pub(crate) fn named(name: &str) -> Vec<u8> {
    [counted(name.as_bytes()), vec![0, 0]].concat()
}

pub(crate) fn context_query(name: &str, query: &str) -> Vec<u8> {
    [counted(name.as_bytes()), vec![0, 0, 0, 1], counted(query.as_bytes())].concat()
}

/// The kind and body of each option reply that is waiting.
pub(crate) fn option_replies(handshake: &mut Handshake) -> Vec<(u32, Vec<u8>)> {
    let (mut bytes, mut replies) = (handshake.unsent(), Vec::new());
    while !bytes.is_empty() {
        assert_eq!(bytes.get_u64(), 0x3e889045565a9);
        let (_option, kind, length) = (bytes.get_u32(), bytes.get_u32(), bytes.get_u32());
        replies.push((kind, bytes.copy_to_bytes(length as usize).to_vec()));
    }
    handshake.sent(handshake.unsent().len());
    replies
}

pub(crate) fn request(kind: u16, flags: u16, cookie: u64, offset: u64, length: u32) -> Vec<u8> {
    let mut bytes = Vec::new();
    bytes.put_u32(0x25609513);
    bytes.put_u16(flags);
    bytes.put_u16(kind);
    bytes.put_u64(cookie);
    bytes.put_u64(offset);
    bytes.put_u32(length);
    bytes
}

pub(crate) fn commands(transmission: &mut Transmission, mut input: &[u8]) -> Vec<(Tag, Command)> {
    let mut commands = Vec::new();
    while let Step::Command(tag, command) = transmission.decode(&mut input, |_| true).unwrap() {
        commands.push((tag, command));
    }
    commands
}

pub(crate) fn received(transmission: &mut Transmission) -> Vec<u8> {
    let bytes = transmission.unsent().collect::<Vec<_>>().concat();
    transmission.sent(bytes.len());
    bytes
}

pub(crate) fn simple_reply(errno: u32, cookie: u64) -> Vec<u8> {
    [&0x67446698_u32.to_be_bytes()[..], &errno.to_be_bytes(), &cookie.to_be_bytes()].concat()
}

pub(crate) fn last_chunk(kind: u16, cookie: u64, body: &[u8]) -> Vec<u8> {
    [&0x668e33ef_u32.to_be_bytes()[..], &[0, 1], &kind.to_be_bytes(), &cookie.to_be_bytes(), &counted(body)]
        .concat()
}
