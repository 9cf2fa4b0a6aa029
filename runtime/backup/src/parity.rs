//! Lets a point outlast the loss of one object in each *set* of 16.
//!
//! A set's parity is the exclusive or of its objects as they are stored, each after its length. So it is as long as the
//! longest of them, however well they compress, and needs no key. A rebuilt object counts only if it decrypts.

use std::ops::Range;

use paddock_admin_types::Problem;
use ring::digest::{SHA256, SHA256_OUTPUT_LEN, digest};

use crate::keys::Keys;
use crate::objects::{Stream, fetch};
use crate::store::{Remote, is_unknown};
use crate::{Backups, Result, damaged, in_parallel};

pub(crate) const SET_OBJECTS: u64 = 16;
const LENGTH_BYTES: usize = size_of::<u64>();
/// Each has an object in memory twice, and three times while it rebuilds one.
const READERS: usize = 4;

#[derive(Default)]
pub(crate) struct Parity(Vec<u8>);

/// An object that its set has given back.
pub(crate) struct Rebuilt {
    name: String,
    stored: Vec<u8>,
    /// What reading it gave.
    cause: Problem,
}

impl Parity {
    /// Adds an object, or takes out one that was added.
    pub(crate) fn toggle(&mut self, object: &[u8]) {
        self.0.resize(self.0.len().max(LENGTH_BYTES + object.len()), 0);
        let (length, data) = self.0.split_at_mut(LENGTH_BYTES);
        for (sum, bytes) in [(length, &(object.len() as u64).to_le_bytes()[..]), (data, object)] {
            for (sum, byte) in sum.iter_mut().zip(bytes) {
                *sum ^= byte;
            }
        }
    }

    /// It ends in a digest, so that its own rot shows before it is needed.
    pub(crate) fn into_stored(mut self) -> Vec<u8> {
        let digest = digest(&SHA256, &self.0);
        self.0.extend(digest.as_ref());
        self.0
    }

    fn from_stored(stored: &[u8]) -> Option<Self> {
        let (sum, expected) = stored.split_last_chunk::<SHA256_OUTPUT_LEN>()?;
        (digest(&SHA256, sum).as_ref() == expected).then(|| Self(sum.to_vec()))
    }

    /// The one object that has not been taken out.
    fn remainder(&self) -> Option<Vec<u8>> {
        let (length, data) = self.0.split_first_chunk()?;
        Some(data.get(..usize::try_from(u64::from_le_bytes(*length)).ok()?)?.to_vec())
    }
}

impl Stream {
    /// It has a folder of its own, since release 0.4.0 takes a further object beside the data for damage.
    pub(crate) fn parity_of(&self, set: u64) -> String {
        format!("{}/parity/{set:010}", self.folder)
    }

    fn objects_of(&self, set: u64) -> Range<u64> {
        set * SET_OBJECTS..self.objects.min((set + 1) * SET_OBJECTS)
    }
}

async fn read_parity(remote: &Remote, stream: &Stream, set: u64) -> Result<Parity> {
    let name = stream.parity_of(set);
    let stored = remote.get(&name, stream.most_stored_bytes() + LENGTH_BYTES + SHA256_OUTPUT_LEN).await?;
    Parity::from_stored(&stored).ok_or_else(|| damaged(name, "has been altered or cut short"))
}

/// Returns the contents of an object that could not be read. If its set has lost another one too, `cause` stands.
pub(crate) async fn rebuild(
    remote: &Remote,
    keys: &Keys,
    stream: &Stream,
    number: u64,
    cause: Problem,
) -> Result<(Vec<u8>, Rebuilt)> {
    let (name, set) = (stream.name_of(number), number / SET_OBJECTS);
    let attempt = async {
        let mut parity = read_parity(remote, stream, set).await?;
        for other in stream.objects_of(set).filter(|&it| it != number) {
            parity.toggle(&remote.get(&stream.name_of(other), stream.most_stored_bytes()).await?);
        }
        let stored = parity.remainder().ok_or_else(|| cause.clone())?;
        Ok((stream.unseal(keys, &name, &stored, Vec::new())?, stored))
    };
    match attempt.await {
        Ok((plain, stored)) => Ok((plain, Rebuilt { name, stored, cause })),
        // The point must not be marked as damaged while its parity may be whole.
        Err(problem) if is_unknown(&problem) => Err(problem),
        Err(_) => Err(cause),
    }
}

