//! A refusal as it is sent. Replies are positional, but an entry with an added field needs the numbered encoding.

use std::sync::Arc;

use paddock_membership::Entry;
use paddock_types::encoding::{decode, encode, has_added};
use serde::{Deserialize, Serialize};

use crate::{Refusal, WireError};

#[derive(Serialize, Deserialize)]
pub(crate) enum EncodedRefusal {
    Stale(Vec<Arc<Entry>>),
    NotServing,
    NotReady,
    Full,
    Invalid,
    Corrupt,
    /// Only a log of format 4 has such entries, so no earlier program gets this.
    StaleNumbered(Vec<u8>),
}

impl From<Refusal> for EncodedRefusal {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Stale(entries) if has_added(&entries) => Self::StaleNumbered(encode(&entries)),
            Refusal::Stale(entries) => Self::Stale(entries),
            Refusal::NotServing => Self::NotServing,
            Refusal::NotReady => Self::NotReady,
            Refusal::Full => Self::Full,
            Refusal::Invalid => Self::Invalid,
            Refusal::Corrupt => Self::Corrupt,
        }
    }
}

impl TryFrom<EncodedRefusal> for Refusal {
    type Error = WireError;

    fn try_from(encoded: EncodedRefusal) -> Result<Self, WireError> {
        Ok(match encoded {
            EncodedRefusal::Stale(entries) => Self::Stale(entries),
            EncodedRefusal::StaleNumbered(bytes) => Self::Stale(decode(&bytes).ok_or(WireError::Malformed)?),
            EncodedRefusal::NotServing => Self::NotServing,
            EncodedRefusal::NotReady => Self::NotReady,
            EncodedRefusal::Full => Self::Full,
            EncodedRefusal::Invalid => Self::Invalid,
            EncodedRefusal::Corrupt => Self::Corrupt,
        })
    }
}

#[cfg(test)]
mod tests {
    use paddock_membership::{
        GatewayProcess, Key, KeyReport, KeyStep, OwnerEvent, Proposal, ProposalId, Session, Step,
    };
    use paddock_types::{DiskId, GatewayId, Position};

    use super::*;

    #[test]
    fn a_refusal_brings_an_entry_whole_whether_or_not_that_has_an_added_field() {
        for runs_guest in [false, true] {
            let report = KeyReport {
                disk: DiskId(1),
                snapshot: None,
                by: GatewayProcess { gateway: GatewayId::of("g1"), session: Session(1) },
                replaces: Position(1),
                serial: 1,
                steps: vec![KeyStep { runs_guest, ..KeyStep::new(Key::Shared, Step::Connect, Vec::new()) }],
                is_unwritten: false,
            };
            let proposals = vec![Proposal { id: ProposalId(1), event: OwnerEvent::Report(report).into() }];
            let refusal = Refusal::Stale(vec![Arc::new(Entry { position: Position(2), term: 1, proposals })]);

            let bytes = postcard::to_stdvec(&refusal).unwrap();

            assert_eq!(postcard::from_bytes(&bytes), Ok(refusal));
            assert_eq!(bytes[0] == 0, !runs_guest, "an earlier program reads only the first variant");
        }
    }
}
