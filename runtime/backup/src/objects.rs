//! Cuts a stream into objects, and joins them again.
//!
//! Each object is one `age` file around `zstd` frames, so all cores can work on one stream. The first frame, which `zstd`
//! skips, holds the object's name. So no object can pass for another.

use std::collections::VecDeque;
use std::io::{self, Cursor, Read, Write};
use std::mem;
use std::sync::Arc;

use bytes::Bytes;
use paddock_admin_types::{Kind, Problem};
use tokio::sync::mpsc::{self, UnboundedSender};
use tokio::task::JoinHandle;

use crate::keys::Keys;
use crate::parity::{Parity, Rebuilt, SET_OBJECTS, rebuild};
use crate::store::Remote;
use crate::{Backups, Result, damaged};

const MIB: usize = 1 << 20;
pub(crate) const MAX_OBJECT_BYTES: usize = 8 * MIB;
/// An S3 server takes each object at some 40 MiB/s, so many must fit into memory at once.
pub(crate) const FULL_OBJECT_BYTES: usize = 4 * MIB;
/// A restore has two objects of each diff in memory.
pub(crate) const DIFF_OBJECT_BYTES: usize = 2 * MIB;
/// What `zstd` and `age` may add to an object.
const OVERHEAD_BYTES: usize = 64 << 10;
const SKIPPABLE_FRAME: u32 = 0x184d_2a50;
const COMPRESSION_LEVEL: i32 = 1;
pub(crate) const WRONG_KEY: &str = "wrong_key";
pub(crate) const TOO_LONG: &str = "too_long";

/// A stream's objects are numbered from 0, in one folder.
#[derive(Clone)]
pub(crate) struct Stream {
    pub(crate) folder: String,
    /// What each object but the last holds.
    pub(crate) object_bytes: usize,
    pub(crate) objects: u64,
    pub(crate) has_parity: bool,
}

pub(crate) struct Upload<'a> {
    backups: &'a Backups<'a>,
    stream: Stream,
    filling: Vec<u8>,
    /// Each gives the length of its object.
    sending: VecDeque<JoinHandle<Result<u64>>>,
    /// The way to the task that sums the present set up, and stores its parity once every such sender has gone.
    set: Option<(UnboundedSender<Bytes>, JoinHandle<Result<u64>>)>,
    /// Without the parity.
    stored_bytes: u64,
    /// Whoever writes sees only an `io::Error`.
    pub(crate) failure: Option<Problem>,
}

pub(crate) struct Download<'a> {
    backups: &'a Backups<'a>,
    stream: Stream,
    /// How many objects are fetched ahead.
    depth: usize,
    next: u64,
    fetching: VecDeque<JoinHandle<Result<Fetched>>>,
    current: Cursor<Vec<u8>>,
    /// Called with the number of objects that have come.
    progress: &'a dyn Fn(u64),
}

/// An object's contents, and the object itself if the store has lost it.
type Fetched = (Vec<u8>, Option<Rebuilt>);

impl Stream {
    pub(crate) fn name_of(&self, object: u64) -> String {
        format!("{}/{object:010}", self.folder)
    }

    pub(crate) fn most_stored_bytes(&self) -> usize {
        self.object_bytes + OVERHEAD_BYTES
    }

    /// The stream's manifest had the right key, so an object that lacks it has been altered.
    pub(crate) fn unseal(&self, keys: &Keys, name: &str, sealed: &[u8], spare: Vec<u8>) -> Result<Vec<u8>> {
        unseal(keys, name, sealed, self.object_bytes, spare).map_err(|problem| match &*problem.code {
            WRONG_KEY => damaged(name, "has been altered"),
            _ => problem,
        })
    }

    fn mib(&self) -> u32 {
        self.object_bytes.div_ceil(MIB).try_into().expect("objects are small")
    }
}

fn name_frame(name: &str) -> Vec<u8> {
    let length = u32::try_from(name.len()).expect("names are short");
    [&SKIPPABLE_FRAME.to_le_bytes(), &length.to_le_bytes(), name.as_bytes()].concat()
}

