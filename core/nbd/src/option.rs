//! The options that a client sends during the handshake, decoded.

use bytes::Buf;

use crate::numbers::{allocation, dirty_bitmap, opt};

/// The protocol's limit on any string.
pub(crate) const MAX_STRING_BYTES: usize = 4096;

#[derive(Debug)]
pub(crate) enum ClientOption {
    ExportName(String),
    Abort,
    List,
    StartTls,
    Info(String),
    Go(String),
    StructuredReply,
    ListContexts(ContextSearch),
    SetContexts { name: String, context: Option<String> },
    Unknown,
}

/// Asks which metadata contexts of an export can be chosen.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ContextSearch {
    pub export: String,
    queries: Vec<String>,
}

impl ContextSearch {
    /// A query that ends in a colon stands for every name that begins with it, and no query for all names.
    pub(crate) fn covers(&self, context: &str) -> bool {
        let covers =
            |query: &String| query == context || (query.ends_with(':') && context.starts_with(query));
        self.queries.is_empty() || self.queries.iter().any(covers)
    }
}

impl ClientOption {
    /// `None` if the body is not what an option with this code carries.
    pub(crate) fn decode(code: u32, mut body: &[u8]) -> Option<Self> {
        let body = &mut body;
        let option = match code {
            opt::EXPORT_NAME => return text(body).map(Self::ExportName),
            opt::ABORT => return Some(Self::Abort),
            opt::LIST => Self::List,
            opt::STARTTLS => Self::StartTls,
            opt::INFO => Self::Info(name_before_info_requests(body)?),
            opt::GO => Self::Go(name_before_info_requests(body)?),
            opt::STRUCTURED_REPLY => Self::StructuredReply,
            opt::LIST_META_CONTEXT => {
                Self::ListContexts(ContextSearch { export: string(body)?, queries: strings(body)? })
            }
            opt::SET_META_CONTEXT => {
                let (name, queries) = (string(body)?, strings(body)?);
                let changes = queries.iter().find(|query| query.starts_with(dirty_bitmap::PREFIX));
                let context = changes.or(queries.iter().find(|&query| query == allocation::NAME)).cloned();
                Self::SetContexts { name, context }
            }
            _ => return Some(Self::Unknown),
        };
        body.is_empty().then_some(option)
    }
}

/// Decodes the body of `INFO` or `GO`. The client's information requests are skipped, since the server sends the
/// same information whatever is asked for.
fn name_before_info_requests(body: &mut &[u8]) -> Option<String> {
    let name = string(body)?;
    let info_requests = body.try_get_u16().ok()?;
    body.split_off(..usize::from(info_requests) * size_of::<u16>())?;
    Some(name)
}

fn strings(body: &mut &[u8]) -> Option<Vec<String>> {
    (0..body.try_get_u32().ok()?).map(|_| string(body)).collect()
}

fn string(body: &mut &[u8]) -> Option<String> {
    let length = body.try_get_u32().ok()?;
    text(body.split_off(..length as usize)?)
}

fn text(bytes: &[u8]) -> Option<String> {
    str::from_utf8(bytes).ok().filter(|text| text.len() <= MAX_STRING_BYTES).map(str::to_owned)
}
