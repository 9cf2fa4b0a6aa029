# Failures that heartbeats do not see

## The problem

A review gave one node's switch port an MTU of 1500, among hosts that use 9000. Heartbeats passed, and data did not. Status named nobody.
`maintenance begin` let another zone stop, and a guest then wrote nothing for 30 s. An export of a new snapshot had not ended after 90 s.
Two open bugs were of the same kind: [a snapshot behind one broken link](bugs/one-link-stalls-snapshots-of-unclean-disks.md), and [a gateway that is cut off from a zone](bugs/maintenance-approves-beside-a-cut.md).
Nothing named a slow drive either. [The culprit rule](../docs/design.md#the-culprit-rule) is the result. Options that are not marked as built were only reasoned about.

## Finding a broken link

| Option | Outcome |
| --- | --- |
| Judge by guests' requests. | Built twice before. Idle guests send none, and reads avoid a silent replica, so they never see it heal. |
| Pad the heartbeats. | The node would be reported gone, and lose its slots after the grace period. One bad switch would do that to many. It also tests only the links to voters. |
| Probe every drive of a gateway's disks. | That is some 1,900 links for 80 disks, kept open for idle guests, and 8 MB/s each way. A cluster without guests learns nothing. |
| **Probe a sample of 12 nodes, and the late ones.** | Built. It costs a worker 49 kB/s each way at any size. Among more than 13 nodes, it can miss one idle link between two sound hosts. |

Misses are counted, and not timed, so a prober that was paused blames nobody. A drive echoes a probe under any epoch and without a lease, or a loss of quorum would look like a broken network.

## Finding a slow drive

A gateway could split each round trip into drive and path, if replies carried their time in the node. But gateways may lie, and each sees few requests for a drive. So the drive's replica measures itself.
The device's own timings would not do, since they leave out files in memory, and mix in background work.

Latency alone would blame a popular drive for its queue. So a slow drive must also be busy five times as long for each request.

## Going around a culprit

A survey must hear every replica. Going on with two is unsound: the third may hide a write that a later read finds. So the node has to be levelled away, and the log must say so, or its fill would open at once and make it a replica again.
That is one field of a member, and one event. The same field moves background jobs off a node with a broken link. Only slots that await a survey are levelled, since each is left with two copies.

## What we got wrong

- The first version called off every move into a node that is cut off. `a_coalesce_gives_up_no_block_while_an_incoming_replica_may_have_it` then lost its block's last good copy. Now only a fill that keeps a survey waiting ends, and none in a slot with listed damage.
- The culprit itself could not be stopped, because gateways owed it hints. Their reports now say if one node alone misses their writes.
- The accounts of hints could not be replaced. They say whether a given write has three copies, at once, and a probe says only that a link has been broken for ten seconds.

## Results

`cargo test -p paddock --test cluster -- culprits:: --nocapture` prints the times. These are from one run on a busy machine, with six nodes and a lease of 3 s. The default lease has the same interval between probes.

| Fault | Before | Named after |
| --- | --- | --- |
| A node drops packets above 1500 bytes, and guests idle | never | 12.7 s |
| A gateway does | never | 12.3 s |
| A drive takes 20 ms longer for each operation | never | 61.1 s |
