//! A store on a real file, in the smallest event loop that can drive it.

use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

use bytes::Bytes;
use mio::{Events, Poll, Token};
use paddock_device::{Backend, Driver};
use paddock_page_store::{Encryption, Keys, Settings, Store};
use paddock_store_api::{BlockStore, Done, Identity, Op, OpError};
use paddock_types::{
    BlockRange, Blocks, Content, Generation, NodeId, ObjectId, ReserveAccess, Stamp, StoreId, Time, Version,
};

pub(crate) struct Loop {
    pub(crate) driver: Driver,
    pub(crate) store: Store,
    opened: Instant,
    poll: Poll,
    events: Events,
}

pub(crate) fn settings(capacity_bytes: u64) -> Settings {
    let identity = Identity { cluster: 1, drive: NodeId(1).drive(1) };
    Settings {
        encryption: Some(Encryption::PREDICTABLE),
        ..Settings::new(identity, StoreId(1), Keys::PREDICTABLE, capacity_bytes)
    }
}

/// Zeroes the blocks if there is no data.
pub(crate) fn write(object: ObjectId, range: BlockRange, sequence: u64, data: Bytes) -> Op {
    let content = if data.is_empty() { Content::Zero } else { Content::Data };
    let version = Version { content, ..Version::untagged(Stamp { generation: Generation(1), sequence }) };
    Op::Write {
        object,
        blocks: Blocks::uniform(range, version, data),
        reserve_access: ReserveAccess::Ordinary,
    }
}

impl Loop {
    pub(crate) fn open(path: &Path, settings: Settings, backend: Option<Backend>) -> Self {
        let (driver, store) = Driver::open_with(path, settings, backend).unwrap();
        let poll = Poll::new().unwrap();
        driver.register(poll.registry(), Token(0)).unwrap();
        Self { driver, store, opened: Instant::now(), poll, events: Events::with_capacity(4) }
    }

    /// Passes on what has finished. If nothing has, it sleeps until the device wakes it.
    pub(crate) fn turn(&mut self, timeout: Duration, mut finished: impl FnMut(u64, Done)) {
        self.try_turn(timeout, |token, result| finished(token, result.unwrap())).unwrap();
    }

    /// As [`Self::turn`], where the device or an operation may fail.
    pub(crate) fn try_turn(
        &mut self,
        timeout: Duration,
        mut finished: impl FnMut(u64, Result<Done, OpError>),
    ) -> io::Result<()> {
        self.store.expire(Time::ZERO + self.opened.elapsed());
        while self.driver.drive(&mut self.store)? {}
        let had_results = self.store.has_done();
        while let Some((token, result)) = self.store.poll_done() {
            finished(token, result);
        }
        let has_more = self.driver.drive_background(&mut self.store)? || self.driver.has_finished();
        if !(had_results || has_more || self.store.has_done()) {
            match self.poll.poll(&mut self.events, Some(timeout)) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                result => result?,
            }
        }
        Ok(())
    }
}
