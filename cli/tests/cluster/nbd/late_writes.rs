//! Writes that reach the gateway after their client has given their connection up, while that connection looks
//! alive. So it does behind a proxy, when its close was lost, and when the close waits behind unread data.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};

use paddock_known_issue::expect_failure;
use paddock_load::nbd::{Map, Mapper};
use paddock_load::{Client, Uri};

use super::{listen, raw, small_cluster, tool};
use crate::rig::{WAIT_TIMEOUT, until};

const BLOCK_BYTES: u32 = 4096;

#[test]
fn a_write_that_a_proxy_delivers_late_never_lands_on_newer_data() {
    let rig = small_cluster(1);
    rig.run("disk create vm 1M");
    for is_first_request in [false, true] {
        let mut old = raw::open(&rig, "vm");
        if !is_first_request {
            write(&mut old, 1);
        }
        let new = raw::open(&rig, "vm");
        assert_late_write_is_dropped(old, new);
    }
}

#[test]
fn a_late_write_does_not_fill_what_a_newer_connection_was_told_is_a_hole_or_unchanged() {
    let rig = small_cluster(1);
    rig.run("disk create vm 1M");
    rig.run("disk snapshot vm monday");
    for map in [Map::Data, Map::ChangedSince("monday")] {
        let mut given_up = raw::open(&rig, "vm");
        let mut mapper = Mapper::open(&rig.process("g1").socket, "vm", map).unwrap();
        assert_eq!(mapper.ranges(1 << 20).unwrap(), []);

        send_write(&mut given_up, 0xaa);
        _ = given_up.read_exact(&mut [0; 16]);

        assert_eq!(mapper.ranges(1 << 20).unwrap(), [], "the late write has landed");
    }
}

#[test]
fn a_late_write_never_lands_on_newer_data_after_a_failover_to_a_connection_that_was_open() {
    let rig = small_cluster(1);
    rig.run("disk create vm 1M");
    let address = listen(&rig);
    for fails_over_to_older in [false, true] {
        let mut connections = [open(&address), open(&address)];
        if fails_over_to_older {
            connections.reverse();
        }
        let [given_up, other] = connections;
        assert_late_write_is_dropped(given_up, other);
    }
}

/// Were the ended connection's write started, the next would be hung up on for writing the same block.
#[test]
fn a_client_over_tcp_is_not_hung_up_on_for_a_write_that_its_predecessor_has_left_behind() {
    let rig = small_cluster(1);
    rig.run("disk create vm 1M");
    let address = listen(&rig);
    let (mut ended, mut next) = (open(&address), open(&address));

    // The write and the close arrive together, and only after the next connection has been opened.
    rig.pause(&["g1"]).unwrap();
    send_write(&mut ended, 0xaa);
    ended.shutdown(Shutdown::Write).unwrap();
    until("the close has arrived", || has_acknowledged_close(&ended));
    rig.resume(&["g1"]).unwrap();
    _ = ended.read_to_end(&mut Vec::new());

    send_write(&mut next, 0xbb);
    assert!(next.read_exact(&mut [0; 16]).is_ok(), "the gateway hung up");
    assert_eq!(first_byte(&mut next), 0xbb);
}

#[test]
fn a_client_over_tcp_is_not_hung_up_on_for_a_write_that_its_predecessor_delivers_long_before_its_close() {
    let rig = small_cluster(1);
    rig.run("disk create vm 1M");
    let address = listen(&rig);
    let (mut ended, mut next) = (open(&address), TcpStream::connect(&address).unwrap());
    next.write_all(&raw::export_name("vm/next")).unwrap();
    send_write(&mut ended, 0xaa);
    ended.write_all(&raw::request(raw::DISCONNECT, 0, 0)).unwrap();
    raw::await_export(&mut next);

    write(&mut next, 0xbb);

    assert_eq!(first_byte(&mut next), 0xbb);
}

