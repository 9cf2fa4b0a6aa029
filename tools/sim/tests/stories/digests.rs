//! A gateway cannot choose stamps so that an object's digest is that of an empty one, which no resync would
//! copy. The attacks aim at the low 64 bits alone, which is as much as a test has time for.

use std::collections::BTreeMap;

use bytes::Bytes;
use paddock_known_issue::expect_failure;
use paddock_sim::story::{Block, Cluster, HostId, Sim};
use paddock_types::{BlockRange, Blocks, Digest, DigestKey, ObjectId, ObjectIndex, Stamp, Version};
use paddock_wire::{Group, Query, Refusal, ReplyBody, RequestBody, Summary, Target};

/// The attack tries this many stamps for each block.
const TRIES: u64 = 3;
/// The choices for the blocks of one group make one list of sums.
const GROUP_BLOCKS: u16 = 5;
const GROUPS: u16 = 64;
const BITS_PER_MERGE: u32 = 9;
const MAX_LIST: usize = 2048;

/// Blocks, each with a sequence number, and what they add to the digest together.
#[derive(Clone, Default)]
struct Choice {
    stamps: Vec<(u16, u64)>,
    sum: u64,
}

impl Choice {
    fn and(&self, other: &Self) -> Self {
        Self { stamps: [&self.stamps[..], &other.stamps].concat(), sum: self.sum.wrapping_add(other.sum) }
    }
}

/// Finds stamps whose hashes add up to zero, by Wagner's algorithm for the generalised birthday problem.
fn stamps_that_cancel(mut hash: impl FnMut(u16, u64) -> u64) -> Vec<(u16, u64)> {
    let mut lists = Vec::new();
    for group in 0..GROUPS {
        let mut list = vec![Choice::default()];
        for block in group * GROUP_BLOCKS..(group + 1) * GROUP_BLOCKS {
            let tried =
                (1..=TRIES).map(|stamp| Choice { stamps: vec![(block, stamp)], sum: hash(block, stamp) });
            let options: Vec<Choice> = tried.chain([Choice::default()]).collect();
            list = list.iter().flat_map(|choice| options.iter().map(|option| choice.and(option))).collect();
        }
        list.retain(|choice| !choice.stamps.is_empty());
        lists.push(list);
    }
    let mut mask = 0;
    while lists.len() > 1 {
        mask = if lists.len() == 2 { u64::MAX } else { !(!mask << BITS_PER_MERGE) };
        lists = lists.chunks(2).map(|pair| merge(&pair[0], &pair[1], mask)).collect();
    }
    lists[0].pop().expect("the lists are long enough for several solutions").stamps
}

/// The pairs whose sums have none of the mask's bits.
fn merge(left: &[Choice], right: &[Choice], mask: u64) -> Vec<Choice> {
    let mut cancelled_by = BTreeMap::<u64, Vec<&Choice>>::new();
    for choice in right {
        cancelled_by.entry(choice.sum.wrapping_neg() & mask).or_default().push(choice);
    }
    let partners = |choice: &Choice| cancelled_by.get(&(choice.sum & mask)).into_iter().flatten();
    left.iter()
        .flat_map(|choice| partners(choice).map(|partner| choice.and(partner)))
        .take(MAX_LIST)
        .collect()
}

/// A gateway that is broken into, and an unwritten object of its own disk.
struct Attack {
    cluster: Cluster,
    gateway: HostId,
    block: Block,
    object: ObjectId,
}

impl Attack {
    fn new() -> Self {
        let mut cluster = Sim::new().start();
        let block = cluster.create_disk("web-1");
        let gateway = cluster.gateway(1);
        cluster.open(gateway, block);
        let layer = cluster.state().disk(block.disk).unwrap().top;
        let object = ObjectId { slot: cluster.slot_id(block), layer, index: ObjectIndex(0) };
        Self { cluster, gateway, block, object }
    }

