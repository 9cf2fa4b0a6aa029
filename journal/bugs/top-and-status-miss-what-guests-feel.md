# `top` omitted the heaviest disk, and status called waiting disks served

Its choice for `top` is superseded by [every disk's figures](../disk-figures.md).

## How it showed

A trial as a user wrote 100 MiB a second to one disk, beside five that made more and smaller requests. `top` and the web page listed only the five.
In the same trial a write hung beside a full replica and an absent one. Status said "Every disk is served", and advised a look at limits and the network.

## Cause

Each gateway reported five disks, by operations alone. So a list of ten was wrong too whenever one host had six of the busiest, and a snapshot's readers were never counted.
The verdict went only by the state's replicas. It knew nothing of space, of waiting requests, or of a gateway that was gone.

## Options for `top`

| Option | Result |
| --- | --- |
| Every disk in every heartbeat. | Exact, but status fetches all heartbeats: about 4 MB for 200,000 active disks, by our estimate of 20 bytes each. |
| Ask each gateway when `top` runs. | A standalone gateway serves no API. |
| A gateway's first ten in each order, and a count of the rest. | Chosen. At most 40 entries, and the cluster's first ten are always among them. |

Beyond the tenth, the list goes on only while no gateway can have left out a greater disk, and it then says how many more there are.
The default order counts 32 KiB as one operation. Bytes alone would hide a database behind slow streams, as operations hid the stream. The weight is a choice, and was not measured.

## The verdict

It now names the gravest of three findings before it says that every disk is served: too few replicas with space, a request that has waited a second, and a gateway that is away with a client's disk. Lost blocks are named too.
A wait of a second leaves the level as it is, since a disk's limits or a busy host can cause that. Ten seconds make it a warning, and a wait on a disk that lacks space is a stall.
A drive counts as full from 95% on, as it does for maintenance, so the finding can come a little before the first write waits.

## Tests

`a_stream_and_a_snapshot_s_reader_are_listed_beside_many_disks_with_more_operations`, `a_disk_whose_gateway_has_died_is_not_called_served` and `status_and_top_admit_that_a_write_waits_beside_a_full_replica_and_an_absent_one` use real clusters.
`a_chart_is_the_start_of_the_true_list_in_every_order_however_the_disks_are_spread` checks the cut.
