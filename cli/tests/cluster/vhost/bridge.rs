//! Serves a vhost-user-blk device as an NBD export, so that the checked load can drive it.
//!
//! It acts as a guest's driver does. It queues each request once, however often the gateway changes, and
//! looks for answers only when it is interrupted. So a request that a gateway forgets is a stall for ever.

use std::io::{self, Read, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::{Acquire, Release};
use std::thread;

use bytes::Buf;
use paddock_load::Uri;
use rustix::event::{PollFd, PollFlags, poll};
use vm_memory::{Bytes, FileOffset, GuestAddress, GuestMemoryMmap};

use super::hypervisor::*;
use crate::isolation::assert_in_own_process;
use crate::rig::until;

/// How many requests the driver has space for. The load sends no more at once.
const PLACES: u16 = 16;
const PLACE_BYTES: u64 = 1 << 20;
/// What a guest finds where the gateway has written nothing.
const GARBAGE: u8 = 0xa5;
/// The flag of a zeroing that need not take space, where it lies in the request's second word.
const MAY_UNMAP: u64 = 1 << 32;

struct Bridge {
    client: UnixStream,
    socket: PathBuf,
    hypervisor: Hypervisor,
    memory: GuestMemoryMmap,
    places: [Option<Request>; PLACES as usize],
    /// For each queue, how many requests it was given and how many it has given back.
    queued: [u16; QUEUES as usize],
    answered: [u16; QUEUES as usize],
}

#[derive(Clone, Copy)]
struct Request {
    cookie: u64,
    answer_bytes: usize,
}

/// Each client of the export gets a device of its own on `socket`, whose disk has `size` bytes.
pub(crate) fn bridge(socket: PathBuf, size: u64) -> Uri {
    assert_in_own_process();
    let path = socket.parent().unwrap().with_file_name(socket.file_name().unwrap());
    let listener = UnixListener::bind(&path).unwrap();
    // A client that fails the bridge has hung up, and one that the bridge fails reports it.
    thread::spawn(move || {
        for it in listener.incoming() {
            _ = Bridge::new(it.unwrap(), &socket).serve(size);
        }
    });
    Uri::unix(path, "bridged")
}

impl Bridge {
    fn new(client: UnixStream, socket: &Path) -> Self {
        let hypervisor = Hypervisor::connect(socket);
        let file = FileOffset::new(hypervisor.memory.try_clone().unwrap(), 0);
        let range = (GuestAddress(0), MEMORY_BYTES.try_into().unwrap(), Some(file));
        let memory = GuestMemoryMmap::from_ranges_with_files([range]).unwrap();
        let (places, queued, answered) = Default::default();
        Self { client, socket: socket.to_owned(), hypervisor, memory, places, queued, answered }
    }

    fn serve(mut self, size: u64) -> io::Result<()> {
        self.greet(size)?;
        loop {
            let Self { client, hypervisor: Hypervisor { call, stream, .. }, .. } = &self;
            let wanted = PollFlags::IN;
            let mut files =
                [PollFd::new(call, wanted), PollFd::new(client, wanted), PollFd::new(stream, wanted)];
            rustix::io::retry_on_intr(|| poll(&mut files, None))?;
            match files.map(|file| !file.revents().is_empty()) {
                [true, ..] => self.pass_answers()?,
                [_, true, _] => self.pass_request()?,
                _ => until("a gateway is back", || self.hypervisor.reconnect(&self.socket).is_ok()),
            }
        }
    }

    /// The handshake, for a client whose only option opens the export.
    fn greet(&mut self, size: u64) -> io::Result<()> {
        self.client.write_all(b"NBDMAGICIHAVEOPT\0\x01")?;
        let length = (&self.receive(20)?[16..]).get_u32();
        self.receive(length as usize)?;
        let reply = |kind: u8, body: &[u8]| {
            let head = [0, 0, 0, 7, 0, 0, 0, kind, 0, 0, 0, body.len().try_into().unwrap()];
            [&0x3_e889_0455_65a9_u64.to_be_bytes()[..], &head, body].concat()
        };
        let can_zero = [0, 1 | 1 << 6];
        let export = [&[0, 0], &size.to_be_bytes()[..], &can_zero].concat();
        self.client.write_all(&[reply(3, &export), reply(1, &[])].concat())
    }

    fn pass_request(&mut self) -> io::Result<()> {
        let head = self.receive(28)?;
        let mut head = &head[6..];
        let (command, cookie, offset, length) =
            (head.get_u16(), head.get_u64(), head.get_u64(), head.get_u32());
        assert!(u64::from(length) <= PLACE_BYTES);
        let (kind, data) = match command {
            0 => (0, vec![GARBAGE; length as usize]),
            1 => (1, self.receive(length as usize)?),
            2 => return Err(io::Error::other("the client has disconnected")),
            _ => (13, bytes(&[offset / 512, (u64::from(length) / 512) | MAY_UNMAP])),
        };
        let place = (0..PLACES).find(|&place| self.places[usize::from(place)].is_none()).unwrap();
        let answer_bytes = if kind == 0 { data.len() } else { 0 };
        self.places[usize::from(place)] = Some(Request { cookie, answer_bytes });

        let (queue, head, (header, buffer)) = (place % QUEUES, 3 * place, addresses(place));
        let (page, queued) = (u64::from(queue) * PAGE, self.queued[usize::from(queue)]);
        self.put(header, &bytes(&[kind, offset / 512, GARBAGE.into()]));
        self.put(buffer, &data);
        self.put(page + 16 * u64::from(head), &descriptors(head, header, buffer, data.len(), kind != 0));
        self.put(page + AVAILABLE + 4 + 2 * u64::from(queued % QUEUE_SIZE), &head.to_le_bytes());
        self.queued[usize::from(queue)] = queued.wrapping_add(1);
        self.memory.store(queued.wrapping_add(1), GuestAddress(page + AVAILABLE + 2), Release).unwrap();
        self.hypervisor.kick.write_all(&1_u64.to_ne_bytes())
    }

    fn pass_answers(&mut self) -> io::Result<()> {
        self.hypervisor.call.read_exact(&mut [0; 8])?;
        for queue in 0..usize::from(QUEUES) {
            let used = queue as u64 * PAGE + USED;
            while self.answered[queue] != self.memory.load::<u16>(GuestAddress(used + 2), Acquire).unwrap() {
                let entry = used + 4 + 8 * u64::from(self.answered[queue] % QUEUE_SIZE);
                self.answered[queue] = self.answered[queue].wrapping_add(1);
                self.pass_answer((&self.get(entry, 2)[..]).get_u16_le() / 3)?;
            }
        }
        Ok(())
    }

    fn pass_answer(&mut self, place: u16) -> io::Result<()> {
        let request = self.places[usize::from(place)].take().expect("a request is answered once");
        let (header, buffer) = addresses(place);
        assert_eq!(self.get(header + 16, 1), [0], "the request failed");
        let head = [b"\x67\x44\x66\x98\0\0\0\0", &request.cookie.to_be_bytes()[..]].concat();
        self.client.write_all(&[head, self.get(buffer, request.answer_bytes)].concat())
    }

    fn receive(&mut self, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        self.client.read_exact(&mut bytes).map(|()| bytes)
    }

    fn put(&self, at: u64, bytes: &[u8]) {
        self.memory.write_slice(bytes, GuestAddress(at)).unwrap();
    }

    fn get(&self, at: u64, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        self.memory.read_slice(&mut bytes, GuestAddress(at)).unwrap();
        bytes
    }
}

/// Of the header and of the data of the request in this place.
fn addresses(place: u16) -> (u64, u64) {
    (HEADER + 32 * u64::from(place), DATA + PLACE_BYTES * u64::from(place))
}
