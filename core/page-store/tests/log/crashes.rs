//! Kills, losses of power and failed syncs, at any moment and during starts too.

use paddock_page_store::log::Settings;
use paddock_store_api::{MemoryDevice, OpenError};
use paddock_store_conformance::bench::Dying;

use crate::for_each_seed;
use crate::rig::{Rig, Started, superblock};

#[test]
fn no_crash_loses_a_durable_commit_or_keeps_a_torn_one() {
    for_each_seed(2000, |seed| {
        let mut rig = Rig::new(seed);
        for _ in 0..6 {
            rig.run_a_while();
            if rig.random.u8(..6) == 0 {
                rig.device.fail_next_sync();
                while rig.run(1).is_ok() {}
            }
            let store = loop {
                if rig.random.u8(..3) == 0 {
                    rig.device.kill();
                } else {
                    rig.device.lose_power();
                }
                let changes_left = if rig.random.bool() { usize::MAX } else { rig.random.usize(..9) };
                match Started::open(&mut Dying { device: &mut rig.device, changes_left }, rig.store.settings)
                {
                    Ok(store) => break store,
                    Err(error) => assert!(matches!(error, OpenError::Device(_)), "{error}"),
                }
            };
            rig.resume(store);
        }
    });
}

#[test]
fn formatting_can_be_cut_short_anywhere() {
    for_each_seed(300, |seed| {
        let (mut device, settings) = (MemoryDevice::new(seed), Settings::default());
        let mut dying = Dying { device: &mut device, changes_left: usize::try_from(seed % 8).unwrap() };
        let has_ended = Started::format(&mut dying, superblock(8), settings).is_ok();
        device.lose_power();
        match Started::open(&mut device, settings) {
            Ok(store) => assert_eq!(store.log.position(), 0),
            Err(error) => assert!(!has_ended && matches!(error, OpenError::Blank | OpenError::Unrecoverable)),
        }
    });
}

#[test]
fn records_larger_than_the_ring_or_a_chunk_survive() {
    let mut rig = Rig::with(1, 8, Settings::default());
    for filler_bytes in [30_000, 4_000, 600 << 10, 10, 3 << 20, 300 << 10, 300 << 10, 300 << 10] {
        rig.put(1, filler_bytes);
    }
    rig.drain();
    rig.lose_power();
    assert!(rig.store.log.journal_page_count() > 2 * 1024);
}
