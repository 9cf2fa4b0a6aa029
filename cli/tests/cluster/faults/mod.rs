//! The promises, through every kind of fault, under a load that checks each answer.

mod blackouts;
mod culprits;
pub(crate) mod drives;
mod fencing;
mod given_up_drives;
mod network;
mod overload;
mod processes;
mod space;
mod stores;
mod vhost;

use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use paddock_admin_types::EpochRecord;
use paddock_dev::Partition;
use paddock_load::{Disks, Mix, Pace, Workload};

use crate::rig::Rig;

const DISKS: usize = 4;
const OLD: [u8; 4096] = [1; 4096];
const NEW: [u8; 4096] = [2; 4096];

/// Writes, zeroings and reads that crowd on few blocks, so that a wrong copy is soon read.
fn crowded() -> Workload {
    let mix = Mix { zeroes: 5, skew: 1.1, ..Mix::default() };
    Workload { pace: Pace::PerSecond(400.0), mix, ..Workload::default() }
}

impl Rig {
    fn addresses(&self, names: &[String]) -> Vec<Ipv4Addr> {
        names.iter().map(|name| self.process(name).address).collect()
    }

    fn all_but(&self, names: &[String]) -> Vec<String> {
        self.manifest().unwrap().names().into_iter().filter(|name| !names.contains(name)).collect()
    }

    pub(crate) fn cut_off(&self, names: &[String]) -> Partition {
        Partition::between(&self.addresses(names), &self.addresses(&self.all_but(names))).unwrap()
    }

    /// Any two nodes that recorded an epoch recorded the same one (promise 3).
    #[track_caller]
    fn assert_one_history(&self) {
        let mut agreed = BTreeMap::new();
        for node in self.nodes() {
            let records: Vec<EpochRecord> = self.json(&format!("epochs --node {node}"));
            assert!(!records.is_empty() && records.windows(2).all(|pair| pair[0].epoch + 1 == pair[1].epoch));
            for record in records {
                assert_eq!(
                    *agreed.entry(record.epoch).or_insert_with(|| record.clone()),
                    record,
                    "on {node}"
                );
            }
        }
    }

    /// Reads everything back once from each pair of zones, because a quorum of all three would hide one bad copy.
    #[track_caller]
    fn read_back_from_every_pair(&self, disks: &mut Disks) {
        for zone in ["z1", "z2", "z3"].map(|zone| self.zone(zone)) {
            self.settle();
            self.kill(&zone).unwrap();
            disks.read_back().unwrap().assert_clean();
            self.start(&zone).unwrap();
        }
    }
}
