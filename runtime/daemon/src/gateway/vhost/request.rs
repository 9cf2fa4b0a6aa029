//! One virtio-blk request, read from a guest's memory and answered there.
//!
//! The guest can change that memory at any time, so data is copied out once and nothing is trusted twice.

use std::io::{self, ErrorKind, Read, Write};

use paddock_gateway::{Export, Io, IoError, Outcome};
use paddock_nbd::{Demand, MAX_PAYLOAD_BYTES};
use virtio_bindings::virtio_blk::*;
use virtio_queue::{DescriptorChain, Reader, Writer};
use vm_memory::{GuestAddress, Le32, Le64};

use super::{Memory, VhostError};

pub(super) const SECTOR_BYTES: u64 = 512;
/// The most that one request may discard or zero: 1 GiB.
pub(super) const MAX_ZERO_SECTORS: u32 = 1 << 21;

pub(super) struct Request {
    chain: DescriptorChain<Memory>,
}

/// What a request asks for.
#[derive(Clone, Copy, Debug)]
pub(super) enum Wish {
    Read {
        offset: u64,
        length: u32,
    },
    Write {
        offset: u64,
        length: u32,
    },
    Zero {
        offset: u64,
        length: u32,
    },
    Serial,
    /// Needs nothing done but this status.
    Settled(u32),
}

impl Request {
    pub(super) fn new(chain: DescriptorChain<Memory>) -> Self {
        Self { chain }
    }

    pub(super) fn head(&self) -> u16 {
        self.chain.head_index()
    }

    /// Where its answer goes.
    pub(super) fn writable(&self) -> impl Iterator<Item = (GuestAddress, u32)> {
        // Lazily, because this is needed only during a migration.
        let descriptors = std::iter::once(self).flat_map(|request| request.chain.clone().writable());
        descriptors.map(|descriptor| (descriptor.addr(), descriptor.len()))
    }

    pub(super) fn wish(&self, export: Export) -> Result<Wish, VhostError> {
        let mut reader = self.reader()?;
        let (kind, sector) = read_header(&mut reader)?;
        let place = |sector: u64, bytes: u64, limit: u64| {
            let offset = sector.checked_mul(SECTOR_BYTES)?;
            let fits = (1..=limit).contains(&bytes) && offset.checked_add(bytes)? <= export.size;
            Some((offset, u32::try_from(bytes).ok().filter(|_| fits)?))
        };
        let data = |bytes: usize| place(sector, bytes as u64, MAX_PAYLOAD_BYTES.into());
        let wish = match kind {
            VIRTIO_BLK_T_IN => {
                let bytes = self.writers()?.0.available_bytes();
                data(bytes).map(|(offset, length)| Wish::Read { offset, length })
            }
            VIRTIO_BLK_T_OUT => {
                data(reader.available_bytes()).map(|(offset, length)| Wish::Write { offset, length })
            }
            VIRTIO_BLK_T_DISCARD | VIRTIO_BLK_T_WRITE_ZEROES => {
                let (sector, sectors) =
                    (reader.read_obj::<Le64>()?.to_native(), reader.read_obj::<Le32>()?.to_native());
                let only_range = reader.available_bytes() == size_of::<Le32>();
                let range = place(
                    sector,
                    u64::from(sectors) * SECTOR_BYTES,
                    u64::from(MAX_ZERO_SECTORS) * SECTOR_BYTES,
                );
                range.filter(|_| only_range).map(|(offset, length)| Wish::Zero { offset, length })
            }
            // Every write is durable when it is answered.
            VIRTIO_BLK_T_FLUSH => Some(Wish::Settled(VIRTIO_BLK_S_OK)),
            VIRTIO_BLK_T_GET_ID => Some(Wish::Serial),
            _ => Some(Wish::Settled(VIRTIO_BLK_S_UNSUPP)),
        };
        Ok(wish.unwrap_or(Wish::Settled(VIRTIO_BLK_S_IOERR)))
    }

    pub(super) fn write(&self, offset: u64, length: u32) -> Result<Io, VhostError> {
        let mut reader = self.reader()?;
        read_header(&mut reader)?;
        let mut data = vec![0; length as usize];
        reader.read_exact(&mut data)?;
        Ok(Io::Write { offset, data: data.into() })
    }

    /// This and the other answers return how many bytes they wrote into the guest.
    pub(super) fn answer(&self, result: Result<Outcome, IoError>) -> Result<u32, VhostError> {
        match result {
            Ok(Outcome::Data(pieces)) => self.answer_with(VIRTIO_BLK_S_OK, &pieces),
            Ok(_) => self.settle(VIRTIO_BLK_S_OK),
            Err(_) => self.settle(VIRTIO_BLK_S_IOERR),
        }
    }

    pub(super) fn answer_serial(&self, name: &str) -> Result<u32, VhostError> {
        let serial: Vec<u8> =
            name.bytes().chain(std::iter::repeat(0)).take(VIRTIO_BLK_ID_BYTES as usize).collect();
        self.answer_with(VIRTIO_BLK_S_OK, &[serial])
    }

    pub(super) fn settle(&self, status: u32) -> Result<u32, VhostError> {
        self.answer_with::<&[u8]>(status, &[])
    }

    fn answer_with<P: AsRef<[u8]>>(&self, status: u32, pieces: &[P]) -> Result<u32, VhostError> {
        let (mut data, mut last_byte) = self.writers()?;
        pieces.iter().try_for_each(|piece| data.write_all(piece.as_ref()))?;
        last_byte.write_all(&status.to_le_bytes()[..1])?;
        Ok(u32::try_from(data.bytes_written() + 1).expect("payloads are bounded"))
    }

    fn reader(&self) -> Result<Reader<'_>, VhostError> {
        Ok(self.chain.clone().reader(self.chain.memory())?)
    }

    /// The room for data, and the byte after it that takes the status.
    fn writers(&self) -> Result<(Writer<'_>, Writer<'_>), VhostError> {
        let mut data = self.chain.clone().writer(self.chain.memory())?;
        let end = data.available_bytes().checked_sub(1).ok_or(io::Error::from(ErrorKind::WriteZero))?;
        let status = data.split_at(end)?;
        Ok((data, status))
    }
}

impl Wish {
    pub(super) fn demand(self) -> Demand {
        match self {
            Self::Read { length, .. } | Self::Write { length, .. } => Demand::of_data(length),
            Self::Zero { length, .. } => Demand::of_stamps(length),
            Self::Serial | Self::Settled(_) => Demand::NOTHING,
        }
    }
}

fn read_header(reader: &mut Reader) -> io::Result<(u32, u64)> {
    let (kind, _priority, sector): (Le32, Le32, Le64) =
        (reader.read_obj()?, reader.read_obj()?, reader.read_obj()?);
    Ok((kind.into(), sector.into()))
}
