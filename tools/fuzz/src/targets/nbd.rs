//! An NBD client's handshake and requests, mostly well-formed, and cut into pieces at any point.
//!
//! Nothing may be revealed before the TLS that is required. Every command must have been admitted and lie
//! within the disk, a read-only export gets no write, and all admitted memory must come back.

use bytes::{BufMut, Bytes};
use paddock_nbd::{
    Answer, Command, Export, Extent, Failure, Handshake, MAX_PAYLOAD_BYTES, Query, Refusal, Security, Step,
    Transmission,
};

use crate::Reached;
use crate::input::Input;

pub const MILESTONES: &[&str] = &["a read", "a write", "a zeroing", "a block status", "TLS is started"];

const DISK_BYTES: u64 = 1 << 33;
static ZEROES: [u8; 1 << 16] = [0; 1 << 16];

pub fn run(bytes: &[u8]) -> Reached {
    let (input, mut reached) = (&mut Input(bytes), Reached::new());
    let export = Export { size: DISK_BYTES, read_only: input.one_in(8) };
    if let Some((transmission, sent_ahead)) = shake_hands(input, export, &mut reached) {
        transmit(input, transmission, sent_ahead, export, &mut reached);
    }
    reached
}

fn shake_hands(
    input: &mut Input<'_>,
    export: Export,
    reached: &mut Reached,
) -> Option<(Transmission, Vec<u8>)> {
    let mut is_secure = !input.one_in(4);
    let mut handshake = Handshake::new(if is_secure { Security::Plain } else { Security::TlsRequired });
    handshake.receive(&input.mostly(3_u32).to_be_bytes());
    while !input.is_empty() {
        let option = option(input);
        let (first, second) = option.split_at(input.below(option.len().min(256)));
        for piece in [first, second] {
            handshake.receive(piece);
            while let Some(query) = handshake.poll().ok()? {
                handshake.check_invariants();
                assert!(is_secure || matches!(query, Query::StartTls | Query::Abort), "{query:?}");
                match query {
                    Query::Abort => return None,
                    Query::StartTls => {
                        is_secure = true;
                        reached.insert("TLS is started");
                    }
                    Query::List => handshake.list(["vm"]),
                    Query::ListContexts(search) => handshake.list_contexts(&search, ["monday"]),
                    Query::Describe(name) if name == "vm" => handshake.describe(export),
                    Query::Open(name) if name == "vm" => return Some(handshake.open(&name, export)),
                    Query::Describe(name) | Query::Open(name) => {
                        handshake.refuse(Refusal::NotFound(format!("there is no disk named {name}"))).ok()?;
                    }
                }
            }
        }
        handshake.sent(handshake.unsent().len());
    }
    None
}

fn option(input: &mut Input<'_>) -> Vec<u8> {
    let counted = |input: &mut Input<'_>, body: &mut Vec<u8>, bytes: &[u8]| {
        body.put_u32(input.mostly(bytes.len().try_into().expect("it is short")));
        body.put_slice(bytes);
    };
    let (code, mut body) = (input.choose(&[7, 8, 8, 10, 10, 10, 9, 6, 5, 3, 1, 2, 99]), Vec::new());
    let name = if input.one_in(8) { "é".repeat(1 << input.below(13)) } else { "vm".into() };
    match code {
        _ if input.one_in(16) => body.put_slice(input.bytes(12)),
        // EXPORT_NAME; INFO and GO; LIST_META_CONTEXT and SET_META_CONTEXT.
        1 => body.put_slice(name.as_bytes()),
        6 | 7 => {
            counted(input, &mut body, name.as_bytes());
            body.put_u16(input.mostly(1));
            body.put_u16(input.integer());
        }
        9 | 10 => {
            counted(input, &mut body, name.as_bytes());
            body.put_u32(input.mostly(1));
            let query = input.choose(&["base:allocation", "qemu:dirty-bitmap:monday", "base:", "qemu:", ""]);
            counted(input, &mut body, query.as_bytes());
        }
        _ => {}
    }
    let mut option = b"IHAVEOPT".to_vec();
    option.put_u32(code);
    counted(input, &mut option, &body);
    option
}

