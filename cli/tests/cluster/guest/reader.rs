//! A VM in QEMU that keeps reading its vhost-user-blk disk through the firmware. It starts within a second, and all that
//! it has read lies at known addresses.

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};

use rand::prelude::*;
use serde_json::{Value, json};

use super::monitor::Monitor;
use crate::rig::until;

const PAGE: usize = 4096;
const BUFFERS: Range<usize> = 0x1_0000..0x8_0000;
/// Where the guest counts its reads, and where the segment of the buffer that it is filling lies.
const COUNT: usize = 0x500;
const SEGMENT: usize = 0x7d06;
/// Memory that is not zero, and lies after the buffers. So a slow migration sends those first, and then takes long.
const BALLAST_BYTES: usize = 16 << 20;

pub(crate) struct Reader {
    pub(crate) monitor: Monitor,
    /// QEMU's working folder, as the test sees it.
    folder: PathBuf,
}

impl Reader {
    /// Writes the files that QEMU needs, and `image` for its disk.
    pub(crate) fn write_files(folder: &Path) {
        let code: [&[u8]; 8] = [
            &[0x31, 0xc0, 0x8e, 0xd8, 0x8e, 0xd0, 0xbc, 0x00, 0x70], // ds = ss = 0; sp = 0x7000
            &[0xbe, 0x00, 0x7d, 0xb4, 0x42, 0xb2, 0x80, 0xcd, 0x13], // read what the packet at 0x7d00 says
            &[0x81, 0x06, 0x06, 0x7d, 0x00, 0x01],                   // the next buffer,
            &[0x79, 0x06, 0xc7, 0x06, 0x06, 0x7d, 0x00, 0x10],       // or the first after the last
            &[0x83, 0x06, 0x08, 0x7d, 0x08],                         // the next block,
            &[0x81, 0x26, 0x08, 0x7d, 0xff, 0x3f],                   // within 8 MiB
            &[0x66, 0xff, 0x06, 0x00, 0x05],                         // count it
            &[0xeb, 0xd7],                                           // read again
        ];
        let packet = [16, 0, 8, 0, 0, 0, 0x00, 0x10, 8, 0, 0, 0, 0, 0, 0, 0];
        let mut bytes = vec![0; BALLAST_BYTES];
        StdRng::seed_from_u64(1).fill_bytes(&mut bytes);
        fs::write(folder.join("ballast"), &bytes).unwrap();
        for (at, part) in [(0, &code.concat()[..]), (0x100, &packet), (510, &[0x55, 0xaa])] {
            bytes[at..][..part.len()].copy_from_slice(part);
        }
        fs::write(folder.join("image"), &bytes[..8 << 20]).unwrap();
    }

    /// The command line of a QEMU called `name`, which boots from the first of `sockets`.
    pub(crate) fn command_line(name: &str, sockets: &[PathBuf]) -> String {
        let disks = sockets.iter().zip(0..).map(|(socket, number)| {
            format!(
                " -chardev socket,id=d{number},path={},reconnect=1 \
                 -device vhost-user-blk-pci,chardev=d{number},bootindex={number}",
                socket.display()
            )
        });
        format!(
            "qemu-system-x86_64 -nodefaults -display none -m 64 -qmp unix:{name}.monitor,server=on,wait=off \
             -object memory-backend-memfd,id=ram,size=64M,share=on -machine memory-backend=ram \
             -device loader,file=ballast,addr=0x1000000,force-raw=on{}",
            String::from_iter(disks)
        )
    }

    pub(crate) fn connect(folder: &Path, name: &str) -> Self {
        Self { monitor: Monitor::connect(&folder.join(format!("{name}.monitor"))), folder: folder.to_owned() }
    }

    #[track_caller]
    pub(crate) fn tell(&mut self, command: &str) -> Value {
        self.monitor.ask(command, &json!({}))
    }

    pub(crate) fn reads(&mut self) -> u32 {
        u32::from_le_bytes(*self.memory()[COUNT..].first_chunk().unwrap())
    }

    /// Waits until every buffer has been filled anew.
    #[track_caller]
    pub(crate) fn keeps_reading(&mut self) {
        let goal = self.reads() + u32::try_from(BUFFERS.len() / PAGE).unwrap();
        until("the guest has filled its buffers", || self.reads() > goal);
    }

    /// Returns once the buffers have been sent to the QEMU that listens at `migration`. The rest would take minutes.
    #[track_caller]
    pub(crate) fn begin_migration(&mut self) {
        self.limit_migration(2 << 20);
        self.monitor.ask("migrate", &json!({ "uri": "unix:migration" }));
        until("the buffers are sent", || {
            self.tell("query-migrate")["ram"]["transferred"].as_u64() > Some(1 << 20)
        });
        self.limit_migration(64 << 10);
    }

    /// Lets the migration run to its end.
    #[track_caller]
    pub(crate) fn arrives_at(&mut self, destination: &mut Self) {
        self.limit_migration(1 << 30);
        until("the guest has moved", || {
            let migration = self.tell("query-migrate");
            assert!(migration["status"] != "failed", "{migration}");
            migration["status"] == "completed" && destination.tell("query-status")["status"] == "paused"
        });
    }

    /// Likewise, and compares the buffers.
    #[track_caller]
    pub(crate) fn arrives_intact_at(&mut self, destination: &mut Self) {
        self.arrives_at(destination);
        let (left, arrived) = (self.memory(), destination.memory());
        let unanswered = 16 * usize::from(u16::from_le_bytes(*left[SEGMENT..].first_chunk().unwrap()));
        let is_wrong = |&at: &usize| at != unanswered && left[at..][..PAGE] != arrived[at..][..PAGE];
        assert_eq!(BUFFERS.step_by(PAGE).filter(is_wrong).count(), 0, "answered reads have other data");
    }

    fn limit_migration(&mut self, bytes_per_second: u64) {
        self.monitor.ask("migrate-set-parameters", &json!({ "max-bandwidth": bytes_per_second }));
    }

    fn memory(&mut self) -> Vec<u8> {
        self.monitor.ask("pmemsave", &json!({ "val": 0, "size": BUFFERS.end, "filename": "memory" }));
        fs::read(self.folder.join("memory")).unwrap()
    }
}
