# A large wave that was refused could be reserved by another copy of the same request

## How it showed

By reading, during the attack on [another fix](maintenance-is-refused-on-a-busy-cluster.md), and then with real processes. `POST /maintenance/begin` was refused. The same request with the same key later reserved the wave, and so kept the other zones from maintenance.

## Cause

A node logs its refusal of a command, so that every copy gets the first answer. It left out refusals of over 1,024 bytes, which only an impossible name was thought to cause.
But the refusal of a wave names all its nodes, and thirty long host names are enough.

## Fix

Every refusal is logged. Each of its three texts is cut to 512 bytes first.

## Cost

The refusal of a large wave no longer names all its nodes.

## Test

`a_large_wave_that_was_refused_is_not_reserved_by_a_late_copy_of_that_request`, which fails without the fix.

## Attack

By reading only, and nothing was found. A refusal has no other field that a request can lengthen. The cut respects characters, and leaves the code alone, by which `maintenance begin` and `roll` decide whether to try again.
The cost is a little wider than stated: any refusal that is logged loses the end of a text of over 512 bytes.

A trial had real nodes refuse names of up to 900 KB, with multi-byte and control characters. Each refusal stayed short, a second node gave the same answer for the same key, and no node ended.
A refused wave kept its answer through a restart of three nodes, but that refusal was a short one.