fn seal(keys: &Keys, name: &str, plain: &[u8]) -> Vec<u8> {
    let sealed = keys.encrypt(Vec::with_capacity(plain.len() + OVERHEAD_BYTES)).and_then(|mut output| {
        output.write_all(&name_frame(name))?;
        let mut encoder = zstd::Encoder::new(output, COMPRESSION_LEVEL)?;
        encoder.write_all(plain)?;
        encoder.finish()?.finish()
    });
    sealed.expect("it writes to memory")
}

/// `plain` lends its memory to the result.
fn unseal(keys: &Keys, name: &str, sealed: &[u8], most_bytes: usize, mut plain: Vec<u8>) -> Result<Vec<u8>> {
    let mut input = keys.decrypt(sealed).map_err(|error| match error {
        age::DecryptError::NoMatchingKeys => Problem::new(Kind::Failed, WRONG_KEY, "the key does not fit")
            .because(format!("the object {name} was encrypted with another, or its first bytes are damaged"))
            .next("add the key from that time to the key file, above the last one"),
        _ => damaged(name, "does not begin as an encrypted object does"),
    })?;
    let (altered, expected) = (|_| damaged(name, "has been altered or cut short"), name_frame(name));
    let mut frame = vec![0; expected.len()];
    input.read_exact(&mut frame).map_err(altered)?;
    if frame != expected {
        return Err(damaged(name, "was written under another name"));
    }
    plain.clear();
    plain.reserve_exact(most_bytes + 1);
    let decoder = zstd::Decoder::new(input).map_err(altered)?;
    decoder.take(most_bytes as u64 + 1).read_to_end(&mut plain).map_err(altered)?;
    if plain.len() > most_bytes { Err(damaged(name, "is too long")) } else { Ok(plain) }
}

/// `spare` lends its memory to the result. A drive that checks its data fails to read a rotten file, so any failure counts.
pub(crate) async fn fetch(
    remote: &Remote,
    keys: &Keys,
    stream: &Stream,
    number: u64,
    spare: Vec<u8>,
) -> Result<Fetched> {
    let name = stream.name_of(number);
    let sealed = remote.get(&name, stream.most_stored_bytes()).await;
    match sealed.and_then(|sealed| stream.unseal(keys, &name, &sealed, spare)) {
        Err(cause) if stream.has_parity => {
            rebuild(remote, keys, stream, number, cause).await.map(|(plain, rebuilt)| (plain, Some(rebuilt)))
        }
        read => read.map(|plain| (plain, None)),
    }
}

impl Backups<'_> {
    /// For an object that is no part of a stream. `most_bytes` is its reader's bound, so that nothing is stored in vain.
    pub(crate) fn put_sealed(&self, name: &str, plain: &[u8], most_bytes: usize) -> Result<()> {
        if plain.len() > most_bytes {
            return Err(Problem::new(Kind::Invalid, TOO_LONG, "its description is too long to be read back")
                .because(format!("{name} would have {} bytes, and the limit is {most_bytes}", plain.len()))
                .next("put fewer disks into the group, or give them fewer labels"));
        }
        self.store.put(name, seal(&self.keys, name, plain))
    }

    pub(crate) fn get_sealed(&self, name: &str, most_bytes: usize) -> Result<Vec<u8>> {
        unseal(&self.keys, name, &self.store.get(name, most_bytes + OVERHEAD_BYTES)?, most_bytes, Vec::new())
    }
}

impl<'a> Upload<'a> {
    pub(crate) fn new(backups: &'a Backups, folder: String, object_bytes: usize, has_parity: bool) -> Self {
        let stream = Stream { folder, object_bytes, objects: 0, has_parity };
        Self {
            backups,
            stream,
            filling: Vec::new(),
            sending: VecDeque::new(),
            set: None,
            stored_bytes: 0,
            failure: None,
        }
    }

