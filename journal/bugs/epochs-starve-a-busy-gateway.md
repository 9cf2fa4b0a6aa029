# While epochs keep coming, a busy gateway completes no request

## How it showed

Eight guests filled a link of 1 Gbit/s. During a rebalance, which made four epochs a second, none of their writes completed in 20 s.
Found by the outside check of cdf07e0.

## Cause

Each epoch restarts every request, and the gaps between epochs were fixed. Once a round trip took longer than the gap, every request arrived stale, and the repeats kept the queue full.

## Fix

A gateway reports the longest round trip that an epoch has wasted lately. The leader leaves twice that before each epoch that can wait, up to two leases for moves and rebuilds and 2 s for changes to disks. The figure may only double with each epoch: a first form took one pause of a replica for a queue, and held recovery up for so long that seeds failed. Every request still names its epoch, and a stale one is refused.

## Cost

One slow gateway, or one that lies, slows every move and rebuild to one batch in two leases at worst. Longer round trips [have since been allowed for](epochs-starve-a-slow-resync.md). Heartbeats have a new field. The obsolete copies of requests are still sent, within each replica's window.

## Test

`a_guest_on_a_slow_link_makes_progress_while_a_rebalance_makes_epochs`

## Attack

A resync drops the answers of older epochs too, and [it still starved](epochs-starve-a-slow-resync.md). The gaps were read for overflows and for a gateway that lies, with no finding.
