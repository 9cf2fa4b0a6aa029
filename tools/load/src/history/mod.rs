//! The history checker: judges each read of one disk as it is answered.
//!
//! Operations may overlap in any way, and a write may end with no known outcome. Memory follows the
//! number of distinct runs written, not the size of the disk or the length of the history.

mod register;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

pub(crate) use register::{LogicalTime, Value};

use crate::sector::{Contents, SECTOR_BYTES, SectorTag};
use crate::violation::Anomaly;
use register::Register;

pub(crate) struct History {
    run: u64,
    disk: u64,
    initial: Value,
    clock: LogicalTime,
    /// Each register covers the sectors from its key up to the next key.
    registers: BTreeMap<u64, Register>,
    reads: Vec<Operation>,
    /// Writes that ended with no known outcome. If one of them shows up late, the read is reported as
    /// unstable and not as stale.
    indeterminate: BTreeSet<LogicalTime>,
}

/// A read or write in flight.
#[derive(Clone, Debug)]
pub(crate) struct Operation {
    sectors: Range<u64>,
    begun: LogicalTime,
}

/// The first wrong sector of a read.
#[derive(Debug)]
pub(crate) struct Finding {
    pub(crate) anomaly: Anomaly,
    pub(crate) offset: u64,
    pub(crate) found: String,
    pub(crate) expected: String,
}

impl History {
    pub(crate) fn new(run: u64, disk: u64, initial: Value) -> Self {
        let registers = BTreeMap::from([(0, Register::Settled(initial))]);
        Self {
            run,
            disk,
            initial,
            clock: LogicalTime::default(),
            registers,
            reads: Vec::new(),
            indeterminate: BTreeSet::new(),
        }
    }

    pub(crate) fn begin_write(&mut self, offset: u64, length: u32, zeroes: bool) -> Operation {
        let write = self.begin(offset, length);
        self.replay_write(&write, zeroes);
        write
    }

    pub(crate) fn replay_write(&mut self, write: &Operation, zeroes: bool) {
        let value = if zeroes { Value::Zeroes } else { Value::Data(write.begun) };
        self.split_at(write.sectors.start);
        self.split_at(write.sectors.end);
        for (_, register) in self.registers.range_mut(write.sectors.clone()) {
            register.begin_write(write.begun, value);
        }
    }

    pub(crate) fn encode(&self, write: &Operation, payload: &mut [u8]) {
        for (bytes, sector) in payload.as_chunks_mut().0.iter_mut().zip(write.sectors.clone()) {
            SectorTag { run: self.run, disk: self.disk, sector, write: write.begun.0 }.encode(bytes);
        }
    }

    pub(crate) fn end_write(&mut self, write: &Operation, acknowledged: bool) {
        let (now, horizon) = (self.tick(), self.horizon(&write.sectors));
        if !acknowledged {
            self.indeterminate.insert(write.begun);
        }
        let mut redundant = Vec::new();
        let mut previous = None;
        for (&start, register) in self.registers.range_mut(write.sectors.clone()) {
            register.end_write(write.begun, now, acknowledged);
            register.prune(horizon);
            if matches!(register, Register::Settled(_)) && previous == Some(&*register) {
                redundant.push(start);
            }
            previous = Some(&*register);
        }
        for start in redundant {
            self.registers.remove(&start);
        }
    }

    pub(crate) fn begin_read(&mut self, offset: u64, length: u32) -> Operation {
        let read = self.begin(offset, length);
        self.reads.push(read.clone());
        read
    }

    pub(crate) fn abandon_read(&mut self, read: &Operation) {
        self.reads.retain(|other| other.begun != read.begun);
    }

    pub(crate) fn end_read(&mut self, read: &Operation, data: &[u8]) -> Result<(), Finding> {
        self.abandon_read(read);
        let now = self.tick();
        let values = (data.as_chunks().0.iter().zip(read.sectors.clone()))
            .map(|(bytes, sector)| self.identify(sector, Contents::of(bytes), read))
            .collect::<Result<Vec<_>, _>>()?;
        let mut start = read.sectors.start;
        for run in values.chunk_by(PartialEq::eq) {
            let sectors = start..start + run.len() as u64;
            start = sectors.end;
            if let Err(sector) = self.observe(sectors, run[0], read.begun, now) {
                return Err(self.diagnose(sector, run[0], read, &values));
            }
        }
        Ok(())
    }

