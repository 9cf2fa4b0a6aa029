//! An NBD client that does only what it is told, for doing what no real client would.

use std::io::{Read, Write};
use std::os::unix::net::UnixStream;

use crate::rig::{Rig, WAIT_TIMEOUT};

pub(crate) const READ: u16 = 0;
pub(crate) const WRITE: u16 = 1;
pub(crate) const DISCONNECT: u16 = 2;
pub(super) const FLUSH: u16 = 3;
pub(super) const TRIM: u16 = 4;

pub(super) fn connect(rig: &Rig) -> UnixStream {
    let stream = UnixStream::connect(rig.process("g1").socket).unwrap();
    stream.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
    stream
}

/// Asks for a disk in the old way, and does not wait for the answer.
pub(super) fn ask_for(rig: &Rig, disk: &str) -> UnixStream {
    let mut stream = connect(rig);
    stream.write_all(&export_name(disk)).unwrap();
    stream
}

pub(crate) fn export_name(disk: &str) -> Vec<u8> {
    let length = u32::try_from(disk.len()).unwrap().to_be_bytes();
    [b"\0\0\0\x03IHAVEOPT\0\0\0\x01", &length[..], disk.as_bytes()].concat()
}

pub(crate) fn await_export(stream: &mut impl Read) {
    try_await_export(stream).unwrap();
}

pub(crate) fn try_await_export(stream: &mut impl Read) -> std::io::Result<()> {
    stream.read_exact(&mut [0; 18 + 10])
}

pub(super) fn open(rig: &Rig, disk: &str) -> UnixStream {
    let mut stream = ask_for(rig, disk);
    await_export(&mut stream);
    stream
}

pub(crate) fn request(kind: u16, offset: u64, length: u32) -> Vec<u8> {
    [b"\x25\x60\x95\x13\0\0", &kind.to_be_bytes()[..], &[0; 8], &offset.to_be_bytes(), &length.to_be_bytes()]
        .concat()
}

/// For requests whose replies carry no data.
pub(crate) fn await_replies(stream: &mut impl Read, count: usize) {
    stream.read_exact(&mut vec![0; 16 * count]).unwrap();
}

/// Reads and discards until the gateway hangs up.
#[track_caller]
pub(crate) fn await_hang_up(stream: &mut impl Read) {
    if let Err(error) = std::io::copy(stream, &mut std::io::sink()) {
        assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
    }
}
