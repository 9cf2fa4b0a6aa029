# A migration's destination that was cut off during its first write was barred, and its guest got `EIO` (open)

## How it showed

Once, in [the check of the promises](../promise-checks.md): `mix_with_moves` with loss of power, seed 7401. The destination was cut off for 7 s, with a hold of 2 s, while its first write waited for the switch-over.
Meanwhile the source's gateway was killed and started again under its idle guest. When the destination returned it was barred, and the write and all later requests failed. No read was wrong.

## Cause

Not found, because the checker keeps no event log. A bar is right if the source's guest had closed all its connections and [opened the disk anew](destination-barred-after-the-source-was-hung-up-on.md) after the destination's hold.
It is wrong if that guest only reconnected.

## What was tried

Only the run's logs were read.

## Cost

None.

## Test

None yet.
