**Superseded in part by [excerpts](excerpts.md).** A gateway that runs without a node no longer follows the whole log.

# The learner, apart from the voter

*5 January 2027.*

## The problem

Every process kept its log inside a Raft instance, so that there was one path for installing entries. A gateway
therefore ran a Raft node that could never vote, and a writer for a file that it did not have. A client library would
have had to link raft-rs and protobuf. The library's fields were also read and written from two files that mixed
them with Paddock's own rules, so nobody could say what an upgrade of raft-rs might break.

## Options

| | |
| --- | --- |
| A cargo feature that leaves Raft out | One crate, but conditions all through the control machine. Cargo also unifies features, so the workspace would never test the small build. |
| One control machine, generic over the log | One `advance`, but a trait with a hook for each of a voter's steps, all empty on a gateway. The order of the steps would be split between two crates. |
| **A shared `Learner`, and a control machine for each role** | Chosen. Each machine has its own `advance`, which can be read from top to bottom. The price is that both match on the four messages that a learner handles. |

Two things stayed in the learner's crate although only voters act on them. The voters' messages are there as plain
data, because all processes share one encoding. The failure detector is there because every node records heartbeats
before it is a voter, and a voter answers its own heartbeats within one machine.

A node's two extra outputs, to write and to encode, are in a second `Output` type. So a driver for gateways has no
case that cannot happen.

## raft-rs

`RawNode` has no way to take in a committed entry from outside Raft, to raise the term, or to use up a vote. Voter
recovery needs all three, so moving to the documented interface would have changed the protocol. Instead one module
wraps the inner `Raft`, lets none of its types out, and names each departure.

## How it was checked

The simulator's totals for seeds 0 to 299 were compared before and after. One difference was intended: a gateway no
longer wakes 100 ms after each entry for its pretended write. With that wake-up removed from the old code too, the
totals are identical, byte for byte.

One of the new invariants found a leak. A command whose outcome came with a snapshot stayed in the proposer's set of
open events for ever.
