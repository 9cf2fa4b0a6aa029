//! Guests that misuse their queues. Their hypervisor is honest, so they can only write their memory and kick.

use std::fs;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::time::Instant;

use super::harms_nobody;
use super::hypervisor::{AVAILABLE, DATA, HEADER, Hypervisor, PAGE, QUEUE_SIZE, USED, bytes, descriptors};
use crate::nbd::raw::await_hang_up;
use crate::nbd::small_cluster;
use crate::rig::{USED_BYTES, until};

const READ: u64 = 0;
const WRITE: u64 = 1;
const FLUSH: u64 = 4;
const GET_ID: u64 = 8;
const DISCARD: u64 = 11;
const WRITE_ZEROES: u64 = 13;
const UNKNOWN: u64 = 99;

/// A descriptor's flags, where they lie in its second word.
const NEXT: u64 = 1 << 32;
const WRITABLE: u64 = 2 << 32;
const INDIRECT: u64 = 4 << 32;
const TABLE: u64 = 16 << 20;

#[test]
fn a_chain_that_is_too_long_or_loops_stops_its_own_queue_and_nothing_else() {
    harms_nobody(|socket| {
        for (count, last_flags) in [(65_535, 0), (129, 0), (3, NEXT | 1 << 48)] {
            let guest = Hypervisor::connect(socket);
            guest.put(HEADER, &[FLUSH, 0]);
            guest.put_indirect(count, last_flags);
            guest.offer(0, 1);
            // The gateway looks at both queues in each of these turns.
            guest.put(PAGE, &[HEADER, 16 | NEXT | 1 << 48, DATA, 1 | WRITABLE]);
            for count in 1..=3 {
                guest.serve(1, count);
            }
            assert_eq!(guest.answered(0), 0, "a chain of {count} descriptors was served");
        }
        let guest = Hypervisor::connect(socket);
        guest.put(HEADER, &[FLUSH, 0]);
        guest.put_indirect(128, 0);
        guest.serve(0, 1);
    });
}

/// SeaBIOS keeps the size of its largest ring there.
#[test]
fn firmware_is_served_and_keeps_the_bytes_behind_its_used_ring() {
    let rig = small_cluster(1);
    rig.offer_vhost("g1", "");
    rig.run("disk create vm 64M");
    let (socket, behind) = (rig.vhost_socket("g1", "vm"), USED + 4 + 8 * u64::from(QUEUE_SIZE));
    let mut guest = Hypervisor::connect(&socket);
    guest.queues = 1;
    guest.put(behind, &[0x100]);
    guest.reconnect(&socket).unwrap();

    guest.queue(false);
    guest.serve(0, 1);
    let mut found = [0; 8];
    guest.memory.read_exact_at(&mut found, behind).unwrap();
    assert_eq!(u64::from_le_bytes(found), 0x100);
}

#[test]
fn requests_that_need_no_io_keep_to_the_disk_s_limit() {
    let rig = small_cluster(1);
    rig.offer_vhost("g1", "");
    rig.run("disk create vm 64M");
    rig.run("disk limit vm --operations 200 --burst 0s");
    rig.run("wait");
    let guest = Hypervisor::connect(&rig.vhost_socket("g1", "vm"));
    guest.memory.write_all_at(&descriptors(0, HEADER, DATA, 512, false), 0).unwrap();

    // The last is a read past the end.
    for (round, header) in (1..).zip([[FLUSH, 0], [GET_ID, 0], [UNKNOWN, 0], [READ, u64::MAX]]) {
        guest.put(HEADER, &header);
        let started = Instant::now();
        guest.serve(0, round * QUEUE_SIZE);
        assert!(started.elapsed().as_millis() >= 250, "{header:?} took only {:?}", started.elapsed());
    }
}

#[test]
fn a_discard_or_a_zeroing_heeds_its_flags() {
    const BYTES: u32 = 5 << 20;
    let (done, unsupported, unmap) = (0, 2, 1);
    let rig = small_cluster(1);
    rig.offer_vhost("g1", "");
    rig.run("disk create vm 64M");
    let guest = Hypervisor::connect(&rig.vhost_socket("g1", "vm"));
    guest.memory.write_all_at(&descriptors(0, HEADER, DATA, 16, true), 0).unwrap();
    let used_bytes = || rig.total(&rig.nodes(), USED_BYTES);
    let at_first = used_bytes();

    let cases = [
        (DISCARD, 0, done),
        (DISCARD, unmap, unsupported),
        (DISCARD, 2, unsupported),
        (WRITE_ZEROES, unmap, done),
        (WRITE_ZEROES, 1 << 31, unsupported),
        (WRITE_ZEROES, 0, done),
    ];
    for (count, (kind, flags, status)) in (1..).zip(cases) {
        assert!(used_bytes() < at_first + u64::from(BYTES));
        guest.put(HEADER, &[kind, 0]);
        guest.put(DATA, &[8, u64::from(BYTES / 512) | flags << 32]);
        guest.serve(0, count);
        assert_eq!(guest.bytes_at(HEADER + 16, 1), [status], "request {kind} with flags {flags}");
    }

    until("the last zeroes take space", || used_bytes() >= at_first + 3 * u64::from(BYTES));
}

