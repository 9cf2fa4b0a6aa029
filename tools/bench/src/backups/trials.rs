//! The parts of the benchmark. Each has a cluster to itself.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::path::Path;
use std::process::Command;
use std::slice;
use std::time::{Duration, Instant};

use paddock_load::nbd::{Address, Map, Mapper};
use paddock_load::{Client, Uri};

use super::Target::{AtLeast, AtMost};
use super::contents::Contents;
use super::{Args, Results};
use crate::fio::Job;
use crate::system::{BLOCK_BYTES, Paddock, Replicated, Role, Shape, System, process};
use crate::{Error, interrupt};

pub(super) const MIB: f64 = (1 << 20) as f64;
const CHANGED_PERCENT: usize = 2;
/// QEMU cuts a longer discard into requests of about this size, and sends them one at a time.
const DISCARD_BYTES: u32 = 2 << 30;
const PEAK_DURATION: Duration = Duration::from_secs(1);

pub(super) struct Trials<'a> {
    pub(super) args: &'a Args,
    pub(super) results: &'a mut Results,
    pub(super) paddock: Paddock,
    /// A disk for fio.
    scratch: Uri,
    gateway: Ipv4Addr,
}

/// One disk's best rates over NBD, in MiB a second.
struct Peak {
    write: f64,
    read: f64,
}

impl<'a> Trials<'a> {
    pub(super) fn new(dir: &Path, args: &'a Args, results: &'a mut Results) -> Result<Self, Error> {
        let shape =
            Shape { nodes: 6, zones: 3, gateways: 1, disks: 1, disk_bytes: args.disk_size.min(128 << 20) };
        let mut paddock = Paddock::up(dir, &args.environment, shape)?;
        let scratch = paddock.create_disks()?.remove(0);
        let gateway = paddock.members()?.into_iter().find(|it| matches!(it.role, Role::Gateway));
        Ok(Self { args, results, paddock, scratch, gateway: gateway.expect("the cluster has one").address })
    }

    pub(super) fn copies(&mut self) -> Result<(), Error> {
        let (mut contents, peak) = self.fill_at_peak()?;
        self.paddock.run("disk snapshot vm sunday")?;
        let change = self.scatter(&mut contents, "monday")?;
        let (_, sent) = self.cost("paddock disk export vm@monday first.diff --since sunday")?;
        self.results.add(
            "scattered diff of a base that was never exported: sent, times the change",
            sent / change,
            None,
        );

        self.time_copy("export to a file", "paddock disk export vm@sunday vm.raw", peak.read)?;
        let zeroes = format!(
            "dd if=/dev/zero of=zeroes bs=1M iflag=count_bytes count={} conv=fsync",
            self.args.disk_size
        );
        let rate = self.args.disk_size as f64 / MIB / self.cost(&zeroes)?.0;
        self.results.add("dd of zeroes to such a file, % of the peak", 100.0 * rate / peak.read, None);
        self.paddock.shell("rm zeroes")?;
        self.time_copy("import from a file", "paddock disk import --raw vm.raw copy", peak.write)?;
        self.paddock
            .shell("rm vm.raw; paddock disk snapshot copy sunday; paddock disk apply first.diff copy")?;

        let change = self.scatter(&mut contents, "tuesday")?;
        let (seconds, sent) = self.cost("paddock disk export vm@tuesday next.diff --since monday")?;
        self.results.add("scattered diff: sent, times the change", sent / change, Some(AtMost(2.5)));
        self.results.add("scattered diff, MiB/s", change / seconds, Some(AtLeast(100.0)));
        let (seconds, _) = self.cost("paddock disk apply next.diff copy")?;
        self.results.add("applying it, MiB/s", change / seconds, None);
        self.check_all("copy@tuesday", &contents)
    }

    pub(super) fn pipes(&mut self) -> Result<(), Error> {
        let (contents, peak) = self.fill_at_peak()?;
        self.paddock.run("disk snapshot vm monday")?;
        self.time_copy("export to a pipe", "paddock disk export vm@monday - | cat > vm.full", peak.read)?;
        let (seconds, _) = self.cost("paddock disk export vm@monday - | cat > /dev/null")?;
        let rate = self.args.disk_size as f64 / MIB / seconds;
        self.results.add(
            "the same if its reader stores nothing, % of the peak",
            100.0 * rate / peak.read,
            None,
        );
        let (seconds, _) = self.cost("cat vm.full | cat > copied")?;
        self.results.add("cat to such a pipe, MiB/s", self.args.disk_size as f64 / MIB / seconds, None);
        self.paddock.shell("rm copied")?;
        self.time_copy("import from a pipe", "cat vm.full | paddock disk import - copy", peak.write)?;
        self.check_all("copy@monday", &contents)
    }