fn transmit(
    input: &mut Input<'_>,
    mut it: Transmission,
    mut stream: Vec<u8>,
    export: Export,
    reached: &mut Reached,
) {
    let (mut held_bytes, mut last_cost, mut in_flight) = (0, 0, Vec::new());
    while !input.is_empty() {
        stream.extend(request(input));
        let offered = if input.one_in(4) { input.below(stream.len().min(256)) } else { stream.len() };
        let mut rest = &stream[..offered];
        loop {
            let step = it.decode(&mut rest, |cost| {
                let is_admitted = !input.one_in(8);
                if is_admitted {
                    (held_bytes, last_cost) = (held_bytes + cost.memory_bytes, cost.memory_bytes);
                }
                is_admitted
            });
            it.check_invariants();
            match step {
                Ok(Step::Command(tag, command)) => in_flight.push((tag, command)),
                Ok(Step::NeedsInput | Step::Deferred) => break,
                Ok(Step::Disconnect) | Err(_) => return,
            }
        }
        stream.drain(..offered - rest.len());
        while !in_flight.is_empty() && (input.is_empty() || input.one_in(2)) {
            let (tag, command) = in_flight.swap_remove(input.below(in_flight.len()));
            let answer = serve(&command, export, held_bytes, reached);
            let result = if input.one_in(8) { Err(Failure::NoSpace) } else { Ok(answer) };
            in_flight.extend(it.complete(tag, result).map(|next| (tag, next)));
        }
        held_bytes -= it.sent(it.unsent().map(<[u8]>::len).sum());
        it.check_invariants();
    }
    // Only a write whose payload has not all come may still hold some.
    assert!(held_bytes == 0 || held_bytes == last_cost || !in_flight.is_empty(), "memory was not given back");
}

fn request(input: &mut Input<'_>) -> Vec<u8> {
    let (kind, mut request) = (input.choose(&[0, 1, 1, 3, 4, 6, 6, 7, 7, 5]), Vec::new());
    let length = if kind == 1 { u32::from(input.byte()) } else { input.integer() };
    request.put_u32(if input.byte() == 255 { 0 } else { 0x2560_9513 });
    request.put_u16(if input.one_in(2) { 1 << input.below(6) } else { 0 });
    request.put_u16(input.mostly(kind));
    request.put_u64(0);
    request.put_u64(if input.one_in(4) {
        DISK_BYTES - u64::from(input.integer::<u32>())
    } else {
        input.integer()
    });
    request.put_u32(input.mostly(length));
    request.put_bytes(0xee, if kind == 1 { length as usize } else { 0 });
    request
}

fn serve(command: &Command, export: Export, held_bytes: usize, reached: &mut Reached) -> Answer {
    let (milestone, offset, length, answer) = match *command {
        Command::Read { offset, length } => {
            assert!(length <= MAX_PAYLOAD_BYTES && length as usize <= held_bytes, "a read was not admitted");
            let (length, piece) = (length as usize, ZEROES.len());
            let pieces =
                (0..length).step_by(piece).map(|at| Bytes::from_static(&ZEROES[..piece.min(length - at)]));
            ("a read", offset, length, Answer::Data(pieces.collect()))
        }
        Command::Write { offset, ref data } => {
            assert!(data.len() <= held_bytes, "a write was not admitted");
            ("a write", offset, data.len(), Answer::Done)
        }
        Command::Zero { offset, length } => ("a zeroing", offset, length as usize, Answer::Done),
        Command::Status { offset, length, .. } => {
            ("a block status", offset, length as usize, Answer::Extents(vec![Extent { length, zero: true }]))
        }
    };
    assert!(length > 0 && offset + length as u64 <= export.size, "{offset}+{length} is not part of the disk");
    assert!(!(export.read_only && answer == Answer::Done), "a read-only export was written");
    reached.insert(milestone);
    answer
}
