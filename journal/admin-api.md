# Commands that get a true answer from a half-dead cluster

An operator reaches for `status` exactly when nodes are dead, frozen or cut off. Only a dead node says
so. A frozen one accepts the connection and stays silent, and a cut-off one answers promptly, with the past.

## Whom to ask
- *Ask the leader.* It needs redirects, and the leader is as likely to be frozen as any other node.
- *One node at a time, with a timeout.* The timeout must outlast the slowest honest answer, and a frozen
  zone costs it once for each of its nodes in the list.
- **Hedge.** The next node is asked after 150 ms, the first is not given up, and the first answer wins.

Only the last was built. With 30 of 660 nodes frozen, the first in the list among them, `status` took
0.78 s and `disk create` right after it 0.18 s (660 processes on 6 shared cores). In calm, with 600 nodes
and 2,400 disks, `status` took 0.08 s.

Hedging means that every request may run at several nodes at once. So each carries a key that becomes its
proposal's id, and the state remembers how recent commands ended.

## What makes an answer current
A lease would let a node answer from its own view for free, but that view may lack a change confirmed a
millisecond ago through another node. So every request first orders an empty event and waits to apply it.
That costs one log entry for each read, which is why a long `wait` slows down to one look a second.

Changes pay for it too, which looks wasteful. The reason is that a node retries a proposal until it is
ordered. Without the empty event first, a cut-off node would hold on to a `disk remove` and have it ordered
when the network heals, long after the operator was told that nothing answered. With it, that needs the cut
to fall between the two. The price shows in bulk: 400 disks by 32 commands at a time took 5.1 s on that
600-node cluster, and 1,000 in one batch request took 0.2 s.

## Wrong guesses
- *`admin.toml` lists enough nodes.* It does in `paddock dev`. But `init` knows one node, so on a real
  cluster `maintenance roll` would have rebooted its only contact. Now every answer names the seats, and the
  client remembers them.
- *A request that the client gave up is dead.* The first test of a cut-off node lost its disk to a refused
  `remove` all the same. The client ran its sockets only during calls, so the abandoned connection stayed open,
  the node's empty event went through as the network healed, and the command followed. The client now has a
  thread that hangs up at once, and a node drops a request whose connection has closed.
- *No answer in time means no quorum.* At first `status` said so whenever the empty event was slow. Now the
  fallback asks the seats whether there is a leader, so a slow disk is not reported as a lost quorum. A
  cluster so starved of CPU that no seat answers still is: seen once, with 600 nodes on 6 cores.
- *The client can derive rates from two readings.* One `status` has only one, and a restart spoils the
  difference. Each process now measures its own, and its heartbeat carries them.
