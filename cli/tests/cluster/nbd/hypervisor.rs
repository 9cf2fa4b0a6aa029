//! A vhost-user client that does only what it is told, with one queue in memory that is not sealed.

use std::fs::File;
use std::io::{IoSlice, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::path::Path;

use rustix::event::{EventfdFlags, eventfd};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};

use crate::rig::PATIENCE;

const GET_FEATURES: u32 = 1;
const SET_FEATURES: u32 = 2;
const SET_MEM_TABLE: u32 = 5;
const SET_LOG_BASE: u32 = 6;
const SET_VRING_NUM: u32 = 8;
const SET_VRING_ADDR: u32 = 9;
const SET_VRING_KICK: u32 = 12;
const SET_PROTOCOL_FEATURES: u32 = 16;

/// Where things lie in the memory. The descriptors are at its start.
const AVAILABLE: u64 = 0x400;
const USED: u64 = 0x800;
const HEADER: u64 = 0x2000;
pub(super) const DATA: u64 = 0x1_0000;
const MEMORY_BYTES: u64 = 2 * DATA;

pub(super) struct Hypervisor {
    pub(super) stream: UnixStream,
    pub(super) memory: File,
    kick: File,
}

impl Hypervisor {
    /// Returns once the gateway serves the queue.
    pub(super) fn connect(socket: &Path) -> Self {
        let mut it = Self {
            stream: UnixStream::connect(socket).unwrap(),
            memory: memfd_create("guest", MemfdFlags::CLOEXEC).unwrap().into(),
            kick: eventfd(0, EventfdFlags::CLOEXEC).unwrap().into(),
        };
        it.stream.set_read_timeout(Some(PATIENCE)).unwrap();
        it.memory.set_len(MEMORY_BYTES).unwrap();
        it.send(SET_MEM_TABLE, &[1, 0, MEMORY_BYTES, 0, 0], Some(&it.memory));
        it.send(SET_VRING_NUM, &[16 << 32], None);
        it.send(SET_VRING_ADDR, &[0, 0, USED, AVAILABLE, 0], None);
        it.send(SET_VRING_KICK, &[0], Some(&it.kick));
        it.await_rest();
        it
    }

    /// As at the start of a migration. Returns the file in which each page that is written gets a bit.
    pub(super) fn start_log(&mut self) -> File {
        let (log_all, protocol_features, shared_log) = (1 << 26, 1 << 30, 1 << 1);
        let log: File = memfd_create("log", MemfdFlags::CLOEXEC).unwrap().into();
        log.set_len(8).unwrap();
        self.send(SET_FEATURES, &[log_all | protocol_features], None);
        self.send(SET_PROTOCOL_FEATURES, &[shared_log], None);
        self.send(SET_LOG_BASE, &[8, 0], Some(&log));
        self.stream.read_exact(&mut [0; 28]).unwrap();
        log
    }

    /// The second answer shows that the turn which gave the first is over.
    fn await_rest(&mut self) {
        for _ in 0..2 {
            self.send(GET_FEATURES, &[], None);
            self.stream.read_exact(&mut [0; 20]).unwrap();
        }
    }

    /// A read or a write of the first sector. The queue is not told.
    pub(super) fn queue(&self, writes: bool) {
        let (next, writable) = (1 << 32, 2 << 32);
        let data = 512 | next | 2 << 48 | if writes { 0 } else { writable };
        let descriptors = [HEADER, 16 | next | 1 << 48, DATA, data, HEADER + 16, 1 | writable];
        self.memory.write_all_at(&bytes(&descriptors), 0).unwrap();
        self.memory.write_all_at(&[writes.into()], HEADER).unwrap();
    }

    pub(super) fn kick(&mut self) {
        if self.memory.metadata().unwrap().len() > AVAILABLE {
            self.memory.write_all_at(&[1], AVAILABLE + 2).unwrap();
        }
        self.kick.write_all(&1_u64.to_ne_bytes()).unwrap();
    }

    fn send(&self, request: u32, words: &[u64], file: Option<&File>) {
        let header = [request, 1, size_of_val(words).try_into().unwrap()].map(u32::to_le_bytes);
        let files = Vec::from_iter(file.map(File::as_fd));
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(&files));
        let message = [header.concat(), bytes(words)].concat();
        sendmsg(&self.stream, &[IoSlice::new(&message)], &mut control, SendFlags::empty()).unwrap();
    }
}

fn bytes(words: &[u64]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_le_bytes()).collect()
}
