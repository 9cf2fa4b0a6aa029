//! Cuts a guest's request into pieces that each lie within one object, and puts their results together.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use paddock_gateway_types::{ClientId, Context, Data, Extent, Io, IoError, Outcome};
use paddock_quorum_io::object_map::coverage::Coverage;
use paddock_quorum_io::operation::piece::{GuestData, MapUse, Piece, PieceResult, Purpose};
use paddock_quorum_io::operation::target::IoTarget;
use paddock_quorum_io::quorum::state::QuorumIo;
use paddock_scheduler::FlowId;
use paddock_types::{BLOCK_BYTES, BlockRange, Blocks, OBJECT_BYTES, ObjectIndex, Time};
use paddock_wire::{MAX_DATA_BLOCKS, read_work, write_work};
use smallvec::SmallVec;

const BLOCK: u64 = BLOCK_BYTES as u64;
const MAX_DATA_BYTES: usize = MAX_DATA_BLOCKS as usize * BLOCK_BYTES;

static ZEROES: [u8; MAX_DATA_BYTES] = [0; MAX_DATA_BYTES];

/// A guest's request whose pieces are under way.
#[derive(Debug)]
pub(crate) struct GuestRequest {
    pub client: ClientId,
    pub tag: u64,
    pub flow: FlowId,
    pub writes: bool,
    /// No further piece may start, and the request is not answered.
    pub is_abandoned: bool,
    /// The client no longer waits for the answer, although its connection lives on.
    pub is_given_up: bool,
    /// Its client has lost the disk, so no further piece may start.
    pub is_fenced: bool,
    /// See [`Output::Piece`](crate::Output::Piece). It holds for all pieces, even if the client closes meanwhile.
    pub passes_pieces_on: bool,
    pub submitted_at: Time,
    /// What the request was aimed at when it was submitted.
    io_target: IoTarget,
    parts: SmallVec<[Part; 1]>,
    remaining: usize,
    outcome: Outcome,
}

/// What a request knows of one of its pieces, or of a run of objects that need none.
#[derive(Debug)]
struct Part {
    /// The number that it had before any piece was cut, and where in that piece it begins.
    order: (usize, usize),
    /// Which of the piece's bytes the guest asked for.
    wanted: Range<usize>,
    /// What the piece counts for in its disk's window. It counts for nothing once it has stalled.
    weight: Option<u64>,
    result: Option<Result<PieceResult, IoError>>,
}

impl GuestRequest {
    pub(crate) fn new(
        now: Time,
        client: ClientId,
        tag: u64,
        flow: FlowId,
        io_target: IoTarget,
        io: &Io,
    ) -> Self {
        let outcome = match io {
            Io::Read { .. } => Outcome::Data(SmallVec::new()),
            Io::Write { .. } | Io::Zero { .. } => Outcome::Done,
            Io::Status { .. } | Io::Changes { .. } => Outcome::Extents(Vec::new()),
        };
        let (writes, parts) = (io.writes(), SmallVec::new());
        Self {
            client,
            tag,
            flow,
            writes,
            is_abandoned: false,
            is_given_up: false,
            is_fenced: false,
            passes_pieces_on: false,
            submitted_at: now,
            io_target,
            parts,
            remaining: 0,
            outcome,
        }
    }

