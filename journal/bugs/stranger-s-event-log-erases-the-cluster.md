# A joining host with another cluster's event log stopped or erased the whole cluster

## How it showed

A host that had belonged to another cluster joined with a blank store and its old `events`. If that log was longer, every node of the live
cluster stopped. If it was also thousands of epochs ahead, every node installed its snapshot, and deleted all its data.
Found by the outside check of cdf07e0.

## Cause

The store named its cluster, but the log did not, and `join` accepted a used folder. Of two histories the shorter one stopped, even if it had
the quorum. A process took a snapshot from any node that was ahead, and the check for forks passes where it cannot tell.

## Fix

- The log's header and every snapshot name the cluster, whose id comes from the authority. The id also seeds each frame's checksum, so a
  stranger's file with a damaged header yields nothing. A node checks the header before it opens its store.
- `join` refuses a folder with any of a node's files, as `init` does. A stranger's store was refused already.
- Lengths no longer decide who stops. Each message carries its sender's standing: whether its history has several voters, and whether it has a
  quorum. A process stops only for a node of higher standing, and one with a quorum takes no snapshot from a node of lower standing.

## Cost

The log's file has format 2, and format 1 is refused. Messages grow by three bytes. Two histories that both have a quorum, which takes
`force-quorum` on both sides, ignore each other, where one used to stop.

## Test

`another_cluster_s_event_log_is_refused_by_join_and_stops_only_the_node_that_has_it`,
`nothing_is_taken_from_another_cluster_s_file_even_if_its_header_is_damaged`,
`a_founder_that_began_again_alone_stops_nobody_however_long_its_history` and
`a_longer_history_that_an_operator_has_given_up_stops_no_process_that_has_a_quorum`.

## Attack

Read the header's check, the frames' seed and the rules of standing, and found no way in for a stranger. Both forms of the outside script behave.
