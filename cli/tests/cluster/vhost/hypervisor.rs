//! A vhost-user client that does only what it is told, with its queues in memory that is not sealed.

use std::fs::File;
use std::io::{self, IoSlice, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::path::Path;

use rustix::event::{EventfdFlags, eventfd};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};

use crate::rig::{WAIT_TIMEOUT, until};

const GET_FEATURES: u32 = 1;
const SET_FEATURES: u32 = 2;
const SET_MEM_TABLE: u32 = 5;
const SET_LOG_BASE: u32 = 6;
const SET_VRING_NUM: u32 = 8;
const SET_VRING_ADDR: u32 = 9;
const GET_VRING_BASE: u32 = 11;
const SET_VRING_KICK: u32 = 12;
const SET_VRING_CALL: u32 = 13;
const SET_PROTOCOL_FEATURES: u32 = 16;
const GET_CONFIG: u32 = 24;

const SHARED_LOG: u64 = 1 << 1;
const CONFIG: u64 = 1 << 9;
const MULTIPLE_QUEUES: u64 = 1 << 12;
pub(super) const LOG_ALL: u64 = 1 << 26;
pub(super) const EVENT_INDICES: u64 = 1 << 29;

pub(super) const QUEUES: u16 = 2;
pub(super) const QUEUE_SIZE: u16 = 64;
/// Where things lie in the memory. Each queue has a page, with its descriptors at the start.
pub(super) const PAGE: u64 = 0x1000;
pub(super) const AVAILABLE: u64 = 0x400;
pub(super) const USED: u64 = 0x800;
pub(super) const HEADER: u64 = 0x2000;
pub(super) const DATA: u64 = 0x1_0000;
pub(super) const MEMORY_BYTES: u64 = 32 << 20;

pub(super) struct Hypervisor {
    pub(super) stream: UnixStream,
    pub(super) memory: File,
    /// All queues share these two.
    pub(super) kick: File,
    pub(super) call: File,
    /// How many the guest uses from the next connection on.
    pub(super) queues: u16,
    /// What else is accepted when the queues are next started.
    pub(super) features: u64,
}

impl Hypervisor {
    /// Returns once the gateway serves the queues.
    pub(super) fn connect(socket: &Path) -> Self {
        let mut it = Self {
            stream: UnixStream::connect(socket).unwrap(),
            memory: memfd_create("guest", MemfdFlags::CLOEXEC).unwrap().into(),
            kick: eventfd(0, EventfdFlags::CLOEXEC).unwrap().into(),
            call: eventfd(0, EventfdFlags::CLOEXEC).unwrap().into(),
            queues: QUEUES,
            features: 0,
        };
        it.memory.set_len(MEMORY_BYTES).unwrap();
        it.await_admission().and_then(|()| it.start_queues()).unwrap();
        it
    }

    /// Hands the queues, as they are, to whichever gateway has the socket now.
    pub(super) fn reconnect(&mut self, socket: &Path) -> io::Result<()> {
        self.stream = UnixStream::connect(socket)?;
        self.await_admission()?;
        self.start_queues()
    }

    /// Likewise, but asks for the disk's size only afterwards, so that the gateway does not take it for a new hypervisor.
    pub(super) fn reconnect_as_qemu(&mut self, socket: &Path) -> io::Result<()> {
        self.stream = UnixStream::connect(socket)?;
        self.stream.set_read_timeout(Some(WAIT_TIMEOUT))?;
        self.send(SET_PROTOCOL_FEATURES, &[CONFIG | SHARED_LOG], None)?;
        self.start_queues()?;
        self.await_admission()
    }

    /// Asks for the disk's size, which is all that the gateway does not answer before the disk is open.
    fn await_admission(&mut self) -> io::Result<()> {
        self.stream.set_read_timeout(Some(WAIT_TIMEOUT))?;
        self.send(SET_PROTOCOL_FEATURES, &[CONFIG | SHARED_LOG], None)?;
        // Four bytes from the start, with no flags.
        self.send(GET_CONFIG, &[4 << 32, 0], None)?;
        self.read_answer()
    }

    /// The eight bytes at this offset of the device's configuration.
    pub(super) fn configuration_at(&mut self, offset: u64) -> u64 {
        // The offset, a length of twelve, no flags, and room for the answer.
        self.send(GET_CONFIG, &[12 << 32 | offset, 0, 0], None).unwrap();
        let mut answer = [0; 12 + 24];
        self.stream.read_exact(&mut answer).unwrap();
        u64::from_le_bytes(answer[24..32].try_into().unwrap())
    }

    pub(super) fn start_queues(&mut self) -> io::Result<()> {
        self.send(SET_FEATURES, &[self.features | if self.queues > 1 { MULTIPLE_QUEUES } else { 0 }], None)?;
        self.send(SET_MEM_TABLE, &[1, 0, MEMORY_BYTES, 0, 0], Some(&self.memory))?;
        for queue in 0..self.queues.into() {
            self.send(SET_VRING_NUM, &[queue | u64::from(QUEUE_SIZE) << 32], None)?;
            self.send_addresses(queue, self.features & LOG_ALL != 0)?;
            self.send(SET_VRING_CALL, &[queue], Some(&self.call))?;
            self.send(SET_VRING_KICK, &[queue], Some(&self.kick))?;
        }
        self.await_turn()
    }