/// The bytes are those of a failover from the newer connection to the older.
#[test]
fn a_client_is_not_hung_up_on_for_a_write_that_a_predecessor_of_the_same_name_delivers_long_before_its_close()
{
    let rig = small_cluster(1);
    rig.run("disk create vm 1M");
    let address = listen(&rig);
    let (mut ended, mut next) = (open(&address), open(&address));
    write(&mut ended, 0xaa);
    drop(ended);

    send_write(&mut next, 0xbb);

    let is_answered = next.read_exact(&mut [0; 16]).is_ok();
    expect_failure("the gateway hung up", || assert!(is_answered, "the gateway hung up"));
}

#[test]
fn a_write_that_arrives_with_its_connection_s_end_after_a_snapshot_lands_only_before_a_goodbye() {
    let rig = small_cluster(1);
    rig.run("disk create vm 1M");
    let address = listen(&rig);
    for says_goodbye in [false, true] {
        let mut client = open(&address);
        rig.run(&format!("disk snapshot vm {says_goodbye}"));
        write(&mut client, 0xaa);

        rig.pause(&["g1"]).unwrap();
        send_write(&mut client, 0xbb);
        if says_goodbye {
            client.write_all(&raw::request(raw::DISCONNECT, 0, 0)).unwrap();
        }
        client.shutdown(Shutdown::Write).unwrap();
        until("the close has arrived", || has_acknowledged_close(&client));
        rig.resume(&["g1"]).unwrap();

        assert_eq!(client.read_exact(&mut [0; 16]).is_ok(), says_goodbye);
        assert_eq!(first_byte(&mut open(&address)), if says_goodbye { 0xbb } else { 0xaa });
    }
}

/// The older connection may be one of fio's jobs, or one that a proxy keeps open.
#[test]
fn a_reader_keeps_a_name_s_older_connection_only_from_what_it_has_read() {
    let rig = small_cluster(1);
    rig.run("disk create vm 1M");
    let address = listen(&rig);
    let (mut older, _newer, mut reader) = (open(&address), open(&address), rig.reader("vm"));

    reader.read(BLOCK_BYTES.into(), 1).unwrap();
    write(&mut older, 0xaa);

    assert_eq!(reader.read(0, 1).unwrap(), [0xaa]);
    send_write(&mut older, 0xbb);
    raw::await_hang_up(&mut older);
    assert_eq!(reader.read(0, 1).unwrap(), [0xaa]);
}

/// The write and the close wait in the socket, so the gateway knows of neither when the snapshot is taken.
#[test]
fn a_local_client_s_write_does_not_land_after_a_snapshot_that_was_taken_while_its_gateway_hung() {
    let rig = small_cluster(1);
    rig.run("disk create vm 1M");
    let mut given_up = raw::open(&rig, "vm");
    write(&mut given_up, 0xaa);
    rig.pause(&["g1"]).unwrap();
    send_write(&mut given_up, 0xbb);
    drop(given_up);

    until("the gateway is reported gone", || {
        rig.admin().gateways().unwrap().iter().any(|gateway| gateway.name == "g1" && !gateway.running)
    });
    rig.run("disk snapshot vm daily");
    rig.resume(&["g1"]).unwrap();

    assert_eq!(first_byte(&mut raw::open(&rig, "vm")), 0xaa, "the write landed after the snapshot");
}

/// The probe is the first byte of a reply, which a closed socket would answer with a reset. A replacement is admitted
/// without any event, so the destination's read is the first that follows it.
#[test]
fn a_connection_that_has_just_replaced_another_is_probed_after_a_destination_s_read() {
    let rig = small_cluster(2);
    rig.run("disk create vm 1M");
    let address = listen(&rig);
    let (mut first, mut second) = (open(&address), open(&address));
    rig.run("disk migrate vm --to g2");
    let mut destination = Client::open(&Uri::unix(&rig.process("g2").socket, "vm"), WAIT_TIMEOUT).unwrap();
    write(&mut second, 0xaa);
    send_write(&mut first, 0xbb);
    raw::await_hang_up(&mut first);
    let mut replacement = open(&address);
    assert_eq!(destination.read(0, 1).unwrap(), [0xaa]);
    rig.pause(&["n1", "n2"]).unwrap();

    send_write(&mut replacement, 0xbb);

    assert!(replacement.read_exact(&mut [0]).is_ok(), "the write was started without a probe");
}

