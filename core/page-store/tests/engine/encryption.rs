//! What a device shows without its key, and what a store does with another.

use paddock_page_store::format::{Key, Label, PAGE, ROOTS, SUPERBLOCKS, Superblock};
use paddock_page_store::{Encryption, Inspection, Salt, Settings, Store};
use paddock_store_api::{Action, BlockStore, Device, MemoryDevice, OpenError};
use paddock_store_conformance::bench::{FIRST, MIB, version, write};
use paddock_store_conformance::model::{build, data_of, object};
use paddock_types::Content::Data;
use paddock_types::NodeKey;

use crate::{Bench, KEY, checkpoint, settings};

fn written(encryption: Option<Encryption>) -> Bench {
    let mut bench = Bench::new(Settings { encryption, ..settings(8 * MIB) });
    bench.apply(write(object(0, 0, 0), 0..64, version(1, Data)));
    checkpoint(&mut bench);
    bench
}

fn contents(device: &MemoryDevice) -> Vec<u8> {
    device.pages().into_iter().flat_map(|offset| device.page(offset)[0].to_vec()).collect()
}

fn refusal(mut device: MemoryDevice, settings: Settings) -> OpenError {
    let before = contents(&device);
    let error = Store::open(&mut device, settings).unwrap_err();
    assert!(contents(&device) == before, "the device was touched");
    error
}

#[test]
fn an_encrypted_device_shows_neither_data_nor_secrets() {
    for encryption in [None, Some(Encryption::PREDICTABLE)] {
        let mut bench = written(encryption);
        let keys = Superblock::find(&mut bench.device, KEY).unwrap().keys;
        let contents = contents(&bench.device);
        let shows = |text: &[u8]| contents.windows(text.len()).any(|it| it == text);
        let checksums = postcard::to_stdvec(&keys.checksums).unwrap();
        for secret in [&data_of(version(1, Data).stamp, 7)[..32], &keys.digests.0, &checksums] {
            assert_eq!(shows(secret), encryption.is_none());
        }
        assert!(!shows(&NodeKey::PREDICTABLE.0));
    }
}

#[test]
fn each_salt_gives_a_store_another_key() {
    let roots = [1, 2].map(|salt| {
        let bench = written(Some(Encryption { salt: Salt([salt; 32]), ..Encryption::PREDICTABLE }));
        // The second half of a root is zeroes.
        bench.device.page(ROOTS[0] * PAGE)[0].slice(2048..)
    });
    assert_ne!(roots[0], roots[1]);
}

#[test]
fn a_wrong_or_missing_key_leaves_the_store_untouched_and_the_right_one_opens_it() {
    let Bench { device, settings, .. } = written(Some(Encryption::PREDICTABLE));
    let with = |encryption| Settings { encryption, ..settings };
    let wrong = Encryption { key: NodeKey([1; 32]), ..Encryption::PREDICTABLE };
    assert!(matches!(refusal(device.clone(), with(None)), OpenError::NoKey));
    assert!(matches!(refusal(device.clone(), with(Some(wrong))), OpenError::WrongKey));
    assert!(matches!(Inspection::open(device.clone(), Some(wrong.key)), Err(OpenError::WrongKey)));

    let mut bench =
        Bench::on(device, with(Some(Encryption { salt: Salt([9; 32]), ..Encryption::PREDICTABLE })));
    assert!(bench.read(object(0, 0, 0), FIRST) == Ok(build(FIRST, true, |_| version(1, Data))));
}

#[test]
fn a_plain_store_keeps_its_data_and_its_old_format_on_a_node_that_has_a_key() {
    let mut bench = Bench::on(written(None).device, settings(8 * MIB));
    checkpoint(&mut bench);
    assert!(!bench.store.is_encrypted());
    assert!(bench.read(object(0, 0, 0), FIRST) == Ok(build(FIRST, true, |_| version(1, Data))));
    for page in SUPERBLOCKS {
        assert_eq!(Key::SUPERBLOCK.decode::<u32>(&bench.device.page(page * PAGE)[0]), Some(6));
    }
}

#[test]
fn a_store_that_is_formatted_anew_over_its_old_data_is_encrypted_only_if_it_was() {
    for encryption in [None, Some(Encryption::PREDICTABLE)] {
        let mut device = written(encryption).device;
        ROOTS.into_iter().for_each(|page| device.damage(page * PAGE, &[0xff; 64]));
        let store = Store::open(&mut device, settings(8 * MIB)).unwrap();
        assert_eq!((store.used_bytes(), store.is_encrypted()), (0, encryption.is_some()));
    }
}

#[test]
fn a_store_never_opens_once_either_superblock_says_that_it_is_being_erased() {
    for stale in SUPERBLOCKS.map(|page| page * PAGE) {
        let Bench { mut device, settings, .. } = written(None);
        let [old, _] = device.page(stale);
        Label::find(&mut device).unwrap().begin_erasing(&mut device).unwrap();
        device.lose_unsynced();
        device.perform(&Action::durable_write(stale, old)).unwrap();
        assert_eq!(Label::find(&mut device).unwrap().identity, settings.identity);
        assert!(matches!(refusal(device, settings), OpenError::BeingErased));
    }
}
