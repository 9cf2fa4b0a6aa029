//! A drive may keep old bytes where it has said that it wrote new ones, and any page may rot.

use paddock_page_store::format::{Cipher, Secret, Superblock};
use paddock_page_store::{Settings, Store};
use paddock_store_api::{Action, BlockStore, Device, MemoryDevice, Op, Outcome};
use paddock_store_conformance::bench::{FIRST, MIB, version, write};
use paddock_store_conformance::model::{build, data_of, object};
use paddock_types::Content::{Damaged, Data, Zero};
use paddock_types::{Losses, SlotId, Time};

use crate::{Bench, KEY, checkpoint, settings};

fn is_write_of(cipher: &Cipher, action: &Action, data: &[u8]) -> bool {
    let mut device = MemoryDevice::new(1);
    if matches!(action, Action::Write { .. }) {
        device.perform(action).unwrap();
    }
    device.pages().into_iter().any(|offset| {
        let read = cipher.over(&mut device).perform(&Action::Read { offset, length: data.len() });
        matches!(read, Ok(Outcome::Read(bytes)) if bytes == data)
    })
}

/// Performs the operation, but drops the write of this data. If it `stops_there`, that write never ends.
fn apply_without(bench: &mut Bench, op: Op, data: &[u8], stops_there: bool) {
    let cipher = Superblock::find(&mut bench.device, KEY).unwrap().cipher();
    bench.store.submit(0, op);
    while let Some(io) = bench.store.poll_io().or_else(|| bench.store.poll_background_io()) {
        if !is_write_of(&cipher, &io.action, data) {
            bench.store.complete(io.id, bench.device.perform(&io.action).unwrap());
        } else if !stops_there {
            bench.store.complete(io.id, Outcome::Done);
        }
    }
}

/// Every page that the next write may get has old data of another guest. The suite's data is chosen so that all
/// blocks have the same CRC-32C.
fn with_old_data_everywhere(settings: Settings) -> Bench {
    let mut bench = Bench::new(settings);
    bench.apply(write(object(0, 0, 0), 0..1, version(1, Data)));
    (2..12).for_each(|sequence| bench.apply(write(object(1, 0, 0), 0..1024, version(sequence, Data))));
    checkpoint(&mut bench);
    bench
}

#[test]
fn a_torn_commit_does_not_pass_off_another_guest_s_data_as_its_own() {
    let (encrypted, new) = (settings(8 * MIB), version(20, Data));
    let plain = Settings { encryption: None, ..encrypted };
    // Page parity makes up for one missing page.
    for (settings, blocks, found) in [(plain, 1, 1), (encrypted, 1, 20), (encrypted, 2, 1)] {
        let mut bench = with_old_data_everywhere(settings);
        let data = Vec::from_iter((0..blocks).flat_map(|block| data_of(new.stamp, block)));
        apply_without(&mut bench, write(object(0, 0, 0), 0..blocks, new), &data, true);
        assert!(!bench.store.has_done());
        bench.lose_power();
        assert!(bench.read(object(0, 0, 0), FIRST) == Ok(build(FIRST, true, |_| version(found, Data))));
    }
}

#[test]
fn a_write_of_data_that_the_drive_drops_is_found_damaged() {
    let (mut bench, new) = (with_old_data_everywhere(settings(8 * MIB)), version(20, Data));
    apply_without(&mut bench, write(object(0, 0, 0), 0..1, new), &data_of(new.stamp, 0), false);
    assert!(bench.store.poll_done().is_some());
    assert!(bench.read(object(0, 0, 0), FIRST) == Ok(build(FIRST, true, |_| version(20, Damaged))));
}

/// The pages that a twin store with this secret writes for its next commit turn up on the drive.
fn survives_a_commit_forged_with(secret: Secret) -> bool {
    // On an encrypted store, the forger would need the cipher's key too.
    let real = Settings { encryption: None, ..settings(8 * MIB) };
    let mut guessed = real;
    guessed.keys.checksums = secret;
    let [mut victim, mut twin] = [real, guessed].map(|settings| {
        let mut bench = Bench::on(MemoryDevice::new(1), settings);
        bench.apply(write(object(0, 0, 0), 0..1, version(1, Data)));
        bench.run_until_idle();
        bench
    });
    let before = twin.device.clone();
    twin.apply(write(object(0, 0, 0), 0..1, version(2, Zero)));
    twin.run_until_idle();
    for page in twin.device.pages().into_iter().filter(|&page| twin.device.page(page) != before.page(page)) {
        let [bytes, _] = twin.device.page(page);
        victim.device.perform(&Action::durable_write(page, bytes)).unwrap();
    }

    victim.lose_power();
    victim.read(object(0, 0, 0), FIRST) == Ok(build(FIRST, true, |_| version(1, Data)))
}

#[test]
fn a_gateway_cannot_forge_a_commit_without_the_store_s_secret() {
    assert!(survives_a_commit_forged_with(Secret([0; 4])), "the forged commit was replayed");
    let real_secret = settings(8 * MIB).keys.checksums;
    assert!(!survives_a_commit_forged_with(real_secret), "the attack lacks more than the secret");
}

/// Only a start reads the superblocks, the roots and the journal, so a scrub writes them anew.
#[test]
fn after_a_scrub_any_page_may_rot_again() {
    let mut bench = Bench::new(Settings { image_bytes: 64, ..settings(64 * MIB).tiny() });
    (0..40).for_each(|index| bench.apply(write(object(index % 2, 0, index), 0..1, version(1, Zero))));
    bench.store.expire(Time::from_micros(1));
    bench.run_until_idle();
    let expected = bench.contents(SlotId(0)).unwrap();
    let rot = |device: &mut MemoryDevice, page| device.damage(page, &[0xff; 4096]);

    let healthy = bench.device.clone();
    for first in healthy.pages() {
        let mut bench = Bench::on(healthy.clone(), bench.settings);
        bench.run_until_idle();
        rot(&mut bench.device, first);
        bench.store.prepare_scrub();
        [SlotId(0), SlotId(1)].into_iter().for_each(|slot| _ = bench.contents(slot).unwrap());
        checkpoint(&mut bench);
        for second in bench.device.pages() {
            let mut device = bench.device.clone();
            rot(&mut device, second);
            let store = Store::open(&mut device, bench.settings).unwrap();
            let mut bench = Bench { store, device, settings: bench.settings };
            assert_eq!(bench.store.lost(), Losses::None);
            assert_eq!(bench.digests(SlotId(0)), expected.digests(), "pages {first} and {second}");
            assert!(bench.read(object(0, 0, 0), FIRST).is_ok());
        }
    }
}
