//! NBD's "fixed newstyle" handshake, in which the client sends options and the server answers each.
//!
//! Where TLS is required, nothing is revealed before TLS has started, not even the names of the exports.

use bytes::{Buf, BufMut, BytesMut};

use crate::numbers::{
    CONTEXT_ID, allocation, dirty_bitmap, export_flag, handshake_flag, info, magic, opt, rep,
};
use crate::option::{ClientOption, ContextSearch, MAX_STRING_BYTES};
use crate::{Export, MAX_PAYLOAD_BYTES, Map, Terms, Transmission, Violation};

const OPTION_HEADER_BYTES: usize = 16;
const MAX_OPTION_BYTES: u32 = 16 << 10;
const PREFERRED_BLOCK_BYTES: u32 = 4096;
/// What follows the answer to `EXPORT_NAME`, unless the client opted out.
const OLD_PADDING_BYTES: usize = 124;

/// One connection, from the greeting until it has opened an export.
///
/// Send [`unsent`](Self::unsent), pass what arrives to [`receive`](Self::receive), and call
/// [`poll`](Self::poll). Each [`Query`] must be answered before the next poll.
#[derive(Debug)]
pub struct Handshake {
    security: Security,
    input: BytesMut,
    output: BytesMut,
    /// `None` until the client has answered the greeting.
    client_flags: Option<u16>,
    /// The code of the option being answered.
    option: u32,
    structured_replies: bool,
    /// An export's name, and the metadata context that the client chose for that export.
    context: Option<(String, String)>,
}

/// Where a connection stands with TLS.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Security {
    Plain,
    TlsRequired,
    TlsStarted,
}

/// An option that the handshake cannot answer by itself, and so passes to its caller.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Query {
    /// Answer with [`Handshake::list`].
    List,
    /// Answer with [`Handshake::list_contexts`] or [`Handshake::refuse`].
    ListContexts(ContextSearch),
    /// Answer with [`Handshake::describe`] or [`Handshake::refuse`], and attach nothing.
    Describe(String),
    /// Answer with [`Handshake::open`] or [`Handshake::refuse`].
    Open(String),
    /// Send what is unsent in plain text, and everything after it over TLS.
    StartTls,
    /// Send what is unsent, and hang up.
    Abort,
}

/// Why a client cannot have an export. The client is shown the message.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("{0}")]
    NotFound(String),
    #[error("{0}")]
    Denied(String),
}

impl Handshake {
    pub fn new(security: Security) -> Self {
        let mut output = BytesMut::new();
        output.put_u64(magic::GREETING);
        output.put_u64(magic::OPTION);
        output.put_u16(handshake_flag::FIXED_NEWSTYLE | handshake_flag::NO_ZEROES);
        Self {
            security,
            input: BytesMut::new(),
            output,
            client_flags: None,
            option: 0,
            structured_replies: false,
            context: None,
        }
    }

    pub fn receive(&mut self, bytes: &[u8]) {
        self.input.put_slice(bytes);
    }

    pub fn unsent(&self) -> &[u8] {
        &self.output
    }

    pub fn sent(&mut self, bytes: usize) {
        self.output.advance(bytes);
        if self.output.is_empty() {
            // A list of every disk may have left a large buffer behind.
            self.output = BytesMut::new();
        }
    }

    /// Answers the options that have arrived, up to the first that the caller must answer.
    pub fn poll(&mut self) -> Result<Option<Query>, Violation> {
        while let Some(body) = self.next_option()? {
            if let Some(query) = self.handle_option(ClientOption::decode(self.option, &body))? {
                return Ok(Some(query));
            }
        }
        Ok(None)
    }

