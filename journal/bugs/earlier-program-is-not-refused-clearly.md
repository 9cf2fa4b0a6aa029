# A process of an earlier commit was not refused for its version

## How it showed

With real processes. A node of commit cdf07e0 took the messages of a later gateway without a word, and that gateway never joined. A later node called an earlier gateway's messages malformed.
The record does not say who found it.

## Cause

Control messages and heartbeats had gained fields, and kept their version.

## Fix

Their version was raised, so the node that is dialled hangs up, and logs which version the other has. That was run both ways round. Tokens of the two programs were refused already. A request without a provenance is still read under version 1. Only outside checks send those, which write them by hand.
The data protocol keeps its version for the same checks. A process that gets no view and no lease never uses it.

## Cost

The protocol's number.

## Test

`whatever_a_process_of_version_1_sends_is_refused_for_its_version`

## Attack

A trial started real processes of 6634b685 in a cluster of e61fb9a5, which has the same versions and other encodings. They never joined and named no version, and with all three nodes upgraded none answered. Going back restored the cluster with its data.
Both versions were raised again, and the same script then found the refusal in the logs. No test notices an encoding that changes under the same version.
