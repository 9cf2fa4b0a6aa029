# Excerpts at each epoch

## The problem

Replicas refuse the old epoch, so a gateway's guests wait until it has an excerpt of the new one. At 1,000 nodes and 1,000 gateways of 200 open disks, each of eight voters feeds 125 gateways on its control thread. The example `excerpts` showed that an epoch of a wave took a voter 200 to 350 ms.

## The design

Each slot is in a host's excerpt once. Slots travel in bundles of at most 256, and a changed bundle travels as a patch. Names and members are encoded again only where an entry has changed them.
