//! An NVMe/TCP host's greeting, Connect and commands, mostly well-formed, and cut into pieces at any point.
//!
//! Every request must have been admitted and lie within the disk, a read-only disk gets no write, all admitted memory
//! must come back, and the target sends only whole PDUs.

use bytes::{Buf, Bytes};
use paddock_nvme::{
    AdminQueue, Connect, Handshake, IoQueue, MAX_DATA_BYTES, Namespace, Request, Status, Step, Transport,
};
use paddock_nvme_client::Command;

use crate::Reached;
use crate::input::Input;

pub const MILESTONES: &[&str] =
    &["a read", "a write", "a zeroing", "a zeroing in parts", "a page of the admin queue"];

const DISK_BYTES: u64 = 1 << 33;
static ZEROES: [u8; MAX_DATA_BYTES as usize] = [0; _];

pub fn run(bytes: &[u8]) -> Reached {
    let (input, mut reached) = (&mut Input(bytes), Reached::new());
    let namespace =
        Some(Namespace { size: DISK_BYTES, read_only: input.one_in(8) }).filter(|_| !input.one_in(8));
    let mut handshake = Handshake::default();
    let connect = shake_hands(input, &mut handshake);
    drain(&mut handshake.transport);
    match connect {
        Some(it) if it.controller.is_some() => {
            transfer(input, handshake.open_io_queue(&it, namespace), &mut reached)
        }
        Some(it) => {
            administer(input, handshake.open_admin_queue(&it, 1, "7-ab".into(), namespace), &mut reached)
        }
        None => {}
    }
    reached
}

fn shake_hands(input: &mut Input<'_>, handshake: &mut Handshake) -> Option<Connect> {
    let mut pdu = damaged(input, paddock_nvme_client::greeting().into());
    while !input.is_empty() {
        let (first, second) = pdu.split_at(input.below(pdu.len()));
        for piece in [first, second] {
            if let Some(connect) = handshake.receive(piece).ok()? {
                return Some(connect);
            }
        }
        let connect = Command::connect(&"é".repeat(input.below(140)), input.one_in(2).then_some(1));
        pdu = capsule(input, connect);
    }
    None
}

fn administer(input: &mut Input<'_>, mut queue: AdminQueue, reached: &mut Reached) {
    while !input.is_empty() {
        let dwords = u32::from(input.integer::<u16>());
        let command = match input.below(7) {
            0 => Command::enable(!input.one_in(8)),
            1 => Command::identify(input.byte() as u32 % 8).with(1, input.integer()),
            2 => Command::new(2)
                .with(10, (u32::from(input.byte()) % 6) | dwords << 16)
                .expecting(4 * dwords + 4),
            3 => Command::new(input.choose(&[9, 10]))
                .with(10, input.choose(&[7, 11, 15]))
                .with(11, input.integer()),
            4 => Command::new(0x7f)
                .with(1, 4)
                .with(10, input.integer())
                .with(11, input.choose(&[0, 8, 0x14, 0x1c])),
            _ => Command::new(input.choose(&[0x08, 0x0c, 0x18])),
        };
        let pdu = capsule(input, command);
        let is_open = pdu.chunks(1 + input.below(80)).all(|piece| queue.receive(piece).is_ok());
        if queue.transport.unsent().any(|piece| piece.len() == 4096) {
            reached.insert("a page of the admin queue");
        }
        drain(&mut queue.transport);
        if !is_open {
            return;
        }
        if input.one_in(8) {
            queue.set_namespace(Namespace { size: input.integer(), read_only: false });
        }
    }
}

fn transfer(input: &mut Input<'_>, mut queue: IoQueue, reached: &mut Reached) {
    let (mut stream, mut in_flight, mut held_bytes) = (Vec::new(), Vec::new(), 0);
    while !input.is_empty() || !in_flight.is_empty() {
        let command = io_command(input);
        if !input.is_empty() {
            stream.extend(capsule(input, command));
        }
        let offered = if input.one_in(4) { input.below(256).min(stream.len()) } else { stream.len() };
        let mut rest = &stream[..offered];
        loop {
            let step = queue.decode(&mut rest, |cost| {
                let is_admitted = !input.one_in(8);
                held_bytes += if is_admitted { cost.memory_bytes } else { 0 };
                is_admitted
            });
            match step {
                Ok(Step::Request(tag, request)) => in_flight.push((tag, request)),
                Ok(Step::NeedsInput | Step::Deferred) => break,
                Err(_) => return,
            }
        }
        stream.drain(..offered - rest.len());
        while !in_flight.is_empty() && !input.one_in(2) {
            let (tag, request) = in_flight.swap_remove(input.below(in_flight.len()));
            let data = serve(
                &request,
                queue.namespace.expect("a removed token's disk was used"),
                held_bytes,
                reached,
            );
            let result = if input.one_in(8) { Err(Status::DENIED) } else { Ok([data].into()) };
            if let Some(next) = queue.complete(tag, result) {
                reached.insert("a zeroing in parts");
                in_flight.push((tag, next));
            }
        }
        held_bytes -= drain(&mut queue.transport);
    }
    assert!(held_bytes == 0 || queue.transport.payload().is_some(), "memory was not given back");
}

fn io_command(input: &mut Input<'_>) -> Command<'static> {
    let range = |input: &mut Input<'_>| {
        let offset =
            if input.one_in(4) { DISK_BYTES - u64::from(input.integer::<u32>()) } else { input.integer() };
        (offset, input.integer::<u32>().max(512))
    };
    let (offset, length) = range(input);
    match input.below(5) {
        0 => Command::read(offset, length),
        1 => Command::write(offset, &ZEROES[..512 << input.below(3)]),
        2 => Command::write_zeroes(offset, length),
        3 => Command::deallocate(&[(offset, length), range(input)]),
        _ => Command::new(input.integer()),
    }
}

fn capsule(input: &mut Input<'_>, mut command: Command<'_>) -> Vec<u8> {
    while input.one_in(4) {
        command.dwords[input.below(16)] = input.integer();
    }
    damaged(input, [&command.header(), &command.data[..]].concat())
}

fn damaged(input: &mut Input<'_>, mut pdu: Vec<u8>) -> Vec<u8> {
    while input.one_in(32) {
        let at = input.below(pdu.len()) >> input.below(4);
        pdu[at] = input.byte();
    }
    pdu
}

/// Returns what a read gives.
fn serve(request: &Request, namespace: Namespace, held_bytes: usize, reached: &mut Reached) -> Bytes {
    let (milestone, offset, length, data_bytes) = match *request {
        Request::Read { offset, length } => ("a read", offset, length as usize, length as usize),
        Request::Write { offset, ref data } => ("a write", offset, data.len(), data.len()),
        Request::Zero { offset, length } => ("a zeroing", offset, length as usize, 0),
    };
    assert!(data_bytes < held_bytes, "{milestone} was not admitted");
    assert!(
        length > 0 && offset + length as u64 <= namespace.size,
        "{offset}+{length} is not part of the disk"
    );
    assert!(!namespace.read_only || matches!(request, Request::Read { .. }), "a read-only disk was written");
    reached.insert(milestone);
    Bytes::from_static(&ZEROES[..data_bytes])
}

/// Takes what the target sends, and returns the memory that this frees.
fn drain(transport: &mut Transport) -> usize {
    let sent = Vec::from_iter(transport.unsent()).concat();
    let mut rest = &sent[..];
    while let [kind, ..] = rest {
        assert!([1, 3, 5, 7].contains(kind), "a PDU of kind {kind} was sent");
        rest.advance((&rest[4..]).get_u32_le() as usize);
    }
    transport.sent(sent.len())
}
