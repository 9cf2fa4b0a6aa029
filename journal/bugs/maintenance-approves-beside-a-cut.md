**Superseded by [culprits](../culprits.md).** What this file leaves open is no longer so.

# `maintenance begin` approved a stop beside a partial partition that no write had shown

## How it showed

Found by a trial of the operator's tools, on real processes, with six nodes in three zones. No data was harmed. Status showed no exception in either case.

- Two zones could not reach each other, and the leader's zone reached both. That zone was approved. Once it stopped there was no quorum, and all I/O waited.
- A gateway whose guest only read could not reach one zone. Another zone was approved. Once it stopped, the guest's reads waited.

## Cause

The check asked only whether the present leader hears each node, and whether a gateway owes hints. Nothing showed whether the voters that stay reach each other, or which nodes a gateway cannot reach.

## Fix

In the first case, a reservation moves the lead out of the wave. The command now waits until one such leader has heard every voter of the other zones, and refuses after five seconds without that.
A node that knows of no leader by then approves nothing. `--force` skips the check.

At first a wave was still approved unchecked if the lead had not left it after five seconds, as when the leader cannot write its log. The command now waits 15 seconds for that, and then refuses.

That covered only the links between one leader and the voters that stay. But every node needs a lease from a majority of all voters, and those in the wave grant none. So a wave was still approved beside [other broken links](#attack).
Now a node that learns of a reservation sends a heartbeat at once. When a majority of all voters, none of them reserved, has answered that or a later one, it names the reservation in its reports.
The command waits until every node of the other zones has done so, and refuses after ten seconds. This can only turn an approval into a refusal. Leases are granted as before.

The nodes stay reserved after these refusals, and the error says so. To end the reservation would be unsafe, since another copy of the request may have been approved.

### The second case

Two cures failed in the simulator:

- The gateway counted each silent replica as a hint that it owes. Its reads avoid such a replica, so it never saw the cut heal, and maintenance stayed refused in a healthy cluster.
- It also pinged such replicas, and counted only those that failed a ping. That ended the refusal in time. But status said `WRITES_MISSED` where no write was missed, which failed a story.

Both missed a cut from the third replica, which reads do not ask. [Probes](../culprits.md) have cured it.

## Cost

`maintenance begin` and each wave of a roll wait for the new leader, normally for a fraction of a second. After this refusal the operator must run `maintenance end`, also before resuming a roll.
A leader that cannot write its log keeps the lead if no node can take its place as a voter, as among three or six, so it takes `--force` to reserve that node. So it does for a wave without which there is no majority, in a cluster of fewer than three zones.
Each reservation costs every node two more heartbeats. Reports have a new field, so control messages and heartbeats have version 6.

## Test

`the_leader_s_zone_may_not_stop_while_the_other_two_cannot_reach_each_other` and `a_leader_that_keeps_the_lead_may_not_stop_while_the_other_two_cannot_reach_each_other_as_root`.
For other links: `no_wave_is_approved_while_two_voters_that_stay_cannot_reach_each_other` and `no_wave_is_approved_while_a_node_that_is_no_voter_cannot_reach_the_other_zone_that_stays`.
For the second case: `no_wave_is_approved_while_a_gateway_whose_guest_only_reads_cannot_reach_another_zone`.

## Attack

With two zones apart, a trial on real processes was refused on three, five and nine nodes. But the trial found two scenes in which a wave was still approved, as before the first fix. Both are now refused. No data was harmed.

- Six nodes, and one broken link between two voters that stay. Status showed no exception. Once the wave had stopped, an end of the link reached three voters of six, and had no lease.
  Too few voters missed it to report it gone. The guest wrote nothing until the link was mended. With eight voters, two of them in the wave, one link was not enough.
- Fifteen nodes, of which one that is no voter could not reach the zone that the lead moved to. The guest stalled in the same way.

A second trial attacked the check of the leases. None of 327 reservations on 5 and 30 nodes was refused, and resumed rolls and `replace-drive` passed. There were three finds, all now mended:

- A reservation that ran out or was ended during the wait caused an approval, since the wave's voters then counted as staying. It is now refused, with the true reason.
  `no_wave_is_approved_because_its_reservation_has_run_out_during_the_checks` fails without that.
  A third trial showed that the command's own late copies were still approved after the end, in 1 of 51 runs. Those are now refused too, at the cost that such a repeat no longer gets the first answer.
  Test: `a_copy_of_a_request_that_comes_after_its_reservation_has_ended_approves_nothing`. A fourth trial saw a wave refused because one of its nodes came back from `Out` meanwhile. That stays, and the message now names that cause too.
- With a lease of 55 s, the reports took longer than the client waits. The leader now passes them on at once. From 60 s on, healthy waves are refused, as they were before.
- With `--for 0s` the refusal said that the nodes stay reserved.