    /// Cuts the request into pieces, none of which carries the data of more than `max_blocks`. Returns each with the number
    /// of its part. `is_in_use` says whether other requests may be at work on some blocks.
    pub(crate) fn split(
        &mut self,
        cx: &Context,
        quorum_io: &mut QuorumIo,
        io: &Io,
        max_blocks: u16,
        may_use_maps: bool,
        is_in_use: impl Fn(ObjectIndex, BlockRange) -> bool,
    ) -> Result<SmallVec<[(usize, Piece); 1]>, IoError> {
        let (offset, size) = (io.offset(), self.io_target.size(&cx.view).ok_or(IoError::Fenced)?);
        let end =
            offset.checked_add(io.length().into()).filter(|&end| end <= size).ok_or(IoError::OutOfRange)?;
        let (horizon, since) =
            (io.horizon().into(), if let Io::Changes { since, .. } = *io { Some(since) } else { None });
        let coverage = (may_use_maps && io.data_bytes() == 0)
            .then(|| Coverage::of(cx, quorum_io, self.io_target, since))
            .flatten();
        let mapped = coverage.and_then(|coverage| Some((coverage, cx.view.disk(self.io_target.disk())?)));
        let (mut pieces, mut at, mut looked_at, mut slots) = (SmallVec::new(), offset, 0, BTreeSet::new());
        // Writes that follow each other would overlap as pairs, and run one at a time. Their halves can merge instead.
        let is_pair = max_blocks > 1
            && end < size
            && as_pair(io).is_some_and(|Piece { index, range, .. }| !is_in_use(index, range));
        while at < end && (looked_at < horizon || at == offset) {
            let mut bytes = at..if is_pair { end } else { piece_end(io, at..end, max_blocks) };
            let index = ObjectIndex::containing(at);
            let (mut map_use, mut is_absent) = (MapUse::default(), false);
            if let Some((coverage, disk)) = &mapped {
                // Only a slot's replicas can tell that another gateway has taken the disk, and written there.
                let is_first = slots.insert(disk.slot_of(index));
                map_use.may_skip = !is_first || self.io_target.fencing_token().is_none();
                map_use.scouts = is_first && io.length() > cx.tuning.unlisted_bytes;
                is_absent = coverage.lacks(cx, quorum_io, index);
                // Asking them about one block shows that, and spares them the work on a thousand.
                if is_absent && !map_use.may_skip {
                    bytes.end = bytes.end.min(at - at % BLOCK + BLOCK);
                }
            }
            let (piece, wanted) = piece(io, offset, bytes.clone(), map_use);
            if is_absent && piece.purpose.map_use().may_skip {
                self.skip(wanted.len());
            } else {
                let weight = io.weight(wanted.len().try_into().expect("a piece lies within one object"));
                pieces.push((self.parts.len(), piece));
                self.parts.push(Part {
                    order: (self.parts.len(), 0),
                    wanted,
                    weight: Some(weight),
                    result: None,
                });
            }
            looked_at += if is_absent { 0 } else { bytes.end - at };
            at = bytes.end;
        }
        self.remaining = pieces.len();
        Ok(pieces)
    }

    /// Puts the `slices` of a piece that has not started in its place. Returns each with the number of its part.
    pub(crate) fn cut(&mut self, part: usize, slices: Vec<Piece>) -> Vec<(usize, Piece)> {
        let ((origin, begins), wanted) = (self.parts[part].order, self.parts[part].wanted.clone());
        let (mut at, mut cut) = (0, Vec::new());
        self.remaining += slices.len() - 1;
        for slice in slices {
            let (blocks, bytes) = (slice.range.count().into(), slice.range.bytes());
            let new = Part {
                order: (origin, begins + at),
                wanted: clip(at..at + bytes, &wanted).expect("a piece has no block that is not wanted"),
                weight: Some(if self.writes { write_work(blocks) } else { read_work(blocks) }),
                result: None,
            };
            if at == 0 {
                cut.push((part, slice));
                self.parts[part] = new;
            } else {
                cut.push((self.parts.len(), slice));
                self.parts.push(new);
            }
            at += bytes;
        }
        cut
    }

    fn skip(&mut self, bytes: usize) {
        match self.parts.last_mut() {
            Some(Part { wanted, result: Some(_), .. }) => wanted.end += bytes,
            _ => self.parts.push(Part {
                order: (self.parts.len(), 0),
                wanted: 0..bytes,
                weight: None,
                result: Some(Ok(PieceResult::Skipped)),
            }),
        }
    }

    pub(crate) fn weight(&self, part: usize) -> u64 {
        self.parts[part].weight.expect("a piece stalls only after it has started")
    }

    /// Marks a piece as stalled. Returns the weight that it had, unless it had stalled before.
    pub(crate) fn stall(&mut self, part: usize) -> Option<u64> {
        self.parts[part].weight.take()
    }

    /// Records a piece's result. Returns its weight, unless it has stalled.
    pub(crate) fn record(&mut self, part: usize, result: Result<PieceResult, IoError>) -> Option<u64> {
        let earlier = self.parts[part].result.replace(result);
        assert!(earlier.is_none(), "a piece ended twice");
        self.remaining -= 1;
        self.parts[part].weight
    }

