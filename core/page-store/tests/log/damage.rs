//! Rot and failed reads, also together with a crash.

use fastrand::Rng;
use paddock_known_issue::expect_failure;
use paddock_page_store::format::{PAGE, ROOTS, SUPERBLOCKS};
use paddock_page_store::log::Settings;
use paddock_store_api::{MemoryDevice, OpenError, PAGE_BYTES, SECTOR_BYTES};
use paddock_store_conformance::bench::Dying;
use paddock_store_conformance::{Flaky, corrupt_page};

use crate::for_each_seed;
use crate::rig::{Rig, Started};

/// Crashes a running log again and again. Each time the device gets the fault on one page, sometimes after a start that
/// was cut short. The store must start, keep the commits up to `kept`, and have at most one bad block.
fn crash_with(fault: fn(&mut MemoryDevice, u64, &mut Rng), kept: fn(&Started) -> u64) {
    for_each_seed(500, |seed| {
        let mut rig = Rig::new(seed);
        for _ in 0..4 {
            rig.run_a_while();
            for _ in 0..6 {
                let mut device = rig.device.clone();
                device.lose_power();
                if rig.random.bool() {
                    let changes_left = rig.random.usize(..9);
                    let _ =
                        Started::open(&mut Dying { device: &mut device, changes_left }, rig.store.settings);
                    device.lose_power();
                }
                let offset = rig.random.choice(device.pages()).unwrap();
                fault(&mut device, offset, &mut rig.random);

                let store = Started::open(&mut device, rig.store.settings).unwrap();
                assert!(!store.log.has_lost_commits());
                assert!(rig.check(&store, &mut device, kept(&rig.store)) <= 1);
            }
        }
    });
}

#[test]
fn a_crash_and_a_bad_sector_lose_no_durable_commit() {
    let damage_sector = |device: &mut MemoryDevice, offset, random: &mut Rng| {
        let mut mask = [0; SECTOR_BYTES];
        random.fill(&mut mask);
        device.damage(offset + random.u64(..8) * SECTOR_BYTES as u64, &mask);
    };
    crash_with(damage_sector, |store| store.log.durable());
}

#[test]
fn a_crash_and_a_corrupt_or_misplaced_page_lose_no_sealed_commit() {
    crash_with(corrupt_page, |store| store.log.safe());
}

#[test]
fn a_crash_and_an_unreadable_page_lose_no_sealed_commit() {
    crash_with(|device, offset, _| device.fail_reads_of(offset), |store| store.log.safe());
}

#[test]
fn a_start_between_two_roots_can_be_cut_short_and_then_lose_either_root() {
    for_each_seed(300, |seed| {
        let mut rig = Rig::new(seed);
        rig.run_a_while();
        while rig.device.page(ROOTS[0] * PAGE) == rig.device.page(ROOTS[1] * PAGE) {
            rig.run(1).unwrap();
        }
        for (changes_left, root) in (0..8).flat_map(|changes| ROOTS.map(|root| (changes, root))) {
            let mut device = rig.device.clone();
            device.kill();
            let _ = Started::open(&mut Dying { device: &mut device, changes_left }, rig.store.settings);
            device.lose_power();
            device.damage(root * PAGE, &[0xFF; 64]);
            let store = Started::open(&mut device, rig.store.settings).unwrap();
            assert_eq!(rig.check(&store, &mut device, rig.store.log.safe()), 0);
        }
    });
}

#[test]
fn an_unreadable_page_of_data_is_no_sign_of_tearing() {
    let mut rig = Rig::with(1, 16, Settings::default());
    rig.put(1, 0);
    rig.commit_unsealed();
    let &(page, _) = rig.store.toy.state.blocks.values().next().unwrap();
    rig.device.fail_reads_of(page * PAGE);
    let store = Started::open(&mut rig.device, rig.store.settings).unwrap();
    assert_eq!(rig.check(&store, &mut rig.device.clone(), 1), 1);
}

