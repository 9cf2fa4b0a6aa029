//! Writers over TCP with a token, whose connections end without a goodbye.

use std::io::{Read, Write};
use std::net::TcpStream;

use paddock_known_issue::expect_failure;
use socket2::{SockFilter, SockRef};

use super::{listen, raw, small_cluster};
use crate::rig::{Rig, WAIT_TIMEOUT, until};
use crate::tokens;

fn cluster() -> (Rig, String) {
    let rig = small_cluster(2);
    rig.run("disk create vm 1M");
    let address = listen(&rig);
    (rig, address)
}

fn open(address: &str, export: &str) -> Option<TcpStream> {
    let mut stream = TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
    stream.write_all(&raw::export_name(export)).unwrap();
    raw::try_await_export(&mut stream).ok().map(|()| stream)
}

fn write(stream: &mut TcpStream) {
    stream.write_all(&[raw::request(raw::WRITE, 0, 1), vec![1]].concat()).unwrap();
    raw::await_replies(stream, 1);
}

fn close_without_goodbye(rig: &Rig, stream: TcpStream) {
    drop(stream);
    until("the end is logged", || {
        let listed: Vec<paddock_admin_types::DiskAttachment> = rig.json("attachment list vm");
        listed.iter().all(|it| !it.connected)
    });
}

#[test]
fn a_client_gets_in_again_unaided_although_its_dead_connection_has_an_unacknowledged_reply() {
    let (rig, address) = cluster();
    let export = rig.issue("vm --host g1").export;
    let mut dead = open(&address, &export).unwrap();
    let drop_packet = SockFilter::new((libc::BPF_RET | libc::BPF_K).try_into().unwrap(), 0, 0, 0);
    SockRef::from(&dead).attach_filter(&[drop_packet]).unwrap();

    dead.write_all(&raw::request(raw::READ, 0, 1)).unwrap();

    until("the client is let in", || open(&address, &export).as_mut().map(write).is_some());
}

#[test]
fn a_client_that_leaves_its_replies_unread_keeps_its_token_to_itself() {
    let (rig, address) = cluster();
    let export = rig.issue("vm --host g1").export;
    let mut paused = open(&address, &export).unwrap();
    paused.write_all(&raw::request(raw::READ, 0, 1 << 20).repeat(16)).unwrap();

    for _ in 0..4 {
        assert!(open(&address, &export).is_none(), "a second client was let in");
    }

    paused.read_exact(&mut vec![0; 16 << 20]).unwrap();
}

#[test]
fn a_token_works_from_anywhere_once_its_client_has_closed_its_socket() {
    let (rig, address) = cluster();
    let issued = rig.issue("vm --host g1");
    close_without_goodbye(&rig, open(&address, &issued.export).unwrap());

    tokens::open(&issued).unwrap().write(0, &[2]).unwrap();
}

/// Closing only one half stands for a network that delays the reset.
#[test]
fn a_client_that_gives_up_on_a_request_keeps_its_token_from_clients_elsewhere() {
    let (rig, address) = cluster();
    let issued = rig.issue("vm --host g1");
    let mut client = open(&address, &issued.export).unwrap();
    write(&mut client);
    let all_nodes =
        |verb: &str| rig.run(&format!("dev {verb} --dir {} {}", rig.dir().display(), rig.nodes().join(" ")));
    all_nodes("pause");
    client.write_all(&[raw::request(raw::WRITE, 0, 1), vec![2]].concat()).unwrap();
    client.shutdown(std::net::Shutdown::Write).unwrap();
    all_nodes("resume");
    _ = client.read_to_end(&mut Vec::new());
    close_without_goodbye(&rig, client);

    assert!(tokens::open(&issued).is_err(), "a second client was let in");
}

#[test]
fn a_client_that_has_closed_its_socket_holds_up_no_migration_whenever_its_token_is_removed() {
    for closes_first in [true, false] {
        let (rig, address) = cluster();
        let issued = rig.issue("vm --host g1");
        let mut tool = open(&address, &issued.export).unwrap();
        write(&mut tool);
        if closes_first {
            close_without_goodbye(&rig, tool);
            rig.withdraw(&issued);
        } else {
            rig.withdraw(&issued);
            drop(tool);
        }

        let _guest = tokens::open(&rig.issue("vm --host g1")).unwrap();

        until("the guest may migrate", || rig.attempt("disk migrate vm --from g1 --to g2").status.success());
    }
}

/// The gateway gets the same bytes from fio's end.
#[test]
fn a_guest_whose_proxy_has_closed_its_socket_keeps_its_token_from_clients_elsewhere() {
    let (rig, address) = cluster();
    let issued = rig.issue("vm --host g1");
    close_without_goodbye(&rig, open(&address, &issued.export).unwrap());

    let second = tokens::open(&issued);

    expect_failure("was let in", || assert!(second.is_err(), "the second client was let in"));
}

/// The gateway sees the same of a replaced guest that runs on.
#[test]
fn a_migration_s_source_that_ends_only_after_its_gateway_s_restart_holds_up_no_later_migration() {
    let (rig, address) = cluster();
    let source = open(&address, &rig.issue("vm --host g1").export).unwrap();
    tokens::open(&rig.issue("vm --host g2 --standby")).unwrap().write(0, &[1]).unwrap();
    rig.stop(&["g1"]).unwrap();
    rig.start(&["g1"]).unwrap();
    rig.await_service().unwrap();
    drop(source);
    let mut guest = tokens::open(&rig.issue("vm --host g1 --standby --from g2")).unwrap();
    guest.write(0, &[2]).unwrap();

    let next = rig.attempt("attachment create vm --host g2 --standby --from g1");

    let said = String::from_utf8_lossy(&next.stderr);
    expect_failure("may still run on g1", || assert!(next.status.success(), "{said}"));
}
