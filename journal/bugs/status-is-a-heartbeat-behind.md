# Status said "three copies", and maintenance was approved, although a write since its gateway's last heartbeat had two

## How it showed

By reading, and then in stories. If the gateway died just then, that lasted until it was reported gone, which takes up to a lease. `maintenance begin`, and so `roll` and `replace-drive`, waited for fresh reports only from
the nodes of other zones. So they missed standalone gateways, the gateways in the wave's own zone, and any write whose third copy was still unanswered.
The record does not say who found it.

## Cause

Both summed up the last heartbeats, and only the gateway knows that a replica has missed a write.

## Fix

A running host that has a disk is *unaccounted for* until its report covers every write that it had acknowledged when the request came. That is the test which [`paddock wait`](wait-passes-with-two-copies.md) makes.
A host that has given its disks up, or is gone, has left what it owed in the state.

- `maintenance begin` waits up to a lease until no host is unaccounted for, and otherwise refuses as it does for a replica that is behind. `roll` and `replace-drive` try again, and `roll` overrules a lying gateway as before.
- `paddock status` answers at once if a slot is degraded or there is no quorum. Otherwise it asks again with `confirm_writes`, which waits in the same way, and shows `WRITES_MISSED` if a host stays unaccounted for.

No answer can do without that wait. Take two runs, in which a gateway's last heartbeat was the same, and its last write has since reached three replicas or only two. Until the next heartbeat, only the gateway and the third
replica know which. Nor can any answer cover a write that is acknowledged while it is on its way. So the web page, the metrics and a plain `GET /status`, which are polled all the time, show the last heartbeats. The last gives their age in `heard_within_ms`.

## Cost

While any disk is open, `paddock status` takes up to a quarter of a lease longer, and half of one beside 800 gateways or more. It takes a whole lease, and at most 14 seconds, if a host with a disk has just died.
`maintenance begin` may have to be repeated then. With a lease of over half a minute, a healthy host can be too late for that limit.

## Test

*sim* `status_does_not_say_three_copies_between_a_write_and_its_gateway_s_next_heartbeat` and `no_wave_is_approved_between_a_write_that_a_replica_has_missed_and_its_gateway_s_next_heartbeat`,
*cluster* `neither_status_nor_maintenance_goes_by_what_a_gateway_said_before_it_hung`, `a_wave_is_advised_against_until_every_host_with_a_disk_has_accounted_for_the_writes_before_the_request`
and `a_gateway_that_never_accounts_for_its_writes_holds_a_wave_up_only_while_it_has_a_disk`.

## Attack

By reading, for needless waits. A host that has died stops being unaccounted for when it is reported gone, and one without a disk never is. Every loop ends after a lease. Heartbeats come at least twice a lease however many gateways
there are, so a healthy host is refused only if one of its heartbeats is lost or late. Nothing was run with many gateways.
