//! A model of reads that take their data from one holder. The product has none: journal/one-replica-reads.md says why.
//!
//! One block has three holders. Its gateway may be replaced, and the holders learn of that late. One holder may be reverted,
//! which breaks its link. No step asks a clock. The promise is that a read returns every write that was acknowledged before
//! it arrived, whichever gateway made it.

use clap::ValueEnum;
use fastrand::Rng;

const HOLDERS: usize = 3;
const STEPS: usize = 24;

/// What decides a read, besides the data of a holder that is known to have all of the gateway's writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Form {
    /// A second holder has answered any request that was sent after the read arrived.
    Confirmed,
    /// Nothing.
    OneReplica,
    /// A second holder has answered since the read arrived, whenever it was asked.
    ConfirmedByAnEarlierRequest,
    /// As `Confirmed`, but the gateway goes on trusting a holder whose link has broken.
    TrustOutlivesTheLink,
    /// As `Confirmed`, but a holder is trusted from the start, without a comparison.
    TrustNeedsNoComparison,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    /// The gateway writes, and this holder may miss it.
    Write(Option<usize>),
    /// Its successor writes, to all holders but this.
    SuccessorWrites(usize),
    Resync(usize),
    Compare(usize),
    Revert,
    Arrive,
    /// The holder answers some request, whose reply is then on its way.
    Answer(usize),
    Hear(usize),
    Decide(usize),
}

#[derive(Clone, Copy, Default)]
struct Holder {
    version: u32,
    knows_successor: bool,
    is_trusted: bool,
    /// A reply that is no refusal is on its way, and whether it was asked for after the read arrived.
    reply: Option<bool>,
    has_confirmed: bool,
}

/// The first of the seeds that breaks the promise, with its steps.
pub fn search(seeds: std::ops::Range<u64>, form: Form) -> Option<(u64, String)> {
    seeds.into_iter().find_map(|seed| Some((seed, run(seed, form).err()?)))
}

/// Returns how many reads were decided.
pub fn run(seed: u64, form: Form) -> Result<usize, String> {
    let (mut rng, mut steps, mut decided) = (Rng::with_seed(seed), Vec::new(), 0);
    // The last holder lacks an earlier gateway's write.
    let is_trusted = form == Form::TrustNeedsNoComparison;
    let mut holders = [1, 1, 0].map(|version| Holder { version, is_trusted, ..Holder::default() });
    // The read knows what was acknowledged when it arrived.
    let (mut acknowledged, mut read) = (1, None);
    for _ in 0..STEPS {
        let one = rng.usize(..HOLDERS);
        let step = match rng.u8(..16) {
            0 => Step::Write(rng.bool().then_some(one)),
            1 => Step::SuccessorWrites(one),
            2 => Step::Resync(one),
            3..6 => Step::Compare(one),
            6 => Step::Revert,
            7 | 8 => Step::Arrive,
            9..12 => Step::Answer(one),
            12 | 13 => Step::Hear(one),
            _ => Step::Decide(one),
        };
        steps.push(step);
        let is_replaced = holders.iter().any(|it| it.knows_successor);
        match step {
            // The block's lock keeps a write from a read.
            Step::Write(missed) if !is_replaced && read.is_none() => {
                acknowledged += 1;
                for (nth, holder) in holders.iter_mut().enumerate() {
                    if Some(nth) == missed {
                        holder.is_trusted = false;
                    } else {
                        holder.version = acknowledged;
                    }
                }
            }
            Step::SuccessorWrites(missed) => {
                acknowledged += 1;
                for (_, holder) in holders.iter_mut().enumerate().filter(|&(nth, _)| nth != missed) {
                    (holder.version, holder.knows_successor) = (acknowledged, true);
                }
            }
            Step::Resync(nth) => holders[nth].version = acknowledged,
            Step::Compare(nth) if !is_replaced => {
                holders[nth].is_trusted = holders[nth].version == acknowledged
            }
            // A reverted holder serves again only after a heartbeat, so it does not forget the successor.
            Step::Revert => {
                holders[0].version = 0;
                holders[0].is_trusted &= form == Form::TrustOutlivesTheLink;
            }
            Step::Arrive if read.is_none() => {
                read = Some(acknowledged);
                for holder in &mut holders {
                    (holder.reply, holder.has_confirmed) = (holder.reply.map(|_| false), false);
                }
            }
            Step::Answer(nth) if !holders[nth].knows_successor => holders[nth].reply = Some(read.is_some()),
            Step::Hear(nth) => {
                let counts = |is_later| is_later || form == Form::ConfirmedByAnEarlierRequest;
                holders[nth].has_confirmed |= holders[nth].reply.take().is_some_and(counts);
            }
            Step::Decide(nth) if holders[nth].is_trusted && !holders[nth].knows_successor => {
                let is_confirmed = (0..HOLDERS).any(|other| other != nth && holders[other].has_confirmed);
                if let Some(owed) = read.take_if(|_| is_confirmed || form == Form::OneReplica) {
                    if holders[nth].version < owed {
                        return Err(format!("a read returns old data, after {steps:?}"));
                    }
                    decided += 1;
                }
            }
            _ => {}
        }
    }
    Ok(decided)
}
