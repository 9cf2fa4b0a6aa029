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
    /// `matches` says whether the queries cover `base:allocation`.
    ListContexts {
        matches: bool,
    },
    SetContexts {
        name: String,
        context: Option<String>,
    },
    Unknown,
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
                let (_, queries) = (string(body)?, strings(body)?);
                let covers = |query: &String| query == allocation::NAME || query == allocation::NAMESPACE;
                Self::ListContexts { matches: queries.is_empty() || queries.iter().any(covers) }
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
