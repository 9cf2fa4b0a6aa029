# A named client that resumes at another gateway revokes its own name

## How it showed

An independent test of the clients had a name lose its connection to one gateway, resume at a second after the hold, and later return to the first. It was refused, although no other client had opened the disk.

## Cause

The state records a key for each host. The name at the second host displaces its own record at the first, and a revocation counts at every host.

## What remains

It is not fixed, and no cure was tried. The rule is part of an event of format 2, so a cure needs a new kind of report. The same revocation also keeps an old VM out if its successor was wrongly given the same name.

## Test

*sim* `a_named_client_resumes_at_another_gateway_and_then_at_the_first` is expected to fail.
