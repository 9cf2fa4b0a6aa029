# A successor dialled the drives for one thread only, and did not name absent voters

## The links

A successor opens its links before the guests pause. It gave all that work to its first worker, since all workers share one thread and its links until that is saturated.
That holds only up to 128 drives. In a larger cluster each worker has its own thread from the start, so all other workers dialled after the pause, while their guests waited. The first one also dialled drives that it did not need.
The benchmark has 15 drives, and could not show this. It was found by reading.

Each worker now dials for the exports that it will serve. The table counts the gateway's TCP connections, with four workers, eight idle disks, six nodes and `--pace-as 1000`.

| | After the restart | After the guests' next requests |
| --- | --- | --- |
| Before | 17 | 35 |
| Now | 37 | 37 |

The gain in time was not measured, because no idle machine was free.

## The voters

Without a quorum, `gateway restart` failed after 15 seconds with "the new program has not answered in time", and sent the operator to the gateway's log. The successor was waiting for the voters, and the old process asked for them only after the successor's answer.
The old process now asks first, and the command names the voters after two seconds. The test had checked only that the old process goes on.
