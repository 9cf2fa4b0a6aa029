//! What the log writes and keeps while nothing goes wrong.

use paddock_page_store::format::{PAGE, SUPERBLOCKS};
use paddock_page_store::log::Settings;

use crate::rig::Rig;

fn rig() -> Rig {
    Rig::with(1, 64, Settings::default())
}

#[test]
fn a_lone_block_takes_two_pages_and_its_seal_a_third() {
    let mut rig = rig();
    for _ in 0..10 {
        rig.put(1, 40);
        rig.commit_unsealed();
    }
    assert_eq!((rig.written_pages, rig.store.log.sealed()), (20, 9));
    rig.drain();
    assert_eq!(rig.written_pages, 21);
}

#[test]
fn what_comes_while_four_commits_are_in_flight_shares_the_fifth() {
    let mut rig = rig();
    for _ in 0..20 {
        rig.put(1, 0);
        rig.poll();
    }
    assert_eq!((rig.store.log.durable(), rig.store.log.latest()), (0, 5));
}

#[test]
fn neither_starts_nor_checkpoints_nor_seals_count_as_commits() {
    let mut rig = rig();
    rig.put(1, 0);
    for _ in 0..3 {
        rig.drain();
        rig.note_image();
        rig.begin_checkpoint();
        rig.drain();
        rig.lose_power();
    }
    assert_eq!(rig.store.log.durable(), 1);
}

#[test]
fn the_journal_gives_up_the_pages_of_records_that_are_not_kept() {
    let mut rig = rig();
    for _ in 0..300 {
        rig.put(1, 3000);
        rig.drain();
    }
    assert!(rig.store.journal_pages.len() > 300);
    rig.note_image();
    rig.begin_checkpoint();
    rig.drain();
    assert!(rig.store.journal_pages.len() < 50);
    rig.lose_power();
}

#[test]
fn a_running_log_can_repair_its_superblocks() {
    let mut rig = rig();
    for page in SUPERBLOCKS {
        rig.device.damage(page * PAGE, &[0xFF; 64]);
    }
    rig.store.log.rewrite_superblocks();
    rig.drain();
    rig.lose_power();
}
