//! The record of the main load's guests: which client has which disk open, what each has requested, and whether the
//! answers were right.

mod sector;

use std::collections::BTreeMap;
use std::ops::Range;

use paddock_gateway::{ClientId, Extent, Io, IoError, Outcome};
use paddock_membership::Key;
use paddock_types::{DiskId, Epoch, Generation, Time};

pub(crate) use self::sector::Sectors;
pub use self::sector::Value;
use crate::check::{History, Rank, Violation};
use crate::host::{Admission, HostId};
use crate::world::process_key;

pub(crate) struct Guests {
    pub(crate) sectors: Sectors,
    pub(crate) clients: BTreeMap<ClientId, Client>,
    /// The operations that have not been answered, by tag.
    pub(crate) pending: BTreeMap<u64, Operation>,
    /// The history of every sector that was ever read or written.
    pub(crate) histories: BTreeMap<(DiskId, u64), History>,
    /// The next unused number. Clients and operations draw from the same sequence.
    pub(crate) next_tag: u64,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Client {
    pub(crate) host: HostId,
    pub(crate) disk: DiskId,
    pub(crate) key: Key,
    /// `None` until the disk is open.
    pub(crate) admission: Option<Admission>,
}

#[derive(Clone, Debug)]
pub(crate) struct Operation {
    pub(crate) client: ClientId,
    pub(crate) host: HostId,
    pub(crate) disk: DiskId,
    pub(crate) kind: Kind,
    pub(crate) sectors: Range<u64>,
    pub(crate) admission: Admission,
    /// The cluster's newest epoch when the operation began.
    pub(crate) epoch: Epoch,
    pub(crate) began: Time,
    pub(crate) rank: Rank,
    /// For a read, each sector's [`History::floor`] when the read began.
    floors: Vec<Rank>,
    /// Where the request begins, which may be before its `sectors`.
    pub(crate) offset: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Read,
    Write,
    Zero,
    Status,
    /// Only stories ask for these, and judge the answer themselves.
    Changes(Generation),
}

impl Guests {
    pub(crate) fn new(sectors: Sectors) -> Self {
        Self {
            sectors,
            clients: BTreeMap::new(),
            pending: BTreeMap::new(),
            histories: BTreeMap::new(),
            next_tag: 1,
        }
    }

    pub(crate) fn open(&mut self, host: HostId, disk: DiskId, key: Option<Key>) -> ClientId {
        let client = ClientId(self.draw_tag());
        let key = key.unwrap_or(process_key(client.0));
        self.clients.insert(client, Client { host, disk, key, admission: None });
        client
    }

    /// Records the start of an operation, and returns its tag and what to ask of the gateway.
    pub(crate) fn begin(
        &mut self,
        client: ClientId,
        kind: Kind,
        (first, sectors): (u64, Range<u64>),
        epoch: Epoch,
        began: Time,
    ) -> (u64, Io) {
        let Client { host, disk, admission, .. } = self.clients[&client];
        let tag = self.draw_tag();
        let admission = admission.expect("the disk is open");
        let rank = Rank { generation: admission.seen_at, tag };
        let mut floors = Vec::new();
        for sector in sectors.clone() {
            let history = self.histories.entry((disk, sector)).or_default();
            match kind {
                Kind::Read | Kind::Status => floors.push(history.floor()),
                Kind::Write => history.begin_write(rank, Value::Tagged(tag)),
                Kind::Changes(_) => {}
                Kind::Zero => history.begin_write(rank, Value::Zero),
            }
        }
        let offset = self.sectors.offset(first);
        let length = self.sectors.bytes(&(first..sectors.end)).try_into().expect("operations are small");
        let io = match kind {
            Kind::Read => Io::Read { offset, length },
            Kind::Write => Io::Write { offset, data: self.sectors.encode(sectors.clone(), tag).into() },
            Kind::Zero => Io::Zero { offset, length },
            Kind::Status => Io::Status { offset, length, horizon: length },
            Kind::Changes(since) => Io::Changes { offset, length, horizon: length, since },
        };
        self.pending.insert(
            tag,
            Operation { client, host, disk, kind, sectors, admission, epoch, began, rank, floors, offset },
        );
        (tag, io)
    }