    /// Returns once the gateway has taken the messages and the requests so far.
    pub(super) fn await_turn(&mut self) -> io::Result<()> {
        // The second answer shows that the turn which gave the first is over.
        for _ in 0..2 {
            self.send(GET_FEATURES, &[], None)?;
            self.read_answer()?;
        }
        Ok(())
    }

    /// As at the start of a migration. Returns the file in which each page that is written gets a bit.
    pub(super) fn start_log(&mut self) -> File {
        let log = new_log();
        self.share_log(&log);
        log
    }

    pub(super) fn share_log(&mut self, log: &File) {
        let protocol_features = 1 << 30;
        self.give_log(log);
        self.send(SET_FEATURES, &[LOG_ALL | protocol_features], None).unwrap();
        for queue in 0..self.queues {
            self.send_addresses(queue.into(), true).unwrap();
        }
        self.await_turn().unwrap();
    }

    /// The first step of turning the log on, or all of replacing it.
    pub(super) fn give_log(&mut self, log: &File) {
        self.send(SET_LOG_BASE, &[8, 0], Some(log)).unwrap();
        self.await_answer();
    }

    fn send_addresses(&self, queue: u64, is_logged: bool) -> io::Result<()> {
        let (first, page) = (queue | u64::from(is_logged) << 32, queue * PAGE);
        self.send(SET_VRING_ADDR, &[first, page, page + USED, page + AVAILABLE, 0], None)
    }

    pub(super) fn stop_queue(&mut self, queue: u64) {
        self.ask_to_stop_queue(queue);
        self.await_answer();
    }

    pub(super) fn give_call(&self, call: &File) {
        self.send(SET_VRING_CALL, &[0], Some(call)).unwrap();
    }

    pub(super) fn ask_for_features(&self) {
        self.send(GET_FEATURES, &[], None).unwrap();
    }

    pub(super) fn ask_to_stop_queue(&self, queue: u64) {
        self.send(GET_VRING_BASE, &[queue], None).unwrap();
    }

    #[track_caller]
    pub(super) fn await_answer(&mut self) {
        self.read_answer().unwrap();
    }

    fn read_answer(&mut self) -> io::Result<()> {
        let mut header = [[0; 4]; 3];
        self.stream.read_exact(header.as_flattened_mut())?;
        self.stream.read_exact(&mut vec![0; u32::from_le_bytes(header[2]) as usize])
    }

    pub(super) fn stop_queues(&mut self) {
        for queue in 0..self.queues {
            self.stop_queue(queue.into());
        }
    }

    /// As a driver does when it sets its device up.
    pub(super) fn clear_queues(&self) {
        self.memory.write_all_at(&[0; 0x2000], 0).unwrap();
    }

    /// Waits for the answer to the first queue's only request.
    pub(super) fn await_success(&self) {
        until("the request is answered", || self.bytes_at(USED + 2, 1) == [1]);
        assert_eq!(self.bytes_at(HEADER + 16, 1), [0], "the request has failed");
    }

    pub(super) fn bytes_at(&self, address: u64, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        self.memory.read_exact_at(&mut bytes, address).unwrap();
        bytes
    }

    /// A read or a write of the first sector. The queue is not told.
    pub(super) fn queue(&self, writes: bool) {
        self.memory.write_all_at(&descriptors(0, HEADER, DATA, 512, writes), 0).unwrap();
        self.memory.write_all_at(&[writes.into()], HEADER).unwrap();
    }

    pub(super) fn kick(&mut self) {
        if self.memory.metadata().unwrap().len() > AVAILABLE {
            self.memory.write_all_at(&[1], AVAILABLE + 2).unwrap();
        }
        self.kick.write_all(&1_u64.to_ne_bytes()).unwrap();
    }

    fn send(&self, request: u32, words: &[u64], file: Option<&File>) -> io::Result<()> {
        let header = [request, 1, size_of_val(words).try_into().unwrap()].map(u32::to_le_bytes);
        let files = Vec::from_iter(file.map(File::as_fd));
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(&files));
        let message = [header.concat(), bytes(words)].concat();
        sendmsg(&self.stream, &[IoSlice::new(&message)], &mut control, SendFlags::empty())?;
        Ok(())
    }
}

pub(super) fn new_log() -> File {
    let log: File = memfd_create("log", MemfdFlags::CLOEXEC).unwrap().into();
    log.set_len(8).unwrap();
    log
}

/// The three descriptors of a request, from `head` on. Its status follows its header.
pub(super) fn descriptors(head: u16, header: u64, data: u64, length: usize, writes: bool) -> Vec<u8> {
    let (then, writable) = (|step| 1 << 32 | u64::from(head + step) << 48, 2 << 32);
    let about_data = length as u64 | then(2) | if writes { 0 } else { writable };
    bytes(&[header, 16 | then(1), data, about_data, header + 16, 1 | writable])
}

pub(super) fn bytes(words: &[u64]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_le_bytes()).collect()
}
