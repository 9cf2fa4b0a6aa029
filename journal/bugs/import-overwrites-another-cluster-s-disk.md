# An import overwrote the disk of that name in another cluster

## How it showed

Found by a trial of the operator's tools, on real processes. A host ran a gateway of one cluster, and was an admin of a second. An import into the second wrote the image over the first one's idle disk of that name, and left its own empty.
It reported success. An export to check it read the first cluster's disk too.

Likewise `replace-drive` checked the other copies of a node of that name in the admin's cluster, and so passed while a second node of its own was down.

## Cause

The admin API and the gateway's socket were chosen apart, and nothing checked that they belonged to one cluster.

## Fix

`import`, `export` and `apply` ask for `CLUSTER-ID:DISK`, and so does the `qemu-img` command that `import` suggests for qcow2. A gateway of another cluster refuses that before it attaches anything.
The URIs that are printed for VMs are unchanged: a VM opens the disk of whichever gateway it is pointed at.

`replace-drive` compares the node's credential with the admin's. With another cluster's it can check nothing, and so needs `--force`.

## Cost

A new form of export name. These commands no longer work with a gateway from before this fix.

## Test

`no_copy_goes_through_a_gateway_of_another_cluster` and `no_drive_is_replaced_on_the_word_of_another_cluster`.
At first an error showed the cluster's id in a missing disk's name: `a_copy_is_told_which_disk_is_missing_by_the_name_that_the_operator_typed`.

## Attack

A trial ran two real clusters with disks of the same names, and sent exports, diffs, `apply`, `import` and the suggested `qemu-img` command through the wrong gateway. Each was refused and left nothing behind, and each worked through the right one.
`replace-drive` with the other cluster's admin went on only with `--force`, and took none of that cluster's addresses.