    /// Both exports are of the same blocks, and neither is the first that this gateway makes.
    pub(super) fn fresh(&mut self) -> Result<(), Error> {
        let (mut contents, _) = self.fill()?;
        self.cost("paddock disk export vm - > /dev/null")?;
        contents.write(&mut self.open("vm")?, &self.random_blocks(self.blocks() * CHANGED_PERCENT / 100))?;
        self.paddock.run("disk snapshot vm monday")?;
        let new = timed(|| self.paddock.shell("paddock disk export vm@monday - | cksum > new"))?;
        let (old, _) = self.cost("paddock disk export vm@monday - | cksum > old")?;
        self.results.add("export of a new snapshot, against an old one", new / old, Some(AtMost(1.2)));
        self.paddock.shell("cmp new old")?;
        self.check_all("vm@monday", &contents)
    }

    pub(super) fn huge(&mut self) -> Result<(), Error> {
        let (size, mut contents) = (self.args.huge_size, Contents::default());
        for disk in ["empty", "another", "vm", "copy"] {
            self.paddock.run(&format!("disk create {disk} {size}"))?;
        }
        let seconds = self.discard("empty", false)?;
        self.results.add("huge disk: discard, s", seconds, Some(AtMost(1.0)));
        let seconds = self.discard("another", true)?;
        self.results.add("huge disk: discard, one request at a time, s", seconds, Some(AtMost(1.0)));

        self.paddock.shell("paddock disk snapshot vm monday; paddock disk snapshot copy monday")?;
        contents.write(&mut self.open("vm")?, &[rand::random_range(0..size / BLOCK_BYTES)])?;
        self.paddock.shell("paddock disk snapshot vm tuesday; paddock disk clone vm@tuesday flat; paddock disk clone vm@tuesday clone")?;
        for (name, line, target) in [
            ("huge disk: diff of one block, s", "export vm@tuesday diff --since monday", Some(AtMost(1.0))),
            ("huge disk: applying it, s", "apply diff copy", None),
            ("huge disk: export, s", "export copy@tuesday vm.raw", None),
            ("huge disk: import, s", "import --raw vm.raw restored", None),
            ("huge disk: flattening a clone, s", "flatten flat", None),
        ] {
            let (seconds, _) = self.cost(&format!("paddock disk {line}"))?;
            self.results.add(name, seconds, target);
        }
        let seconds = self.discard("clone", false)?;
        self.results.add("huge disk: discard in a clone, s", seconds, None);
        ["restored", "flat"].iter().try_for_each(|disk| self.check_data(disk, &contents))
    }

    pub(super) fn clones(&mut self) -> Result<(), Error> {
        let (mut contents, mut parent, mut ends) = (self.fill()?.0, "vm".to_owned(), Vec::new());
        for number in 1..=self.args.clones {
            let name = format!("clone-{number}");
            self.paddock
                .shell(&format!("paddock disk snapshot {parent} s; paddock disk clone {parent}@s {name}"))?;
            contents.write(&mut self.open(&name)?, &self.random_blocks(self.args.blocks_per_clone))?;
            if [1, self.args.clones].contains(&number) {
                ends.push((name.clone(), contents.clone()));
            }
            parent = name;
        }
        self.paddock.settle()?;
        let mut disks = [self.open(&ends[0].0)?, self.open(&ends[1].0)?];
        // Both clones read the same blocks in turn, so that a busy machine slows both alike.
        for (row, is_alone, count, target) in [
            ("the first reads, one at a time", true, self.blocks() / 1000, None),
            ("reads, many at a time", false, self.blocks() / 32, Some(AtMost(1.5))),
            ("reads, one at a time", true, self.blocks() / 1000, Some(AtMost(1.5))),
        ] {
            let mut seconds = [0.0; 2];
            for blocks in (0..8).map(|_| self.random_blocks(count.max(1))) {
                let ranges =
                    Vec::from_iter(blocks.iter().map(|block| block * BLOCK_BYTES..(block + 1) * BLOCK_BYTES));
                for (((name, contents), disk), seconds) in ends.iter().zip(&mut disks).zip(&mut seconds) {
                    *seconds += timed(|| match is_alone {
                        true => ranges
                            .iter()
                            .try_for_each(|it| contents.compare(name, it.start, &disk.read(it.start, 4096)?)),
                        false => contents.check(name, disk, &ranges),
                    })?;
                }
            }
            self.results.add(
                &format!("last clone against the first: {row}"),
                seconds[1] / seconds[0],
                target,
            );
        }
        Ok(())
    }

    /// Makes the full disk `vm`. Returns its contents, and the seconds that it took to write them.
    pub(super) fn fill(&self) -> Result<(Contents, f64), Error> {
        self.paddock.run(&format!("disk create vm {}", self.args.disk_size))?;
        let (mut contents, mut disk) = (Contents::default(), self.open("vm")?);
        let seconds = timed(|| contents.write(&mut disk, &Vec::from_iter(0..self.blocks() as u64)))?;
        Ok((contents, seconds))
    }