#[test]
fn a_start_repairs_the_copy_that_it_found_bad() {
    let mut rig = Rig::with(1, 16, Settings::default());
    rig.put(0, 20_000);
    rig.lose_power();
    rig.put(0, 20_000);
    rig.begin_checkpoint();
    rig.drain();
    let journal: Vec<_> = rig.store.log.journal_pages().collect();
    for (copy, fixed) in SUPERBLOCKS.into_iter().zip(ROOTS).enumerate() {
        for &page in journal.iter().skip(copy).step_by(2).chain(&<[_; 2]>::from(fixed)) {
            rig.device.damage(page * PAGE, &[0xFF; PAGE_BYTES]);
        }
        rig.lose_power();
    }
}

#[test]
fn widespread_rot_leaves_a_true_earlier_state_or_an_unrecoverable_log() {
    for_each_seed(1000, |seed| {
        let mut rig = Rig::new(seed);
        rig.run_a_while();
        rig.drain();
        let (mut device, one_in) = (rig.device.clone(), rig.random.u32(2..12));
        for offset in device.pages() {
            if rig.random.u32(..one_in) == 0 {
                corrupt_page(&mut device, offset, &mut rig.random);
            }
        }
        match Started::open(&mut device, rig.store.settings) {
            Ok(store) => _ = rig.check(&store, &mut device, 0),
            Err(error) => {
                assert!(matches!(error, OpenError::Unrecoverable | OpenError::Foreign | OpenError::Blank));
            }
        }
    });
}

#[test]
fn the_loss_of_both_frames_of_a_commit_is_reported() {
    let mut rig = Rig::with(1, 16, Settings::default());
    for _ in 0..4 {
        rig.put(1, 0);
        rig.commit_unsealed();
    }
    let second_and_third = || rig.store.superblock.ring().skip(1).take(2).map(|page| page * PAGE);
    let (mut rotten, mut unreadable) = (rig.device.clone(), rig.device.clone());
    for offset in second_and_third() {
        rotten.damage(offset, &[0xFF; PAGE_BYTES]);
        unreadable.fail_reads_of(offset);
    }

    let store = Started::open(&mut rotten, rig.store.settings).unwrap();
    assert!(store.log.has_lost_commits() && store.log.durable() == 1);
    assert!(matches!(Started::open(&mut unreadable, rig.store.settings), Err(OpenError::Unreadable { .. })));
}

/// In the second run those two pages hold a commit that was answered, and its seal. No other page of the log differs.
#[test]
fn a_store_starts_although_the_two_pages_after_its_log_s_end_cannot_be_read() {
    let [unused, used] = [1, 2].map(|commits| {
        let mut rig = Rig::with(1, 16, Settings::default());
        for _ in 0..commits {
            rig.put(1, 0);
            rig.drain();
        }
        let mut device = rig.device.clone();
        for page in rig.store.superblock.ring().skip(2).take(2) {
            device.fail_reads_of(page * PAGE);
        }
        Started::open(&mut device, rig.store.settings).map(|store| store.log.durable())
    });

    assert!(matches!(used, Err(OpenError::Unreadable { .. })), "{used:?}");
    expect_failure("Unreadable", || assert_eq!(unused.unwrap(), 1));
}

#[test]
fn an_idle_log_that_cannot_be_read_is_neither_given_up_nor_cut_short() {
    for_each_seed(500, |seed| {
        let mut rig = Rig::new(seed);
        rig.run_a_while();
        rig.drain();
        for one_in in [1, 2, 4, 8, 16] {
            let mut device = rig.device.clone();
            for offset in device.pages().into_iter().filter(|_| rig.random.u32(..one_in) == 0) {
                device.fail_reads_of(offset);
            }
            let before = device.clone();
            match Started::open(&mut device, rig.store.settings) {
                Ok(store) => _ = rig.check(&store, &mut device, rig.store.log.latest()),
                Err(error) => {
                    assert!(matches!(error, OpenError::Unreadable { .. } | OpenError::Device(_)), "{error}");
                    crate::devices::assert_untouched(&device, &before);
                }
            }
        }
    });
}

#[test]
fn reads_that_fail_on_and_off_during_starts_lose_no_sealed_commit() {
    for_each_seed(300, |seed| {
        let mut rig = Rig::new(seed);
        for _ in 0..6 {
            rig.run_a_while();
            rig.drain();
            rig.device.lose_power();
            let _ = Started::open(
                &mut Flaky { device: &mut rig.device, random: &mut rig.random },
                rig.store.settings,
            );
            rig.lose_power();
        }
    });
}
