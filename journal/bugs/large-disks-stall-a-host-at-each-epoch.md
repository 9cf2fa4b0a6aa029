# Large disks stalled all guests of their host at each epoch

## How it showed

In outside testing, one project gave a host tokens for 100 empty disks of 64 TiB. When a node restarted, another project's guest on that host waited for 7 s, and with 300 such disks for 17 to 23 s. A chain of 400 clones of 16 TiB did the same.

## Cause

An excerpt had one part of slots for each disk, also where disks share slots. An epoch changed some slot in each of those parts, so all were encoded and sent again: 31 MB for 776 changed slots. The feeder's pacing then stretched that to seconds, and a gateway follows only a whole excerpt.

If the disks were open, the gateway's worker also visited all their slots at each rejoin, and in each round of probes.

## Fix

Each slot is in an excerpt once, and only changed slots are sent. [Excerpts at each epoch](../excerpts-at-each-epoch.md) has the design and its figures. The same bundles carry the disks of a host that has very many, which cures the limit of about 60,000 disks.

A worker looks for seats to vouch for only if a rejoined drive is unverified. A round of probes takes one stripe of each disk.

The proposed cure was to leave out the slots of unopened disks. That does nothing for open ones, and adds a round trip to each opening.

## Cost

A gateway keeps the bundles that it last replaced, and a feeder keeps 8 bytes for each slot of the cluster. A cluster of format 4 gets each slot once, but no patches.

The host's guests still wait longer than others in a wave, which is a known issue.

## Test

`an_epoch_that_changes_some_slots_of_large_disks_sends_only_those`, `a_node_s_unproven_rejoin_sends_none_of_its_slots`, `a_gateway_with_seventy_thousand_disks_gets_its_excerpt`
