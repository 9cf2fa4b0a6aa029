# Leads about voters, eras and upgrades

A review of this journal collected what earlier entries had left open. These are the verdicts on those about the event log.

| Lead | Verdict |
| --- | --- |
| Three to five nodes need `force-quorum` after two zones' reboots, or beside a wiped voter | [Open, with a proof](bugs/small-clusters-wait-for-force-quorum.md). |
| So did 9 and 30 nodes after clean shutdowns | [Fixed](bugs/clean-shutdown-leaves-seven-voters.md). |
| So did a corrupt log just after an event | [Fixed](bugs/corrupt-log-just-after-an-event.md), unless that log alone had the entry. |
| Seeds 6020749, 570018394 and 580015430: one of three voters lost power before another had voted | By their descriptions, the first row. They were not replayed, since seeds have changed course. |
| Consensus seeds 7084172 and 7086110: four voters waited after one bad drive and a change of hosts | Not replayed either, and not traced. Nothing was lost in them. |
| Seeds 410038887 and 440048785: two states at one position after a forced quorum | Seed 352 failed in the same way, and [was traced](bugs/two-old-voters-undo-events.md#what-remains) to a quorum forced without the current log. |
| Five lost voters of seven can need a second `accept-loss` | No promise is broken: status asks for it, and the runbook says that the command may have to be repeated. Not run again. |
| A node is reported gone while its lease runs | [Shown, and open](bugs/late-report-gets-a-node-reported-gone.md). |
| No link forms over a long round trip | [Open above 950 ms](bugs/no-link-over-a-long-round-trip.md). |
| The last of three nodes cannot switch in the upgrade from 0.1.0 | Open, as a known issue. One old log of three may lack committed entries. |
| On a full file system, the event log has room for only half a snapshot's growth | Not reproduced. A log that has no room waits, and its voter [is replaced](bugs/voter-without-space-counts-as-voting.md). Ordering would stop only if the state grew that much while a majority's file systems stayed full. |
| Going back in the middle of a rolling upgrade was never tried | An independent test restarted nodes 161 times as 0.2.0 or this program at random, with `hold_format`, and lost none of 2,259 disks. |
| The clock guard has never run under KVM | Still so. |
