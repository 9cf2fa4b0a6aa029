//! Which devices are taken for a store's own, and which are refused.

use paddock_page_store::format::{Key, Keys, PAGE, SUPERBLOCKS, Superblock};
use paddock_page_store::log::Settings;
use paddock_store_api::{Action, Device, Identity, MemoryDevice, OpenError};
use paddock_types::{DigestKey, NodeId};

use crate::rig::{IDENTITY, Rig, Started, superblock};

pub(crate) fn assert_untouched(device: &MemoryDevice, before: &MemoryDevice) {
    assert_eq!(device.pages(), before.pages());
    assert!(device.pages().into_iter().all(|offset| device.page(offset) == before.page(offset)));
}

fn refusal(mut device: MemoryDevice) -> OpenError {
    let before = device.clone();
    let error = Started::open(&mut device, Settings::default()).unwrap_err();
    assert_untouched(&device, &before);
    error
}

#[test]
fn a_device_is_refused_untouched_while_either_superblock_has_another_format() {
    for page in SUPERBLOCKS {
        let with_format = |format: u32| {
            let mut device = Rig::new(1).device;
            device
                .perform(&Action::write(page * PAGE, Key::SUPERBLOCK.encode(&(format, "the rest"))))
                .unwrap();
            device
        };
        assert!(matches!(refusal(with_format(2)), OpenError::OlderFormat { found: 2, .. }));
        assert!(matches!(refusal(with_format(900)), OpenError::NewerFormat { found: 900, .. }));
    }
}

#[test]
fn only_a_device_with_nothing_in_its_head_is_blank() {
    assert!(matches!(refusal(MemoryDevice::new(1)), OpenError::Blank));
    for offset in [0, 510, 1080, 65_600, 32 * PAGE - 1] {
        let mut device = MemoryDevice::new(1);
        device.damage(offset, &[1]);
        assert!(matches!(refusal(device), OpenError::Foreign));
    }
    let mut device = MemoryDevice::new(1);
    device.fail_reads_of(5 * PAGE);
    assert!(matches!(refusal(device), OpenError::Unreadable { .. }));
}

#[test]
fn a_device_that_ends_before_the_log_does_is_refused() {
    let mut device = MemoryDevice::fixed(1, 100 * PAGE);
    Started::format(&mut device, superblock(40), Settings::default()).unwrap();
    device.resize(50 * PAGE);
    assert!(matches!(refusal(device), OpenError::TooSmall { .. }));
}

#[test]
fn a_store_opens_only_for_its_own_cluster_and_node() {
    let find = |identity, digests| Superblock::find_own(&mut Rig::new(1).device, identity, digests, None);
    let digests = Keys::PREDICTABLE.digests;
    find(IDENTITY, digests).unwrap();
    assert!(matches!(find(IDENTITY, DigestKey([9; 16])), Err(OpenError::OtherCluster { .. })));
    let other_cluster = find(Identity { cluster: 9, ..IDENTITY }, digests);
    assert!(matches!(other_cluster, Err(OpenError::OtherCluster { .. })));
    let other_node = find(Identity { drive: NodeId(9).drive(1), ..IDENTITY }, digests);
    assert!(matches!(other_node, Err(OpenError::OtherNode { .. })));
}
