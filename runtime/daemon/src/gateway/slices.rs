//! A large request, sent one slice at a time so that a small one never waits behind all of it.

use std::mem;

use bytes::Bytes;
use paddock_gateway::{Io, Outcome};
use smallvec::SmallVec;

/// Slices end at multiples of this, so no block is shared by two.
const SLICE_BYTES: u32 = 64 << 10;

#[derive(Debug)]
pub(super) struct Slices {
    rest: Option<Io>,
    read: SmallVec<[Bytes; 1]>,
}

impl Slices {
    /// Returns the first slice, and what remains if that is not all.
    pub(super) fn of(io: Io) -> (Io, Option<Box<Self>>) {
        let (first, rest) = cut(io);
        (first, rest.map(|rest| Box::new(Self { rest: Some(rest), read: SmallVec::new() })))
    }

    /// Returns the next slice. After the last, `outcome` has become that of the whole request.
    pub(super) fn after(&mut self, outcome: &mut Outcome) -> Option<Io> {
        if let Outcome::Data(pieces) = outcome {
            self.read.append(pieces);
            if self.rest.is_none() {
                *pieces = mem::take(&mut self.read);
            }
        }
        let next;
        (next, self.rest) = cut(self.rest.take()?);
        Some(next)
    }
}

fn cut(io: Io) -> (Io, Option<Io>) {
    let first_of =
        |offset: u64| SLICE_BYTES - u32::try_from(offset % u64::from(SLICE_BYTES)).expect("it is less");
    match io {
        Io::Read { offset, length } if length > SLICE_BYTES => {
            let first = first_of(offset);
            let rest = Io::Read { offset: offset + u64::from(first), length: length - first };
            (Io::Read { offset, length: first }, Some(rest))
        }
        Io::Write { offset, mut data } if data.len() > SLICE_BYTES as usize => {
            let first = first_of(offset);
            let rest = Io::Write { offset: offset + u64::from(first), data: data.split_off(first as usize) };
            (Io::Write { offset, data }, Some(rest))
        }
        small => (small, None),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs the request against a disk in memory. Returns its outcome, and how many slices it took.
    fn run(disk: &mut [u8], io: Io) -> (Outcome, usize) {
        let (mut slice, mut slices) = Slices::of(io);
        for count in 1.. {
            let mut outcome = match slice {
                Io::Read { offset, length } => {
                    let data = &disk[offset.try_into().unwrap()..][..length as usize];
                    Outcome::Data([Bytes::copy_from_slice(data)].into())
                }
                Io::Write { offset, data } => {
                    disk[offset.try_into().unwrap()..][..data.len()].copy_from_slice(&data);
                    Outcome::Done
                }
                other => panic!("{other:?}"),
            };
            let Some(next) = slices.as_mut().and_then(|slices| slices.after(&mut outcome)) else {
                return (outcome, count);
            };
            slice = next;
        }
        unreachable!()
    }

    #[test]
    fn a_request_in_slices_does_what_it_would_have_done_whole() {
        let data: Vec<u8> = (0..=250).cycle().take(3 * SLICE_BYTES as usize).collect();
        let mut disk = vec![0; 4 * SLICE_BYTES as usize];
        assert_eq!(run(&mut disk, Io::Write { offset: 100, data: data.clone().into() }), (Outcome::Done, 4));
        assert!(disk[100..][..data.len()] == data);

        let (Outcome::Data(pieces), 4) = run(&mut disk, Io::Read { offset: 100, length: 3 * SLICE_BYTES })
        else {
            panic!()
        };
        assert!(pieces.concat() == data);
    }
}
