//! An NBD server may state how long a request must at least be, and how long at most.

use std::io::{self, Read, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::thread;

use paddock_known_issue::expect_failure;

use crate::nbd::{raw, small_cluster};

const IMAGE_BYTES: u64 = 4 << 20;
const LONGEST: u32 = 256 << 10;
const OPTION_GO: u32 = 7;
const ACK: u32 = 1;
const INFO: u32 = 3;
const UNSUPPORTED: u32 = 1 << 31 | 1;

#[test]
fn an_export_that_takes_only_short_reads_is_imported() {
    let rig = small_cluster(1);
    let socket = rig.dir().join("other.sock");
    let listener = UnixListener::bind(&socket).unwrap();
    thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            thread::spawn(move || negotiate(&stream).and_then(|()| serve(&stream)));
        }
    });

    let import = rig.attempt(&format!("disk import --raw nbd+unix:///?socket={} vm", socket.display()));

    let complaint = String::from_utf8_lossy(&import.stderr);
    expect_failure("Invalid argument", || assert!(import.status.success(), "{complaint}"));
}

fn take<const BYTES: usize>(mut stream: &UnixStream) -> io::Result<[u8; BYTES]> {
    let mut bytes = [0; BYTES];
    stream.read_exact(&mut bytes).map(|()| bytes)
}

fn negotiate(mut stream: &UnixStream) -> io::Result<()> {
    stream.write_all(b"NBDMAGICIHAVEOPT\0\x01")?;
    take::<4>(stream)?;
    loop {
        take::<8>(stream)?;
        let (option, length) = (u32::from_be_bytes(take(stream)?), u32::from_be_bytes(take(stream)?));
        stream.read_exact(&mut vec![0; length as usize])?;
        let mut reply = |kind: u32, body: &[u8]| {
            let head = [0x3_e889, 0x0455_65a9, option, kind, body.len().try_into().unwrap()];
            stream.write_all(&[head.map(u32::to_be_bytes).as_flattened(), body].concat())
        };
        if option == OPTION_GO {
            // The size and the flags of a read-only export, and then its block sizes.
            reply(INFO, &[&[0, 0][..], &IMAGE_BYTES.to_be_bytes(), &[0, 3]].concat())?;
            reply(INFO, &[&[0, 3], [1, 4096, LONGEST].map(u32::to_be_bytes).as_flattened()].concat())?;
            return reply(ACK, &[]);
        }
        reply(UNSUPPORTED, &[])?;
    }
}

fn serve(mut stream: &UnixStream) -> io::Result<()> {
    while take::<8>(stream)?[6..] == raw::READ.to_be_bytes() {
        let (cookie, _offset) = (take::<8>(stream)?, take::<8>(stream)?);
        let length = u32::from_be_bytes(take(stream)?);
        let (error, data) = if length > LONGEST { (22, Vec::new()) } else { (0, vec![1; length as usize]) };
        stream.write_all(
            &[[0x6744_6698, error].map(u32::to_be_bytes).as_flattened(), &cookie, &data].concat(),
        )?;
    }
    Ok(())
}
