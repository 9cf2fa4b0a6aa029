//! Records end to end, each behind its length. A commit and a chunk of the journal hold them so.

use paddock_store_api::OpenError;

pub(super) fn push(packed: &mut Vec<u8>, record: &[u8]) {
    postcard::to_io(&record.len(), &mut *packed).expect("encoding into memory cannot fail");
    packed.extend_from_slice(record);
}

pub(super) fn split(mut packed: &[u8]) -> Result<Vec<&[u8]>, OpenError> {
    let mut records = Vec::new();
    while !packed.is_empty() {
        let (record, rest) = postcard::take_from_bytes(packed).map_err(|_| OpenError::Inconsistent)?;
        records.push(record);
        packed = rest;
    }
    Ok(records)
}