/// It takes no further requests, so until the hang-up those for every other slot wait too.
#[test]
fn a_connection_that_may_write_no_more_is_hung_up_on_although_one_of_its_requests_is_stalled() {
    let rig = small_cluster(1);
    rig.run("disk create vm 1M");
    let (mut first, mut second) = (raw::open(&rig, "vm"), raw::open(&rig, "vm"));
    write(&mut first, 1);
    rig.kill(&["n1", "n2"]).unwrap();
    second.write_all(&raw::request(raw::READ, BLOCK_BYTES.into(), 1)).unwrap();

    send_write(&mut second, 2);

    raw::await_hang_up(&mut second);
}

/// The bytes are those of a failover through a proxy, so the rule that keeps the late write out hangs up here too.
#[test]
fn connections_of_one_client_overwrite_each_other_s_data_and_stay_open() {
    let rig = small_cluster(1);
    rig.run("disk create vm 1M");
    let (mut first, mut second) = (raw::open(&rig, "vm"), raw::open(&rig, "vm"));
    write(&mut first, 1);

    send_write(&mut second, 2);

    let is_answered = second.read_exact(&mut [0; 16]).is_ok();
    expect_failure("the gateway hung up", || assert!(is_answered, "the gateway hung up"));
}

#[test]
fn a_write_that_was_sent_ahead_of_its_handshake_s_end_never_lands_on_newer_data() {
    let rig = small_cluster(1);
    rig.run("disk create vm 1M");
    let mut new = raw::open(&rig, "vm");
    write(&mut new, 0xbb);

    // A proxy delivers all of an earlier connection only now.
    let mut held_up = raw::export_name("vm");
    send_write(&mut held_up, 0xaa);
    let mut given_up = raw::connect(&rig);
    given_up.write_all(&held_up).unwrap();
    raw::await_export(&mut given_up);
    raw::await_replies(&mut given_up, 1);

    assert_eq!(first_byte(&mut new), 0xbb, "the late write has landed");
}

#[track_caller]
fn assert_late_write_is_dropped(mut given_up: impl Read + Write, mut other: impl Read + Write) {
    write(&mut other, 0xbb);
    send_write(&mut given_up, 0xaa);
    let is_answered = given_up.read_exact(&mut [0; 16]).is_ok();

    assert_eq!(first_byte(&mut other), 0xbb, "the late write has landed");
    assert!(!is_answered, "a write that was dropped was answered");
}

/// Whether the stream is in the state `FIN_WAIT2`.
fn has_acknowledged_close(stream: &TcpStream) -> bool {
    let (from, to) = (stream.local_addr().unwrap(), stream.peer_addr().unwrap());
    let listed =
        tool(&format!("ss --no-header --tcp state fin-wait-2 src {from} dst {to}")).output().unwrap();
    !listed.stdout.is_empty()
}

fn first_byte(stream: &mut (impl Read + Write)) -> u8 {
    stream.write_all(&raw::request(raw::READ, 0, 1)).unwrap();
    let mut reply = [0; 16 + 1];
    stream.read_exact(&mut reply).unwrap();
    reply[16]
}

fn open(address: &str) -> TcpStream {
    let mut stream = TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
    stream.write_all(&raw::export_name("vm/guest")).unwrap();
    raw::await_export(&mut stream);
    stream
}

fn send_write(stream: &mut impl Write, byte: u8) {
    let request = [raw::request(raw::WRITE, 0, BLOCK_BYTES), vec![byte; BLOCK_BYTES as usize]];
    stream.write_all(&request.concat()).unwrap();
}

fn write(stream: &mut (impl Read + Write), byte: u8) {
    send_write(stream, byte);
    raw::await_replies(stream, 1);
}
