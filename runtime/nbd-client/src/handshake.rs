//! The fixed newstyle handshake: a list of options, one at a time, of which the last opens the export.

use bytes::Buf;

use crate::buffer::Buffer;
use crate::{Error, Export};

const GREETING_BYTES: usize = 18;
const GREETING: &[u8; 16] = b"NBDMAGICIHAVEOPT";
const FIXED_NEWSTYLE: u32 = 1;
const OPTION_GO: u32 = 7;
const OPTION_STRUCTURED_REPLY: u32 = 8;
const OPTION_SET_META_CONTEXT: u32 = 10;
const REPLY_MAGIC: u64 = 0x3_e889_0455_65a9;
const REPLY_HEAD_BYTES: usize = 20;
const MAX_REPLY_BYTES: usize = 64 << 10;
const REPLY_ACK: u32 = 1;
const REPLY_INFO: u32 = 3;
const REPLY_META_CONTEXT: u32 = 4;

pub(crate) struct Handshake {
    /// The options that are not yet acknowledged, with their data. The last is the one under way.
    options: Vec<(u32, Vec<u8>)>,
    greeted: bool,
    export: Option<Export>,
}

impl Handshake {
    /// For a connection with simple replies.
    pub(crate) fn new(name: &str) -> Self {
        let go = [length_prefixed(name), vec![0, 0]].concat();
        Self { options: vec![(OPTION_GO, go)], greeted: false, export: None }
    }

    /// For a connection that asks for block status in one context, which takes structured replies.
    pub(crate) fn with_context(name: &str, context: &str) -> Self {
        let mut handshake = Self::new(name);
        let contexts = [length_prefixed(name), vec![0, 0, 0, 1], length_prefixed(context)].concat();
        handshake.options.extend([(OPTION_SET_META_CONTEXT, contexts), (OPTION_STRUCTURED_REPLY, vec![])]);
        handshake
    }

    /// Where to read to. A gateway takes a peer for a proxy if that reads beyond the greeting before it has answered.
    pub(crate) fn room_in<'a>(&self, incoming: &'a mut Buffer, length: usize) -> &'a mut [u8] {
        let received = incoming.bytes().len();
        let room = incoming.spare_capacity(length);
        if self.greeted { room } else { &mut room[..GREETING_BYTES - received] }
    }

    /// Goes as far as `incoming` allows. Returns the export once the server has opened it.
    pub(crate) fn advance(
        &mut self,
        incoming: &mut Buffer,
        outgoing: &mut Buffer,
    ) -> Result<Option<Export>, Error> {
        if !self.greeted {
            let Some(greeting) = incoming.bytes().first_chunk::<GREETING_BYTES>() else { return Ok(None) };
            if !greeting.starts_with(GREETING) || greeting[17] & 1 == 0 {
                return Err(Error::Protocol("its greeting is not fixed newstyle"));
            }
            incoming.consume(GREETING_BYTES);
            self.greeted = true;
            outgoing.push(&FIXED_NEWSTYLE.to_be_bytes());
            self.ask(outgoing);
        }
        while let Some(&(option, _)) = self.options.last() {
            let Some((reply, body)) = next_reply(incoming.bytes(), option)? else { return Ok(None) };
            match reply {
                REPLY_ACK => {
                    self.options.pop();
                    self.ask(outgoing);
                }
                REPLY_INFO => self.export = describe(body).or(self.export),
                REPLY_META_CONTEXT => {}
                _ => return Err(Error::Refused { reply, message: String::from_utf8_lossy(body).into() }),
            }
            incoming.consume(REPLY_HEAD_BYTES + body.len());
        }
        self.export.map(Some).ok_or(Error::Protocol("it gave no export size"))
    }

    fn ask(&self, outgoing: &mut Buffer) {
        if let Some((option, data)) = self.options.last() {
            outgoing.push(&[b"IHAVEOPT", &option.to_be_bytes()[..], &length_prefixed(data)].concat());
        }
    }
}

fn length_prefixed(bytes: impl AsRef<[u8]>) -> Vec<u8> {
    let length = u32::try_from(bytes.as_ref().len()).expect("names are short");
    [&length.to_be_bytes(), bytes.as_ref()].concat()
}

fn next_reply(bytes: &[u8], asked: u32) -> Result<Option<(u32, &[u8])>, Error> {
    let Some((mut head, rest)) = bytes.split_at_checked(REPLY_HEAD_BYTES) else { return Ok(None) };
    let (magic, option, reply) = (head.get_u64(), head.get_u32(), head.get_u32());
    let length = head.get_u32() as usize;
    if magic != REPLY_MAGIC || option != asked || length > MAX_REPLY_BYTES {
        return Err(Error::Protocol("an option reply is malformed"));
    }
    Ok(rest.get(..length).map(|body| (reply, body)))
}

/// Reads `NBD_INFO_EXPORT`, and skips any other information.
fn describe(mut body: &[u8]) -> Option<Export> {
    if body.len() != 12 || body.get_u16() != 0 {
        return None;
    }
    let (size, flags) = (body.get_u64(), body.get_u16());
    let has = |bit: u16| flags & (1 << bit) != 0;
    Some(Export {
        size,
        read_only: has(1),
        can_force_unit_access: has(3),
        can_zero: has(6),
        can_share: has(8),
    })
}