    pub fn list<'a>(&mut self, names: impl IntoIterator<Item = &'a str>) {
        for name in names {
            self.reply(rep::SERVER, &[&length_of(&[name.as_bytes()]).to_be_bytes(), name.as_bytes()]);
        }
        self.reply(rep::ACK, &[]);
    }

    /// `snapshots` are those since which the export can show its changes.
    pub fn list_contexts<'a>(
        &mut self,
        search: &ContextSearch,
        snapshots: impl IntoIterator<Item = &'a str>,
    ) {
        let bitmaps = snapshots.into_iter().map(|name| format!("{}{name}", dirty_bitmap::PREFIX));
        let contexts = [allocation::NAME.to_owned()].into_iter().chain(bitmaps);
        self.offer_contexts(0, contexts.filter(|context| search.covers(context)));
    }

    pub fn describe(&mut self, export: Export) {
        let (size, flags) = (export.size.to_be_bytes(), self.flags_of(export).to_be_bytes());
        self.reply(rep::INFO, &[&info::EXPORT.to_be_bytes(), &size, &flags]);
        let block_sizes = [1, PREFERRED_BLOCK_BYTES, MAX_PAYLOAD_BYTES].map(u32::to_be_bytes);
        self.reply(rep::INFO, &[&info::BLOCK_SIZE.to_be_bytes(), block_sizes.as_flattened()]);
        self.reply(rep::ACK, &[]);
    }

    /// The handshake goes on, so that the client may try another name. It fails if the client used the old
    /// `EXPORT_NAME` option, which has no error reply.
    pub fn refuse(&mut self, refusal: Refusal) -> Result<(), Violation> {
        match refusal {
            _ if self.option == opt::EXPORT_NAME => return Err(Violation::Refused(refusal)),
            Refusal::NotFound(message) => self.reject(rep::ERR_UNKNOWN, &message),
            Refusal::Denied(message) => self.reject(rep::ERR_POLICY, &message),
        }
        Ok(())
    }

    /// Whether the client has sent more than the option that awaits its answer.
    pub fn has_sent_ahead(&self) -> bool {
        !self.input.is_empty()
    }

    /// Ends the handshake. Also returns any bytes that the client has sent already, which the caller must
    /// pass to the transmission.
    pub fn open(mut self, name: &str, export: Export) -> (Transmission, Vec<u8>) {
        if self.option == opt::EXPORT_NAME {
            self.output.put_u64(export.size);
            self.output.put_u16(self.flags_of(export));
            if self.client_flags.is_some_and(|flags| flags & handshake_flag::NO_ZEROES == 0) {
                self.output.put_bytes(0, OLD_PADDING_BYTES);
            }
        } else {
            self.describe(export);
        }
        let map = if self.changes_since(name).is_some() { Map::Changes } else { Map::Allocation };
        let block_status = self.context_of(name).map(|_| map);
        let terms = Terms { export, structured_replies: self.structured_replies, block_status };
        (Transmission::after(&self.output, terms), self.input.to_vec())
    }

    /// The name of the dirty bitmap that the client chose for this export, if it chose one. Block status must then
    /// show the changes since the snapshot of that name.
    pub fn changes_since(&self, export: &str) -> Option<&str> {
        self.context_of(export)?.strip_prefix(dirty_bitmap::PREFIX)
    }

    /// Panics if the negotiated state is inconsistent.
    pub fn check_invariants(&self) {
        if self.context.is_some() {
            assert!(self.structured_replies, "block status cannot be sent without structured replies");
        }
        if self.structured_replies {
            assert!(self.client_flags.is_some(), "an option was accepted before the client's flags");
            assert_ne!(self.security, Security::TlsRequired, "an option was accepted before TLS had started");
        }
    }

    fn context_of(&self, export: &str) -> Option<&str> {
        self.context.as_ref().filter(|(name, _)| name == export).map(|(_, context)| context.as_str())
    }

    fn next_option(&mut self) -> Result<Option<BytesMut>, Violation> {
        if self.client_flags.is_none() {
            let Ok(flags) = self.input.try_get_u32() else { return Ok(None) };
            let known = |flags: &u16| flags & !handshake_flag::NO_ZEROES <= handshake_flag::FIXED_NEWSTYLE;
            self.client_flags =
                Some(u16::try_from(flags).ok().filter(known).ok_or(Violation::ClientFlags(flags))?);
        }
        let Some(mut header) = self.input.get(..OPTION_HEADER_BYTES) else { return Ok(None) };
        if header.get_u64() != magic::OPTION {
            return Err(Violation::Magic);
        }
        let (option, length) = (header.get_u32(), header.get_u32());
        if length > MAX_OPTION_BYTES {
            return Err(Violation::OptionTooLong(length));
        }
        if self.input.len() < OPTION_HEADER_BYTES + length as usize {
            return Ok(None);
        }
        self.option = option;
        self.input.advance(OPTION_HEADER_BYTES);
        Ok(Some(self.input.split_to(length as usize)))
    }

    fn handle_option(&mut self, option: Option<ClientOption>) -> Result<Option<Query>, Violation> {
        const USE_TLS: &str = "this address needs TLS with a client certificate: use an nbds:// URI";
        if self.option == opt::SET_META_CONTEXT {
            // The specification has even a failed choice replace the one before.
            self.context = None;
        }
        match option {
            Some(ClientOption::StartTls) => return self.start_tls(),
            Some(ClientOption::Abort) => {
                self.reply(rep::ACK, &[]);
                return Ok(Some(Query::Abort));
            }
            _ if self.security == Security::TlsRequired && self.option != opt::STARTTLS => {
                self.reject_or_hang_up(rep::ERR_TLS_REQD, USE_TLS)?;
            }
            None => self.reject_or_hang_up(rep::ERR_INVALID, "the option is malformed")?,
            Some(ClientOption::Unknown) => self.reject(rep::ERR_UNSUP, "the option is not supported"),
            Some(ClientOption::List) => return Ok(Some(Query::List)),
            Some(ClientOption::Info(name)) => return Ok(Some(Query::Describe(name))),
            Some(ClientOption::Go(name) | ClientOption::ExportName(name)) => {
                return Ok(Some(Query::Open(name)));
            }
            Some(ClientOption::StructuredReply) => {
                self.structured_replies = true;
                self.reply(rep::ACK, &[]);
            }
            Some(ClientOption::ListContexts(search)) => return Ok(Some(Query::ListContexts(search))),
            Some(ClientOption::SetContexts { .. }) if !self.structured_replies => {
                self.reject(rep::ERR_INVALID, "ask for structured replies first");
            }
            Some(ClientOption::SetContexts { name, context }) => {
                self.offer_contexts(CONTEXT_ID, context.clone());
                self.context = context.map(|context| (name, context));
            }
        }
        Ok(None)
    }

    fn start_tls(&mut self) -> Result<Option<Query>, Violation> {
        match self.security {
            Security::Plain => self.reject(rep::ERR_POLICY, "TLS is not set up on this address"),
            Security::TlsStarted => self.reject(rep::ERR_INVALID, "TLS has started already"),
            // Anyone on the network path could have injected these bytes, and after the TLS handshake they would
            // be taken for the authenticated client's.
            Security::TlsRequired if !self.input.is_empty() => return Err(Violation::TextAfterStartTls),
            Security::TlsRequired => {
                self.security = Security::TlsStarted;
                self.reply(rep::ACK, &[]);
                return Ok(Some(Query::StartTls));
            }
        }
        Ok(None)
    }

    fn offer_contexts(&mut self, id: u32, contexts: impl IntoIterator<Item = String>) {
        for context in contexts {
            self.reply(rep::META_CONTEXT, &[&id.to_be_bytes(), context.as_bytes()]);
        }
        self.reply(rep::ACK, &[]);
    }

    /// Several connections (`CAN_MULTI_CONN`) are offered only for reading. A writer could repeat a write on
    /// another of its connections, and nothing would tell the two copies from two writes.
    fn flags_of(&self, export: Export) -> u16 {
        use export_flag::*;
        let writing = SEND_FUA | SEND_TRIM | SEND_WRITE_ZEROES | SEND_FAST_ZERO;
        let access = if export.read_only { READ_ONLY | CAN_MULTI_CONN } else { writing };
        let whole_reads = if self.structured_replies { SEND_DF } else { 0 };
        HAS_FLAGS | SEND_FLUSH | access | whole_reads
    }

    fn reject_or_hang_up(&mut self, error: u32, message: &str) -> Result<(), Violation> {
        if self.option == opt::EXPORT_NAME {
            return Err(Violation::Refused(Refusal::Denied(message.to_owned())));
        }
        self.reject(error, message);
        Ok(())
    }

    fn reject(&mut self, error: u32, message: &str) {
        let end = (0..=MAX_STRING_BYTES).rfind(|&end| message.is_char_boundary(end)).unwrap_or(0);
        self.reply(error, &[&message.as_bytes()[..end]]);
    }

    fn reply(&mut self, kind: u32, parts: &[&[u8]]) {
        self.output.put_u64(magic::OPTION_REPLY);
        self.output.put_u32(self.option);
        self.output.put_u32(kind);
        self.output.put_u32(length_of(parts));
        for part in parts {
            self.output.put_slice(part);
        }
    }
}

fn length_of(parts: &[&[u8]]) -> u32 {
    parts.iter().map(|part| part.len()).sum::<usize>().try_into().expect("names and messages are short")
}