    /// Judges an answer. Returns the operation, and the values if it read any.
    pub(crate) fn finish(
        &mut self,
        tag: u64,
        result: &Result<Outcome, IoError>,
    ) -> Result<(Operation, Vec<Value>), Violation> {
        let operation = self.pending.remove(&tag).ok_or(Violation::WrongAnswer { tag })?;
        let Operation { disk, rank, .. } = operation;
        let seen: Vec<_> = match (operation.kind, result) {
            (Kind::Read, Ok(Outcome::Data(parts))) => {
                let data = parts.concat();
                if data.len() != self.sectors.bytes(&operation.sectors) {
                    return Err(Violation::WrongAnswer { tag });
                }
                self.sectors.decode(operation.sectors.clone(), &data).collect()
            }
            (Kind::Status, Ok(Outcome::Extents(extents))) => self.zeroes(&operation, extents),
            (Kind::Changes(_), Ok(Outcome::Extents(extents))) => {
                let unchanged = vec![Value::Zero; self.zeroes(&operation, extents).len()];
                return Ok((operation, unchanged));
            }
            (Kind::Read | Kind::Status | Kind::Changes(_), Err(_)) => Vec::new(),
            (Kind::Write | Kind::Zero, Ok(Outcome::Done) | Err(_)) => {
                for (&(_, sector), history) in self.histories.range_mut(keys(disk, &operation.sectors)) {
                    match result {
                        Ok(_) => {
                            history.acknowledge(rank).map_err(|anomaly| anomaly.at(disk, sector, tag))?
                        }
                        Err(_) => history.fail(rank, self.next_tag),
                    }
                }
                Vec::new()
            }
            _ => return Err(Violation::WrongAnswer { tag }),
        };
        for &(sector, value) in &seen {
            let floor =
                operation.floors[usize::try_from(sector - operation.sectors.start).expect("it is small")];
            let history = self.histories.get_mut(&(disk, sector)).expect("it was made as the read began");
            history.read(rank, floor, value).map_err(|anomaly| anomaly.at(disk, sector, tag))?;
        }
        Ok((operation, seen.into_iter().map(|(_, value)| value).collect()))
    }

    /// Forgets the clients of a host whose process has ended, and returns them. Their unanswered writes stay in
    /// progress for ever, because each may or may not have taken effect.
    pub(crate) fn lose_host(&mut self, host: HostId) -> Vec<(ClientId, Client)> {
        self.pending.retain(|_, operation| operation.host != host);
        self.clients.extract_if(.., |_, client| client.host == host).collect()
    }

    /// The sectors that lie in extents of zeroes. Block status counts as a read that returned zeroes for those.
    fn zeroes(&self, operation: &Operation, extents: &[Extent]) -> Vec<(u64, Value)> {
        let (sectors, mut start) = (&operation.sectors, operation.offset);
        let mut zeroes = Vec::new();
        for extent in extents {
            let end = start + u64::from(extent.length);
            let overlaps =
                |&sector: &u64| self.sectors.offset(sector) < end && start < self.sectors.offset(sector + 1);
            if extent.zero {
                zeroes.extend(sectors.clone().filter(overlaps).map(|sector| (sector, Value::Zero)));
            }
            start = end;
        }
        zeroes
    }

    fn draw_tag(&mut self) -> u64 {
        self.next_tag += 1;
        self.next_tag - 1
    }
}

/// The keys of these sectors in [`Guests::histories`].
pub(crate) fn keys(disk: DiskId, sectors: &Range<u64>) -> Range<(DiskId, u64)> {
    (disk, sectors.start)..(disk, sectors.end)
}
