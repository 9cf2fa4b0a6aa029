//! Nothing that a guest or a gateway chooses to write passes for something else.

use bytes::Bytes;
use paddock_store::{Keys, Secret, Settings};
use paddock_store_api::{BlockStore, Op};
use paddock_store_conformance::bench::{FIRST, MIB, version, write};
use paddock_store_conformance::model::{build, data_of, object};
use paddock_types::Content::{Damaged, Data};
use paddock_types::{BlockRange, Blocks, Epoch, Losses, ObjectId, ReserveAccess, SlotId, Version};

use crate::{Bench, commit, overwrite, settings};

/// The suite's data is chosen so that all blocks have the same CRC-32C.
#[test]
fn a_torn_commit_does_not_pass_off_another_guest_s_data_as_its_own() {
    let mut bench = Bench::new(settings(64 * MIB));
    let bob = object(1, 1, 0);
    let (offset, _) = commit(&mut bench, write(bob, 0..1, version(2, Data)));
    let left_by_alice = data_of(version(1, Data).stamp, 0);
    overwrite(&mut bench, offset + 4096, left_by_alice.into());
    bench.lose_power();

    let found = bench.read(bob, FIRST).unwrap();
    assert_eq!(
        found.versions().next(),
        Some(Version::UNWRITTEN),
        "the torn commit was taken for a whole one"
    );
}

#[test]
fn a_write_of_data_that_the_drive_drops_is_found_damaged() {
    let (mut bench, object) = (Bench::new(settings(64 * MIB)), object(0, 0, 0));
    bench.apply(write(object, 0..1, version(2, Data)));
    bench.reopen();
    let offset = bench.offset_of(object);
    overwrite(&mut bench, offset, data_of(version(1, Data).stamp, 0).into());
    assert_eq!(bench.read(object, FIRST), Ok(build(FIRST, true, |_| version(2, Damaged))));
}

fn write_bytes(object: ObjectId, data: Bytes) -> Op {
    let range = BlockRange::new(0, u16::try_from(data.len() / 4096).unwrap());
    let blocks = Blocks::uniform(range, version(1, Data), data);
    Op::Write { object, blocks, reserve_access: ReserveAccess::Ordinary }
}

/// A gateway plants a commit that drops another disk's slot, as the data of a write to its own disk. It makes
/// that commit with a store of its own, which has the victim's id, settings and history, and `secret`. Returns
/// whether the other disk is intact after two restarts.
fn survives_a_commit_forged_with(secret: Secret) -> bool {
    const BLOCKS: usize = 8;
    let (own, other, assignment) = (object(0, 0, 0), object(1, 1, 0), Epoch(1));
    let history = |bench: &mut Bench, planted: Vec<u8>| {
        bench.apply(Op::BeginAssignment { slot: other.slot, assignment });
        bench.apply(write(other, 0..1, version(1, Data)));
        bench.reopen();
        let (offset, _) = commit(bench, write_bytes(own, planted.into()));
        bench.reopen();
        commit(bench, Op::Boot { epoch: Epoch(2) });
        offset + 4096
    };

    let settings = settings(64 * MIB);
    let mut twin = Bench::new(Settings { keys: Keys { checksums: secret, ..settings.keys }, ..settings });
    let mut planted = vec![0; BLOCKS * 4096];
    let planted_at = history(&mut twin, planted.clone());
    let (offset, forged) = commit(&mut twin, Op::DropSlot { slot: SlotId(1), assignment });
    planted[usize::try_from(offset - planted_at).unwrap()..][..forged.len()].copy_from_slice(&forged);

    let mut victim = Bench::new(settings);
    history(&mut victim, planted);
    victim.reopen();
    victim.store.lost() == Losses::None
        && victim.read(other, FIRST) == Ok(build(FIRST, true, |_| version(1, Data)))
}

#[test]
fn a_gateway_cannot_forge_a_commit_without_the_store_s_secret() {
    assert!(survives_a_commit_forged_with(Secret([0; 4])), "the forged commit was replayed");
    let real_secret = settings(64 * MIB).keys.checksums;
    assert!(!survives_a_commit_forged_with(real_secret), "the attack lacks more than the secret");
}