    /// The first bytes at or after `offset` that writes have touched, up to `limit` of them.
    pub(crate) fn next_written(&self, offset: u64, limit: u64) -> Option<Range<u64>> {
        let from = offset / SECTOR_BYTES;
        let untouched = &Register::Settled(self.initial);
        let mut registers = self.registers.range(self.register_at(from).0..);
        let start = from.max(*registers.find(|(_, register)| *register != untouched)?.0);
        let far = start + limit / SECTOR_BYTES;
        let stop = registers.find(|&(&key, register)| key >= far || register == untouched);
        Some(start * SECTOR_BYTES..far.min(*stop?.0) * SECTOR_BYTES)
    }

    fn identify(&self, sector: u64, contents: Contents, read: &Operation) -> Result<Value, Finding> {
        let ours = |tag: SectorTag| tag.run == self.run;
        let (anomaly, found) = match contents {
            Contents::Zeroes => return Ok(Value::Zeroes),
            Contents::Whole(tag) if ours(tag) => {
                let SectorTag { disk, sector: home, write, .. } = tag;
                if (disk, home) == (self.disk, sector) {
                    return Ok(Value::Data(LogicalTime(write)));
                }
                (Anomaly::Misplaced, format!("write {write} to byte {} of disk {disk}", home * SECTOR_BYTES))
            }
            Contents::Torn(tag) if ours(tag) => (Anomaly::Torn, format!("part of write {}", tag.write)),
            Contents::Damaged(tag) if ours(tag) => {
                (Anomaly::Corrupt, format!("write {} with wrong bits", tag.write))
            }
            _ => return Ok(Value::Unknown),
        };
        Err(self.finding(anomaly, sector, found, read))
    }

    /// Returns the first sector that may not hold `found`.
    fn observe(
        &mut self,
        sectors: Range<u64>,
        found: Value,
        begun: LogicalTime,
        now: LogicalTime,
    ) -> Result<(), u64> {
        let mut sector = sectors.start;
        while sector < sectors.end {
            // What this read teaches holds only for the sectors that it covered.
            if matches!(self.register_at(sector).1, Register::Open(_)) {
                self.split_at(sector);
                self.split_at(sectors.end);
            }
            let next = self.registers.range(sector + 1..).next().map_or(u64::MAX, |(&key, _)| key);
            let horizon = self.horizon(&(sector..next));
            let (_, register) = self.registers.range_mut(..=sector).next_back().expect("sector 0 is a key");
            if !register.observe(found, begun, now) {
                return Err(sector);
            }
            register.prune(horizon);
            sector = next;
        }
        Ok(())
    }

    fn diagnose(&self, sector: u64, found: Value, read: &Operation, neighbours: &[Value]) -> Finding {
        let allowed = self.register_at(sector).1.allowed(read.begun);
        let missing = allowed.iter().find_map(|&(value, acknowledged)| acknowledged.then_some(value));
        let anomaly = match (found, missing) {
            (Value::Data(write), _) if self.indeterminate.contains(&write) => Anomaly::Unstable,
            (_, Some(missing @ Value::Data(_))) if neighbours.contains(&missing) => Anomaly::Torn,
            (Value::Unknown, _) if self.initial == Value::Blank => Anomaly::Corrupt,
            (_, None) => Anomaly::Unstable,
            (_, Some(_)) => Anomaly::Stale,
        };
        self.finding(anomaly, sector, found.to_string(), read)
    }

    fn finding(&self, anomaly: Anomaly, sector: u64, found: String, read: &Operation) -> Finding {
        let allowed = self.register_at(sector).1.allowed(read.begun);
        let expected = allowed.iter().map(|(value, _)| value.to_string()).collect::<Vec<_>>().join(" or ");
        Finding { anomaly, offset: sector * SECTOR_BYTES, found, expected }
    }

    fn begin(&mut self, offset: u64, length: u32) -> Operation {
        let sectors = offset / SECTOR_BYTES..(offset + u64::from(length)) / SECTOR_BYTES;
        Operation { sectors, begun: self.tick() }
    }

    fn tick(&mut self) -> LogicalTime {
        self.clock.0 += 1;
        self.clock
    }

    /// When the oldest read of these sectors that is still in flight began.
    fn horizon(&self, sectors: &Range<u64>) -> LogicalTime {
        let overlaps =
            |read: &&Operation| read.sectors.start < sectors.end && sectors.start < read.sectors.end;
        self.reads.iter().find(overlaps).map_or(self.clock, |read| read.begun)
    }

    fn register_at(&self, sector: u64) -> (u64, &Register) {
        let (&start, register) = self.registers.range(..=sector).next_back().expect("sector 0 is a key");
        (start, register)
    }

    fn split_at(&mut self, sector: u64) {
        let (start, register) = self.register_at(sector);
        if start != sector {
            self.registers.insert(sector, register.clone());
        }
    }
}
