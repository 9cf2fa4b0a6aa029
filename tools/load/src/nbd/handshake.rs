//! The fixed newstyle handshake, with one option: `NBD_OPT_GO`.

use bytes::Buf;

use super::buffer::Buffer;
use super::{Error, Export};

pub(super) const GREETING: &[u8; 16] = b"NBDMAGICIHAVEOPT";
pub(super) const FIXED_NEWSTYLE: u32 = 1;
pub(super) const OPTION_GO: u32 = 7;
const REPLY_MAGIC: u64 = 0x3_e889_0455_65a9;
pub(super) const REPLY_HEAD_BYTES: usize = 20;
pub(super) const MAX_REPLY_BYTES: usize = 64 << 10;
pub(super) const REPLY_ACK: u32 = 1;
const REPLY_INFO: u32 = 3;

pub(super) struct Handshake {
    name: String,
    greeted: bool,
    export: Option<Export>,
}

impl Handshake {
    pub(super) fn new(name: &str) -> Self {
        Self { name: name.to_owned(), greeted: false, export: None }
    }

    /// Goes as far as `inbox` allows. Returns the export once the server has opened it.
    pub(super) fn advance(
        &mut self,
        inbox: &mut Buffer,
        outbox: &mut Buffer,
    ) -> Result<Option<Export>, Error> {
        if !self.greeted {
            let Some(greeting) = inbox.bytes().first_chunk::<18>() else { return Ok(None) };
            if !greeting.starts_with(GREETING) || greeting[17] & 1 == 0 {
                return Err(Error::Protocol("its greeting is not fixed newstyle"));
            }
            inbox.consume(18);
            self.greeted = true;
            self.ask_for_export(outbox);
        }
        while let Some((reply, body)) = next_reply(inbox.bytes())? {
            let length = REPLY_HEAD_BYTES + body.len();
            match reply {
                REPLY_ACK if self.export.is_none() => return Err(Error::Protocol("it gave no export size")),
                REPLY_ACK => {}
                REPLY_INFO => self.export = describe(body).or(self.export),
                _ => return Err(Error::Refused { reply, message: String::from_utf8_lossy(body).into() }),
            }
            inbox.consume(length);
            if reply == REPLY_ACK {
                return Ok(self.export);
            }
        }
        Ok(None)
    }

    fn ask_for_export(&self, outbox: &mut Buffer) {
        let name_bytes = u32::try_from(self.name.len()).expect("an export's name is short");
        outbox.push(&FIXED_NEWSTYLE.to_be_bytes());
        outbox.push(b"IHAVEOPT");
        outbox.push(&OPTION_GO.to_be_bytes());
        outbox.push(&(name_bytes + 6).to_be_bytes());
        outbox.push(&name_bytes.to_be_bytes());
        outbox.push(self.name.as_bytes());
        outbox.push(&0u16.to_be_bytes());
    }
}

fn next_reply(bytes: &[u8]) -> Result<Option<(u32, &[u8])>, Error> {
    let Some((mut head, rest)) = bytes.split_at_checked(REPLY_HEAD_BYTES) else { return Ok(None) };
    let (magic, option, reply) = (head.get_u64(), head.get_u32(), head.get_u32());
    let length = head.get_u32() as usize;
    if magic != REPLY_MAGIC || option != OPTION_GO || length > MAX_REPLY_BYTES {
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
    Some(Export { size, read_only: has(1), can_force_unit_access: has(3), can_zero: has(6) })
}