    fn version(&self, sequence: u64) -> Version {
        let stamp = Stamp { sequence, ..self.cluster.forgery(self.block, "").version.stamp };
        Version::zero(stamp)
    }

    fn write(&mut self, node: HostId, block: u16, sequence: u64) {
        let forgery = self.cluster.forgery(self.block, "");
        let blocks = Blocks::uniform(BlockRange::new(block, block + 1), self.version(sequence), Bytes::new());
        let write =
            RequestBody::Write { token: forgery.fence, index: self.object.index, blocks, kind: forgery.kind };
        let answer = self.cluster.ask_as(self.gateway, node, write);
        assert!(!matches!(answer, ReplyBody::Refused(_)), "{answer:?}");
    }

    /// The object's digest as the gateway sees it, or `None` if the node takes the object for empty.
    fn digest_at(&mut self, node: HostId) -> Option<u64> {
        let (token, ObjectId { slot, index, .. }) = (self.cluster.forgery(self.block, "").fence, self.object);
        match self.cluster.ask_as(
            self.gateway,
            node,
            RequestBody::ObjectDigests { target: Target::Disk(token), slot, from: index },
        ) {
            ReplyBody::Objects(page) => page
                .objects
                .first()
                .map(|(_, digest)| Digest::from_bits(u128::from_le_bytes(digest.0)).low_bits()),
            answer => panic!("digests were answered with {answer:?}"),
        }
    }

    #[track_caller]
    fn assert_fails_with(&mut self, stamps: &[(u16, u64)]) {
        let [_, victim, _] = self.cluster.replicas(self.block);
        for &(block, sequence) in stamps {
            self.write(victim, block, sequence);
        }
        let query = Query::Summary { slot: self.object.slot, group: Group::ALL, digest: Digest::EMPTY };
        let answer = self.cluster.ask_as(victim, victim, RequestBody::Resync(query));
        assert!(
            matches!(&answer, ReplyBody::Summary(Summary::Objects(parts)) if parts[0].digest.low_bits() != 0),
            "{} written blocks cancel out: {answer:?}",
            stamps.len()
        );
    }
}

#[test]
fn a_gateway_that_computes_digests_itself_cannot_make_an_object_look_empty() {
    attack_with_key(DigestKey([0; 16]));
}

/// A node keeps the key after its revocation.
#[test]
fn a_gateway_that_has_the_key_of_a_revoked_node_cannot_make_an_object_look_empty() {
    expect_failure("cancel out", || attack_with_key(paddock_page_store::Keys::PREDICTABLE.digests));
}

fn attack_with_key(key: DigestKey) {
    let mut attack = Attack::new();
    let stamps = stamps_that_cancel(|block, sequence| {
        Digest::of_block(key, attack.object, block, attack.version(sequence)).low_bits()
    });
    attack.assert_fails_with(&stamps);
}

#[test]
fn a_gateway_is_shown_no_digest_that_it_could_add_up() {
    let mut attack = Attack::new();
    let ([node, ..], object) = (attack.cluster.replicas(attack.block), attack.object);
    attack.write(node, 0, 1);
    let summary = Query::Summary { slot: object.slot, group: Group::ALL, digest: Digest::EMPTY };
    for query in [summary, Query::Runs { object }] {
        let answer = attack.cluster.ask_as(attack.gateway, node, RequestBody::Resync(query));
        assert_eq!(answer, ReplyBody::Refused(Refusal::Invalid));
    }
}

#[test]
fn a_gateway_that_tries_stamps_on_one_replica_cannot_make_an_object_look_empty_on_another() {
    let mut attack = Attack::new();
    let [oracle, ..] = attack.cluster.replicas(attack.block);
    let (mut before_block, mut latest) = (0, 0);
    let stamps = stamps_that_cancel(|block, sequence| {
        if sequence == 1 {
            before_block = latest;
        }
        attack.write(oracle, block, sequence);
        latest = attack.digest_at(oracle).expect("the object is written");
        latest.wrapping_sub(before_block)
    });
    attack.assert_fails_with(&stamps);
}
