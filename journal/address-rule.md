# A node is whoever answers at its recorded address

## The problem

A copy of a cluster has the original's credentials. [The first fix](bugs/forced-copy-stops-the-original.md) judged a link by the history that it showed, and had to give in after two leases without a quorum, or no restore at new addresses could have worked.
Five expected failures followed from that one exception. A cut-off node joined a rehearsal, and could stop the original's gateways or all of it. And since a single node might have strayed so, a history that was really given up could not believe a single witness.
The journal called each pair of runs indistinguishable. They were only because the operator was never asked.

## Options

| Option | Dials that it adds | Why not |
| --- | --- | --- |
| Judge by history, as before | one for each suspect, twice a second | A copy's log can continue the original's. |
| New credentials at each forced quorum | none | A copy talks to the original before anybody forces it, and a copied majority needs no force. |
| Call every dialer back, and compare random ids | one for each pair of processes: 999 from a node of 1,000 that reboots | Each new link waits for a second handshake, in the middle of a guest's stall. A one-way cut stops a node that served before. Release 0.3.0 sends no id. |
| Compare the connection's source address alone | none | It misses a copy on another port of the same host, and refuses nodes whose addresses are translated. |
| **The dialer names its address, and the source address proves it** | none, unless the two differ | Chosen. |

The counts follow from the design, and were not measured. Only the last option was built.

Nodes have always dialed from the address at which they listen. So the handshake of TCP already is the call back. The dialer names its address, contacts and process in its TLS hello, as one more protocol, which older programs ignore.
Only if the connection comes from another IP address does the receiver call back, once for each process. That tells address translation from a copy that has the original's addresses in a network of its own.

## Who may be somewhere new

- **A node that the operator has moved,** with `paddock node address`. The command proposes the event that a node used to propose for itself, so it needs no new format. It refuses a node that runs, since a mistyped address would cut that off.
- **A host under the receiver's `contacts`.** That works without a quorum, and was already the step for moving most nodes at once.
- **A host with a newer credential, if one of its own contacts is a recorded address.** The plan was to refuse these too, which would have added a step on every survivor to the runbook for lost voters. But `join --contact` already says which cluster the operator means. A host that was joined to a rehearsal has the copy's addresses there.
- **A name that the log does not know,** unless its history shows a fork, a later era, or a change of address that the receiver has not seen. The last was added after the rest, for a copy of so many voters that it needs no force: a wiped node knows no name at all, and followed such a copy. Refusing all of these was the first idea. It would cost a quorum: a voter that was away while a new node became a voter may have only that node left to learn from.

A link from release 0.3.0 names no address, and so is judged by its history. At first it counted fully if it came from the recorded host, but a copy on another port of that host could then have stopped the original.
From any other host it is refused only from format 4 on, so that a cluster behind address translation can still be rolled.

## One witness

No true node can now enter a copy without its operator. So one node that shows a later forced quorum at its recorded address stops a history. Two are still needed if a revoked node could have misled that witness, which is when it cannot show every revocation of the history that is to stop.
With one witness, the side that stopped was gone before the other had heard of the fork, and status named nobody. `a_history_that_was_given_up_stops_and_is_named_once_it_meets_its_nodes_in_the_forced_one` showed that. A process now says so before it stops.

If both sides were forced, the one whose era began with the lower term still stops. Stopping both would leave the choice to the operator, but the first to hear stops before the other must have heard, so chance would pick all the same.

## Cost

Moving a node takes one command more. A node that was off while every node that it knows moved needs new `contacts`. So did a wiped node of a cluster that was ever forced or has moved a node, if all its contacts were gone, until [every node kept the voters' addresses](learned-addresses.md).