    /// Returns the stream and its objects' bytes, once all are stored.
    pub(crate) fn finish(&mut self) -> Result<(Stream, u64)> {
        if !self.filling.is_empty() {
            self.send()?;
        }
        self.end_set();
        self.collect(|_| true).map(|()| (self.stream.clone(), self.stored_bytes))
    }

    /// Deletes what has been stored, as far as the store allows. No manifest may name it.
    pub(crate) fn abandon(mut self) {
        if let Some((_, task)) = self.set.as_ref() {
            task.abort();
        }
        while self.collect(|_| true).is_err() {}
        if self.stream.objects > 0 {
            _ = self.backups.store.delete_folder(&self.stream.folder);
        }
    }

    fn send(&mut self) -> Result<()> {
        let Backups { store, keys, .. } = self.backups;
        let room = store.runtime.block_on(Arc::clone(&store.transit).acquire_many_owned(self.stream.mib()));
        let (remote, keys, plain) =
            (store.persistent().remote, Arc::clone(keys), mem::take(&mut self.filling));
        let name = self.stream.name_of(self.stream.objects);
        let set = self.stream.has_parity.then(|| self.present_set());
        self.stream.objects += 1;
        self.sending.push_back(store.runtime.spawn(async move {
            let (_room, sealed) = (room, Bytes::from(seal(&keys, &name, &plain)));
            drop(plain);
            if let Some(set) = set {
                // The task has gone if the upload was abandoned.
                _ = set.send(sealed.clone());
            }
            let length = sealed.len() as u64;
            remote.put(&name, sealed).await.map(|()| length)
        }));
        if self.stream.objects.is_multiple_of(SET_OBJECTS) {
            self.end_set();
        }
        self.collect(JoinHandle::is_finished)
    }

    fn present_set(&mut self) -> UnboundedSender<Bytes> {
        let (store, stream) = (&self.backups.store, &self.stream);
        let (sender, _) = self.set.get_or_insert_with(|| {
            let (sender, mut objects) = mpsc::unbounded_channel::<Bytes>();
            let (remote, name) = (store.persistent().remote, stream.parity_of(stream.objects / SET_OBJECTS));
            let task = store.runtime.spawn(async move {
                let mut parity = Parity::default();
                while let Some(object) = objects.recv().await {
                    parity.toggle(&object);
                }
                remote.put(&name, parity.into_stored().into()).await.map(|()| 0)
            });
            (sender, task)
        });
        sender.clone()
    }

    fn end_set(&mut self) {
        self.sending.extend(self.set.take().map(|(_, task)| task));
    }

    fn collect(&mut self, is_wanted: impl Fn(&JoinHandle<Result<u64>>) -> bool) -> Result<()> {
        while let Some(task) = self.sending.pop_front_if(|task| is_wanted(task)) {
            self.stored_bytes +=
                self.backups.store.runtime.block_on(task).expect("a panic ends the process")?;
        }
        Ok(())
    }
}

impl Write for Upload<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let room = self.stream.object_bytes - self.filling.len();
        let taken = &bytes[..bytes.len().min(room)];
        self.filling.reserve_exact(room);
        self.filling.extend_from_slice(taken);
        if taken.len() == room {
            self.send().map_err(|problem| io::Error::other(self.failure.insert(problem).clone()))?;
        }
        Ok(taken.len())
    }

    /// Only [`Upload::finish`] stores an object that is not full.
    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl<'a> Download<'a> {
    /// It fetches about this many bytes ahead, and at least one object.
    pub(crate) fn new(backups: &'a Backups, stream: Stream, ahead: usize, progress: &'a dyn Fn(u64)) -> Self {
        let (depth, fetching) = ((ahead / stream.object_bytes).max(1), VecDeque::new());
        let mut download =
            Self { backups, stream, depth, next: 0, fetching, current: Cursor::default(), progress };
        download.fetch_ahead(Vec::new());
        download
    }

    /// The next object takes the memory of the last, which would otherwise lie idle in another thread's part of the heap.
    fn fetch_ahead(&mut self, mut spare: Vec<u8>) {
        let Backups { store, keys, .. } = self.backups;
        while self.fetching.len() < self.depth && self.next < self.stream.objects {
            let (remote, keys, transit) =
                (store.persistent().remote, Arc::clone(keys), Arc::clone(&store.transit));
            let (stream, number, spare) = (self.stream.clone(), self.next, mem::take(&mut spare));
            self.next += 1;
            self.fetching.push_back(store.runtime.spawn(async move {
                let _room = transit.acquire_many(stream.mib()).await;
                fetch(&remote, &keys, &stream, number, spare).await
            }));
        }
    }
}