    /// Takes the data that a piece of a read has found, if that goes to the client by itself. Also says where in the request
    /// it begins.
    pub(crate) fn take_data(&mut self, part: usize) -> Option<(u32, Data)> {
        if !self.passes_pieces_on || self.parts.len() == 1 {
            return None;
        }
        let Part { order, ref wanted, ref mut result, .. } = self.parts[part];
        let Some(Ok(PieceResult::Blocks(blocks))) = result else { return None };
        let mut data = Data::new();
        let outcome = append_data(&mut data, blocks, wanted);
        (*result, self.outcome) = (Some(outcome.map(|()| PieceResult::Done)), Outcome::Done);
        let at: usize = self.parts.iter().filter(|it| it.order < order).map(|it| it.wanted.len()).sum();
        outcome.is_ok().then(|| (at.try_into().expect("it is within the request"), data))
    }

    pub(crate) fn is_complete(&self) -> bool {
        self.remaining == 0
    }

    /// `io_target` is what the client's requests are aimed at by now. In another generation, a node may have recovered blocks
    /// in an object that was skipped, so a status then ends before the first of those.
    pub(crate) fn finish(mut self, io_target: impl Fn() -> Option<IoTarget>) -> Result<Outcome, IoError> {
        self.parts.sort_unstable_by_key(|part| part.order);
        for Part { wanted, result, .. } in &mut self.parts {
            match (&mut self.outcome, result.take().expect("every piece has ended")?) {
                (Outcome::Extents(extents), PieceResult::Skipped) => {
                    if self.io_target.fencing_token().is_some() && io_target() != Some(self.io_target) {
                        break;
                    }
                    append_extent(extents, wanted.len().try_into().expect("it is part of the request"), true);
                }
                (Outcome::Data(data), PieceResult::Blocks(blocks)) => append_data(data, &blocks, wanted)?,
                (Outcome::Extents(extents), PieceResult::Zeroes(zeroes)) => {
                    append_extents(extents, &zeroes, wanted)
                }
                (Outcome::Done, PieceResult::Done | PieceResult::Skipped) => {}
                (outcome, result) => unreachable!("{result:?} is no part of {outcome:?}"),
            }
        }
        Ok(self.outcome)
    }

    /// What each piece that has not ended counts for in the scheduler.
    pub(crate) fn unfinished_weights(&self) -> impl Iterator<Item = u64> {
        self.parts.iter().filter(|part| part.result.is_none()).map(|part| part.weight.unwrap_or(0))
    }
}

/// Where the piece that begins at `start` ends. A block that is written only in part is a piece of its own,
/// so that only that block has to be read first.
fn piece_end(io: &Io, Range { start, end }: Range<u64>, max_blocks: u16) -> u64 {
    let (writes, carries_data) = match io {
        Io::Read { .. } => (false, true),
        Io::Write { .. } => (true, true),
        Io::Zero { .. } => (true, false),
        Io::Status { .. } | Io::Changes { .. } => (false, false),
    };
    let block_start = start - start % BLOCK;
    let mut limit = ObjectIndex::containing(start).offset() + OBJECT_BYTES;
    if carries_data {
        limit = limit.min(block_start + u64::from(max_blocks) * BLOCK);
    }
    if writes && (start != block_start || end - start < BLOCK) {
        limit = block_start + BLOCK;
    } else if writes {
        limit = limit.min(end - end % BLOCK);
    }
    limit.min(end)
}

/// One piece for a write to parts of two blocks of an object, which halves its requests. Zeroes are left alone, since
/// they may need no space.
fn as_pair(io: &Io) -> Option<Piece> {
    let &Io::Write { offset, ref data } = io else { return None };
    let (first, second) = data.split_at_checked(usize::try_from(BLOCK - offset % BLOCK).ok()?)?;
    let is_part = |half: &[u8]| half.len() < BLOCK_BYTES && half.iter().any(|&byte| byte != 0);
    let end = offset + data.len() as u64;
    (is_part(first) && is_part(second) && ObjectIndex::containing(offset) == ObjectIndex::containing(end))
        .then(|| piece(io, offset, offset..end, MapUse::default()).0)
}

