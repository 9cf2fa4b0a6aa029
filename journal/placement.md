# Placement: rendezvous hashing with shuffled draws

*4 January 2027. Figures are from `cargo run --release -p paddock-placement --example balance` and the
crate's tests, on one core of a shared 32-core machine.*

## The problem

Every node and gateway must work out, alone and identically, which three nodes should hold each of 2^18
slots. The copies go to three zones, nodes have weights, a join should move only the joiner's share, and
the fullest of 600 nodes may hold at most 1.10 times the mean, since the cluster is full when it is.

Rendezvous hashing gives all of that but the last for free: each slot ranks every node by a hash and takes
the first three in different zones. We did not try a ring or a tree of buckets. A ring needs thousands of
points a node to be this even, and a tree moves data between bystanders when a bucket's weight changes.

## An ordinary hash misses the goal one time in eight

40,000 disks of 50 GiB use 239,277 slots, so a node holds about 1,200. With independent hashes that count
varies by about its square root, 2.9%, and the fullest of 600 is three deviations up. So 1.10 is met or
missed by the luck of the nodes' names. We measured it over clusters that differ only in their names:

| Draw | Clusters | Fullest / mean: best, median, worst | Over 1.10 | Time a slot |
| --- | --- | --- | --- | --- |
| independent 64-bit hash | 40 | 1.071, 1.090, 1.110 | 5 | 1.6 µs |
| **shuffle, 3 rounds** | 100 | 1.044, 1.053, 1.094 | 0 | 1.2 µs |
| shuffle, 4 rounds | 100 | 1.045, 1.056, 1.090 | 0 | 1.5 µs |

More slots would fix it, at a cost in memory on every node. So would a table of corrections, at the cost of
a balancer to run and more state to agree on.

The cheaper fix comes from asking where the variance is. Whether a node wins a slot depends mostly on its
own draw and only a little on the others', so most of the variance is that some nodes happen to get more
low draws than others. Nothing requires that. We made each node's draws a keyed *permutation* of the slot
numbers, so that all nodes have exactly the same draws, in different orders (a Latin hypercube). On paper
that leaves 31% of the variance; the median fell from 9.0% over the mean to 5.3%, which agrees. A node's
rank still depends on nothing but itself and the slot, so joins stay minimal: 60 nodes joining 600 moved
65,053 copies, where their exact share is 65,257.

The worst of 100 clusters, 1.094, is further out than a normal curve predicts. We guessed that three rounds
mix too weakly, and were wrong: a fourth left the tail where it was and cost a quarter more time. We kept
three, and have not explained the tail.

## Weights without floating point

A node's cost is −log(1 − draw) / weight, and the lowest costs win. Library logarithms differ between
machines in the last bit, which would be enough to lose a slot, so ours is a 257-entry integer table built
at compile time. Nodes of one weight compare by their raw draws, and only each weight's best three need a
logarithm: 1.2 µs a slot with one weight, 1.9 µs with three, 6.2 µs with thirty. The cost never falls as
the draw rises and ties go by the draw, so the first node of a new weight disturbs no other. A test checks
that, and another pins every target of two clusters, because placement is part of the data format.

## Limits

- The balance is of slots. Slots differ in how many disks use them, so bytes vary somewhat more.
- Weights are exact among a zone's nodes. A zone can take one copy of a slot at most, so a zone with more
  than a third of the weight gets less than its share.
- We expected a lost node's slots to spread evenly, and wrote a test that said so. The nodes of its own zone
  take double (about 480 slots each against 210, with 60 nodes in 20 zones), because they also gain where
  it had only outranked them. That is inherent in the zone rule, so we corrected the test.