    /// Each peak is the better of fio's and this program's own.
    fn fill_at_peak(&mut self) -> Result<(Contents, Peak), Error> {
        let fio =
            |job: Job| job.run(&self.paddock, slice::from_ref(&self.scratch), Path::new(""), PEAK_DURATION);
        let (fio_write, fio_read) = (fio(Job::WriteStream)?, fio(Job::ReadStream)?);
        let ((contents, writing), size) = (self.fill()?, self.args.disk_size as f64 / MIB);
        let reading = timed(|| self.check_all("vm", &contents))?;
        let write = fio_write.operations_per_second.max(size / writing);
        let read = fio_read.operations_per_second.max(size / reading);
        self.results.add("one disk's peak over NBD: writes, MiB/s", write, None);
        self.results.add("one disk's peak over NBD: reads, MiB/s", read, None);
        Ok((contents, Peak { write, read }))
    }

    fn time_copy(&mut self, name: &str, line: &str, peak: f64) -> Result<(), Error> {
        let rate = self.args.disk_size as f64 / MIB / self.cost(line)?.0;
        self.results.add(&format!("{name}, MiB/s"), rate, None);
        self.results.add(&format!("{name}, % of the peak"), 100.0 * rate / peak, Some(AtLeast(80.0)));
        Ok(())
    }

    /// Overwrites scattered blocks of `vm`, and takes a snapshot. Returns the change in MiB.
    fn scatter(&self, contents: &mut Contents, snapshot: &str) -> Result<f64, Error> {
        let blocks = self.random_blocks((self.blocks() * CHANGED_PERCENT).div_ceil(100));
        contents.write(&mut self.open("vm")?, &blocks)?;
        self.paddock.run(&format!("disk snapshot vm {snapshot}"))?;
        Ok((blocks.len() as u64 * BLOCK_BYTES) as f64 / MIB)
    }

    /// Discards a whole disk, and returns the seconds that it took.
    fn discard(&self, name: &str, awaits_each: bool) -> Result<f64, Error> {
        let seconds = timed(|| {
            let mut disk = self.open(name)?;
            let size = disk.export().size;
            let mut parts = (0..size)
                .step_by(DISCARD_BYTES as usize)
                .map(|offset| (offset, u32::try_from(size - offset).unwrap_or(u32::MAX).min(DISCARD_BYTES)));
            if awaits_each {
                return Ok(parts.try_for_each(|(offset, length)| disk.zero(offset, length))?);
            }
            let mut writer = disk.bulk_writer();
            parts.try_for_each(|(offset, length)| writer.zero(offset, length))?;
            Ok(writer.finish()?)
        })?;
        self.check_data(name, &Contents::default()).map(|()| seconds)
    }

    /// Runs a line of shell once the cluster is calm. Returns its seconds, and the MiB that the nodes sent to the gateway.
    pub(super) fn cost(&self, line: &str) -> Result<(f64, f64), Error> {
        self.paddock.settle()?;
        let before = self.received()?;
        let seconds = timed(|| self.paddock.shell(line))?;
        let gained =
            self.received()?.into_iter().map(|(link, bytes)| bytes - before.get(&link).unwrap_or(&0.0));
        Ok((seconds, gained.sum::<f64>() / MIB))
    }

    /// The bytes that each of the gateway's links has received, as the kernel counts them.
    fn received(&self) -> Result<BTreeMap<String, f64>, Error> {
        let listed = process::run(Command::new("ss").args(["-HOtin", "src", &self.gateway.to_string()]))?;
        let link = |line: &str| {
            let bytes = line.split_whitespace().find_map(|word| word.strip_prefix("bytes_received:"))?;
            Some((line.split_whitespace().skip(3).take(2).collect(), bytes.parse().ok()?))
        };
        Ok(String::from_utf8_lossy(listed.as_ref()).lines().filter_map(link).collect())
    }

    pub(super) fn check_all(&self, name: &str, contents: &Contents) -> Result<(), Error> {
        contents.check(name, &mut self.open(name)?, slice::from_ref(&(0..self.args.disk_size)))
    }

    /// Checks a disk that is too large to read, by way of its block status.
    fn check_data(&self, name: &str, contents: &Contents) -> Result<(), Error> {
        let Address::Unix(socket) = &self.scratch.address else {
            unreachable!("a gateway has a Unix socket")
        };
        let ranges = Mapper::open(socket, name, Map::Data)?.ranges(self.args.huge_size)?;
        if !contents.lies_within(&ranges) {
            return Err(Error::WrongContents(name.to_owned()));
        }
        contents.check(name, &mut self.open(name)?, &ranges)
    }

    pub(super) fn open(&self, name: &str) -> Result<Client, Error> {
        Ok(Client::open(
            &Uri { export: name.to_owned(), ..self.scratch.clone() },
            interrupt::CLUSTER_TIMEOUT,
        )?)
    }

    pub(super) fn blocks(&self) -> usize {
        (self.args.disk_size / BLOCK_BYTES).try_into().expect("the disk fits in memory")
    }

    fn random_blocks(&self, count: usize) -> Vec<u64> {
        let chosen = rand::seq::index::sample(&mut rand::rng(), self.blocks(), count.min(self.blocks()));
        chosen.iter().map(|block| block as u64).collect()
    }
}

/// The seconds that the work takes.
fn timed(work: impl FnOnce() -> Result<(), Error>) -> Result<f64, Error> {
    let began = Instant::now();
    work().map(|()| began.elapsed().as_secs_f64())
}