#[test]
fn a_queue_that_is_stopped_first_answers_its_write_in_flight() {
    let rig = small_cluster(1);
    rig.offer_vhost("g1", "");
    rig.run("disk create vm 64M");
    let mut guest = Hypervisor::connect(&rig.vhost_socket("g1", "vm"));
    guest.queue(true);

    // A busy machine may take longer for a write than a stop may wait.
    until("a stop has waited for the write", || {
        rig.pause(&["g1"]).unwrap();
        guest.offer(0, guest.answered(0) + 1);
        guest.ask_for_features();
        guest.ask_to_stop_queue(0);
        let before = guest.answered(0);
        rig.resume(&["g1"]).unwrap();
        guest.await_answer();
        guest.await_answer();
        let has_waited = guest.answered(0) > before;
        guest.start_queues().unwrap();
        guest.serve(0, before + 1);
        has_waited
    });
}

#[test]
fn a_guest_s_memory_is_left_out_of_the_gateway_s_core_dumps() {
    let rig = small_cluster(1);
    rig.offer_vhost("g1", "");
    rig.run("disk create vm 64M");
    let _guest = Hypervisor::connect(&rig.vhost_socket("g1", "vm"));

    let mappings = fs::read_to_string(format!("/proc/{}/smaps", rig.process("g1").pid.unwrap())).unwrap();

    let (_, from_the_guest_s) = mappings.split_once("memfd:guest").unwrap();
    let flags = from_the_guest_s.lines().find(|line| line.starts_with("VmFlags:")).unwrap();
    assert!(flags.split(' ').any(|flag| flag == "dd"), "{flags}");
}

#[test]
fn disks_whose_long_names_begin_alike_have_different_serial_numbers() {
    let rig = small_cluster(1);
    rig.offer_vhost("g1", "");
    let serials =
        ["vm", "customer-17-database", "customer-17-database-a", "customer-17-database-b"].map(|disk| {
            rig.run(&format!("disk create {disk} 64M"));
            let guest = Hypervisor::connect(&rig.vhost_socket("g1", disk));
            guest.memory.write_all_at(&descriptors(0, HEADER, DATA, 20, false), 0).unwrap();
            guest.put(HEADER, &[GET_ID, 0]);
            guest.serve(0, 1);
            let mut serial = [0xff; 20];
            guest.memory.read_exact_at(&mut serial, DATA).unwrap();
            str::from_utf8(&serial).unwrap().trim_end_matches('\0').to_owned()
        });

    // Guests mount by these, so they must never change.
    assert_eq!(serials, ["vm", "customer-17-database", "customer-+1355405cfc", "customer-+fd05dcd560"]);
}

/// Each request waits for the one before it, and nothing but that one's answer lets it go on.
#[test]
fn writes_of_one_sector_in_all_queues_are_answered_after_a_single_kick() {
    let rig = small_cluster(1);
    rig.offer_vhost("g1", "");
    rig.run("disk create vm 64M");
    let guest = Hypervisor::connect(&rig.vhost_socket("g1", "vm"));
    guest.put(HEADER, &[WRITE, 0]);
    for queue in 0..2 {
        guest.memory.write_all_at(&descriptors(0, HEADER, DATA, 512, true), queue * PAGE).unwrap();
    }

    guest.memory.write_all_at(&QUEUE_SIZE.to_le_bytes(), AVAILABLE + 2).unwrap();
    guest.serve(1, QUEUE_SIZE);
    until("the other queue is answered too", || guest.answered(0) == QUEUE_SIZE);
}

