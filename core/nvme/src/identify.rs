//! The pages with which the Identify command describes a controller and its namespace. The comments name each field as
//! the specification does.

use paddock_types::BLOCK_BYTES;

use crate::admin::NAMESPACE_NOTICES;
use crate::command::Command;
use crate::{
    MAX_DATA_BYTES, MAX_QUEUE_ENTRIES, MAX_ZERO_BYTES, NAMESPACE_ID, Namespace, SECTOR_BYTES, Status,
    VERSION, identity,
};

pub(crate) const PAGE_BYTES: u32 = 4096;

const NAMESPACE: u8 = 0;
const CONTROLLER: u8 = 1;
const ACTIVE_NAMESPACES: u8 = 2;
const NAMESPACE_NAMES: u8 = 3;
const COMMAND_LIMITS: u8 = 6;

struct Page(Vec<u8>);

pub(crate) fn page(
    command: &Command,
    id: u16,
    token: &str,
    namespace: Option<Namespace>,
) -> Result<Vec<u8>, Status> {
    command.check_expects(PAGE_BYTES)?;
    let mut page = Page(vec![0; PAGE_BYTES as usize]);
    let ([kind], [command_set]) = (command.field(40), command.field(47));
    match (kind, command.namespace(), namespace) {
        (CONTROLLER, ..) => page.describe_controller(id, token),
        (COMMAND_LIMITS, ..) if command_set == 0 => page.describe_limits(),
        (NAMESPACE, NAMESPACE_ID, Some(namespace)) => page.describe_namespace(namespace),
        (NAMESPACE_NAMES, NAMESPACE_ID, Some(_)) => {
            page.bytes(0, &[3, 16]); // NIDT and NIDL: a UUID
            page.bytes(4, identity::uuid_of(token).as_bytes());
        }
        (ACTIVE_NAMESPACES, 0, Some(_)) => page.number(0, 4, NAMESPACE_ID),
        (ACTIVE_NAMESPACES, ..=0xffff_fffd, _) | (NAMESPACE, NAMESPACE_ID, None) => {}
        (NAMESPACE | NAMESPACE_NAMES | ACTIVE_NAMESPACES, ..) => return Err(Status::INVALID_NAMESPACE),
        _ => return Err(Status::INVALID_FIELD),
    }
    Ok(page.0)
}

impl Page {
    fn describe_controller(&mut self, id: u16, token: &str) {
        self.text(4, 20, &identity::uuid_of(token).simple().to_string()); // SN
        self.text(24, 40, "Paddock"); // MN
        self.text(64, 8, env!("CARGO_PKG_VERSION")); // FR
        // CMIC: there may be several controllers. Linux then makes a multipath device, which waits for a path for as
        // long as it takes. Any other device fails a request after a few timeouts.
        self.number(76, 1, 0b10_u8);
        self.number(77, 1, (MAX_DATA_BYTES / PAGE_BYTES).ilog2()); // MDTS
        self.number(78, 2, id); // CNTLID
        self.number(80, 4, VERSION); // VER
        self.number(92, 4, NAMESPACE_NOTICES); // OAES
        self.number(96, 4, 0b100_0001_u8); // CTRATT: any command counts as a keep-alive; host ids of 128 bits
        self.number(111, 1, 1_u8); // CNTRLTYPE: for I/O
        self.number(260, 1, 0b11_u8); // FRMW: one slot, read-only
        self.number(261, 1, 0b100_u8); // LPA: logs can be read from an offset
        self.number(320, 2, 10_u8); // KAS: a second
        self.bytes(512, &[0x66, 0x44]); // SQES and CQES: entries of 64 and 16 bytes
        self.number(514, 2, MAX_QUEUE_ENTRIES); // MAXCMD
        self.number(516, 4, NAMESPACE_ID); // NN
        self.number(520, 2, 0b1100_u8); // ONCS: write zeroes and deallocate
        // VWC stays zero: there is no cache to flush, since a write completes only once it is durable.
        self.number(536, 4, 0b11 << 20 | 1_u32); // SGLS: data in PDUs of its own, or in the capsule
        self.bytes(768, identity::nqn_of(token).as_bytes()); // SUBNQN
        self.number(1792, 4, (64 + MAX_DATA_BYTES) / 16); // IOCCSZ
        self.number(1796, 4, 1_u8); // IORCSZ
        self.number(1803, 1, 1_u8); // MSDBD
    }

    /// With one short range a command, a host spreads a long discard over many that run side by side.
    fn describe_limits(&mut self) {
        self.number(1, 1, (MAX_ZERO_BYTES / PAGE_BYTES).ilog2()); // WZSL
        self.number(3, 1, 1_u8); // DMRL
        self.number(4, 4, MAX_ZERO_BYTES / SECTOR_BYTES); // DMRSL
        self.number(8, 8, MAX_ZERO_BYTES / SECTOR_BYTES); // DMSL
    }

    fn describe_namespace(&mut self, Namespace { size, read_only }: Namespace) {
        // NSZE, NCAP and NUSE
        for at in [0, 8, 16] {
            self.number(at, 8, size / u64::from(SECTOR_BYTES));
        }
        self.number(24, 1, 0b1_0010_u8); // NSFEAT: the sizes below are set
        self.number(30, 1, 1_u8); // NMIC: shared among controllers, for the same reason as CMIC
        self.number(33, 1, 0b1001_u8); // DLFEAT: zeroing may deallocate, and what is deallocated reads as zeroes
        // A whole block is written atomically (NAWUN, NAWUPF, NABSN, NABSPF), and is best to write and to deallocate
        // (NPWG, NPWA, NPDG, NPDA, NOWS).
        for at in [34, 36, 40, 44, 64, 66, 68, 70, 72] {
            self.number(at, 2, BLOCK_BYTES as u64 / u64::from(SECTOR_BYTES) - 1);
        }
        self.number(99, 1, read_only); // NSATTR
        self.number(130, 1, SECTOR_BYTES.ilog2()); // LBADS of the only format
    }

    fn number(&mut self, at: usize, bytes: usize, number: impl Into<u64>) {
        self.bytes(at, &number.into().to_le_bytes()[..bytes]);
    }

    fn text(&mut self, at: usize, bytes: usize, text: &str) {
        self.bytes(at, format!("{text:bytes$.bytes$}").as_bytes());
    }

    fn bytes(&mut self, at: usize, bytes: &[u8]) {
        self.0[at..][..bytes.len()].copy_from_slice(bytes);
    }
}
