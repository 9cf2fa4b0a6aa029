# A named client that resumes at another gateway revokes its own name

## How it showed

An independent test of the clients had a name lose its connection to one gateway, resume at a second after the hold, and later return to the first. It was refused, although no other client had opened the disk.

## Cause

The state records a key for each host. The name at the second host displaces its own record at the first, and a revocation counts at every host.

## What remains

A cure was built in 408e18c7. When the name came back, its gateway ended the revocation if the name had displaced only itself, and its hold at the other host was over.
An independent test then gave two VMs one name. The replaced one got back in, and overwrote the other's data. The gateways get the same bytes in both runs, and a needless refusal is the lesser harm, so the cure was taken out.

## Test

*sim* `a_named_client_resumes_at_another_gateway_and_then_at_the_first` is expected to fail.