#[test]
fn a_large_request_is_served_in_parts_and_keeps_every_byte() {
    let rig = small_cluster(1);
    rig.offer_vhost("g1", "");
    rig.run("disk create vm 64M");
    let guest = Hypervisor::connect(&rig.vhost_socket("g1", "vm"));
    let data = Vec::from_iter((0..(9 << 20) + 512).map(|at: u32| (at % 251).to_le_bytes()[0]));

    guest.memory.write_all_at(&data, DATA).unwrap();
    for (count, kind) in [(1, WRITE), (2, READ)] {
        guest.memory.write_all_at(&descriptors(0, HEADER, DATA, data.len(), kind == WRITE), 0).unwrap();
        guest.put(HEADER, &[kind, 3]);
        guest.serve(0, count);
        let mut found = vec![0; data.len()];
        guest.memory.read_exact_at(&mut found, DATA).unwrap();
        assert!(found == data);
        guest.memory.write_all_at(&vec![0; data.len()], DATA).unwrap();
    }

    assert!(rig.reader("vm").read(3 * 512, data.len().try_into().unwrap()).unwrap() == data);
    assert_eq!(rig.metric("g1", r#"paddock_gateway_request_seconds_count{kind="write"}"#), 5);
}

#[test]
fn writes_that_are_half_done_when_their_memory_is_lost_store_nothing_that_the_guest_did_not_give() {
    const WRITES: u16 = 6;
    const WRITE_BYTES: usize = 4 << 20;
    let rig = small_cluster(1);
    rig.offer_vhost("g1", "workers = 1");
    rig.run("disk create vm 32M");
    let old = vec![b'o'; usize::from(WRITES + 1) * WRITE_BYTES];
    rig.client("vm").write(0, &old).unwrap();
    let mut guest = Hypervisor::connect(&rig.vhost_socket("g1", "vm"));
    guest.memory.write_all_at(&vec![b'n'; WRITE_BYTES], DATA).unwrap();

    // The first halves are answered while the gateway is paused, so that it finds all the answers at once.
    let nodes = ["n1", "n2", "n3"];
    rig.pause(&nodes).unwrap();
    // The first request is a small read, whose answer meets the loss.
    for number in 0..=WRITES {
        let (kind, bytes) = if number == 0 { (READ, 512) } else { (WRITE, WRITE_BYTES) };
        let (head, place) = (3 * number, u64::from(number));
        let header = HEADER + 32 * place;
        let chain = descriptors(head, header, DATA, bytes, kind == WRITE);
        guest.memory.write_all_at(&chain, 16 * u64::from(head)).unwrap();
        guest.put(header, &[kind, place * WRITE_BYTES as u64 / 512]);
        guest.memory.write_all_at(&head.to_le_bytes(), AVAILABLE + 4 + 2 * place).unwrap();
    }
    guest.offer(0, WRITES + 1);
    let held_bytes = || rig.metric("g1", r#"paddock_gateway_held_bytes{worker="0"}"#);
    until("every write has begun", || held_bytes() >= u64::from(WRITES) * (2 << 20));
    guest.memory.set_len(DATA).unwrap();
    rig.pause(&["g1"]).unwrap();
    rig.resume(&nodes).unwrap();
    rig.run("disk create other 1M");
    rig.resume(&["g1"]).unwrap();
    await_hang_up(&mut guest.stream);

    let found = rig.reader("vm").read(0, old.len().try_into().unwrap()).unwrap();
    assert!(!found.contains(&0), "the disk has zeroes that nobody wrote");
}

#[test]
fn a_migration_logs_the_pages_of_an_answer_and_not_all_the_space_that_the_guest_offered() {
    let rig = small_cluster(1);
    rig.offer_vhost("g1", "");
    rig.run("disk create vm 64M");
    let mut guest = Hypervisor::connect(&rig.vhost_socket("g1", "vm"));
    let log = guest.start_log();

    guest.memory.write_all_at(&descriptors(0, HEADER, DATA, 8 << 20, false), 0).unwrap();
    guest.put(HEADER, &[FLUSH, 0]);
    for count in 1..=2 {
        guest.serve(0, count);
    }

    let mut bits = [0; 8];
    log.read_exact_at(&mut bits, 0).unwrap();
    assert_eq!(u64::from_le_bytes(bits), 1 << 0 | 1 << 2, "only the ring and the status were written");
}

impl Hypervisor {
    fn put(&self, at: u64, words: &[u64]) {
        self.memory.write_all_at(&bytes(words), at).unwrap();
    }

    /// Makes the first descriptor of the first queue an indirect table: a header, and then single bytes.
    fn put_indirect(&self, count: u64, last_flags: u64) {
        let mut table = vec![HEADER, 16 | NEXT | 1 << 48];
        table.extend((2..count).flat_map(|next| [DATA, 1 | WRITABLE | NEXT | next << 48]));
        table.extend([DATA, 1 | WRITABLE | last_flags]);
        self.put(TABLE, &table);
        self.put(0, &[TABLE, (16 * count) | INDIRECT]);
    }

    /// Offers the queue's first descriptor again and again, until it has been offered `count` times in all.
    fn offer(&self, queue: u64, count: u16) {
        self.memory.write_all_at(&count.to_le_bytes(), queue * PAGE + AVAILABLE + 2).unwrap();
        (&self.kick).write_all(&1_u64.to_ne_bytes()).unwrap();
    }

    fn answered(&self, queue: u64) -> u16 {
        let mut index = [0; 2];
        self.memory.read_exact_at(&mut index, queue * PAGE + USED + 2).unwrap();
        u16::from_le_bytes(index)
    }

    #[track_caller]
    pub(super) fn serve(&self, queue: u64, count: u16) {
        self.offer(queue, count);
        until("the requests are answered", || self.answered(queue) == count);
    }
}