fn piece(io: &Io, request_offset: u64, bytes: Range<u64>, map_use: MapUse) -> (Piece, Range<usize>) {
    let small = |n: u64| usize::try_from(n).expect("a request fits in memory");
    let block = |n: u64| u16::try_from(n).expect("a piece lies within one object");
    let index = ObjectIndex::containing(bytes.start);
    let within = bytes.start - index.offset()..bytes.end - index.offset();
    let range = BlockRange::new(block(within.start / BLOCK), block(within.end.div_ceil(BLOCK)));
    let (at, length) = (small(bytes.start % BLOCK), small(bytes.end - bytes.start));
    let whole = length == range.bytes();
    let purpose = match io {
        Io::Read { .. } => Purpose::Read,
        Io::Status { .. } => Purpose::Status { since: None, map_use },
        Io::Changes { since, .. } => Purpose::Status { since: Some(*since), map_use },
        Io::Zero { .. } if whole => Purpose::Zero(map_use),
        Io::Zero { .. } => Purpose::Patch { at, data: GuestData::new(Bytes::from_static(&ZEROES[..length])) },
        Io::Write { data, .. } => {
            let data = GuestData::new(
                data.slice(small(bytes.start - request_offset)..small(bytes.end - request_offset)),
            );
            if whole { Purpose::Write(data) } else { Purpose::Patch { at, data } }
        }
    };
    (Piece::new(index, range, purpose), at..at + length)
}

/// The part of `part` that lies in `wanted`, counted from the start of `part`.
fn clip(part: Range<usize>, wanted: &Range<usize>) -> Option<Range<usize>> {
    let (start, end) = (part.start.max(wanted.start), part.end.min(wanted.end));
    (start < end).then(|| start - part.start..end - part.start)
}

fn append_data(out: &mut Data, blocks: &Blocks, wanted: &Range<usize>) -> Result<(), IoError> {
    // The data may have waited for long, for its repair or for the other pieces.
    if !blocks.matches_checksum() {
        tracing::error!("a read has failed, because its data has changed in this host's memory");
        return Err(IoError::Damaged);
    }
    let (mut at, mut data_at) = (0, 0);
    for run in blocks.spans.chunk_by(|a, b| a.version.has_data() == b.version.has_data()) {
        let length = run.iter().map(|span| usize::from(span.count) * BLOCK_BYTES).sum::<usize>();
        let has_data = run[0].version.has_data();
        if let Some(part) = clip(at..at + length, wanted) {
            out.push(match has_data {
                true => blocks.data.slice(data_at + part.start..data_at + part.end),
                false => Bytes::from_static(&ZEROES[part]),
            });
        }
        at += length;
        data_at += if has_data { length } else { 0 };
    }
    Ok(())
}

fn append_extents(out: &mut Vec<Extent>, zeroes: &[bool], wanted: &Range<usize>) {
    let mut at = 0;
    for run in zeroes.chunk_by(bool::eq) {
        if let Some(part) = clip(at..at + run.len() * BLOCK_BYTES, wanted) {
            append_extent(out, part.len().try_into().expect("at most an object"), run[0]);
        }
        at += run.len() * BLOCK_BYTES;
    }
}

fn append_extent(out: &mut Vec<Extent>, length: u32, zero: bool) {
    match out.last_mut() {
        Some(last) if last.zero == zero => last.length += length,
        _ => out.push(Extent { length, zero }),
    }
}

#[cfg(test)]
mod tests {
    use paddock_membership::SnapshotId;
    use paddock_types::{DiskId, Generation, Stamp};

    use super::*;

    #[test]
    fn a_bit_that_flips_while_a_piece_waits_for_the_others_does_not_reach_the_guest() {
        let mut data = vec![7; BLOCK_BYTES];
        let sound = Blocks::fresh(
            BlockRange::new(0, 1),
            Stamp { generation: Generation(1), sequence: 1 },
            data.clone().into(),
        );
        data[100] ^= 1;
        let errors = [sound.clone(), Blocks { data: data.into(), ..sound }].map(|blocks| {
            let target = IoTarget::Snapshot { disk: DiskId(1), id: SnapshotId(1) };
            let read = Io::Read { offset: 0, length: 4096 };
            let mut request = GuestRequest::new(Time::ZERO, ClientId(1), 1, FlowId(0), target, &read);
            let result = Some(Ok(PieceResult::Blocks(blocks)));
            request.parts.push(Part { order: (0, 0), wanted: 0..BLOCK_BYTES, weight: None, result });
            request.finish(|| Some(target)).err()
        });
        assert_eq!(errors, [None, Some(IoError::Damaged)]);
    }
}
