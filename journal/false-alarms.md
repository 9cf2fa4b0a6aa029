# False alarms in several zones

*10 January 2027. The stories are in `tools/sim/tests/stories/false_alarms.rs`.*

Nodes of several zones are cut off from all voters and grantors, while gateways still reach them. Their leases end, and each slot that has two of them stalls until one has rejoined.

## After the cut has healed

A dial followed a heartbeat, and a lost SYN was not repeated. So a node noticed the healing only after up to a second, and its links on the control lane were then still in TCP's back-off.

A node that most grantors leave unanswered now *knocks*: it asks one of their hosts for a bare connection every 20 ms. The first answer has it give up its stale dials and links, and send a heartbeat.
