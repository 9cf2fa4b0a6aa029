//! What a store does about the scattered data and broken free space that small overwrites leave.

use fastrand::Rng;
use paddock_page_store::Settings;
use paddock_store_api::{BlockStore, Device, Requester};
use paddock_store_conformance::bench::{MIB, read, version, write};
use paddock_store_conformance::model::{build_at, object};
use paddock_types::Content::Data;
use paddock_types::{BlockRange, GatewayId, Peer, Time};

use crate::costs::{Traffic, perform_for};
use crate::{Bench, checkpoint, settings};

const RANGE: BlockRange = BlockRange { start: 0, end: 256 };

fn guest() -> Requester {
    Requester::Gateway(Peer::Gateway(GatewayId::of("g1")))
}

/// Overwrites 16 MiB three times, block by block, on a file system with this much to spare. Returns the last third's
/// traffic, and by how much the file has grown.
fn overwritten(spare_bytes: u64) -> (Traffic, u64) {
    let (mut bench, mut random) = (Bench::new(settings(1024 * MIB)), Rng::with_seed(1));
    let whole = (0..4).map(|index| write(object(0, 0, index), 0..1024, version(1, Data)));
    perform_for(guest(), &mut bench, 1, whole);
    let before = bench.device.allocated_bytes();
    bench.store.set_file_system_space(spare_bytes);
    let mut ops = (2..).map(|sequence| {
        let block = random.u16(..1024);
        write(object(0, 0, random.u32(..4)), block..block + 1, version(sequence, Data))
    });
    let [.., traffic] = [(); 3].map(|()| perform_for(guest(), &mut bench, 32, ops.by_ref().take(4096)));
    (traffic, bench.device.allocated_bytes() - before)
}

#[test]
fn a_thin_file_grows_so_that_small_writes_share_requests_but_only_into_plenty_of_space() {
    let [(cramped, unchanged), (roomy, growth)] = [256 * MIB, 100 << 30].map(overwritten);
    println!("{} and {} requests; the file grows by {growth} bytes", cramped.writes, roomy.writes);
    assert!(2 * roomy.writes < cramped.writes && growth <= 48 * MIB);
    assert_eq!(unchanged, 0);
}

/// A store in which no two of the first MiB's blocks follow each other.
fn scattered() -> Bench {
    let mut bench = Bench::new(Settings { is_thin: false, ..settings(64 * MIB) });
    let backwards =
        RANGE.iter().rev().map(|block| write(object(0, 0, 0), block..block + 1, version(1, Data)));
    perform_for(guest(), &mut bench, 16, backwards);
    checkpoint(&mut bench);
    bench
}

fn read_for(requester: Requester, bench: &mut Bench) -> Traffic {
    perform_for(requester, bench, 1, [read(object(0, 0, 0), RANGE)].into_iter())
}

#[test]
fn scattered_blocks_that_a_guest_reads_twice_are_put_in_order_and_nothing_else_changes() {
    let (mut bench, id) = (scattered(), object(0, 0, 0));
    let before = (bench.store.watermark(), bench.digests(id.slot), bench.store.used_bytes());
    assert!((0..3).all(|_| read_for(Requester::Local, &mut bench).writes == 0));
    let traffic = [(); 4].map(|()| read_for(guest(), &mut bench));
    assert_eq!(traffic.map(|it| (it.reads, it.written_bytes >> 20)), [(256, 0), (256, 1), (1, 0), (1, 0)]);

    bench.lose_power();
    bench.store.check_index();
    assert_eq!((bench.store.watermark(), bench.digests(id.slot), bench.store.used_bytes()), before);
    assert_eq!(bench.store.leaked_bytes(), 0);
    assert!(bench.read(id, RANGE) == Ok(build_at(id.index, RANGE, true, |_| version(1, Data))));
}

#[test]
fn neither_a_write_during_the_read_nor_a_crash_during_the_rewrite_is_undone_by_it() {
    for steps in 0..16 {
        let (mut bench, id) = (scattered(), object(0, 0, 0));
        read_for(guest(), &mut bench);
        bench.store.submit_for(guest(), 0, read(id, RANGE));
        let reads = Vec::from_iter(std::iter::from_fn(|| bench.store.poll_io()));
        let is_overwritten = steps % 2 == 0;
        if is_overwritten {
            bench.apply(write(id, 7..8, version(2, Data)));
        }
        for io in reads {
            bench.store.complete(io.id, bench.device.perform(&io.action).unwrap());
        }
        while !bench.store.has_done() {
            bench.device.step(Time::ZERO, &mut bench.store).unwrap();
        }
        for _ in 0..steps / 2 {
            bench.device.step(Time::ZERO, &mut bench.store).unwrap();
        }
        bench.lose_power();
        let expected = |block| version(if is_overwritten && block == 7 { 2 } else { 1 }, Data);
        assert!(bench.read(id, RANGE) == Ok(build_at(id.index, RANGE, true, expected)));
    }
}
