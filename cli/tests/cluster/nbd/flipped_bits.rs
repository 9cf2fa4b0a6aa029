//! Bits that flip in a gateway's memory, while a request's data waits there.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::process::Command;

use paddock_known_issue::expect_failure;

use super::{raw, small_cluster};
use crate::rig::{Background, Rig, succeed, until};

const SECTOR: [u8; 512] = [0xa7; 512];

/// Flips one bit of each [`SECTOR`] in the gateway's heap.
fn flip_bits(rig: &Rig) {
    let process = format!("/proc/{}", rig.process("g1").pid.unwrap());
    let memory = File::options().read(true).write(true).open(format!("{process}/mem")).unwrap();
    let (mut page, mut flipped) = ([0; 4096], 0);
    for line in fs::read_to_string(format!("{process}/maps")).unwrap().lines() {
        let [range, "rw-p", _, _, "0", ..] = Vec::from_iter(line.split_whitespace())[..] else { continue };
        let (start, end) = range.split_once('-').unwrap();
        let [start, end] = [start, end].map(|it| u64::from_str_radix(it, 16).unwrap());
        for address in (start..end).step_by(page.len()) {
            // The gateway may have unmapped it since.
            if memory.read_exact_at(&mut page, address).is_err() {
                break;
            }
            for (at, sector) in (address..).step_by(SECTOR.len()).zip(page.chunks(SECTOR.len())) {
                if sector == SECTOR && memory.write_all_at(&[SECTOR[0] ^ 1], at).is_ok() {
                    flipped += 1;
                }
            }
        }
    }
    assert!(flipped > 0, "the data is not in the gateway's memory");
}

#[test]
fn as_root_a_bit_that_flips_while_a_write_waits_for_its_turn_is_not_stored() {
    for length in [4096, 2048] {
        let rig = small_cluster(1);
        rig.run("disk create vm 4M");
        rig.run("disk limit vm --bytes 512");
        let mut guest = raw::open(&rig, "vm");
        // This uses up the limit for half an hour.
        send_write(&mut guest, 1 << 20, &vec![1; 1 << 20]);
        raw::await_replies(&mut guest, 1);
        send_write(&mut guest, 0, &SECTOR.repeat(length / SECTOR.len()));
        until("the gateway holds just that write", || {
            (1..1 << 20).contains(&rig.metric("g1", r#"paddock_gateway_held_bytes{worker="0"}"#))
        });

        flip_bits(&rig);
        rig.run("disk limit vm --none");

        let (mut reply, mut found) = ([0; 16], [0; 4096]);
        guest.read_exact(&mut reply).unwrap();
        guest.write_all(&raw::request(raw::READ, 0, 4096)).unwrap();
        raw::await_replies(&mut guest, 1);
        guest.read_exact(&mut found).unwrap();
        assert!(!found.contains(&(SECTOR[0] ^ 1)), "a write of {length} bytes has stored a flipped bit");
        assert_eq!(reply[4..8], 5_u32.to_be_bytes(), "it got no EIO");
    }
}

fn send_write(guest: &mut impl Write, offset: u64, data: &[u8]) {
    let request = raw::request(raw::WRITE, offset, data.len().try_into().unwrap());
    guest.write_all(&[&request[..], data].concat()).unwrap();
}

#[test]
fn as_root_a_bit_that_flips_while_a_reply_waits_for_its_client_does_not_reach_that() {
    let (rig, data) = (small_cluster(1), SECTOR.repeat(16 << 10));
    rig.run("disk create vm 8M");
    let (mut guest, length) = (raw::open(&rig, "vm"), u32::try_from(data.len()).unwrap());
    send_write(&mut guest, 0, &data);
    raw::await_replies(&mut guest, 1);
    guest.write_all(&raw::request(raw::READ, 0, length)).unwrap();
    raw::await_replies(&mut guest, 1);

    flip_bits(&rig);

    let mut found = vec![0; data.len()];
    let has_hung_up = guest.read_exact(&mut found).is_err();
    assert!(has_hung_up || found == data, "the guest has got wrong data");
}

#[test]
fn as_root_a_bit_that_flips_while_a_write_waits_for_its_second_half_is_not_stored() {
    let (rig, half) = (small_cluster(1), SECTOR.repeat(2 << 10));
    rig.run("disk create vm 8M");
    let mut guest = raw::open(&rig, "vm");
    guest.write_all(&[&raw::request(raw::WRITE, 0, 2 << 20)[..], &half].concat()).unwrap();

    flip_bits(&rig);

    _ = guest.write_all(&half).and_then(|()| guest.read_exact(&mut [0; 16]));
    assert!(!rig.client("vm").read(0, 2 << 20).unwrap().contains(&(SECTOR[0] ^ 1)), "it was stored");
}

#[test]
fn a_bit_that_flips_as_a_reply_is_handed_to_the_kernel_does_not_reach_the_guest() {
    const FLIP_IN_WRITEV: &str = "
        long syscall(long, ...);
        long writev(int socket, struct { unsigned char *bytes; long length; } *pieces, int count) {
            for (int n = 0; n < count; n++) if (pieces[n].length == 512 && *pieces[n].bytes == 0xa7) *pieces[n].bytes ^= 1;
            return syscall(SYS_writev, socket, pieces, count);
        }";
    let rig = small_cluster(1);
    rig.run("disk create vm 8M");
    rig.client("vm").write(0, &SECTOR).unwrap();
    fs::write(rig.dir().join("flip.c"), FLIP_IN_WRITEV).unwrap();
    let arguments = "-w -shared -fPIC -include sys/syscall.h -o flip.so flip.c".split(' ');
    succeed(Command::new("cc").args(arguments).current_dir(rig.dir()));
    let command = rig.process("g1").command;
    rig.stop(&["g1"]).unwrap();

    let _gateway = Background::spawn(
        Command::new(&command[0]).args(&command[1..]).env("LD_PRELOAD", rig.dir().join("flip.so")),
    );

    until("the gateway listens", || UnixStream::connect(rig.process("g1").socket).is_ok());
    let found = rig.client("vm").read(0, 512).ok();
    expect_failure("wrong data", || {
        assert!(found.is_none_or(|it| it == SECTOR), "the guest has got wrong data")
    });
}
