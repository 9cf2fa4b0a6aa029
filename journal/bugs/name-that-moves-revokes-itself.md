# A named client that resumes at another gateway revokes its own name

## How it showed

An independent test of the clients had a name lose its connection to one gateway, resume at a second after the hold, and later return to the first. It was refused, although no other client had opened the disk.

## Cause

The state records a key for each host. The name at the second host displaces its own record at the first, and a revocation counts at every host.

## Fix

When the name comes back, its gateway ends the revocation if the name is still the disk's writer, had displaced only itself, and its hold at the other host is over. That needs no new event.
If another client takes the disk first, it revokes the name at the other host, and so everywhere. A migration's source is not displaced, and stays out.

## Cost

If two VMs are wrongly given one name, the first can now get back in once the second has been absent for a hold. That was so already if both used one gateway.

## Test

*sim* `a_named_client_resumes_at_another_gateway_and_then_at_the_first`, which fails without the fix.