impl Backups<'_> {
    /// Otherwise rot would add up, until a set lacks two objects.
    pub(crate) fn put_back(&self, Rebuilt { name, stored, cause }: Rebuilt) -> Result<()> {
        let cause = cause.cause.unwrap_or(cause.message);
        self.watcher.remark(&format!("{name} has been rebuilt from its parity, since {cause}"));
        self.store.put(&name, stored)
    }

    /// Reads these objects, and the parity of each set that begins with one of them. Fails unless all are whole afterwards.
    pub(crate) fn mend(&self, stream: &Stream, objects: &[u64]) -> Result<()> {
        let mend = |&number: &u64| {
            let fetched = fetch(&self.store.remote, &self.keys, stream, number, Vec::new());
            self.store.runtime.block_on(fetched)?.1.map_or(Ok(()), |rebuilt| self.put_back(rebuilt))
        };
        in_parallel(objects, READERS, mend).into_iter().collect::<Result<()>>()?;
        self.mend_parity(stream, objects.iter().copied())
    }

    /// Writes the parity anew of each set that begins with one of these objects, unless it is whole.
    pub(crate) fn mend_parity(&self, stream: &Stream, objects: impl Iterator<Item = u64>) -> Result<()> {
        let firsts = objects.filter(|it| stream.has_parity && it % SET_OBJECTS == 0);
        let sets = Vec::from_iter(firsts.map(|it| it / SET_OBJECTS));
        let mend = |&set: &u64| {
            let Err(cause) = self.store.runtime.block_on(read_parity(&self.store.remote, stream, set)) else {
                return Ok(());
            };
            let mut parity = Parity::default();
            for number in stream.objects_of(set) {
                let name = stream.name_of(number);
                let stored = self.store.get(&name, stream.most_stored_bytes())?;
                stream.unseal(&self.keys, &name, &stored, Vec::new())?;
                parity.toggle(&stored);
            }
            let (name, cause) = (stream.parity_of(set), cause.cause.unwrap_or(cause.message));
            self.watcher.remark(&format!("{name} has been computed anew, since {cause}"));
            self.store.put(&name, parity.into_stored())
        };
        in_parallel(&sets, READERS, mend).into_iter().collect()
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::io::{Read, Write};

    use super::*;
    use crate::objects::tests::store;
    use crate::objects::{Download, Upload};

    fn read(backups: &Backups, stream: &Stream) -> std::io::Result<Vec<u8>> {
        let mut data = Vec::new();
        Download::new(backups, stream.clone(), 1000, &drop).read_to_end(&mut data).map(|_| data)
    }

    #[test]
    fn any_one_object_of_each_set_may_rot_or_go_and_is_put_back_but_two_give_no_data() {
        let (folder, backups) = store();
        // The objects compress differently, and the last set is short.
        let data = Vec::from_iter((0..3450_u32).map(|it| (it * it % (1 + it / 14)).to_le_bytes()[0]));
        let mut upload = Upload::new(&backups, "a".to_owned(), 100, true);
        upload.write_all(&data).unwrap();
        let (stream, _) = upload.finish().unwrap();
        let path = |name: String| folder.path().join("store").join(name);
        let names = (0..35).map(|it| stream.name_of(it)).chain((0..3).map(|it| stream.parity_of(it)));

        for (index, object) in names.map(path).enumerate() {
            let whole = fs::read(&object).unwrap();
            let mut flipped = whole.clone();
            flipped[index * 7 % whole.len()] ^= 1;
            for harm in [Some(flipped), Some(whole[..index].to_vec()), Some(whole.repeat(500)), None] {
                let spoil =
                    || harm.as_ref().map_or_else(|| fs::remove_file(&object), |it| fs::write(&object, it));
                spoil().unwrap();
                assert_eq!(read(&backups, &stream).unwrap(), data);
                _ = spoil();
                backups.mend(&stream, &Vec::from_iter(0..35)).unwrap();
                assert_eq!(fs::read(&object).unwrap(), whole);
            }
        }

        for number in [0, 16, 34] {
            fs::write(path(stream.name_of(number)), "rot").unwrap();
        }
        assert_eq!(read(&backups, &stream).unwrap(), data);
        for number in [17, 18] {
            fs::write(path(stream.name_of(number)), "rot").unwrap();
        }
        assert!(read(&backups, &stream).is_err());
        assert_eq!(backups.mend(&stream, &[17]).unwrap_err().code, crate::DAMAGED);
    }
}
