# `scrub` gave an all-clear for a stopped node, after checking another at its address

## How it showed

Found by a trial of the operator's tools, on real processes. n4 was stopped, and n9 had joined at its address. `paddock scrub n4` scrubbed n9, and succeeded. So did `epochs --node n4`.

## Cause

A request for one node went to its listed address, where any node of the cluster was accepted.

## Fix

Such a request names its node, and the handshake fails if the credential has another name. That covers `scrub`, `epochs`, `web --node`, and a roll's question about a boot. The error says who answers.

## Cost

None.

## Test

`a_request_for_one_node_is_not_answered_by_another_that_has_its_address`

## Attack

A trial restarted one member at the address of another, which was stopped. `scrub`, `epochs` and `web` for the stopped one failed and said who answers, and `scrub` and `epochs` for the one that had moved worked. A roll's question about a boot was not tried.
