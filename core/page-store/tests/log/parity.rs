//! With page parity a commit is answered before it is sealed, so it must survive a bad page by itself.

use paddock_page_store::format::PAGE;
use paddock_page_store::log::Settings;
use paddock_store_api::{Action, Device, MemoryDevice, OpenError, PAGE_BYTES};
use paddock_store_conformance::bench::Dying;

use crate::rig::{Rig, Started};

const FAULTS: [fn(&mut MemoryDevice, u64); 2] =
    [|device, offset| device.damage(offset, &[0xFF; PAGE_BYTES]), MemoryDevice::fail_reads_of];

/// A log whose only commit has this many blocks, and is safe but not sealed.
fn answered(blocks: usize, filler_bytes: usize) -> Rig {
    let mut rig = Rig::with_page_parity(1, 64, Settings::default());
    rig.put(blocks, filler_bytes);
    rig.commit_unsealed();
    assert_eq!(rig.store.log.safe(), 1);
    rig
}

#[test]
fn a_lone_block_takes_one_request_and_needs_no_seal() {
    let mut rig = Rig::with_page_parity(1, 64, Settings::default());
    for commit in 1..=10 {
        rig.put(1, 40);
        rig.drain();
        assert_eq!((rig.store.log.safe(), rig.requests, rig.written_pages), (commit, commit, 3 * commit));
    }
}

#[test]
fn an_idle_log_seals_a_large_commit_or_several_small_ones() {
    for commits in [&[5][..], &[0], &[1, 1]] {
        let mut rig = Rig::with_page_parity(1, 64, Settings::default());
        for &blocks in commits {
            rig.put(blocks, 0);
            rig.poll();
        }
        rig.drain();
        assert_eq!(rig.store.log.sealed(), commits.len() as u64);
    }
}

/// Only the frame says where the data lies, so a parity over data and frame together would not do.
#[test]
fn an_answered_commit_outlasts_a_loss_of_power_and_any_page_of_its_frame() {
    for (blocks, filler_bytes) in [(0, 0), (1, 0), (4, 0), (5, 0), (1, 9000), (40, 9000)] {
        let rig = answered(blocks, filler_bytes);
        for (page, fault) in rig.store.superblock.ring().take(12).flat_map(|page| FAULTS.map(|it| (page, it)))
        {
            let mut device = rig.device.clone();
            device.lose_power();
            fault(&mut device, page * PAGE);
            let store = Started::open(&mut device, rig.store.settings).unwrap();
            assert_eq!(rig.check(&store, &mut device, 1), 0);
        }
    }
}

#[test]
fn a_corrupt_page_of_an_unsealed_commit_s_data_is_rebuilt_and_stays_so() {
    for blocks in [1, 4, 5, 40] {
        let rig = answered(blocks, 0);
        for (&(page, _), changes_left) in rig.store.toy.state.blocks.values().zip((0..8).cycle()) {
            let mut device = rig.device.clone();
            device.damage(page * PAGE, &[0xFF; PAGE_BYTES]);
            let _ = Started::open(&mut Dying { device: &mut device, changes_left }, rig.store.settings);
            for _ in 0..2 {
                device.lose_power();
                let store = Started::open(&mut device, rig.store.settings).unwrap();
                assert_eq!(rig.check(&store, &mut device, 1), 0);
            }
        }
    }
}

/// A drive that reported a loss here would keep its slots waiting for an absent replica.
#[test]
fn a_kill_in_the_middle_of_a_commit_drops_it_and_reports_no_loss() {
    let mut rig = answered(1, 0);
    let before = rig.device.clone();
    rig.put(1, 0);
    rig.drain();
    for page in rig.store.superblock.ring().skip(3).take(3) {
        let (mut device, [written, _]) = (before.clone(), rig.device.page(page * PAGE));
        device.perform(&Action::write(page * PAGE, written)).unwrap();
        let store = Started::open(&mut device, rig.store.settings).unwrap();
        assert!(!store.log.has_lost_commits() && store.log.durable() == 1);
        assert_eq!(rig.check(&store, &mut device, 1), 0);
    }
}

#[test]
fn a_start_does_not_give_up_data_whose_only_copy_cannot_be_read() {
    let mut rig = answered(1, 0);
    rig.put(0, 0);
    rig.drain();
    for page in rig.store.superblock.ring().take(2) {
        rig.device.fail_reads_of(page * PAGE);
    }
    assert!(matches!(Started::open(&mut rig.device, rig.store.settings), Err(OpenError::Unreadable { .. })));
    rig.device.restore_reads();
    rig.lose_power();
}
