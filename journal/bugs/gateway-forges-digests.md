# A gateway forges digests, so that resyncs copy nothing

## How it showed

A reconciled snapshot read as zeroes after its nodes had been replaced one by one, with no fault. So did another host's clone, whose image shared a slot with the attacker's disk.
Found by the outside check of cdf07e0.

## Cause

A digest was a sum of unkeyed hashes of stamps, and a gateway chooses its sequence numbers. It could make an object or a slot add up to zero, which is the digest of an empty copy.

## Fix

The hashes are keyed with a secret that only nodes have. That alone is not enough, because a gateway is shown digests, and can learn each stamp's hash by trying it on one replica.
So it is now shown only a keyed hash of each digest. [Keyed checksums](../keyed-checksums.md#digests) says why the sum cannot be steered, and how nodes get the key.
A digest now also tells zeroes from data under one stamp.

## Cost

The store's format changes. A node's credential holds the key, and a node whose credential was issued without it does not start. Each written block costs two SipHashes.

## Test

`a_gateway_that_computes_digests_itself_cannot_make_an_object_look_empty` and `a_gateway_that_tries_stamps_on_one_replica_cannot_make_an_object_look_empty_on_another`
run the attack, and each has a mutant under which it succeeds. `all_nodes_of_a_cluster_and_nobody_else_get_its_digest_key` covers the key.

## Attack

Followed every use of the digest key, and every reply that carries a digest. Only the refusal of resync queries keeps the sums from a gateway, and `a_gateway_is_shown_no_digest_that_it_could_add_up` now checks it
for both queries that return them.
