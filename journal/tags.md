# Tags: versions that name their data

## The problem

A version was a stamp, and a gateway chooses both stamps and data. So two replicas could have different data under one version, and no digest showed it.
A block then [read two ways](bugs/unreconciled-snapshot-reads-two-ways.md). Snapshots had a cure: a node read all their data from all replicas, and compared it.
That cure needed special cases for damaged copies, for absent replicas, and for checksums that a rebuild did not copy.

## The decision

A version is a stamp and a 64-bit keyed hash of the data, the stamp and the offset. The higher tag breaks a tie, so a lie is an ordinary orphan write.
The tag is also the only checksum of data in a store, and a copy carries it along.

| Question | Chosen | Also considered |
| --- | --- | --- |
| Which hash? | HighwayHash, which the store already used for its checksums. Tagging takes their place, so a node hashes each block once, as before. | Keyed BLAKE3 has had more scrutiny, which matters more now that gateways see outputs. But 4 KiB is only four of its chunks, too few for its wide instructions. Not measured. |
| Where do tags travel? | In `Version`, so each block of data is a span of its own. No code that compares versions had to change. | A list of tags beside the spans would save about 12 bytes a block on the wire, which is 0.3% of its data. Every caller would have to keep the two in step. |
| Who computes them? | The store, in one call of `Blocks::verified`. | A gateway with the key could search for collisions. |
| How wide are digests? | 128 bits. | With 64, a gateway could find two states of an object with one digest in 2^32 writes. That was harmless only while reconciliation compared data. |

## Flipped bits

Tags bring a new danger. If a bit flips in one node before that node tags the data, the wrong data has a tag of its own, and wins the tie half of the time. Resyncs then spread it.

- **New data** comes with its gateway's checksum (XXH3, since the gateway can only deceive itself). The store checks that *after* tagging.
- **A copy** comes with its tag.
- **A restamp** was missing from the first design. It is new data to the store, so a checksum would cover it. But the gateway would compute that checksum over whatever the read had brought,
  and a bit that flipped in the answering node would replace every good copy, with nobody writing. So a restamp names the versions that it has read, and the store checks the data against those.
  A checksum in every reply would also have done, at a cost to every read.

A gateway repeats a write that is refused as corrupt. Our first version failed the write once two replicas had refused it. The simulator objected that no fault explained the error, and it was right:
the gateway can check its own checksum, and if that holds, the fault was elsewhere. It cannot check a tag. So after two refusals of a copy it reads again.
A restamp may have reached a third replica unharmed, so the gateway first attaches the disk anew, which fences it.

**Plain reads** were left out at first, to save a checksum. A story then showed the guest getting the flipped bit, and a partial write would have stored it on all three drives under a new stamp.
So each answer now carries an XXH3 checksum. The gateway checks it after it has resolved the read, which also covers the wait for the second answer, and asks another replica if it fails.
Sending a partial write's old bytes along, so that the node could check the rest against its tag, would have covered only the write.

**What is not covered.** The moments between the store's check and that checksum, and between the gateway's check and the guest. Only memory that corrects errors closes those. Zeroes have no tag, and nothing covers their stamps.
Most of that [was later closed](bugs/flipped-bit-reaches-the-guest.md).

## A disk that changes hosts is unclean

Tags make the replicas' differences visible, but a read asks only two of them. A host that lies can leave a write on one replica and detach the disk as if all was well.
So the next host runs a consistency check. After an honest host that compares digests, and reads nothing.
