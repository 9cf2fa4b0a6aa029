# The contacts choose the history

## The problem

[The address rule](address-rule.md) judged only the links that nodes dial. Admins and gateways followed any address that any node named, and a copy's log names the original's.
So a rehearsal's [commands and gateway worked on the original](bugs/a-copy-s-clients-reach-the-original.md). The same rule was too wary elsewhere, and [shut three kinds of true node out](bugs/true-nodes-are-taken-for-copies.md).
Learned addresses lived in four places, each with its own rule.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| A moved node names no addresses, and nothing else | It cures the first minutes. Once the copy has recorded its moves, it still names the voters that were not copied. |
| Name only the voters that are present | A voter that was not copied counts as present for one more lease. The list would also shrink below the three voters by which an admin knows to distrust a node that answers alone. And a gateway gets every member's address anyway. |
| The client names its contacts, and the node looks for them in its log | An admin may list host names or a tunnel, and a gateway outlives its contacts. |
| A random id for each forced quorum and move, in format 5 | It would protect nothing until the rise. |
| The client shows the latest entry that it has seen | After each election, a node that lags would refuse clients, in every cluster. |
| **The client shows the entry that last changed an address** | Chosen. |

That entry is the *anchor*. A copy cannot serve before it has recorded a move, and it does so in a term of its own, since voters that start without their notes skip a random number of terms.
Format 4 already has the entry's position, and the first positions of the last 256 terms. So nothing stored in the log changes, and in a cluster that never moved a node, no client is ever refused.

## What was built

- `core/contacts` has the anchor, and the one format of `voters-*` and `admin.nodes`. A file names the contacts that it came from, and a new contact voids it.
- `core/learner` decides whom a node serves, and what a process keeps. The daemon only writes the file. That replaced the first node's seed peers and the gateway's own list.
- A configured node is never shown the anchor. So an operator can always lead a host to a cluster that has lost its anchor, as in a restore.
- The tests of `core/consensus` used to deliver a message to a node wherever it ran, which hid that nobody knew a new host's address. Now a message needs the address, or a link.

`contacts-*` stays. It answers another question: which *configured* address the cluster has left.

## A wrong guess

We expected a copy to run well once its clients kept away from the original. The new test showed a forced copy that never got a quorum. Its nodes dialed each other's recorded addresses, reached the originals, and took their answers for those of the copies.
So a node now dials a moved node where it has heard that node, and closes the links that it has dialed to a former address. A copy also no longer stops for the original merely because it has no quorum at that moment.

## Cost

- An admin whose only contact is a node that has moved, but is not recorded yet, cannot reach the cluster. Nothing tells that from a rehearsal.
- A host that is given a new contact depends on its contacts until one has answered.
- After a move, a node that has yet to install it refuses gateways and admins that have seen it.
- If a forced quorum or a restore gives up a move, a host whose contacts are all gone needs new ones.

## What remains

- A write that the copy's gateway sends to a node of the original carries no anchor. The node takes it only if both histories have the same epoch, and have attached that disk to that gateway at the same position. The copy sends such writes only until it reports that node gone.
- A copy in format 3 that needs no force has no anchor.
- 256 elections after a move, its term is forgotten, and only its position is compared.
- A host that joins a copy in that first lease can be given a node of the original among its contacts.
