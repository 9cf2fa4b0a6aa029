# A host that is reverted together with its memory serves older data

## How it showed

A reverted node gave another gateway a stale read, although the voters had heard from it since the write.

## Cause

The process keeps its lease, and found out only from the answer to its next heartbeat.

## What was tried

Most of it is fixed. A revert breaks the links that were in use, so a replica serves a new link only once a majority of the voters has answered a later heartbeat, which it sends at once.
A replica also stops if the log has a watermark of its own that it has not reached.

These remain:

- No voter heard from the node between the write and the revert. No fix exists. If the gateway then dies and the other replica falls silent, whoever is left sees exactly a run with no write, in which the
  read must be answered. Only the hypervisor could tell the node. It is the same if the process is killed before it finds out, and the voters forget what they heard.
- Until its next heartbeat is answered, the node votes, and serves a link that has carried nothing since the snapshot. Holding back the log's entries as well would narrow that. It was not built,
  because voters in recovery answer no heartbeats, and need the log in order to recover.

## Cost

The first request of each link waits for a round trip to the voters. A node sends at most 16 such heartbeats in a burst, and then four in each heartbeat interval, so a request may wait 160 ms more.
A node that cannot reach a majority of the voters serves no new link, although its lease may last.

## Test

`right_although_a_host_is_reverted_with_its_memory` and `a_reverted_node_stops_when_the_log_shows_what_it_has_forgotten` pass.
`right_although_a_host_is_reverted_before_it_has_sent_a_heartbeat_since_the_write` and `right_although_a_reverted_host_is_asked_over_a_link_that_was_idle` are expected to fail.

## Attack

- **A kill before the node finds out.** Its note went back with it and proves the drive, but the voters keep the furthest watermark that they have heard, so it is not trusted:
  `a_reverted_node_that_is_killed_before_it_finds_out_is_not_trusted`.
- **A link that was idle.** That does give a stale read, and now has its expected failure. The node cannot tell how long a link has been idle, since its clock went back too. The gateway could close
  idle links sooner than after ten minutes. That would narrow the case and not end it, and every quiet guest would then wait for a handshake and for the voters, so it was left.
  By reading, writes over such a link can also carry a node whose heartbeats are being lost past all that the voters have heard, and it then never finds out. Promise 7 now says so.
- **A flood of new links.** A node then sends under five times its usual heartbeats, and never goes 200 ms without an answer: `a_flood_of_requests_for_a_heartbeat_adds_few_and_delays_none_for_long`.
  For 600 nodes that works out at under 4,000 heartbeats a second for each voter, which was not measured.
- **Promise 4** did not mention the wait of a link's first request. It now does.
