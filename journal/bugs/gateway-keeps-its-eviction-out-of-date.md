# A gateway that keeps opening a disk for new clients keeps its eviction out of date

## How it showed

By reading, and then in its test. An eviction or take-over is refused if a client has come since it was given, and a hostile gateway can list a new one all the time. A VM that keeps
crashing does the same while an operator sits at the prompt.

## Cause

[The command rule](../../docs/design.md#the-command-rule) spares whatever was opened since.

## What was tried

The log cannot tell such a client from a VM that was started after the operator gave up on the command, and that one must be spared. So the two promises exclude each other. A revocation is never
voided by a gateway, and ends its proposals.

## Cost

None.

## Test

`a_gateway_that_keeps_opening_a_disk_for_new_clients_can_be_evicted`, which is expected to fail.