/// A read's error holds a [`Problem`].
impl Read for Download<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.current.position() == self.current.get_ref().len() as u64
            && let Some(task) = self.fetching.pop_front()
        {
            let spare = mem::take(&mut self.current).into_inner();
            let object = self.backups.store.runtime.block_on(task).expect("a panic ends the process");
            let (plain, rebuilt) = object.map_err(io::Error::other)?;
            // The key to a store may only allow reading.
            if let Some(Err(problem)) = rebuilt.map(|it| self.backups.put_back(it)) {
                self.backups.watcher.remark(&format!("the store still lacks that object: {problem}"));
            }
            self.current = Cursor::new(plain);
            (self.progress)(self.next - self.fetching.len() as u64);
            self.fetch_ahead(spare);
        }
        self.current.read(buffer)
    }
}

impl Drop for Download<'_> {
    fn drop(&mut self) {
        self.fetching.iter().for_each(JoinHandle::abort);
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    struct Nobody;

    impl crate::Watcher for Nobody {
        fn remark(&self, _: &str) {}

        fn progress(&self, _: String, _: u64) -> Box<dyn Fn(u64) + '_> {
            Box::new(drop)
        }
    }

    /// The store is the folder's `store`.
    pub(crate) fn store() -> (tempfile::TempDir, Backups<'static>) {
        let folder = tempfile::tempdir().unwrap();
        let (config, store) = (folder.path().join("backup.toml"), folder.path().join("store"));
        let key = crate::NewKey::Generated { copy: None };
        crate::init(&config, crate::Place { store: store.to_str().unwrap(), s3: None, key }, &Nobody)
            .unwrap();
        (folder, Backups::open(&config, &Nobody).unwrap())
    }

    #[test]
    fn an_object_that_its_reader_would_refuse_is_not_stored() {
        let (folder, backups) = store();

        backups.put_sealed("a/fits", &[7; 100], 100).unwrap();
        let refused = backups.put_sealed("a/long", &[7; 101], 100).unwrap_err();

        assert_eq!(backups.get_sealed("a/fits", 100).unwrap(), [7; 100]);
        assert!(refused.code == TOO_LONG && !folder.path().join("store/a/long").exists());
    }

    #[test]
    fn an_object_opens_only_whole_under_its_own_name_and_with_its_own_key() {
        let (keys, plain) = (Keys::generate(), b"monday".repeat(50));
        let unseal = |keys: &Keys, name, sealed: &[u8], most| unseal(keys, name, sealed, most, Vec::new());
        let mut sealed = seal(&keys, "a/1", &plain);
        assert_eq!(unseal(&keys, "a/1", &sealed, 300).unwrap(), plain);
        assert_eq!(unseal(&Keys::generate(), "a/1", &sealed, 300).unwrap_err().code, WRONG_KEY);
        assert!(unseal(&keys, "a/2", &sealed, 300).is_err() && unseal(&keys, "a/1", &sealed, 299).is_err());
        assert!(unseal(&keys, "a/1", &[&sealed[..], &[0]].concat(), 300).is_err());
        for at in 0..sealed.len() {
            assert!(unseal(&keys, "a/1", &sealed[..at], 300).is_err(), "cut at byte {at}");
            sealed[at] ^= 1;
            assert!(unseal(&keys, "a/1", &sealed, 300).is_err(), "damaged at byte {at}");
            sealed[at] ^= 1;
        }
    }
}
