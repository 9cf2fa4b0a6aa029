# Removed snapshots piled up, and each command then cost their square

**Found by** outside testing.

**How it showed.** A project took and removed snapshots of a disk of 64 TiB, 200 at a time. In the fifth round an operator's command waited for 8 s.

**Cause.** A removed snapshot's layer stays until it is reconciled, and the limit of 256 counted only the layers that are kept. Each change of the disk searched all layers for the children of each hidden one.

**Fix.** One pass finds all children. In format 5, a disk with 512 sealed layers refuses a new snapshot. No removal is refused. A command [pays](../cost-of-events.md) for the layers of the disks that it names.

**Cost.** That refusal. It ends by itself, as the layers are reconciled. Deleting a disk still takes the square of its layers, in an entry of its own.

**Tests.** `the_layers_of_a_disk_s_removed_snapshots_are_bounded`, which expected this failure, and `no_event_costs_the_square_of_a_disk_s_layers_unless_it_pays_for_that`.
