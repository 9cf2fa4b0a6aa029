# `maintenance begin` approved a stop beside a partial partition that no write had shown

## How it showed

Found by a tester of the operator's tools, on real processes, with six nodes in three zones. No data was harmed. Status showed no exception in either case.

- Two zones could not reach each other, and the leader's zone reached both. That zone was approved. Once it stopped there was no quorum, and all I/O waited.
- A gateway whose guest only read could not reach one zone. Another zone was approved. Once it stopped, the guest's reads waited.

## Cause

The check asked only whether the present leader hears each node, and whether a gateway owes hints. Nothing showed whether the voters that stay reach each other, or which nodes a gateway cannot reach.

## Fix

Only the first case is fixed. A reservation moves the lead out of the wave. The command now waits until one such leader has heard every voter of the other zones, and refuses after five seconds without that.
A node that knows of no leader by then approves nothing. `--force` skips the check.

At first a wave was still approved unchecked if the lead had not left it after five seconds, as when the leader cannot write its log. The command now waits 15 seconds for that, and then refuses.

The nodes stay reserved after these refusals, and the error says so. To end the reservation would be unsafe, since another copy of the request may have been approved.

### What remains

The check covers only the links between one leader and the voters that stay. But every node needs a lease from a majority of all voters, and those in the wave grant none. So a wave is still approved
beside [other broken links](#attack), and guests wait until the link is mended or the wave is back. No fix was tried. A cure must show that every node that stays is heard by such a majority outside the wave,
since the request began. The leader's report does not say which voters hear a node, so that takes a change on the wire. The voters' reports of silence would not do alone, since a fresh cut is not in them yet.

The second case is open. We tried two cures in the simulator:

- The gateway counted each silent replica as a hint that it owes. Its reads avoid such a replica, so it never saw the cut heal, and maintenance stayed refused in a healthy cluster.
- It also pinged such replicas, and counted only those that failed a ping. That ended the refusal in time. But status said `WRITES_MISSED` where no write was missed, which failed a story.

Both missed a cut from the third replica, which reads do not ask. A cure needs every gateway to probe every node of its disks, and a new field in its heartbeats.

## Cost

`maintenance begin` and each wave of a roll wait for the new leader, normally for a fraction of a second. After this refusal the operator must run `maintenance end`, also before resuming a roll.
Of three voters, a leader that cannot write its log keeps the lead, so it takes `--force` to reserve that node.

## Test

`the_leader_s_zone_may_not_stop_while_the_other_two_cannot_reach_each_other` and `a_leader_that_keeps_the_lead_may_not_stop_while_the_other_two_cannot_reach_each_other_as_root`. For what remains, expected to fail: `no_wave_is_approved_while_a_gateway_whose_guest_only_reads_cannot_reach_another_zone`
and `no_wave_is_approved_while_two_voters_that_stay_cannot_reach_each_other`.

## Attack

With two zones apart, a tester on real processes was refused on three, five and nine nodes. But the tester found two scenes in which a wave is still approved. The code before the fix does the same. No data was harmed.

- Six nodes, and one broken link between two voters that stay. Status showed no exception. Once the wave had stopped, an end of the link reached three voters of six, and had no lease.
  Too few voters missed it to report it gone. The guest wrote nothing until the link was mended. With eight voters, two of them in the wave, one link was not enough.
- Fifteen nodes, of which one that is no voter could not reach the zone that the lead moved to. The guest stalled in the same way.
